# Where we stood at v0.5.0

This is the record of `6f75ac73`, as of 2027-01-09. [The verdicts](losses-verdicts.md) say what has become of its losses and wrong answers.

**Fixes breed bugs here.** Nearly every group of fixes was broken by its first independent check, often with a new loss. Most of those came from curing a stall. These were taken back:

| fix | what it broke |
|---|---|
| [Staged bindings in leases](bugs/stopped-import-refuses-unroutable-results.md) | Confirmed publishes and letters were dropped. |
| [Swapping a policy that RabbitMQ skips](bugs/skipped-policy-displaces-a-route.md) | A queue lost its keys and limits, and a restore its messages. |
| [Keeping dead-letter targets in step](bugs/retries-outrun-their-audit-on-full-disks.md) | A delete dropped a sound target's letters. |
| [A bound on unfinished deliveries](bugs/unfinished-deliveries-starve-others.md) | Sound workers evicted each other. |
| [A requeue that waits for a cancel](bugs/a-librarys-close-drops-prefetched-jobs.md) | Order after a nack, and a dead letter was lost. |
| [Nacks for a dead worker's keys](bugs/dead-workers-queue-still-confirms.md) | After a mere pause, other queues lost messages. |
| [A spare copy for an alternate exchange](bugs/spare-copy-fails-its-publish.md) | It failed its publish, evicted other messages, and came back unflagged. |
| [The order of deaths in a letter](bugs/move-back-goes-round-a-loop-once.md) | The bound on a full vhost. |

The ends of temporary queues are the least settled part. Four sets of fixes in a row were each broken by the next check, and the last check's three finds are open.
Each set added a rule. The next attempt should rather let routing leave a queue out before it ends.

## Open, worst first

**Losses.** "Untried" means that no cure for what is left has been built, so it is not given up.

| bug | needs | what was done |
|---|---|---|
| [An ack of AMQP 1.0 crosses its result's rejection](bugs/ack-crosses-its-results-rejection.md) | a worker that does not wait for outcomes | Three cures sent sound workers' jobs to the quarantine. |
| [A library's close wears out prefetched jobs](bugs/a-librarys-close-drops-prefetched-jobs.md) | a cancel over a second late, or one close on a last attempt | pika's plain case is fixed. A wait for the rest was taken back. |
| [A failed commit is not always kept](bugs/failed-commit-is-not-always-kept.md), also at [a lone node's stop](bugs/stop-cannot-make-the-first-quarantine.md) and in [a race with a stop](bugs/stop-overtakes-its-last-connections-close.md) | a job whose queue was deleted, and then a crash, a stop or a refusal | The plain case is fixed. The rest is **untried**, and the race looks easy. |
| [A lingering queue drops a returning worker's jobs](bugs/lingering-queue-drops-a-returning-workers-jobs.md) | a dead worker, and a full dead-letter queue | **New in v0.5.0, and untried.** The bug whose fix brought it lost more. |
| [A held-up request undoes a later one](bugs/unnoticed-pause-lets-a-declare-undo-a-delete.md) | a short pause, or bytes that are held back | A shorter threshold dropped sound declares. Its cancels and purges, which lose messages, are known only by reading. |
| [A removed node confirms](bugs/removed-island-confirms-before-finalize.md) | an upgrade that is not finalized, and a firewall that rejects | A cure stopped non-durable queues in every long outage. |
| `republish` [gives a later TTL](bugs/republish-gives-a-ttl-that-came-after-the-copy.md), or [misses new de-duplication](bugs/republish-misses-new-deduplication.md) | an older broker or file | Both are fixed under version 4, with new files. |
| [An older queue drops letters under a skipped policy](bugs/older-queue-drops-letters-under-a-skipped-policy.md) | a queue from before version 4 | **Untried.** |
| [An import takes a misspelt route](bugs/import-takes-a-misspelt-route-in-arguments.md) | a hand-written file, and ignoring exit code 3 | A refusal broke files whose route is declared later. |

**Security and wrong answers**

1. The README's five ways for one user to pass a limit or hold up others. Cures for [copies' records](bugs/copies-records-of-deliveries-have-no-account.md) and for [a vhost's bound](bugs/several-nodes-letters-pass-a-vhosts-bound.md) were built, and cost too much. The latter breaks P211.
2. [A move from RabbitMQ strips AMQP 1.0](bugs/migrate-from-rabbitmq-strips-amqp-1-0.md), [`move-back` goes round a loop once](bugs/move-back-goes-round-a-loop-once.md), and [amqplib's close can hide a drop](bugs/amqplib-closes-a-blocked-connection-in-silence.md). Each has had attempts.
3. Three promises say less than they did, or are broken past the end of their acts: [P20](bugs/reject-publish-is-not-exact.md), [P194](bugs/lost-permission-charges-after-five-minutes.md) and [P207](bugs/ending-queue-nacks-the-alternates-jobs.md). Then come the README's other wrong answers.

**Stalls**

4. Two are new in v0.5.0, and untried: [a relay's copies fill the quarantine](bugs/relays-spare-copies-fill-the-vhost.md), in plain use, and [a lingering queue blocks its vhost](bugs/lingering-queue-blocks-its-vhost.md).
5. [A second history's term stops the true cluster](bugs/second-historys-term-stops-the-true-cluster.md). That is fixed.
6. Several kinds of retry loop on full disks, and one in a full vhost.
7. [A blackout beside a dead node](bugs/blackout-beside-a-dead-node.md), which P31 and P94 now describe. Then the README's other waits. Several had a cure built that broke something; each entry says what.

## Not yet checked by anybody else

- `463b3c40`, which refuses one more move into a new TTL. An HTTP get that waits, over TLS or behind a proxy. The refusal of a commit whose fence is forgotten, which ran only in simulated time.
- amqplib's close beside a consuming channel, the quarantine's letters through `republish`, and `inspect` on a lost checkpoint.
- The fixes after `106bd711` on 48 nodes under faults. In mixed clusters they have had `make upgrade-test`, and a few scenes.
- The last fixes of temporary queues over AMQP 1.0, and on full disks.
- Nothing has run under a cgroup's cap on memory.

## Leads

Each is by reading, or was seen once. [Verdicts](verdicts.md) has the older ones.

- A move from RabbitMQ lets a policy's TTL dead-letter messages that are older than that policy, if the letters reach a queue that keeps them. It takes a stream with `x-max-age` for one.
- `migrate` now refuses a TTL that only the target has, even if its direct dead-letter exchange is bound to the messages' own key. `restore` can advise `--overwrite-definitions` when that was given.
- A user who may not read every queue can be refused its own uncommitted message in the quarantine. A backup or a move forgets a doubt that is still pending, and the mark of a job that would be stranded.
- A login was refused 9 ms after its permission had been given, on a starved machine. Only taking access away waits for every node, and a refusal does not ask the metadata.
- Under constant churn of queues or policies, backups often took over 100 s or were partial, and status seldom says "converged".
- Before a finalization, a cut of 9 s in a non-durable queue's move left files set aside. One auto-delete exchange of 240 outlived its last queue.
- If a lossy rack has three nodes of five, the two sound ones are blamed. `amq.quarantine` takes one of a vhost's `max-queues`.
- In a retry loop that also feeds an audit queue, a worn-out job ends only in that queue, and not in the quarantine.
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
| unattended queues | 6 | 4 | |
| the fixes of restores and movers | 10 | 3 | |
| the fix for closing libraries | 4 | 2 | it was taken back in part |
| `106bd711`: the core and upgrades, against a record | 3 | 1 | parts of the loss and of a wrong answer |
| `106bd711`: clients | 5 | 4 | |
| `106bd711`: the operator's tools | 7 | 5 | parts of a loss and of 2 wrong answers |
| the fixes of requeues and failed commits | 5 | 3 | parts of 2 losses, and of a limit |
| the next fixes of restores and movers | 5 | 4 | part of a loss |
| the fixes of dead workers' queues | 7 | 4 | a few nacks |
| the fixes of abandoned requests, slow links and the roll | 2 | 2 | |
| the second fixes of dead workers' queues | 3 | 1 | the loss, and 2 stalls |
| the last fixes of commits, moves and HTTP | 4 | 3 | 2 losses |

The check of the core also played the main job five times on 48 nodes with 12,000 queues, at `a7a97e49`, under different faults. Its 373,721 confirms had no violation, at only about 530 a second.
At `7f600c36` it played ten drains of a rack on 40 to 48 nodes, at about 800 messages a second. All converged within five minutes. Its nine runs had 1.72 million confirms, and lost none. It did not judge latency.
At that commit the check of upgrades found no change to an entry that is not behind version 4, by reading, and about 200,000 comparisons of old and new copies' states agreed.
At `106bd711` it played six runs on 48 nodes with 12,000 queues, with 1.05 million confirms and 181 faults, and five smaller upgrades from v0.4.0. Drains of a rack took 16 to 45 s on saturated cores.
Its checker saw nothing but the three finds above, and over 46,000 hashes of old and new copies agreed. At `06fdf9b8`, seeds 0 to 199 of the comparison of restores all passed.

All 158 scripts of v0.4.0's bugs passed at `4dc55b95` and at `39c7a641`, without their controls. Of the earlier black-box scenes, 119 passed at `7f63ee2c` and two could not be staged.
At `a0cc22c7`, 157 scripts and their 157 controls passed, and one could not be staged for want of `promtool`. At `1cec4083` that one passed, and another gave no result. It passes since the requeue's wait was taken back.
Of the 31 older reproductions, 29 passed at `7f600c36` and at `1cec4083`. The other two are the blackout, and flagged repeats after a short cut, as in v0.4.0.

All 158 passed at `4e620ee0`, at `04c3a17b` and at the release, and their controls passed at `04c3a17b` and at the release. The same 29 older reproductions passed at the release.
Of 121 scenes, 118 passed at `106bd711`, under a load of over 250. One failed there, a drain of a huge catalog, and one could not be staged; both passed at `43bd872b`. The advice during a wait could not be staged, as with v0.4.0.

[The promise check](promise-checks.md) ran three times on the release, with the default flags, with three cells, and with named anchors. P31, P94 and P211 break. Five more broke only while the machine was starved.
The release passed `make upgrade-test` from v0.4.0, and `release/check.sh`. It has not been tagged or published.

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
| `3a7a764b` | 1,070 | passed |
| `106bd711` | 879, 863 | passed twice |
| `106bd711` | 2,416 | failed, under a load of over 250: [a test read a log too early](bugs/test-reads-a-warnings-first-words.md), [RabbitMQ did not form a cluster](bugs/rabbitmqs-nodes-join-at-once.md), and two tests under the race detector ran out of time |
| `43bd872b` | 1,301 | failed: a runbook had a command that its test did not run, and a test raced with RabbitMQ's list of clients |
| `72d8c3c9` | 1,456 | passed |
| `973f996c` | 1,818 | passed, under a load of up to 730. We raised the priority of `broker`'s tests under the race detector, or the longest would probably have run out of time. |
