# A declare that the fence turned back was placed twice

Status: fixed

## How it showed

Four tests began to fail at `bd98e8ce`, because their first queue went to other nodes. A review of the changed tests found why. No release has it.

## Cause

The metadata's leader chose a new queue's nodes before it asked its fence. A node's first declare in a term is always turned back once, so the placer counted a queue that was never made.

## Fix

The fence is asked first, and again before the proposal.

## Test

`controller`: `TestADeclareThatIsTurnedBackIsPlacedOnlyOnce`.

## Cost

None.
