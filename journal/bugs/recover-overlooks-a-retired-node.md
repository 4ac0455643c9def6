# `recover` said that no copy was left of queues that a running node held whole.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A drained or removed node was taken back while a voter of the metadata was away, and was given queues. The other voters were lost, and the metadata was recovered from the one that had been away.
`recover --recreate-empty` then made five queues anew without their 500 messages, all of which that node had. Its queues of one copy were not taken back at all. Health was `ok`, and `drover remove` accepted the node. It showed in 9 runs of 9.

## Cause

The recovered metadata had the node as drained, and nothing new may name such a node. So `Readmit` left it out of the record, or refused the queue if no other node was left.
The controller also dropped the reports that had come before a queue was taken back, so it did not know of that copy either. A queue that lost entries had moved to the node could be recovered, but did not keep the node from being removed.

## Fix

"Drained" says that a node holds nothing. When that turns out to be false, the node is `draining` again ([meta/recover.go](../../internal/control/meta/recover.go), `reopenDrain`), and `drover audit` says so. It is then asked by `recover`, its copies are moved, and it cannot be removed until they have been.

- `Readmit` does that for every retired node that has a copy of a forgotten queue.
- The new command `Retain` does it for a queue that the metadata knows, if that has not settled since the recovery and no report proves the copy removed. The record then names the node as leaving.
- The controller keeps the reports on a forgotten queue, and takes them in once it has a record ([controller/history.go](../../internal/control/controller/history.go)).
- In a cluster whose metadata has been recovered, `remove` refuses a running node that has copies, or has yet to report. That covers the moment before the rest takes effect.

## Test

`core`: `TestForgottenQueuesAreTakenBackFromANodeWhoseReturnWasForgottenToo` and `TestANodeIsNotDrainedWhileItHasAQueueThatLostEntriesMovedThere`. `controller`: `TestReportsFromBeforeAQueueWasTakenBackCount`.
`TestARemovedNodeWithACopyThatWasReplacedStaysRemovedAfterARecovery` guards the other side. All 15 variants of the tester's script keep every message.

## Cost

The format of the metadata is now 12. A removed node can reappear in `drover status` after a recovery of the metadata, and must then be removed again.

## Attack

By an independent tester, at `7114999`. Holds, at `7114999`, with one regression. The finder's scene with a removed node kept every message, in one run, and 4,000 forgotten queues were taken back from a drained node and recovered with one command. After a blackout and `proceed-without`, six drains and removals under load each took under a second, and no confirmed message was lost. No deleted queue came back in five runs. But a waiver begins an era too. So with no recovery of the metadata, a node that had rightly been drained or removed became `draining` again when it started on its old disk while all copies of some queue were away, in 3 runs of 3. In the one of them in which `recover --all-blocked --accept-loss` was run, 3 queues of 100 went on from its stale copies: a purged message returned, and two confirmed ones were missing. The earlier build refused those three, and they came back whole. The node stayed removed without the waiver, and when every queue had a copy running. The three tests of the fix fail without it.

The regression is [fixed](removed-node-returns-after-a-waiver.md).
