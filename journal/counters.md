# Where a message went, who is loud, and what a drain cost

[docs/internals/counters.md](../docs/internals/counters.md) has the rules, and [the runbook](../docs/runbooks/missing-messages.md) the use.

## The problem

An independent trial of v0.5.0 as an operator dropped 168 confirmed messages by no route, a length limit, a TTL and a reject. No counter, log or audit named one.
It could find a noisy tenant's vhost, but not its client. The only record of a drain was two charts in one browser tab, which a reload erased.

## Where to count drops

Of the rejected options only the second was tried. The others have reasons and no numbers.

| option | for | against |
|---|---|---|
| In the queue's replicated state, [as acks are](counts-of-acks.md) | exact through every fault | It needs new formats of entries and snapshots, and bytes in each seat and report. The count dies with its queue, and a queue that ended is a common reason for missing messages. It knows no client, and exchanges would need a second mechanism. |
| Whoever leads when the entry applies | one line | At a change of leader, an entry can be applied by two leaders or by none. A simulated drain counted 1,504 of 1,505 drops, and nothing showed it. |
| Reported to the metadata's leader | outlasts a node's restart | It loads the one loop that drains depend on, and is lost at each of its elections instead. |
| **In the memory of the copy that proposed the entry** | A term has one leader, so an entry has one proposer. A replay counts nothing, since that run has proposed nothing. | A restart loses that node's part. |

The last was chosen, with one rule: whatever can make a sum short must show in the answer. That gave `left_out`, `complete_since` and the row `uncounted`.
A log line for each outlet, once a minute, and the scraped totals are what outlasts a restart.

A dead letter without a route is found by the leader alone, and the next leader may route it again. So it is counted when the queue frees it, and not when it is routed.

**Still missed:** a temporary queue that dies with its only copy takes its messages along uncounted. Drops by a TTL or a length limit name no publisher, since a message does not record one.
`complete_since` moves when a node merely joins, which is too cautious. There is no series of drops for each queue, because a sum over nodes would look like a reset at each restart.

## The cost of a message

The aim was under 1% of a message's CPU. The figures are the share of a node's CPU profile that is in or under the counting code, with three nodes and the load on three shared cores.
Each is one run. A sample is 10 ms, so the small ones are uncertain by about half.

| | one saturated queue, 20 µs a message | 4,000 connections, single messages, 426 µs | `BenchmarkAMessage` |
|---|---|---|---|
| each event adds to its channel, connection, user and vhost | 1.05% (6 samples) | 1.39% and 1.26% (7 and 6) | 105 to 122 ns |
| a connection is the sum of its channels, made when it is read; hot fields first | 0.85%, 0.91% and 1.41% | 0.30% and 0.24% | 61 to 69 ns |
| the size is the message's length, and the exchange's name travels with the request | **0.19%, 0.30% and 0.24%** | not run again | the same |

The first guess was that a few additions could not matter. With many connections the cost was cache misses, in two meters that nothing else touched.
On the saturated queue it was parsing the message three times for its body's length and its exchange. The last of those came after the commit, when nothing else reads the message.
The floor is the benchmark's 60 ns, which is 0.3% of the cheapest message.

A meter reads no clock. The cell's tick numbers windows of 5 s, and a meter that finds a new number rolls itself over.
Folding channels' counts into their parents at each tick was considered and not built: it would make a turn of some milliseconds at 4,000 connections.

A meter takes 376 bytes, for each connection, channel, user and exchange in use. A queue on a shelf has nothing, and one that is awake 32 bytes.
The first hook added a pointer to `queue.Queue`, which `TestAnIdleQueueDoesNotGrow` refused. It now shares one with the hook for sessions.

## The record of a drain

Only the metadata's leader sees a whole drain, and a repair has no command that could watch it. So that leader keeps the record, and saves it as one command.
A record has at most 120 samples, about 3 kB, and its step doubles when it is full. It is saved after a tenth of its age, so a drain that is blocked for a day costs about 100 entries.

Nodes report their p99 up to 3 s late, and many drains are shorter than that. `drover drain` could wait for it, but its exit is what scripts wait for. So it prints what is known, says so, and the record is final 3 s later.

## Tests

- On simulated nodes, a flood of a queue with a length limit is counted exactly through a follower's restart and the drain of its leader. Through three cuts of the leader it is never counted too high, and is marked if it is too low.
- With the same drops on RabbitMQ 4, the API's `drop_unroutable`, `return_unroutable`, `confirm` and `publish_in` are equal, and so are the metrics of expired, overflowed and rejected messages.
- In Chromium beside 100,000 queues on eight nodes, under load and on three cores, the pages of drops, of the busiest and of a drain's record each came in under 0.5 s. That is one run.

Two things that the browser's tests had relied on changed: a reload no longer forgets the chosen vhost, and moving back gives the true reason. Their helper now clears the vhost, and two expected texts name the reason.

## What an independent check of the counters found

Told only that messages were missing, and then that the cluster was slow, it found each cause with one command. It also found four wrong answers, which are mended:

- **Dead letters that waited for a full target read as gone on,** and no command showed them. They are in neither of a queue's two counts. The status, `drops`, `explain` and `queue show` now name them.
- **A message over the size limit was counted nowhere.** The socket's reader refuses it before the broker, where the counting is, sees it.
- **A new vhost showed the counts and queue names of a deleted one of its name.** Keeping counts by name was meant for queues. A cell now forgets a vhost that any change since its last look has removed.
- **A retained MQTT message without a subscriber counted as dropped,** although it is kept.
