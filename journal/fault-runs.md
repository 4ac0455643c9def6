# Faults on real processes, and bugs planted on purpose

The bugs themselves are in [bugs.md](bugs.md). All runs had 8 nodes and 68 queues, with their disks in memory, at idle
priority on a 32-core machine that others kept busy. So none of them tests power loss, and no time here is a benchmark.

## A pass is not enough: read the slow ones

The first 24 seeds of `drover-lab chaos` all passed, since promise 5 allows five minutes. But they took up to 52 s to
converge, where most took 0.1 s, and the times clustered at 5, 30 and about 50 s. Each cluster was one of our timers running out.

| seed | 1 | 4 | 5 | 6 | 7 | 11 |
|---|---|---|---|---|---|---|
| slowest convergence before, s | 29.9 | 29.3 | 45.3 | 39.6 | 30.0 | 50.5 |
| after the three fixes | 1.0 | 0.5 | 5.0 | 0.1 | 0.2 | 4.8 |

Waits of about 5 s remain. Most are a drained node asking only that often whether it may delete files that it set aside.
One, after a partition, was a move; we did not find out why.

Seeds 1 to 40 then passed on one build, and 41 to 112 on a later one (3.5 million confirms; each of the 19 faults struck at least
23 times). The later runs had a load average of 170 to 310 for company, and some took up to 45 s to converge. We take that for starvation:
in the eleven that we played again, the slow clusters all recovered within the same second as each other, the lab's own p99 lateness
was 0.4 to 8 s in place of 5 ms, and no seed took more than 16 s.

## Do the faults bite?

In the first 24 seeds, all 14 corruptions and all 14 old disks were reported by the node that had them. Faults that leave nothing in the log
were struck alone for 5 s, on two nodes of six. The longest confirm was 0.2 s with an 80 ms sync, and about 5 s with a stalled disk, a full
disk or a cut link. A clock offset shows in the name of a directory that is set aside, but chaos has no TTLs, so it proves only that
nothing else minds.

## Was `reordered` fixed, or only rarer?

    drover-lab chaos --seed 10 --runs 12 --parallel 4 --duration 30s --faults stalled-disk,partition,pause

With the fix taken out again, 7 of 12 failed; with it, none. One of the seven was not `reordered` but `overtaken`, and had nothing to do
with that fix. Our first guess was that the checker was too strict about a node that thaws. It was a bug in `basic.get`.

## Planting bugs

A build tag or a hidden flag would leave the bug in the source, one mistake away from a release. `test/planted` gives the compiler
a changed copy of one file instead, and asks for a particular message, so that a build error does not count as a catch.

- The simulator's 60 default seeds pass without the old-disk check, and caught "always caught up" in one run and not in the next.
  Both are now pinned by tests that set the scene by hand, and fail on every seed.
- "Erase without proof" seemed to escape too. The helper that the mutation called had changed its meaning, so the mutation did nothing.
  That a replacement still applies, which `make test` checks, does not show that it is still a bug. Only `make planted` does.

## The short set on two cores

It failed once in six runs, with "username or password not allowed", before any fault. That is the client library's word for a handshake
that timed out: a node's first login hashes a password, and the connections that declare had one try of 3 s. They now have as long as the
other clients, and still one try.

## An independent check of the dead-letter test

`TestDeadLettersSurviveRefusalsAndElections` failed once, and its author changed how it tells that the queue is empty
([sessions.md](sessions.md)). The old helper was never committed, so we rebuilt it from that account. It fails on correct code, with
48 messages still in the queue. The new one fails on each of five planted bugs: a refusal taken for a confirm, burying one too many,
burying before the answer, never retrying, and a new leader that skips what is waiting. It is at least as strict.

## The long sets, on one commit

| commit | what | result |
|---|---|---|
| 9fa46d3 | 8 nodes, seeds from 4000 | 89 passed; seed 4058 found [a bug](bugs.md), and the set was stopped |
| bc502b4 | 8 nodes, seeds from 6000, starved by a benchmark at a load average of 600 | 21 passed; 6025 and 6026 could not log in, before any fault; stopped |
| bc502b4 | 8 nodes, seeds 8000 to 8094 | all 95 passed: 3,960,333 confirmed, converged within 28 s |
| bc502b4 | 48 nodes and 12,000 queues, seeds 9000 to 9004 | all 5 passed: 2,616,285 confirmed, converged within 35 s |
| bc502b4 | seeds 4058, 6025 and 6026 again | passed |
| bc502b4 | the simulator, seeds 300,000 to 309,999 | passed |
| e329413 | the black-box check, seeds 60,000 to 60,059 | passed |

e329413 differs from bc502b4 in the product only by a socket option. The simulator's last six failures came from 36,000 fresh seeds,
*after* 18,000 had passed, so 10,000 clean seeds should not be taken for proof.
