# Restarting a rack at a time

**The problem.** The runbook had an operator write a loop around `safe-to-stop` and `status`. Such a loop cannot tell a node that has restarted
from one that has not yet stopped, and it does not notice a node that comes back empty, or with the old version.

**The design.** `drover roll` is only a client, and stores nothing. Status now shows each node's run and version, so the roll can see a restart, and the operator's command need not wait for one.
It does not use maintenance: a roll that died would leave nodes that are never repaired. It resumes by leaving out the nodes that have the version.
A new warning only holds it up until its timeout, because a restart itself raises several for a moment.

## What its test found

- **The last rack stopped with every leader still on it.** With no pause, both other racks were on their 3 s of probation, and so were given none. Two nodes stopped with 301
  groups each. A stopping node now ignores probation (`TestAStoppingNodeHandsOverToNodesThatAreOnlyJustBack`).
- **A stop gave up its handovers after 250 ms without progress,** and said nothing. It now counts only the groups that have a successor, waits for them for up to 10 s, and logs any that are left.
- **The roll waited five minutes for "news"** when other nodes died during a step and the metadata lost its majority. It now stops after 10 s, and says so.
- `safe-to-stop` needed nothing. It already leaves out copies that are behind, filling or rejoining, and the simulator and the black box check that.

**A wrong guess.** The test first counted a consumer as another node's client from the moment that it had reconnected, and then from its first delivery. Both failed, with waits of 1.2 and 0.8 s.
Every long wait belonged to a consumer that had just lost its node. The waits grew with the queue's place among its 100 subscriptions, and on the busiest queue they lasted until about the last
of those, so we take it that its acks waited behind them on the channel. Such a consumer now counts as the restarted node's for 5 s, and its wait is reported apart.

## Figures

`make roll` restarts every node twice under checked load: one node and then the rest with the default pause, and back with none. Both binaries are the same source under two names.
All ran on one machine of 32 cores, which other work kept at a load average of 30 to 50. No message was nacked, lost or reordered.

| nodes, queues, messages a second | runs | a roll with no pause | longest confirm, other nodes | longest delivery, other nodes | a consumer that reconnects |
|---|---|---|---|---|---|
| 6, 600, 2,000 | 3 | 4.6 to 8.7 s | 68 to 80 ms | 65 to 203 ms | 1.6 to 1.8 s |
| 12, 3,000, 1,000 | 1 | 7.6 s | 101 ms | 96 ms | 2.9 s |

`make roll NODES=48 QUEUES=12000` has not been run.
