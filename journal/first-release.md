# Where we stood at the first release

These are the runs of CI and the missed targets at `4debcfc`, on 2027-01-06.

## CI

`.ci/run` takes 20 to 30 minutes on 32 cores. Its tests on real time need a machine that does little else.

| commit | result | cause |
|---|---|---|
| `7f1db28`, `16b2880` | passed | |
| `928eb7d` | failed | A real bug: [a publisher was not told that it was blocked](bugs/publisher-held-in-silence.md). |
| `858eb14` | failed | A real bug: [a first delivery was flagged](bugs/first-delivery-flagged-needlessly.md). |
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

These were measured before the fixes, which [cost no speed that we can measure](figures-before-the-release.md#what-the-fixes-cost).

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
