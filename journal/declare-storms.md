# Storms of declares

On 1,000 nodes, 2,048 clients declaring at once filled the network of the metadata leader's machine. The leader was voted
out, and a declare was refused ([scale.md](scale.md)). **The fix below has not been tried on 1,000 real nodes,** so that
this was the cause there is an inference: it gives the same symptoms in two smaller models.

## Why the leader missed its heartbeats

A new queue's founders must first show that they live, or a queue could be born without a majority. The leader looks for
their answers after 1 ms and then at growing intervals, and at every look it asked again. After 400 ms it chose other founders
and began anew. So the slower its network, the more it sent: a declare that needs about 8 frames took 120, and the heartbeats
waited in the same line. The next leader met the same clients. On loopback the answer comes before the first look.

Now a node has one such question outstanding, which serves every declare that it is in time for. A slower network gets
fewer questions. The price is that a declare may wait for two round trips to a founder, not one.

## Why a declare failed, and did not just wait

It was already sent again to each new leader, but for 10 s in all, whatever the reason for the delay. Now a command has 25 s, unless
its node has had no leader in reach for 5 s. A leader without a majority steps down, so without one the error comes after 10 s as before.
The limit is below the 30 s that the HTTP API waits. Lookups still have 10 s, since a publish waits behind them.

## Measured

**In simulated time:** 1,000 real controllers, feeds and peer links declare 20,000 queues. The leader's network carries a fixed number of
frames a second. Raft is a stand-in that holds no election, so we count how often a voter took the leader for dead. Three seeds each.

    go test ./internal/control/controller -run none -bench DeclareStorm -benchtime 3x

| frames a second, clients | | refused | leader given up | frames a queue | seconds |
|---|---|---|---|---|---|
| 50,000, 2,048 | before | 5,992 to 6,248 | 16 to 21 | 121 to 123 | 48 to 49 |
| | once for each declare (one seed) | 0 | 0 | 8.4 | 3.4 |
| | **one outstanding** | 0 | 0 | 7.7 | 3.1 |
| 25,000, 8,192 | before | 19,998 to 20,000 | 4 | 73 to 81 | 30 |
| | once for each declare (one seed) | 0 | 4 | 10.7 | 8.6 |
| | **one outstanding** | 0 | 0 | 4.8 to 4.9 | 3.8 to 3.9 |

**With real processes:** 48 nodes on one machine, each in a network namespace, and 2,048 connections declare 24,000 queues
(eight `drover-lab load --declare-only`). Each of the five voters' links is held to 4,000 packets a second each way
(`tc ... tbf rate 120mbps burst 200k limit 200m mpu 30000`). The machine was very busy with other work.

| three runs each | outcome | times that a node took up the leadership |
|---|---|---|
| before | a declare refused, in two; not finished after 40 s, in one | 6, 16, 11 |
| after | all declared in 12.9, 12.4 and 12.6 s | 0, 0, 0 |

With no limit on the network, and on that same busy machine, nothing changed by more than the noise:

| seconds | before | after |
|---|---|---|
| 12,000 queues declared on 16 nodes | 1.50, 1.45, 1.18, 1.36, 1.46 | 1.30, 1.36, 1.46, 1.24, 1.47 |
| on 48 nodes | 2.07, 2.22, 1.98 | 1.34, 2.35, 2.62 |
| `drain-rack.yaml` at 3,000 msg/s | 6.0, 14.9, 16.2 | 7.3, 13.8, 10.2 |

## What still fails

At 1,500 packets a second the same run still lost its leader several times, in both of two runs, and in the one that we let go on a declare
was refused after 10,000 queues (before, within the first hundred). The line was on the leader's way in, with up to 1,700 packets. Each client's
request is a packet, so 2,048 of them are more than the 1.25 s of silence that is allowed, and each node may add 25 reports a second. A gateway could gather
its requests, and nodes could report less often to a slow leader. We built neither.

Lookups and drains ask no founders, so this does nothing for the times that they unseated the leader.

## Wrong guesses

- **That the leader's loop was short of CPU.** Stopped for 90 ms in every 100, on 24 nodes, it kept its leadership and refused nothing, before the fix too (one run each).
- **That it had to push back on declares,** with a bound on those in flight. At 1,000 nodes each gateway had two, so no bound there would have been reached.
  More clients in fact cost fewer frames a queue, since they share entries and updates.
- **That narrowing the leader's link alone was a fair test.** The old code then finished sooner, by losing the leadership to a node with a free link.
