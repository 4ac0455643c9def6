# When a single active consumer closed, its successor got messages 11 to 20 and then 1 to 10.

Status: fixed

## How it showed

At every close of a channel or connection with unacked messages, and in every drain of the consumer's node, with no fault: 30 of 30 queues.

## Cause

A closing channel sent `Cancel` and then `Release`. The queue hands out messages after each command, so the successor became active, and
was given later messages, before the unacked ones were back.

## Fix

The channel pauses its consumers, which keeps the active one in its place. It then gives back what its gets and cancelled consumers hold. One `Release` ends each
consumer and returns its messages in the same step.

## Test

`broker`: `TestASingleActiveConsumersSuccessorStartsWithWhatItLeft`.

## Cost

None: a `Throttle` takes the place of the `Cancel`.
