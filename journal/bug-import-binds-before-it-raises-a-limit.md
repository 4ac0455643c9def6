# An import can send new messages to a full queue before it raises that queue's limit

Status: open

## How it showed

Found by reading [the hold](import-hold.md), and shown on the real metadata. A file binds a queue that exists to an exchange that has traffic, and raises the queue's `max-length`.
Until the commit the queue has the binding and its old limit. If it is full and has no dead-letter exchange, it drops its oldest messages, which both the old and the new state keep.
The dead letters of a new queue can do the same. The first release also made the routes before it changed an existing queue's policy.

## Cause

Routes come before policies, so that no limit sheds a message before its route exists. This scene needs the opposite order.

## What was tried

Nothing was built. To loosen the queues from the staged policies, before the bindings, is not safe by itself. A release, or a policy that turns out to be left out,
would put the old limit back on a queue that has grown meanwhile, and drop those messages instead.

## What is left to try

Stage the new bindings of existing exchanges too, and make them in Rerouting, when every queue has confirmed its looser limit. That would also close the rest of
[the gap between two alternates](bug-import-bypasses-an-alternate.md). A file can have too many bindings for one entry, so the controller would have to make them in steps.

## Test

`imports`: `TestAQueueGetsItsHigherLimitBeforeItsNewBinding`.

## Cost

Raise the limit first, with a file or a command of its own.
