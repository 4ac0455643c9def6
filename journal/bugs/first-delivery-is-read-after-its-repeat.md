# An unflagged delivery can be read after its flagged repeat

Status: open

## How it showed

A delivery lies in the network or in a client's buffer when its node is given up. Another consumer reads the repeat, flagged. The first client then reads the original, unflagged.

## Cause

Bytes that have left cannot be changed. [Those that have not left](kernel-sends-after-a-repeat.md) are held back.

## Fix

None known, short of flagging every delivery, or of never repeating one whose client has not answered.

## Tests

`interop.TestNoUnflaggedDeliveryIsReadAfterItsRepeat`.
