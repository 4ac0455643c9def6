# A revocation was answered as done, without a word of the silent nodes that lacked it

Status: fixed

## How it showed

An independent review of the known issues counted it as a wrong answer: a deleted user goes on for about 15 s at a node that is cut off, and the operator read only "Deleted".

## Cause

The answer [does not wait for a few silent nodes](revocation-behind-a-cut.md), since a dead machine would fail every revocation. It knew their names, and dropped them.

## Fix

The answer names those nodes, and says until when they may serve. The commands print that as a warning, and the API sends it as `Drover-Warning`. It still neither waits nor fails for a dead node, and costs nothing.

The window itself stays. A node that is cut off cannot be told, and one that stopped at once would stop whenever the metadata does.

## Tests

`interop`: `TestARevocationNamesTheSilentNodeThatMayStillAdmitItsUser`.
