# On a disk that was low on room, a power cut and one damaged file could still cost a node its identity.

Status: fixed

## How it showed

Found by reading, in a review of the exception that [the earlier fix](one-file-costs-the-identity.md) had added to the guarantees. They had promised that a damaged or missing file needs no operator.
The exception covered a case of just one such file, so it did weaken that promise. A test in simulated time then showed it at the first segment that was freed.

## Cause

A log that is low on room frees each segment as soon as it ends, so the head is often its only one. The head's catalog is synced up to 10 s later. After a power cut in that time the identity was in one file.

## Fix

If no other segment in use states the identity, the freed files stay until the head's catalog has been synced with it, and that sync is made at once. A start reads such files.
Only their disposal waits. The manifest does not, since on a full disk the head might by then have no room for it.

## What no fix can reach

The identity is now always in two files, unless the disk refuses to write the catalog, or the node is in its first seconds. More copies would only raise that number. Damage can take every file that names the disk,
and the directory then says no more than an empty one. [An empty one cannot be told from a volume that is not mounted](../../docs/internals/rejoin.md#a-power-cut-beside-a-wiped-disk), whose disk may hold the only copy of a confirmed message.
So after a blackout the others must wait for it, as promise 6 has always said of an empty disk. Without a blackout nothing waits, and its copies are repaired.

## Test

`wal`: `TestAPowerCutAndOneDamagedFileNeverCostTheRepeatedValue`. Whenever the head is the only segment, it cuts the power of a clone, and removes or wipes each file that has the identity. It was not played on real nodes.

## Cost

On a disk that is low on room, one more sync of a catalog for each segment, for which the freed file waits. The format is unchanged.

## Attack

By an independent tester, at `912a208`. A node was killed 50 times under load, and lost one file of its log each time. In 20 of those its disk was low on room, and in 6 of these the log had a single segment. It kept its identity and the messages each time, and freed its segments as fast as the earlier build. That build passed too, since a kill loses no unsynced write, so this shows only that nothing has regressed. No real power cut was played. The new test fails with the fix taken out.
