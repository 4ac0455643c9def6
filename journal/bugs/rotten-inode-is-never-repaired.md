# A cold file that could not be opened was never repaired, and could stop its queue

Status: fixed

## How it showed

An independent check of storage flipped one bit in the inode of a cold file on ext4. The copy was neither repaired nor replaced, and status said that no other copy had those blocks, although two had.
With a different file hit on each of three nodes, the consumer stopped for good, and the queue was called wrecked.

## Cause

A repair could write only to the file's one name, and such a name can be neither opened, renamed nor deleted. A leader delivers only what it has stored.

## Fix

After one failed write, the blocks go to a stand-in: a file of the same name in `wal/cold-stand-ins` (`cold/standin.go`). Every later write goes there. A read takes each block from there, and from the first file only where the stand-in has a hole.
So nothing that only the first file has is given up if its error passes. This needs cluster version 7. Until the repair is written, the warning says that the disk fails to write it.

To replace the whole copy was the other choice. With three nodes that means giving up a copy in place, and with one bad file on each node all three would have done so together.
A copy that is still filling gets no stand-in, so that its move goes to a sound disk.

## Test

`core`: `TestAColdFileThatCannotBeOpenedIsRepairedUnderAnotherName`. `cold`: `TestAStandInOutranksItsFileAndLosesNothingOfIt`.

## Cost

A node lists one more directory after its start. On a disk that has a stand-in, each use of a cold file tries one more name. The first file can never be deleted, so that disk stays `disk_failing` once its blocks are dead.
