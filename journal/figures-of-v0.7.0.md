# Figures of v0.7.0

**Question.** The page on performance had figures of a dozen commits. What does the release's own code measure?

`860b1e4f` and v0.5.0 (`6f75ac73`) ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores and one disk. One lab, that of `860b1e4f`, drove both. Every run is here.

## A rack with 100,000 queues

    bin/drover-lab run scenarios/100k-drain-rack.yaml --drover BINARY --set steady=5s --set settle=0s --set idle=3s

| | v0.5.0 | `860b1e4f` | target |
|---|---|---|---|
| CPU withheld, s | 129, 6, 16 | 130, 140, 124 | |
| CPU used, s | 1,280, 990, 1,132 | 972, 1,051, 1,054 | |
| done, s | 9.73, 6.42, 11.0 | 4.33, 6.51, 5.34 | 1.5 |
| staying clients' worst 5 s of p99, ms | 172, 69, 77 | 111, 159, 85 | 1.5 times that before |
| the p99 before, ms | 29.8, 15.7, 16.0 | 26.4, 24.6, 23.2 | |
| their longest stall, ms | 326, 162, 149 | 211, 366, 161 | |
| steady cores | 17.2, 15.9, 16.1 | 17.7, 19.1, 19.4 | |
| steady resident memory, MiB | 8,860, 8,806, 8,719 | 8,551, 8,421, 8,363 | |
| resident bytes for an idle copy | 13,753, 14,825, 14,012 | 3,681, 4,172, 2,786 | 1,000 |
| declares, s | 13.1, 9.8, 10.0 | 10.1, 8.7, 8.9 | |

No run had a violation, or a nack for a staying client. **All three targets are missed.** [The roofline](one-pace-for-moves.md#what-is-missed) is 2.5 s with every spare core, and over 5 s unfelt.

The median drain takes 0.55 of v0.5.0's time, but our slowest run was slower than its fastest. The host withheld over a tenth of the CPU from each of our runs, and from only one of v0.5.0's.
So the p99s cannot be compared, except in the first pair, where ours is lower. On a calmer host `5c0052c8` had taken [4.3 to 4.9 s](figures-before-v0.7.0.md#retiring-a-rack). This series cannot tell whether the host or the later changes made the difference.

## Which earlier figures stayed

We compared each measured commit with the release, and kept a figure only if the code that it measures is the same.

| figures | commit | verdict |
|---|---|---|
| [logins](logins-after-a-move.md#a-drain-without-vouchers) | `2f53573e` | Kept. |
| [a half-dead machine](half-dead-table.md) | `311543bc` | Kept without its drains, since the pace of moves has changed. |
| [a hung disk, and idle memory](beside-rabbitmq.md) | `61b456d6` | Kept. The later charge of deliveries to a session's credit is on their path, but should not matter at 2,300 messages a second. |
| [MQTT](mqtt.md#the-drain-that-gave-no-result-and-memory) | `eb788a61` | Memory is kept, although a consumer has gained a few fields. Its rate and its drains are not, since windows, credit and the pace have changed. |
| [the cost of a message](tail-of-a-message.md#every-row-of-the-targets) | `b27e270c` | Not kept, since credit and the door have changed. |
| [the drains of 12,000 queues](one-pace-for-moves.md#in-turn-with-the-code-before), and backlogs | `137a47f5` and earlier | Not kept, since the pace and the reports have changed. |

## Not run

There was no time on the quiet machine for `drain-rack`, `replace-deep-dead` or `dense-power-cut`.

## Saturation

These runs are of the release itself, in turn with v0.5.0 and in this order, with `--set steady=5s --set settle=0s`. None had a violation. The host calmed down as they went, so they do not show which is faster.
In the last pair, with equal CPU withheld, the two are level. The target of 1.3 times is missed. With 1,000 queues, v0.7.0 used about 30% more memory in each pair, which was not traced.

| release | CPU withheld; used, s | one queue: a second; p99, ms; µs; MiB | 1,000 queues: the same |
|---|---|---|---|
| v0.5.0 | 114; 160 | 138,000; 160; 33; 1,375 | 132,000; 651; 103; 3,836 |
| v0.7.0 | 101; 175 | 151,000; 65; 33; 1,146 | 178,000; 367; 80; 4,785 |
| v0.5.0 | 90; 178 | 171,000; 62; 29; 1,372 | 226,000; 231; 66; 3,669 |
| v0.7.0 | 51; 206 | 197,000; 52; 28; 1,006 | 272,000; 239; 63; 5,036 |
| v0.5.0 | 45; 212 | 222,000; 47; 25; 1,552 | 304,000; 150; 58; 2,740 |
| v0.7.0 | 44; 213 | 212,000; 45; 26; 966 | 301,000; 150; 58; 3,560 |

## A rack with dead nodes

[The manual](../docs/performance.md#retiring-a-rack) has three runs of `drain-rack-dead` with the release itself, in turn with v0.5.0. None had a violation. In the calmest pair the two were level, at 2.6 and 2.5 s.
