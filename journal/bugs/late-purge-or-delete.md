# A purge, delete or unbind ran after its connection had been closed, and took messages that were confirmed later

Status: fixed

## How it showed

A node that was cut off closed a connection with 320 while its purge was unanswered. The client carried on through another node. After the heal, 500 of 500 newer
messages were gone. A delete destroyed the next queue of that name. `queue.unbind`, `exchange.delete` and the same requests over HTTP had the same fault.

## Cause

The command was sent again for 30 s whatever became of its client, and a delete looked the name up anew. To stop sending it is not enough, since it may be on the wire.

## Fix

Each now takes two steps, and the second is taken only if the client still waits.

- A purge or a delete first logs a *claim* in its queue ([queue/claim.go](../../internal/queue/claim.go)). It applies only if no other gateway has used the queue since.
  If one has, the gateway claims again, and the leader defers other gateways' messages until the command has applied, so a busy queue can still be purged.
- An unbind or an `exchange.delete` first reads a counter of the metadata, and spares what has been declared or bound since ([meta/removal.go](../../internal/control/meta/removal.go)).
  An `exchange.delete` also marks its exchange, so that a declare goes to the metadata and is not answered from a lease.

A deadline on the command was the other option. It leaves a window as long as the deadline, and fails on a slow cluster.

## Test

`sim`: `TestAnAbandonedRemovalTakesNothingNewer` and `TestAQueueInConstantUseCanBePurgedAndDeleted`, and the storm `TestLifetimes`. `broker`: `TestADeclareSavesAnExchangeFromADeleteThatIsStillOnItsWay`.

## Cost

Each of these operations takes two commits where it took one, and four if the queue is in use through other nodes. Their publishes then wait for two of those, or for 1 to 8 s if the
purging node fails at that moment. The formats of queues' entries and snapshots, and of the metadata, have changed.

## Attack

An independent check found [three ways to lose messages after a declare](declare-of-a-queue-that-is-ending.md), which are fixed. On real processes, with ten clients on five nodes that published, declared and bound without a pause,
no purge, delete, unbind or `exchange.delete` took over a quarter of a second, and no connection was blocked. The first test fails without the check of the claim.
