# The whole cluster stopped for good when two of the metadata's five disks were damaged.

Status: fixed

## How it showed

In the simulator, SickDisks 9001015 at `5234f1b`.

## Cause

A copy of the metadata stopped at a damaged entry from before a move. It asked only the voters in the configuration that it had applied, and all of them had left.
The other copies that were in doubt could not rejoin beside it.

## Fix

It was mended by `c0b141e`. A copy that has stopped also asks the voters that its node remembers (`Replica.Peers`), and [enters a fence](../last-seeds.md) like any other.

## Test

`TestAMetadataCopyThatStopsBeforeAMoveIsRepairedByTheNewVoters`, which fails if the copy asks only its own members, and `TestADamagedCopyEntersAFence`.

## Cost

None.
