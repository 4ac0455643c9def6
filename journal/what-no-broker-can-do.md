# An attempt to refute the rows that were called impossible

An independent check tried to find a broker behaviour that avoids each loss or wrong answer. All of it is reasoning, from v0.5.0's code and journal. No counter-design was built or run.
The rows are those of [the verdicts](losses-verdicts.md), which say what was then built.

A broker with unbounded storage can avoid nearly any loss, by keeping everything. So each argument assumes bounded storage, and that a sound client's ordinary work must not fill it.
"Refuted" means that the row is a choice and not an impossibility. It does not say that the other choice is better.

| row | verdict |
|---|---|
| 5 | Stands for a late ack. An ack that crosses on the wire can be told apart only with some libraries |
| 6, 18, 22, 27 | Stand |
| **7** | **Refuted** for a job with one result |
| 12, 28 | Stand for `no-wait`, for a cancel and for pika. Refuted on paper for libraries that answer `channel.flow` |
| **13** | **Refuted** |
| **15** | **Refuted**, at a high price |
| 19 | Stands, as long as Drover sends `connection.blocked` |
| **20** | **Refuted** for backups of server-named queues. The 10 s are a choice. The rest stands |
| **21** | **Refuted** for a mandatory delayed message, and for a TTL that outlasts its route. Auto-ack and direct replies stand |
| 26 | The three cannot all hold, but "no nack" was never promised. A choice |
| 33 | Stands, but it takes a third premise beside promise 6 |
| **34** | **Refuted** for the warning. Stands for the handover of leaders |
| 35 | Stands, except for cuts of under 2 s, and for keys that move at a bind |
| **36** | **Refuted** for both kinds of commit. De-duplication is a choice between forgetting and waiting |

## 5. An ack crosses its result's rejection

A session holds job J, sends message R, is sent `rejected` for R, and later accepts J. In one execution R was J's result, and the worker ignores outcomes. J must be kept.
In the other, R came from an unrelated publisher on that session, which has read the rejection, and J is finished. J must go, or the session finishes nothing for as long as that publisher is refused.
The frames and their times are the same. So the claim stands for an ack that is sent after the client's library has read the rejection.

It does not cover an ack that is on the wire when the rejection is written. The broker can follow the rejection with a `flow` that has `echo` set. An ack that arrives before the answer was sent before the library had read the rejection.
That needs no timer. But AMQP 1.0 says only that a peer *should* answer, so it works for some libraries, and no library was tried. It also undoes one more round trip of a sound session's acks. The contract is needed in any case.

## 6. The result has no route

A worker sends a message, is sent `released`, and accepts its job. In one execution it announces each job to an exchange whose last subscriber has left. In the other, an operator has removed the binding for its results by mistake.
Both are the same unbind and the same frames. To keep the job stores or repeats every job of the first worker for ever, and to drop it loses the second's. The claim stands. An alternate exchange is how an application says which it is.

## 7. The result is for a full queue that the session consumes: refuted

This is not "as 5". In the test the ack arrives *before* the rejection is written, so the broker knows that the client has not read it. The loss is chosen, so that a session which floods its own full queue can still empty it.

There is a third way. When an ack for queue Q arrives behind a refused message for Q whose rejection has not been written, the queue takes that message in exchange for the job, and the answer is `accepted`.
One message comes and one goes, so the queue stores no more than before. Its ready messages pass the limit exactly as they would if that job were requeued, which is already allowed.
The worker that ignores outcomes loses nothing. The worker that waits for them never triggers the rule. A session that floods its own queue keeps it full, which it does today too.

A simpler way is to undo the ack, as for any other queue, and accept flagged repeats for the session that floods. An ack may be undone if its client cannot have read the refusal.
With several results for one job the exchange would grow the queue, so that case is as 5. So is an ack that comes after the rejection.

## 12 and 28. A request that is held back

In one execution a client sends a purge at noon and dies, a proxy holds its bytes, others publish, and the purge arrives at five past. In the other the client sends it at five past, and dies just after.
The node reads the same bytes at the same time. The first must spare those messages, and the second must drop them. The same holds for a declare, a bind and a cancel.

That is a proof only if the broker must act on what it has read. If the request asks for an answer, it need not, since the second client has had no answer either. The broker can note the queue's position, send `channel.flow(true)`, and act on that position once `flow-ok` comes.
The answer shows that the client's connection was alive after that position, whatever any proxy holds. A poll for a hang-up does not show that, since a proxy can pass on the bytes before the close.
amqp091-go answers `channel.flow`. pika only logs it, and amqplib has no case for it (read). So this would stop sound clients unless it went by the library's name, and it costs each request a round trip. It also misses an application that gives up and keeps its connection.

So the claim stands for `no-wait` and for such libraries. It stands for a cancel too, since a broker cannot decline one, and a queue whose last consumer cancels must end.

## 13. A silent client's auto-delete queue: refuted

AMQP requires that the queue ends. It does not require that its messages are destroyed. And the broker can tell the two ends apart: one client sends a cancel or a close, and the other misses its heartbeats, or its socket ends without `connection.close`.
So the rule for a failed node can serve for a failed client. Mandatory messages, and those that a hash exchange or an alternate would have placed elsewhere, go to the quarantine when such an end was the cause.
No client sees a difference. The price is what it is for a failed node: mandatory replies to a crashed requester collect in the quarantine, and clients crash far more often than nodes.
What is ready in a queue whose consumer leaves in order is lost by the meaning of auto-delete.

## 15. A move from RabbitMQ strips AMQP 1.0: refuted

RabbitMQ keeps the fields, and gives them to a reader of AMQP 1.0. The journal's attempt saw them. It was dropped because a first pass over the whole backlog flags every message, and the flag only means "may have been seen".
Nor need it flag the backlog. A mover can read a small batch over AMQP 1.0, note `first-acquirer`, release it, and take the same batch over AMQP 0-9-1. It then has both forms and the true flag, and an interruption flags only that batch.
The price is high: two reads, one more attempt at the source, no other consumer, and a source that returns a released message to the head. A quorum queue with a delivery limit of -1 does not.
So the right words are "not built". What is impossible is to recognise such a message over AMQP 0-9-1 alone.

## 18. Acks count once the result's queue is deleted

A worker sends to a queue that has gone, and accepts its job. In one execution the queue was a caller's, who has left, and the job is finished. In the other it held the results, and was deleted by mistake. A caller may use a durable queue and delete it, so the frames are the same. The claim stands, as 6.
If the broker ends the link with an error, it has one exact test for free. The client must answer that detach, so an ack that comes before the answer was sent unknowing, and can be undone.

## 19. amqplib's close on a blocked connection

Once amqplib has had `connection.blocked`, its close reports success without reading anything. A full broker cannot store what any number of such clients leave behind, so it can only withhold that frame.
One application pauses at the frame, and without it publishes on into its own memory. Another ignores it, and closes. They send the same until the broker must decide.
So the claim stands while Drover offers `connection.blocked`. That is an extension, so AMQP itself would allow either choice. No confirmed message is concerned.

## 20. Exclusive queues, broadcasts and backups

**An exclusive queue goes with its dead node.** That stands. Its connection has ended, so AMQP requires it, and more copies would not help its owner.
A node that is paused and one that is dead look the same, so some bound is needed. But 10 s is a choice. With three copies the queue could take messages for five minutes, as an auto-delete queue does. Its mandatory messages could go to the quarantine, as under 13.

**A dead node's auto-delete queue ends with its broadcasts.** That stands. A subscriber that would have read them and one that never returns look the same, and to keep them would store each departed subscriber's copy of everything.

**Backups omit exclusive queues.** That stands, since no owner exists after a restore.

**Backups omit server-named queues.** That is refuted for one that is durable and neither exclusive nor auto-delete. It outlives its connection, an application may have saved its name, and its messages are confirmed under promise 1.
Only clients are forbidden to declare names that begin with `amq.`, so a restore can make it again.

## 21. The application's settings

**Auto-ack** stands. A node writes a delivery and crashes. In one execution the client got it, and in the other it did not. The client sends nothing in either, and has asked not to get it twice.

**Direct replies** stand. The address ends with the requester's channel, so nobody could ask for a stored reply.

**A delayed message without a route is refuted if it is mandatory.** Its publisher has asked that it is not dropped in silence, and has had a confirm and no return. The broker can keep that bit, and put the message in the quarantine when it is due without a route.
No sound client is harmed, since one that wants a drop does not set the flag. Some frameworks set it on everything, and they would fill the quarantine where they now lose messages. Without the flag it is as 6.

**A TTL that outlasts its policy's route is refuted.** The old policy says "expire and dead-letter". No policy says "keep". Neither says "drop", yet a delete of the policy does that.
The queue can keep its last route for messages that got their TTL under it, as it already does for letters that wait. An operator who wants them dropped can purge, or set a policy with the TTL and without the route.

## 22. A majority goes back in time

In one execution a message is confirmed, and then the machines that hold it are restored to the moment before. In the other they lose power at that moment, and it is never sent. Every byte that the running machines can reach is the same.
The second must serve, so the first does too. An outside counter could reveal the loss, but could not bring the message back. The claim stands, and promise 1 excludes the case.

## 26. `reject-publish` is passed

**Broadcasts.** A full queue that is sent one more message must store it, refuse it, or confirm and drop it. So a limit, no nack and no gap cannot all hold.
But `reject-publish` asks for the nack, and a slow subscriber causes the same one. To pass the limit is a choice, made so that a dead subscriber does not fail others' broadcasts.

**A restore** brings back what was ready and what was held. That is a requeue, which passes the limit in RabbitMQ too. It is no wrong answer, and P20 should speak of publishes only.

## 27. A lost permission costs attempts

The journal's pair is weak, since the broker does see a permission change, and could remember it. This pair is better.
An operator narrows a permission, and the worker is refused at the first job. In one execution that was a mistake, and is mended after a time T. In the other it was meant, and that job will never succeed.
They are the same until T, for any T. The second job must be charged, or it blocks the queue that its delivery limit was set to protect. To let it step aside uncharged keeps it from its dead-letter queue for ever. The claim stands.

## 33. A blackout beside a dead node

The proof holds, but "impossible beside promise 6" leaves out a premise. A queue is on A, B and C, and A is dead. Three things cannot all hold:

1. B and C serve after both lose power.
2. A and B serve if C dies and A returns.
3. Disks that are put back lose nothing.

With 1 and 2, take snapshots as C dies, let A and B confirm a message, stop A, and restore B and C. They cannot tell that from 1, and serve without the message.
To remove a dead copy early gives 1 and 3, as the journal's own count shows. So Drover has chosen 2 over 1. Only if A dies too shortly before the blackout for any such step is the wait unavoidable.

## 34. `links_slow` names sound nodes: refuted for the warning

For one round trip, a node hears the same whether its own link or every link has become slow. So no verdict can be both prompt and right. But a warning need not be prompt.
It can name a node only once most peers have said, after the slowness began, that their other links are fast, and say "links are slow" until then. The handover of leaders must be prompt, so it can still be needless.

## 35. Repeats, keys and hashes

**Repeats after a cut** stand for a cut of over 2 to 3 s. A node that holds a message falls silent, and another client subscribes. In one execution the node is dead, and that client is its own, which must get the message within 3 s.
In the other it is cut off, and the message was acked. The queue sees the same. For a shorter cut it is a choice, as the journal says.

**A key is held twice** stands. A paused node and a dead one look the same. The key must move on if it is dead, and nothing can take a message back from the paused one's client.

**A hash exchange's keys move** stands for a dead worker: its keys either wait for it or overtake what it holds. At a bind or an unbind it is a choice. The new queue could hold back the moved keys until the old one has settled what it had.
That keeps each key's order, but a new worker then helps only once the backlog has gone.

## 36. Commits and de-duplication: refuted

**A huge commit.** A transaction is already bounded, at a sixteenth of the memory limit, and is atomic up to half of that. The source could store its messages in several entries that count only with a last one, and drop them at a fence.
No two executions stand in the way. The journal turned it down as work.

**A commit with several sources.** The other sources can first note "these acks count if that commit does", and ask the first source before they deliver those jobs again. Targets already ask so.
The price is that those jobs wait while the first source has no majority. No protocol avoids that wait, but the commit's messages have it already. AMQP requires atomicity only within one queue, so it is a fair choice.

**De-duplication.** A bounded table cannot both take every new ID and remember every old one. But it can hold publishers until IDs expire, as Drover does when the memory for IDs is spent. To forget at the size is a choice for throughput, and applies at the default size to anybody who sends over 1,667 messages a second.
