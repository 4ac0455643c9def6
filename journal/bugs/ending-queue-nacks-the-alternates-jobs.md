# A dead subscriber's queue nacks, as it ends, what its alternate exchange would take

Status: fixed

## How it showed

An independent review of changed tests found that P207 had been narrowed. It said that no job is nacked after a worker's node has died, and now leaves out the end of that worker's queue.
In simulated time, a publisher sent one job after another to an exchange with an alternate, and the only subscriber's node restarted. Eight were nacked while its queue handed 100 jobs to the quarantine.

Nothing is lost. v0.4.0 also nacks a publish that meets a queue's end, but has no hand-over to lengthen that.

## Cause

An ending queue [turns such messages away](dead-workers-queue-lingers.md), or it would never end. Routing leaves it out only once it has gone.
A message that it has turned away cannot go to the alternate in order. [The spare copy](spare-copy-fails-its-publish.md) had hidden this.

## Fix

[A queue now closes, and is sealed later](../closed-queues.md). Its bindings go at once, and a publish that meets its end [is routed again](../closed-queues.md#a-publish-that-meets-an-end). It can arrive after later ones, flagged.

## Test

`core`: `TestNoJobIsNackedWhileADeadSubscribersQueueEnds`.
