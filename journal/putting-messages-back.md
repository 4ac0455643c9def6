# Three ways to put a message back

## The problem

`restore`, `migrate`, `republish` and `move-back` each put a stored message into a queue. Each had its own losses, and issue 63 asked that they share one path.
They do not. This page was written afterwards, from the code and the entries that it links. We found no record that one path for all four was built or measured.

## What there is

| command | path | what it needs that the others lack |
|---|---|---|
| `restore` | A `Forward` with `FromBackup`, numbered like a dead letter (`broker/restore.go`) | To go on exactly where it stopped, by a receipt in the target. To keep a delay's progress and a dead letter's state. |
| `migrate`, `republish` | A publish over AMQP, with the header from `Header.AsMoved` (`broker/moved.go`) | To work when the target is another broker, or an older release. |
| `move-back` | A `Vet`, and then an atomic commit in the letter's queue (`broker/letters.go`) | To remove the letter and add it in one step, which a backup can follow. |

## Why none of them serves all

- **The publish.** [The design of `restore`](restore.md#options) turned it down, by reasoning: a publish in doubt is either lost or repeated, and its progress would be in a file on one machine.
  `move-back` did publish and then acknowledge, and [14 of 15 backups beside it lacked messages](bugs/backup-misses-a-move-back.md). It still does so before cluster version 3.
- **The forward.** It is no part of AMQP, and `migrate` is [an ordinary client of both brokers](migrate.md), so that the same code is the way back. It also needs a fixed number for each message. A backup has that, and a live queue at RabbitMQ does not.
  It does not acknowledge a client's delivery either, which `move-back` must.
- **The commit.** It is an entry in the source queue's log. A backup, a salvage file and RabbitMQ have no such log in the target's cluster.

## What they share

Two of the issue's three demands are decided in the target queue, once for all three paths.

| demand | where |
|---|---|
| Never dropped as a repeat | `queue/dedup.go` spares a command with `RefuseIfFull` or `IsRestored`, and dead letters. |
| Never pushing another out | `RefuseIfFull` has a full queue refuse the message, whatever its overflow. `move-back` asks that in its `Vet`, and the queue then [keeps the room](expected-results.md). |
| Never altered | Not shared. A restore sends the stored bytes, the movers add headers that the broker takes off, and `move-back` undoes a death. |

## The cost

A rule about a returned message must be written up to three times, and a fix for one path can miss another. `republish` [lacked the flag](bugs/republish-repeats-unflagged.md) that a restore always set.
The movers [gave old messages a new TTL](bugs/movers-give-old-messages-a-ttl.md), and needed an option of their own to stop that.

`republish` to a current Drover is the one case that could change paths, since its file is fixed, as a backup is. It would then need no `--skip`, but would keep the publish for other targets. That was not tried.
