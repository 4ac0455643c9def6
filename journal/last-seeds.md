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

- **G, [since mended](bugs/metadata-voter-waits-for-old-voters.md).** The metadata had lost two disks of five, or one of a pair, and needed every other voter. One of those had restarted with an outdated configuration. It waits for a majority of *that* to vouch for its disk
  (`Evidence.hasVerdict`), and those are gone. We read this from the three final states. The cure would let a newer configuration from a peer count too, but an old disk can name an old one, so it needs the model first.
- **H, mended.** A sick node and one that wrongly thought itself in maintenance handed the metadata back and forth 20,000 times, and so neither got news. We had let a group that comes back be handed over again at once.
- **I, open.** The drain was accepted on disks with almost no room, and then a target had none. Status says so. See below for where the room went.
- **J, open.** Two of three copies call their disks old, and status advises a waiver. The simulated operator does not agree that a majority has failed, and does nothing. [The operator is right](bugs/late-mark-of-a-forgotten-run.md).
- **K, mended.** A node that had missed the news of a finalized upgrade left delays and priorities out of its commands, so messages came early or out of order.
  Our first cure was a special case for delays, and the next batch found the priorities. Now every answer from the metadata carries the version.

The three `Cramped` seeds have since been traced. 34563473 is [a full voter that refuses old entries](bugs/full-voter-refuses-old-entries.md), and 34567457 [a copy that cannot be set aside](bugs/no-room-to-set-a-copy-aside.md).
In 34562738 a promotion made four voters, of which two were filling and had no room to finish, so that no majority could commit.

## Those seeds, traced

Each was played again at `c0b141e`.

| seeds | cause | state |
|---|---|---|
| Seeds 20365676, Ambush 20371545, SickDisks 20434086 | G | [mended](bugs/metadata-voter-waits-for-old-voters.md) |
| SickDisks 9001015, at `5234f1b` | A copy of the metadata had stopped before a move, and asked only voters that had left. | [mended before](bugs/stopped-metadata-copy-asks-old-voters.md) |
| Ambush 39082754 | J | [open](bugs/late-mark-of-a-forgotten-run.md) |
| Cramped 34562738 | A move had four voters, and two of them had no room to fill. | A replacement [no longer has four](bugs/rack-dies-in-drain.md). Nor does [a change of size](bugs/steps-between-sizes.md). |
| Cramped 34563473 | One voter is gone, and another's disk is quite full. | [mended](bugs/full-voter-refuses-old-entries.md) |
| Cramped 34567457 | A diverged copy has no room to be set aside. | [mended](bugs/no-room-to-set-a-copy-aside.md) |
| Upgrade 40009170 | The simulator took a node for its removed namesake. The metadata was quiet. | [the simulator is mended](test-changes.md) |
| Drains 20325933 (I) | A queue on the target grew from 1.4 to 3.2 MB of cold files after the drain began, while its messages stayed at about 1.1 MB. Its backlog came in a burst, and was replaced by a trickle. We suspect the padding of many small spills. | The drain waits, and status names the queue and the lack of room, as [promised](../docs/capacity.md). Not changed. |
| Drains 20353700, 20201515, 20293131 (I) | In the first, one queue's cold files also fill the target. In the other two the planner began one move again and again, so room was never made. | The first is not changed, and status names the lack of room. The other two are [mended](bugs/move-begun-again-and-again.md). |

Cramped 9000002, 9000038, 9000047, 9000128, 9000176 and 9000227 failed at `5234f1b` and pass at `c0b141e`. They take another course there, so that shows little.

## With reserves in every move

| commit | kind | seeds | failed |
|---|---|---|---|
| just before `a0cb991` | the five | 41000000:41000300 | 0 |
| `a0cb991` | Ambush, Drains, Cramped, Upgrade | 41100000:41100200 | 0 |
| `e853ad9` | Ambush, Seeds, SickDisks, Blackout | 41200000:41200500 | 0 |
| `e853ad9` | Ambush | 41300000:41301000 | 0. SickDisks was begun, and stopped unread. |
| `e853ad9` | Lifetimes | 41200000:41200400 | 41200056, 41200147, 41200186 (L). The next hundred were stopped unread. |
| `4e4d3af` | Lifetimes | 41200000:41200200 | 0 |
| `4e4d3af` | the five, and Lifetimes | 41400000:41400300 | 0 |
| `4e4d3af` | Drains, Cramped | 41400000:41400100, 41500000:41500300 | 0 |
| `4e4d3af` | Ambush, Seeds, SickDisks, Blackout | 41500000:41500600 | 0 |

That is 10,900 seeds, which is too few to find a failure that comes once in 30,000, as G did.

- **L.** One message was left in a queue after the storm's own reader had stopped. `a044428` leaves a reader, for messages whose last ack was lost. We put these seeds with it by their last state.

## After the last fixes

By an independent check. A round is 894 seeds: 200 Ambush; 150 each of Seeds, SickDisks and Blackout; 60 each of Lifetimes, PartialPartitions and Upgrade; and 32 each of Drains and Cramped.
Each kind's seeds count up from the round's first, which is a multiple of 1,000.

| commit | rounds that begin at | seeds | failed |
|---|---|---|---|
| `aff81cf` | 52000000 to 52002000 | 2,288 | 0 |
| `45f5c7a` | 52002000 to 52003000 | 894 | SickDisks 52003042 (M) |
| `45f5c7a`, with two disks of five lost in mid-move | 52003000 to 52006000 | 2,892 | SickDisks 52006011 (M) |
| `8ca601a` | 52006000 to 52007000 | 384 | 0 |
| `8ca601a`, with M mended | 52007000 to 52008000 | 1,194 | 0 |
| `2a9eb30` | 52008000 to 52011000 | 3,076 | Drains 52008024 (I), Cramped 52009021 (N) |
| `c671408` | 52012000 to 52016000 | 4,076 | 0 |

That is 14,804 seeds, and none lost a message or gave a wrong answer.

- **M.** The simulator did not know that a node now [waits for a log file that it cannot read](bugs/passing-read-errors.md). Both nodes did as documented, and no message was lost. [The simulator is changed](test-changes.md#the-simulator-and-log-files-that-cannot-be-read), and both pass with that change alone.
- **I, again.** The drain was accepted though it would leave four disks 89 to 92% full. One reached its alarm, and status names the lack of room. The metadata was given 71 placements as alarms came and went.
  The seed also fails without [the planner's last fix](bugs/move-begun-again-and-again.md). One queue had nearly doubled on disk, which is [since mended](bugs/backlog-grows-on-disk.md).
- **N, [since mended](bugs/shared-racks-name-no-cause.md).** The only node of the third rack had 471 KiB free, which is above its alarm but within the margin that moves keep. So queues stayed on two racks, which the simulator's check of racks does not excuse.

A variant of Ambush, which is not in the tree, mostly drained running nodes, struck more members at each step, and gave half of the queues five copies. Two of its 3,400 seeds failed. One was M.
The other ran out of time as the last of 1,000 letters passed through a queue of length two. Its first 200 seeds were run before it was mended: 32 failed, by its own redeclares, or, as far as we looked, for want of a fifth node.

## Beside the testers

Two sweeps ran, from seeds 62000000 and 63000000, and took up each new commit. A round is 1,910 seeds: 400 Ambush; 300 each of Seeds, SickDisks and Blackout; 150 Regroups; 120 each of Lifetimes, PartialPartitions and Upgrade; and 50 each of Drains and Cramped.
Each round begins 1,000 further on.

| commit | seeds | failed |
|---|---|---|
| `8c08065` | 19,400 | SickDisks 63002077 ([files that share a name](bugs/two-unreadable-files-share-a-name.md)), Ambush 62004075 ([a dead member](bugs/dead-member-called-old.md)) |
| `f1cb345` | 10,720 | 0 |
| `bd95808` | 5,060 | 0 |
| `57976e6` | 11,460 | 0 |
| `534d172` | 9,590 | SickDisks 63012272 ([a slow start](bugs/start-waits-for-each-bad-file.md)) |
| `58cf711` | 11,610 | Regroups 63015107 ([a lagging voter](bugs/lagging-voter-sets-itself-aside.md)), Upgrade 63015098 ([a join](bugs/join-answered-to-the-next-run.md)) |
| `858eb14` | 10,260 | 0 |
| `08f4121` | 7,640 | 0 |
| `6a83c7e` | 13,760 | 0 |

That is 99,500 seeds. The five that failed were stalls or exits, and each was a real bug that is now fixed. Each seed passes with its fix. An earlier sweep of fewer than 10,000, whose log is lost, failed Lifetimes 61000026, which now passes.

## Beside the next testers

Two more sweeps ran in the same way, from seeds 71000000 and 72000000. They were 48,440 seeds, over 14 commits from `58260c3` to `ae7e48a`.
One failed: SickDisks 71010018 at `37202d1`, by [a panic at a start](bugs/failed-start-panics.md), which is fixed. None ran after `ae7e48a`.

## The last sweeps

Two more ran from seeds 81000000 and 82000000. They were 38,600 seeds, over the commits from `ca0f816` to `acc69e8`. Two failed:

- Upgrade 82008080 at `7da37a8`, by [a removal that was refused for ever](bugs/dead-disk-blocks-a-removal.md), which is fixed.
- Cramped 81005039 at `7114999`, by a node that used the last byte of its disk. That is probably [an open bug](bugs/declares-use-up-one-full-disk.md).

## Open

- By reading: `drover set-aside list` leaves out a disk that has lost its name, although status warns of its files.
