# After a recovery or a waiver, a node whose disk had once been replaced could never be removed.

Status: fixed

## How it showed

Found by seed 82008080 of `Upgrade`. `remove` said for ever that a drained node was running and had not reported. It was a regression of [another fix](recover-overlooks-a-retired-node.md).

## Cause

That fix asked whether each of the node's disks was alive, and a peer that nobody watches counts as alive.

## Fix

A disk that the metadata has as down counts as running only if it has just been heard.

## Test

`core`: `TestANodeWhoseEarlierDiskIsLongDeadCanBeRemovedAfterARecovery`. The seed is among those that once failed. No independent tester has attacked this fix.

## Cost

None.
