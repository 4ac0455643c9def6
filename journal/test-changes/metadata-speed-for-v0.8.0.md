# Tests that changed with the metadata's part in a drain

See [the entry](../the-metadata-in-a-drain.md). These two are no fault tests.

| test | change | why |
|---|---|---|
| `TestNodesThatAreStillStartingGetTheirGroupsQuicklyFromASecondLeader` | It counts batches, on 6 nodes with 12,000 members each, where it counted turns on 48 with 1,250. Its comparisons are the same. | A batch now has up to 1,536 members for each node, and not in all. With 1,250 every case took one or two batches, so the test could not tell them apart. |
| `TestALongReportKeepsNoOtherNodeInTheLobby` | It has 240 cells, and not 48 nodes, and asks the lobby for its bound. | The bound now follows the cluster's size, and 48 nodes are let in at once. The test also demands that some have to wait. |

Two fault tests failed for one seed each when these changes shifted their timing. Each had a case that it did not allow for.

| test | change | why |
|---|---|---|
| `TestRestoredVotersThatWereDrainedKeepWhatTheyConfirmed` | If a restored voter ends up leading in a later term than the true leader, the restored machines must block their publishers, name the rival, and each still have its queue or have set something aside. Otherwise the check is as it was, and some seed must take that way. | The test took for granted that the true term stays the higher. In 4 of 200 seeds before these changes, and in 11 of 200 after the first of them, one restored voter follows the true leader, and the other two then hold an election above its term. That is the case of `TestRestoredVotersDoNotConfirmBesideTheTrueCluster`, and gets that test's check. |
| `TestATransientQueueGoesOnOnceTheTargetThatItAwaitsIsGivenUp` | The drain is ordered through the leaver, and not through any node. | If the leaver led the metadata and the order went through the target, whose link to it the scene has just cut, the order was a second late. The only target was down by then, so no move began, and the scene failed before its fault. |
