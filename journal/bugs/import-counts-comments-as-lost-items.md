# An import counted comments as lost items.

Status: fixed

## How it showed

Found by an independent check against other systems' public bugs. A file with a `description` on each item exited with 3, and its policies were left out.

## Cause

Every unknown key was a loss.

## Fix

[Keys that look like comments get one note.](../keys-without-effect.md#keys-of-a-request)

## Test

`rabbit`: `TestCommentsAreNoLostItems`.

## Cost

None.
