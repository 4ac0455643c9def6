# At a queue's end, a message needs a reason to go

## The problem

When a queue or its consumer failed, a message was dropped unless it had a mark. Three packages set that mark, each by a rule of its own, and a fourth had to report the failure.
Independent checks found five ways on which one of them forgot: [delayed jobs](bugs/failure-drops-unmarked-jobs.md), [results on their way](bugs/result-goes-with-a-queue-that-ends-first.md), [a close with an error](bugs/close-with-an-error-counts-as-orderly.md),
[a link of AMQP 1.0](bugs/delete-drops-an-amqp-1-0-workers-jobs.md), and [letters without a route](bugs/delete-drops-letters-without-a-route.md). Each lost every message of its scene, or a few at each crash.

## The design

Three questions each have one owner.

| question | owner | if nobody says |
|---|---|---|
| What has this message at stake in this queue? | [`form.StakeOf`](../internal/frontend/form/stake.go), for publishes, results, dead letters and delayed messages | It is kept. |
| Did the client leave in order? | `Channel.hasFailed`, which [the gateway](../internal/frontend/gateway/failure.go) tells of errors in either protocol | A connection that ends unasked has failed. |
| May the end drop the message? | [`ending.mayDrop`](../internal/queue/fate.go) | No. |

The reasons to drop are a delete, an orderly leaving, an expiry, and the mark *spare*. That is for a subscriber's copy of a broadcast: a message that came through a fanout, topic or headers exchange, or went to several queues.
A restored or moved message has no mark, and is now kept too. The old mark stays for what depended on its queue. It wins over *spare*, and also keeps a message from the TTL and the limit of a queue that is unattended.

MQTT needs nothing of this. Its sessions' queues are exclusive or durable, and never auto-delete.

## Options

| option | why it lost |
|---|---|
| Set the old mark in the courier too | It mends one cell. A plain job that no other queue has would still go. |
| Give the old mark to all that is no broadcast | It needs no cluster version. But an unattended queue's TTL and limit would then feed the quarantine, although the application has set them. |
| Keep all that no other queue got | The only subscriber of a topic would leave up to five minutes of events at each crash. |
| Use the existing `IsBroadcast` | It also lifts a length limit, and a topic with one subscriber does not have it. |
| Keep an ended queue closed until its expected results have come | It would know why it had ended. But it would last for as long as the source is down, and a result by name belongs to the name's next queue. The source decides instead, and keeps whatever is not spare. |
| Have the closed queue keep every delivery that comes back, unless a new command lets it go | Each orderly close would need one more command, under a new version. The gateway's one test of failure does the same. |

A message has no free bit, so *spare* shares one with a mark that only dead letters have.

## What went wrong on the way

- We meant to let a deleted queue's letters wait for a route for ever. The simulator showed that such a queue never ends, and that its client can do nothing about it.
- We expected the nack alone to do for a publish in doubt. It failed a test of a broken link on all 12 seeds, so nodes now [remember a sealed queue's last answers](bugs/publish-in-doubt-is-stored-twice.md).

## What it costs, and what is left

- A crashed requester's replies go to the quarantine if its queue is auto-delete and not exclusive. So do the events of the only subscriber of a key of a direct exchange.
- A job that is not mandatory, and reaches its only worker through a topic or fanout exchange, still counts as a broadcast.
- Broadcasts that were stored before the finalize have no mark, and are kept. At first the jobs from then were dropped instead, unless one more had come since. An independent check found that.

## Checks

`broker/fates_test.go` crosses four ways of coming, eight addresses, three holders and seven ways of leaving, with and without a delete: 1,302 scenes.
