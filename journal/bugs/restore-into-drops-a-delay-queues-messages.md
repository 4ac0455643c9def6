# `restore --into` a plain queue dropped a delay queue's messages

Status: fixed

## How it showed

An independent check of the operator's tools restored a retry queue into the queue of its workers. It exited with 0, and after the TTL none of 50 was left.

## Cause

A message kept its TTL, which had only routed it, in a queue where it meant a drop.

## Fix

If the saved queue had a dead-letter exchange and the target has none, messages are restored without a TTL, with or without `--into`. If a policy was left out they keep it, and the queue is held until it has its route.
A check of that fix restored a retry queue into a work queue that dead-letters back to it, and again none of 50 was left. So with `--into`, any other route ends the TTL too.

## Test

`internal/server/backup`: `TestATTLThatOnlyRoutedAMessageDoesNotDropItInAnotherQueue` and `TestARetrysTTLDoesNotSendItOnFromItsWorkQueue`.

## Cost

One more export of the definitions, since a policy may have given the queue a route after its snapshot.
