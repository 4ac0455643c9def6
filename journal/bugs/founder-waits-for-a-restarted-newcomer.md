# A lone founder that reboots with one newcomer in its `--join` waits, unless that has run since it was refused

Status: open

## How it showed

It is what [an earlier fix](founder-waits-for-the-newcomer-it-refused.md) leaves. The founder serves nothing until a second newcomer answers, or an operator runs `drover proceed-without`.

## Cause

The same two disks would be seen if the founder's had been restored, and a member's volume were unmounted.

## What was tried

The founder could remember the newcomer's disk when it refuses it. That was turned down by reasoning: two machines of five that are restored to that moment would begin a second history.

## Test

`core`: `TestARebootedFounderGoesOnWithANewcomerThatHasRestartedToo`, which is expected to fail.
