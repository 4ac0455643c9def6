# After a blackout of dense nodes, queues in use wait for all the unused ones

Status: open

## How it showed

The project's own [runs on dense nodes](../a-million-on-real-processes.md#a-power-cut-of-dense-nodes) found it. With 62,500 copies on each node, queues took 30 to 50 s to confirm after a blackout.

`scenarios/dense-power-cut.yaml` still shows it. These runs had three shared cores for three nodes and the load, and none lost a confirmed message.

| | every queue confirms, s | nacks |
|---|---|---|
| v0.4.0 | 97 | 38,638 |
| `a3afc337` | 98 | 110,979 |
| `a3afc337`, beside builds and tests | 153 | 215,219 |

These are too few runs to say whether the nacks have grown.

## Cause

Every copy asks the others how far they are, and every queue holds an election. They all begin at once, so each turn takes up to seconds. The metadata and the queues in use wait for the same turns.

## Fix

None yet. Starting 32 copies in a turn, and not 1,000, took 40% off, and was not merged. A cure needs questions and elections in bulk, which changes the protocol of rejoining.

## Test

`core`: `TestAfterABlackoutAQueueInUseDoesNotWaitForTheUnusedOnes`, which is expected to fail. It counts work and not time: all 3,000 unused copies of a node rejoin before the first confirm.
A cure that only made rejoining cheaper would need another count.
