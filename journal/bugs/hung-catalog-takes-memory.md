# A hung write to a catalog took memory without a bound, and nothing noticed it

Status: fixed

## How it showed

An independent check of storage let writes to one node's catalog hang, while its log synced. After 800 MB of traffic through an empty queue the node had 840 MiB, with a limit of 256. Status never named the disk.

## Cause

Each synced batch stayed in memory until its summary was written. The verdict timed only reads and the log's syncs.

## Fix

Once a write to a catalog has taken a second and 16 MiB wait behind it, further batches go without summaries. The scrub or the next start makes up for that.
All that the log and the cold files do off the loop is timed, and work that has taken 5 s counts as a slow sync.

The node still frees no segment while that write hangs, so its disk fills until its alarm moves the copies away. Status says `disk_slow` long before.

## Test

`wal`: `TestAHungCatalogKeepsOnlySoManyBatchesInMemory`. `core`: `TestTheDrainOfANodeWhoseCatalogHangsEndsAndNamesTheDisk`.

## Cost

Each write of the log makes one more small allocation.
