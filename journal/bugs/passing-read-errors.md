# A read error that passed made nodes destroy sound logs

Status: fixed

## How it showed

Every node's newest files gave EIO for 5 s, as shared storage may, at a start or while running. Up to all of 500 confirmed messages were lost, and status said converged.

## Cause

Four places took "cannot be read" for "is not there". A start cut off unreadable batches as a torn write, and replaced or deleted their file. A retried write replaced its file by a copy with zeros for what
it could not read. A copy whose checkpoint could not be read at the start was dropped. And a copy was set aside without the records that could not be read, and then erased.
Cold files were not affected: an unreadable block is only ever overwritten with the same bytes.

## Fix

All four now wait, and try again. A start waits only if a segment cannot be opened, or if the error hides records that no catalog names. Errors of networked storage, such as ESTALE, count as the device's too.

Bad sectors never pass, and must not stop a node for good. So unreadable blocks are still taken for damage if there are at most 64, the file's start or end can be read, the device writes and reads back a new file,
and the same blocks fail again. At first that took no time, so an error of a few blocks that passed in seconds still cut off or zeroed them, on every node of a shared store at once. Now two more things hold:

- The same blocks must have failed for 30 s. A shorter error costs nothing.
- The log then goes on in a copy of the file, and keeps the file itself in a directory `unreadable-*`. So does a copy that is set aside without a record that could not be read.
  The node tries that file again, at least once an hour. If it can be read it becomes a set-aside one, so a longer error needs a salvage, and destroys nothing. A drain deletes it if it still cannot, and it is set aside if the whole log is.

Both apply only where the blocks would be overwritten or dropped. We first set such a file aside at once, but then an ordinary repair left files for an operator.

## Test

`TestErrorsThatPassDuringAStartCostNothing`, `TestACopyIsKeptIfItsCheckpointCannotBeReadDuringAStart`, `TestARunningLogDoesNotReplaceAFileThatItCannotRead`, `TestAStreamIsNotSetAsideWithoutTheRecordsOfAnUnreadableFile` and `TestOnlyAFewUnreadableBlocksAreTakenForBadSectors`.
For a few blocks: `TestAFewBlocksThatFailOnEveryDiskForAFewSecondsCostNothing`, `TestAStartWaitsForAFewUnreadableBlocksAndThenKeepsTheirFile`, `TestARunningLogWaitsForAFewUnreadableBlocksAndThenKeepsTheirFile`
and `TestAStreamIsSetAsideWithTheFileOfARecordThatCannotBeRead`.

## Cost

A node whose newest segment stays unreadable does not start, and a running one stalls. Its peers treat it as down. [The runbook](../../docs/runbooks/sick-disk.md#a-failing-or-slow-disk) says how to end that.
Bad sectors at the very end of the log delay a start by 30 s, and take the room of one segment until the node is drained. Without that room the start waits.

## Attack

An independent check reran the four scenes on real processes, and had every copy's cold files fail for a minute (`TestErrorsThatPassOnEveryCopysColdFilesCostNothing`). Nothing was lost.
By reading, a mark that cannot be read puts the disk in doubt. An anchor that could not be read counted as none, and now stops the start.

A later check found that the log forgot at a restart which of its files it had kept. A file that was kept for a set-aside copy is still in the log, under a second name, and was then recycled:
that overwrote the record which it was kept for. A start now finds such files by the names of their directories (`TestAFileThatWasKeptIsNotRecycledAfterARestart`). That change has not been attacked.

By an independent tester, at `8c08065`. With FUSE, five blocks of confirmed messages gave EIO on all three nodes at a start. For 4, 12 and 22 s that cost nothing. After 42 s, a waiver, two restarts and 600 MB of traffic, the kept files were listed and `inspect --salvage` gave all 60 messages. Lasting bad blocks on one node delayed its start by 30 s, and a drain removed the kept file. Not tried: errors while running, and the very case of fe5496a (a file kept for a set-aside copy).
