# Tests that changed with the pace of drains

| test | change | why |
|---|---|---|
| `drover-lab await`, the check of the end | It lists the queues before and after the nodes' copies (`history.CheckEnd`). A queue that stood still gets the old check. One that moved must at once be clear of departed nodes, have three voters in distinct racks, and be held by the voters that stay. It gets the old check in a later round, and the end does not count until then. | The old check compared listings of different moments, so it failed while nodes were evened out after a drain. |
| `sched`: the model of a cluster in `share_test.go` | Its clients are slowed 2.5 times as much for each move. Fetches keep the old slope. | "Bearable" is the rate at which the pace's tolerance is reached, and for the mean that is now 2.5 times as much. The bounds are unchanged. |
| `sched`: `TestMovesGoOnWhenSomethingElseSlowsClients` | It no longer requires the rate to fall to a tenth within three seconds. It still requires a fifth after one second, and the same time for the rest. | The scheduler now learns a delay that moves did not cause in one second, and so never gets that low. |
| `steward`: `TestShelvesStartAtTheirOwnPaceWhateverTheSchedulerAllows` | It is replaced by `TestShelvesPayTheirCostAndStartOneAtATime`. | Shelves have no pace of their own any more. |
| `feed`, `controller`: the stand-ins for a node | They have the new method `AppendAboard`. | The interface has it. |
| `controller`: two tests of the inbox | Their stand-in returns a number of seats, and the flood is sized by that. | A report is weighed by its seats. |
| `core`: `TestAQueueBoardsOnceItsSilenceIsUnusualForIt` | One more message comes first, after which the queues must board. The rest is unchanged. | The wait for a queue's first message no longer counts as a pause between messages. |
| `sched`: the model in `share_test.go`, and `TestMovesGoOnWhenSomethingElseSlowsClients`, again | Both rows above are undone: the slope is the first one, and the rate must fall to a tenth. The model can also have a tail, which one new test uses. | [The product changed](../the-end-of-a-drain.md#the-paces-model) to meet the earlier bounds. |
