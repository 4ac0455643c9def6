# The customer's scripts against the release candidate

An independent check ran the customer's scripts against build dfbe1503 on 10 January 2027, on six cores of a crowded machine. It compared failures with v0.6.0.

**It found one sure regression: a backup fails in a large cluster with queues that have never had a message.** It was fixed in `bd6b3e24`, after which that script passed.
A second is probable: on 200 nodes that are short of CPU, a burst of declares times out where v0.6.0's does not.
No script showed a lost message or a proven wrong answer, although the flags in one run of `rolling-9n` cannot be settled. It also found an old stall, which the known issues now list.

## Counts

| Group | Scripts | Passed at first | Passed only in a later run | Did not pass |
|---|---|---|---|---|
| round | 181 | 174 | 5 | 2 |
| repro | 42 | 34 | 0 | 8 |
| scenes: abuse, access, admitted, membership, messages, operating, promises, safety, storage | 197 | 197 | 0 | 0 |
| scenes: disks, namesake, restarts | 20 | 17 | 3 | 0 |
| scenes: ordinary | 38 | 22 | 8 | 8 |
| scenes: storm | 24 | 19 | 0 | 5 |
| scenes: overload | 3 | 0 | 0 | 3 |
| scenes: backlogs | 14 | 11 | 2 | 1 |
| scenes: ordinary applications | 3 | 3 | 0 | 0 |
| All | 522 | 477 | 18 | 27 |

The check of promises ran all 26 acts with seed 1, without an error. 67 promises held, and none was broken. It has no rule for P61, P69 and P70.
The twelve scripts that hunt a race ran three times each, and always passed.

The first runs shared their cores, although the scenes expect cores of their own. The backlog scenes and `overload` had their disks in memory, so they say nothing of a real disk's speed.

## Scripts that did not pass at first

The verdicts are (a) a loss or wrong answer, (b) another regression, (c) a known issue or a documented limit, (d) something that was removed on purpose, (e) timing on a crowded machine, and (f) cannot run here.

| Script | Verdict | What happened |
|---|---|---|
| `interrupted-restore-drops-users-limits` | **(b)** | Its backup of 6,000 new queues read 1,500, retried the rest for two minutes, and exited with 1, while health was `ok`. That repeats on one node and on three, and with 2,000 queues. It does not happen if each queue has a message. v0.6.0 passes, and backs them up in 2 s. So the script's own question was not reached. |
| `queue-of-the-old-release-cannot-be-restored` | (d) | It rolls from v0.3.0, which v0.6.0 refuses too. The changelog says: "It rolls only from a finalized v0.6.0. A cluster of v0.5.0 or earlier goes through that release, or is stopped whole." A copy that stops the cluster whole passes, with 100 of 100 messages. |
| `blackout-beside-a-dead-node`, `short-cut-repeats-acked-messages` | (c) | Both are in the known issues, and fail alike on v0.6.0. All repeats were flagged. |
| `blackout-3n`, `blackout-plain-lost`, `blackout-voter-lost`, `shutdown-voter-lost`, `two-racks-power-9n`, `dead-then-power-3n-70s`, `drain-target-dead-blackout`, `drain-departing-dead-blackout` | (c) | Queues wait for a machine that does not return, as the manual says and as on v0.6.0. Status names it, `proceed-without` ends the wait, and every confirmed message arrives. `shutdown-voter-lost` was staged only on a core of its own. In the crowded run of `drain-departing-dead-blackout`, 68 queues were still slow after the waiver; on two cores none was. |
| `dead-then-power-9n-1s` | (c) | It was not staged at first. Two power cuts a second apart are inside the documented window of about 2 s. About 100 queues waited in three runs of four, and in one of three on v0.6.0. The other runs passed, and nothing was lost. |
| `storm-2`, `storm-4`, `storm-6`, `storm-8`, `storm-12` | (c) | A machine returns from a power cut with an empty disk, beside another that lost power. Queues wait for the old disk, so 298 to 2,754 confirmed messages stay undelivered. All five fail alike on v0.6.0. Copies that run `proceed-without` for the wiped node pass, with no message missing. Nobody else has checked those copies. |
| `good-messages-die-with-poison` | (c), opt-in | It fails alike on v0.6.0. A copy that sets the manual's `x-crash-blames: oldest` passes. |
| `event-exchange`, `stream-queue`, `exchange-types`, `one-tenant-starves-another`, `short-ttl-waits-behind-long` | (c), never built | They ask for an event exchange, streams, `x-jms-topic`, fairness between customers, and expiry behind the head of a queue. All fail on v0.6.0 too. They are missing features, and not rows of the known issues. |
| `no_prefetch` | **old, and not listed** | When a consumer that holds three million deliveries disconnects, other queues wait. That took 7.7 s in the crowd, 3.0 s alone, and 3.3 s on v0.6.0; the limit is 1 s. The known issues name only the memory of such consumers, and should name this stall too. |
| `rolling-9n` | (e), with a doubt | It was not staged at first. Alone on one core it stalled, and reported 14 unflagged repeats. In all 14 the packet capture had missed the flagged copy, so the script went by the order in which its starved client had processed them. The 13 unflagged copies that it did capture had arrived before their node began to stop, or within 0.4 s after. So they were very probably the first deliveries, but the record cannot prove it. On two cores it passes. v0.6.0 was not staged on one. |
| `drain-target-dead-old-rack`, `drain-target-dead-rack`, `drain-target-dead-power`, `drain-departing-dead-old-rack`, `drain-departing-dead-rack` | (e) | Twelve nodes and 1,000 busy queues overload one core. They failed or were not staged, also alone on that core, as did four of the five on v0.6.0. All pass on two cores. On one core the first loses a second machine before its repair ends, so 44 queues lack a majority, and 12 messages stay undelivered (30 and 36 on v0.6.0). |
| `dead-then-power-9n-10s`, `fan-out-near-full`, `spill_storm` | (e) | In the crowd, 169 queues stalled, a consumer got nothing for 10 s, and a p99 rose fourfold. Each passes alone. |
| `empty-get`, `unmounted-volume-ends-wait` | (e) | They were not staged in the crowd, and pass alone. |
| `steady` | (e) | It made 12 moves where it allows none. One disk had begun much fuller than the others, and the documented rule evens that out after two minutes, while the script waits one. A second run, on cores of its own, began more evenly and passed, as did one of v0.6.0. So this depends on the first placement too. |
| `migrate-leaves-an-orphan-subscriber`, `import-of-a-stock-export-exits-with-3`, `import-refuses-a-vhost-with-a-limit` | (e) | RabbitMQ did not start within 90 s in the crowd. They passed under less load. |
| `amqp10-nan-breaks-pika`, `amqp10-time-breaks-pika` | (f), then passed | They need pika 1.4.4, and passed once it was installed. |
| `control-not-starved-4-cores`, `starved-then-3-cores`, `starved-then-4-cores` | (f), and **probably (b)** | They need twelve cores for 200 nodes. On six, all three ended while they declared their 20,000 queues, with "the metadata did not answer in time". So did a copy with two cells for each node. v0.6.0 got through the declares in both runs of the control, and then could not serve on four cores. The cause was not traced, and the scenes' own question was not reached. They should be run on twelve cores. |

## Scripts that passed at first

- **repro (34):** amqp-1-0, api-feature-flags-lack-doc-url, api-nodes-lack-memory-alarm, api-realm-locks-out-nagios, blocked-worker-loses-jobs, classic-queue-gets-delivery-count, commit-is-partial, consumer-timeout-argument, dead-subscriber-stops-a-fanout, delayed-retry, drained-node-accepts-tcp, group-size-refused, hook-holds-a-pod-that-has-nothing, hooks-at-once-stop-a-majority, import-lifts-a-limit, lossy-node-stalls-queues, migrate-drops-default-delivery-limit, migrate-lets-quorum-queue-expire, migrate-puts-priority-zero-first, migrate-repeats-classic-queues, no-ack-or-redelivery-counts, no-deduplication, one-dead-and-one-reboot-of-three, order-by-key, plain-probes-fail-with-tls, poison-message-loops-after-import, rebind-waits-after-a-drain, second-import-opens-a-partly-bound-exchange, single-active-ignores-priority, slow-link-at-the-metadata-leader, untyped-queue-takes-quorum-policy, worker-loses-jobs-while-a-queue-is-out, worker-loses-jobs-without-metadata, zone-down-and-one-reboot.
- **round (174):** a-fast-clock-makes-prune-delete-new-backups, a-keys-extras-lock-every-token-out, a-property-named-cc-blocks-the-move, a-second-cluster-hides-the-leader-alert, a-stalled-log-freezes-the-node, abandoned-vhost-delete-takes-its-successor, amqp10-default-priority-counts-as-zero, backup-after-a-disk-restore-keeps-old-bodies, backup-lacks-a-job-and-its-result, backup-lacks-a-retired-route, backups-of-a-salvaged-queue-are-damaged, bindings-are-read-without-permission, bom-drops-first-oauth-setting, bom-is-refused-without-its-cause, busy-keys-exhaust-memory, ca-file-drops-the-client-certificate, cancel-of-a-reply-queue-takes-50-ms, cells-end-a-transactions-atomicity, claim-is-a-topic-wildcard, cli-never-renews-without-expires-in, cli-renewal-drops-token-parameters, closing-a-user-ignores-the-vhost, commented-out-scopes-are-granted, commit-ok-before-the-ack-is-saved, commit-passes-max-stored-bytes, commit-to-a-fanout-exhausts-memory, config-is-read-only-in-part, config-takes-null-for-a-name, console-says-saved-for-a-dropped-repeat, copied-x-death-turns-deduplication-off, crafted-x-death-breaks-look-at, crowded-keys-hang-get-and-purge, dead-letters-pass-a-topic-permission, dead-reply-queue-stalls-its-responder, dead-workers-commit-keeps-its-job, decimal-ids-and-keys-are-ignored, delete-before-commit-drops-the-result, deleted-queue-confirms-for-its-durable-successor, deleted-user-logs-in-beside-a-hung-disk, disk-that-stalls-now-and-then-keeps-its-leaders, drain-ends-empty-after-a-pause, drain-gives-a-zone-the-metadata, drain-passes-a-waiting-ack, drain-preview-counts-other-moves, drain-waits-for-another-links-message, drained-clients-wait-for-password-hashes, drop-head-with-keys-drops-the-newest, dry-run-passes-queues-that-cannot-move, due-retries-starve-behind-other-keys, dynamic-target-outlasts-its-session, example, failed-commit-charges-the-other-jobs, first-cell-keeps-the-whole-memory-plan, first-to-fail-returns-and-all-wait, foreign-404-restores-an-older-backup, forgotten-queue-loses-its-yielding, free-space-counts-the-wrong-blocks, full-queue-refuses-a-commits-repeat, full-vhost-stops-a-sessions-consumers, global-prefetch-breaks-a-keys-order, hang-up-during-a-timeout-crashes-the-node, healed-queue-drops-under-a-removed-policy, health-check-for-leaderless-queues-is-missing, http-publish-drops-properties, http-publish-ignores-max-message-size, http-publish-passes-the-memory-alarm, hung-disk-keeps-its-clients-and-nacks-them, hung-reads-starve-a-backlog-in-silence, hung-system-disk-freezes-a-voter, idle-sockets-stop-the-log, if-empty-drops-a-commits-result, ignored-range-makes-a-backup-damaged, import-counts-comments-as-lost-items, import-drops-repeated-keys-unlisted, import-garbles-a-file-that-is-not-utf8, import-locks-the-last-administrator-out, import-of-one-vhost-drops-its-settings, import-sheds-into-a-misspelt-route, include-lines-are-skipped, interrupted-roll-cannot-be-repeated, java-cannot-read-a-python-publishers-integer, keda-pattern-reads-every-queue, keyed-backlog-stops-its-own-workers, keys-of-a-former-policy-stop-the-mover, killed-mover-drops-last-attempts, killed-mover-drops-rabbitmqs-last-attempts, killed-mover-reorders-a-retry-queue, large-delivery-limit-never-ends, large-letter-blocks-a-reject-publish-dlx-target, larger-disk-takes-all-leaders, late-commit-repeats-its-result, late-write-undoes-a-verified-backup, letter-repeats-unflagged-after-a-salvage, lists-omit-a-paused-node-silently, login-fails-where-pkce-is-enforced, maintenance-puts-a-majority-in-one-zone, migrate-empties-a-stomp-subscription, migrate-replaces-a-password-unsaid, migrate-trusts-old-statistics, migrate-wears-out-messages-with-a-uuid, missed-deletion-blocks-with-a-false-remedy, monitoring-takes-a-stop-lease, move-back-gives-no-reason-for-retries, move-back-miscounts-with-keys, move-back-spends-itself-on-one-letter, mover-evicts-at-rabbitmq, new-names-are-not-synced, new-queue-misses-an-answered-policy, node-dies-with-its-logs-reader, object-lock-bucket-refuses-backups, one-new-user-costs-all-users, one-old-root-spoils-a-bundle, one-paused-retry-stalls-the-whole-move, one-queue-bars-replacing-a-machine, one-queue-first-drops-its-letters, one-vhosts-ids-block-anothers-queue, origin-survives-as-an-annotation, outage-strands-a-shovels-messages, oversized-message-charges-unsent-ones, password-file-keeps-its-bom, pause-deletes-an-auto-delete-queue, paused-node-puts-off-elections-for-minutes, peek-at-many-headers-exhausts-memory, policy-edit-takes-an-empty-pattern, policy-is-answered-before-its-alternate-routes, policy-that-rabbitmq-skips-drops-messages, prune-deletes-every-backup, prune-fails-on-a-deletes-404, python-clients-requests-are-refused, quota-stops-the-consumers, recover-names-too-late-a-time, recovered-copy-delivers-a-salvages-zeros, recovery-flips-deduplication-and-keys, recreate-empty-ignores-a-forgotten-node, redeclared-queue-closes-its-consumer, rejecting-firewall-deletes-a-queue, remembered-ids-never-fall-when-idle, repeated-restore-refills-an-expired-queue, republish-evicts-live-messages, republish-is-dropped-as-repeats, republish-strips-amqp10-fields, restore-drops-results-for-a-delayed-exchange, restore-fails-without-content-length, restore-garbles-a-dead-letter-key, restore-gives-old-messages-a-new-ttl, restore-lets-newer-letters-pass, restore-shifts-and-reorders-delays, restore-skips-a-queue-that-it-has-fed, restored-delay-queue-expires-with-its-messages, restored-delayed-messages-dropped-as-repeats, restored-drained-voters-erase-their-confirms, retries-stall-a-full-vhost, retries-stall-on-full-disks, returned-messages-exhaust-memory, slow-backup-stops-commits, slow-target-keeps-a-drain-from-ending, start-without-dns-advertises-loopback, systemd-never-restarts-a-crash, temporary-source-repeats-committed-jobs, timeout-blames-one-job-of-each-consumer, timestamp-ids-count-as-one, tracing-is-accepted-and-ignored, truncated-listing-counts-as-whole, two-machines-share-a-data-directory, unbind-drops-delayed-messages, unbind-over-http-misses-its-binding, unrouted-result-after-a-detach-loses-its-job, waiting-commit-times-out-the-other-jobs, way-back-drops-keys-without-a-word, way-back-fails-under-a-password-rule, way-back-loses-the-dead-letter-route, withdrawing-the-last-key-revokes-nothing, worker-gets-twice-its-prefetch, written-trail-drops-a-dead-letter.
- **scenes, abuse (10):** broadcast, control-abuse, dead-letter-bomb, header-bomb, huge-arguments, idle-sockets, login-flood, unfinished-messages, wildcard-cc, wildcard-cc-dead-letter.
- **scenes, access (28):** abandoned-listings, abandoned-publishes, consumers-that-never-read, control-awaited-listings, control-awaited-publishes, control-consumer-that-never-reads, control-dead-letter-to-one, control-guessing-from-elsewhere, control-large-direct-exchange, control-login-ends-with-password, control-prefetch-crowd, control-reopened-channels, control-routes-deleted-at-once, control-space-in-a-name, control-user-made-again, control-within-limit, dead-letter-broadcast-past-limit, dead-letters-grow-past-limit, deleted-user-across-a-partition, global-prefetch-crowd, guessing-behind-a-proxy, large-topic-exchange, line-end-in-a-name, login-outlives-password, reopened-channel, request-outlives-administrator, routes-of-deleted-exchanges, user-made-again.
- **scenes, admitted (17):** control-durable-auto-delete, control-founded-on-one-disk, control-ghost-after-cut, control-late-delete, control-late-purge, control-pause-deletes-queue, control-rack-dies-after-drain, durable-auto-delete, founded-on-one-disk, ghost-after-cut, late-delete, late-purge, pause-deletes-queue, rack-dies-at-two-voters, rack-dies-in-drain, target-dies-at-two-voters, target-dies-beside-dead-node.
- **scenes, backlogs (11):** big_queue, cold_damage, cold_damage (last), five_copies, hot_move, many_queues, measure, near_full, shallow_backlogs, soak, stale_backlog.
- **scenes, disks (11):** control-dead-letters-fit, control-eio, control-fill-to-alarm, control-full-node, control-two-flips, dead-letters-fill-disks, eio-deliver, eio-drain, flip-on-full-node, two-flips, two-flips-lagging.
- **scenes, membership (30):** control-drained-machine-boots, control-founder, control-founders-keep-queues, control-given-up-copy, control-large-metadata, control-late-join, control-machine-thaws, control-new-disk, control-old-metadata, control-recovery-keeps-queues, control-recovery-without-waiver, control-two-of-three-voters, control-vhost-behind-a-cut, founder-erases-queues, founder-goes-back, founder-goes-back-with-seeds, given-up-copy-deletes-queue, init-on-a-new-disk, late-join-of-a-wiped-disk, metadata-too-large-to-move, old-metadata-erases-queues, old-metadata-gives-queues-away, recovery-after-a-waiver, recovery-erases-queues, replaced-machine-boots, replaced-machine-thaws, two-founders-erase-queues, two-founders-go-back, two-of-three-voters-go-back, vhost-deleted-behind-a-cut.
- **scenes, messages (27):** auto-delete-pause, control-auto-delete-short-pause, control-dead-letter-cc, control-dead-letter-key, control-dead-letters-beside-others, control-dead-letters-policy-stays, control-dead-letters-queue-stays, control-expires-across-crash, control-headers-text, control-nothing-after-close, control-return, control-single-active-node-dies, dead-letter-bcc, dead-letter-empty-key, dead-letters-auto-delete, dead-letters-delete-if-empty, dead-letters-exclusive, dead-letters-policy-replaced, dead-letters-stalled-by-others, delete-after-close, expires-across-restart, headers-bytes, max-length-overshoot, purge-after-close, return-at-close, single-active-client-dies, single-active-drain.
- **scenes, namesake (2):** control-namesake, namesake-ends-wait.
- **scenes, operating (26):** blocked-queue-reads-empty, control-import-classic-queue, control-import-only-vhost, control-init-repeated, control-old-disk-of-kept-queue, control-recreate, control-safe-to-stop, control-scale-down, control-systemd-mark-dir, control-waits-for-retired-node, import-classic-queue, import-only-vhost, init-at-frozen-node, init-repeated, old-disk-is-not-listed, old-disk-of-deleted-queue, recreate-twice, recreate-twice-at-once, recreate-twice-later, recreate-twice-sooner, safe-to-stop-beside-laggard, safe-to-stop-half-rejoined, safe-to-stop-the-relay, scale-down-deletes-set-aside, systemd-mark-dir, waits-for-retired-node.
- **scenes, ordinary (22):** advice-while-waiting, containers-3n, containers-9n, dead-then-crash-3n-10s, dead-then-orderly-3n-10s, dead-then-orderly-9n-10s, dead-then-power-6n-61s, dies-5s-into-power-cut, dies-during-orderly-reboot, dies-during-power-reboot, drain-departing-dead-orderly, drain-departing-dead-power, drain-target-dead-orderly, rack-power-6n, rack-power-9n, rolling-3n, rolling-dead-6n, rolling-power-3n, rolling-power-6n, sleeper-returns, unmounted-3n, unmounted-9n.
- **scenes, ordinary applications (3):** delayed_broadcast, forty_policies, stale_password.
- **scenes, promises (9):** control-count-without-majority, control-long-cut, control-prefetch, control-single-active, count-without-majority, prefetch-after-cuts, single-active-handover, single-active-handover-channel, unflagged-after-short-cut.
- **scenes, restarts (4):** control-empty-get, control-failed-starts, failed-starts, failed-starts-two-of-three.
- **scenes, safety (15):** control-cut-from-leader, control-dead-letter-drain, control-five-voters, control-old-disk, control-removed-node, control-restart, control-staggered-boot, cut-from-leader, dead-letter-drain, five-voters, old-disk, removed-node, restart-without-plain-node, restart-without-voter, staggered-boot.
- **scenes, storage (35):** control-passing-errors-while-running, control-passing-read-errors, control-power-cuts, control-scrub, disks-lost-in-turn, disks-lost-in-turn-with-blackouts, drain-in-mid-fill, drained-stalled-then-both, drained-stalled-then-disk-lost, drained-then-blackout, drained-then-both, drained-then-disk-lost, fill-then-both, fill-then-source-lost, out-of-inodes, passing-errors-while-running, passing-read-errors, passing-read-errors-alone, passing-read-errors-orderly, power-at-first-start, power-cuts-1, power-cuts-2, power-cuts-3, power-cuts-4, power-cuts-and-damage-1, power-cuts-and-damage-2, power-cuts-on-full-disks, power-cuts-slow-disks-1, power-cuts-slow-disks-2, power-in-drain-1, power-in-drain-2, power-in-drain-3, refill-then-blackouts, removed-while-dark, scrub-behind-busy-queue.
- **scenes, storm (19):** eras-1, eras-10, eras-11, eras-12, eras-2, eras-3, eras-4, eras-5, eras-6, eras-7, eras-8, eras-9, storm-1, storm-10, storm-11, storm-3, storm-5, storm-7, storm-9.

## What did not run

No script was left out, and none was refused as unsafe. Each ran in a network of its own.
The optional controls of round and of the backlog scenes did not run, nor did the backlog scenes' other options, the planted violations of the check of promises, or the rig in round's record.
