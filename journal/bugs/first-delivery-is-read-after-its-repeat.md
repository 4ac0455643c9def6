# An unflagged delivery can be read after its flagged repeat

Status: open

## How it showed

A delivery lies in the network or in a client's buffer when its node is given up. Another consumer reads the repeat, flagged. The first client then reads the original, unflagged.

## Cause

Bytes that have left cannot be changed. [Those that have not left](kernel-sends-after-a-repeat.md) are held back.

## Fix

None known, short of flagging every delivery, or of never repeating one whose client has not answered.

## An attempt to refute that

Somebody who did not write this tried the following, by reasoning.

| idea | result |
|---|---|
| Hold the frame's last byte back until the client has acknowledged the rest | That byte can be delayed as the whole was, and so can the last of any exchange |
| Repeat only after the client's `close-ok`, which follows the delivery | It mends the test's scene. But a consumer timeout exists for the client that never answers, and so does a fence |
| Reset the connection first | The reset travels behind the delivery, and a library hands on what it has already read |
| Let the first delivery carry a deadline | No library would look at it |

**The claim stands.** A client that is dead and one that will read late look the same for any finite time, and the message must be repeated for the first. Only a flag on every delivery avoids the order, and then the flag says nothing.

## Tests

`interop.TestNoUnflaggedDeliveryIsReadAfterItsRepeat`.
