# A limit that is set during a backup stops its restore

Status: fixed

## How it showed

An independent check of restores set a length limit of a million while a backup ran. The restore left all 100 messages in the backup, and exited with 1. v0.4.0 restores them.

## Cause

[A restore refuses a queue that kept more than its definitions say.](restore-brings-back-a-lifted-expiry.md) A queue that was read before a policy changed looks the same.

## Fix

The refusal now needs a sign of a recovery. A queue that keeps looser settings takes them at a revision of a later era, which its snapshot shows, also in a backup of v0.4.0.
A newer backup also has the catalog's word, which covers a queue that has yet to hear of the recovery.

Where there is such a sign, and a capture keeps more than the definitions say, the backup makes one more pass. So the queue's new settings are captured.
That cannot help a backup that v0.4.0 made of a recovered cluster: the restore cannot tell, and keeps the messages in the backup.

## Test

`backup`: `TestAHarmlessLimitThatIsSetDuringABackupDoesNotStopItsRestore` and `TestALiftedLimitStaysLiftedIfTheQueueHadNotHeardOfTheRecovery`.

## Cost

One more pass for each backup of a cluster that has a loosened queue.
