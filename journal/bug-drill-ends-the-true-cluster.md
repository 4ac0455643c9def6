# One node from a restore drill made every voter of the true cluster set its files aside.

Status: fixed

## How it showed

Found by an independent tester of [the fix for a second history](bug-second-history-outlasts-its-disproof.md). Backups were started on other machines, and a new node joined them. That node later reached the true cluster, whose machines had rebooted since the backup.
All three true voters set their files aside, in every run. Before that fix it took exactly two reboots, and struck two of the three. Putting the true disks back after a mistaken restore did the same.

## Cause

A mark of a run that a disk had never had counted as proof that it had lost writes. But that shows only that two copies of the disk have run.

## Fix

A mark is a proof only if the disk had that very run, and never came as far in it.

An independent tester then found that any reboot between a snapshot and its restore erased the proof of a second history, since a member kept only its latest mark of each peer. It now also keeps the first that it took as a member, and shows both.

## Test

`core`: `TestAMemberOfAStartedBackupDisprovesNoTrueVoter` and `TestASecondHistoryIsDisprovedThoughItsMachinesRebootedBeforeTheyWereRestored`. In the tester's scenes with two and three reboots, and with the disks put back, nothing is set aside and the queue has its 100 messages. The second history of the earlier scene still ends.

## Cost

Each frame has 2 bytes more, or about 14 once its receiver has rebooted.

If machines reboot after their snapshot and before a node joins, as they do if the snapshot is taken while they are off, that node cannot disprove them once they are restored. It is turned away if it asks to join them, and says why.
If it has a true cluster to follow, both histories serve, and neither warns. The voters see exactly what the true ones see of a drill's node, so one case must lose.
We chose the one that is outside promise 1.

With no reboot since the backup, the drill's node shows the true nodes a later run of their own disks. They then wait for an operator, as old disks do, and nothing is set aside. A cluster of one node still takes any unknown member for a proof.
Neither can be told from a real restore. [The runbook](../docs/runbooks/back-up.md#restore-the-whole-cluster) now has a drill use another secret.
