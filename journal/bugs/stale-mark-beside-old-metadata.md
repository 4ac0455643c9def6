# Old metadata and a stale mark together vouched for an old copy of a queue, which then lost confirmed messages.

Status: fixed

## How it showed

The model of evidence found it once it was given two machines and a rewind in one scene. A disk stops on one machine, and runs on another, where it acknowledges messages.
It is then put back to before that run, on the first machine, which has not rebooted. The metadata goes back too, and forgets the run.

## Cause

A machine's mark shows only that the disk has all that it wrote *there*. The registration is what shows that it has not run elsewhere since. A mark was believed even if the registration was rewound.

Also, metadata that had lost all of a node's registrations had none to mark as rewound. That was seen by reading.

## Fix

A rewound registration leaves every queue's copy on the disk in doubt, whatever the mark says. Once the metadata may have lost entries, a missing registration counts as rewound too, unless the disk is new.

## Test

`TestOldMetadataAndAStaleMarkDoNotVouchForAnOldCopy`, in `internal/server/core`, and the scene `queue/a rewind and two machines` of the model of evidence.

## Cost

If a node's process is down while a majority of the metadata's voters reboots, or while the metadata is recovered, its copies ask when it starts, as after a power cut. They wait for a copy that has gone away meanwhile.

## Attack

By an independent tester, at `8c08065`. An old disk was put back beside its stale mark, with metadata recovered from a voter that had missed the later run. Six queues confirmed nothing until the current copy returned, and lost nothing.
