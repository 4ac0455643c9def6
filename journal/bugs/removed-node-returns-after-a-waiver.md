# After `proceed-without`, a node that had rightly been removed came back, and `recover` went on from its stale copies.

Status: fixed

## How it showed

Found by an independent tester of [an earlier fix](recover-overlooks-a-retired-node.md), which had caused it. A dead node was drained and removed. After a blackout and `proceed-without`, it started on its old disk while all copies of some queues were away.
It became `draining`. `recover --all-blocked --accept-loss` then went on from its copies of 3 queues in 100: a purged message returned, and two confirmed ones were missing.

## Cause

A waiver begins an era too. Any copy on a retired node counted as one that lost entries had put there, unless a report proved it removed.

## Fix

It now counts only if some copy's configuration has a later generation than the record has settled ([controller/history.go](../../internal/control/controller/history.go), `retainStrays`). A copy that was replaced cannot know of one.
The node stays removed, and a recovery from its copy is refused, as it was before the earlier fix.

## Test

`core`: `TestARemovedNodeStaysRemovedAfterAWaiverWhileTheCopiesThatReplacedItAreAway`. In the tester's scene the node stays removed, and all 100 queues come back whole.

## Cost

A true stray reopens its node's drain only once a configuration has been reported, which takes a second for a queue without a leader.

## Attack

By an independent tester, at `ac0a204`. Holds, at `ac0a204`, with a small regression. The removed node stayed removed, and all 100 queues came back whole, in 2 runs of 2. The earlier scene of a removed node that lost entries had admitted kept every message, in one run. But where lost entries had moved queues to a retired node, `recover --all-blocked` within half a second of the recovery of the metadata recovered none of them, in 5 runs of 9, against none of 5 before the fix. It refused 8 to 11 queues, did not list another 3 to 8, and exited with 3. A second command recovered all of them whole, in 3 runs of 3, and with a pause of 4 s one command did, in 2 runs of 2. The test fails without the fix.
