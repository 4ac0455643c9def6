# In a drain, an auto-delete queue took along the auto-delete exchange that its client had just declared again.

Status: fixed

## How it showed

Found by an independent tester of clients. A drain closed 42 subscribers, which reconnected at once and declared their exchange, queue and binding. 53 binds of 252 got 404, in 6 drains of 6. The Java client only logs that, and then receives nothing.

## Cause

[A queue that goes late](recovery-loses-exchange.md) spares such an exchange. But an auto-delete queue that ended with an evicted consumer was not taken to go late, unless it was temporary and still on the departing node.

## Fix

For 30 s after a live node has been drained or put in maintenance, and while one is stopping, every auto-delete queue goes late. The metadata's leader decides that, whichever node asks it to remove the record.

## Test

`core`: `TestASubscriberThatIsSentAwayByADrainCanBindElsewhere`.

## Cost

In those 30 s another client's auto-delete exchange may stay, empty, if it has been declared since its last new binding.

## Attack

By an independent tester, at `4edd2b7`. Holds, at `4edd2b7`. No bind of 252 got 404 in six drains, for each of durable, temporary and exclusive queues, nor in six turns of maintenance with durable queues. The stated cost showed, and had ended after 32 s. With no fault at all, an exchange that was declared twice outlived a very short-lived queue in 77 cases of 240, and in 97 with the earlier build. The test fails without the fix.
