# An error's new words made the metadata's copies differ in a mixed cluster

Status: fixed

## How it showed

An independent check of the operator's tools declared a stream beside nodes of v0.6.0 and v0.7.0. The hashes of their copies then differed. No harm was seen.

## Cause

The metadata stores the outcomes of recent commands, and the words had changed without a version. No test compared the metadata of two releases.

## Fix

Those two releases no longer meet. For the kind: v0.7.0 has recorded what it makes of 10,000 random commands, with a digest of its snapshot after each, and this tree must do the same under version 6. Other words for a stream fail that test.

## Test

`meta`: `TestRandomCommandsHaveTheOutcomesThatThePreviousReleaseGaveThem`.

## Cost

Each release must record again. The commands of MQTT and of the controller are not among them.
