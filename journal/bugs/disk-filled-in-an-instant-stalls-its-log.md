# Another program that fills a roomy disk in an instant can stall that node until room is freed

Status: open

## How it showed

It is what [the fix for bursts](../tiny-disks.md#bursts) left. In simulated time, a disk with much free space is filled just as 3 MiB of messages arrive, and its log is still stalled a minute later. The other copies go on, and nothing is lost.

## Cause

A node bounds what is on its way to the log only while less than 4 GiB, or half of a smaller disk, is free. A burst that was accepted before the disk was filled may not fit the spare files, and all later writes wait behind it.

## Fix

None yet, and none was tried for v0.8.0. The log could cut a batch that has been refused down to its spare room.

## Test

`core`: `TestADiskThatIsFilledInAnInstantStallsNoLog` is expected to fail.
