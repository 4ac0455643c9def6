# Changes to the tests of drains and sick machines, for v0.8.0

| test | change | why |
|---|---|---|
| `sim`: `TestDamageOnEveryCopyLosesNothing` | It marked its three disks as rotten, as the other scenes do that destroy bodies. [A check](check-for-v0.8.0.md) has since narrowed that. | It deletes every third cold file on each node. A body that lies across two files is then whole on only one disk until the repair, so the audit of bodies failed if its random moment fell before that. An unrelated change of the random draws made it do so. The scene still requires every message to be consumed. |
| `core`: `TestADrainedNodeOnAnOldDiskIsNotLiveAndDrainedUntilItHasErased` | It is no longer expected to fail. | The bug is fixed. |
| The lab's `drain` event | A drain that ends with "messages are left on a disk" counts as ended. | The command now exits with 1 for a running leaver that has not erased its files, where it gave 0. |
