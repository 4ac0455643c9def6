# An independent check of the tests that changed with births

An independent reader, who wrote none of these changes, read how the existing tests changed between 3ab8743b and f577ab50, and read the authors' notes afterwards.
The reader found no raised time limit and no dropped seed. One assertion was dropped, and one model was eased with the product.

## Weaker

| | test | what was lost | what was done |
|---|---|---|---|
| 1 | `sched`: the model of a cluster in `share_test.go` | Moves may raise clients' mean wait by 2.5 times as much as before. With the old model four tests fail, and the rate peaks at 2.1 to 3.3 times what was called bearable, against a bound of 1.6. The product's rule changed on purpose, [is documented](../../docs/internals/scheduler.md), and has a new test for the tail. But the model read the product's own factor, so its bounds would have risen with that. | The model now states 2.5 itself, and passes. The old tolerance is not restored: that is a decision about the product. |
| 2 | `sched`: `TestMovesGoOnWhenSomethingElseSlowsClients` | It no longer required the rate to fall to a tenth. The rate now falls to 1,119 of 10,000, so the old line would fail. | The line is back with an eighth, and passes. That is still less strict than it was. |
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
