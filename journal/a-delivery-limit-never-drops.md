# A delivery limit never drops

## The problem

A library that closes gives back what it has prefetched, with the frames by which an application gives back a bad job. v0.5.0 dropped a message at its delivery limit if it
judged every requeue to be the application's. It judged by whether the consumer then stayed for a second, or settled a later delivery.
That took a command, two outcomes, a timer and three maps in each queue, and [it still lost jobs](bugs/a-librarys-close-drops-prefetched-jobs.md): all three of three if the cancel came late, or if the letter had no route.
A backup or a move also forgot which jobs were in doubt. RabbitMQ 4.2.5 drops 10 of 10 in the same scene.

No frame tells the two kinds of requeue apart, so every guess has a scene in which it is wrong. The guess only mattered because one of its answers dropped the message.

## The rule

**A message past its delivery limit goes to its dead-letter route, or else to the quarantine.** `blame.go` still decides which deliveries are charged, but that now only decides how soon a job leaves its queue.

## Options

| option | result |
|---|---|
| A longer wait for the cancel | It moves the edge. An earlier wait of 20 to 250 ms also broke the order after a nack, and cut a worker from 315 to 10 jobs a second. |
| Never drop, and keep the old guess in the gateway until the upgrade is finalized | This was the plan. It has a gap: a gateway can hear of version 5 before a queue's leader does, and its plain requeues would then drop what v0.5.0 kept. |
| **Never drop, and have the gateway mark every requeue as in doubt** | Chosen. Version 4 has outcomes that mean "do not drop this", so the guess could go at once, and no moment of the upgrade is special. |

So the rule takes effect on each node as it is upgraded. Version 5 makes it the queue's own rule, and from then on the mark means nothing.
At its first entry of version 5, a queue passes on the messages that it was keeping unseen, and forgets its undecided requeues. What older entries need is in `queue/replay.go`.
A letter from an older backup that died at its limit is restored as one that must be kept.

## What it costs

A flood of bad messages now fills the quarantine, counts for its vhost and raises the warning `quarantine`, where RabbitMQ would drop it. That includes the limit of 20 that an import from RabbitMQ 4 brings.
Whoever wants the drop rejects the message, or dead-letters it to a queue with a `max-length` of 0. A consumer that stops nacking no longer costs its queue a command.

## Tests

`TestEveryPromiseHoldsUnderAnySettings` requires that no requeue drops a message under version 5, in histories that cross the upgrade. `TestADeliveryLimitDropsNothingBeforeFinalizing` has the gateway's mark.
