# A cursor for each target of dead letters

**The problem.** A queue passed on its dead or delayed letters in [one round at a time](dead-letters.md), from a window of 1,024. So
[a target that was down held up the others](bugs/one-target-holds-up-its-source.md), and [one target's progress hid another's refusal](bugs/traffic-hides-a-refused-letter.md).
Both bugs had been fixed once, and both fixes [lost](bugs/sidings-lose-letters.md) [letters](bugs/standstill-drops-letters.md).

**The simulator came first.** `TestLetterStorms` has trees of fan-outs, retry loops, and targets that are replaced, on disks that fill and across an upgrade. The old code passed its first 60 seeds.
The storm now also requires that the sound targets get everything while a full one is not consumed. `test/planted/letters_test.go` has nine bugs that it or the tests of `queuehost` must catch.

## Where a letter's routes are kept

Only the last option was built. The others fell to these arguments.

| option | why not |
|---|---|
| Only a position for each target, and route again when it catches up | If the target is deleted, nobody knows which letters were for it, or who else has them. |
| A number for each letter's set of targets, stored with it in a paged line | Letters are paged out before they are routed, so each that waits must be written again to a second line. The table of sets needs a bound of its own, and the cursors must still read that line in many places. |
| A list of runs of letters with the same targets | Two keys in turn make a run of each letter. |
| **A compressed set of positions for each target** | |

The sets are Roaring bitmaps. A commit appends only what has changed, and the plan is written whole again when it has doubled. Followers keep it as bytes.
Its bound is 4 MiB, which is at least two million scattered letters, 30 million in a dense pattern, and nearly any number in a run. Past it, later letters wait.

## What decided the details

- *The target's side did not change.* A receipt only needs the rounds of one source to rise for that target, so each cursor numbers its own parcels. The stamp, the tickets and the finality of a refusal stay as they were.
  We had planned a new stamp that names the previous letter. It would have needed two inboxes during an upgrade.
- *The old mechanism is gone, and only its format is left.* Under cluster version 2 the same cursors make their parcels together, stay among the letters at hand, and write the old plan (`rounds.go`).
- *A cursor that is behind routes its letters again as it reads them.* So there is one path for all letters, and the limits on a vhost's growth apply when a letter is sent. It goes to further queues only if it has lost a target.
  Otherwise a new subscriber would get a dead target's whole backlog, late.
- *The leader reads pages without loading them.* The plan remembers where pages begin, so a new leader does not walk the line. A salvage shifts positions, so it voids the plan, and the cursors stay at hand until the lost pages have passed.
- *A few letters stand for the rest.* The old code routed every waiting letter in every round, and kept their headers in memory for that. Now the broker says when the bindings have changed. The first letters of each cursor and
  the oldest 1,024 without a route are then routed again, before any newer letter is sent. So a queue that is bound in another's place still gets its letters in order.
- *Routing waits for a target that keeps up, but for at most 500 ms.* Otherwise it would run ahead through a backlog, and every letter would be read twice.

## What went wrong on the way

- The first snapshot did not say which format its plan had. Three of the storm's first six seeds crashed on that.
- We guessed that the old format needed only a codec. But it does not say for whom a letter waits, so the next leader gives it to every queue that is bound by then. Seed 50 showed such a queue getting a letter late and unflagged.
  Under version 2 the cursors now treat every waiting letter in that way themselves. At first that included a letter in the parcel of an unbound target, which then went two ways (seed 48 of `TestCells`).
- Each batch of routes was committed, and a small plan was always written whole. With all targets out of room, every death then cost an entry of several hundred bytes, and those filled the disks to the last byte
  (`TestAQueueWhoseLettersFindNoRoomCanBeDeleted`). Routes alone are now committed once for a window of letters.
- The old window also stopped a retry loop behind a stuck letter. Without it, the source kept each lap, and a vhost passed three times its `max-stored-bytes` with nobody publishing.
  A letter that is four windows behind the lowest cursor now counts as freeing nothing (`TestARetryLoopBehindALetterThatWaitsDoesNotGrowWithoutBound`).
- To route again as a cursor reads needs every exchange to choose the same queue again. An independent check found that `x-local-random` did not. It hashed the headers, and the time in `x-death` is that of the reading.
  So letters that waited for over a second moved between its queues, late and flagged, and behind two such exchanges some reached two queues of one. To leave `x-death` out of the hash would send all letters with equal
  properties to one queue. It now hashes the letter's position (`TestALetterKeepsTheQueueThatLocalRandomChoseForIt`).
- A queue that took another's place waited only 8 s for the verdict on that one's parcel. In seed 2 of `TestPlacementGroups` a queue was deleted and declared again, and the metadata was down for longer, so a letter came late and flagged.
  The limit is for targets that are down. One whose name has passed to a new queue is deleted, so that wait now has no limit (`TestARedeclaredTargetGetsItsLettersInOrderHoweverLateTheOldOnesVerdict`).
- We guessed that this would take fewer lines than rounds did. The package grew from 918 lines to about 1,540. Rounds, outlines and the broker's timer for planned copies are gone.
  Reading the line in many places, committing changes, keeping an heir's order and the old format are all new.

## Speed and memory

`test/lab/letters` ran three nodes with 1 GiB each, and the client, on three cores of a loaded machine. The two binaries took turns. Bodies were 256 bytes, and every letter was checked for its order and its flag.
The new binary also has other work since the release, so the differences are not due to cursors alone.

| scene | `4debcfc`, seconds | cursors, seconds | largest node in the worst run, MiB |
|---|---|---|---|
| 200,000 letters for one target | 7.6, 6.5, 6.6 | 9.0, 5.6, 5.5 | 460 before, 463 after |
| 50,000 letters spread over 1,000 targets | 4.9, 5.3, 6.4 | 2.8, 1.8, 4.5 | 326, 387 |
| 100 letters for each of the same 1,000 targets | 3.6, 3.6, 3.6 | 3.5, 2.8, 3.3 | 495, 302 |
| a million letters for a dead target and a million for a sound one, from the dead one's restart; one run | 57.8 | 41.6 | 543, 537 |

In the last scene, the sound target had 512 letters when publishing ended, and now has 433,271. The publisher outruns one leader, which spends over half of its time for letters on rewriting their headers.

`TestLettersPassBetweenReleases` kills and swaps nodes 15 times between the two binaries and then finalizes. All 320,000 letters reached both targets once and in order.

## Tests that were replaced

`TestASoundTargetThatTakesOverFromOneThatIsDownGetsAllLettersInOrder` passed only because the sound target waited. `TestASoundTargetThatTakesOverFromOneThatIsDownGetsThoseLettersLateAndFlagged` has the same scene, with and without an election.
It requires the exact sequence: the target's own letters unflagged while the other is down, then the others in order and flagged, then a new one unflagged.

In the storm, the queue that takes over another's letters may get them late if they are flagged. Its check at first excused only the rule `reordered`, and 19 of 61 seeds failed on `overtaken`, which is the name for a flagged late delivery. Both are now excused for flagged letters alone. In `large_test.go`, the check that outlines take no memory in the end now looks at the memory of all letters.
The publisher of those tests no longer counts a message's number as body, since a large letter is now routed again without its body being read.

## What it costs

A source frees only the letters below its lowest cursor. While one waits, those behind it that have left still take room, as they did when they could not leave.
