# A restore under a hold

## The problem

An independent check found a dozen ways in which a restore exits with 0 and lacks, repeats or reorders messages. Earlier checks had each found one, and each had got a rule of its own.
They have three causes. A restore filled a live system, it sent stored messages as new ones, and it kept its progress only in the queues that it filled.

## Who holds the queues

| option | verdict |
|---|---|
| Fill the queues in a better order | That was the old design. A retry loop has no such order, and an expiry runs from the declaration. |
| The leaders, in memory, as for a backup | Not built. An election would end the hold, and TTLs run in the state machine. |
| A command to each queue | Not built. A queue could expire between its declaration and that command, and the status would have to ask every queue. |
| The whole vhost, as for an import | Not built. To restore one purged queue would stop the timers of all the others. |
| **A setting of each queue, which a record in the metadata owns** | Chosen. Settings already reach every copy through its log, and a new queue can have it from its first entry. |

The setting stops only timers and dead letters. Clients are served, because a full queue may need a consumer before it can take the rest. The results of commits flow too, or live workers would stand still for the whole restore.
So the command sends restored results last.

To only put expiry off would drop, at the release, every message whose TTL is shorter than the restore. Deadlines are in cold pages and cannot be rewritten. So TTLs have a clock of their own, which is the queue's time less the time for which it was still.

## Delays

The first plan was to send the time at which each delay ends. But messages of one delay keep their order only because they pass through the same lines, and what is left of their delays differs.
After a long hold, each line gives up its overdue messages as its pages happen to be loaded. So a message goes back into the line that it was in, as if its queue had only been stopped.
That fails if the line has newer messages, since it would wait behind them for up to that line's whole wait. Only then does it take the way of what is left.

## A missing route

| option | verdict |
|---|---|
| `--queue` also restores the route, and its queues' messages | Not built. With one dead-letter exchange for a whole vhost, the urgent queue would bring hundreds of others, and some were deleted on purpose. |
| Restored letters wait for ever if they have no route | Not built. The first cluster drops some by design, and a route that has lost one of two queues would not be noticed. |
| **Compare with the backup's definitions, and keep the queue still** | Chosen. It needs nothing new in the queue. |

## The record

Receipts still say how many messages a queue has taken, since only they change together with its messages. The record has what they cannot say.
A queue that is gone is filled again if somebody deleted it, and not if it expired, since it has then passed its messages on. The metadata can tell those apart, because a delete announces its seal.

`--again` used to start over only with the queues that had all of a backup. After an interruption and a purge it went on in the middle. It now starts over with every queue that an unfinished `--again` has not begun on.

## What a second check changed

The first version held every queue if one was unfinished, and counted every binding of a topic exchange. We had guessed that holding too much was harmless, but a held retry queue is an outage.
See [the full queue](bugs/one-full-queue-freezes-a-restored-cluster.md) and [the subscriber](bugs/restore-stops-a-live-retry-queue.md).

| option for a full queue that drops its head | verdict |
|---|---|
| Stop at the limit | The first version. No repeat could finish without a consumer. |
| Suspend the limit while the queue is still | Not built. The release would drop the very messages that consumers had held. |
| **Spare the excess until the next publish** | Chosen. It is one number in the queue's state. The first cluster would have dropped as many once its consumers had gone. |
