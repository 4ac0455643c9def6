# Tests that changed with the windows for moves

[The design](../a-window-for-moves.md#a-window-for-each-node) changed in two ways. A node's lag holds back only the moves that it takes part in, and only as far as it exceeds that node's lag without moves.

| test | change | why |
|---|---|---|
| `core`: `TestMovesYieldToANodeThatLagsAndTheDrainStillEnds` | It counts the moves that the lagging node takes part in, against the same bound of three. It also requires that the others go on. The lag begins 1 s before the drain, and not 3 s. | A lag that has lasted for three of the last five seconds is now usual. |
| `core`: `TestMovesAddLittleToTheLagOfANodeThatIsShortOfCPU` | new | It takes over the case of a node that lagged before the drain. Its lag grows with its moves, as a starved node's does. |
| `sched`: `TestTheWindowFollowsTheLag` | now `TestTheWindowFollowsTheLagThatMovesAdd`, and `TestLagClosesTheWindowWithinTwoSeconds` | The window's fields are gone. The same course is played through two schedulers, at four usual lags. |
| `sched`: `TestSlowConfirmsDoNotRaiseTheLeastRate` | The node that must not start faster lags by 200 ms in a move, and not by 50 ms at rest. | A node that is only short of CPU is guarded by its windows. With a slow start as well, it ended a rack's drain seconds after the others. |
| `steward`: `TestAStepWaitsForTheEvidenceThatItDependsOn` | The transferee's case takes away a new field too, and another case is added. | A shelf's transferee must have been reached since the last change was proposed. A single queue's rule is as it was. |
