# A copy that its queue has given up stayed on a completely full disk, and kept it full

Status: fixed

## How it showed

`Cramped` seed 34567457 never came to rest. The queue went on without that copy, and no message was lost.

## Cause

Such a copy may hold messages that its queue has lost, so it is erased only once it has been set aside. That writes its share of the log to new files, for which there is no room.

## Fix

Such a copy now counts as set aside where it is. `drover set-aside list` shows it as `set-aside-in-place-…`, and status warns of it. An operator can salvage it from the data directory, and delete it as any set-aside files.
To set a copy aside never frees its room, so a full disk needs that deletion in any case. The node also tries the export again every 10 s, where it used to wait for another word of its removal.

We also wrote the export into a spare file of the log. It failed, since a disk with no free block cannot make the directory either, and we took it out.

## Test

`TestADivergedCopyIsSetAsideOnADiskWithNoRoom`, which [was changed](../test-changes.md#the-simulators-operator-and-nodes-without-room), and `TestACopyWithNoRoomToBeSetAsideIsListedAndCanBeDeleted`.

## Cost

None.

## Attack

By an independent tester, at `8c08065`. Only read, and no fault was seen. None was attacked on real processes.
