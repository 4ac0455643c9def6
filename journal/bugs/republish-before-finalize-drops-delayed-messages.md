# Before the finalization, de-duplication dropped republished delayed messages

Status: fixed

## How it showed

An independent check of upgrades and backups republished ten at cluster version 3. The command reported them published, and none arrived.

## Cause

[Their fix](republished-delayed-messages-dropped-as-repeats.md) needs cluster version 4, and nothing asked for that.

## Fix

Until then a node refuses such a message if it has an ID. The command refuses it for a node of v0.4.0.

## Test

`broker`: `TestNothingIsPutBackThatVersionThreeCouldDrop`.

## Cost

Before the finalization, one more search of the headers for each publish.
