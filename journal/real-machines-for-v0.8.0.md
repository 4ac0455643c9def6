# Real machines, for v0.8.0

## The questions

One machine cannot answer these. Its nodes share cores, a disk and a loopback, it carries a fortieth of the traffic, and it cannot drop what was not synced.

1. Where does a rack's time go at full size, now that [snapshots go in parts](snapshots-in-parts.md) and [moves have a window](a-window-for-moves.md)? The window follows the worst node's lag, and only separate machines have one starved node among fifty sound ones.
2. What do the changes that follow from that gain there?
3. How soon after a blackout do queues in use confirm, and is anything lost?

## The method

There were 56 machines of 8 cores with five cells each, in three zones, 41 of 3 cores for the clients, and one to steer. Traffic passes through a tunnel in user space on the machines' own cores.
A million queues had a binding each. 100,000 had a consumer, and 10,000 of those shared 500,000 messages of 1 KiB a second by Zipf 0.8, over 200,000 connections. 25,000 more held 400 MiB, since a disk has 8 GiB.

The rack, two of its eight nodes and one of the eight newcomers were drawn at random for each run. Those three were frozen 50 s into the load, as the newcomers left maintenance and the drain began. The time counts from then.
`drover-lab await --trace` verified the end on every node. Then the three were thawed, and every node lost its power and what it had not synced, still under the full load. `drover-lab load` checked every message.

Beside the load, a bare program took 1 KiB from a client through a gateway and a leader to two followers, and synced it. That is the least that a confirm can cost on those machines at that moment. Each node also took a profile, and its metrics were read eight times a second.

## Before

This is one run of `abb855a9`. The hosts withheld 4% of the median node's CPU, and 51% of the worst one's.

| | took | the limit |
|---|---|---|
| the rack is retired, verified | **17.9 s** | [about 1.5 s](where-the-time-goes.md#before-the-work-on-speed) with round trips of 6 ms |
| a bare round trip: median; p99 | 31 ms; 110 | 2.2; 11 without the load |
| a steady confirm: median; p99 at the median client machine | 130 ms; about 350 | 87; 247 for the bare program |
| a steady confirm: p99 of all | over 50 s, and growing | |

| phase | nodes | half | 90% | last | up to the 90%: cores of 8 | MB/s sent | moves waited for the scheduler | for their steps | no move to lead |
|---|---|---|---|---|---|---|---|---|---|
| lead 2.0 million changes | 41 | 10.0 s | 17.3 | 17.6 | 2.6 | 48 | 60% | 4% | 36% |
| receive 496,000 copies | 13 | 15.7 | 17.0 | 17.2 | 2.7 | 67 | 9% | 4% | 87% |
| fetch 284 MB | 7 | 11.3 | 16.6 | 16.6 | 2.8 | 67 | 11% | 0% | 89% |
| erase 373,000 copies | 6 | 13.2 | 17.6 | 17.6 | 1.8 | 18 | 43% | 3% | 54% |

| s | what happened |
|---|---|
| to 0.7 | The newcomers left maintenance, and the drain was committed. |
| to 2.4 | The plan reached the nodes. The hung newcomer's share was planned again at 3.0. |
| 1 to 5 | A tenth of the copies moved. Each leader had 10,000 to 19,000 waiting. |
| 5 to 8 | Four fifths moved, at up to 190,000 a second. |
| 10.5 | The metadata's own copy had moved. |
| 9 to 17.6 | The last 25,000 moved, most of them from one leader with 24% of its CPU withheld, at 1,000 a second. |

- **The machines waited for our own pace, which protected nobody.** They were 55% busy, and the clients' median did not change. A round trip of 31 ms always counts as lag for the window, whose thresholds were chosen on loopback.
- **The tunnel was near its limit.** Its process took 70% of a core on every node, and the round trip was five times that of [the last run at this rate](real-machines-for-v0.7.0.md#the-whole-target). So the 17.9 s and that run's 10.1 s are not of like machines.
- **Six of 48 nodes were called sick before the drain,** two of them with round trips no worse than the others'. When the frozen nodes' clients reconnected, 22 were. Their handovers competed with the drain.
- **The busiest queue got about half of its 18,000 a second,** and its publisher fell a minute behind. That is the p99 of all.
- **After the blackout** publishes were taken from the sixth second. The median was as usual after 17 s, and the median client machine's p99 after 28. Status did not answer for 20 s.
- Nothing was lost, reordered or nacked, of 114 million.
