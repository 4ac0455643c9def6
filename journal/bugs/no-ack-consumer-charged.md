# A consumer with `no-ack` was timed out, and messages that were never written to it were charged an attempt.

Status: fixed

## How it showed

Found by an independent tester of the core. A `no-ack` consumer that read slowly had its channel closed for a late acknowledgement. Another took 121 messages and hung up, and 1,722 more were dropped
by a delivery limit of 0, although no client had seen them.

## Cause

The queue does not know which consumers are `no-ack`. Their node acks each message once it is written, and gave back the rest like any consumer's.

## Fix

The node always spares such a consumer from a timeout, and gives back what it holds without counting an attempt. So it does for a `basic.get`.

A later tester showed that a consumer which does ack is also charged for what had not been written to it. That has [a fix of its own](close-charges-the-unwritten.md).

## Test

`broker`: `TestANoAckConsumerIsNeitherTimedOutNorChargedForWhatWasNotWritten`. Both of the tester's scenes pass.

## Cost

A `no-ack` consumer that never reads keeps its window of 2 MiB until its connection ends, even under a timeout.

## Attack

By an independent tester, at `f2c8017`. Holds. Both of the finder's scenes pass. Under a delivery limit of 0, none of 6,000 messages was lost when a stalled no-ack consumer ended by a cancel, a close, a channel error, a connection error, an orderly stop or a kill. The last three repeated what it had read, always flagged. An ordinary consumer on the same node and queue still timed out after 3 s.
