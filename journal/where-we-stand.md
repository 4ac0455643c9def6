# Where we stand

As of 2027-01-06. [The index](README.md#bugs) lists every bug as fixed or open, and the README's [known issues](../README.md#known-issues) describe the open ones.
No release has been published, and no earlier data directory can be upgraded in place.

The round of work on correctness has ended. Since `ca0f816`, 33 bugs were fixed, most of them found by independent testers on real processes. Few were in replication or moves. Most were in `migrate`, imports, recovery from old metadata,
and what a purge or a delete does to letters that are still on disk. **Nearly every attack on the fixes found more, and several regressions lost messages before they were mended or undone, so more bugs are likely.** The promise check found none of them.

## What to do next

1. **[The repeats of `migrate`](bug-migrate-repeats-evict-beside-a-consumer.md)** can still push messages out of a queue at its limit on bytes. It is the one open bug that loses any. One fix was worse, and another is left to try.
2. The other ten open bugs are stalls or refusals. [Endless methods](bug-endless-methods-escape-a-timeout.md) has had no attempt.
3. Attack the last mends, which nobody independent has: [the removal of a node](bug-dead-disk-blocks-a-removal.md), and the loads of each priority in [the wait for letters](bug-standstill-drops-letters.md).
4. Bring the seeds to 200,000. About [186,000](last-seeds.md#the-last-sweeps) have run, over many commits.
5. Run the long tests on real time 20 times. They have had [2 to 8 runs](repeated-runs.md), and two of them fail on a starved machine.
6. Play the scenes of overload on a quiet machine, and that of shallow backlogs, and run `make planted`. None of the other scenes has been played since `37202d1`, except as the promise check has them.

## Seen, and without a test of its own

Each is a lead: by reading, or seen once.

- Within a second of `recover --metadata`, `recover --all-blocked` refused or left out queues of a retired node, in 5 runs of 9. It exits with 3, and a second run recovers all.
- A node that recovered metadata has forgotten, and that its leader has not heard at all, looks dead, so `--recreate-empty` can empty queues that it holds. Its copies are then set aside.
- The mover's guard for `max-length` misses what others publish at the target, a limit that is set during the run, and a RabbitMQ that calls a queue without a leader empty. It does not count the connections that applications hold.
- An import that stops can leave an exchange partly bound, and any other file that declares it then opens it.
- The consumers of a false history can still take what its queues hold, while its publishers are blocked.
- With a fix taken out on purpose, the tests of `rabbit` often died after a failure with Go's "found pointer to free object". That was not traced, and never came with the code as it is.
- A retry loop that rejects every message stalls on full disks.
- An import that stops leaves limits lifted until it is repeated, and warns.
- `migrate` does not renew an idle quorum queue on a RabbitMQ other than 3.10 to 3.13. It drops `cluster_id` and empty properties.
- On a blocked connection an ack [passes the publishes before it](bug-ack-passes-a-dropped-publish.md), which are dropped if the connection ends.
- On starved cores: delayed messages were 10 to 14 s late after a drain, one consumer of a deep queue got 2 messages a second, and 1,035 connections at once made a node nack other clients. None came again.
- A node lost [its identity](bug-one-file-costs-the-identity.md) in 8 runs of 22 at `37202d1`, and in 1 of 23 at `58260c3`. That is fixed, but the difference is not explained.
- Restored voters that the true cluster has drained may follow its leader before any mark disproves them. They then stop serving, but did not all set their files aside (3 runs of 4). What becomes of the messages that they had confirmed meanwhile was not checked.
- A delay of under 2 s counts towards a consumer timeout. Four workers took 193 s over 30,000 messages each under a timeout.
- A node that loses only large packets flaps, and health is sometimes `ok` meanwhile.
- The stages of the metadata's terms, anchors, and the entries that a leader withholds from a full voter are not in the model.
- Nothing was run under systemd, Docker or Kubernetes, nor `migrate` against RabbitMQ 4.

## CI

`.ci/run` takes 20 to 30 minutes on 32 cores. Its tests on real time need a machine that does little else.

| commit | result | cause |
|---|---|---|
| `7f1db28`, `16b2880` | passed | |
| `928eb7d` | failed | A real bug: [a publisher was not told that it was blocked](bug-publisher-held-in-silence.md). |
| `858eb14` | failed | A real bug: [a first delivery was flagged](bug-first-delivery-flagged-needlessly.md). |
| `6a83c7e` | passed | Beside the promise check. |
| `58260c3` | passed, and failed once | [The whole machine stood still](repeated-runs.md#the-runs-that-we-gave-up) during the second run. |
| `f25eda3` | failed | The linter found an unused value. |
| `23ea2c7` | passed | In 37 minutes, on a busy machine. |
| `ae7e48a` | failed | We emptied Go's cache while it was building. |
| `ad4f32a` | failed | A runbook named a command that none of its scenes runs. |
| `16b0e82` | stopped | By us, for time, in its last step. No test had failed. |
| `ca0f816` | passed | A second run, on ten shared cores, was stopped by us. No test had failed. |
| `10afbbb` | stopped | By us, under the race detector, to run a later commit. No test had failed. |
| `7da37a8` | stopped | Likewise. `make interop` passed apart. |

## Targets for speed that were missed

These were measured before the fixes, which [cost no speed that we can measure](../docs/performance.md#what-the-fixes-cost).

| | target | measured |
|---|---|---|
| the headline's p99 | 1.5 times steady | 3.3, 2.1 and 1.53 times |
| converged after the thaw | 10 s | 4.2, 4.8 and 23 s |
| one machine: a rack; its p99 | 2 s; 1.5 times steady | 3.0 to 3.2 s; 4 to 5 times, and **worse than at `5234f1b`**. [The metadata leader's loop](headline-tail.md#on-one-machine) is the bottleneck |
| 100,000 queues; 6 GB of backlog | 10 s; 5 s | 28 to 31 s; 9 to 12 s, with a p99 of up to 725 ms |
| beside spills; beside a backlog that is consumed | twice steady | 14 to 20 times; 4 to 6 times. Not traced at this commit |
| CPU for a message; saturated throughput | half; 1.8 times | unchanged, after [six designs](fewer-packets.md); unchanged |
| 1,000 nodes: a drain; back after overload | 10 s; 30 s | 26.5 s; 47 s |
| ten million delays: p99 of lateness | 1 s | 1.3 s |
| `drover migrate`, 5 GB | as fast as RabbitMQ delivers, 21 s | 47 s |
| bystanders under attack | 1 s | 1.3 s beside messages of 128 MiB; 1.5 s beside an import of 250,000 policies; 7 s for a login beside 4,000 guessers over TLS at its address |
| `make roll NODES=48 QUEUES=12000` | passes | **failed twice** on a quiet machine, after 62 s for all its rolls. We did not keep the reason, which is probably the limit of 500 ms |
| rules of recovery | fewer than 31 | 32 |
