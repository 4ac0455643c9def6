# Priorities and delays: more lines, and no sorting

**Problem.** Applications that use `x-max-priority` or `x-delayed-message` could not start. Ten million waiting messages must fit the memory of
any other backlog, and survive a move. A backlog is cheap only as a *line*: a head and a tail in memory, and pages in cold files between them.
Spills, fills, repair and salvage all know lines, and nothing else.

**Priorities** were easy: one line for each priority that is used. The default priority keeps the old line, so a queue whose messages set none stores and costs what it did.
A delivered message's place, which orders those that are given back, has its priority in the top bits.

**Delays** come due in any order. These were weighed on paper. Only the last was built, so there are no figures for the others.

| option | memory | why not |
|---|---|---|
| a heap | 48 bytes a message, so 480 MB on each copy for ten million | it breaks the bound |
| sorted runs in cold files, merged as they are read | a head for each run | runs pile up, so it needs compaction: a second storage engine, with its own moves and repair |
| a calendar: one line for each span of time | a tail for each span | a span must be sorted when its time comes, and all ten million may be in one |
| a line for each delay that is seen | a head and a tail for each | a client that computes its delays makes a line for each message |
| a line for each power of two, as Celery's ladder of queues has | 35 lines | a round delay such as 3,600 s has many binary digits, and is rewritten for each |
| **a line for each decimal digit and place** | at most 95 lines | chosen. People ask for round decimal delays, and those take one or two lines |

A line has one fixed wait, so it is in order of time by itself. A message that is due *dies*, and the dead letters' courier routes it once, in order.
So delays needed no new protocol. The messages wait in a queue that belongs to the exchange, and which is placed and moved like any other.

**A wrong guess.** After an outage a message can join its next line late, behind newer ones. A rule sent such a message on a new way, by the time that it had left.
The simulator's `Upgrade` storm showed in 1 seed of 6 that this reordered equal delays. Without the rule the message stays as late as the outage made it, and no later.
That is simpler, and keeps the order, so the rule went.

**What real clients found.** Celery stopped running its countdown tasks. They wait in quorum queues with TTLs, at two priorities, and only the next message
was checked for its TTL, so a steady flow at the higher priority kept the lower from expiring. Now the first message of each priority is checked.

## Ten million

`make waiting` has five nodes with 512 MiB and two cores each. It publishes ten million bodies of 100 bytes through one exchange, drains the leader, kills the next, and checks each message.
The delays are 180 to 420 s, so up to 42,000 come due in a second. Half are multiples of 10 s, and half are any number of milliseconds. Lateness counts from just before the publish to the consumer.
**The machine's 32 cores were shared with other work, so the times are noisy.** In every run that ended, each message arrived once, none early, and equal delays in order.

| run | the machine's load | lateness: p50, p99, most | peak MiB of the five nodes | published in; all arrived in |
|---|---|---|---|---|
| with the first two changes below, and 4,096 at hand | 28 to 38 | 50 ms, 5.6 s, 14.8 s | 401, 399, 396, 402, 384 | 57 s; 480 s |
| with 8,192, and the third change | 70 to 130 | 46 s, 179 s, 183 s | 402, 399, 402, 401, 386 | 82 s; 570 s |
| with the fourth too; stopped after 565 s | 70 to 175 | the latest were 169 s late | not read | 173 s; 7.7 million had arrived |
| **with all five** | 4 to 29 while they came due | **88 ms, 1.31 s, 1.58 s** | 398, 383, 393, 392, 384 | 121 s; 545 s |

**The target, a p99 under 1 s, is missed.** At its peak the test comes close to what one leader can pass on, and the messages that are due queue up.
The steps of a round do not overlap; reading the next round while this one is sent is the next thing to try. The last change has not been tried on a starved machine.

The peaks are where the collector lets the heap go, at 80% of the limit. One sample of the leader's live heap, with nearly all messages waiting, was 48 MB.

1. **Due messages are shuffled from many lines,** and both a round and a spill read them one after the other, each with its own read-ahead. A mere 40,000 came 0.7 s late. `cold.Gather` now sorts the pieces first.
2. **A round takes two commits, and carried 1,024 messages.** That passed on about 28,000 a second. A queue of delays now has 8,192 at hand.
3. **Two limits disagreed.** Spills were housekeeping until 128 MiB waited, but the leader stops loading at 32 MiB. The spills of delays are now urgent from 4 MiB.
4. **A leader that was behind spilled the messages that were due,** which lie scattered, and fell further behind. It now waits eight times as long.
5. **The first change read through the gaps between pieces,** and a leader that was behind read 240 times what it wrote. It now skips gaps of over 16 KiB, and reads 32 places at once.

**Left.** A delay with many digits is rewritten once for each, if it is spilled. One exchange has one queue, and so one leader's throughput:
35,000 to 48,000 messages a second on that machine, and half of that while it was starved.
