# A client that reconnected elsewhere got a repeat of its last acked message after later ones.

Status: fixed

## How it showed

Seed 710006 of the simulator's upgrade storm broke the rule `overtaken`. A queue's only reader used `basic.get` without acks. It got message 19, closed, reconnected to another node, and got message 20. Seven seconds later it got message 19 again, flagged.
Nothing was lost or skipped, and a cut may repeat an acked message. But the repeat should have come before message 20.

## Cause

A new consumer waits until each gateway has answered a probe. That answer [vouched for no ack](publishes-keep-consumers-out.md), since on a busy node acks wait behind publishes.
In the trace, the old node's answer named command 101 as its last `Settle`, while it had sent only 98 and vouched for 27. The queue served the new consumer. The old node was cut off 4 ms later, so its ack never arrived, and the fence returned message 19.

A running consumer never had this gap: its channel's close sends a `Release` behind its acks, and the answer vouches for that. A get sends no `Release`, and neither does a cancelled consumer that has settled everything.

The first guesses were wrong. The queue had changed its leader 40 ms before, but the new leader's barrier worked as designed. Acks that wait for earlier publishes of their channel, and the loan of prefetch, had no part either. The scene fails in the same way at `4debcfc`.

## Fix

An answer also vouches for the acks of gets and of cancelled consumers. Only the gateway changes, and a leader of any version already waits for the command that an answer names.

| option | why not |
|---|---|
| Let the checker allow a late repeat of an acked message | It would be less strict, and consumers already kept this order. |
| Vouch for every ack | Any consumer on an overloaded node would delay the queue's new consumers. |
| Vouch for these acks only once their channel closes | It costs less, but each channel would have to remember the queues of gets that it has already settled. It was not built. |

## Test

`queuehost`: `TestNewConsumerDoesNotOvertakeTheLastAckOfAClientThatHasLeft`. Without the fix it fails for a get, a get without acks and a cancelled consumer, and passes for a running consumer.
With the fix, the seed takes the same course up to the reconnection, and passes. `TestTheAcksOfGetsBehindWaitingPublishesDoNotKeepNewConsumersOut` bounds the cost.

## Cost

While a node has publishes waiting for a queue and a client that gets from it, a new consumer or a get on another node waits for the publishes ahead of the last ack, as it already does behind a requeue or a cancel.
In that second test, with 100 publishes always outstanding, a sending account of 64 KiB and commits of 50 ms, the wait is 1.16 s of simulated time, against 0.05 s at `4debcfc`. A node whose publishes do not wait sends its acks ahead of its answer anyway.
