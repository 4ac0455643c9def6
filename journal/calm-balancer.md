# A balancer that leaves bursts alone

## The problem

At `5234f1b` a node shed copies as soon as it was 8 points fuller than the cluster, or 1.2 times as busy as the median. An independent check filled and emptied 200 MiB every 15 s,
and saw 184 moves in 90 s. In the controller's test rig the same pattern moves 163 copies in ten minutes. Status could also say `converged` while removed copies were still on their disks.

## The rule

Each plan reports the nodes that are too full or too busy. The metadata leader notes since when, and forgets an imbalance as soon as one plan does not report it.
**Copies move for an imbalance that has lasted two minutes, or from a disk that will be within 2% of its alarm in 10 s.** Leaders follow traffic at once. A join or the end of a drain still evens
out counts and disks at once. The rig's bursts now move no copy (`go test ./internal/control/controller -run Bursts`).

That replaces the lower threshold that applied for 40 s after traffic was spread, and the pause of 15 s after a drain, a repair or a join. Bytes and load have separate clocks, or a node that one
queue keeps busy would shed copies for every burst of bytes. A new metadata leader starts the clocks again, which can only delay a move.

Only this was built. The others were rejected by reasoning.

| | |
|---|---|
| Smooth each queue's size over minutes | A burst's mean is still an imbalance, and the rules for room need the present size |
| Keep each queue's least size over minutes | It is state for 250,000 queues, where a clock for each node does the same |
| Call a disk "about to fill" if it would within the two minutes | At 100 MiB/s that is 12 GiB, so a short burst would count on most test disks |

## What it costs

Without the lower threshold, a node can come to rest just under 1.2 times the median, and noise can take it over. With 3% of noise, that moved 3 leaders in one of 15 shifts of traffic, none in the others, and no copy.
A node that handing over leaders cannot relieve stays busy for two minutes. `scenarios/shifting-traffic.yaml` expects no move after 80 s, and has not been run with this rule.

## Convergence

The leader compares each live node's own count of copies with the records. A node now reports an erasure in its next batch, 40 ms later, so that `converged` does not wait for its next tick.
