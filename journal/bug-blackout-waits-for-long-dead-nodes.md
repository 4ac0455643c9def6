# After a blackout, a queue waits for a node that had died long before, although two of its three copies are back.

Status: open

## How it showed

An independent check recovered the metadata of nine nodes, four of which were dead, and cut the power 30 s after they had died. All five others returned on their own disks.
27 of 31 queues then confirmed and delivered nothing, and status asked for the dead nodes or for `proceed-without`. At a0cb991 they had gone on. No message is known to be lost.
That breaks P31 and P94 of [the list of promises](../test/promises/PROMISES.md).

No recovery is needed. One dead node that has not been replaced yet is enough, and it need not be a voter of the metadata.

## Cause

[Another bug's fix](bug-old-metadata-vouches.md) marks all registrations as rewound whenever the metadata rejoins without a sound answer, as it does after every blackout.
That also drops their suspensions, which are the evidence that a disk has forgotten no promise to a node that was already down.

The guarantees now list this wait. Before that fix they listed it only for a node that was not yet down about 2 s before the power cut, so the promise was made weaker.

## Fix

None yet, and none was tried. An operator ends the wait with `drover proceed-without`, which loses nothing if no disk went back.

The other fix must stay, since its bug lost confirmed messages. With its rule taken out, the test below passes on 12 of 12 seeds, and `TestOldMetadataDoesNotVouchForAnOldCopy` fails on all 12.

What is left to try is to begin no stage when every voter of the metadata has answered and none is known to be old. In the other bug all three voters answered too, so that alone is not enough:
the rule would have to tell a power cut from a majority of old disks. If that cannot be done, it should be shown, as for [the wait that cannot be avoided](../docs/internals/rejoin.md#the-wait-that-cannot-be-avoided).

## Test

`core`: `TestAQueueResumesAfterABlackoutBesideANodeThatWasLongDead`, which is expected to fail. On real processes, the act `metadata-recovery` of the promise check.

## Cost

None.
