# A transaction that was refused for a missing exchange was carried out in part.

Status: fixed

## How it showed

Found by an independent tester of clients. A transaction published one message, and then one to a missing or internal exchange. The commit was refused, and the first message was delivered, in 10 runs of 10.
A listener that retried delivered it again each time. RabbitMQ delivers nothing.

## Cause

The commit looked each exchange up only as it came to that message.

## Fix

It first looks at all of them (`transaction.check`), and sends nothing if one is missing, internal, forbidden by a topic permission, or cannot be looked up.

The tester also saw that a binding which is removed between the publish and the commit no longer counts, whereas RabbitMQ routes at the publish. That stays: the message is routed at one moment before its answer,
as every other is, and is returned if it is mandatory. [compatibility.md](../../docs/compatibility.md) now lists the difference.

## Test

`broker`: `TestACommitThatAnExchangeRefusesSendsNothing`. The tester's two scenes are right in 10 runs of 10.

## Cost

A commit makes a second pass over its messages.

## Attack

By an independent tester, at `f2c8017`. Holds. Nothing was sent for a missing or internal exchange, also behind 5,000 good messages. Under kills, pauses and orderly stops, all 34,966 answered commits arrived, none of 333 refused ones sent anything, and no job was lost. A commit that is refused for too many keys in `CC` is still carried out in part (8 of 8), which the fix does not claim to cover.
