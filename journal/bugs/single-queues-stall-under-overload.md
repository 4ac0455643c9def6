# Under heavy overload, single queues confirm nothing for many seconds

Status: open

## How it showed

In the project's own [drain under overload](../sick-links.md), single queues waited over 40 s for a confirm. `scenarios/drain-overloaded.yaml` showed that on three cores:
43 s with six nodes, and 54 s with nine, whose median confirm took 2 s. Nothing was nacked or lost. With nine, one queue had already stalled for 19 s, beginning before the drain.

[On twelve machines](../separate-machines.md), a queue stalled for 4.6 s when a lost zone's 16,000 clients reconnected. That may have another cause, and it did not repeat at a smaller size.
With six nodes and 3,000 queues, 2,000 of 6,000 connections came back, and no queue stalled for over 1.6 s for the clients that had stayed.

On six nodes that share one crowded core, a drain [still has a p99 of up to 3.3 s](../a-window-for-moves.md#what-is-left).
Other delays under load were never traced, and may have these causes or others. [On machines whose hosts withheld CPU](../real-machines-for-v0.7.0.md), the p99 was up to 8 s before a drain and 10.7 s in it, and up to 5.8 s after the loss of a zone.
[Whole checks of the promises](../promise-checks.md) on a machine with a load of over 400 had delayed messages up to 29 s late. None of these runs has been repeated with v0.8.0.

## Cause

On real processes it is unknown. In simulated time, on links of 256 KiB/s, there were two ways to such a stall.

- The throttle lowers a node's sending account to as little as 64 KiB. A session that had waited was granted 64 KiB, so few queues sent at a time.
- A drain fills the links even when clients do not. The leaver's links lag by 2.4 s while the throttle holds publishes back, and what fills them is the moves' own bytes.

## Fix

The first is fixed: a grant is at most a sixteenth of the account, and [the door](../the-door.md) gives channels turns. Moves now [start more slowly while links lag](../a-window-for-moves.md), but the bytes that they fetch keep their floor and their 4 MiB in flight, so the second remains. The simulated stall in a drain is 5.6 s with v0.8.0.

| longest stall, at twice what the links carry | before, s | now, s |
|---|---|---|
| simulated | 18 | 0.8 |
| the same in a drain | 19 | about 4 |
| `drain-overloaded`, six nodes on three busy cores, each run | 25.8, 15.6 | 7.1, 8.2, 6.5 |

That drain now ends in 2 to 3 s and took 25 to 44, so its stalls have less time to show. Before it, the rate was a tenth lower: 78,000 and 79,000 a second against 88,000.
The simulated scenes watch for only 20 s. An earlier attempt, with the smaller grant alone, did nothing for real processes that were short of CPU: 43 s became 46.

## Test

`core`: `TestEveryQueueGoesOnConfirmingWhenTheLinksAreFull` passes. `TestEveryQueueGoesOnConfirmingInADrainUnderOverload` allows 2 s, and is expected to fail.
It is short of network and not of CPU, so a fix must also pass the scenario.
