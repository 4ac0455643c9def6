# Where we stand

As of 2027-01-08. `4debcfc` is the first release, and every later commit [upgrades from it](upgrades.md). [The index](bugs/README.md) lists every bug as fixed or open, and the README's [known issues](../README.md#known-issues) describe the open ones.

The losses and wrong answers that were known at that release are mended. Independent testers then found about ten more ways to lose messages, all in imports and `migrate`, and several came from the fixes themselves.
Those are mended too, but **each new check of those two areas has found more, so more are likely.** Work on a million queues and on cells has begun, and has met none of its targets yet.

## What to do next

1. **Placement groups.** They are the next step of the main job, and the only cure for a new metadata leader's three million reports. [A million queues](a-million-queues.md#what-placement-groups-should-do) says what they should do.
2. **Dormant copies:** merge [the order of elections](unmerged/README.md), and then build [the flat record and the bulk steps](dormant-copies.md#what-comes-next). A move must cost about a quarter of today's CPU before a drain can be both quick and unfelt.
3. **[One deadline for a drain](drain-deadline.md)** is built and not merged. Measure its cautious form, and the three scenarios that it has not run.
4. **One ledger of disk room.** [Cells](unmerged/README.md) are built and wait for it. It should also end [the workers that cannot empty a full vhost](bugs/workers-cannot-empty-what-is-full.md), and the other stalls on full disks.
5. **A temporary queue should end with its node's lease.** That ends [the stall of a responder](bugs/dead-requester-stalls-its-responder.md). This stall and the workers' are new since the release, and are the price of the seventh promise.
6. **Memory under load [has risen](figures-after-the-release.md):** it doubles at saturation with 1,000 even queues, for no gain there. The larger heap halves the CPU with 10,000 uneven ones, so its rule should be narrowed.
7. **CI:** see below. The largest gain left is [to let simulated tests use the idle cycles of the other lanes](ci-lanes.md#what-was-tried).
8. Give the bugs a folder of their own, rewrite the README's figures, and make one page of the two on performance.

## Seen, and without a test of its own

Each is a lead: by reading, or seen once.

- A lone founder that has refused a second node, and is then rebooted with that node in `--join`, waits for it for good. This was seen only in the simulator, with cells.
- `/v1/queues` without a page is quadratic in the number of queues, and the lab uses it. `scenarios/million.yaml` has run only with 3,000 queues.
- A policy that is set by hand applies to a queue for which RabbitMQ would skip it. The first release documents that, so it was kept. Seeds 6032 and 6118 of the differential test show documented differences that its list lacks.
- Until an upgrade is finalized, the console's check against a stale edit is not atomic. Deleting a vhost, a queue or an exchange has no such check.
- Killed clients without heartbeats keep their connections while their publishes wait in an outage.
- A stopped import that binds an existing exchange closes, on every job, the channel of a worker whose results have no subscriber.
- The cut-over of `migrate` with 12,000 empty queues takes 32 s, where 10 are wanted. It waits 11 s for RabbitMQ's statistics.
- `letReturnsPass` lets held settlements pass the barrier without the throttle that shrinks a loan of prefetch, so a worker might briefly get more than its prefetch.
- With 9,000 queues on overloaded cores, a paused node once stalled clients for 23 s. There is no baseline for that.
- Within a second of `recover --metadata`, `recover --all-blocked` refused or left out queues of a retired node, in 5 runs of 9. It exits with 3, and a second run recovers all.
- A node that recovered metadata has forgotten, and that its leader has not heard at all, looks dead, so `--recreate-empty` can empty queues that it holds. Its copies are then set aside.
- The mover's guard for `max-length` misses what others publish at the target, a limit that is set during the run, and a RabbitMQ that calls a queue without a leader empty. It does not count the connections that applications hold.
- With a fix taken out on purpose, the tests of `rabbit` often died after a failure with Go's "found pointer to free object". That was not traced, and never came with the code as it is.
- A retry loop that rejects every message stalls on full disks.
- On starved cores: delayed messages were 10 to 14 s late after a drain, one consumer of a deep queue got 2 messages a second, and 1,035 connections at once made a node nack other clients. None came again.
- A node lost [its identity](bugs/one-file-costs-the-identity.md) in 8 runs of 22 at `37202d1`, and in 1 of 23 at `58260c3`. That is fixed, but the difference is not explained.
- Restored voters that the true cluster has drained may follow its leader before any mark disproves them. They then stop serving, but did not all set their files aside (3 runs of 4). What becomes of the messages that they had confirmed meanwhile was not checked.
- A delay of under 2 s counts towards a consumer timeout. Four workers took 193 s over 30,000 messages each under a timeout.
- A node that loses only large packets flaps, and health is sometimes `ok` meanwhile.
- The stages of the metadata's terms, anchors, and the entries that a leader withholds from a full voter are not in the model.
- Nothing was run under systemd, Docker or Kubernetes.

## CI

[The runner](ci-lanes.md#numbers) has the times of the whole runs, and the cause of each failure. Five passes in a row in under 900 s are wanted.

## The last checks

- [The promise check](promise-checks.md) ran whole at `e70084b`, and held 129 of 132 rows. P123 was then mended, and 15 acts were played again. P31 and P94 are the known wait after a blackout.
- The black-box scenes of earlier bugs and their controls, at `1205c17` on a busy machine: 166 of 169 passed.
  - 200 nodes on four cores took 16 s to serve, where 10 are allowed. On a quiet machine that took under a second, as at `4debcfc`.
  - A crowd of consumers made another vhost wait 2.6 s, where 2 are allowed. `4debcfc` took 3.6 s.
  - One scene could not stage its wait. It could not at `4debcfc` either, for another reason.
- The scenes of power cuts, at `5f9b7c7`: 34 of 35 passed. In the other, the cut kept a write that was never synced, so it proved nothing. It passed when it was staged again, at `1205c17`.
- The last code passed 890 fresh seeds of four storms. Some thousands more ran on earlier commits, where three failures were traced and mended.
