# Messages that lose their route

## The problem

Two drops were filed as the application's own settings. An independent attempt to refute that showed that the application had asked for neither.

- A `mandatory` message to a delayed exchange is confirmed, and cannot be returned. If it had no route when it was due, it was dropped in silence, which is what the flag forbids.
- A message keeps the TTL that it got when it arrived. If the policy that gave both the TTL and the dead-letter exchange was deleted, it expired and was dropped. The old policy said "dead-letter", and no policy says "keep".

## What we chose

Both go to the quarantine under cluster version 5, by ways that existed.

The delayed message gets a hidden header, and is then a letter that needs a target. The mark in a letter's trail would have needed no header, but it also says that a message has died, which turns de-duplication off.
A message over AMQP 1.0 is not marked. Every unsettled one counts as mandatory there, so delayed events without a subscriber would have filled the quarantine.

A queue that loses its dead-letter exchange notes its last message's ordinal. An earlier message that expires gets the mark of one that a tool has brought, which no queue drops.

| option | why it lost |
|---|---|
| Send the expired message by the former route | That exchange is often deleted with its policy, and the message would then be dropped or wait for ever. A queue would also need two routes at once. |
| Keep them whenever the route is taken away | An operator who removes only the route, and leaves the TTL, has asked for the drop. |
| Take the TTL off those messages | Most of them may be on disk, and RabbitMQ lets them expire. |

## What it costs

To delete such a policy from a deep queue moves its backlog to the quarantine as it expires. Purge the queue first if that is not wanted.

## Tests

`broker`: `TestAMandatoryDelayedMessageThatIsDueWithoutARouteIsKept`. `queue`: `TestAMessageThatExpiresAfterItsQueueHasLostItsRouteIsKept`.
