# One node from a restore drill made every voter of the true cluster set its files aside.

Status: fixed

## How it showed

Found by an independent tester of [the fix for a second history](second-history-outlasts-its-disproof.md). Backups were started on other machines, and a new node joined them. That node later reached the true cluster, whose machines had rebooted since the backup.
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
We chose the one that is outside promise 1. That has [since been mended](two-histories-confirm-in-silence.md): both cases now wait for an operator.

With no reboot since the backup, the drill's node shows the true nodes a later run of their own disks. They then wait for an operator, as old disks do, and nothing is set aside. A cluster of one node still takes any unknown member for a proof.
Neither can be told from a real restore. [The runbook](../../docs/runbooks/back-up.md#restore-the-whole-cluster) now has a drill use another secret.

## Attack

By an independent tester, at `f25eda3`. On real processes, a drill's node left the true cluster unharmed after three reboots, and also when the true disks were put back (one run of each). With no reboot since the backup, true clusters of two and three nodes stopped serving and set nothing aside. After `proceed-without` the queue had its 100 messages in 7 runs of 8; in the other, of two nodes, the count was not answered within 8 s, and the cause was not found. A second history still ended if its machines had not rebooted, or only after the restore (3 of 3). **But the cost is wider than stated: one reboot after the later node has joined also hides a restore.** The false history went on confirming, with a converged status and no warning, in 4 runs of 4, and in two of them the true cluster confirmed to the same queue beside it. The earlier build ended it (2 of 2). And with `--trust-disks-never-roll-back`, a drill's node that reached the true voters one by one made the first set its files aside (3 of 3; without the flag 0 of 2; the earlier build did so too).

By an independent tester, at `37202d1`. On real processes a second history now ended although its machines had rebooted after the join, both with one later node and with the true cluster alive on three others. A drill's node made no true voter set its files aside after two reboots. A first mark disproved no true voter when each voter in turn was put back to before two nodes had joined, and the old disks of those two came back after one had been removed and the other replaced. Each ran once. A drill with `--trust-disks-never-roll-back` was not run again.

The first mark came between those two attacks. With `--trust-disks-never-roll-back`, a drill that kept the secret could still make a true voter set its files aside. That is [mended too](two-histories-confirm-in-silence.md).
