# Waits in a move

**Problem.** A rack of a million queues may take 3 s. On 56 real machines the queues' copies alone took 5.5 to 7.3 s, and 17.9 once [moves had one window](a-window-for-moves.md#a-window-for-each-node).
That entry has the largest gain. This one has the rest of the way from a plan's arrival at a node to the leavers' last copy.

## How we looked

A temporary build counted, every 100 ms of simulated time, the queues that were unplanned, in line, running, blocked or without a leader, and noted each step of each move.
It played 28 or 56 machines with cells, round trips of 4 to 40 ms, two frozen leavers and a frozen newcomer. In some runs a few machines stood still for half of the time. Each simulated figure is of one seed.
On the real machines we had each node's metrics three times a second, and its profile.

**The nodes' CPU is not the limit.** In 6 s of a drain the steward took 0.3 s on a leader's machine, and offers 0.7 s on a newcomer's. The loops of sound nodes lagged by 1 to 6 ms.

## The roofline

A move is five and a half round trips: a learner, its snapshot, three more changes, and the word to the leaver. It is eight if the leaver leads. A frozen leader adds the detector's 0.75 s and three round trips.
At 40 ms that is 1.1 s before any sync. The simulated rack's last copy has moved after 1.5 to 1.6 s, and the drain ends 0.25 s later.

## The changes

| change | how it showed | what it gained by itself |
|---|---|---|
| A shelf is handed over on the answers to its last change. | The step before a handover took two round trips. | At 40 ms that step went from 121 ms to 64. |
| A probe after a change is not put off. | If the heir's answer had aged by 50 ms, the next round was 200 ms away. | At 70 ms, a wait of 113 ms became less than 47. |
| A node's share follows moves that come late. | A plan comes in parts, and the pool answers only twice a second at full size. A simulated leaver sat at 91 steps a second beside one at 816. | In the model, such a node started 3 moves in the time of another's 114, and now at least three quarters as many. |
| A late turn starts several shelves. | The pause after a shelf grew with the loop's lag. A real leaver whose loop lagged by 25 ms ended 1.1 s after a sound one, far below its rate. | It was not timed alone. |
| Moves may begin at 800 steps a second, and not 400, where confirms are slow and loops have room. | Most real cells stood at 400 for a second, and clients felt nothing. | It was not timed alone. |
| An heir that has just stood takes over. | The followers of a sick leader stand by themselves. Raft ignores a handover at a pre-candidate. | One simulated shelf had ended 0.9 s after all others. |
| A light queue's failed handover has one more try at once. | That shelf then waited for 2 s, and for the next review. | In its test, the queue has left within 1.5 s of the failure. |

On one machine of 32 cores, the windows and the first three changes ran in turn with v0.7.0, three times each. A sound drain is as fast as it was before moves had any window.

| | v0.7.0: done, s | p99, ms | then: done, s | p99, ms |
|---|---|---|---|---|
| `100k-drain-rack` | 5.5, 4.0, 3.7 | 270, 143, 85 | 3.5, 3.7, 5.1 | 116, 89, 89 |
| `dense-drain` | 2.0, 1.8, 2.1 | 11, 11, 11 | 1.9, 1.8, 2.3 | 10, 11, 11 |
| CPU withheld from both, s | 12, 86, 6 | | 6, 5, 17 | |

## What failed

- **We first spared every queue the round trip before a handover.** `TestAQueueIsNotClosedForAnHeirThatFellSilentDuringTheMove` then failed: the heir died just after its last answer, and a queue in use was closed for half a second.
  Only shelves are spared now, since no client is using their queues.
- **To add the next target before the hung one is removed** ([the patch](waits-in-a-move-add-first.patch)) saves that share one commit, or 48 ms at round trips of 40. The drain took 1.89 s with it and 1.92 in a later build without it, since the frozen leaders' share ends at the same time.
  It would let a group have two learners, so we left it out.
- **Slow links between a few pairs of machines** were our guess for the shelves below. In simulation, 25 pairs with 0.5 or 0.9 s more held up no election.

## What stands in the way

This is one run of `a8388391` on the real machines, at 500,000 messages a second and round trips of 19 ms. It took 6.8 s. That build has only the first three of the changes above.

| s | |
|---|---|
| to 1.5 | The command, the plan, and its way to the nodes. |
| to 2.7 | The moves of sound leaders. |
| to 3.7 | Those of a leader whose loop lagged by 10 to 40 ms, and whose round trips took 60 to 100. It had started the last at 3.2 s. Then 51 copies were left. |
| to 5.7 and 6.3 | Two single moves. A newcomer fetched 49 MB at a steady 14 MB/s until 5.1 s, where a bare stream between two loaded machines gets 23. We take those for the busiest queues' backlogs. |
| to 3.9 and 5.5 | Two shelves had no leader, or only for a moment, although three nodes stood several times. **We did not find the cause.** |

A cluster without clients still starts its moves at the least part of the first level, and took 3 s for the queues' copies. Its bytes have no pace, and its moves could have none either.
