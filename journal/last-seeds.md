# What 600,000 seeds found once the shields were out

**Problem.** We wanted 200,000 clean seeds. About one in 10,000 still fails, so we do not have them. A seed takes another course after almost any change, so check out the commit first: `make sim STORM=Blackout SEED=3019129`.

| commit | seeds | failed | of which broke a check of safety |
|---|---|---|---|
| a merge shortly before `db12e44` | 46,720 | 25 | 2 |
| `fe871f8` | 200,000 | 27 | 3, and one panic |
| `333b1f9` | 200,000 | 19 | 3 |
| `70adfd9` | 200,100 | 25 | 3 |

At `70adfd9`, 31,486 seeds had a blackout with an old disk beside an absent node. Of the three, SickDisks 4004030 and 4006554 fail the audit of commits, as the deleted
segment below does; we did not trace them. In Blackout 4004132 a get just after an election finds the queue empty, though a confirmed message is in it 20 ms later.
It may have been held for a consumer that had died; we did not trace that either. On real processes the same commit passed 304 runs of the black box and 45 of chaos.

## Two losses, both fixed

- **A sole voter** (`333b1f9`, seed 3102928). The founder's log was cut back to when it was the metadata's only voter, and it elected itself. We had excluded a quorum of one
  from the search for unknown members, thinking that it had nobody to ask. The first fix made the survivor of a recovery wait for the nodes that had been given up. A test
  showed that, and we gave the test a line of set-up. An independent check reproduced the wait, and the line is gone. A founder that knew of no other node remains
  [a gap](../docs/guarantees.md#what-can-still-be-lost); asking the addresses in `--join` would narrow it.
- **A hole that took a whole replica** (`333b1f9`, Blackout 3019129). It was made again, excused from waiting for a suspended leader, and voted for a short log. The fix for
  holes, half an hour older, had covered only the replicas that the disk still had.

## Traced, and open

| seeds at `fe871f8` | what happens | a cure |
|---|---|---|
| SickDisks 2009158, 2010337 | The next segment's file is deleted before it is used, so one copy writes into nothing until the next scrub. The audit of commits fails. | Open the file by name when the log moves into it. |
| 2011921, 2030682 | A queue is declared on two old disks just before they are judged. It has no history, but waits for an operator. | Found queues only on nodes whose present run is registered. |
| 2040592 | A copy that has just caught up loses power before it has stored that. Another disk is then lost, and the two count as a majority. | Store it at once. |
| 2063425 | A copy's floor rests on a damaged copy, which needs a leader to be repaired. | Let the damaged copy answer, or repair it without a leader. |
| 2079656 | A late request to join, from a disk that has since been wiped, takes the name from its successor. That node stays out. | Check that the sender still runs. |

The others are queues that never come back, most of them after damage to two disks of one group. We read only their last state, so any may hide a further fault.
Of `TestCramped`'s tiny disks, some still end with [a log that stalls](capacity.md).
