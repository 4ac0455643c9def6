# Any user could make the metadata too large to move, or to read back

Status: fixed

## How it showed

After 136,000 exchanges with 4 KB of arguments each, a drain of the metadata's voter never ended. At 2 GiB the log would have panicked. Separately, a snapshot with a map of over 131,072 pairs could not be decoded, so no voter that had written it could start.

## Cause

Only a quarter of the leader's memory bounded the catalog, while a snapshot travels in one frame of at most 512 MiB. The decoder had its default limit for maps.

## Fix

The catalog also counts what it takes in a snapshot, and refuses to grow beyond 256 MiB, or 320 for a vhost with less than its share. A policy that is replaced by a larger one counts as growth. The decoder takes any map.

## Test

`TestACatalogStopsGrowingBeforeItIsTooLargeToSend`, `TestTheCatalogsWeightBoundsItsSnapshot` and `TestASnapshotWithALargeMapCanBeRead`.

## Cost

A cluster holds at most about 500,000 queues, or 2 million bindings, whatever its memory. Users and their permissions are not counted, since only an administrator can add them.

## Attack

An independent check reran the scene, which took 64,776 exchanges of 4 KB and then moved the metadata. The test of a large map fails without its fix.
By reading, a vhost that fills the catalog stops the declares of those that have more than an equal share, as the bound on memory already did. That is [fixed](full-catalog-stops-other-vhosts.md).
