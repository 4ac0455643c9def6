# Under heavy overload, single queues confirm nothing for many seconds

Status: open

## How it showed

In the project's own [drain under overload](../sick-links.md), single queues waited over 40 s for a confirm. `scenarios/drain-overloaded.yaml` still shows that on three cores:
43 s with six nodes, and 54 s with nine, whose median confirm took 2 s. Nothing was nacked or lost. With nine, one queue had already stalled for 19 s, beginning before the drain.

[On twelve machines](../separate-machines.md), a queue stalled for 4.6 s when a lost zone's 16,000 clients reconnected. That may have another cause, and it did not repeat at a smaller size.
With six nodes and 3,000 queues, 2,000 of 6,000 connections came back, and no queue stalled for over 1.6 s for the clients that had stayed.

## Cause

On real processes it is unknown. In simulated time, on links of 256 KiB/s, there are two ways to such a stall.

- The throttle lowers a node's sending account to as little as 64 KiB. A session that has waited is granted 64 KiB, so few queues send at a time.
- A drain fills the links even when clients do not. Their lag reached 4.8 s while the throttle held publishes back. The moves' own traffic is the likely cause.

## Fix

None yet. One attempt capped the grant in `payToSend` at an eighth of the account's limit. These are the longest stalls, for three seeds, or one real run:

| | today, s | with the cap, s |
|---|---|---|
| simulated, twice what the links carry | 10 to 18 | 0.8 to 3.9 |
| the same in a drain | 18 to 20 | 3.8 to 5.2 |
| simulated, two thirds of what they carry | 0.3 to 0.4 | 0.3 to 0.4 |
| the same in a drain | 11 to 20 | 11 to 20 |
| real processes, short of CPU | 43 | 46 |

The simulated scenes watch for only 20 s. The cap was not kept, since it did nothing for the case that was seen.

## Test

`core`: `TestEveryQueueGoesOnConfirmingInADrainUnderOverload`, which is expected to fail. It is short of network and not of CPU, so a fix must also pass the scenario.
