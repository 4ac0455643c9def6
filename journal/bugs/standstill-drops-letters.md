# A disk or a node that stood still made a purge, a delete or a new policy drop dead letters.

Status: fixed

## How it showed

Found by reading, and then shown in simulation. A limit had taken 4,990 messages for a dead-letter exchange, and the queue's cold files could not be read for 12 s. After a purge or a change of policy, 218 arrived.
A delete also dropped the letters whose target, or the metadata, had not answered for 10 s.

## Cause

Each of the three waited only while letters moved. Ten seconds without progress were taken as proof that none would come.

## Fix

- A delete drops waiting letters only on the leader's word that an attempt which began during the wait was turned away: it found no route, a full target, or no room (`Forwarder.Refused`).
- Without that word, a delete is refused with 541 after 20 s without progress. So is a purge or a delete while messages that have died cannot be read.
- New settings wait for those messages without a time limit.

## Test

`queuehost`: `TestADiskThatStandsStillDoesNotEndTheWaitForDeadLetters`. `broker`: `TestADeleteDoesNotDropLettersWhoseTargetOrRouteIsOnlySilent`. Both fail without the fix.
`TestOnlyAPlainDeleteDropsLettersThatAreStuck` and, in `sim`, `TestAQueueWhoseLettersFindNoRoomCanBeDeleted` show that a delete is still the way to be rid of letters that are turned away.

## Cost

A queue whose letters wait for a target without a majority cannot be deleted until that target is back or recovered. If they lie in a page that every copy has lost, the purge, the delete or the policy needs `drover salvage` first.
The deletion of a vhost waits for none of this. An update has one more byte, so the peers' handshake has format 16.

## Attack

By an independent tester, at `a69d725`. It saves the letters, but has two regressions, at `a69d725`. With reads that stood still for 25 s, all 4,990 letters arrived after a purge, a delete and a change of policy, where the earlier build passed on 312, 0 and 312. With a paused target, two deletes were refused and all 20 letters arrived, where the earlier build lost them. Queues of 15,000 messages whose letters had no route or a full target could be purged, deleted and given a new policy, and a vhost with a full target could be deleted. Each of these ran once. But a deep queue with a distant TTL and a dead-letter exchange cannot be purged or deleted while a consumer outruns its disk, though it has no letter. That gave 541 in 6 runs of 6, with reads of 5 to 300 ms, and a policy waited until the whole backlog was consumed. The earlier build went on after 10 s. And with syncs of 20 ms, a delete was refused in 3 cases of 4 when one letter was turned away while others kept flowing. Neither loses anything. Both new tests fail if silence counts as a refusal.

The first regression is mended. After 10 s a removal or a policy goes on if the leader says that pages are being loaded and nothing in them dies ([queuehost/outrun.go](../../internal/queue/queuehost/outrun.go)).
The test is `TestAConsumerThatOutrunsTheDiskHoldsUpNoRemoval`, and in the tester's scenes each now takes 10 to 11 s. We also had letters that leave no longer hide that the oldest is turned away.

By an independent tester, at `5080a22`. At `5080a22`, both mends cure what they were for, and each loses letters that `a69d725` kept. A purge behind a consumer that outran the disk took 10.5 s (one run), and five deletes of five with a letter that was turned away took under 11 s. But with 800 large letters on their way to a healthy target, behind one that had no route or a full target, a delete succeeded and dropped 195 to 602 of them, in 4 runs of 4 with syncs of 20 or 100 ms. All arrived without the stuck letter (one run) and at `a69d725` (three runs). `ca0f816` lost them too. And in a priority queue, a consumer of one priority hid that the reads of another stood still, so that two purges and a change of policy each lost about 2,900 of 5,000 expired messages. That took reads that hung in some files only, and a target that was full for a while. All arrived without the consumer (one run), at `a69d725` (two runs), and when the target was not full, since the consumer then stood still too (two runs). Both new tests fail without their mends.

The loads of each priority now count only for that priority (`TestLoadsOfOnePriorityDoNotHideThatAnotherStandsStill`). The other mend is undone, which leaves [an open bug](traffic-hides-a-refused-letter.md). In the tester's two scenes every letter now arrives.
