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
