# A blackout and one damaged file made a node a new one, and the cluster waited for its old disk.

Status: fixed

## How it showed

Found by an independent check that cuts the power of three real nodes under load, and damages a few files of one of them each time. In 8 of 22 runs that node set all its files aside, with
"the records that say whose it is are lost". The other two had lost power too, so they waited for its old disk, and no queue served. Status said so, and named `drover proceed-without`. Nothing was erased.
But every message had two sound copies, and for that case we promise that no operator is needed.

## Cause

The node's identity was one record of the log. A busy log copies it to its head every four segments or so, and frees the old segment at once. The head's catalog is synced only up to 10 s later.
After a power cut in that time the identity was in one file, and damage to that file took it.

A second fault lay behind the first. A disk that had kept its identity, but had lost the record of its runs in the same way, took its next run for its first.
A new disk has forgotten nothing, so a copy that had been lost whole, with its votes, would have been made again without any doubt. That was found by reading, and shown only in a unit test.

## Fix

The log states the identity again at the start of each segment. Those records are not live, so they keep no segment from being freed. The node then starts as an old disk, and catches up.
A log that has lost records never counts as new.

A node still returns as an empty one if no statement is left. That takes damage to the start of every segment, which may be a single one on a quiet node, and the loss of the catalogs' copies as well.
On a disk that was low on room, [one file could still be enough](lone-segment-costs-the-identity.md).

## Test

`TestABlackoutThatCostsOneNodeTheSegmentWithItsIdentityNeedsNoOperator` in `internal/server/core`, and `TestADiskWhoseRecordWasInAHoleIsNotNew` in `internal/base/trust`. Both fail at `58260c3`.

| real nodes | `58260c3` | `37202d1` | with the fix |
|---|---|---|---|
| runs with random damage that failed | 1 of 23 | 8 of 22 | 0 of 28 |
| runs that failed when a segment with the identity was deleted at each of that node's cuts | 2 of 4 | not run | 0 of 4 |

The difference between the first two builds is not explained. Their runs were not made under the same load, and the code that copies records and syncs catalogs is the same in both.

## Cost

About 50 bytes in each segment. The format is unchanged.

## Attack

By an independent tester, at `86b0d54`. At `86b0d54`, the finder's scene passed twice on real nodes, with 29 and 24 power cuts. After a kill and a simulated reboot of three nodes, one lost its first segment with its catalog, or a middle one, or all of the first but the statement from before it had joined. Each time it kept its identity, the cluster converged within 2 s of the last node's start, and every count was right. With the first segment lost, the older build set its files aside and waited. `drover init` at the damaged node changed nothing, so the stale statement did not win. On five nodes, a queue with one stale copy and one on the damaged node waited for the third, also with trusted disks, without the anchor, and after a second restart, and then had every message. With trusted disks and no damage it served at once. New nodes that were each killed six times while starting founded a cluster in about 3 s, and a fourth joined, in three runs of three. A build without the change to what counts as new waited too, so the second fault is still shown only by its unit test.
