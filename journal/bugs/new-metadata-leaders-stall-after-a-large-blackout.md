# After a blackout of a million queues, each new leader of the metadata stalls and is deposed

Status: open

## How it showed

56 machines with five cells each, a million queues and 200,000 clients lost power, at `97ca09e6`. No confirmed message was lost.
But 29% of the publishes failed for a minute, with 789,000 nacks, and 22,000 connections were closed.
The metadata had nine leaders in 47 s. The loop of at least five took a single turn of 2 to 6.7 s, which began 3 to 5.5 s into its term.

## Cause

It is not known. Twelve nodes with 206,000 queues showed no turn over 0.4 s, and 48 nodes with a million, of which 10,000 were in use, recovered in 6 s.

## Fix

Three kinds of work had no bound in a turn, and now have one. **None is shown to be the cause,** and the blackout has not been repeated.

| work | cost, by count | bound |
|---|---|---|
| All requests for the status wait 3 s for a new leader, and were then answered one by one. | 35 to 90 ms each, with 200,000 queues that clients look for | They share one status, and statuses take a fifth of the loop at most. |
| A node's first report takes a pass over all placement groups, but counted only as its bytes. | 6 to 11 ms for each of 280 cells | The pass counts. |
| Each lease on an exchange with many bindings encoded a MiB, and one entry released them all. | 4 ms for each cell and exchange | Pages are encoded once, and a few are sent in a turn. |

The first fits the time of the stalls, but that run is not known to have asked for so many statuses. The third cannot be the cause, since its clients did not use those exchanges.
A turn still takes every message that has arrived, from all links. That is the next suspect. The next run should fetch `/debug/pprof/goroutine?debug=2` from the leader while it stalls.

## Test

No test shows the stall itself. In `control/controller`, `TestAllWhoWaitForANewLeadersStatusShareOne` and `TestAFloodOfLeasesOnALargeExchangeIsGrantedOverManyTurns` failed without their bounds. The second row has no test.
