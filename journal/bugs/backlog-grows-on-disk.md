# An accepted drain never ended, because a backlog doubled on disk while its messages did not

Status: fixed

## How it showed

`Drains` seed 52008024 at `2a9eb30`, and before it 20325933. The disks were 80 to 87% full. A queue with 3 MB of messages took 3.8 MiB when the drain was accepted, and 6.7 MiB two minutes later, which no node had room for.

## Cause

A page is padded to a whole block. The backlog had come in a burst, as large pages, and a trickle replaced it with pages of two messages each.
The simulator spills far sooner than a real node does. There a page has at least 128 messages, so only a backlog of very small ones could grow as much.

## Fix

Behind a backlog, the next page waits for a 32nd of it, or for 32 KiB or 1,024 messages if that is less. So padding is about a 16th of a deep backlog, however it came.

## Test

`TestABacklogThatATrickleReplacesStillFitsWhereItsDrainWasToPutIt`.

## Cost

A queue with a deep backlog of very small messages keeps up to 1,024 of them in memory, where it kept 128.

## Attack

By an independent tester, at `8c08065`. Only read, and no fault was seen. None was attacked on real processes.
