# A failed node's consumer deleted an auto-delete queue that had been declared and filled since

Status: fixed

## How it showed

An independent check of clients' records found it. The node of a queue's only consumer was killed. A declare answered that there were no consumers, and 100 messages were confirmed. When the node restarted, or after 30 s, the queue went with all of them.
A consume that was sent to a node as it was paused, and then given up, could do the same after the resume.

## Cause

The queue took the moment at which it heard of a consumer's end for the moment of that end. A declare in between left no trace, and was usually answered without an entry.
In the second case the gateway counted the consumer as started, because the queue had answered, although the client had gone by then.

## Fix

Under cluster version 4, a declare that finds only awaited consumers [marks the queue](../../internal/queue/desertion.go). It then stays until it loses a consumer that was there afterwards.
A consumer that its gateway subscribes again after a fence counts only once its client has been heard. A consume that starts late is answered only once its client has been heard.
The leader logs such a declare, and first fences the gateways that are down, so that the first 5 s after a failure are covered too.

The first attempt answered a late consume at once, and ignored its end if the client had not been heard by then. Three of 120 seeds of the storms then kept a queue whose client had got the answer and left at once.

To forget the awaited consumers at the declare would have been simpler. But `if-unused` and `x-expires` must go on respecting a consumer that is only cut off.

## Test

`queuehost`: `TestAnAutoDeleteQueueOutlastsAConsumerThatFailedBeforeItWasDeclared` and `TestAConsumeThatWasGivenUpInAPauseDoesNotEndAnAutoDeleteQueue`. `TestAConsumerThatHasComeBackEndsARedeclaredQueue` is their control.

## Cost

Such a queue stays for good if nobody subscribes again, as a new one would. A declare of an auto-delete queue can now cause flagged repeats, as a consume does.
A declare that still counts the consumer, because its node does not yet seem down, does not save the queue. Its client was told of that consumer, and to it the consumer leaves afterwards, as a sound one may.
We staged that on four real nodes, with 16 declares in the 5 s after a kill, and 16 after a pause. The 28 that counted no consumer kept their queues. Four, in the first half second of the pause, counted one, and those queues went when the node was restarted.
An independent review found no bug in those four, by reading. A sound consumer that leaves at that moment gives the same answers, and an auto-delete queue ends with its messages. To spare them, every declare would have to keep such a queue past a consumer's failure.
