# A power cut soon after a first start could take the whole data directory

Status: fixed

## How it showed

By reading. On ext4 any later sync commits the name too, so no test on real disks saw it.

## Cause

The node made its data directory with `os.MkdirAll` before it called the function that would have made it durably. Nor did that function sync a directory which somebody else had just made.

## Fix

Every name on the way to the data directory is synced at each start.

## Test

`TestEveryNameOnTheWayToADataDirectoryIsSynced`.

## Cost

A few syncs at each start.
