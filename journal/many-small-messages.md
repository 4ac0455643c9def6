# Many small messages

An independent check found two ways in which the *number* of messages did harm, whatever their size. All figures are single runs on
one machine whose 32 cores had a load of 120 to 250 from other work, so the tails are long even at rest.

## Shallow backlogs

Nothing under 128 KiB was spilled, but a message takes 48 bytes of memory on each copy however small it is.
`scenarios/shallow-backlogs.yaml` puts 5.5 million into 2,750 queues under a limit of 512 MiB. Publishers were blocked after 5.1 million, and the fill never ended.

| option | |
|---|---|
| spill when the node is short of memory | Not built. Only leaders spill, so followers would need a new signal, and idle leaders a sweep. |
| spill at 128 messages too | Not enough alone: a spill loads its first page at once, and that could hold the whole backlog. |
| that, with pages of a sixteenth of the queue, or 128 messages | **Chosen.** Nobody was blocked, in two runs. A node took 395 MiB at most, and 148 at rest. |

The rule is the same on every copy, and tiny messages cause no more spills than those of 1 KiB always did.

**What still fails.** With 9,000 queues, near the most that the catalog admits under that limit, the fill ends in 21 to 27 s, but one node blocks its publishers for a while.
It wrote about 130 spill jobs a second, and the records of those that waited took 90 MB. Calling them urgent from 16 MiB on did not slow their growth, and disks
in memory did not prevent the block. We suspect the bound of eight jobs at once on a busy loop, and have not shown it.

## Millions of unacknowledged messages

In `scenarios/many-unacked.yaml` a consumer takes 2.8 million messages and leaves. There were four causes.

- A snapshot encoded held and returned messages on the loop. Now they are in chunks that are copied on write (`base/chunked`), and freezing them takes 34 µs.
- Each spill asked for a checkpoint of them all. Now a large state waits until spills would free four times its size.
- Giving them back built an index and pushed each onto a heap. Now those that come back in order go into a plain line, and the index is built only after several scans.
- The gateway's list of deliveries was a slice, whose growth took 2.6 s of CPU. We had looked only at the queue, and a profile showed this. It is in chunks too.

| other queues, ms | steady p99 | p99 in the worst 5 s | longest stall |
|---|---|---|---|
| before | 33 | 1,294 | 2,513 |
| with the first three mended | 35 | 713 | 846 |
| with all four, twice | 29; 123 | 245; 245 | 495; 540 |

**What remains** is one turn, when the consumer leaves: each copy moves every message, for 90 to 190 ms of CPU. So the target of twice the steady p99 is missed.
Handing over whole chunks, and applying the outcome to each message when it is next taken, would remove most of that.
