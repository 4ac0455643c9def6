# A worker that reconnected within a millisecond of its hang-up could overtake its unacked messages.

Status: fixed

## How it showed

Found by a developer who reran an independent tester's scenes with seven clusters on five cores. It happened in about 1 reconnect of 2,000.

## Cause

The node closed the socket, waited for its writer to end, and only then told its loop. In between it still vouched for that consumer to its queue.

## Fix

The writer is stopped by its deadline, the loop is told, and the socket is closed last. A client that does not wait for that close is still [a competing consumer](../docs/guarantees.md#2-confirm-order-no-gaps-repeats-flagged) until its node has seen it go.

## Test

`gateway`: `TestTheSocketOutlastsAHangUpUntilTheLoopHasBeenTold`. A trial build with that order showed no overtaking in 2,700 reconnects, which is too few to prove much.

## Cost

None.
