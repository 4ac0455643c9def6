# A dead worker's queue that waited for a dead letter nacked for ever, dropped jobs, or grew without limit

Status: fixed

## How it showed

An independent check of [the quarantine for stranded messages](dead-workers-queue-still-confirms.md) had a worker reject one message, whose dead-letter queue was full. Then its node restarted.

- If the queue held a job, every later publish with an alternate behind it was nacked. So it was if two such queues dead-lettered to each other.
- If it held none, it confirmed later jobs, and ended with them.
- It collected broadcasts beyond its own limit and its vhost's.

## Cause

The design took the end of such a queue for brief. It chose once, when the consumer was given up, whether to hand messages over, and then turned marked ones away, dead letters included.

## Fix

A queue that cannot end at once after a late consumer always sheds its messages. So broadcasts are dropped, and jobs go to the quarantine.
It turns marked messages away only once its ordinary letters and results have left. What comes after it began to shed never takes the dead-letter route, so it still ends under any load.

Routing could leave such a queue out. But after a declare had saved it, its messages would go to the alternate until every node had heard. That was not built.

## Test

`core`: `TestAQueueThatWaitsForItsLettersKeepsLaterJobsAndNoBroadcasts`.

## Cost

For as long as the dead-letter queue stays full, jobs go to the quarantine and not to the alternate. They [count for the vhost](dead-subscriber-blocks-its-vhost-again.md).
