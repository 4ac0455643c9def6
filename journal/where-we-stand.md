# Where we stand

As of 2027-01-06. The present work is on correctness alone. [The index](README.md#bugs) lists every bug as fixed or open, and the README's [known issues](../README.md#known-issues) describe the open ones.
No release has been published, and no earlier data directory can be upgraded in place.

Independent testers found most of the latest 65 bugs, on real processes, and many were losses with no fault at all. Few were in replication or moves. Most were in policies, imports, `migrate`, `move-back`,
delivery attempts and temporary queues. **Each round of attacks on the fixes found more, regressions among them, so more are likely.** The promise check held throughout, and so does not reach such cases.

## What to do next

1. **Attack the fix of [a second history that outlasted its disproof](bug-second-history-outlasts-its-disproof.md).** Its entry says what it does not reach.
2. **More testers,** above all on imports and policies, consumer timeouts and stops. Those fixes are the newest, and each needed several mends.
3. The leads below, and the seven open stalls.
4. Add the testers' cases to [the promise check](promise-checks.md), and let some of its nodes run without a named `--anchor-dir`.
5. Run 200,000 fresh seeds on one commit. [99,500](last-seeds.md#beside-the-testers) ran, over 9 commits.
6. Run the long tests on real time 20 times. [The short ones have had that](repeated-runs.md), and the few runs of the long ones found a bug and six faults of tests. Two tests still fail on a starved machine.
7. Play the scenes of overload on a quiet machine, and those of large backlogs and ordinary applications again.

## Seen, and without a test of its own

Each is a lead: by reading, or seen once.

- A delay of under 2 s counts towards a consumer timeout. A client that sends methods without end, and never reads, may escape its timeout. Four workers took 193 s over 30,000 messages each under a timeout.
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
