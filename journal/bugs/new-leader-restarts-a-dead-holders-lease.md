# Each new leader of the metadata began a binding's wait for a dead node again

Status: fixed

## How it showed

An independent review staged it in simulated time. The leader changed a second before a dead node's lease ran out. A bind that came a second after that lease's end took 3.3 s.

## Cause

The note that a new leader inherits said only who may hold a lease, and not until when.

## Fix

From cluster version 4, an entry also says how much is left of the lease of each holder that is silent. A voter counts that from when it applies the entry, which is never before it was proposed.

## Test

`controller`: `TestANewLeaderDoesNotBeginTheWaitForADeadHolderAgain`.

## Cost

About 18 bytes in an entry for each silent holder.
