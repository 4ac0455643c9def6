# Routing on knowledge that may be stale

A publish must reach its queues in order and must never be confirmed into nothing. Yet the usual
publish cannot ask the metadata anything: that group would see every message in the cluster.
This is how `internal/frontend/broker` squares the two, and why. Figures are from one 32-core virtual
machine that was busy with other work. Options without figures were reasoned about, not built.

## Keeping order while a name is looked up

| option | verdict |
|---|---|
| One line per channel: whatever waits holds up all behind it | Simplest. But with the metadata down, one mistyped queue name would stall the channel's known queues for 10 s. |
| One line per name | Wrong alone. Until its exchange is leased, nobody knows which queues a publish is for. |
| **Both:** a *lane* per name, and one *line* behind an awaited lease | Chosen. |

The hard case is a queue that is deleted and declared again. Publish 1 goes to the old group on a
cached record. Another channel refreshes the cache, and publish 2 goes to the new group. Then 1 comes
back "gone", is sent on, and lands after 2. So a lane has publishes in flight to one group at a time,
and a publish through an exchange waits if a lane for one of its queues is not flowing to that same
group. Taking out either rule fails `TestPublishesFollowARedeclaredQueueInOrder`.

What remains: while the metadata has no majority, a channel that mixes exchanges with direct publishes
sees the direct ones delayed by up to one metadata timeout. Order leaves no choice.

## "No such queue" has an age

A lookup is under way, someone declares the queue and is answered, a second publish arrives, and the
first lookup comes back "not found". That answer is true for the first publish only. Each lookup and
lease therefore remembers the last publish that had arrived when it was sent, and later ones ask again.

The first test of this passed with the rule taken out of lanes: its publishes shared a channel, so the
late one sat behind a lease and never joined the lookup. We found out by removing each rule in turn and
running the tests. It now uses two channels, and fails without either half of the rule.

A binding can lead to a queue that has just been sealed. The message then has one queue fewer, and is
returned if that was the only one. If an alternate exchange stood by, it is nacked: it may belong
there, and it is too late to send it in order.

## The cost of a publish

`go test -v -run HardlyAllocates ./internal/frontend/broker` counts the broker, the session and the queue together,
in batches of 2,000:

| | allocations a message |
|---|---|
| default exchange, or a leased topic exchange | 0.017 |
| through the exchange, with ordinary strings for its name and key | 1.016 |

That one allocation is why `view` uses `unsafe.String` on the message, which never changes. Publishes
and lanes are pooled, because at 5 messages a second each message has a lane of its own.

Matching against 10,000 bindings takes 72 ns for a direct exchange and 264 ns for a topic
(`go test -bench . ./internal/amqp/routing`). The topic trie is walked as a set of states. Backtracking is
exponential in the number of `#`, and any client that may bind could stop the node's loop with one key.
It survives as the test's definition of a match.

## Dead-letter cycles

A message that only ever expires between queues must be dropped in the end. The obvious test, "is the
target in `x-death`", loses messages: a client that retries by publishing again with the headers it
received (Celery does) sends an innocent message through the same delay queues a second time. So the
path is kept in a header of our own, `x-drover-trail`, which a rejection resets and every delivery
removes. With the removal taken out, so that clients copy it as they would `x-death`,
`TestCeleryDelayedDelivery` loses its second task.

## Smaller choices

- **Direct reply-to** is a hidden exclusive queue per channel. A path from gateway to gateway would save
  a declare per channel and a sync per reply, at the price of a second delivery protocol. Not measured.
- **A declare of a queue without a majority** is answered after 3 s with the counts last reported to
  the metadata. Failing it would keep an application that declares at start from all its other queues,
  and zeros would tell an autoscaler that there is no work.
- **A transaction** sends its acks only once its publishes are saved, so a failed commit repeats work
  and loses none.
- **Logins** cost 70 ms with bcrypt and 1.9 µs once remembered (`go test -bench . ./internal/amqp/auth`).
  An unknown user is checked against a decoy hash, and took 83 ms: the same work, on a noisy machine.

RabbitMQ's reply texts and precedence rules were written from its documentation and from memory of its
source, not compared with a running server.
