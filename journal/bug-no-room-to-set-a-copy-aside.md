# A copy that its queue has given up stays on a completely full disk, and keeps it full

Status: open

## How it showed

`Cramped` seed 34567457 never came to rest. The queue went on without that copy, and no message was lost.

## Cause

Such a copy may hold messages that its queue has lost, so it is erased only once it has been set aside. That writes its share of the log to new files, for which there is no room.

## Fix

None yet. The node tries again until there is room, and logs why it waits. Erasing the copy instead could lose messages.
Left to try: write the export into the log's spare files, or let an operator delete such a copy as if it had been set aside.

## Test

`TestADivergedCopyIsSetAsideOnADiskWithNoRoom`, which is expected to fail.

## Cost

None.
