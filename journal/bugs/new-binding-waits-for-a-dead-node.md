# A new binding waits about 5 s for a dead node, and each new leader of the metadata begins that wait again

Status: open

## How it showed

[The design of leases](../leases-across-leaders.md#what-is-left) admits it, and an independent review staged it in simulated time. The leader changed a second before a dead node's lease ran out.
A bind that came a second after that lease's end took 3.3 s. Without the change of leader it took under 0.3 s.

## Cause

A silent node may still be routing, so a new binding must wait for its lease. But the note that a new leader inherits says only who may hold a lease, and not until when.

## Fix

None yet, and none was tried. The first wait keeps confirmed messages from missing the new binding. Only its repeats are needless.

## Test

`controller`: `TestANewLeaderDoesNotBeginTheWaitForADeadHolderAgain`, which is expected to fail.
