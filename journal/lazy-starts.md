# Starting copies when they are needed

**Problem.** After a power cut of three nodes with 62,500 copies each (`dense-power-cut`), queues in use confirmed after 43 s.
A profile showed 212 s of CPU and over 100 Raft messages for each queue. Every copy asked its questions at once, so turns lasted a second,
answers were late, and the questions were repeated. Another 18% of the CPU went to `Settled`, `Waits`, `Due` and `Diverged`, each of which walked every copy in doubt four times a second.

**Decision.** A queue's copy stays `Starting` until a gateway or another copy asks for it. To stay silent is always safe, so this needs no model and no cluster version.
A starter takes the rest, 32 every 4 ms, and slower while the loop lags. The walks now visit only copies that have a round of questions under way.

| option | verdict |
|---|---|
| An earlier prototype: wait 1 s, then keep 256 copies without a leader at most | 5.3 s to confirm, but an election takes 100 to 300 ms of timers, so the window allows about 1,500 starts a second. Copies that wait for a dead node leave it only by a timeout of 1 s, so status would list them at 256 a second. Small nodes pay the wait for nothing. |
| **The window counts only copies that await answers from nodes that run** | Taken. It keeps a quick node from burying a slow one. Elections already have their pacer. |
| A flag in each node's vitals for "still starting" | Not needed. `Rejoining` says so, and an older metadata leader understands that. |

**Status.** An unstarted copy reports nothing, and its queue has no leader, so the cluster is not converged. While the queues without a leader keep getting fewer,
one that has a copy on a starting node is called neither blocked nor unavailable.

## With shelves

These are single runs of `dense-power-cut` on four shared cores, so each node had one cell. The machine was crowded: trust the counts and the profiles, and not the seconds. Each row adds to the one above.

| change | until all queues in use confirm | what showed it |
|---|---|---|
| lazy starts and shelves | 19.9 s, 13.8 s | 30% of the CPU encoded the record of doubts. Each seat that woke in doubt wrote all 7,000 again. |
| A woken seat's doubt goes into a short addendum, which is folded into the record every 2 KiB. A seat that does not lead sends gateways on, and only the leader wakes. | 7.7 s | 4,000 seats had woken on all three members while their shelves were still asking, and each then had its own questions and election. |
| A question is not repeated in the first 1.75 s while only running nodes, or the metadata, have yet to answer | 6.0 s | A node sent 25,000 questions where 6,900 were needed. Now it sends 8,300. |

The same with 300,000 copies on each node, and 1,000 queues in use:

| change | until all confirm | what showed it |
|---|---|---|
| all of the above | 8.7 s | The nodes were registered after 2.9 s, and the shelves then waited for their records. |
| The metadata's leader takes a node's first batch of reports ahead of others', counts a shelf's bytes as 16, and sends a node that knows no group its members eight times as fast. A shelf that waits for those reports nothing. Idle metadata writes a checkpoint. | 5.3 s | Turns of 768 members alternated with turns of 64 KiB of reports, which for shelves are 20,000 seats and 40 ms. The replay of the import took 1.1 s. |

Those four were not timed singly.

**Wrong guesses and finds on the way.**

- We took a link for one that loses nothing without saying so, and left out the first repeats for everybody. A question to a node that has not been heard yet, or that is no member, can vanish. That cost a simulated blackout 1.6 s, so those are repeated as before.
- Half of the shelves had a negative rank in elections, since their IDs overflow an `int`. All three members then stood at once. A test that counted campaigns found that.
- A node that a shelf was about to move to had no shelf, so its answer woke every seat. The question now lists the queues, and the node answers for those that it lacks.

## A node that falls silent, and returns

With shelves, the silence itself held up queues whose leader lived for 108 ms at most, on those four cores. The return cost 588 ms.
The leaders of all queues that were not idle heard of it at once, and twice, since the node was still suspended the first time. Each sent testaments, and a heartbeat every 100 ms until the node answered, which made it slower still.
Now a suspended node's return is no news, and a leader that commits without the node is told in turn, with at most 128 awaiting its answer. That gave 324 ms. The rest is the returning gateway's six seconds of publishes, which wake 2,000 queues.

## On a quiet machine

Three runs of each scenario at `b36e4295`, on 32 cores, with imported queues and 12 s of warm-up. v0.5.0 was not run beside them. In the first run of each, the host withheld 323 s of CPU in all, against 12 and 14 s in the others.

| scenario | figure | aim | runs |
|---|---|---|---|
| `dense-power-cut` | until all queues in use confirm | 3 s | 2.24, 1.98, 2.23 s |
| `dense-lose-node` | longest stall of a queue whose leader lives | 200 ms | **296**, 88, 85 ms |
| `restart-in-mid-drain` | p99 of the worst 5 s, on the staying nodes | far below 450 ms | 22, 14.5, 22 ms, against 6.9, 5.5, 9.7 ms before the drain |
| `million-power-cut` | until all queues in use confirm | 5 s | not measured then; see [births](births.md#with-a-million) |

What is left of the 5.3 s with 300,000 copies: about 2 s until the processes have replayed their logs, then the members of all groups, which come through the metadata's one leader, and an election's timer after each shelf has rejoined.

## Tied elections

With five voters, two candidates could keep their votes split, and so delay the metadata's new leader. A candidate that loses a tie now gives up.
`TestAFrameworkRedeclaresThroughAChangeOfTheMetadatasLeader` in `test/sim` failed for one of 100 seeds before, and for none after.
