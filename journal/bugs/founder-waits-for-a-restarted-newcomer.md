# A lone founder that reboots with one newcomer in its `--join` waits, unless that has run since it was refused

Status: open

## How it showed

It is what [an earlier fix](founder-waits-for-the-newcomer-it-refused.md) leaves. The founder serves nothing until a second newcomer answers, or an operator runs `drover proceed-without`.

## Cause

The same two disks would be seen if the founder's had been restored, and a member's volume were unmounted.

## What was tried

On the branch `founder-waits-for-a-restarted-newcomer`, the newcomer stores which run of the founder refused it, and which it heard next. That ends the wait, and the older tests of founders pass.
But two machines of five that are restored to that moment then serve by themselves, without a queue that had a confirmed message. `TestAFounderAndItsNewcomerFromBackupsBeginNoSecondHistory` shows it, and now guards against such a cure.

Both scenes start from the same two disks. So no rule that reads only those disks can pass both tests.

## Test

`core`: `TestARebootedFounderGoesOnWithANewcomerThatHasRestartedToo`, which is expected to fail.
