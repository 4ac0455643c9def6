# Online backup

## The problem

An independent evaluation would not take Drover into production, partly because messages could be backed up only with every node stopped. The goal was a backup of a live cluster that is consistent for each queue,
incremental, and survives a drain and a kill. 5 GB should take at most twice as long as a raw copy, at twice the steady p99.

## What to copy

| option | verdict |
|---|---|
| Consume and requeue, as `migrate` reads | Not built. It flags every message, cannot see unacknowledged or delayed ones, and is never incremental. |
| List the messages on the leader, and store salvage's JSON lines | Not built. Pages have to be walked one after the other, and each new state of a message would be a way to lose it silently at backup time. |
| Make the backup a learner | Not built. It is a change of members for every queue, and a slow bucket would hold back a drain. |
| **Store the snapshot, and the entries and blocks that it refers to** | Chosen. That is all that a new copy gets, so it is whole by construction. A mistake in reading it can be mended after the backup was made. |

The price is that the snapshot and page formats are now also a backup's formats. Every release has to read those anyway.

## No pins

The first plan was to keep a snapshot's data alive until it had been read. That holds disk room for a client that may have died, needs a change to checkpoints, and does not survive a move.
Instead a read may fail, and the command takes a new snapshot. Addresses never change their meaning, so only the difference is read. One mechanism thus covers spills, elections, moves, an interrupted backup and an incremental one.

One case breaks the rule about addresses without a trace: a cluster that is put back from copies of all its disks. It keeps its ID, its groups and its terms. So a changed queue's newest reused chunk of each range is read again and compared.

## Letters between queues

Consistent queues are not enough. With the check for passed-on messages taken out, 8 of 10 seeds of the simulator's storm lose a message from a backup that calls itself complete.

| option | verdict |
|---|---|
| Capture sources before targets | A retry loop has no such order. |
| Capture twice, and keep both | It makes the loss rarer, and no more. |
| Pause a vhost's letters through the metadata | A command that dies would leave them paused. |
| Keep letters in their source after they are passed on | It would delay nothing. It was not built, since it needs a further cursor in the plan of dead letters. Try this if the hold is ever felt. |
| **Compare each queue's count of departures, and hold letters briefly only if that fails** | Chosen. Safety rests on replicated counts, and the hold is only for progress. |

A queue that was deleted between its hold and its capture was at first taken to have passed nothing on. That [could lose a letter](bugs/backup-trusts-a-lost-hold.md).

New queues were at first looked for after a pass, to keep the hold short. But a short-lived delay queue could be declared, pass an old letter on and expire between two listings.
So the listing is now between the marks and the captures, and letters wait for it.

Atomic commits wait too, since their results leave as letters do. So a listing under a hold now leaves out the queues that existed when the previous one began. Groups are numbered in order, so that is one comparison.
With 40,000 queues on three loaded cores, these were the slowest commits of a worker during each backup, in seconds. The two versions ran in turn, with three backups on each new cluster.

| listing under the hold | first cluster | second cluster |
|---|---|---|
| all queues | 1.35, 0.91, 1.31 | 1.25, 1.15, 1.49 |
| only the newer ones | 0.31, 0.10, 0.33 | 0.41, 0.14, 0.14 |

## Figures

Three nodes, the load and the command shared a quiet 32-core machine (`compare/backup.sh 5000 10000`). Each cell is seconds, and then the confirm p99 in ms.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| steady | 6.94 | 5.66 | 6.75 |
| raw copy to memory | 2.94; 8.51 | 2.82; 7.33 | 2.91; 7.36 |
| backup to memory, through one node | 6.00; 10.6 | 6.21; 9.98 | 6.45; 10.1 |
| the same, asking each leader's own node | 4.29; 11.4 | 4.46; 11.3 | 4.32; 10.8 |
| the same, with 3 reads at once in place of 8 | 9.42; 8.10 | 9.84; 8.57 | 10.1; 8.77 |
| raw copy to the nodes' disk | 10.1; 1,163 | 2.80; 245 | 2.79; 500 |
| backup to the nodes' disk, through one node | 6.58; 35.6 | 5.96; 20.7 | 5.89; 15.0 |

The roofline is the raw copy, 1.7 GB/s. A backup is bound by its window instead: 8 reads of 512 KiB at 3.6 ms each, or 5.2 ms through another node. Asking the leader's own node gains 1.4 times by itself.
A wider window would be faster, but 8 already uses up the allowance for the p99, so it stays. Nothing paces a backup by what clients feel, as moves are paced. There is only `--max-rate`.

A profile had shown the coding of answers on the loop, at 0.2 of the 0.5 s that a leader's loop was busy. They are now coded off it. On three overloaded cores, that and a shortcut for the asked node's own queues
together changed the speed by less than the noise (107 to 130 MB/s before, 119 to 134 after). Their gain in p99 was not measured by itself.

With 100,000 queues, of which 2,000 had a message, on three overloaded cores: 5.8 and 5.2 s, at 1 s of CPU on each node and 5 or 6 s on the one that listed and exported them.
With dead letters in flow it took about 14 s, and a message's 20 ms TTL took at most 0.21 s to arrive, against 0.13 s just before.

## The rest

- **The S3 client.** A trial program was 9.0 MB with the AWS SDK's S3 package (11 modules from two repositories) and 8.3 MB with minio-go (19 modules from many). We took the first, without its `config` package.
  So the binary has no chain of credentials, and no default endpoint. The cost is that a machine's role cannot be used.
- **Encryption** is off by default, since a lost key loses every backup. The runbook turns it on. Summaries stay readable, so `list` and `prune` need no key.
- **`--full` and `--verify`** are off because each costs the whole size of a backup, where an incremental one took 0.3 s.
- **Pruning** counts by cluster. Otherwise a schedule that goes on after a disaster would replace the good backups with those of an empty cluster. `--dry-run` shows what it would do.

## Wrong guesses

- A restore first looked its queue up by name. A delayed exchange's queue is hidden from lookups, which the test with a real bucket showed.
- 12 of the first 200 fresh seeds failed with an unflagged repeat. Four were traced, and all four were the new workload's error: a rejection that had waited for a connection came after the consumer had started,
  and a dead letter is a new message. The consumer now starts after the last rejection.
  That workload was committed after all, as `c2d8dc77`. There, 13 of the seeds 0 to 199 and 1000 to 1199 fail in this way, and all 13 have since been traced.
  In each, the consumer gets the message and gives it back, a late rejection takes it, and only then does it come unflagged. The numbers of the first twelve seeds were not recorded.
- Names were taken to survive an export. See [the bug](bugs/export-mangles-a-binary-name.md).

## A seed that failed

Of seeds 1000 to 1299 and 5000 to 5099 of `TestBackups`, only 1239 fails, at `bbe5e413`. Its backups and restores are right. At its end the queue of about 54,000 restored messages is deleted,
and one node still has about 2,700 of that queue's cold files when the simulator's 30 s for them are over. With five more minutes they are gone, so this is slow unlinking and no leak. The limit is unchanged.

It was traced later. A job of the cold store took no further file once it had one file's worth of dead bytes, and the simulator's files are tiny. `440845cb` changed that. The seed still fails at `bbe5e413`.
It passes there if that one change is switched on just before the queue is deleted, so that the story is the same until then.

## An independent check

It ran on three real nodes and a directory, and found [an expired queue](bugs/backup-lacks-an-expired-queue.md) and [a dropped result](bugs/restore-drops-a-result.md). These held:

- 8,369 messages in 25 queues, with paused retries, blocked keys, partly returned runs, priorities, repeated IDs, full queues, a body of 15 MiB and odd names. A restore into a new cluster was killed, and then two ran at once beside consumers.
  Each message came once and flagged, and each key in order. Both restores counted the same messages as their own.
- Results in a source's outbox reached their targets in a new cluster. The guess that its groups could have the old cluster's numbers was wrong, since numbers start at random.
- With the summary, the index or the pack flipped, halved, emptied or missing, no verify or restore exited with 0.
- A TTL stood still in the backup, and ran on after the restore. A backup whose token expired ended as `unfinished`.

A prune counts a running backup as outdated once enough newer ones are complete, since it cannot tell it from an interrupted one. The guess that the backup's last check would then fail it [was wrong](bugs/prune-damages-a-complete-backup.md).
A second check showed that, and mended [a letter that is moved back](bugs/backup-misses-a-move-back.md).

The second check also read two of the first one's changes to tests. `TestAJobOnRealTimeHasItsCoresToItself` keeps its five rounds unchanged, and adds five with the overlap.
`TestAStoppedVoterWaitsForItsDeadWitnessAndSaysWhatAWaiverRisks` only gains a consumer at its end, as its neighbours have. Neither is weaker.

## Prunes beside backups, checked independently

Two loops of backups and two of `prune --keep 1` shared a directory for 12 s, on three real nodes. Each second they stopped, `verify` passed, and no backup was listed as damaged.
But 99 of 221 backups failed. A prune deletes a running backup once a later one is complete, or if it has only its lease so far. Five of those failed with a raw `renameat` error, and the rest said why.
