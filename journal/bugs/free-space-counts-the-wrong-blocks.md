# Free space was 256 times too large on virtiofs

Status: fixed

## How it showed

An independent check of outside services saw a node report 10,240 MiB free where 40 were, so that `disk_full` stayed off.

## Cause

The counts of `statfs` are in units of `f_frsize`, and Drover multiplied by `f_bsize`. Most file systems make the two equal.

## Fix

It multiplies by `f_frsize`.

## Test

`disk`: `TestSpaceIsCountedInFragments`.

## Cost

None.
