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
