# After a recovery of the metadata, some publishes for forgotten bindings are confirmed and dropped

Status: open

## How it shows

The metadata is recovered with `--accept-loss` from a copy that lacked the last bindings. A publish that only those would have routed reached no queue, and was confirmed, until the definitions were imported again. The latest retained messages and wills can be gone too.

## Cause

Only the metadata has bindings, and nothing tells a route that was forgotten from one that never was. Dead letters were kept for an hour, and publishes were not.

## What is fixed

In that hour, the quarantine takes each message that would be confirmed without a route ([forgottenroutes.go](../../internal/frontend/broker/forgottenroutes.go)). Its confirm waits for that.
This leaves out what is returned, retained, sent without confirms or with QoS 0, or sent to a name that begins with `amq.`, as replies are.

A commit that also acks fixes its targets before it stores anything, so it cannot use the quarantine. It is refused if such a message was sent by name or to a direct exchange, and its job comes again.

A worker that commits announcements to a direct exchange without a binding therefore stops for that hour, unless it has a queue bound. And the fix costs room: events without a subscriber are stored for an hour after each recovery, and count for their vhost's limit until the quarantine is purged.

## What is left

- A publish after that hour.
- A publish that some other queue takes. The forgotten queue misses it.
- A transaction that also acks, and publishes to a fanout, topic or headers exchange. To refuse it would stop every worker that announces its jobs to nobody.

| option | verdict |
|---|---|
| Nack what has no route | Not built. Events without a subscriber are normal, and a nack closes an MQTT connection, so fleets would loop after each recovery |
| Keep them until the operator says that the routes are back | It needs a new command and a state for each vhost. An operator who misses it has the disks fill |
| Refuse every publish through an exchange until then | Only this covers a route that is partly forgotten. It makes each recovery an outage, although most lose nothing |

## Tests

`broker/forgottenroutes_test.go`. There `TestAJobIsNotFinishedByABroadcastWhoseRouteMayBeForgotten` is expected to fail.
