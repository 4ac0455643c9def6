# A limit that is set during a backup stops its restore

Status: open

## How it showed

An independent check of restores set a length limit of a million while a backup ran. The restore left all 100 messages in the backup, and exited with 1. v0.4.0 restores them.

## Cause

[A restore refuses a queue that kept more than its definitions say.](restore-brings-back-a-lifted-expiry.md) A queue that was read before a policy changed looks the same.

## Fix

None was attempted. The refusal now names this cause too, and `--accept-loss` goes on.
A backup could record whether the metadata has ever been recovered. Those of v0.4.0 do not, so they would have to be refused as now.

## Test

`backup`: `TestAHarmlessLimitThatIsSetDuringABackupDoesNotStopItsRestore`, which is expected to fail.
