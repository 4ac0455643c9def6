# `migrate` made a subscriber's auto-delete queue at the target, where it filled for ever

Status: fixed

## How it showed

An independent check of the operator's runbooks had a queue with a name for each instance. It was reported as skipped, and held 1,000 of 1,000 later messages at the target.

## Cause

Only its messages were skipped. Its copy never had a consumer, and so never ended.

## Fix

An auto-delete queue that has a consumer is left out of the definitions, with its bindings. To leave all out would lose one that was declared ahead of its consumer, so that kind is copied and named.

## Test

`interop`: `TestASubscribersQueueIsNotDeclaredAtTheTarget`.

## Cost

The survey counts each auto-delete queue.
