# Placement: few neighbours, without losing balance

## The problem

With copies placed freely, a node in a cluster of 1,000 shares queues with 731 others. Its links then carry
no batches, and its heartbeats grow with the cluster. Few neighbours fix that, but fewer nodes share a repair.

## Options

Only the last was built. The others were rejected by reasoning.

- **Fixed copysets.** Two nodes of a set have no other common neighbour, so every repair makes new links.
- **Cells of 33 nodes.** They must be stored, split and merged, and balancing between them is a second planner.
- **A ring alone.** Positions that interleave racks shift when a node joins, and all links shift with them.
- **A price on new links, seeded by a ring.** The planner counts the links that placement already has.
  First links go to nodes nearby on a ring, which makes many triangles, so most later moves need no new link.
  Nothing is stored. Racks, and the cap on copies, outrank the price.

## Measured

    go test ./internal/control/placement -run Report -report -v

750 copies a node; 6 racks at 48 nodes, else 10. These are counts from the planner, not from a running cluster.

| nodes | bound | links a node | nodes sharing one node's repair (most for one) | pairs of failures that stall a queue | queues they then stall |
|---|---|---|---|---|---|
| 48 | 32 | 24 | 47 (18) | 51% | 62.5 |
| 48 | none | 40 | 47 (17) | 85% | 37.5 |
| 250 | 32 | 26 | 55 (17) | 10% | 57.7 |
| 250 | none | 225 | 249 (5) | 90% | 6.7 |
| 1,000 | 32 | 26 | 55 (17) | 2.6% | 57.7 |
| 1,000 | none | 731 | 683 (2) | 73% | 2.1 |

The expected number of stalled queues is the same either way: a bound makes it rare and large. A whole rack's
drain is shared by all survivors either way. At 1,000 nodes the busiest takes 100 copies, against 85.

| bound 32 | copies moved | time to plan | most copies / mean | links, mean and most |
|---|---|---|---|---|
| 48 nodes, nothing to do | 0 | 1-3 ms | 1.00 | 24, 24 |
| 48, drain a rack | 6,001 | 15 ms | 1.00 | 24, 24 |
| 48, add a rack | 5,135 | 16 ms | 1.01 | 27, 31 |
| 1,000 nodes, nothing to do | 0 | 71 ms | 1.00 | 26, 26 |
| 1,000, drain a rack | 75,002 | 247 ms | 1.02 | 26, 26 |
| 1,000, drain 100 at random | 75,010 | 250 ms | 1.05 | 28, 32 |
| 1,000, add a rack | 66,261 | 304 ms | 1.10 | 28, 34 |

Placing a new queue takes 3 µs at 48 nodes and 8 µs at 1,000 (`-bench Place`).

## Wrong guesses

- **Donors should stay at their share.** With a floor of 98%, one node added to 1,000 had to collect from
  all over and got 133 links. With 92.5% it gets 32. The cost is that some nodes stay at 1.10 times the mean.
- **A link is worth 4% of a node's load** (12% over the bound). Draining a rack then took nodes from 26 links
  to 31, and replacing one left a node with 51. At 20% and 60% those are 26 and 27, for almost the same balance.
- **Filling must end, since no move makes a node hungry.** It did not: two nodes that were both filling, and
  both above the donors' floor, passed a copy back and forth for ever. Lowering the floor showed it. Now every
  gift must narrow the gap between giver and taker.
- **A new queue's leader should be the least loaded node.** With racks of 3, 2 and 2 nodes, the large rack holds
  fewer copies a node, so it collected leaders, and the planner then moved them. Now it is the one that leads least.

## Known limit

Nothing removes links, so they creep up as nodes are replaced. Draining 100 random nodes of 1,000 and then adding
100 gives a mean of 33 links (most: 66); five times, 40 (89); ten times, 57 (113). A slow pass that empties
the thinnest links would cure it, at the price of moves that nobody asked for.
