# A disk that had caught up long ago was still called old

Status: fixed

## How it showed

An independent check returned a node on an old disk, let it catch up, and later cut all power while one voter stayed away. Status and `proceed-without --dry-run` said that this disk was "known to be old or damaged".
That warned the operator off the step that ends the outage. It happened in five runs of five on a node or cell that does not vote in the metadata, and never on one that does.

## Cause

Every start in doubt casts that doubt on the metadata's replica, in case the disk has lost one. Only a replica that catches up ends it, so on other nodes it stayed for good. The evidence took the gravest of all doubts.

## Fix

The evidence counts that doubt only on a voter. The doubt itself stays, since safety rests on it.

## Test

`core`: `TestTheEvidenceAfterABlackoutBesideADeadNode`, with "a disk that was put back, and has caught up since". It fails without the fix.
