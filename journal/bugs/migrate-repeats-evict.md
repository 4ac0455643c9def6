# After an interruption, the repeats of `migrate` pushed the oldest messages out of a queue at its length limit.

Status: fixed

## How it showed

Found by an independent tester of clients and migrations. Four queues were at their `x-max-length` of 20,000, and the mover was killed once. Two lost their first 128 messages, and the second run exited with 0.

## Cause

With the repeats the target was sent more than the source had held, and dropped its head. The mover did not look at limits.

## Fix

A run cannot know what an earlier one has repeated, so it never sends past a limit that drops the head. It counts the target's queue before it consumes, and takes only as many as fit. It then fails the queue, and `--follow` tries again in each round.

Sizes are known only on delivery. So the mover also keeps an upper bound of the queue's messages and bytes, to which every publish adds. If a batch seems not to fit, it waits until the target's figures must be new, and measures again.
If it still does not fit, it goes back to the source, and the queue is tried again only once it is empty at the target. A second such batch fails it for the run.

Three things are not covered: what others publish at the target during a move, a limit that is set during the run, and a RabbitMQ target that calls a quorum queue without a leader empty.

## Test

`interop`: `TestRepeatsDoNotPushMessagesOutOfAQueueAtItsLimit`.

## Cost

A full queue without consumers no longer finishes, also where dropping was its purpose, or where it has a dead-letter exchange. It needs a consumer, a higher limit or `--skip`.
Measuring again holds a worker for up to 6 s, or 11 s with RabbitMQ as the target. Drover's figure for bytes includes the properties, so a resumed move can stop before the limit. A batch that does not fit costs a window of messages one delivery attempt. A RabbitMQ target without statistics takes messages into a queue with a limit on bytes only up to that limit, counted from when it was last empty.

## Attack

By an independent tester, at `4c7ff79`. It mends its case, but brought regressions for `max-length-bytes`, at `4c7ff79`. With the mover killed, and with Drover nodes killed, in one run each, no queue at its `max-length` lost its head, and what had not reached the target was reported as left at the source. Queues below or exactly at their limits moved whole in both directions. But under `--follow`, with no fault and a consumer at the target that stayed 100 messages behind, the mover paused to measure while the source dropped its head: 370 and 1,076 of 5,000 confirmed messages were lost with an exit of 0, and 2,261 on the way back to RabbitMQ. The earlier mover lost none in three runs, nor did this one when the consumer was not behind. After one batch had not fitted, a target that held 5 of a possible 100 messages was sent nothing more, and about 220 of 410 were lost in 2 runs of 2, against 10 with the earlier mover. With the node of the HTTP address killed, no queue was moved for the 30 s that were watched, in 2 runs of 2, while the earlier mover moved all. A second run refused a queue of small messages that was 15 % full, in 2 runs of 2. In one run a queue with `max-length` and a working consumer failed with 50 messages left, where the earlier mover finished. The test fails without the fix.

The limit on bytes is now lifted once the target's queue has a consumer, or its count has fallen, and an API that does not answer stops nothing. In the tester's scenes nothing is lost any more, and the move goes on without that node
(`TestAQueueWithAConsumerIsNotCalledFullByFiguresThatCountProperties`). That leaves [an open bug](migrate-repeats-evict-beside-a-consumer.md).
The two refusals remain, and lose nothing: a resumed move of very small messages into a queue that nobody consumes can stop far below a limit on bytes, and a run that ends with its target at `max-length` must be repeated.

By an independent tester, at `ac0a204`. The mend holds, at `7da37a8`. With a consumer 100 messages behind, none of 5,000 was lost, in two runs towards Drover and one towards RabbitMQ. Nothing was lost with a consumer that paused, one that subscribed late, or one that kept up, in one run each in both directions. With the node of the HTTP address killed the move went on, in one run. A nearly full queue without a consumer was still refused and lost nothing, in two runs. The new test fails without the mend.
