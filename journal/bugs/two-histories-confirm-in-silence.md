# Restored voters went on confirming beside the true cluster, with no warning, after a later member had reached them.

Status: fixed

## How it showed

Found by an independent tester of [the fix for a drill's node](drill-ends-the-true-cluster.md), and recorded there as a cost. The metadata's voters were restored from snapshots that had been taken while they were off, or they had rebooted between the snapshot and a later node's joining.
That node could then disprove nothing. Both histories confirmed publishes to the same queue, and both reported a converged, healthy cluster. The guarantees had been weakened to say so.

The same tester found that with `--trust-disks-never-roll-back` a drill's node still made a true voter set its files aside.

## Cause

Such voters see just what true voters see of a drill's node, so they must not set their files aside. We had concluded that they must serve. But they do know that there are two histories, and they can wait.

With that flag, a backup that starts on another machine goes on with the run of the true disk. So the drill's marks passed for proof that the true disk had gone back.

## Fix

- A node that hears a member of which it has no record asks it whether it has joined, and in which era. It reports the answer to the metadata.
  If that member is still unknown when the report is applied, and no later era can have lost its record, it is recorded as a *rival*. The log decides, so no node that lags can.
- While there is a rival, every node blocks its publishers, health is critical with `two_histories`, status is not converged, and no new node joins. Consumers go on, and nothing is erased or set aside.
- Only `drover proceed-without ID --accept-risk` ends that. The rival is then remembered, and blocks nobody again.
- With `--trust-disks-never-roll-back`, no mark is a proof of a second history.

We did not send the clients away. In a true cluster that would delete auto-delete queues, and let those with `x-expires` run out.

## Test

In `internal/server/core`, `TestAHistoryThatMeetsAMemberOfAnotherConfirmsNothingUntilAnOperatorChooses`, `TestRestoredVotersDoNotConfirmBesideTheTrueCluster` and `TestADrillSetsNothingAsideWhereDisksAreTrusted` fail without the fix.
`TestAMemberIsNoRivalWhoeverReportsIt` reports a member, a removed node and a replaced disk.

In the tester's scenes on real processes, run once each, the restored voters confirmed nothing and status said why, both with one later node and beside a true cluster, which went on confirming.
With trusted disks nothing was set aside, and the queue had its 100 messages after `proceed-without`.

## Cost

A node from a drill that has kept the secret now blocks the true cluster's publishers until an operator dismisses it. If the true cluster had rebooted since the backup, it used to be only turned away.
So does a later node that returns after a deliberate restore of the others.

The block begins about a second after the two meet, and a node that cannot reach its metadata leader learns of it only when it can. The consumers of a false history can still take what its queues hold.
The format of the metadata is now 11. Each frame costs one search of the node table.

## Attack

By an independent tester, at `912a208`. The block held, but its advice did not. Nothing raised the warning in 54 joins under load that were cut short, or met kills, pauses, partitions, old disks, or removal and readmission, and none of 24,576 confirmed messages was lost. Nor was it raised by a recovery of the metadata from a copy that had missed a join (3 runs), a recovery beside a majority that was only cut off (2), old or empty disks of two voters (4), a whole restore that needed `proceed-without` (1), or a new cluster on the same addresses and secret (2). It was raised in every run in which a later node met restored voters that it could not expose, and by a drill's node that met a cluster which had rebooted (3 of 3). It outlasted a restart of all nodes, a true cluster beside the restored one went on confirming (3 of 3), and `proceed-without` ended it each time, also with a voter dead. In one run of 40 s, nothing was confirmed while it was raised, through confirms, transactions, HTTP or a clean close, and none of 2,175 answered publishes was lost. Dead letters, delays and `move-back` go on meanwhile, and lost nothing. What broke: after a deliberate restore and the return of one later node, status says to start the restored nodes empty, and doing so left no metadata and no messages in 3 of 3 runs. The option that trusts disks was not played on real processes. Three of the new tests fail with the fix taken out, and the fourth only guards against false alarms.

The advice now turns on whether the other history still serves, and has directories moved aside, never emptied (`TestTheAdviceOnTwoHistoriesErasesNeither`). The HTTP API's alarm check and its publish name the cause
(`TestTwoHistoriesAreAnAlarmAndAreNamedToAPublisher`), and `proceed-without` gives the ID for a rival's name.
