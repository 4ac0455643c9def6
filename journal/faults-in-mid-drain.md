# Faults in mid-drain

**The problem.** With 30,000 copies a node, one target of a drain came back on an old disk, and another was paused. An independent check saw the cluster converge about 45 s after the last fault, and some confirm wait 5 to 7 s.
In one run 20,000 queues became unchecked again near the end. In the other, eight queues took the last 20 s. The targets are 10 s and 2 s.

## How we looked

`scenarios/old-disk-in-mid-drain.yaml` plays that on real processes, with nodes and moments drawn at random. `scenarios/faults-in-mid-drain.yaml` plays five other faults.
`TestAFaultInMidDrainLeavesNoWaitForATimer` plays nine in simulated time, where work is free and so each long wait is a timer's. A patched build printed, each second, why each group was not settled and what had woken each seat.

## Where the time went

This is the first run, on eight cores for nine nodes. The seconds count from the end of the pause.

| seconds | what happened | why |
|---|---|---|
| -3 to -1 | The node on the old disk woke 8,800 seats, and another node that we followed 5,500. | Its shelves were not the others'. |
| -1 to 6 | That node stood still, and counted as down again. | [Each new copy wrote all 10,000 doubts.](bugs/old-disk-freezes-its-node.md) |
| 6 to 9 | It asked, caught up and boarded, mostly queue by queue. | The wakes. |
| 9 to 12.6 | The planner gave it its copies back: 30,000 moves were pending anew. | The freeze. |

Simulated time showed the tails: [offers that were repeated after 2 to 32 s](bugs/offer-to-a-copy-in-doubt-waits.md), [a report that was never corrected](bugs/report-of-a-passing-state-stays.md),
[followers left behind](bugs/slow-follower-misses-the-last-commit.md), and [four timers in a confirm's way](bugs/deposed-leader-says-nothing.md).

## An old disk boards shelves

Shelves merge and move all the time, so a disk that is a few seconds old has many that no other member has. Any message about those used to wake every seat on every member. Now (`multiraft/returning.go`):

- **A leader offers its shelf again** to a member that has forgotten it. The offer has all that is applied, so the leader's record of that member is true again, and it need not stand.
- **A leaver's answer waits for the others.** It names no seat, since the leaver has erased them. Once another answer shows the removal, it counts as blank, as it always did where the asker knew of that.
  This is the only change to what a rejoining copy counts. The model now counts a blank for any member whose removal is committed, and finds no violation.
- **A shelf that is electing puts off the questions** of a member that has just returned. A seat that wakes after all answers them at once.

Who must be heard, the fence and the floor are unchanged.

## What each change gained

These are eight seeds in simulated time, with 3,000 queues and links of 2 to 22 ms, as median and worst. The traffic alone wakes about 700 copies.

| an old disk | converged, s | copies woken | with a pause after it: converged, s |
|---|---|---|---|
| none of these changes | 5.2, 5.2 | 2,700, 3,485 | 2.8, 3.9 |
| only the follow-up of offers | 1.1, 1.1 | 2,505, 3,359 | 0.6, 2.5 |
| only the offer to a member that has forgotten | 5.2, 5.3 | 1,807, 2,180 | 0.9, 2.8 |
| only the leaver's answer | 5.2, 5.3 | 2,321, 2,849 | 2.8, 3.6 |
| all but the news of a member that the old disk does not know | 1.0, 1.3 | 1,612, 1,882 | 0.5, 2.6 |
| all | 1.0, 1.3 | 1,612, 1,882 | 0.5, 0.8 |

The rule for an electing shelf, and the silence of a node that is not yet registered, gained nothing here. They are for a leader that restarts at once and for a late registration, and each has a test.
The smaller write of doubts shows only on real processes, and was not timed by itself.

## On real processes

The time is from the end of the last fault until status said "converged" and every node's listing bore that out. These are three draws, played in turn on a quiet machine of 32 cores, from which under 0.5 s of CPU was withheld in each run.
The second column has the offers, the rules for shelves, the doubts, the reports and the late notice, and none of the later fixes.

| an old disk and a pause | before | after |
|---|---|---|
| converged, s | **49.7**, 4.7, 3.6 | 7.2, 4.2, 7.5 |
| status first said so, s | 49.7, 4.7, 3.6 | 2.5, 4.2, 0.7 |
| the slowest confirm with a majority, s | 0.82, 0.84, 1.06 | 0.77, 0.85, 0.85 |

So the long tail comes in some runs only, and the verified median got no better. The lab rested for up to 10 s after each listing, even one from before the fault's end, which probably made both figures of 7 s. It no longer does.

The following runs are single ones, in which nine nodes and the lab shared eight cores of a busy machine.

| an old disk and a pause | converged, s | the slowest confirm with a majority, s |
|---|---|---|
| before | 12.6 | 1.2 |
| with the offers and the rules for shelves; the same draw | 8.7 | 1.1 |
| and the smaller write of doubts; a second draw | 6.5 | 7.6, as the lab then counted: see below |
| and the news of unknown members; that draw, and a third | 3.7, 3.3 | 1.1, 1.0 |
| all but the last three fixes; 60,000 copies a node, 4,000 queues with messages, and a disk 20 s old | 2.8 | 1.1 |
| all but the last fix, with other work on drains and the mended lab; the three draws above | 1.7, 2.1, 0.6 | 0.84, 0.82, 0.92 |

In one run of the other scenario, a rack's power cut, the death of the metadata's leader and a cut each ended after about 8 s, and an empty disk after 4.8. The log had the moves done after 3 to 4.5 s, and each of those three figures is where the lab's rest ended.
A leaver's old disk read 12.2 s, of which the lab rested for about ten after asking a node that did not yet listen. It no longer does, and that run was not repeated.
In simulated time, 20 seeds of each of the nine faults converged within 3.2 s, and the slowest confirm took 1.24 s.

## Wrong guesses, and what failed

- **The 30 s for which seats ignore a returning member** fitted the tail's length, and were not its usual cause.
- **"A queue with a majority" was often none.** The lab judged by the placement before the drain. A queue that had moved to the paused node, and shared the old disk, did wait for all of the pause.
  That is the price of promise 6, and may be what the check's 5 to 7 s were. The lab now counts the nodes that held a queue as they were struck.
- **An electing shelf first put off every message** of a member that had just returned. On a slow node three campaigns take many seconds, and its seats then ignored their own queues' leaders.
  Seven queues on a sick node were "too slow" for as long as a run at full size went on, probably for that reason. Simulated time reproduced it with a slow link.
- **A leader went on offering its shelf** to a member that boarded it, and woke at once because the third member had no such shelf. Its questions were put off for the whole 30 s, so that window was one of the tails after all.
  An independent check saw such waits in 4 of 30 rounds in which an old disk returned twice, and simulated time in one seed. A member that has asked for the shelf is now put off no more. The check's own script was not run long enough to confirm the cure.
- **The asker first repeated a question that was put off** after 250 ms, if an offer had left its copy out. That missed the cases in which no offer came, which took 4 s.
- **To track more exactly what a follower had been told** did not help the one that lacked entries. Cutting the append cured both.

## The limit, and what stands in the way

A copy in doubt needs its node's registration, a round of questions, perhaps a fence and an election, and an offer: about ten round trips. The rest is the remainder of the drain, which takes 1 to 3 s here.

- A node gets leaders back 3 s after its return, and status is not converged while they pass. That wait is a choice, and no client feels it.
- A silent node takes about 0.75 s to count as down, and that is most of the slowest confirm. Beside a node whose round trips take 0.6 to 2.4 s, simulated confirms took up to 3.1 s.
- The old disk still wakes its own seats of each shelf that has merged, and boards them again.
- If a shelf's other member is away too, all its seats wake, although none can serve. The leader cannot tell from "I lack the shelf" whether that member's copies could vote.
