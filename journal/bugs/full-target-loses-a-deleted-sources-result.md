# A commit whose source was deleted and whose target was full lost both job and result

Status: fixed

## How it showed

We found it by reading, and then staged it. A worker cancels the last consumer of an auto-delete queue, and commits. One target is full, so the commit fails, and the job cannot come again.

## Cause

A refusal is safe only because the job comes again. The commit also gave up its room before it started over without its source, so another publisher could take that room.

## Fix

After a target has failed a commit, the gateway asks the sources too. If one is deleted, it stores the messages itself, beyond any length limit, and waits out an outage (`broker/orphans.go`).
The acks for other queues follow. If a target was deleted they do not, and the answer is `partial tx completion`.

We first had the commit wait for room. An independent check showed that a batch which is longer than the limit then waits for ever, and is lost with its connection.

The commit still fails for a missing exchange or permission. The client is told, and the job is gone with its queue, as is any unacknowledged message.

## Test

`broker`: `TestNoLengthLimitRefusesTheResultOfAJobThatCannotComeAgain`, and the tests after it.

## Cost

A client that deletes the source of each of its commits can pass a length limit, [up to a bound](large-commit-loses-a-deleted-sources-result.md). Its vhost's limit still holds.
A refused commit adds one small entry to each source. If a source is down too, the refusal comes a few seconds later.
