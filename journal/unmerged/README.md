# Work that is not merged

Each file is a series for `git am -3`. None is part of the product, since none is whole or measured yet.

| series | applies to | what it is | what it lacks |
|---|---|---|---|
| `cells.patch` | `e70084b` | Several cells on a machine, with `--cells`, the simulator's storm and `journal/cells.md`. Four cells gave 2.2 times the rate, at 1.35 to 1.5 times the CPU for a message. | One ledger of disk room, the model, an independent check of its change to rejoining, and all documents. |
| `drain-deadline.patch` | `049204c` | [One deadline for a drain](../drain-deadline.md). A rack took 1.8 s in place of 3.0. | Its p99 does not hold. `add-rack`, `drain-rack-dead` and `drain-rack-backlog` were not measured. |
| `drain-cautious.patch` | after the deadline | A drain begins slowly, and speeds up while clients feel nothing. | Any measurement. |

## What to know before going on with cells

- A further cell must never take the first cell's error for its own, or it sets its files aside.
- `Superseded` also means that a cell is not wanted. Such a cell is hidden but still votes, so stops and status use `CellsOf` and `MayRunBesideFirst`.
- Every loop over `Nodes()` must choose between cells and machines.
- Limits for a user or a vhost on a node multiply by the number of cells, and the metrics show only the first cell's warnings.
- In the simulator each cell has a disk of its own, so the storms of full disks and drains do not run with cells yet.
- Three changes to the simulator need an independent check: the limit on destroyed copies counts a machine's cells as one, the lone founder restarts without a reboot, and two errors in restarting cells were mended after seeds 609 and 619.
