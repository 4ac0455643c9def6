# Where we stand

As of 2027-01-09. `e20a5c5b` (v0.4.0) is the latest release, and all work since has gone to bugs. Fixes that change an entry wait for cluster version 4, which is not released.
[The index](bugs/README.md) lists every bug, the README's [known issues](../README.md#known-issues) the open ones, and [verdicts](verdicts.md) what became of all that v0.4.0 admitted.
[The figures](../docs/performance.md) list the targets for speed that are missed. The branches `drain4` and `million4-blackout` were never merged. A clone may lack the branches that this journal names.

**Fixes breed bugs here.** Every group of fixes so far was broken by its first independent check, often with a new loss. Most of those came from curing a stall. These were taken back:

| fix | what it broke |
|---|---|
| [Staged bindings in leases](bugs/stopped-import-refuses-unroutable-results.md) | Confirmed publishes and letters were dropped. |
| [Swapping a policy that RabbitMQ skips](bugs/skipped-policy-displaces-a-route.md) | A queue lost its keys and limits, and a restore its messages. |
| [Keeping dead-letter targets in step](bugs/retries-outrun-their-audit-on-full-disks.md) | A delete dropped a sound target's letters. |
| [A bound on unfinished deliveries](bugs/unfinished-deliveries-starve-others.md) | Sound workers evicted each other. |
| [A requeue that waits for a cancel](bugs/a-librarys-close-drops-prefetched-jobs.md) | Order after a nack, and a dead letter was lost. |
| [Nacks for a dead worker's keys](bugs/dead-workers-queue-still-confirms.md) | After a mere pause, other queues lost messages. |
| [The order of deaths in a letter](bugs/move-back-goes-round-a-loop-once.md) | The bound on a full vhost. |

## Open, worst first

**Losses**

1. [pika's close wears out its prefetched jobs](bugs/a-librarys-close-drops-prefetched-jobs.md), in plain use, as in v0.4.0. Try marking them at the queue when the cancel comes, which needs no wait, but saves none under a limit of 0.
2. [An ack of AMQP 1.0 crosses its result's rejection](bugs/ack-crosses-its-results-rejection.md), or its result has no route. Three cures were built, and each sent sound workers' jobs to the quarantine.
3. [A dead worker's auto-delete queue still confirms some messages](bugs/dead-workers-queue-still-confirms.md). To nack for such a queue was built for hash exchanges, and caused four losses.
4. [A refused commit loses a deleted source's result](bugs/refused-commit-loses-a-deleted-sources-result.md). To store it in part doubled a live job's results. The quarantine has not been tried.
5. [A removed node confirms behind a firewall](bugs/removed-island-confirms-before-finalize.md), until an upgrade is finalized. [`republish --queue` to an older broker gives a TTL](bugs/republish-to-an-older-broker-gives-a-ttl.md), which has had no attempt. It also [misses new de-duplication](bugs/republish-misses-new-deduplication.md), and [a client's queue can cost a restore its policies](bugs/empty-reply-queue-costs-a-restore-its-policies.md).

**Security and wrong answers**

6. The README's ways for one user to hold up others. [Copies' records of deliveries](bugs/copies-records-of-deliveries-have-no-account.md) have had no attempt.
7. [A move from RabbitMQ strips AMQP 1.0](bugs/migrate-from-rabbitmq-strips-amqp-1-0.md), and [`move-back` goes round a loop once](bugs/move-back-goes-round-a-loop-once.md). Attempts at both failed.
8. [A spare copy comes unflagged](bugs/spare-copy-returns-unflagged.md), which is new. [A slow network is blamed on single nodes](bugs/slow-network-is-blamed-on-single-nodes.md), [an unnoticed pause](bugs/unnoticed-pause-lets-a-declare-undo-a-delete.md) and [a forgotten fence](bugs/forgotten-fence-doubles-a-result.md) have had no attempt. Then come the README's other wrong answers.

**Stalls**

9. Several kinds of retry loop on full disks, and one in a full vhost.
10. [A blackout beside a dead node](bugs/blackout-beside-a-dead-node.md), which breaks P31 and P94. Then the README's other waits. Several had a cure built that broke something; each entry says what.

**With no open entry, and no test in CI**

- P211 breaks on three nodes, whose letters took a vhost to 3.01 to 3.54 times its limit in five runs. Each node counts only what it has lately added itself. The act had been moved to one node, and is back on three.
- P194 says that a lost permission or a closed vhost costs no attempt. That now holds for five minutes, and its act is shorter. The jobs then go to the quarantine.
- P20 calls a `reject-publish` limit exact. A deleted source's results, a restore and a dead subscriber's broadcasts can pass it.

## Not yet checked by anybody else

- The second fixes of unattended queues, and the last fixes of restores, `republish` and `migrate`.
- Commands whose client has gone, under faults of the network, and a drain's room beside a dead node. The latter ran only in simulated time.
- The removal of the requeue's wait, and the tests that changed after `bf6c946e`.
- A delivery to a mover carries its TTL in bits that v0.4.0 cuts off. That is not behind version 4, and has not run in a mixed cluster.
- The fixes after `7f600c36` on 48 nodes, and under load in a cluster of mixed binaries.

## Leads

Each is by reading, or was seen once. [Verdicts](verdicts.md) has the older ones.

- A queue whose arguments name its dead-letter exchange does not take a displaced policy's routing key, so its letters may have no route.
- A move from RabbitMQ lets a policy's TTL dead-letter messages that are older than that policy, if the letters reach a queue.
- Once a result's queue is deleted and its link detached, a raw AMQP 1.0 worker's acks still count.
- In a retry loop that also feeds an audit queue, a worn-out job ends only in that queue, and not in the quarantine.
- A queue that is imported with a misspelt route in its own arguments drops what it later sheds. The import only lists it.
- Of 420 random sequences of operations, 30 differed from v0.4.0. Most seem to come from the rules for attempts, and three were not explained.
- With three cells on starved cores, a drain, undrain and drain of a rack was unfinished 75 s after the heal. It converged by 124 s.
- After a blackout of dense nodes there were 110,979 nacks, and 38,638 with v0.4.0, in too few runs to judge.
- The five minutes' wait for a silent subscriber once took 362 s. A tenth of first publishes to a new auto-delete queue take 100 to 200 ms.
- py-amqp raises at a routing key that is not UTF-8. The decoders of Java, .NET and aio-pika were not examined. A user with topic permissions gets 406 for a header of 131,030 bytes, which v0.4.0 took.
- In one seed the planner moved a copy for "disk space" back to a node that it had cleared a second before.
- `Keys` seed 133 once failed near `1480d4e3`, and passes there now. A draining node's loss of its non-durable queue in a cut of 3 s did not come again in 660 simulated runs.
- After a blackout in mid-drain on 48 starved nodes, 10,000 queues elected no leader for 120 s. That was v0.4.0.
- Real systemd, Docker and Kubernetes were not tried.

## The checks

| check of | found | of those, losses | open |
|---|---|---|---|
| v0.4.0's core, clients and tools | 14 | 8 | |
| the first fixes, in five checks | 31 | 13 | parts of two stalls |
| `a7a97e49`: clients and the console | 10 | 5 | |
| `a7a97e49`: the operator's tools | 10 | 5 | |
| `a7a97e49`: the core, against a record | 4 | 2 | part of a wrong answer |
| the fixes of names, restores and the HTTP get | 7 | 3 | one was [no bug](bugs/flag-is-lost-after-two-hops.md) |
| the fixes of blame, commits and limits | 9 | 3 | parts of 2 losses, and 2 stalls |
| the fixes of guards and `migrate` | 10 | 2 | 1 wrong answer |
| the fixes of deletes and fences | 6 | 2 | parts of its wrong answers |
| the second fixes | 3 | 3 | their two causes were taken back |
| `7f600c36`: upgrades and the operator's tools | 11 | 9 | parts of 2 losses |
| `7f600c36`: clients | 3 | 1 | part of the loss |
| `7f600c36`: the core, against a record | 1 | 0 | |
| the fixes of the quarantine and of commits | 5 | 2 | part of a loss |
| the fixes of limits, clocks and policies | 4 | 1 | |
| unattended queues | 6 | 4 | 1 wrong answer |
| the fixes of restores and movers | 10 | 3 | 1 refusal, and parts of 3 others |
| the fix for closing libraries | 4 | 2 | it was taken back in part, so 1 loss |

The check of the core also played the main job five times on 48 nodes with 12,000 queues, at `a7a97e49`, under different faults. Its 373,721 confirms had no violation, at only about 530 a second.
At `7f600c36` it played ten drains of a rack on 40 to 48 nodes, at about 800 messages a second. All converged within five minutes. Its nine runs had 1.72 million confirms, and lost none. It did not judge latency.
At that commit the check of upgrades found no change to an entry that is not behind version 4, by reading, and about 200,000 comparisons of old and new copies' states agreed.

All 158 scripts of v0.4.0's bugs passed at `4dc55b95` and at `39c7a641`, without their controls. Of the earlier black-box scenes, 119 passed at `7f63ee2c` and two could not be staged.
At `a0cc22c7`, 157 scripts and their 157 controls passed, and one could not be staged for want of `promtool`. At `1cec4083` that one passed, and another gave no result. It passes since the requeue's wait was taken back.
Of the 31 older reproductions, 29 passed at `7f600c36` and at `1cec4083`. The other two are the blackout, and flagged repeats after a short cut, as in v0.4.0.
[The promise check](promise-checks.md) ran at `3a7a764b`, after the last change to the product. P31, P94 and P211 break.

## CI

These runs shared the machine with other work.

| commit | seconds | result |
|---|---|---|
| `e20a5c5b` | 1,017 | passed |
| `893e53ce` | 1,012 | failed: the index of bugs, a rule of the model without its counter-example, and a dead node's drain that was refused |
| `6669138e` | 972 | failed: the last two of those, and [a delete on full disks](loans.md#spills-on-a-full-disk) |
| `d11fb487` | 762 | failed: two reworded rows of the manual, and [a race in the roll](bugs/roll-refused-by-a-passing-warning.md) |
| `0ad59c5b` | 895 | passed |
| `a7a97e49` | 823, 833 | passed twice |
| `313126e6` | stopped after 38 minutes | failed: two tests that their changes had outdated, and a seed in which an old disk replaced a temporary queue |
| `84696c57` | 1,246 | failed: four tests whose [queue was placed elsewhere](bugs/turned-back-declare-is-placed-twice.md), and a seed that [left two voters](bugs/absent-successor-leaves-two-voters.md) |
| `9076e019` | 848 | failed: [a lost earmark](bugs/leaderless-queue-loses-its-earmark.md), a scene that missed its case, and a fault of the simulator's cells |
| `5b9d0bce` | 803 | failed: `TestRotateCertificates` connected to a restarted node before it listened, since the status had yet to notice its stop. The test now waits for the port. |
| `7f600c36` | 734, 794, 902 | passed three times |
| `7d4a5e1e` | 1,702 | failed, each time by a new fix: an empty table of headers in moved messages, a private field among a node's settings, allocations in a publish, and v0.4.0's TTLs after an outage |
| `4842acda` | 1,161 | passed |
