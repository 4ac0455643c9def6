# A copy that catches up by a snapshot can free the only sound copy of a message

Status: open

## How it showed

In tests only. A message is damaged on two copies of three, in their cold files. The third has been away, and still has it in its log. That copy returns, and the queue is then wrecked although one disk had the message.
A majority of the copies has failed for that message, so the first promise does not cover it.

## Cause

A snapshot said which cold blocks are live, but not which log entries they were made from. So the copy dropped those entries, and asked the others for the blocks.

## Fix

The case that showed it is mended. Each copy remembers its written spills for 5 s, as *recipes*. While a voter is away, checkpoints and snapshots carry those that use entries which it may have.
A copy that installs one takes such a page for a spill that it has yet to write, and so keeps the entries. If it lacks some of them, it fetches the page, and makes for itself each block that nobody else can give.

These cases are left, and each still needs the same message damaged on a majority:

- A disk is nearly full, at either end. The entries would take room twice, which brings back [the stalls](tiny-disks.md) that we removed.
- The message shares its damaged block with one that the copy never had. To mend that, a copy would have to store and serve a part of a block.
- The message went from one cold page to another meanwhile, as dead letters and delayed messages do. There is no bound on how many do.
- The node's recipes have reached their 8 MiB.

[Three other remedies](repaired-too-soon.md#what-is-not-mended) fail on paper.

## Test

`TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage`, `TestACopyThatReturnsToASnapshotKeepsTheOnlySoundCopyOfAMessage` and `TestAMessageThatOnlyAnAbsentCopysLogStillHasIsDelivered` fail without the fix.
`TestACopyOnANearlyFullDiskKeepsTheOnlySoundCopyOfAMessage` shows the first case that is left, and is expected to fail.

## Cost

The checkpoint has a new format. A queue that has just spilled writes one more when a voter goes away, and another a minute after it is back. In between they are larger, by about as much as those messages took in the state before the spill.
