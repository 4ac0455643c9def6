# Status, the lab and `drover dev` each reported something untrue.

Status: fixed

An independent study of drains found all three.

## Status called a copy damaged that had only just been filled

The fetcher keeps a task for up to one review after its copy is whole, and counted every task whose copy was not filling as damage. Status samples that once a second, so a drain of 0.9 s could be
reported as converged only after 2.2 s. The count now asks the copy whether it still has holes. Test: `fill`, `TestACopyThatHasJustBeenFilledIsNotCalledDamaged`.

## The lab counted a stall until a quiet queue's next message

When a drain closed a connection with a publish in flight, the lab never sent that publish again, and `stall_ms` ran until the queue's next message, seconds later. It now sends it again as a new message
with the same due time. The first attempt still counts as unanswered, and so as infinitely slow in every percentile. A nack is not sent again, since a queue that rejects publishes would make that a loop.
Figures for `stall_ms` from before this change are too high wherever a client's node left. Test: `load`, `TestAnUnansweredPublishIsSentAgainWithItsTime`.

## `drover dev` said "ready" while copies still moved

It waited only for each node to join. It now also waits for convergence. A directory from an earlier run may hold a blocked drain, so after 15 s it says that the cluster has not converged, and goes on.
Test: `interop`, `TestDevIsReadyOnlyOnceItHasConverged`.
