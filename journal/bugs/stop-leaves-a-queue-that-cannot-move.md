# An orderly stop left a temporary queue that could not move in 10 s, and its publishers waited for the node

Status: fixed

## How it showed

It is what remained of [a bug that an independent tester of clients found](stop-leaves-temporary-queues.md). A non-durable queue was too large to move in 10 s, or moves were paused.
Its node stopped all the same. Every publisher with a route to the queue waited until the node was back, and was nacked after 30 s. No message was lost.

## Cause

The queue has one copy, and a publish is confirmed only once all its queues have it.

## Fix

A pause of moves no longer holds a temporary queue on a node that is stopping. The node waits for as long as such a queue is moving, and serves its publishers meanwhile.
Every 10 s its log says so, and what ends the wait: a higher `drover moves limit`, the queue's deletion, or a second signal. It leaves once no move gets any further: see "Attack".

A queue that no other node can take, or whose move stalls, is still left. Its publishers then wait, as they do after a crash, until its node is back or the queue is deleted or declared anew. The log and `drover status` say so.
A node that must stop can otherwise only delete confirmed messages, or have publishes confirmed that the queue lacks. We prefer the wait to both.

## Test

`core`: `TestAStopHoldsUpNoPublisherWhenATemporaryQueueCannotMove` was expected to fail, and passes. `TestAStoppingNodeKnowsWhetherItsTemporaryQueuesAreGettingAway` has a move of 32 s, with and without the death of its target.

On three real nodes, a publisher had waited 30.8 s and been nacked, both with moves paused and with 50 MiB to move at 2 MB/s. Now it waits less than 0.1 s in both, and the queue has every message.
The second stop takes 26 s, and a second signal ends it at once.

## Cost

A stop takes as long as the node's non-durable queues take to move. The systemd unit now allows an hour, where it allowed a minute. `drover roll` gives up after its `--timeout`.

## Attack

An independent tester of the fix found a regression and a gap, on real processes at `c61ed04`. Both are fixed.

**The stop never ended if no other node had room for the queue** (4 of 4). The controller chose a target without regard to the queue's size, the next plan called the move off, and so on every 1.5 s. Each new learner counted as a move, and put the deadline off.

- A queue now goes only to a node that has room for it (`Placer.Rehome`). One that fits nowhere stays, and the node leaves after 10 s with its warning.
- Only progress puts the deadline off (`steward.StopWait`). One queue fewer than ever before gives 10 s. A new copy that lacks fewer bytes than ever before gives 20 s, which is when `drover status` calls a move stalled.
  A count of 0 is ignored, since it is also that of a copy without its snapshot. The lowest count is kept for each queue and target, so a move that begins again on another node is waited for, and one that goes round in circles is not.

**A cut of 2 s ended the wait, with no warning** (2 of 2), and a publisher was nacked after 30 s. The node took "no other node is alive" for "no queue is left".
It now waits until the deadline for a queue that has been given another place, whoever seems alive. It warns whenever it leaves a temporary queue behind, unless it is the only node.

The decision was in the real-time loop of `node.go`, which had no test. That loop now only polls, logs and watches for a second signal.
`stopwait_test.go` in `core` drives the decision in simulated time: with no room, with room on one node, with moves that go round in circles, with a short and a long cut, and with a target that dies or stops.

With the check for room, the rule of the lowest count, or the wait through a cut taken out, one of those tests fails each time.

On real processes, the stop without room now ends after 10.3 s (on three nodes and on four), and one with room after 1.0 s. With the cut, it ends after about 23 s, and the publish is confirmed at once (2 of 2).
Ten scenes of the earlier tester, with slow subscribers, 1,500 queues, 300 MB and a dead node, had no nack.

**Cost.** A node gives up a queue whose move has not begun to fetch within 10 s, or has gained nothing for 20 s, even if its publishers only outrun it. Before, it waited for those without a limit. It also gave up a move that was waiting behind others, which [is fixed](stop-gives-up-a-waiting-move.md).
A node that is cut off for good in the middle of such a move, or whose peers all stop then, takes up to 20 s longer to stop.

By an independent tester, at `c61ed04`. On real processes, with 40 MB to move at 2 MiB/s, the stop ended within 27 s and lost nothing: under publishers and consumers, with moves paused, with its target killed, frozen or stopping too, with every node stopping, and after a second signal (one run of each). It also ended under a flood, with 1,000 queues, and when the metadata lost its majority. **But if no other node has room for the queue, the stop never ends** (4 of 4, watched for up to 130 s; the earlier build left after 10 s). And a cut of 2 s ends the wait at once, with no warning, so that a publisher is nacked after 30 s (2 of 2).

By an independent tester, at `1555c58`. On real processes, a stop without room ended after 10.3 s (on three nodes and on four), and a cut of 2 s no longer ended the wait (one run). With moves limited to 2 MiB/s or less, the stop left no queue behind with 150 queues, with 400,000 small messages, with bodies of 15 MiB (90 s), under publishers at three times the limit, and beside a drain or a repair (one to three runs of each). Six runs of `drover roll`, two nodes at a time, had no nack and no queue short of messages. A second signal ended the wait at once, with the warning, and the queue was whole after the restart. **But when two nodes stop together, one can give up its queues after 20 s, only because their moves wait behind the other's,** and their publishers are nacked after 30 s (4 of 5 with a limit on moves; the earlier build, 1 of 4; 2 of 2 with default settings at 100 Mbit/s; 0 of 2 when that node stopped alone). The entry admits that cost, and the runbook does not say so plainly.

The faults of the first attack were mended before the second, and [that of the second](stop-gives-up-a-waiting-move.md) after it.
