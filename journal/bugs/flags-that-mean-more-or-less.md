# An empty `--rack` selected more nodes, and a repeated `--arguments` dropped the first

Status: fixed

## How it showed

An independent check of operators' tools named both as leads. `roll --rack "$UNSET"` restarted every node. By reading, `drain --zone a --rack ""` retired the whole zone.

## Cause

The library reads an empty list flag as no items, which is also how no selection looks. Only flags that name a target were refused when repeated.

## Fix

An empty rack or zone is an error, and so is a second value for a flag that takes JSON.

## Test

`cli`: `TestNothingThatWasAskedForIsSilentlyLeftOut`.

## Cost

None.
