# A sync counts only if its file still has its name

**Problem.** Writes and syncs of a deleted file go on succeeding. At `70adfd9`, the simulator's SickDisks seeds 4004030 and 4006554 deleted the log's next segment
before it was used. The copy then acknowledged entries that no restart would have found. A test written for the whole kind showed the same for the segment in use,
for a file that is replaced, for a replaced spare, and for a cold file that is deleted while it is written.

| option | |
|---|---|
| Open the next segment by name when the log moves into it | Not built. It misses a file that is deleted a moment later. |
| Look at the open file's link count | Not built. It misses a file that was moved away, or that has a second link. |
| Compare the open file with the named one after each sync, by `stat` | A 4 KiB write and its sync went from 112 to 125 µs up to 156 to 188 µs, although the check alone took 3 µs. |
| **The same by `statx`, asking only for the inode** | The check takes 2.5 µs. The write and sync took 114 to 120 µs with it and 136 to 148 µs without, so the cost is lost in the noise. |

Those are ranges of three or four runs of `go test ./internal/base/disk -run - -bench Sync`, on a virtual machine that was busy with other work.

A failed check is a failed write. The log already answered those by copying the segment from the open file to a new one, so nothing is lost and no mechanism was added.
Both seeds pass at `70adfd9` with this change.

**Wrong guess.** We took the cost of the check to be the time of its system calls. But recent kernels give a file a fine-grained timestamp on the first write after
somebody has read its timestamps, and we believe that this is what slowed the sync. We did not trace it further than the two rows above.

A file that is no longer written to can still be deleted unnoticed. That is damage after the fact, like rot, and the scrub finds it.
