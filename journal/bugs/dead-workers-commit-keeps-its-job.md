# A worker that had gone kept its job while its commit waited

Status: fixed

## How it showed

In an independent check of AMQP 0-9-1, a worker took job 0 with `basic.get`, committed to a target that was down, and hung up. The next worker got 1 to 4, and job 0 only after 33 s.

## Cause

The commit kept its settlements in a closure, where the channel's close could not see them.

## Fix

They stay in the transaction, so the close gives them back with all others. If the commit's command has been sent, it is ahead of them, and the queue ignores them.

## Test

`broker`: `TestEachWayOfEndingChargesOnlyItsCulprits`, in the scene `it hangs up while its commit waits`.

## Cost

None.
