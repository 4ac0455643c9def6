# Evidence for an operator

`drover recover` and `drover proceed-without` can lose data. This entry says when Drover names them, and what it shows beside them.

## When to advise

The log, the warnings and the remedies in status each named those commands as soon as anything waited. [One such wait ended by itself](bugs/log-advises-a-needless-risk.md).

| option | why not |
|---|---|
| A fixed delay | A dense node needs minutes, and a small cluster's operator should not wait as long. |
| Advise unless the count of waiting copies has just fallen | One queue that keeps losing its leader would hold the advice back for ever. |
| **Advise once the count has reached no new height, and no new low since, for 5 s** | chosen: `health.Progress` |

A node counts its waiting copies, and the metadata's leader counts the queues in trouble. Three cases have a better answer than time:

- A copy whose peers have all erased theirs gets no advice from its node while the metadata has a leader. That leader knows whether the queue is blocked, and status advises then.
- `no_metadata` names `recover --metadata` only if the node does not hear most of the voters.
- A wait of the metadata itself is advised at once, since nothing makes progress without it.

The 5 s are a guess. A node that takes longer to boot after a blackout is advised against meanwhile, with "start it" first. Nothing in the cluster can tell it from a dead one.

## The wait after a blackout beside a dead node

An independent study put one disk back before such a blackout, on seven nodes, with the protection turned off. The peers' marks exposed a disk that was 1.2 s old or more in 9 of 9 runs, and one of 0.5 s in 2 of 3.
They missed one of 0.2 s, one of 5 s that only the dead node had heard, and a restore of all machines to one moment. It proposed a waiver that the cluster gives itself, on three conditions.

That waiver could lose a confirmed message, so it is not taken. The operator is shown its conditions instead (`registrar/disks.go`):

| condition | how |
|---|---|
| The disk reaches the marks of machines in two other racks | Each frame shows its receiver the mark that the sender has stored. The node now remembers the last one of its previous run. |
| It ended within 2 s of those marks | A mark is a position, so the disk also stores when it reached its last eight, one for each second in which it was written. |
| It is the same device | The same stamps hold a hash of the log directory's inode and birth time, and of the serial numbers of the disks beneath it. |

A count of writes would have needed no stamps, but it says nothing to a person, and the time of the last write also exposes a restore of all machines. The stamps cost a small write for each second in which the log is written anyway.

Without a serial number, or on a file system other than ext4 and XFS, the device counts as unknown, and the evidence does not speak for the disk. We chose that over "same", since a volume that is made from a snapshot keeps its inodes.
A snapshot that is merged in place under LVM, and files that are restored into the same directory, keep the hash. Only the marks expose those.

Status merges the warnings of all nodes into one message. So a node that advises the command asks the others every 10 s, and puts one sentence about all disks in its own.
