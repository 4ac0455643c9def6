# Checking from outside, in the first round

Why the lab is as it is, and what it and the black box found, up to `9fb2dea`. [docs/lab.md](../docs/internals/lab.md) and
[test/blackbox](../test/blackbox/README.md) say how to use them. The bugs themselves are in [bugs.md](bugs.md).

**The clean bill at the end of this page was overturned.** Every scene brought a current disk back within the 30 s for which the others would
wait, and that hid a loss of confirmed messages: see [shields](shields.md) and [black-box-check](black-box-check.md).

## The lab

It was written from the promises and the public interface, before the broker ran and without reading it.

### Confirms are read off the wire

The target says that a dead leader must not hold up other queues "even on a shared channel".
Reading `confirms.go` in amqp091-go 1.17.0 showed that `NotifyPublish` cannot measure that: it reports
confirms in publishing order, so one stalled queue makes all on the channel look stalled. It also
reports an out-of-order nack as an ack if a `multiple` ack then covers it, which would show as a lost message.
Deferred confirmations are right, but timing each needs a goroutine per message. So the library still does
all the talking, and a thin socket under it notes `basic.ack` and `basic.nack` as they pass. The same socket
gathers writes, since the library flushes after every publish and ack.

### What a client can prove about order

Sorting deliveries by arrival gives false alarms: a client may read old deliveries from a dead connection
after new ones. So order is judged within one consumer, and between two only if one subscribed after the
other's delivery, or each had the queue to itself.

"To itself" is the hard part. A client that walks away from a connection leaves a consumer that the
broker may rightly think alive, and then overtaking is no fault. Excusing every such case would excuse
the very one that matters, a silently dead node. The lab therefore stays strict if the broker closed the
connection, or if the old node has been frozen ever since, as then it cannot have vouched for anyone.

A false confirm needs a proof that no majority was in reach, while members are changing. Metadata cannot
give one, because it lags. The nodes' own inventories can: a side of a partition that holds fewer than two
copies of a queue can never make a majority, whatever is under way.

### Does it catch anything?

Besides the planted violations in its tests, it was run against a throwaway in-memory broker with no
replication and no fencing. One chaos seed reported `false-confirm` for the partition, and `overtaken` for
the paused nodes, and nothing else. Against one RabbitMQ 3.10.8 node, with competing consumers, requeues,
`basic.get` and fan-out, it reported only `misplaced`, on the four queues where a `basic.get` follows a
requeue at once. We did not look into why; RabbitMQ does not promise that order.

On Drover's first running build, 6 of 14 chaos runs reported `reordered`, always on a queue with competing
consumers. In the cases examined, a competitor had reconnected at about that moment. So it seems that messages
assigned to a consumer that closed before it was handed them came back unflagged, behind their successors.

### The generator's own cost

Against the throwaway broker, on a 32-core machine that others were keeping busy (load average 20 to 55):

| | |
|---|---|
| closed loop, 1,000 queues, 48 connections | 751,000 confirms and 659,000 deliveries a second, on 9.5 cores |
| its peak memory, for 5.7 million messages | 1.2 GB, with `GOGC=200`; the record itself is 40 bytes a message |
| open loop, 60,000 msg/s, 12,000 queues, 960 connections | rate held, on 3.9 to 6.6 cores |

The open loop costs far more per message than we had guessed, because nothing batches: in its profile,
system calls were 22% and the scheduler 17%. Its p99 on that busy machine was 34 to 55 ms with a broker
that did nothing. That is why the table prints the lab's own lateness beside every latency. `GOGC=200` was
replaced by a ballast, which should make collections rare without tripling a large record; on that
machine the difference could not be told from noise.

### Not measuring too hard

Listing 12,000 queues costs the broker that is being timed. The lab polls only `/v1/status`, and lists
when status claims the end, or when its counts stand still during a drain with dead nodes. After a
listing it rests five times as long as the listing took, up to 10 s. Both times are thus found up to a
poll late, and a claim is credited to its own moment if the check that follows bears it out.

### Partitions without root

Namespaces and firewall rules need privileges that `make test` must not ask for. Each node has its own
loopback address and dials from it, so a proxy at its advertised address can hold back one caller's
bytes. It differs from a real cut in that connecting succeeds and the handshake then hangs, and it adds a hop,
so timed scenarios use it only if they cut something.

## Faults on real processes

Unless a line says otherwise, a run had 8 nodes and 68 queues, with their disks in memory, at idle priority on a busy 32-core machine.
So none of them tests power loss, and no time here is a benchmark.

### A pass is not enough: read the slow ones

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

### Do the faults bite?

In the first 24 seeds, all 14 corruptions and all 14 old disks were reported by the node that had them. Faults that leave nothing in the log
were struck alone for 5 s, on two nodes of six. The longest confirm was 0.2 s with an 80 ms sync, and about 5 s with a stalled disk, a full
disk or a cut link. A clock offset shows in the name of a directory that is set aside, but chaos has no TTLs, so it proves only that
nothing else minds.

### Was `reordered` fixed, or only rarer?

drover-lab chaos --seed 10 --runs 12 --parallel 4 --duration 30s --faults stalled-disk,partition,pause

With the fix taken out again, 7 of 12 failed; with it, none. One of the seven was not `reordered` but `overtaken`, and had nothing to do
with that fix. Our first guess was that the checker was too strict about a node that thaws. It was a bug in `basic.get`.

### Planting bugs

A build tag or a hidden flag would leave the bug in the source, one mistake away from a release. `test/planted` gives the compiler
a changed copy of one file instead, and asks for a particular message, so that a build error does not count as a catch.

- The simulator's 60 default seeds pass without the old-disk check, and caught "always caught up" in one run and not in the next.
  Both are now pinned by tests that set the scene by hand, and fail on every seed.
- "Erase without proof" seemed to escape too. The function that the mutation called had changed its meaning, so the mutation did nothing.
  That a replacement still applies, which `make test` checks, does not show that it is still a bug. Only `make planted` does.

### The short set on two cores

It failed once in six runs, with "username or password not allowed", before any fault. That is the client library's word for a handshake
that timed out: a node's first login hashes a password, and the connections that declare had one try of 3 s. They now have as long as the
other clients, and still one try.

### An independent check of the dead-letter test

`TestDeadLettersSurviveRefusalsAndElections` failed once, and its author changed how it tells that the queue is empty
([sessions.md](sessions.md)). The old version was never committed, so we rebuilt it from that account. It fails on correct code, with
48 messages still in the queue. The new one fails on each of five planted bugs: a refusal taken for a confirm, burying one too many,
burying before the answer, never retrying, and a new leader that skips what is waiting. It is at least as strict.

### The long sets, on one commit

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

## The frozen commits

We froze the product seven times, because each of the first six freezes turned up a bug ([simulator](simulator.md#4-million-more),
[the black box](#every-run-that-failed), [bugs](bugs.md)). The checks of each used new seeds, and no failed run was repeated.

| check | `b691ee7` | `9fb2dea`, the last |
|---|---|---|
| the simulator | 20,000 seeds, from 2,000,000 | 400,000 seeds, half of them ambushes |
| `drover-lab chaos --runs 75` | from seed 11000: 3.0 million confirmed | from 18000: 3.1 million |
| 20 runs with `--nodes 16 --racks 4 --queues 1000 --rate 2500` | from 11100: 4.8 million | from 18100: 5.3 million |
| 5 runs with `--nodes 48 --racks 6 --queues 12000 --rate 3000` | from 11200: 2.2 million | from 18200: 2.3 million |
| [the black box](#the-black-box) | 265 runs, 19 million. **One failed**, [by the checker's own error](test-changes.md) | 279 runs, 15.7 million |
| [true power loss](figures-many-machines.md#power-loss) | 10 cuts on 6 and 16 machines, 2.5 million | 5 cuts on 6 machines, 1.0 million |
| soaks of an hour | two, 3.1 million | four, 6.0 million |
| two shorter soaks, [overloaded](#is-it-level) | 13.5 million. **One failed** its limit on disk | |
| `make planted` | six bugs, all caught | the same |

All the rest passed, but a pass is not a proof. Twenty thousand seeds were too few to meet the failure that we then knew of, which came about once in 40,000
([simulator](simulator.md)). The 666,750 seeds just before `b691ee7` found five other bugs, one of them two leaders of the metadata. The simulator's last
two finds came once in about 600,000 seeds, and the black box's once in about 150 runs.

### Is it level?

Means for a node, by thirds of each soak, at `b691ee7`:

| soak | memory, MiB | disk, MiB | open files |
|---|---|---|---|
| 9301: an hour of every fault, at 400 messages a second | 68, 71, 75 | 44, 51, 62 | 47, 49, 49 |
| 9302: the same with no restarts | 81, 88, 94 | 44, 54, 61 | 47, 49, 49 |
| 9303: 24 minutes of that, at 5,000 a second | 110, 117, 122 | 97, 129, 163 | 54, 56, 57 |
| 9304: 7 minutes, at 15,000 a second on 7 queues | 124, 162, 187 | 319, 718, 1,153 | 63, 90, 117 |

The two long soaks are within the lab's limits, but disk is not flat in them. We added the other two to find where it stops, and they
were the wrong experiment: a soak's consumers have a prefetch of 16, and at those rates they fall behind. **9304 failed the rule `leak`**, and no other.
Partway through, it had a million messages ready and 750 MB left to move; all were consumed in the end. A 7-minute repeat of 9303, made to read its metrics,
passed and went from 35,000 ready to 67,000.

Where consumers keep up, disk is flat. Six nodes at 20,000 a second, with no faults or moves, each stayed at 80 to 96 MiB while writing 1.1 to 1.8 GB.
That is five or six log files, which the hour-long soaks had not yet filled. So we believe that nothing leaks from the log, but **no soak has shown the plateau
under faults, and none explains the 3 to 7 MiB of memory gained in each third.** Tombstones and session records are never removed. Both were [traced later](level-soak.md).

The same for the four soaks of `9fb2dea`. Two seeds never restart a node, which would hide a leak.

| seed | backlog | restarts | memory, MiB | disk, MiB | open files |
|---|---|---|---|---|---|
| 9473 | fixed | yes | 63, 65, 64 | 37, 37, 37 | 47, 48, 48 |
| 9474 | fixed | no | 72, 74, 76 | 38, 43, 37 | 48, 49, 49 |
| 9471 | growing | yes | 64, 66, 69 | 42, 54, 60 | 48, 49, 49 |
| 9472 | growing | no | 71, 76, 77 | 41, 56, 61 | 48, 49, 49 |

With a fixed backlog, disk and open files are level, and so is the live heap, at 11 or 13 MiB. Without restarts, resident memory still gained 2 MiB in each third.
The four deep queues of those soaks are moved, but get no publishes. In the usual soak [they grow](level-soak.md), from 9 to 25 MiB of live log a node, and the disk follows.
Four such soaks on d4f74d1 gave nearly the same figures.

## The black box

A checker who wrote none of the product listed the promises afresh, from the design, the README, `docs/` and the runbooks, and compared them with what
the black box judges. On `9fb2dea`, **all 279 runs passed, with 15,683,370 confirmed messages.** Every planned run finished, and none was repeated.
The data was in memory, and the machine's load average was about 100 to 200.

| scenes | seeds | at a time | runs | failed | confirmed |
|---|---|---|---|---|---|
| ordinary | from 130,000 | 5 | 160 | 0 | 3,109,014 |
| `--large` | from 131,000 | 3 | 65 | 0 | 9,838,679 |
| `--aimed` | from 132,000 | 2 | 48 | 0 | 2,569,920 |
| seeds that once failed | 221, 261, 84038, 102026, 111007, 120035 | 1 | 6 | 0 | 165,757 |

Their diaries have 2,608 kills (a few of nodes already dead), 87 SIGTERMs, 74 pauses, 632 cuts in one direction, 350 resets of all links,
139 emptied disks, 136 old ones, 512 flipped bytes and 651 drain commands.

A seed does not fix the timing, so an old seed that passes proves little. And each of the two checks before this one found a needless nack,
once in about 150 runs. A fault as rare as that could have been missed here.

### The last two fixes

A reading found no way in which either loses, repeats or falsely confirms a message. The trials below used throwaway code.

**A new learner follows the changes that it has missed (9fb2dea).** All seven nodes restart, one is killed 4 s later, and another is drained.
On eb85935, 8 to 41 of 650 queues then stood still until 30 s after the restart, in 3 runs of 3. Now none did, in 8 runs: the last voter had left the node within 10 s of the command.
Three runs that drained the dead node did not stall either.

In `multiraft`'s test cluster, 40,000 blackouts amid random changes, each with one old disk, lost nothing and never stalled. The code of eb85935 stalls in 4 of them.
They say little about safety here, since 6,000 of them also passed with the rule planted wrong. Of six planted bugs, the kept tests caught three.
The other three now have tests.

**A new session asks first, unless it has just heard the node (da809c2).** Of 20,000 simulated deletions under delays, losses and elections, none gave a publish the wrong answer.
The first publish to a node that has not been heard for 1.25 s costs one more round trip: 2.6 ms where it took 1.6, on simulated links of 0.5 ms.
If that node is silent and another leads, it takes 3.5 ms where it took 23. By reading, such a session also greets all three copies, so in a large cluster it
can open three links where it opened one. That was not measured. One test had been weakened, and was [restored](test-changes.md).

**The upgrade,** by hand, on three nodes. A node of 9fb2dea among two of eb85935 logged `incompatible peer protocol` and stayed out, as the runbook says.
Going back worked, and so did upgrading all three together. All 3,000 messages were there, in order.

### What it did not check

| | what does cover it |
|---|---|
| A confirm survives a power cut. A killed process keeps its page cache. | the simulator and `wal`'s tests, on a modelled disk; [true power loss](figures-many-machines.md#power-loss), on the commits named there |
| Stalled and full disks under load; clocks that jump | `make chaos` |
| The [compatibility page](../docs/compatibility.md): exchanges, returns, policies, TTLs, limits, temporary queues, delivery attempts, blocked publishers, permissions, TLS, import, `/api/` | `interop`, with at most one fault and no load |
| Every figure for speed and size, the soak's levels, and 50 bytes for each past queue | the lab, on the commits that its pages name |
| A declare fails after about 10 s without the metadata's majority, and waits up to 25 s if it is only slow | tests of `controller`. On d4f74d1 a throwaway scene got 541 after 10.0 to 10.2 s, in 8 runs |
| A new learner does not wait for a dead voter. No scene fails on a stall of 30 s | tests of `multiraft`, and the throwaway scene above |
| Buffers are bounded; a slow queue holds up no other; a backlog is not kept in memory | **nothing from outside** but the lab's figures for memory |
| A step rests on answers under 1.5 s or 250 ms old; a learner has caught up before it votes | **nothing from outside** but their consequences; `reconcile` and `sim` |
| An old binary refuses a newer disk; another peer protocol is refused | one trial by hand of each (78101 below; the upgrade above); `wal`, `meta` and `transport`. **No rolling upgrade between two versions that speak the same protocol was run.** |
| A failed sync stops the node; `recover` takes back an unknown queue | **nothing from outside**; the packages' own tests, if any |
| What `explain`, the console and the metrics say; `--config`; other values of `--witness-wait`, `--moves-max` and `--neighbours`; the files in `deploy/` | the same |
| The limits that [the guarantees](../docs/guarantees.md) admit, such as a third failure in mid-step | the scenes ruin one disk, or one rack's, at a time |

### Do the aimed scenes reach what they aim at?

On b691ee7, which has no [reserves](reserves.md), `two-voters` failed 5 runs of 5 (78000, and 78400 to 78403), and all 16 caught queues stayed stuck.
With reserves, all 297 queues that 48 aimed runs caught resumed (seeds from 78,200 and 78,300). Earlier, `cut-off` failed on bc502b4, which kept its clients,
and `deep-moves` failed on a planted bug in large snapshots. The large and aimed scenes judge few stale answers, so there promise 6 rests on `lost`.
No scene aims at an old disk after a blackout in mid-move; [`multiraft`'s tests](old-disks.md#a-blackout-in-mid-move) do.

### Every run that failed

Each fix meant starting again, so most of these batches were stopped early. Runs that were under way then have no verdict.

| commit | seeds | runs | failed | why |
|---|---|---|---|---|
| eb85935 | from 120,000, 121,000 and 122,000; five old ones | 135 | 1 | **120035 (`rolling`): a publish went to the stopped leader of a deleted queue, and was nacked. A bug**, fixed in da809c2. |
| b95e436 | from 110,000, 111,000 and 112,000; 221, 261, 84038 | 160 | 1 | **111007 (`cut-off`): two needless nacks, for a queue that had been deleted and declared again. A bug**, [fixed](sessions.md) in 73ff91d; its cause was inferred. A reading also found [four older gaps](old-disks.md#a-blackout-in-mid-move), since closed. |
| d4f74d1 | from 100,000, 101,000 and 102,000; 221, 261, 84038 | 272 | 1 | 102026 (`four-voters`) caught no queue in the step ([verdict](test-changes.md)). Its first try showed the stall of 30 s above. A reading found that no test needed `learnerTripMax`, and that a paused leader may act on old answers, which the guarantees now say. |
| f4c2db9 | from 90,000, 91,000 and 92,000; 221, 261, 84038 | 80 | 0 | But a reading found a declare that could never succeed, fixed in d351c5b. |
| d7b3052 | from 84,000, 85,000 and 86,000; 221, 261 | 126 | 1 | **84038 (`no-metadata`): a nack took 20 s, where about 10 are promised. A bug**, fixed in 77b8249. |
| 9f6201b | from 80,000, 81,000, 82,000 and 83,000; 221, 261 | 115 | 1 | 82001 (`two-voters-mixed`) broke `gap` and `order`: the scene's own gets competed with its reader ([verdict](test-changes.md)). |
| while the aimed scenes were written | from 78,000, without the five on b691ee7 | 115 | 3 | 78001: a shell's exit killed a paused node with SIGHUP. 78002: a node that was paused at that moment never answered again, so four queues stayed stuck; the same cause is inferred. 78101: a throwaway scene started an old binary on a newer disk, and it refused, as it should. |
| b691ee7 | from 70,000 to 74,000; 221, 261 | 265 | 1 | 71000 (`many-rack`) broke `drained`: four queues seemed to have two voters, as the check read the nodes in turn while they moved. That is shown for two and inferred for two. It now asks all at once, which narrows the race and does not close it ([verdict](test-changes.md)). |
| just before b691ee7 | from 60,000 | 64 | 0 | |
| bc502b4 | from 53,000; 221, 261 | 64 | 0 | |
| bc502b4 | from 52,000 | 40 | 7 | 52020: the check's own client deleted a message unread ([test-changes.md](test-changes.md)). 52008, 52014, 52015, 52028, 52029 and 52036 (and 52034, which was stopped): nacks, flagged repeats, moves and timeouts without a fault. Probably starvation, at the lowest priority and load averages of 300 to 680; untouched nodes were reported down. |
| 9fa46d3 | from 51,000 | 105 | 1 | 51063: the same false alarm as 71000. |
| 957fdb3 | from 50,000 | 49 | 2 | 50036, 50056 (first 40059): after `drover recover`, a node nacked its first publish to a queue. A bug, fixed in 9fa46d3. |
