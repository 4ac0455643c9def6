# Making room for a copy that fits nowhere

## The problem

An independent check of `5234f1b` found two faults. On nine nodes that were 60 to 73% full, a queue that took 42% of a disk could be neither drained nor repaired,
though smaller queues could have made way, and nothing warned of it. And a dry run said that a queue of five copies fitted, after which the drain waited for ever:
the dry run let copies share racks and the drain did not.

## What was built

A copy that fits nowhere gets a *promise* of one node's room, and other copies are evicted from that node (`placement/room.go`). It moves in a later plan, when the room is there.
No plan is stored. The search counts the moves under way as done, so each plan, under any metadata leader, finds the same promise again.

| the search tries | it is complete for |
|---|---|
| a node that has room once the moves under way end | no move |
| any number of evictions from one node; of the first eight nodes that can be cleared, the one that takes the fewest bytes | one move |
| one move anywhere, and then such evictions | two moves |

Each of the last two has a budget of four million steps in a pass, so completeness holds only for clusters small enough not to use it up. An evicted copy may be larger than the one that it
makes way for, since it can sometimes go where that one cannot. In 50,000 random clusters of 4 to 10 nodes, a search of all sequences found that 8,119 needed one move and 2,892 two.
The planner made room in all of those, and in 1,718 of the 3,307 where two moves were not enough.

The dry run calls the same planner with the drain's own options, and follows its plans to their end. A drain now waits for a rack only if sharing one would put a queue's majority there,
which is what `--allow-shared-racks` always said. Of 100,000 random drains and losses, 65,076 were forecast to fit, 24,769 of them by making room. All of those finished, with their moves ending in a random order.

    go test ./internal/control/placement -run 'TwoMoves|Forecast' -v -histories 10000     # five clusters for each history

The warning `node_loss_irreparable` first clears nodes by a sum, and then forecasts the loss of each that is left. With more than 100,000 queues it makes one forecast in a turn, the likeliest first.

## What I guessed wrong

- **That one function would make the dry run true.** Moves end in any order, and a copy that takes the first room to appear may take another's: 6 of 6,460 accepted drains did not finish.
  Now a plan waits for the moves under way if every copy would then find a place, and after this plan some would not. That can delay a repair too, in a cluster that tight.
- **That one pass gives a stable plan.** About 5% of plans were followed by more moves with nothing changed. A plan now repeats its pass until nothing changes, up to eight times.
- **That searches which each make progress cannot cycle together.** Two waiting copies sent a third back and forth. Now no eviction starts behind one that must itself wait, and none goes to a node that
  is being cleared. No cycle is left in the 100,000 clusters. For one waiting copy there is an argument, in `room.go`; for several there is only that test.
- **That a cleared node looks cleared.** A node reports its copies at once and its free space a second later, so erased bytes looked like another program's. In the simulator the planner then
  cleared a second node into the first, for ever: 2 of 40 seeds never ended, and 18 more moved too much. Such bytes now count as leaving, for up to 5 s.
- **That clearing to the byte is enough.** Sizes drift, and 26 of 200 seeds needed another round. With half a percent of the disk to spare, and promised too, none does.

## Cost

At 1,000 nodes and 250,000 queues, on a busy shared machine, with two iterations each (`go test ./internal/control/placement -run xxx -bench Room`):

| | ms |
|---|---|
| the warning, when the sum clears every node | 30 to 65 |
| the warning, with one forecast | 380 |
| a plan that makes room for one large queue; its dry run | 170; 390 |
| a plan for a rack that does not fit; its dry run | 460; 690 |

For the older benchmarks, which make no room, the medians of three runs were 0.7 to 1.3 times those of `5234f1b`. Runs of one program differed as much, so a change of a tenth would not show.
