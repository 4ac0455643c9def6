# A power cut soon after a first start or a restore could take the data directory

Status: fixed

## How it showed

An independent check restored every node from a backup, as the runbook says, and cut the power 3 s after they had started. Every backlog was wrecked.
By reading, the name of a new data directory was not durable either. On ext4 any later sync commits it too.

## Cause

A node took the files that it found for durable, though `tar` syncs nothing. And it made its data directory with `os.MkdirAll`, before it called the function that would have made it durably.

## Fix

A start syncs every name on the way to the data directory, and all in it that has changed in the last five minutes. By then the system has written back the rest.

## Test

`TestAPowerCutJustAfterARestoreLosesNothing` and `TestEveryNameOnTheWayToADataDirectoryIsSynced`.

## Cost

A start looks at every file once, and syncs those that the last run wrote lately.

## Attack

An independent check found that the fix refused a relative `--data` below a directory that the user may not search. That is mended (`TestARelativeDataDirectoryNeedsNoWayFromTheRoot`).
To sync 10,000 clean files took 1.1 s. `test/power` passed 8 runs of 8 on busy cores, and left no mount, loop device or node behind when it was killed.
