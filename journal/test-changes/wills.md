# Tests that changed when wills got one owner

A reader who did not write [that change](../mqtt.md) made this list.

| test | change | why | verdict |
|---|---|---|---|
| `core`: `TestADisconnectCountsAlthoughTheNextNodeWasCutOff`, `TestAWillComesOnceAlthoughTheNextNodeWasCutOff` and `TestAWillComesOnceAlthoughItsDeviceTriesTwoNodes` | They moved to `wills_test.go`, and lost the line that expected them to fail. Nothing else changed. | Their bugs are fixed. | Stricter, since they must pass now. |
| `meta`: `TestACopyFromASnapshotTreatsDevicesAlike` | It also draws `DisarmWill`, a will whose author does not exist, and a detach with and without a sent will. A claim no longer draws whether it seizes. So it plays another story. | The commands changed, and no claim can seize a will. | As strict. It compares the same. |
| `meta`: `TestEveryCommandIsFencedOrNamesItsObjectByID` | It lists `DisarmWill`, which names its `Owner`. | That command is new. | As strict. |

The first three tests watch through MQTT's sessions, which now drop a second copy of a will. So they show what a device gets, and no longer that only one node has sent it.
An AMQP queue without de-duplication would get both copies. `TestOnlyTheMetadataGivesAWillAnotherSender` covers the rule for senders, and `TestAWillComesOnceAndInOrderAlthoughItsSenderStalls` covers such a queue.
