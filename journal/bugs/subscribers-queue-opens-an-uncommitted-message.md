# A subscriber's server-named queue lets another user read and take an uncommitted message

Status: fixed

## How it showed

An independent check of the last fixes of commits let two teams share a vhost. Each could read its own names and `amq\..*`.
One team's exchange fed its results and a server-named queue, which was bound first. Its commit failed with a job of a deleted queue.
The other team got the result from the quarantine, and removed the only copy, in 4 of 4 runs. No release has this bug.

## Cause

[The mark that guards such a message](quarantined-results-pass-read-permissions.md) named only the first queue of its route.
A message that had not been routed yet was guarded by its exchange's name, which both teams may be allowed to read.

## Fix

The mark lists every queue and delayed exchange of the route, and it takes the right to read them all.
It takes the right to read every name if the route is unknown, if the list does not fit in 255 bytes, or if the server named all of its queues.
So a team can now be refused its own message, which then waits for an operator. A transaction's letter to an exchange costs up to two more small allocations, which were not measured.

| option | why it lost |
|---|---|
| Prefer a queue that is not temporary | That one can be shared too. |
| Fall back on the exchange | Both teams may read `amq.direct`. |

## Test

`broker`: `TestAnUncommittedMessageTakesTheRightToReadAllItsQueues`.
