# Under the shipped systemd unit, a crash beside a dead node stopped every queue

Status: fixed

## How it showed

With one of three nodes dead, another was killed and started again. None of 50 queues served until an operator acted.
The link was made by hand, as systemd makes it; systemd itself was not run.

## Cause

For a `DynamicUser`, systemd makes `/run/drover` a symbolic link. Drover judged the link's own mode, which lets everybody write, and so kept no mark.
Every crash then counted as a power cut.

## Fix

A link that root or the node's own user made is followed, and the directory behind it is judged. Anchors get the same treatment.

## Test

`TestMarksAreKeptBehindALinkSuchAsSystemdMakes`.

## Cost

None.

## Attack

An independent check reran the scenes that first showed this, on real processes, and they passed. It saw the test fail without the fix.
