# Where we stood at v0.7.0

As of 2027-01-10. v0.7.0 is the latest release, with cluster version 6, and [the changelog](../CHANGELOG.md) names its commit. It serves only beside a finalized v0.6.0, passed `make upgrade-test` and `release/check.sh`, and has not been tagged or published.
[The index](bugs/README.md) lists every bug, and the [known issues](../docs/known-issues.md) the open ones. [The figures](../docs/performance.md) list the targets for speed that are missed.
[The record of v0.5.0](standing-at-v0.5.0.md) has older leads, and the fixes that were taken back.

v0.6.0 replaced mechanisms where earlier releases had added rules: [closed queues](closed-queues.md), [a limit that never drops](a-delivery-limit-never-drops.md), [marks in place of predictions](tools-mark-what-they-bring.md) and [one verdict on health](one-verdict-on-health.md).

v0.7.0 brought [shelves](shelves.md), [lazy starts](lazy-starts.md), [a flat catalog](flat-catalog.md), [bytes off the confirm path](bytes-off-the-confirm-path.md), [a door against overload](the-door.md) and [cheap users](half-a-million-users.md).
Then came [births on shelves](births.md), [shared links](trunks.md), [one pace for moves](one-pace-for-moves.md), [MQTT](mqtt.md), [counters](counters.md) and [a short manual](the-manual.md).

[At the target's full size](real-machines-for-v0.7.0.md) a rack's replacement takes 10.1 s, and 6.8 s at a fifth of the traffic. **The target is 5 s, and no target for the p99 in milliseconds holds.**
[Real machines](twelve-machines.md) showed three faults that one machine and the simulator had hidden, so try each change of pace or admission there.
**The product grew again,** to about 174,600 lines, of which MQTT has about 3,500. v0.5.0 had 147,500. No type has over 120 methods.

## What can still be lost or wrong

[Each of 37 rows has its verdict](losses-verdicts.md), and [the checks](checks-of-v0.6.0.md) add the rest. These are documented, and none is a necessity in every part:

| | why it stays |
|---|---|
| A hand-written worker of AMQP 1.0 that ignores outcomes loses jobs, more often than in v0.5.0. So does Qpid JMS with `jms.forceAsyncSend` | The cure repeats sound sessions' jobs. |
| A request that a network holds back, or one with `no-wait` that a paused node reads late, takes effect late. v0.5.0 withdrew the second | No node can tell when it was sent. |
| An exclusive queue that is given up with its node loses everything | It has one copy. |
| A plain delete drops letters that have no route at that moment | Otherwise it could free no disk. |
| A job whose publish met its queue's end can be committed twice | A nack would make the same copy. |
| A consumer that walks away from a starved node can [overtake its own messages](bugs/busy-node-vouches-for-a-client-that-left.md), if its socket shows no hang-up there | No node can tell a close that has not arrived. An unread AMQP close on an open socket, and over 16 holders on a node, are not looked at. |
| A revocation does not wait for a few silent nodes, so a deleted user's open connection there works for up to 15 s, and for a moment after a heal | To wait would fail every revocation for 15 s after a node's death. |
| A drained node that returns on a disk from before its drain [shows as drained for a second](bugs/drained-node-on-an-old-disk-shows-as-drained.md) while it erases that | It was found on the release's day, and the cure changes an entry. |
| An MQTT will can follow a DISCONNECT if the client's node fails at that moment, and a stalled node's client can publish just after its will | No other node can know. [The manual](../docs/mqtt.md#wills) has the terms. |
| `migrate` can say "done" while RabbitMQ's plugin holds delayed messages, or [one hops among skipped queues](bugs/migrate-strands-a-skipped-queues-letters.md) | It cannot count them. |
| A move from RabbitMQ 4 strips AMQP 1.0, and a limit that is set at RabbitMQ in mid-move drops for about a second | Both happen at RabbitMQ. |

## Next, worst first

1. **The main job at full size.** The queues' copies take 5.5 to 7.3 s, and then [the metadata's own copy](the-end-of-a-drain.md) takes 1.3 to 2.8 s more. That probably needs a new format for its snapshot.
2. **The steady p99 on real machines** is hundreds of milliseconds to seconds. On 48 small ones it was [worse than v0.5.0's](real-machines-for-v0.7.0.md#the-headline) in three pairs of three, which was not traced. Idle queues board in the first minute, when we timed it, so look there first.
3. **Two things are worse than in v0.6.0.** [Declares time out](a-window-for-reports.md#a-lead-declares-on-nodes-that-are-starved-of-cpu) on 200 nodes that share six cores, and that has no test. Until a cluster is finalized, its drains are slower.
4. A million queues need [15 s to recover from a blackout](real-machines-for-v0.7.0.md#a-blackout), of which the voters' start takes 4 to 8. Status is silent under a new leader of the metadata.
5. [The tail of a message](tail-of-a-message.md) has each missed target with its roofline. Under overload, quiet clients [wait 1 to 2 s](the-door-at-a-distance.md).
6. [A leaver with a slow disk](half-dead-table.md) delays its drain by more than 10 s. When a disk hangs, [RabbitMQ's slowest confirm](beside-rabbitmq.md) is 20 ms and ours over 400.
7. A million queues take [75 to 81 s to import](births.md), and about 100 s to declare.
8. 4,000 clients with a password each need about a minute if they all come to one node, or after a blackout. [An untried design](logins-after-a-move.md) might cure the first without trusting another node.
9. A policy for all queues, a vhost's deletion and `migrate` wake every idle queue that they cover.
10. [RabbitMQ 4.2.5 still has no time](beside-rabbitmq.md) for our drain, and Pulsar was not tried.
11. The stalls in the known issues, which had no work.

## Not checked by anybody else

- The fixes of the counters and of `migrate` that followed their checks, and closed queues over AMQP 1.0.
- The whole promise check with three cells, or with named anchors. A quota on a real file system.
- The model lacks seats with cold files.

## Leads

- **`TestRabbitMQ4CutOver` can fail CI,** since [the mover once hung after an interrupt](migrate-hangs-after-an-interrupt.md).
- `TestKeys` can draw three keys with long pauses. It failed so once, and 200 seeds have passed since.
- `TestAFirstCellThatKeepsItsClientsShares…` and `TestNoTurnGrowsWithTheNumberOfQueues` failed on a crowded machine, and were changed. Both causes are inferred.
- In two of three drains of 200,000 MQTT sessions, the p99 of PUBACK was 2 s.
- One of [the customer's scripts](the-customers-scripts.md) reported 14 unflagged repeats on an overloaded core. Its capture had missed the flagged copies, so that is probably its own fault.
- The thresholds of the verdict on health were tuned on one noisy machine.
- `TestCopiesThatWait` failed once under load. A survey's lost question is now asked again, but that cause is inferred.
- Grants go by the highest recent figure. One scene stops at exactly three times the limit, which is no proof.
- An imported queue whose route never works keeps its letters without a warning. A retry loop whose headers hold only one record of death can fill the quarantine with a brought message.
- A repaired node that stayed empty could not be reproduced. One cause was fixed, and the first sighting may have had another.
- Many new tests were not seen to fail without their change, among them those of the console, of the evidence for an operator, and of the envelope.

## The last checks

- **The whole promise check of v0.7.0 itself, with seed 41277, held 223 promises and broke three of time.** A slow disk was not named within a minute (P61), four delayed messages were late, one by 13 s (P74), and consumers had not caught up after 20 s (P99).
  The load was 440, since I let the release's builds run beside it. Their three acts held with the same build and seed, at a higher priority and a load of about 80. P99 has now broken in three whole runs, and P74 in two, and neither was ever traced. So the load is likely, and not proved.
- One rolled v0.5.0 through v0.6.0 to `dfbe1503` under load and faults, and back, in 15 scenes with 323,000 confirms. It saw no loss or nack, and [three faults of the roll](bugs/README.md), which are fixed. Directories and backups of every release opened whole.
- The fifth check of MQTT passed `af49dcf0`, with 34 faults, 67,000 acknowledged publishes and 2,666 wills. It did not try TLS, tokens, upgrades or high rates.
- A third reader moved an application and retired a rack from the manual, and guessed three times, rightly. Those pages were mended.
- The last one played 25 drains at `29feeec8` and `860b1e4f`, nine of them at 48 nodes and the rest on dense ones, with 713,000 confirms and files in memory. It saw no loss and no stuck drain, and found the drained node on an old disk.
  Four of its listings missed a copy while moves ran. They ask one node after another, so that is expected, and with moves paused three of three were whole. Once a starved leader of the metadata stalled for 28 s as a backup began, which was not traced.
- An independent check of `3ab8743b` played seven drains of 48 nodes, and idle queues with the older features. It saw no loss, and found [one wrong answer](bugs/repaired-disk-stays-old.md).
- Another played drains of 48 nodes, of dense nodes and of machines with cells at `8e0d1eac`, with 660,000 confirms. It saw no loss, and found that returning leaver. TTLs came up to 64 s late once, across two blackouts on starved cores, and a run aimed at that did not repeat it.
- The whole promise check ran just before `5f8541a8`, with seed 30917. We ran it beside CI by mistake, at a load of up to 775. 223 promises held, and three of time broke: delays came up to 29 s late (P74),
  a consumer fell behind (P99), and a lossy node was not named in 20 s (P140). P99 had also broken under load at `377a6afb`.
  Run alone on a calm machine, with the same build and seed, those five acts held. That points to the load, and does not prove it.

## In turn with v0.5.0

These are three runs each of `100k-drain-rack` on one 32-core machine, with `5c0052c8` and the same lab. The host withheld 11, 3 and 6 s of CPU from v0.5.0's runs, and 4, 25 and 2 s from ours, of about 1,000.

| | v0.5.0 | now | target |
|---|---|---|---|
| done, s | 10.0, 7.8, 7.8 | 4.9, 4.3, 4.4 | 1.5 |
| the worst 5 s of p99, ms | 105, 72, 96 | 101, 95, 87 | 1.5 times steady |
| the steady p99, ms | 17, 16, 16 | 14, 17, 15 | |
| steady cores | 17.2, 16.1, 16.3 | 19.0, 18.9, 19.3 | |
| resident bytes for a copy, 3 s after the declares | 14,000 to 15,200 | 3,100 to 3,400 | 1,000 |

`89700a8e` had taken 4.3, 2.7 and 2.8 s beside v0.5.0's 16.5, 6.6 and 7.4, at a p99 of 485, 106 and 137 ms, on a host that withheld far more.

## CI

| commit | seconds | result |
|---|---|---|
| `528387ed` | 2,361 | failed, under a load of up to 200: two scenes and a mover's test that their changes had outdated, a runbook's commands without a scene, and a planted bug's pattern |
| `2f892bc1` | 1,789 | passed |
| `c9d9ed9e` | 1,147 | passed |
| `d77d74e8` | 1,798 | failed, under a load of 100: seven tests of simulated clusters. Five led to fixes of the product, and two tests were changed |
| `89700a8e` | 1,412 | passed. That is near the 25 minutes that we allow ourselves |
| `ca091d60` | 1,746 | failed, under a load of 100: three faults of the product (commands' overtime, a list's memory, [a stale copy's promotion](bugs/stale-copy-is-promoted.md)), and races in two tests |
| `f577ab50` | 1,969 | failed, under load: three tests that their changes had outdated, and a build whose cache we had trimmed under it |
| `b630048d` | 1,387 | passed |
| `dfbe1503` | 1,325 | failed: a small node reached its memory limit, since a vhost's deletion was not bounded in bytes |
| `192ef800` | 2,033 | failed, under a load of 200: a seed whose fix had not landed yet, and two tests in which RabbitMQ 3 did not start within 90 s |
| `edfd53d7` | 1,484 | failed: a runbook had gained two commands that its scene did not play, which the next commits do. And [the mover hung once](migrate-hangs-after-an-interrupt.md) |
