# A power cut just after `init` left a new cluster waiting for an operator

Status: fixed

## How it showed

Three nodes lost power when two had joined and the third had not. The founder waited for the third node's address, and that node could not join until the wait had ended.
And if only the founder lost power, before its bootstrap was synced, every later `init` said that there was a cluster already, though there was none.

## Cause

A node that has never joined may be a member that has lost its disk, so [one such answer](rebooted-founder-cannot-grow.md) showed nothing.
In the second case, the founder had named the cluster in its frames before that sync.

## Fix

The founder stores which disk pledged at each address in its `--join`. That very disk's word that it has never joined now counts, provided that some other node has joined, since that node must answer too.
To be wrong, both disks would have to be restored from backups, and the other node be ignorant of all since. A cluster of two still waits.

The founder names its cluster only once the bootstrap is synced.

## Test

`TestAPowerCutBeforeTheLastSeedHasJoinedNeedsNoOperator` and `TestInitCanBeRepeatedIfAPowerCutTookTheFirstBack`.

## Cost

The founder's log has one more value.

## Attack

An independent check cut the power of 24 new clusters, and all formed. No test guarded the condition that another node has joined, so it added `TestASupporterThatGoesBackWithItsFounderDoesNotEndTheWait`, which fails without it.
