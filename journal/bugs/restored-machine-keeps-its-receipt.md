# Machines that were restored whole from snapshots brought their receipts back, and queues went on without confirmed messages.

Status: fixed

## How it showed

Found by an independent check that attacked [another fix](blackout-waits-for-long-dead-nodes.md), 3c17d36, which had brought it. Its figures were not kept, so we staged it again on real processes.

Seven nodes each have a `/var/tmp` of their own. A and C are the two that are no voters of the metadata, and 10 or 15 queues have a copy on both.
A dies, and 12 s later C loses power. The five voters' machines are copied, with their default anchor directories. A returns, and each queue confirms ten messages.
Then the power fails, the five machines are put back, and all but A start. Only one copy of each queue has gone back in time.

| the anchor directory | the queues, while A is away | of the messages confirmed after the snapshot |
|---|---|---|
| the default, restored, before the fix | all 10 served | none of 100 was delivered |
| the default, restored, after the fix | all 15 waited for A | all 150 were delivered once A was back |
| named, and not restored | all 10 waited for A | all 100 were delivered once A was back |

In two more runs before the fix, A then returned. Copies were stopped as diverged, A set files aside, and 4 and 6 of the queues had no leader 20 s later.

## Cause

A [receipt](../../docs/internals/rejoin.md#receipts) shows that a node has not dealt with one that it had suspended, but only if it does not go back in time with the disk.
It was kept in `/var/tmp` by default, and in `/var/cache` by the systemd unit. A snapshot of a virtual machine holds both.

## Fix

A node reads and writes receipts only in an `--anchor-dir` that an operator has named, and so has vouched for. The default directory keeps only the mark, which does no harm when it is stale.
The systemd unit no longer names one. Its default is the same directory as before, by `$CACHE_DIRECTORY`.

## Test

`TestOnlyAnAnchorDirThatWasNamedKeepsReceipts`, in `internal/server/node`. `TestOldMetadataDoesNotExcuseANodeThatHasReturnedSince`, in `internal/server/core`, shows that a node without a receipt waits.

## Cost

With the default flags, a blackout beside a node that was dead already is a wait again, for the queues that have a copy on that node. Status names it, and its return or `drover proceed-without` ends the wait.
On the same seven nodes, with no restore, all 10 such queues waited with the default directory, and all 15 served with a named one.

**So P31 and P94 of [the list of promises](../../test/promises/PROMISES.md) hold in that case only with a named `--anchor-dir`.** The nodes of the promise check have always had one, so its `HELD` does not speak for the default.
No default can keep them together with promise 1. Everything on the machines that start is the same, bit for bit, after a plain blackout and after the restore above.
So they [must act alike](../../docs/internals/rejoin.md#a-blackout-beside-a-dead-node-without-anchors), and to serve is to lose messages of which only one copy has failed. The README says so.

## Attack

By an independent tester, at `57976e6`. Five machines were restored with their anchors, once in the default directory and once in `$CACHE_DIRECTORY`. No queue served without the missing node, and all 210 messages were there once it returned.
