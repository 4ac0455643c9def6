# The independent checks of v0.6.0

Each check was made by somebody who had written none of the code, on three to eight shared cores. Most cases ran once. **None ran on the release's own commit:** the last fixes of sick disks came after all but a recheck of themselves.

| check of | what it ran | finds | open |
|---|---|---|---|
| temporary queues, transactions and delivery limits together | 22 runs of five nodes, with 2.2 million confirms and 319 faults; six rolled from v0.5.0 | 5 losses, and smaller things | see below |
| `migrate`, `restore`, `republish`, `move-back` and imports | about 1.2 million messages, against about 30 ways of dropping | 9, of which 4 were losses | see below |
| half-dead machines | 142 runs, with 1.97 million confirms and 46 revocations | 8 and smaller things; no loss, and no revoked user got in | see below |
| the rules of versions | 209,294 entries of v0.5.0 gave the same bytes in both releases | no breach | |
| [the tests that changed](test-changes/review.md) | reading | 4 had got weaker, and are strict again | 5 that it names |

Replacing mechanisms did breed bugs again, but smaller ones. Of the five losses in the first row, two were found before the new mechanism, and three were cases that it had missed. One fix of sick disks made every node close its clients when all disks stalled in turn, and its recheck caught that.

## Ends of queues

- **One job can be committed twice.** Its publish loses its answer while its queue is deleted and declared again, and is routed to the new queue, flagged. That happened to 28 jobs in 27 one-way cuts. v0.5.0 nacked those publishes. [We kept it](closed-queues.md#a-publish-that-meets-an-end), since a publisher that repeats a nack makes the same copy without a flag.
- **A plain delete drops the queue's letters that have no route,** also under `at-least-once`, and also if their target is only being declared again just then.
- `/v1/replicas` shows a closed copy under its first name.

After reading failing records, the checker excused five things: order across a redeclare; nacks on a cut-off node, or of a mandatory publish whose queue ended in a fault; late flagged deliveries from a paused node; commits that a deleted target failed; and an exclusive queue's letters that went with its node.
It did not try AMQP 1.0, real libraries under load, lost unsynced writes, full disks, limits of vhosts, or `recover`.

## Tools

- **A length limit that is set at RabbitMQ in mid-move drops what RabbitMQ has confirmed.** That was 55,000 of 60,000 messages, with exit code 0. The mover now looks every second, stops, and exits with 1. That bounds the loss, and was not checked again.
- The health check for leaders failed 92 of 300 calls while queues were being declared. RabbitMQ's failed 31.
- A root that is marked as rejected is trusted if the bundle also has a plain copy. The body of a `DELETE` is ignored in silence.
- Once, with `--follow`, a quorum queue's 9,788 messages all arrived, but out of order. RabbitMQ may have requeued the checker's own messages at the back. It was not traced.

It did not try backlogs on disk, order within a key, a clustered RabbitMQ, or damaged backups.

## Half-dead machines

| | target | measured |
|---|---|---|
| other nodes' p99, from 3 s on | twice steady | mostly near steady; five times at a quota of 15% of a core; 11 to 12 s if the sick node's vote is needed |
| its own clients | served, or closed in 10 s | served, or closed in 6 to 10 s |
| a drain, as target, bystander and leaver | 10 s more | up to 13, 17 and 20 s |
| status names it | 10 s | 1 to 9 s; 12 to 16 s in a roll; never at that quota |

Three drains do not end: with [a very slow new voter](bugs/slow-new-voter-stops-a-drain.md), with a leaver whose reads hang, and where a needed copy's syncs take over 2 s.
In the last case status named only the dead node, and advised `drover recover`. When all disks stall at the same moment, the metadata elects a leader at nearly every stall.

## The promise check, at 395650dc

It had 8 cores, which its own scripts and storms shared, on a machine whose load average was between about 7 and 200.

With seed 60110 and the default flags, all 131 acts were played to their end. 217 promises held, 3 broke, and none went unexercised. No message was found lost.

- **P31 and P94** broke in `metadata-recovery`, by the open bug of a blackout beside a dead node. 27 of 31 queues waited, with 297 confirmed messages that count neither as kept nor as lost. Two replays and v0.5.0 gave the same figures.
- **P124** broke in `migrate-exact`, and in both replays. It holds on v0.5.0. The act gives `--allow-eviction` for a `max-length-bytes` at RabbitMQ, which that flag no longer serves, on purpose. `migrate` refused the queue, named the remedy, and left all 45 messages at the source. That is as safe as the act demands, but the act will fail until it is restaged.
  In a copy of the act with that remedy, the overflow `reject-publish`, a move into a target with room kept every message and the order. Into a full target it moved what fitted, and failed only after 120 s. The check's own time limit cut that run short.

## Scripts of known bugs

Of the 180 scripts in tables H, N, M, B, A, D, G, T, I and S, 174 passed at once, 2 could not be staged, and 4 failed. All 18 controls of H and N passed.

| script | result | why |
|---|---|---|
| `a-second-cluster-hides-the-leader-alert` | not staged, then passed | `helm` and `promtool` were missing at first. |
| `queue-of-the-old-release-cannot-be-restored` | not staged, twice | First the binary of v0.3.0 was missing. Then the script rolled straight from v0.3.0, which is no longer supported. By way of v0.5.0, and with the cluster stopped whole, 100 of 100 messages were restored. A node that had tried the direct roll served again on v0.3.0. |
| `drained-clients-wait-for-password-hashes` (S1) | failed | Clients were away for 11 s at the median, as on v0.5.0. |
| `one-new-user-costs-all-users` (S2) | failed | One user cost 3,995 kB, as on v0.5.0. |
| `cancel-of-a-reply-queue-takes-50-ms` (S3) | failed | It took 52 ms, as on v0.5.0. |
| `keda-pattern-reads-every-queue` (S4) | failed | The pattern took 180 ms and the plain search 15. On v0.5.0 they took 132 and 8. |

Those four are known costs that remain unmended. None loses a message.

## Tests that changed

| test | verdict |
|---|---|
| `TestAProposalSurvivesADamagedLog` | As strict. A probe showed the damage being met within `Propose` 20 times in its 20 seeds, and a planted wrong error fails it. |
| `TestACopyIsKeptIfItsCheckpointCannotBeReadDuringAStart` | As strict. It fails once the guard that it tests is removed. |
| `TestAStoppedVoterWaitsForItsDeadWitnessAndSaysWhatAWaiverRisks` | Its assertions are the same, but **its workload was changed after it had failed.** The reason is true: with the second consumer put back, seed 2 fails with 0 messages ready and 1 held by the other consumer, so "empty" was right. Marking both consumers as shared would have kept the workload. |
| `TestANodeThatDiesBeforeAFenceIsAwaitedAsSilent` | **Looser in time.** It requires the advice to proceed 5 s later than before, and fails on all 4 seeds at the old moment. That follows a documented change of the product, and the journal says so. It is still a change to the timing of a fault test that had failed. No check of messages was eased. |
| the other changes between b16d4fbe and 395650dc | They only add tests and cases, and one sentence to P36. |

## Reads of the log off the loop (528387ed)

Reading it found no way to break a promise. Two suspicions were staged in the simulator, and neither was borne out:

- **Slow loads amid other faults.** The cache had 1 or 4 KiB, and one read in six was delayed, by up to 5 s. Seven storms ran with seeds 601100 to 601159: the plain one, ambushes, blackouts, cells, regroups, drains and commits. All 420 runs passed.
- **Reads of entries that fail only during a start,** on one node and on all three, since a known hole is no longer read again. Every message was delivered.

Hung loads were not staged on real nodes, beyond what the acts and the scripts of table H do.
