# What the seeds find, now that a wait ends only by an answer or a waiver

**Problem.** At `70adfd9`, 25 of 200,100 seeds failed, and five kinds of failure were open. The storms also lacked the inputs that had misled
recovery: unmounted volumes, spares under a node's name, failed starts, and the founder's first disk. They have them now. Their operator no longer
looks inside the nodes. It runs the command that status prints, and only for a disk that will never return or a majority that has failed. No loss is excused.

A seed takes another course after almost any change, so check out the commit first: `make sim STORM=SickDisks SEED=5101529`.

## Every batch

"All five" is Seeds, Ambush, Blackout, SickDisks and PartialPartitions. The letters are the causes below. No seed lost a message.

| commit | kind | seeds | failed |
|---|---|---|---|
| `da3febc` | all five | 5000000:5000600 | Seeds 2, Blackout 1, SickDisks 2 (A) |
| `98754f7` | Seeds, Blackout | 5100000:5100300 | Seeds 2 (A) |
| `98754f7` | Seeds, Ambush, Blackout, SickDisks | 5101000:5101600 | Blackout 2 (C), SickDisks 6 (A to E) |
| `0e86740` | Seeds, Ambush, Blackout, SickDisks | 5102000:5103500 | Seeds 2, Ambush 1, Blackout 1, SickDisks 13 (B, C, E) |
| `73cf4a6` | SickDisks | 5110000:5112000 | 19 (F). Blackout was begun, and stopped unread. |
| `da4f27b` | SickDisks | 5120000:5122000 | 0 |
| `3d8bd77` | Blackout, Seeds | 5130000:5131500 | 0. Ambush was begun, and stopped unread. |
| `9ece754` | all five | 5140000:5141200 | 0 |
| `9ece754`, merged with `30e4b7a` | Blackout, SickDisks, Seeds | 5150000:5151000 | 0 |
| `9823864` | all five | 5160000:5160600 | 0 |
| `69c4fc0` | Blackout, SickDisks, Seeds | 5170000:5170200 | 0 |

These are too few to find a failure that comes once in 10,000. We traced each cause in at least one seed. The other seeds were put with it
by their last state, or because they passed after its fix.

| | cause | scene |
|---|---|---|
| A | A disk from before it joined dropped the questions of those who waited for it, and could not join without them. | `TestADiskFromBeforeItJoinedStillAnswers` |
| B | A copy that had stopped at damage never entered a fence, so its answers never counted. | `TestADamagedCopyEntersAFence` |
| C | A node that died before a fence was called old. The operator knew that no majority was, and did nothing. | `TestANodeThatDiesBeforeAFenceIsAwaitedAsSilent` |
| D | The log's next segment had been deleted before it was used. | see [file-names](file-names.md) |
| E | The simulator's operator kept ordering a machine that the cluster had refused to delete its files. | |
| F | With D cured, an orderly stop reports a deleted log file. The simulator took that for a failure. | |

## The kinds that were open

| seed at `fe871f8` | now | scene |
|---|---|---|
| 2011921 | A queue declared on two old disks serves unaided. | `TestAQueueDeclaredOnTwoOldDisksJustBeforeTheyAreJudged` |
| 2040592 | A copy stores at once that it has caught up. | `TestACopyThatHasJustCaughtUpLosesPower` |
| 2079656 | The successor takes its name back after its next report, which is due every 5 s. | `TestALateJoinFromAWipedDiskDoesNotKeepItsSuccessorOut` |
| 2063425 | The damaged copy had stopped before a move, and waited for the word of a voter that had left. It now counts among the newest voters that it is shown. | `TestAFloorThatRestsOnADamagedCopy` |

Only the last of these scenes was seen to fail before its fix. The other three were written afterwards.

## 28,000 more seeds

Five of them never came to rest, and all five pass with these three fixes. Each scene fails without them. The rules for waiting are unchanged.
We first suspected the same day's changes to leaders, because of the high terms. But those came from the fences of a copy that kept asking for a new floor.

| seeds at `f9d8be4` | cause | scene |
|---|---|---|
| Ambush 1006146 | One of a pair of voters came back on a disk from before its copy. Its node was up, so the other, which had the longest log, never called up the reserves. | `TestAVoterWhosePartnerHasVanishedStandsWithTheReserves` |
| Ambush 1005140 and 1006991, SickDisks 1003157 | A waiver was not sent to a running disk that had lost its name. | `TestAWaiverReachesADiskThatHasLostItsName` |
| Ambush 1000576 | An old disk advised giving up a node that had joined later, but looked the name up only in its own old table. | `TestAnOldDiskWaivesANodeThatJoinedLaterByTheNameThatItAdvises` |

Two more were found alongside.

- **Cramped 5.** Three empty queues had kept over 1 MB of log each for a follower, and then fallen idle. The planner took that for their size, and a drain
  found no room. An idle copy now lets go of such a log (`TestAnIdleLeaderLetsGoOfTheLogThatItKeptForAFollower`).
- **PartialPartitions 1001958.** One commit took 643 ms while a cut was being routed around. Two seconds later that still made the next lease 2.75 s long,
  and a dead gateway's message waited for it. An old measurement now lengthens a lease only to twice that time.

## What only real processes found

- **A volume that is mounted late.** The empty disk was given a place in the waiting queues, and the mount then hid it for good. The copies waited
  for it as for any holder. The simulator had steered around this, by sparing a disk that was only planned for a group.
  Our first cure let a copy skip the holders if a fellow member had asked them. It passed 5,000 seeds, and the model found lost entries in
  three scenes within minutes. So it was reverted, and a queue that may be waiting now keeps its placement instead.
- **The return of a node that had been waived** stopped every queue again, if the lost runs of both restored disks happened to have the higher numbers.
  `TestTheReturnOfAWaivedNodeStopsNothing` failed on 6 of 16 seeds.

## The last batches

| commit | kind | seeds | failed |
|---|---|---|---|
| `41e75f5` | the five, and Drains | 15,900 | 0 |
| `eee0fda` | the five | 148,200 | Seeds 20365676, Ambush 20371545 and SickDisks 20434086 (G); SickDisks 20281905 (H) |
| `eee0fda` | Drains | 30,400 | 20201515, 20293131, 20325933, 20353700 (I) |
| with H mended | the five | 57,600 | Ambush 39082754 (J) |
| the same | Cramped | 4,950 | 34562738, 34563473, 34567457: never at rest, and not traced |
| the same | Upgrade | 8,100 | 34554929, 34555085 (K) |
| with a first cure for K | Upgrade | 9,400 | 40007959 (K); 40009170, whose metadata never fell quiet, and which is not traced |

Batches that had not ended when their machines were needed gave no verdict: 3,800 Seeds, 30,400 Upgrade and 30,400 Cramped in the first, and about 4,300 in the later ones. No seed lost a message.

- **G, open.** The metadata had lost two disks of five, or one of a pair, and needed every other voter. One of those had restarted with an outdated configuration. It waits for a majority of *that* to vouch for its disk
  (`Evidence.hasVerdict`), and those are gone. We read this from the three final states. The cure would let a newer configuration from a peer count too, but an old disk can name an old one, so it needs the model first.
- **H, mended.** A sick node and one that wrongly thought itself in maintenance handed the metadata back and forth 20,000 times, and so neither got news. We had let a group that comes back be handed over again at once.
- **I, open.** The drain was accepted on disks with almost no room, and then a target had none. Status says so. Where the room went is not traced.
- **J, open.** Two of three copies call their disks old, and status advises a waiver. The simulated operator does not agree that a majority has failed, and does nothing. Which of them is right is not traced.
- **K, mended.** A node that had missed the news of a finalized upgrade left delays and priorities out of its commands, so messages came early or out of order.
  Our first cure was a special case for delays, and the next batch found the priorities. Now every answer from the metadata carries the version.

The three `Cramped` seeds have since been traced. 34563473 is [a full voter that refuses old entries](bug-full-voter-refuses-old-entries.md), and 34567457 [a copy that cannot be set aside](bug-no-room-to-set-a-copy-aside.md).
In 34562738 a promotion made four voters, of which two were filling and had no room to finish, so that no majority could commit.

## Open

- By reading: `drover set-aside list` leaves out a disk that has lost its name, although status warns of its files.
