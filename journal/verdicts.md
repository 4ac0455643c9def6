# A verdict on everything that was known to be wrong with v0.4.0

An independent review of v0.4.0's own records listed 47 bugs (K), 31 weakened promises (W), 32 eased or unsteady tests (E) and 32 leads (U). Issue 66 asked for a verdict on each.
They were written at `9076e019`, and rows have followed their bugs since. They come from reading the tree and the records of those who did the work, and the fixes were not run again for this page.

- A fixed bug's entry names its test. Many fixes act only under cluster version 4.
- An open entry has a test that is expected to fail.
- "No time" means that nobody settled it. It may well be a bug.

The same review listed 46 contradictions between documents (C). "(run)" marks the eleven that an independent check settled on real processes of v0.4.0.
C5, C23 and C44 were settled from the code. The rest were settled by comparing the documents, taking the more detailed one, and were not run.

| row | what | verdict | evidence |
|---|---|---|---|
| K1 | A killed mover spends last attempts | fixed | [migrate-uses-up-attempts](bugs/migrate-uses-up-attempts.md). From RabbitMQ it can still happen, after consent. |
| K2 | Blackout beside a dead node | open | [blackout-beside-a-dead-node](bugs/blackout-beside-a-dead-node.md). [Two cures](blackouts-beside-a-dead-node.md) were tried in the model. |
| K3 | Wait for a dead witness | fixed | [first-to-fail-returns-alone](bugs/first-to-fail-returns-alone.md). It still waits if the witness goes first. |
| K4 | A delete takes a commit's result | fixed | [delete-drops-a-commits-result](bugs/delete-drops-a-commits-result.md) |
| K5 | Dead letters pass a topic permission | fixed | [routes-pass-a-topic-permission](bugs/routes-pass-a-topic-permission.md), [older-route-passes-a-topic-permission](bugs/older-route-passes-a-topic-permission.md), [imported-route-passes-a-topic-permission](bugs/imported-route-passes-a-topic-permission.md) |
| K6 | A shut window starves others | partly fixed | [shut-session-window-starves-others](bugs/shut-session-window-starves-others.md). Open: [unfinished-deliveries-starve-others](bugs/unfinished-deliveries-starve-others.md), whose cure was taken back. |
| K7 | AMQP 1.0 values break pika | fixed | [amqp-1-0-values-break-pika](bugs/amqp-1-0-values-break-pika.md), [valid-headers-break-consumers](bugs/valid-headers-break-consumers.md) |
| K8 | An auto-delete queue goes after 10 s | fixed | [non-durable-queues-lose-confirms](bugs/non-durable-queues-lose-confirms.md). If its consumer's node never returns, see [dead-workers-queue-still-confirms](bugs/dead-workers-queue-still-confirms.md). |
| K9 | Retries stall in a full vhost | partly fixed | [retries-stall-a-full-vhost](bugs/retries-stall-a-full-vhost.md). Open: [late-retry-loop-outgrows-its-loan](bugs/late-retry-loop-outgrows-its-loan.md) |
| K10 | A reboot beside a dead node | open | [power-cut-beside-a-dead-node](bugs/power-cut-beside-a-dead-node.md) |
| K11 | A policy that RabbitMQ skips | partly fixed | [policy-drops-what-rabbitmq-keeps](bugs/policy-drops-what-rabbitmq-keeps.md), [later-queue-takes-a-skipped-policy](bugs/later-queue-takes-a-skipped-policy.md), [skipped-policy-displaces-a-route](bugs/skipped-policy-displaces-a-route.md). Open: [older-queue-drops-letters-under-a-skipped-policy](bugs/older-queue-drops-letters-under-a-skipped-policy.md) |
| K12 | A misspelt route in an import | open | Fixed [for policies](bugs/import-sheds-into-a-misspelt-route.md). A limit in a queue's own arguments is only listed, with exit code 3, since a refusal broke files whose route is declared later: [import-takes-a-misspelt-route-in-arguments](bugs/import-takes-a-misspelt-route-in-arguments.md). |
| K13 | The mover evicts at RabbitMQ | fixed | [migrate-evicts-at-rabbitmq](bugs/migrate-evicts-at-rabbitmq.md). It can still happen after consent. |
| K14 | A forgotten node's queues are emptied | fixed | [recreate-empty-ignores-a-forgotten-node](bugs/recreate-empty-ignores-a-forgotten-node.md), by a consent of its own. |
| K15 | Forgotten routes drop letters | fixed | [forgotten-routes-drop-after-a-wait](bugs/forgotten-routes-drop-after-a-wait.md) |
| K16 | A firewall gets a queue deleted | fixed | [non-durable-queues-lose-confirms](bugs/non-durable-queues-lose-confirms.md) |
| K17 | A short outage counts towards `x-expires` | fixed | [short-outage-counts-towards-expiry](bugs/short-outage-counts-towards-expiry.md). Shown only in simulated time. |
| K18 | A backup lacks job and result | fixed | [backup-lacks-a-job-and-its-result](bugs/backup-lacks-a-job-and-its-result.md) |
| K19 | Retries stall on full disks | partly fixed | [retries-stall-on-full-disks](bugs/retries-stall-on-full-disks.md), [half-taken-parcels-stall-a-full-disk](bugs/half-taken-parcels-stall-a-full-disk.md). Open: [retries-outrun-their-audit-on-full-disks](bugs/retries-outrun-their-audit-on-full-disks.md), [records-of-deaths-stall-a-full-disk](bugs/records-of-deaths-stall-a-full-disk.md), [large-held-jobs-stall-full-disks](bugs/large-held-jobs-stall-full-disks.md) |
| K20 | Dense nodes recover slowly | partly fixed | [dense-nodes-recover-slowly](bugs/dense-nodes-recover-slowly.md) |
| K21 | A dead reply queue holds acks | fixed | [non-durable-queues-lose-confirms](bugs/non-durable-queues-lose-confirms.md). An exclusive one still costs its lease. |
| K22 | A lone founder waits | partly fixed | [founder-waits-for-the-newcomer-it-refused](bugs/founder-waits-for-the-newcomer-it-refused.md). Open, since its cure let a second history begin: [founder-waits-for-a-restarted-newcomer](bugs/founder-waits-for-a-restarted-newcomer.md) |
| K23 | A stopped import closes channels | open | [stopped-import-refuses-unroutable-results](bugs/stopped-import-refuses-unroutable-results.md). A cure lost messages, and was taken back. |
| K24 | Long waits in a drain under overload | open | [single-queues-stall-under-overload](bugs/single-queues-stall-under-overload.md) |
| K25 | Moves between nearly full disks | open | [move-is-taken-back-for-its-own-bytes](bugs/move-is-taken-back-for-its-own-bytes.md) is fixed. Moves back and forth were not reproduced: 5,000 random tight clusters came to rest. The bound on earmarks is open: [small-queue-outgrows-a-large-drain](bugs/small-queue-outgrows-a-large-drain.md). |
| K26 | A second stall after losing a zone | not reproduced | Six nodes with 3,000 queues lost a zone, and 2,000 clients reconnected. The others stalled for 1.6 s at most, in one run. It was [seen](separate-machines.md) with 16,000, so the entry of K24 keeps it. |
| K27 | One user delays other vhosts | open | [largest-messages-delay-other-vhosts](bugs/largest-messages-delay-other-vhosts.md) and [closing-a-crowd-delays-other-vhosts](bugs/closing-a-crowd-delays-other-vhosts.md). Costly letters were not reproduced: the longest confirm in three runs took 0.35 s. |
| K28 | Guesses delay right logins | open | [guesses-delay-right-logins](bugs/guesses-delay-right-logins.md) argues that no fix keeps the bound on guesses. |
| K29 | A drill's node blocks publishers | open | [Its cure let restored voters confirm](bugs/drills-node-blocks-the-true-cluster.md). |
| K30 | A recovery that comes too soon | fixed | [recover-too-soon-after-the-metadata](bugs/recover-too-soon-after-the-metadata.md). Shown only in simulated time. |
| K31 | `monitoring` takes a stop lease | fixed | [requests-without-a-permission](bugs/requests-without-a-permission.md) |
| K32 | ProtonJ2 hangs in its reconnection | open | [protonj2-hangs-when-it-reconnects](bugs/protonj2-hangs-when-it-reconnects.md) |
| K33 | The first cell keeps all memory | fixed | [first-cell-keeps-the-whole-memory-plan](bugs/first-cell-keeps-the-whole-memory-plan.md). It keeps its log's cache and its read buffers, which are at most 4% of the limit and do not grow. |
| K34 | One full disk of three | partly fixed | [refused-bindings-fill-a-full-disk](bugs/refused-bindings-fill-a-full-disk.md), [old-catalog-counts-against-a-full-disk](bugs/old-catalog-counts-against-a-full-disk.md). Open: [one-full-disk-refuses-new-queues](bugs/one-full-disk-refuses-new-queues.md) |
| K35 | Large publishes outrun consumers | partly fixed | Open for publishers on other nodes: [large-publishes-outrun-consumers](bugs/large-publishes-outrun-consumers.md) |
| K36 | A flood puts off a timeout | open | [flood-of-methods-delays-a-timeout](bugs/flood-of-methods-delays-a-timeout.md) |
| K37 | A worker waits behind consumes | open | [publishes-wait-behind-consumes](bugs/publishes-wait-behind-consumes.md) |
| K38 | Killed clients keep connections | fixed | [killed-publisher-keeps-its-connection](bugs/killed-publisher-keeps-its-connection.md) |
| K39 | A prune takes a running backup | fixed | [prune-deletes-a-running-backup](bugs/prune-deletes-a-running-backup.md) |
| K40 | amqplib's close hides a drop | partly fixed | Open for a channel that also consumes, and a connection with an exclusive queue or over 1 MiB waiting: [amqplib-closes-a-blocked-connection-in-silence](bugs/amqplib-closes-a-blocked-connection-in-silence.md) |
| K41 | The mover crowds out or alters | partly fixed | [migrate-crowds-applications](bugs/migrate-crowds-applications.md), [migrate-crowds-a-vhost](bugs/migrate-crowds-a-vhost.md), [migrate-strips-hidden-headers](bugs/migrate-strips-hidden-headers.md), [import-widens-a-binding-on-undefined](bugs/import-widens-a-binding-on-undefined.md). Open: [migrate-from-rabbitmq-strips-amqp-1-0](bugs/migrate-from-rabbitmq-strips-amqp-1-0.md) |
| K42 | `move-back` in a retry loop | open | [move-back-goes-round-a-loop-once](bugs/move-back-goes-round-a-loop-once.md) |
| K43 | Deletes from a stale page | fixed | [stale-page-deletes-a-successor](bugs/stale-page-deletes-a-successor.md), [conditional-delete-takes-a-new-exchange](bugs/conditional-delete-takes-a-new-exchange.md). |
| K44 | HTTP alters messages | fixed | [http-publish-drops-properties](bugs/http-publish-drops-properties.md). Names that are not UTF-8 already came out apart. |
| K45 | A very large dead letter waits | open | [large-letter-waits-for-room](bugs/large-letter-waits-for-room.md). A looser bound was tried, and not kept. |
| K46 | A quadratic spill | fixed | [scattered-spill-holds-the-loop](bugs/scattered-spill-holds-the-loop.md) |
| K47 | A new binding waits for a dead node | open | [A new leader no longer repeats the wait](bugs/new-leader-restarts-a-dead-holders-lease.md). [A cure for the first let a stale route serve](bugs/new-binding-waits-for-a-dead-node.md). |
| W1 | The mover's loss was called unfixable | fixed | See K1. It is now among the choices. |
| W2 | So was the wait for a witness | fixed | See K3. The rest is now among the choices. |
| W3 | Unaided recovery needs an anchor | open | See K2. An independent check found the proof valid for the default flags. It does not cover a dead voter beside named anchors. |
| W4 | The README left out broken promises | partly fixed | `test/layout` requires a line for each open entry. P31 and P94 still break: see K2. |
| W5 | Only mandatory results were safe | fixed | See K4. The promise is back. |
| W6 | Auto-delete queues lasted 10 s | fixed | See K8. The promise is back. |
| W7 | Exceptions to topic permissions | fixed | See K5. |
| W8 | Starvation became a limit | partly fixed | See K6. |
| W9 | Zone and reboot need six nodes | open | See K10. [The attempt](bugs/shrunken-metadata-forks.md) for five lost messages. |
| W10 | Reboots must be spaced | open | See K10. |
| W11 | A restored majority serves | not a bug | It is [as after a power cut](limits-audit.md), and a majority has failed. |
| W12 | Waits after old disks | open | See K2 and K10. [The audit](limits-audit.md) found some of them unavoidable. |
| W13 | Stalled retries became a limit | partly fixed | See K9. What still waits is an open bug. |
| W14 | A drain's time begins with room | not a bug | By reading: a copy cannot be placed on a disk that has no room, and promise 3 forbids dropping it. `TestAMoveThatWasPlannedByAnOldSizeIsTakenBack` shows `no_room`, and a drain that ends within 20 s of the room's return. |
| W15 | Rerouted letters may be late | not a bug | Issue 51 allowed it, and they are flagged. See [the design](letter-cursors.md). |
| W16 | Short cuts repeat acked messages | not a bug | The repeats are flagged. [The other choice](promises-that-conflict.md#an-ack-in-a-short-cut) was built, and slowed every failover. |
| W17 | Exceptions to atomic commits | partly fixed | [Commits fail closed](commits-fail-closed.md). A very large commit takes two steps. [A deleted source](bugs/delete-hides-that-a-job-went-back.md) hides no fence, even if [that is forgotten](bugs/forgotten-fence-doubles-a-result.md). [A wide one](bugs/wide-commit-is-not-atomic.md) is atomic. [A refused one keeps an orphan's results](bugs/refused-commit-loses-a-deleted-sources-result.md), but [not always](bugs/failed-commit-is-not-always-kept.md) |
| W18 | `if-empty` ignores held messages | not a bug | Issue 45 chose RabbitMQ's meaning over AMQP. An operator's delete refuses. |
| W19 | A delivery on the network is unflagged | not a bug | [Nothing can recall it](bugs/kernel-sends-after-a-repeat.md#what-cannot-be-fixed). |
| W20 | Set-aside files stay | not a bug | They may be [the only copy](limits-audit.md). |
| W21 | Exceptions to one sound copy | open | [only-sound-copy-needs-an-operator](bugs/only-sound-copy-needs-an-operator.md). The other exception, a disk that is [filled in an instant](tiny-disks.md#bursts), is what its fix left, and has no marked test. |
| W22 | An import closes a channel | open | See K23. |
| W23 | Right logins wait | open | See K28. |
| W24 | Headers nest 128 deep | fixed | [valid-headers-break-consumers](bugs/valid-headers-break-consumers.md) |
| W25 | A cut-off administrator; wrong clocks | partly fixed | A cut-off administrator [cannot be told](limits-audit.md) from one that must be served. The clocks are fixed: see C38. |
| W26 | A nack after a new declare | open | [broken-link-nacks-after-a-redeclare](bugs/broken-link-nacks-after-a-redeclare.md). No cure was attempted. |
| W27 | Workers pass a vhost's limit | not a bug | A result must be stored before its job is freed, so a full vhost must let some pass, or its workers stop for good. [Two smaller advances were built, and both stalled](bugs/republished-jobs-stall-a-full-vhost.md#smaller-advances). Its size is a choice, which the manual states. |
| W28 | Only pure consumers go on | not a bug | Acks that went on [lost jobs](acks-behind-publishes.md). |
| W29 | Applications must reconnect | open | See K32. |
| W30 | No copies by hard links | not a bug | A hard link is the same file, so `cp -al` copies no data, and no promise says that a node leaves its files unchanged. In one run on three real nodes, 6 of one node's 9 linked files changed. The node was started on them, another was killed, and all 2,000 messages came in order. Such a copy of a majority was not tried, and the runbook forbids it. |
| W31 | A large letter's wait became a limit | open | See K45. |
| E1 | The backups' eased workload | not a bug | [All 13 failing seeds](backup.md) of 400 were the workload's fault. |
| E2 | A test required the witness's wait | fixed | See K3. That order must serve again. |
| E3 | Simulated machines keep receipts | fixed | `TestStockMachines` plays 17 storms [without receipts](stock-machines.md), and 176 seeds passed. K2 still shows only in its own scene. |
| E4 | P31 and P94 always break | open | See K2. In an independent check all 18,099 stranded messages came once the wait was ended. |
| E5 | `TestGrowingDrains` skips itself | fixed | CI plays 12 seeds. 92 passed. |
| E6 | Libraries' reconnection is untested | partly fixed | ProtonJ2's reconnection has two tests now: see K32. Proton's has none. |
| E7 | An auto-delete queue's shorter life | fixed | See K8. The eased test now covers only version 3. |
| E8 | Cold files outlast their queue | fixed | By `440845cb`, as [a replay](backup.md) shows. |
| E9 | Excuses in the letters' storm | fixed | A letter is excused only if it [reached the queue's log out of order](stock-machines.md#the-other-excuses) after the unbinding began. 46 seeds passed. |
| E10 | The simulator's other excuses | partly fixed | [Divergence and exits are judged more narrowly](stock-machines.md#the-other-excuses), and `TestFairWeather` accepts no nack or 541. Storms with faults still do, and the operator still waives wiped disks. |
| E11 | Gaps in the model | not reproduced | With the excuse for disks that have caught up taken out, the 25 small scenes and 36 random walks found no dead end. The large scenes were not searched, so the excuse stays. The model still lacks damage, time, anchors, stages and the hand-over of leases. |
| E12 | The case of five nodes was dropped | open | See K10. |
| E13 | Lighter large scenarios | not reproduced | `dense-lose-node` with 10,000 queues and a consumer on each stalled for 1.4 s of the 1.5 allowed, in one run on three shared cores. With 20,000 those were overloaded before the fault: it stalled for 11 s, and lost nothing. The old sizes were not run. |
| E14 | Eased loads at 1,000 nodes | not reproduced | `BenchmarkDeclareStorm` refused none of the declares of 2,048 clients on 1,000 simulated nodes, in one run. Neither load was run on real nodes, and the drain not at all. [A slower network still fails](declare-storms.md#what-still-fails). |
| E15 | A mover's test hung | fixed | Before v0.4.0. It then [passed 100 of 100](ci-lanes.md). |
| E16 | An upgrade test failed | fixed | Before v0.4.0: [test-samples-miss-each-other](bugs/test-samples-miss-each-other.md) |
| E17 | CI needs a quiet machine | no time | CI has not passed five times in a row. It is a property of [the runs of CI](standing-at-v0.5.0.md#ci), so no test can show it. A starved machine still fails it: under the race detector, three tests of `broker` take 3, 6 and 11 minutes of processor time, and the runner allows 30. Run alone at `f017a512`, all three passed. |
| E18 | Failures on a starved machine | not reproduced | Its two tests of delays and two of runbooks passed once each on three cores, beside six busy processes. `deaf-consumers`, `delays-due-together` and `restarts-5` were not run, and no standstill was staged. |
| E19 | Two tests fail under load | not reproduced | Each passed 12 of 12 runs, side by side on three cores of a machine with a load of 100 to 150, four of them beside 24 busy loops. Neither was changed, so a machine that stands still can still fail them. |
| E20 | A seed that passes by luck | not reproduced | 60 seeds of 60 pass, 20 of them with the small segments. The test now runs 21. |
| E21 | Two differential seeds | not a bug | Both shrink to documented differences, and still fail outside CI. 200 fresh seeds gave [five more, and no loss](differential-test.md#how-it-converged). Rules that end a script remain. |
| E22 | A wide excuse for early TTLs | fixed | Every copy in reach must now be wrong and have rebooted. On stock machines under version 4 [nothing is excused](bugs/wrong-clocks-end-a-ttl-early.md). `TestWrongClocks` aims at that, and 100 seeds passed. |
| E23 | Accepted skips | fixed | A skip of the upgrade or power tests now fails CI. The whole model and the planted bugs still run by hand. |
| E24 | Scenes that miss their race | partly fixed | `fall-back` now fails unless it sets its trap three times, though its nodes then take no publish to judge. CI plays `fall-back-beside-the-dead`, which judges some. `there-and-back` still misses its state, but `reconcile`'s `TestMoves` fails without that fix (tried). `prompt` still allows 20 s. |
| E25 | A timeout's test allows 50 s | open | See K36. |
| E26 | A drain under overload was left out | open | The test of K24 is a drain under overload. It judges the confirms, and not the drain's minute, which was no promise. |
| E27 | A removed attack | not reproduced | The act `unknown-names` floods at the limit of 2,048 names. In one run on nodes of 256 MiB it peaked at 191 MiB and left 45 live, and two later acts kept to the limit. The old memory was not traced. |
| E28 | Attacks that judge no time | partly fixed | K27 and K28 have tests now. The attacks are unchanged. |
| E29 | Looser tests of pace | not a bug | Both [follow a deliberate change](test-changes.md). |
| E30 | Cases that few seeds reach | fixed | Two rare scenes go on until three seeds have reached their case. The test of expected results restores a snapshot at each step again. `TestConvoys` keeps its three seeds, and 16 fresh ones passed. |
| E31 | Relaxed rules of the promise check | not a bug | [Reviews](test-changes.md) found the old rules wrong. |
| E32 | The lab parses less | not a bug | By reading: docs/lab.md says how `stall_ms` counts a publish that is sent again. The differential test compares properties, and did on 2,396 deliveries. |
| U1 | Drained, restored voters | fixed | [restored-drained-voters-erase](bugs/restored-drained-voters-erase.md) |
| U2 | A flag only in the first frame | no bug, by reading | Promise 2 says, as it did in v0.4.0, that a delivery counts as written once its flag is. AMQP 0-9-1 is the same. |
| U3 | Bindings without a permission | fixed | [requests-without-a-permission](bugs/requests-without-a-permission.md) |
| U4 | A detach scans its session | fixed | [detach-copies-its-sessions-deliveries](bugs/detach-copies-its-sessions-deliveries.md) |
| U5 | After a salvage | fixed | [recovered-copy-delivers-zeros](bugs/recovered-copy-delivers-zeros.md), [letter-repeats-unflagged-after-a-gap](bugs/letter-repeats-unflagged-after-a-gap.md). Nothing salvages the metadata. |
| U6 | A fatal error of Go's runtime | traced to Go | [collector-finds-a-freed-object](bugs/collector-finds-a-freed-object.md). It needs a panic or `Goexit`, and no code of Drover's (run). |
| U7 | More losses in imports, moves and backups | open | The next checks found more again. [The index](bugs/README.md) says which are fixed. |
| U8 | Promises without a check | partly fixed | [P168 to P193](promise-checks.md#the-bugs-of-v040) were added. A real S3, backups of retries and keys, and most scopes still have no row. |
| U9 | Clocks at different rates | fixed | No lease broke in 176 seeds [with drifting clocks](stock-machines.md), and `TestALeaseEndsInTimeOnASlowClock` guards the allowance. But see [fast-follower-ends-a-ttl-early](bugs/fast-follower-ends-a-ttl-early.md). The hand-over of routing leases is still not in the model. |
| U10 | Late deliveries at scale | not reproduced | In the run of K26, deliveries to the clients that stayed were 1.6 s late at most. A million queues were not tried. |
| U11 | An unread violation | not reproduced | Twelve nodes on three cores lost power 1 s into a drain. With 7,500 queues the drain ended in 21 s, and with 24,000 in 152 s, which is K20. Neither run had a violation. The first sighting had 62,500 copies on each node. |
| U12 | A loop that spun | open | The loop is fixed: [session-argues-with-a-forgetful-leader](bugs/session-argues-with-a-forgetful-leader.md). The wrong status was not reproduced in 40 runs of its scene. With higher terms in the second history, the true one stops: [second-historys-term-stops-the-true-cluster](bugs/second-historys-term-stops-the-true-cluster.md). |
| U13 | Costly letters starve | not reproduced | In an independent check under faults, all queues were empty within 40 s of the last one. |
| U14 | Unread backlogs | not reproduced | The same runs. |
| U15 | Nacks beside many connections | not reproduced | Three nodes shared one core, and one got three bursts of 1,035 connections. Ten other publishers had no nack and waited 0.4 s at most, as did the status. The drain of 100,000 queues was not tried. |
| U16 | Stalls on dense nodes | not reproduced | One of three nodes with 9,000 queues was paused for 20 s, on three cores. The other nodes' clients stalled for 2.0 s at most, in one run. The drain of dense nodes was not tried. |
| U17 | More than the prefetch | fixed | [worker-gets-twice-its-prefetch](bugs/worker-gets-twice-its-prefetch.md) |
| U18 | 21 messages under a limit of 20 | not a bug | An independent check saw it in 21 of 18,429 gets. Each time a message had gone back. |
| U19 | Late delays after a drain | not reproduced | Both acts held on real processes, with 18,682 messages. In 120 simulated runs of drains, half after a blackout, none of 106,773 was 2 s late. `TestFairWeather` keeps the half without. |
| U20 | A node that loses large packets | fixed | [From its second outage, health is degraded](bugs/flapping-node-is-called-healthy.md). It still flaps, since it really is in and out of reach. Another node's client lost nothing, and waited once, for 1.6 s. |
| U21 | No real systemd, Docker or kubelet | no time | No machine with a running systemd, container engine or kubelet was at hand, and deploy/README.md says what is untried. One fault was mended: [systemd-never-restarts-a-crash](bugs/systemd-never-restarts-a-crash.md) |
| U22 | Lost deletions in a recovery | fixed | [missed-deletion-has-a-false-remedy](bugs/missed-deletion-has-a-false-remedy.md). With 800 queues nothing was lost. The two tests were not traced. |
| U23 | A lost identity's frequency | fixed | By reading: [the cause is fixed](bugs/one-file-costs-the-identity.md), with 0 of 28 runs. The two old figures were taken under different loads, and were not repeated. |
| U24 | A late frame from a lost run | fixed | [late-frame-sets-a-voter-aside](bugs/late-frame-sets-a-voter-aside.md) |
| U25 | A stale word after a recovery | fixed | [The status is current](bugs/recover-prints-a-stale-status.md). The count that went unanswered was not tried. |
| U26 | A follower that stays behind | not reproduced | One queue took 15,000 messages a second on five real nodes, of which three were paused for 3 s in turn. Under that load, the cluster converged within about 8 s of the last pause. One run; the first sighting was on many machines. |
| U27 | Turns that walk every queue | not reproduced | The walks remain. With 30,000 queues on three real nodes and three shared cores, an event waited under 0.07 s in the finalize, and under 0.52 s in a change of all queues' policy and after a kill. Another queue's confirms took at most 0.04, 0.4 and 1.1 s. One run; no queue had timers, and a first burst was not tried. |
| U28 | Small backlogs block publishers | not reproduced | In one run of `scenarios/shallow-backlogs.yaml` with 9,000 queues on three cores, nobody was blocked, and a node took 406 of 512 MiB. The fill took 32 s, where it had taken 21 to 27. |
| U29 | A sound node is called slow | open | [slow-network-is-blamed-on-single-nodes](bugs/slow-network-is-blamed-on-single-nodes.md): such a verdict is now rare, and is withdrawn when the peers' notices arrive. |
| U30 | `set-aside list` omits a disk | not a bug | An independent check saw it list a disk that had lost its name. |
| U31 | One slow start, one failed close | not reproduced | On three busy cores, 300 starts on an empty directory answered HTTP within 0.4 s. They joined no cluster, and aiormq's close was not tried. |
| U32 | A panic without its stack | fixed | [panic-hides-its-stack](bugs/panic-hides-its-stack.md) |
| C1 | A failed sync stops a node | sentence mended | The node tries again. The unit's comment was stale. |
| C2 | A roll stores nothing | sentence mended | It stores a lease (run). |
| C3 | An interrupted `move-back` | sentence mended | From version 3 no letter is in both queues (run). |
| C4 | HTTP speaks only TLS | sentence mended | The two probes answer plain HTTP (run). |
| C5 | Priorities wait for finalizing | sentence mended | `policy.Queue.Order` reads no version. |
| C6 | Publishes during an import | sentence mended | The rule is for new exchanges. For those that existed see K23, which is open. |
| C7 | A commit saves messages first | sentence mended | An atomic one saves both in one entry. The false reason is gone, and the difference was not run again. |
| C8 | A low disk takes nothing | sentence mended | It takes what fits the floor. |
| C9 | A nack after 30 s | sentence mended | A publish that is held for room waits. Neither way confirms falsely. |
| C10 | Fewer than five pods | sentence mended | The risk is a killed pod. See K10. |
| C11 | Which queues wait after a blackout | open | See K2. The table of sizes is right, and the README understated it. |
| C12 | A queue resumes unaided | open | See K2 and K10. The promise stands, and is broken. |
| C13 | A queue goes on at any size | open | The sentence now refers to the table. The waits in that table are K10, and what is left of K3. |
| C14 | One server at a time | sentence mended | A move passes the vote by joint consensus, which departs from the single-server steps that were asked for. [One section](../docs/internals/raft.md#reserves-bothreserves) says what it does, why, and why that is safe. |
| C15 | A redeclare with another type | sentence mended | It gets 406 (run). |
| C16 | A declare's count of consumers | sentence mended | It leaves out those whose node is out of reach. |
| C17 | `group-prefetch` in a policy | sentence mended | It is honoured (run). |
| C18 | Which commits confirm an ack | sentence mended | One that is too large to be atomic does too. |
| C19 | Every flag is a variable | sentence mended | Some must be typed (run). |
| C20 | Dead nodes in `--join` | sentence mended | They hold up `init`, and the reboot of one or two voters. See K22. |
| C21 | The manifest equals the chart | sentence mended | It has no volume for the anchor. |
| C22 | `make test` runs all | sentence mended | The tests of client libraries have a build tag. |
| C23 | The ledger of room | sentence mended | Package `room` has it, for all cells. |
| C24 | Six promises | sentence mended | There are seven. |
| C25 | Stale notes of the promise check | sentence mended | They quoted limits that are gone. No rule has changed. |
| C26 | What a stranger may read | sentence mended | `/sign-on` too. |
| C27 | The mover loses nothing | partly fixed | The runbook was right (run). See K1, K13 and K41. The changelog of v0.4.0 stays as it was released. |
| C28 | Nothing drops by default | sentence mended | An import from RabbitMQ 4 sets its limit, and says so (run). |
| C29 | `reject-publish` is exact | sentence mended | To refuse a message that is already saved would lose it. Three newer cases are open: [reject-publish-is-not-exact](bugs/reject-publish-is-not-exact.md). |
| C30 | The size of an atomic commit | sentence mended | The table now points to the bound. See W17. |
| C31 | Drained nodes hold no data | sentence mended | Set-aside files stay. See W20. |
| C32 | Switching off after a drain | sentence mended | The help now gives the runbook's steps. |
| C33 | Repair starts at once | sentence mended | At the same address. |
| C34 | Maintenance replaces nothing | sentence mended | That is so for copies of queues. A vote in the metadata moves. |
| C35 | No copy moves in a roll | fixed | Non-durable queues moved (run). From version 4 they stay: see K8. |
| C36 | An auto-delete queue's 10 s | fixed | See K8. The changelog of v0.4.0 stays as it was released. |
| C37 | A restored cluster waits | sentence mended | Only on machines that have run since. |
| C38 | The time of day | fixed | [wrong-clocks-end-a-ttl-early](bugs/wrong-clocks-end-a-ttl-early.md) |
| C39 | Getting past a permission | fixed | See K5, and [policymaker-passes-its-permissions](bugs/policymaker-passes-its-permissions.md). |
| C40 | A message breaks its consumer | fixed for the four libraries examined | [valid-headers-break-consumers](bugs/valid-headers-break-consumers.md). Small frames close only the channel. |
| C41 | Every command is safe to repeat | fixed | [republish-repeats-unflagged](bugs/republish-repeats-unflagged.md) |
| C42 | Exit code 3 | sentence mended | An import or a migration may have done the rest (run). |
| C43 | A read error erases | sentence mended | The evidence is the drain. |
| C44 | Unread replies | sentence mended | Both bounds hold (`replyBox.deliver`). |
| C45 | Confirms within 2 or 3 s | open | See K24 and K26. Both promises stand. |
| C46 | The README's figures | sentence mended | Its table mixes runs. Beside RabbitMQ 4.2.5 the rates were 267,000 and 350,000, and the drains of 4.0.5 took 34 and 55 s. |
