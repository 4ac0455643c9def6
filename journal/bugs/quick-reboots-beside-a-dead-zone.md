# With a zone down, machines that reboot in quick turn can leave every queue waiting.

Status: open

## How it showed

[The promise check](../promise-checks.md) lost one zone of six nodes, and then rebooted three machines in turn. It went on to the next as soon as every queue confirmed, about half a second after a start.
In one run of five the metadata then had no leader, and 32 queues confirmed nothing until the zone returned. Nothing was lost.

## Cause

Four running nodes cannot fill five seats, so a dead node keeps one. The metadata and the queues serve again before the rebooted voter has finished rejoining.
If the next machine fails in that moment, two voters are in doubt and a third is dead. That is a majority, so they wait, as they must after a real blackout.
The simulator shows it when the second fault comes 20 ms after the start. With 500 ms it did not, in 40 seeds.

## What would mend it

The window closes only if a node serves nothing until its copy of the metadata has rejoined, which would lengthen every restart. [Shrinking the voters to three](shrunken-metadata-forks.md) lost messages.

## Test

`sim`: `TestMachinesRebootInQuickTurnBesideADeadRack` is expected to fail.
