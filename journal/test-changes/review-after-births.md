# An independent check of the tests that changed with births

An independent reader, who wrote none of these changes, read how the existing tests changed between 3ab8743b and f577ab50, and read the authors' notes afterwards.
The reader found no raised time limit and no dropped seed. One assertion was dropped, and one model was eased with the product.

## Weaker

| | test | what was lost | what was done |
|---|---|---|---|
| 1 | `sched`: the model of a cluster in `share_test.go` | Moves may raise clients' mean wait by 2.5 times as much as before. With the old model four tests fail, and the rate peaks at 2.1 to 3.3 times what was called bearable, against a bound of 1.6. The product's rule changed on purpose, [is documented](../../docs/internals/scheduler.md), and has a new test for the tail. But the model read the product's own factor, so its bounds would have risen with that. | The model now states 2.5 itself, and passes. The old tolerance was [restored later](pace.md). |
| 2 | `sched`: `TestMovesGoOnWhenSomethingElseSlowsClients` | It no longer required the rate to fall to a tenth. The rate now falls to 1,119 of 10,000, so the old line would fail. | The line is back with an eighth, and passes. The tenth was [restored later](pace.md). |
| 3 | `cli`: `TestStatusLeadsWithHealthEvenWithoutTheMetadata` | The advice to see `recover --metadata` now depends on the node's own warning, which the test writes by hand. No test required a node to give it. No note says so. | `core`'s `TestANodeKnowsByItselfThatTheMetadataIsGone` now requires it, and passes. |
| 4 | The judge of P262 in the act `idle` | After "drained" it accepts four voters, of which one may lack its copy. That is fair to the promise: three voters with copies and none on a leaver are still required, and "converged" requires exactly three. An older gap remains. A queue for which no node says that it leads is judged only by its number of copies. Learners count in that, and each silent or restored node excuses one copy of every such queue. | Not changed. Judging such a queue by its most advanced copy would close the gap. |

## The lab's check of a drain's end

It is sound. A queue that stood still gets the whole old check. One that moved gets it in a later round, and fails if it never stands still.
A copy on a departed node is never excused, and neither are too few voters or shared racks. A move that the status had denied is still an objection. Three things are worth knowing:

- `done_s` is the time of the status that began the check, however many rounds follow. So it leaves out later moves that the old check waited for, above all while a staying node is down. Such figures cannot be compared with older ones.
- `balance` comes from the first listing, which may now be in the middle of a move. The rounds follow each other without the usual rest.
- As before, an objection that goes away is only logged. A status that says "done" too early shows as a gap between `claimed_done_s` and `done_s`, and fails nothing.

## Scenes that births might have changed

The reader counted the copies and seats at each crash and at the end of about 300 of `core`'s 429 tests, with births and without them, mostly on one seed.
No older scene had clearly more seats with births. By default queues share placement groups only from 512 on, so most scenes never meet a birth.
The scenes of dense nodes, of a slow node after a blackout and of a drain of groups have the same counts at their crashes.
Ten storms of `TestShelves` still board, wake in mid-step, move and erase seats. They change seats' members less often, 92 times against 195, which ten seeds cannot tell from chance.
The one scene that was lost, `TestCopiesThatWaitForADeadNodeDoNotHoldUpOtherStarts`, had been restored by its author.

## As strict, or stricter

- **P31 and P94 in `metadata-recovery`.** The judge follows the reworded promises, and [its note](waits-after-a-blackout.md) is true to the code. It is weaker than the first act only as those promises are. It would not notice if more of the queues with a copy on a dead node came to wait.
- **[Backlogs](backlogs.md).** The smaller backlogs keep their scenes in the log, and still damage the last message. The hundred stragglers have a test of their own. The storms gain transfers and wakes.
- The two tests of revocations, the ledger's proof for erased seats, 7 syncs for a leaver in place of 13, the sinks, the test of the fast path, and the checks of links and of large types are stricter.
- The model's wider rule for boarding follows the product, keeps its counter-examples, and gains one.
- The mover's changed exit codes replace lines that asserted bugs. The long line of publishes now proves that it forms. The test of a first cell's memory requires the same refusal.
- The steward's new test of shelves replaces one of a rule that is gone.

## What waits for version 6

The reader found no change that v0.6.0 (427c2488) would misread. This is by reading, and no mixed cluster was run.

- These wait for version 6: births, the new rules for boarding, marks in snapshots, trunks, MQTT's commands and roll calls, the records of drains, and the count of late confirms.
- These are sent earlier, and v0.6.0's decoders pass over them: the flag of a follower that is held up, two more numbers in an answer about health, a claim's floor, and the new fields of the status and of clients' descriptions.
- Questions about traffic go only to binaries that know them. The request for the records of drains is refused by an older leader.
- The counting of dropped messages changes no queue's state, and no existing error of the metadata has new words.
- Two decisions change at once, and neither changes a format or the result of an entry. A busy voter keeps more of its log. A leader offers a new copy to a lost follower that had matched only the first entry.

## Not read

- New files of tests, apart from that of the lab's check, and so all tests of MQTT. `PROMISES.md`, but for its three rows above.
- The changes to `memnet` and `splice_test.go` that the note on backlogs lists.
- The product's renamings in `meta`, `peer` and `wal`, which were only searched for changed encodings and words, and the admin API.
- The two acts and the models' searches were not run. The simulator's scenes, the tests on real processes and the rest of `core` were not compared with and without births.

## A further reading, up to 5c0052c8

A further independent reader, who wrote none of these changes, read how the existing tests changed from f577ab50 to 5c0052c8, and the authors' notes afterwards.
No limit was raised, no timing was eased, and no seed was dropped. One scene became easier.

### Weaker since then

1. **`interop`: `TestMigratingPrioritiesAndDelays`.** Exit code 3 is right while a delayed message waits. The first edit, in 5f8541a8, failed when the reader ran it: an earlier run of the mover in the same test still expected 0. The second edit passes, because the priorities now move before the delayed exchange exists. So the test no longer has a dry run that must accept a delayed exchange with a waiting message, or a second run that finds that exchange already moved. The note does not say so. The old order passes if both real runs expect 3, which the reader tried. That has been done since, and restores both checks.
2. **`controller`: the two tests of the inbox.** They require the same order, and a batch of the flood still fills a turn. But the weight of a shelf's report now comes from the tracker, and these tests and the new one supply it themselves. No test reads the tracker's count, so they would pass if it were always 0. [That has been mended since.](breaks.md)

### As strict since then, or stricter

- `TestMovesKeepAUsefulRateWhereConfirmsWereSlowBefore` allows 2 s in place of 3.5 s, and passes.
- The three repairs in the first table above are in the code. The runbook's test of retiring a rack also requires the record of drains.
- `TestMQTTClientsAreCountedToo` adds a retained publish and expects the same drops, so that one must not count as dropped.
- The gateway's stand-in has one more method. All other changes to files of tests add tests.

### The rows of the authors' notes

The first reading covers all of `revocations.md`, and the main rows of the six other notes. It does not name the following, which the further reader judged by reading.

- **`links.md`.** Seeds with cells play other stories than before, so a seed that once found a bug need not reach it now. Three seeds in four can use trunks in a small cluster, which leaves fewer for cells without them. No limit changed, and deafness, delays and slow links reach the trunks. The door's model follows the product with the same bounds. `-roll.args` is empty by default.
- **`path.md`.** `TestNoTurnGrowsWithTheNumberOfQueues` still takes the least of three runs of each size, with the same bound. The test of a hang-up has the same scene.
- **`births.md`.** The two new tests of row 5 have real bounds, and check that their scenes are set. Row 9 compares more, though it first has each copy write its commit index. Row 10 adds a catcher and removes none. The watcher now follows queues that are born as seats. The two tests of lists only decode what they checked before. The rows on unedited tests are true to the earlier reading of scenes, and were not checked again.
- **`pace.md`.** The stand-ins' new method changes no scene. The row on the inbox is judged above.
- **`half-dead-drains.md`.** The three further lengths of a sync and the new signs only add.
- **`skipped-queues.md`.** The check of open bugs still requires each to be listed, and no fixed one. The row on delays is judged above.
- One planted bug now expects the simulator's two present messages for a missing flag, in place of a rule's name. None of these seven notes lists that. It is as strict.

### Version 6, since then

The reader found nothing that v0.6.0 (427c2488) would misread. This too is by reading, and no mixed cluster was run.

- The answer that an MQTT connection's end needs longer, the changes to retained messages, and the trunks' bell lie behind version 6. So do pages of bindings: an earlier version still gets all bindings in one grant.
- The status has one more total, of dead letters, under a key that v0.6.0 passes over. An older leader gives none, so `drover drops` then lists no waiting letters, and does not ask it for the new order of queues.
- The reason `too_large` is the last of its list, and travels only in answers about traffic, which v0.6.0 is never asked and never asks for.
- These decisions change at once: the first rate of moves, how much the metadata's leader takes and answers in a turn, one status for all who wait, fewer questions after a timeout, the later copying of bodies in the log, and dropping the rest of a plan that only evens out when a drain begins. Each is one node's own, and changes no format and no entry's result.
