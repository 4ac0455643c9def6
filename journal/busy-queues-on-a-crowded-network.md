# The busiest queues on a crowded network

**Problem.** On 56 machines the busiest queue was offered 18,000 messages of 1 KiB a second, and got 11,000 to 13,000. Its publisher was 57 s behind after 45 s. The second queue was stuck at times too, at about 8,000.
A bare round trip took 31 ms, with a p99 of 110, where the idle network took 2. Everybody else's confirms took 130 ms.

## It was not the session's window

Its first gateway's door was narrow for 18 s of the first 29, and that node then let its clients go, [on a false verdict](bugs/sound-nodes-blame-their-links.md). The metrics begin later, and are the second gateway's.

That gateway's session was full, with 8 MiB on their way, so each message was inside for about 650 ms. That looks like a window that is too small. But:

- For four seconds that node's door was narrow, and about half as much was inside. The rate stayed the same. So the rest only stood in a line, and a wider window would have lengthened it.
- The links that were [bypassed](../docs/operations.md#when-a-link-breaks) again and again were mostly those of the few nodes with the heaviest flows.
- At a pass of 130 ms [each of our windows](busy-queues-at-a-distance.md) lets in 60,000 a second or more, while the door is open. It was open for most of that time.

So one path carried only 8 to 14 MB/s, where the queue needs 19 from its gateway to its leader, and from there to each follower.

**A second run showed that this is the network's limit for one pair of machines.** It had a bare round trip of 15 ms, and recorded TCP's state. One bare stream between two loaded machines got 23 MB/s, and the busiest queue stayed 3 to 19 s behind.
On the 14 connections with most unsent bytes, TCP's own round trip was 38 to 295 ms, with up to 2 or 3 MB on their way. So the line was in the network. Five had resent 1 to 3% of their packets, against 0.06% of all. No window was changed.

## What could be shown on one machine

Six nodes ran in a network namespace whose packets crossed a tunnel with an MTU of 60,000, as on those machines. Each connection's delay wandered, with a log-normal spread like the recorded one. The kernel's TCP was real, and a proxy would have hidden it.
One queue got 18,000 messages a second for 25 s, from a node without a copy. The machine was shared, and runs of one build differ widely.

**The kernel preferred BBR.** That keeps about twice the product of the rate and the *quickest* round trip on its way, which is too little where most take several times as long. These are two runs each, with the door held open:

| round trip | confirm's median in ms: BBR | CUBIC | delivery's median: BBR | CUBIC |
|---|---|---|---|---|
| 31 ms | 203, 206 | 173, 174 | 367, 795 | 195, 196 |
| 31 ms, with longer and wider swings | 373, 385 | 254, 255 | 10,617, 11,076 | 6,193, 7,799 |
| 40 ms, with quick swings | 234, 244 | 220, 226 | 2,998, 6,226 | 885, 1,393 |
| 31 ms, and a packet in 1,000 lost | 201, 203 | 176, 193 | 2,097, 2,523 | 228, 688 |

So I had [links use CUBIC](busy-queues-on-a-crowded-network-cubic.patch), as they do on most Linux systems anyway. The price is on a lossy network: with 5 packets in 1,000 lost, a bare stream of 20 MB/s had a p99 of 1,344 ms with CUBIC, and 150 with BBR.
Beside one node of ten that lost 20% of its packets, at 31 ms, the p99 of all confirms was 2.0 s, against 0.4 (one run each, of 32 s). **I took it out again** after the second run: my tunnel had no bottleneck, and the real one has, and loses packets there. CUBIC was never run on those machines.
I first took BBR for the whole cause, since it fell behind in most of the first runs. But with the door held open it confirmed the whole rate.

**The door did the rest.** A load that begins at once finds the door without a baseline. It narrows to a quarter of the rate for about 1.5 s, guesses the baseline, and widens. It must then keep up for a second to open.
But it halved its guess whenever a second's median was a quarter higher, even if nothing waited any more. Each such round put the queue seconds further behind.

These are from the model of `width_test.go`, with a pass that varies by a third, and room for twice the demand. They are the median and the worst of 15 seeds, for the seconds of 60 in which the door was narrow.

| a guess is given up | pass of 140 ms | of 200 ms | four nodes on a full cluster: the slowest confirm |
|---|---|---|---|
| as before | 4; 59 | 59; 59 | 49 ms |
| **only while messages wait** | 4; 36 | 20; 59 | 49 ms |
| only once the rate has stopped growing | 4; 15 | 6; 59 | 1,715 ms |
| only if the median is two fifths higher | 4; 15 | 5; 59 | 534 ms |
| by a third, and not by half | 4; 31 | 33; 59 | 266 ms |

The [last three](busy-queues-on-a-crowded-network-guesses.patch) weaken the protection against overload, since nodes then outbid each other.

## What stands in the way

- One queue gets no more than one pair of machines carries.
- The door cannot tell a crowded network from its neighbours' overload. With passes of over 100 ms and room for only 1.3 times the demand, a door that has narrowed stays so, and the busiest publisher falls behind without a bound.
- In the same model eight nodes on a full cluster outbid each other with either rule, to about 3 s after a minute. Two and four do not. That was not tried on real nodes.
- A prefetch of 4,096 allows about 18,000 deliveries a second when an ack takes 170 ms to make room. That is the likeliest bound of the deliveries above.

## Fewer writes

Those machines run out of packets, and each wrote to its peers 5,500 times a second. That is 47 [trunks](trunks.md), each about every 8.5 ms. The whole gap in place of half might save up to half of them, and adds nothing on a quick network.
But on a crowded one it adds about 6 ms to each of a confirm's four hops, and a machine's clients send and get about 40,000 packets a second. When trunks halved the writes, the round trip hardly fell. It was not tried.
