# Where the CPU goes

## Many nodes, few messages: waking threads

**Problem.** At 48 nodes and 13,000 messages a second the brokers took 20 cores: 1.5 ms a message. A system-wide profile
showed 825,000 context switches a second, 63 a message. Futexes were 17% of the brokers' time and the Go runtime's monitor 12%.
Raft and the queues together were under 10%. Each hop woke a reader, which woke the loop, which woke a writer.

| change | result | kept |
|---|---|---|
| whoever finds the loop idle takes the turn (`loop.Do`), and small frames are written in place (`socket`) | idle: 1.4 to 0.7 cores. Under load, see below | yes |
| write zeros ahead in a fresh log file, so that a sync need not change its block map | with the above, steady p99 from 11 to about 8 ms | yes |
| tell the runtime that `fdatasync` blocks, through `go:linkname` | 19.4 cores against 19.8, inside the range of three runs each | no |
| `O_DIRECT` with asynchronous writes | in `fio`, 48 writers: 34,000 syncs a second against 31,000, at half the CPU | not built |

**The wrong guess** was that fewer wake-ups per hop would mean fewer cores. On a crowded machine the first change did show 9 cores.
On a quiet one it is still 17 to 19: a node that answers sooner finds less to batch, and does more, smaller turns. The gain came
out as latency. The same effect is why 60,000 messages a second take only about 22 cores, a quarter of the cost each.

So at low rates the cost is one sync and about ten small socket operations per message, and only *waiting* would lower it.
We later did wait, both for the disk ([sync-spacing](sync-spacing.md)) and for the network ([polling](polling.md)), and latency fell too.
Asynchronous direct writes are still untried.

## Few nodes, many messages: fresh memory

**Problem.** Three saturated nodes passed 168,000 messages a second on one queue and 116,000 on a thousand, and a store built on
Pebble beat them ([log-or-pebble.md](log-or-pebble.md)). A fifth of the profile was `memmove` and `memclr`, much of it page faults.

A node allocated 1 GB a second into a small heap, so it collected 25 times a second, and each collection emptied the buffer pools.
The log also copied each batch again as it outgrew its buffer. Now the heap may grow with the allocation rate, up to 400 MiB;
a batch starts in a buffer that fits the last one; and large send buffers are kept. In single runs that gave 271,000 and 178,000 a
second, and 42,000 and 27,000 messages per CPU-second, from 28,000 and 16,000.

**It costs memory:** a saturated node takes about 400 MiB instead of 100 to 180. An idle one is unchanged, and a large heap grows by only
40%, so that a backlog's index stays cheap. Setting `GOGC` turns all this off.
