# After three cuts of its node, a consumer held 20 unacked deliveries under a prefetch of 5.

Status: fixed

## How it showed

Each fence granted another prefetch. A channel could then hold one message under two tags, and giving back the older did nothing, so a later message passed it.

## Cause

The queue took the messages back and forgot them, while the client still held them.

## Fix

The queue tells the gateway which deliveries it took back. They count against the prefetch until the client settles them. To wait until all are settled would have been
simpler, but would stop an application that acks in batches.

Each delivery now names its message. If one comes again for a consumer that still holds it, or for a channel that still holds it from a get, the old tag stands for it, and nothing is written.

After a recovery or a waiver, a name may have gone to another message, and to hold that back would lose it. So the message does come under a second tag. But giving back
either tag gives it back. In a transaction that happens at the commit.

## Test

`broker`: `TestAFenceGrantsNoFurtherPrefetch`, `TestAConsumerKeepsWhatItHeldThroughAFence`, `TestAMessageThatWasGotBeforeAFenceCanStillBeGivenBack`, `TestAMessageThatWasGotBeforeARecoveryCanStillBeGivenBack`,
`TestATransactionGivesBackAMessageThatWasGotBeforeARecovery`.

## Cost

Formats change: a delivery between nodes has a few more bytes, and an update and a queue's snapshot have one more number. A channel keeps 8 more bytes for each unacked delivery.
After a fence, each old delivery that is settled takes a command.

## Attack

An independent check found that a transaction could not give back the older tag, which is fixed. No consumer of 36 kinds passed its prefetch through three pauses or cuts. The first test fails without the count of what was taken back.
