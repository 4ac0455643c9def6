# The end of a drain

**Problem.** At [full size](where-the-time-goes.md) a rack took 9.6 s, although nine of ten receivers had their copies after 3.4. Leaders seemed to wait for their scheduler for 43% of the time, so we blamed [the pace](one-pace-for-moves.md) for a third time.
On one machine `100k-drain-rack` had gone from 2.8 s to 4.4, and `dense-drain-churn` from 1.8 to 3.4.

## How we looked

A temporary build wrote a line, with the wall clock, for each plan, turn, step, wait, report, settlement, erasure and answer of the pool. A script laid those out in steps of 0.4 s.
It ran on one machine of 32 cores, and on the 56 machines at 100,000 messages a second, with two dead leavers and a hung newcomer. Those hosts withheld 20% of the median node's CPU.

## The pace was not the limit

This is the run of `dd7f80f1`. Times are from the drain's entry in the metadata.

| s | what happened |
|---|---|
| -0.3 to 0 | The newcomers had left maintenance first. Four of the 15 entries of a plan to even out were committed. |
| 0.3 to 1.3 | The drain's 9,755 placements were planned and committed. |
| 1.4 to 1.8 | The hung newcomer's 1,331 were planned again. |
| **2.4** | **Nearly every move had begun,** at up to 30,000 steps a second. |
| 0.4 to 8.4 | The metadata's leader took 3.3 million reports of seats, which is 6.5 for each that moved. They waited for up to 3.5 s. |
| to 9.0 | Newcomers got the members of their groups. Their requests stood in that same line. |
| 0.5 to 6.5 | The metadata's own copy left a leaver. |
| 6.9 to 7.2 | A newcomer was found sick, and 199 placements were planned again. |
| 8.0 to 9.5 | The leavers' cells lost their last copies. Each had cleaned its files 0.05 to 0.4 s later. |
| 10.5 | The last 52 queues had settled. |

| from one step of a move to the next | median, s | 90% |
|---|---|---|
| a learner is added, until it is a reserve | 0.12 | 0.48 |
| until it is promoted | 0.03 | 0.09 |
| the same, if the leaver has first handed over to it | **0.63** | **4.88** |
| until the leaver is removed | 0.03 | 0.09 |
| the last step, until the metadata's leader knew | **2.14** | **3.54** |

A newcomer that leads a shelf can take no step without its record, and that was a third of all shelves.

**Why we were misled.** Status counts a move as pending until its report is taken, and a drain's record calls that a wait for the pace. A leader counts as waiting for its scheduler while any cell of its machine has any move in line, even one that only evens out.

## The changes

| change | what it gained by itself |
|---|---|
| A shelf reports only the end of a move, unless it is blocked or a step takes over a second. A new follower reports nothing. | On 24 processes with 60,000 queues, 6.3 reports for a moved seat became 2.5, of which 0.7 are the leavers' erasures. |
| A target is sent a group's members unasked. | It has them a round trip sooner, however far behind the reports are. That was not timed alone. |
| Reports give way while any members are to be sent. | In `million` on one machine the last tenth of them had still come after 5.5 s. That was not timed again. |
| The wait for a queue's first message is no pause of its rhythm. | In single runs `dense-drain-churn` went from 3.8, 4.0 and 5.4 s to 1.9, and `100k-drain-rack` from 4.6, 4.7 and 7.3 to 3.6. |
| Idle queues wait behind their pilot in a drain that has earmarks too. | In simulation, 2.5 records for each moved copy became under 0.5. That was not timed alone. |

**The changes to reports and members have not run at full size.** On one machine, single runs of `million` took 8.3 s before them and 8.0 after, although the seats' reports fell from 3.1 million to 1.4.
That machine has no core to spare, and its host withheld 0.4% of the CPU in the first run and 5.5% in the second. The leader spent 3.9 and 3.5 s on reports. The 7 MB of single queues' reports did not shrink, and may now be most of that.

- **The rhythm was the regression on one machine.** The lab gives each queue a consumer, and some ten seconds later its first message. That counted as a pause, so every queue stayed awake for over a minute, and 85 to 100% of them boarded in the drain itself.
  A device that connects and is greeted would do the same. In a cluster whose queues all do get a message a minute, they are rightly awake, and the slower figure holds.
- **No queue waited behind a pilot on one machine's real processes.** Any earmark switched that off, and those drains had some. The simulator's roomy disks had none. A queue that waits behind a pilot now takes its placement when it gets a message, and reserves room then.
- **Our first form kept the old leader's report** that it leads no more. Without the new leader's report in mid-move, that left the leaver listed as a holder, and 9% of the seats then needed a track of their own.
- **The price:** status counts the queues of a quickly moving shelf as pending, and not as running.

## The pace's model

[An independent check](test-changes/review-after-births.md) found that the model had been eased with the product. Both bounds are as they were before, and the product meets them.

- **The mean is judged against the usual tail.** A delay that every confirm meets adds as much to the 99th percentile. So the mean may grow by the tolerated part of that percentile, and by 2.5 times that part of itself at most.
  Where all confirms take the same time, that is the old rule. At full size the percentile is over three times the median, so we expect little to change there.
- **A delay counts as usual after two slow seconds,** and not after one. When clients came to bear only a fifth as much in mid-drain, the model's rate had reached 3.3 times what they bore, and 2.6 times with the code before that. It now reaches 1.4 times.
  To learn the clipped mean in each second, as that older code did, met neither bound.

## What stands in the way

The first two have [since been worked on](the-metadata-in-a-drain.md).

- **The metadata's own copy.** That is the "one move with 65 MiB" that ended the earlier runs, which we had taken for a busy queue. Five voters are in six racks, so most racks have one.
  With a million queues it took 6 s: about 1 to encode, 1.5 to send, 2 to decode, 0.8 to install and 0.7 to catch up. The first and third are from profiles, and the others are inferred. While it installed, the new voter looked dead.
  The roofline is 0.4 s, for 68 MB at 200 MB/s and a sync. The next things to try are a snapshot in parts, so that the stages overlap, and a dictionary of placements, which we estimate to be half of its bytes. Either is a new format.
  To demote the leaver first would end the drain sooner, but would lower the metadata's margin, so we did not.
- **The plans take 1.8 s,** since their entries are committed one at a time, and the hung newcomer must first be noticed.
- **`100k-drain-rack`** uses 19 of the 21 cores that its host gives before the drain begins. Its 5,500 single moves and 25,000 boardings then go at the rate that clients bear, and the p99 is still six times the steady one.
- **The old and the new code were not timed in turn.** Each figure after a change is one run, with the trace.
- The end itself needs no work. No poll and no interval of reports lies between the last step and "done".
