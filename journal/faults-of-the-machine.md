# A hung system disk, a late name server, and a quota

Two independent checks of v0.5.0 found three faults of the machine around Drover. Each stopped a node that had a sound data disk.

## No file on the loop

A voter wrote its anchor on the loop, and synced it elsewhere. With the system disk hung, the next change of voters froze it, and 10 of 20 queues stopped.
One goroutine now writes the latest mark. A goroutine for each mark, as the sync had, could store them out of order, and would pile up behind a hung disk.

| how to find any such call | verdict |
|---|---|
| Forbid importing `os` | The anchor is reached through an interface, from a package that may. |
| A call graph from the loop | Not built. Work and its completion pass through the same helpers, so we expected false alarms. |
| The simulated disk fails a call that comes in a turn | Kept. It covers the data directory in every storm. |
| The runtime's trace of system calls, on real nodes | Kept. It sees every file, on the paths that its scene takes. It failed on the old anchor. |

We expected both tests to pass once the anchor was mended. Both at once found that [the log reads entries on the loop](bugs/log-is-read-on-the-loop.md) when its cache lacks them.

## The advertised address

A node took the local address that leads to its seeds, and skipped those that did not resolve. Debian puts a machine's own name on loopback, so a start 2 s before the name server advertised 127.0.0.1 for good.

To wait for 30 s only moves the fault. To change the address of a running node would touch every link and cell. So the node decides only from what it knows:

1. An address that leads to some seed.
2. Else a seed's name that is loopback only here. The operator has told the other nodes that name. This also mends a first node whose `--join` names only itself.
3. Else loopback, if every seed is `localhost` or a loopback address.

Otherwise it waits, and says why. On Debian, the cluster of the check was whole 4 s after its names resolved.

## Refusals in spite of free bytes

At a quota Linux answers EDQUOT, which counted as a failing disk, so consumers and purges stopped too. Without inodes it answers ENOSPC, and each measurement then undid the alarm, which began 116 to 180 times in one run.

To read inodes from `statfs` would mend one of those, and a quota cannot be read in any portable way. So after a refusal the log believes no measurement until it has really been given two segments' room.
At first only the log's refusals counted. An independent check then found a drain's target without inodes, whose log needed no new file, and which was never given up. So those of cold files count too.
How that attempt fails names the cause. The fact is in the machine's ledger, since the cell that keeps only the metadata seldom needs a file, and its measurements would have ended the alarm.
