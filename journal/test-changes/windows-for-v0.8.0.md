# Tests that changed with the windows for moves

[The design](../a-window-for-moves.md#a-window-for-each-node) changed in two ways. A node's lag holds back only the moves that it takes part in, and only as far as it exceeds that node's lag without moves.

| test | change | why |
|---|---|---|
| `core`: `TestMovesYieldToANodeThatLagsAndTheDrainStillEnds` | It counts the moves that the lagging node takes part in, against the same bound of three. It also requires that the others go on. The lag begins 1 s before the drain, and not 3 s. | A lag that has lasted for three of the last five seconds is now usual. |
| `core`: `TestMovesAddLittleToTheLagOfANodeThatIsShortOfCPU` | new | It takes over the case of a node that lagged before the drain. Its lag grows with its moves, as a starved node's does. |
| `sched`: `TestTheWindowFollowsTheLag` | now `TestTheWindowFollowsTheLagThatMovesAdd`, and `TestLagClosesTheWindowWithinTwoSeconds` | The window's fields are gone. The same course is played through two schedulers, at four usual lags. |
| `sched`: `TestSlowConfirmsDoNotRaiseTheLeastRate` | The same 50 ms of lag are given as the loop's. | `WatchLag` now tells the loop from the links. |
