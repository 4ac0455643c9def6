# Where we stand

As of 2027-01-10. `427c2488` (v0.6.0) is the latest release, with cluster version 5. It passed `make upgrade-test` and `release/check.sh`, and has not been tagged or published. The tree has version 6, and serves only beside a finalized v0.6.0.
[The index](bugs/README.md) lists every bug, and the [known issues](../docs/known-issues.md) the open ones. [The figures](../docs/performance.md) list the targets for speed that are missed.
[The record of v0.5.0](standing-at-v0.5.0.md) has older leads, and the fixes that were taken back.

v0.6.0 replaced mechanisms where earlier releases had added rules: [closed queues](closed-queues.md), [a limit that never drops](a-delivery-limit-never-drops.md), [marks in place of predictions](tools-mark-what-they-bring.md) and [one verdict on health](one-verdict-on-health.md).

Since then came [shelves](shelves.md), [lazy starts](lazy-starts.md), [a flat catalog](flat-catalog.md), [bytes off the confirm path](bytes-off-the-confirm-path.md), [a door against overload](the-door.md) and [cheap users](half-a-million-users.md).
[At the target's full size](where-the-time-goes.md) a rack's replacement fell from 119 s to 27, and takes 11.7 s at a fifth of the traffic. **The target is 5 s, and no target for the p99 holds.**
**The product grew again,** to about 164,000 lines. v0.6.0 had 151,000, and v0.5.0 147,500.

## What can still be lost or wrong

[Each of 37 rows has its verdict](losses-verdicts.md), and [the checks](checks-of-v0.6.0.md) add the rest. These are documented, and none is a necessity in every part:

| | why it stays |
|---|---|
| A hand-written worker of AMQP 1.0 that ignores outcomes loses jobs, more often than in v0.5.0. So does Qpid JMS with `jms.forceAsyncSend` | The cure repeats sound sessions' jobs. |
| A request that a network holds back, or one with `no-wait` that a paused node reads late, takes effect late. v0.5.0 withdrew the second | No node can tell when it was sent. |
| An exclusive queue that is given up with its node loses everything | It has one copy. |
| A plain delete drops letters that have no route at that moment | Otherwise it could free no disk. |
| A job whose publish met its queue's end can be committed twice | A nack would make the same copy. |
| A consumer that walks away from a starved node can overtake its own messages, if its close has not arrived there | No node can tell. Five did so in one full-size run, and none in the next two. |
| A move from RabbitMQ 4 strips AMQP 1.0, and a limit that is set at RabbitMQ in mid-move drops for about a second | Both happen at RabbitMQ. |

## Next, worst first

1. **Revoked users:** [at a thawed node](bugs/thawed-node-admits-a-revoked-user.md), and [after a crash](bugs/deleted-user-returns-after-a-crash.md). A TTL can still end late if a blackout follows its queue's move within 20 s. One run of v0.6.0 had late TTLs too, untraced. Neither has a test.
2. **The p99 on dense nodes.** `cell-dense` had 93 ms in [its last run](cost-of-a-message.md), and 22 ms before shelves were switched on. Boarding lukewarm queues after 5 s is the suspect. Try 60 s first.
3. **[What stands in the way at full size](where-the-time-goes.md#after-the-metadatas-inbox):** the scheduler's pace for shelves, one busy queue in the tail, and packets between cells.
4. A dead leaver beside a needed member whose round trips take 10 s has not drained after a minute. A member that was away while shelves formed wakes all of their queues.
5. A million queues take 111 s to import, and 130 s to declare. They are not born as seats. Their blackout has not been timed.
6. After a blackout, 4,000 clients with a password each need about a minute. [Ten seconds would weaken a stolen disk](logins-after-a-move.md).
7. A quota of over an eighth of a core is not named. Leaders are elected anew when all disks stall together. Drains beside a sick node took up to 20 s more in v0.6.0, and have not been timed since.
8. The stalls among the known issues, which had no work.

## Not checked by anybody else

- The act `metadata-recovery`, which now [judges the wait](test-changes/waits-after-a-blackout.md) that P31 and P94 allow.
- The new judge of "drained" in the act `idle`, and the changed tests of [backlogs](test-changes/backlogs.md) that landed last. Seven of the ten [tests that got weaker](test-changes/review-after-shelves.md) are not mended.
- The last two fixes of `migrate`, and closed queues over AMQP 1.0.
- The whole promise check with three cells, or with named anchors. A quota on a real file system.
- Shelves in the console. The model lacks seats with cold files.

## Leads

- `TestKeys` can draw three keys with long pauses, and then needs about its whole limit. It failed so once.
- `TestAFirstCellThatKeepsItsClientsShares…` and `TestNoTurnGrowsWithTheNumberOfQueues` each failed once on a crowded machine. Neither was traced.
- In a cluster that still levels after a drain, the lab's check of the end compares listings of different moments, and fails.
- `drover moves limit` does not count single queues of under 32 KiB.
- The thresholds of the verdict on health were tuned on one noisy machine.
- `TestAConsumerOfLargeMessagesKeepsUpWithTheirPublishers` misses its limit with three of ten other seeds, as it did before.
- `TestCopiesThatWait` failed once under load. A survey's lost question is now asked again, but that cause is inferred.
- Grants go by the highest recent figure. One scene stops at exactly three times the limit, which is no proof.
- A follower whose load of the log hangs still counts as caught up, and 64 hung loads block a node's others.
- An imported queue whose route never works keeps its letters without a warning. A retry loop whose headers hold only one record of death can fill the quarantine with a brought message.
- A repaired node that stayed empty could not be reproduced. One cause was fixed, and the first sighting may have had another.
- Many new tests were not seen to fail without their change, among them those of the console, of the evidence for an operator, and of the envelope.

## The last checks

- An independent check played 81 drains of 3,000 to 40,000 queues, with dead, paused, slow and returning nodes, old disks and blackouts, and a roll from v0.6.0. It saw no lost or reordered message, and no stuck drain. It found late TTLs, and a limit on moves that was passed.
- The whole promise check ran at `377a6afb`, under a load of 160, and before the fixes of merging, of TTLs and of resting spills. 221 promises held, and two broke. Two consumers with a prefetch of 1 fell behind (P99), and a stuttering node was not named in 30 s (P240).
  Run alone on a calmer machine, both acts held with the same seed. That points to the load, and does not prove it. The acts `idle` and `access` held at `eb1db2ac`, with three cells.

## In turn with v0.5.0

These are three runs each on one 32-core machine, of `89700a8e`, with the same lab. The host withheld 2,309, 351 and 17 s of CPU from v0.5.0's runs, and 540, 37 and 133 s from ours, of about 1,500.

| | v0.5.0 | now | target |
|---|---|---|---|
| `100k-drain-rack`, s | 16.5, 6.6, 7.4 | 4.3, 2.7, 2.8 | 1.5 |
| its worst 5 s of p99, ms | no result, 200, 73 | 485, 106, 137 | 1.5 times steady |
| its steady p99, ms | no result, 44, 17 | 65, 17, 16 | |
| its resident bytes for a copy, 20 s after the declares | 14,000 to 14,500 | 15,500 to 16,900 | 1,000 |
| `drain-rack-dead`, for queues with a majority, s | 14.4, 5.4, 2.8 | 3.4, 2.2, 4.0 | 1.5 |
| its worst 5 s of p99, ms | 6,914, 33, 18 | 328, 24, 31 | 1.3 times steady |

So 100,000 queues move over twice as fast, and clients feel it no less. With 12,000 the ranges overlap. The memory is worse, probably because what the declares took had not been given back yet.

## CI

| commit | seconds | result |
|---|---|---|
| `528387ed` | 2,361 | failed, under a load of up to 200: two scenes and a mover's test that their changes had outdated, a runbook's commands without a scene, and a planted bug's pattern |
| `2f892bc1` | 1,789 | passed |
| `c9d9ed9e` | 1,147 | passed |
| `d77d74e8` | 1,798 | failed, under a load of 100: seven tests of simulated clusters. Five led to fixes of the product, and two tests were changed |
| `89700a8e` | 1,412 | passed. That is near the 25 minutes that we allow ourselves |
