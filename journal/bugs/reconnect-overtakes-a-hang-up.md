# A worker that reconnected within a millisecond of its hang-up could overtake its unacked messages.

Status: fixed

## How it showed

Found by a developer who reran an independent tester's scenes with seven clusters on five cores. It happened in about 1 reconnect of 2,000.

## Cause

The node closed the socket, waited for its writer to end, and only then told its loop. In between it still vouched for that consumer to its queue.

## Fix

The writer is stopped by its deadline, the loop is told, and the socket is closed last. A client that does not wait for that close is still [a competing consumer](../../docs/guarantees.md#2-confirm-order-no-gaps-repeats-flagged) until its node has seen it go.

## Test

`gateway`: `TestTheSocketOutlastsAHangUpUntilTheLoopHasBeenTold`. A trial build with that order showed no overtaking in 2,700 reconnects, which is too few to prove much.

## Cost

None.

## Attack

By an independent tester, at `ac0a204`. It mends its case, but brought a regression that loses messages, at `7da37a8`. None of 2,207 reconnects after a half-close overtook, against 2 of 2,648 at `ca0f816`, which is too few to prove much. No goroutine or socket of a connection was left after half-closes, resets, garbage or heartbeat timeouts. A node with stalled consumers stopped as fast as before, and all their messages came back, in one run. But when a consumer that read nothing timed out on heartbeats or half-closed, the writer put what had waited for its window into the socket, which was still open. With auto-ack up to 1,819 of 3,000 messages were lost, in 10 runs of 12, with and without TLS. That happened in 1 run of 12 without the change, and in none at `ca0f816`. With manual acks and a delivery limit of 0, 119 to 1,818 were dropped in 12 runs of 12, against 22 or 25 without the change. A reset was not affected. A trial build whose writer writes nothing once the connection's context has ended showed neither, in 48 runs, and no overtaking in 2,675 reconnects. The test fails without the fix.

That loss is mended by the line that the tester had tried: the writer writes nothing once its connection has ended (`TestNothingIsWrittenOnceTheClientHasGone`).
