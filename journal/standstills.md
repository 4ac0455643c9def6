# Telling a standstill from a slow network

Waits follow the round trips, so that [overload](sick-links.md#when-every-link-is-slow) cannot stop elections. A pause of 47 s then made round trips of 47 s, and
[elections waited for minutes](bugs/pause-puts-off-elections.md). Some round trips had to be left out.

| option | why not, or why |
|---|---|
| Leave out those over 15 s | The check that found the bug tried it, and its script passed. But a pause of 14 s would still give timers of a minute. |
| Leave out those during which the node's own timers were late | Not built. On starved cores every turn is late, by up to 2 s, and those are the round trips that must count. It also misses the other two cases below. |
| Leave out those on a link that is down | Not built. A sudden overload takes every link down, and only a rising lag brings them up again. The paused node has no link down either. |
| Count a slow one only if one at least half as slow had ended before it began | Built first, and it mended the bug. But behind a capped link the line grows faster than that, so no round trip counted. The simulator saw such a node taken for dead, in 1 seed of 8. |
| **Take a single jump for a standstill, and subtract it from the round trips that span it** | Whatever stood still, the round trips jump once. A line grows in steps, which still count, and slowness that lasts makes a second jump. |

I first thought that only the paused node was wrong. A test of two nodes showed the same lag, of up to 90 s, on the node that had *not* paused, and after a cut in which the network kept the frames.
One rule covers all three, and needs no knowledge of the cause.

Two long pauses in quick succession do look like slowness. So a round trip also counts as 5 s at most, and a timer shrinks as the round trips are forgotten. The worst case then ends about 10 s after the last slow one.

## Why the simulator had missed it

Its paused nodes did keep their old frames, but fresh ones followed within a millisecond, and the lag needs two beats to rise. My first change only delayed the fresh frames, and the old code still passed 30 seeds of 30:
the first pre-vote was late, but arrived. On real sockets the peers have given up their connections, so that pre-vote is lost, and the *second* campaign gets the long timer. With frames lost for 1.5 s, the old code failed most seeds.

## At full size

`drover-lab run scenarios/drain-rack-paused.yaml` has 48 nodes, 12,000 queues and 12,000 messages a second. It kills four nodes of a rack, pauses four of another for 47 s, and drains the first rack.
These are ten runs in a row. All nodes and clients shared six cores of a busy 32-core machine.

| run | load average | drain, s | after the resume, s | confirm p99 before any fault, s | longest wait of a queue with a majority, s | confirmed | violations |
|---|---|---|---|---|---|---|---|
| 1 | 65 | 72.4 | 25.4 | 4.9 | 31 | 1,328,570 | 0 |
| 2 | 118 | 67.4 | 20.4 | 2.5 | 26 | 1,262,493 | 0 |
| 3 | 150 | 72.2 | 25.2 | 6.3 | 74 | 1,367,167 | 0 |
| 4 | 172 | 70.4 | 23.3 | 12.7 | 70 | 1,289,266 | 0 |
| 5 | 123 | 70.3 | 23.3 | 6.6 | 42 | 1,260,923 | 0 |
| 6 | 118 | 65.6 | 18.6 | 2.5 | 20 | 1,234,235 | 0 |
| 7 | 106 | 73.6 | 26.6 | 1.9 | 47 | 1,299,996 | 0 |
| 8 | 106 | 67.9 | 20.8 | 12.6 | 57 | 1,246,799 | 0 |
| 9 | 131 | 67.6 | 20.5 | 21.4 | 35 | 1,341,148 | 0 |
| 10 | 246 | 68.6 | 21.6 | 26.2 | 55 | 1,301,502 | 0 |

Each drain ended, and the lab found every confirmed message, and nothing left on the drained nodes that ran. The old code was not run in this scenario. In a like one it had taken 380 s, and stuck in 3 runs of 7.

The cores were overloaded before any fault, so these runs say nothing good of latency, and the long waits of queues with a majority were not traced. In run 3 [a paused node counted as live for 32 s](bugs/long-turns-put-off-a-verdict.md).
Three more runs had a cure for that, which was not kept, at load averages of 191 to 305. Two drains took 85 and 81 s, and one run stopped before any fault.
