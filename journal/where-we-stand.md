# Where we stand

As of 2027-01-05. The present work is on correctness alone. [The index](README.md#bugs) lists every bug as fixed or open, and the README's [known issues](../README.md#known-issues) describe the open ones.
No release has been published, and no earlier data directory can be upgraded in place.

## What to do next

1. **The open bugs that can cost a message:** [`if-unused` after a fence](bug-if-unused-after-fence.md), [`init` with only itself to ask](bug-init-with-only-itself-to-ask.md),
   and the rest of [the only sound copy](bug-snapshot-frees-the-only-sound-copy.md). Each entry says what is left to try.
2. **The open wrong answers:** [a get after a cut](bug-get-after-cut.md), and [what the kernel sends late](bug-kernel-sends-after-a-repeat.md).
3. **[The wait after a blackout](bug-blackout-waits-for-long-dead-nodes.md),** which a fix brought, and which breaks P31 and P94 in [the promise check](promise-checks.md). Mend it, or show that it cannot be.
4. The other open stalls. Most have been tried only on paper.
5. **Attack the second fixes.** An independent check attacked each area's fixes, and mended what it broke. Nobody has attacked those mends in turn.
6. Run 200,000 fresh seeds. [Far fewer](last-seeds.md) have run since the fixes.
7. Run every test on real time 20 times. Most have had 3 to 20 runs, on older commits.

## Seen, and without a test of its own

- A given-up node that was frozen can tell a gateway of a stale seal for a moment, so that a publish is confirmed as unroutable ([by reading](bug-waived-copy-deletes-queue.md)).
- A read error that passes is still taken for damage if it looks like [a few bad sectors](bug-passing-read-errors.md). An anchor that cannot be read counts as none.
- An exclusive queue whose dead letters cannot leave keeps its name locked, even against an administrator.
- By reading, one vhost can use so much of the catalog's 256 MiB that others which hold more than their share cannot declare.
- Drains 52008024 never ends, for want of room, and status says so. Cramped 52009021 leaves queues on two racks beside a node without room. [Neither](last-seeds.md#after-the-last-fixes) has a scene of its own.
- Twice, on an overloaded machine, a storm ended with a backlog unread. It was draining slowly in one of them. No stall was found, and none is ruled out.
- Storms that wipe one disk and cut the power of another end with queues that wait for `proceed-without`. That is the price of [not believing a namesake](bug-namesake-ends-a-wait.md).
- `TestOneSoundCopyOfEachMessageIsEnough` fails 11 of 1,500 seeds beyond its own 30, [by a fault of its staging](simulator.md). Any change can move such a seed into the 30.
- The promise check's rule `erased` does not make its stated exception for what an operator gave up, and so calls P5 broken now and then. Its own rival `recover` can also win a race, which it takes for a breach of P94. Both need mending.
- The stages of the metadata's terms, the fix for its stall, and anchors are not in the model. Four voters with reserves get only random walks there.
- Nothing was run under systemd, Docker or Kubernetes, nor `migrate`'s new proof of emptiness against RabbitMQ 4.

## CI

`.ci/run` takes 20 to 25 minutes on 32 cores. Its tests on real time need a machine that does little else: beside a load of several hundred, many time out.

| commit | result | cause |
|---|---|---|
| `c0b141e` | failed | Two tests raced with themselves, and [were mended](test-changes.md). |
| `6fc0586` | failed | Two simulated tests found fresh bugs, and one runbook had a command that no test ran. All were mended. The rest timed out under a load of 600 from other work. |
| `aff81cf` | failed | Tests on real time timed out under a load of about 300. That starvation was the cause is inferred, not proved. They now run after the simulated ones. |
| `8a24d8d` | passed | Under a load of about 100. |
| `a1aa6af` | passed | |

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
