# Tests that changed with births on shelves

[Two independent readers](review-after-births.md) have checked these changes. The numbered rows answer [the review after shelves](review-after-shelves.md).

| test | what changed |
|---|---|
| Row 4, the simulator's ledger | The exception is gone. A seat that a running node erases needs committed proof, whatever its disk has been through. |
| Row 5, `TestASeatThatAClientWaitsForGetsItsLeaderFirst` | New, beside the scene without shelves, with the same bound. **It failed:** a session ignored the word of a shelf's leader that it now led, and waited 250 ms. That is mended. |
| Row 5, `TestANodeSpreadsTheShelvesOfAPlanOverTime` | New. It bounds the seats that take a plan in 5 ms by the feed's pace. |
| Row 9, `TestAShelfStandsForExactlyWhatSingleStepsDo` | It also compares the stored term, vote and commit index. |
| Row 10, the planted bugs | `TestAnyStepsOfShelvesAreSafe` is named as a catcher of the bug in which a shelf acts for seats that a message does not name. |
| The model's rules `BoardSameLog`, `BoardSameTerm` and `BoardSound` | The product's rule is wider now, and so is the model's: a copy that is behind, or in doubt, may board. The three counter-examples are unchanged, and still fail without their rules. |
| The model's rule `BoardSameTerm`, again | The scene "two elections" failed with the wider rule. The scene is unedited. The rule is narrower, in the product too, and the trace is a second counter-example. |
| `TestOnlyACopyThatIsWhereItsSeatBeginsBoards`, `TestACopyInDoubtTakesNoSeat` | Unedited. They now cover only the copies that board as they are. `TestOnlyACopyThatIsBehindItsSeatIsReplaced` and `TestAShelfTakesTheDoubtOfTheCopiesThatItReplaces` cover the rest. |
| Every scene with placement groups | Unedited, but their queues are now born in term 1 and without an election, and as seats unless a client comes within 200 ms. Queues in no group, or with an expiry, are born as before, and so are all under `withoutShelves`. |
| `TestCopiesThatWaitForADeadNodeDoNotHoldUpOtherStarts` | It needs 1,000 ordinary copies on a node, and failed its own check of that with 521 once queues were born as seats. Shelves are now off in it, which restores its scene. Its limits are unchanged. |
| The simulator's watcher | It opens a group's account for a seat too, and passes on a machine's marks. |
| `TestALongListIsSortedOnceAndSurvivesTheLossOfItsCursor`, `TestReadersThatAskTogetherShareOneSort` | They decode the part, which is now shared as bytes. |
