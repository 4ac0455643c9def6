# After a fence and a rollback, a channel held one message under two tags.

Status: fixed

## How it showed

An independent tester of the fixes to fences found it. A consumer acknowledged five messages without committing, its node was paused for 8 s, and it rolled back. It had each message twice, the second time flagged.
The guarantees say that a message which it still holds does not come again.

## Cause

A delivery that comes again after a fence takes the place of the one that the client holds. One that was settled in an open transaction did not count as held.

## Fix

It does now, so a commit or a rollback applies to the new delivery. In the tester's script the client holds each message once.

## Test

`TestAConsumerKeepsWhatItHasSettledInAnOpenTransactionThroughAFence` in `internal/frontend/broker`.

## Cost

None.

## Attack

An independent tester found that it held for consumers, on 24 of 24 channels, but that a `basic.get` still took such a message again. That is mended too, and its script finds no channel that holds a message twice.
The test is `TestAGetDoesNotRepeatWhatItsOpenTransactionHasSettledBeforeAFence`. A consumer whose prefetch is full gets the message again after its commit, flagged, as after any ack that a fence has overtaken.

By an independent tester, at `6a83c7e`. After a pause of 8 s, none of 90 transactional channels held a message twice, and 30 of them used `basic.get`.
