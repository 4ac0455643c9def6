# After a blackout of dense nodes, queues in use wait for all the unused ones

Status: fixed

## How it showed

The project's own [runs on dense nodes](../a-million-on-real-processes.md#a-power-cut-of-dense-nodes) found it. With 62,500 copies on each node, queues took 30 to 50 s to confirm after a blackout.

`scenarios/dense-power-cut.yaml` showed it. These runs had three shared cores for three nodes and the load, and none lost a confirmed message.

| | every queue confirms, s | nacks |
|---|---|---|
| v0.4.0 | 97 | 38,638 |
| `a3afc337` | 98 | 110,979 |
| `a3afc337`, beside builds and tests | 153 | 215,219 |

These are too few runs to say whether the nacks have grown.

## Cause

Every copy asks the others how far they are, and every queue holds an election. They all begin at once, so each turn takes up to seconds. The metadata and the queues in use wait for the same turns.

## Fix

Copies [start when they are needed](../lazy-starts.md), and idle ones rejoin by the shelf. In that scenario all queues in use now confirm after 2.0 to 2.2 s, on 32 cores.
The other copies still start at once for as long as the loop does not lag, and a million queues [took 5.4 and 6.2 s](../births.md#with-a-million).

A queue in use then still waited 100 to 300 ms for its turn to hold an election, while the others started. [Its last leader now stands at once.](../after-a-blackout.md)

## Test

`core`: `TestAfterABlackoutAQueueInUseDoesNotWaitForIdleOnes` passes. Its loops lag, as those of dense nodes do.

`TestAfterABlackoutAQueueInUseDoesNotWaitForTheUnusedOnes` is unchanged, but for its mark: 288 of 3,000 unused copies rejoin before the first confirm, where 2,688 did and it allows half.
