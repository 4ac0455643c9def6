# On disks that were 98% full the metadata stayed on one voter, and status said that all was well.

Status: fixed

## How it showed

Three nodes had 5 GB free of 250. When the first died, nothing could be declared.

## Cause

Every move keeps 2% of its target's disk free, and that held for the metadata too, which is small. Nothing compared the number of voters with the size of the cluster.

## Fix

Any node that is not past its disk alarm can take a voter. The warning `metadata_voters_few` is raised whenever the voters are too few and are not growing.

## Test

`TestTheMetadataGrowsOntoLargeDisksWithLittleFree` and `TestStatusWarnsWhileTheMetadataHasTooFewVoters`.

## Cost

None.

## Attack

An independent check started three real nodes with 5 GB free of 252. All three became voters, and the cluster survived the death of the first.
