# A new binding waits about 5 s for a dead node

Status: open

## How it showed

[The design of leases](../leases-across-leaders.md#what-is-left) admits it. A bind that comes just after a node's death is answered when that node's lease has run out.

## Cause

A silent node may only be cut off, and still route. It needs nobody to confirm a message that its old bindings route nowhere. A refused connection may be a firewall's, so nothing shows that it is dead.

## What was tried

[A change of leader no longer begins the wait again.](new-leader-restarts-a-dead-holders-lease.md) What is left is the time for which a node may route without hearing from the metadata, in any design.
If a bind were answered sooner, a node that was cut off would confirm a later message without it. A shorter lease would shorten the wait, and stop every publisher in each election that outlasts it.

On the branch `new-binding-waits-for-a-dead-node`, the leases of a holder end once its address refuses connections. A bind after a kill is then answered at once.
But a node behind a firewall that rejects goes on routing without the answered binding, and so would confirm messages that the queue never gets. `TestABindWaitsForAHolderBehindAFirewall` shows it, and now guards against such a cure.

## Test

`controller`: `TestANewBindingDoesNotWaitForADeadHolder`, which is expected to fail.
