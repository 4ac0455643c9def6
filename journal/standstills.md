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
