# `migrate` moved into a new TTL whose letters a `reject-publish-dlx` queue dropped

Status: fixed

## How it showed

An independent check of the last fixes of commits and moves gave the target a TTL whose dead-letter queue had a length limit of 10, `reject-publish-dlx`, and a dead-letter exchange with no route.
`migrate` exited with 0, and 10 of 100 messages were left, in 4 of 4 runs. v0.4.0 loses them too.

## Cause

[The walk along the route](move-expires-old-messages-into-a-bounded-queue.md) took every overflow but `drop-head` to make a letter wait. This one takes the letter, and dead-letters it in turn.

## Fix

Such a queue counts as one that passes letters on, so its own route must keep them. Otherwise the move needs `--allow-new-ttl`.

## Test

`migrate`: `TestALetterIsNotKeptByAQueueThatMayDropIt`.
