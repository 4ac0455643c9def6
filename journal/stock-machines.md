# Storms on machines with drifting clocks and the default flags

## The problem

Simulated machines were kinder than real ones. All had one monotonic clock, so nothing tried what leases allow for. All kept receipts, which the default flags do not. None knew its uptime.
And an early TTL was excused after any cold start with two wrong clocks, although the guarantees excuse it only if all in reach are wrong and have rebooted.

## Options

| option | outcome |
|---|---|
| Change all machines | Every seed takes another course, and the checks of waits need a tolerance in all of them. Nothing would play a named `--anchor-dir` any more. |
| Give each storm a second form | Thirty storms make their own clusters, and each new one would have to remember it. |
| Let the seed decide | **Chosen.** From seed 10¹² on, every storm has such machines. `TestStockMachines` plays 17 storms in turn there. |

Each machine's clock gains or loses 499 parts in a million, so two differ by just under the thousandth that leases allow. Each run's clock starts from its own zero. A lease is judged by its holder's clock, and a wait by the fastest.

## What it showed

No lease was broken, and no storm waited for want of a receipt. A storm's dead machines return at the heal or are given up by its operator, so [the open wait](bugs/blackout-beside-a-dead-node.md) still shows only in its own scene.

Storms are too short for drift to add up. [The one bug](bugs/fast-follower-ends-a-ttl-early.md) needs a long silence, and was found by asking what tolerance the check of delays would need.

`TestWrongClocks` aims at the narrower excuse: it sets most clocks wrong together, and stops all machines. At first 5 of 100 seeds failed, and we suspected the broker.
In all five every clock was wrong and every machine had rebooted. The judge had missed the cold start, because a restarted copy names the leader that it remembers. It now requires that leader to be alive.

## The other excuses

| excuse | now |
|---|---|
| A flagged letter could be out of order if it was sent before an unbinding and delivered after it | It must also have reached its queue's log out of order, and after the unbinding began. |
| Any group could diverge after any waiver | Only one that has itself begun a later era. |
| A disk that was ever damaged could stop its node, or be set aside | Only until it is whole again. We tried the same for the restart of an old disk, and that was wrong: a peer that was away may still know a lost run with a higher number. |
| Nacks and 541 are accepted at any time | Still so under faults. `TestFairWeather` has only drains, and accepts none. It also requires every delayed message to reach its queue within 2 s of its time. |

None of these showed a bug, in 40 to 250 fresh seeds each.
