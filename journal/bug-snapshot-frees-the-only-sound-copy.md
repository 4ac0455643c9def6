# A copy that catches up by a snapshot can free the only sound copy of a message

Status: open

## How it showed

In a unit test only. A message is damaged on two copies of three, in their cold files. The third has been away, and still has it in its log. That copy returns, and the queue is then wrecked although one disk had the message.
A majority of the copies has failed for that message, so the first promise does not cover it.

## Cause

A snapshot says which cold blocks are live, but not which log entries they were made from. So the copy drops those entries, and asks the others for the blocks.

## Fix

None yet. [Three remedies](repaired-too-soon.md#what-is-not-mended) fail on paper. This one is left to try, and was not built:

1. Each copy remembers its written spills for some seconds. While a member is away, it keeps in its checkpoints those that use entries which the member may have.
2. A copy that installs such a checkpoint keeps those entries, until it has the blocks.
3. It rebuilds a block from them. The fetcher already asks the copy itself when no other member can give a block.

That changes the checkpoint, writes one whenever a peer goes down, and takes room twice during a filling. On a nearly full disk it must be left out, or it brings back [the stalls](tiny-disks.md) that we removed.

## Test

`TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage`, which is expected to fail.

## Cost

None.
