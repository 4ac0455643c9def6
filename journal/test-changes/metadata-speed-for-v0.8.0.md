# Tests that changed with the metadata's part in a drain

See [the entry](../the-metadata-in-a-drain.md). Neither is a fault test.

| test | change | why |
|---|---|---|
| `TestNodesThatAreStillStartingGetTheirGroupsQuicklyFromASecondLeader` | It counts batches, on 6 nodes with 12,000 members each, where it counted turns on 48 with 1,250. Its comparisons are the same. | A batch now has up to 1,536 members for each node, and not in all. With 1,250 every case took one or two batches, so the test could not tell them apart. |
| `TestALongReportKeepsNoOtherNodeInTheLobby` | It has 240 cells, and not 48 nodes, and asks the lobby for its bound. | The bound now follows the cluster's size, and 48 nodes are let in at once. The test also demands that some have to wait. |
