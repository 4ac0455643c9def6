# After a recovery of the metadata, publishes for forgotten bindings are confirmed and dropped

Status: open

## How it shows

The metadata is recovered with `--accept-loss` from a copy that lacked the last bindings. A publish that only those would have routed reaches no queue, and is confirmed, until the definitions are imported again. The latest retained messages and wills can be gone too.

## Cause

Only the metadata has bindings, and nothing tells a route that was forgotten from one that never was. Dead letters are kept for an hour, and publishes are not.

## Why it is open

| option | verdict |
|---|---|
| Nack every unroutable publish in that hour | Not built. Events without a subscriber are normal, and a nack closes an MQTT connection. After each recovery, which usually loses nothing, fleets would loop for an hour with no way to end it |
| The same, until the operator says that the routes are back | It needs a new command, and has the same cost until then |
| Only in vhosts to which a forgotten queue returns | It misses the forgotten bindings of known queues, and all that is published before that queue is reported |

A mandatory publish is returned, as any without a route.

## Test

`broker`: `TestAPublishWhoseRouteMayBeForgottenIsNotConfirmed` is expected to fail.
