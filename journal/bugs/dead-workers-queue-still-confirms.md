# A dead worker's auto-delete queue still confirms some messages, and ends with them

Status: fixed

## How it showed

An independent review staged, in simulated time, what [an earlier fix](dead-workers-queue-swallows-its-share.md) left.

- Jobs that are sent just after the worker's node fails are confirmed, although another worker's queue is bound too.
- A mandatory message with no other route is confirmed a minute after the failure, and is not returned.

Both go with the queue.

## Cause

The queue is marked as unattended only about 10 s after the failure. Even then it takes what has nowhere else to go, since its consumer may only be paused, and [must miss nothing](pause-deletes-queue.md).

## Fix

Routing marks a message with `KeepIfStranded` if, but for this queue, it would have gone elsewhere or been returned. The queue keeps that as one bit of the message.
When it ends because its consumer left *late*, by auto-delete or `x-expires`, it first sheds its messages as a length limit would. The marked ones become letters for the quarantine, and the rest are dropped.
Meanwhile it stays unattended, and [in the end](dead-workers-queue-lingers.md) answers marked messages as a deleted queue would, so that it ends under any load. A declare or a consumer stops that.

| design | why not |
|---|---|
| Nack them | Nacks of hashed messages [caused losses](undecided-routes-lose-messages.md). |
| Keep all that the queue holds | Every dead subscriber would leave minutes of broadcasts, and every dead client its replies. |
| Route them again | Old jobs would come after newer ones with their key. |

Only the first was built.

At first, being mandatory did not mark a message in a vhost with `max-stored-bytes`, lest the quarantine block that vhost. Now stranded messages [do not count for the limit](dead-subscriber-blocks-its-vhost-again.md), and all are kept.

## Test

`core`: those in `unattended_loss_test.go`. `queue`: those in `stranded_test.go`.

Three real nodes took hashed jobs, mandatory messages, replies and broadcasts while a worker's node was killed. The quarantine got no reply and no broadcast.

| confirmed jobs and mandatory messages that were lost | before | now |
|---|---|---|
| the node stays dead | 1,717 of 3,622 | 0 of 3,584 |
| it restarts after 3 s | 214 of 2,784 | 0 of 2,737 |

## Cost

The jobs wait for an operator, with the warning `quarantine`. They may include some that the worker had finished, whose acks were lost with its node.
A mandatory reply to a client whose node has died is kept too. So is any dead letter that a new leader had to send to such a queue again.
A marked publish takes 4 more bytes in the log. An ordinal has 46 bits, in place of 47.
A restore from a backup, or a move to another queue, does not carry the mark.
