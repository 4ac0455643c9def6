# One log for all groups

## The problem

A node holds 750 to 6,000 replicas, and the average one sees 5 messages a second. A log for each would
cost a sync for each message. A shared log needs one sync for everything that is waiting, but mixes
entries that die in milliseconds with backlogs that stay for days, and one unacknowledged message must
not hold it all on disk.

## What was chosen

Only this design was built. The alternatives below were set aside by reasoning, not by measurement.

**Records are facts, and the last statement wins.** No record means "truncate" or "delete up to". An
append writes its entries, and a state record that says where the log now ends. So replay does not care
which segments are gone, freeing can go in any order, and moving a survivor is a copy of its bytes.
With operations instead, freeing the segment that holds a truncation revives what it truncated.

**The cache is the write buffer.** Keeping the caller's slice would keep its whole network frame alive,
and copying each entry would cost an allocation. Entries are copied into large buffers, batches are
written from those, and the buffers stay as the cache. The price: about as many bytes allocated as written.

**Survivors are found by reading the segment.** An index from segments to entries would cost memory for
every entry of a backlog. Reading costs one pass over a sparse segment, off the loop, in steps.

**Ask, then copy.** Entries since the last checkpoint look live but are mostly dead. After two segments
of traffic the log asks their streams for a checkpoint; after four it copies what is left of segments
less than half live. Dense segments never move.

**Survivors go to the head,** not to separate cold files as in raft-engine. One sequence gives one replay
order. A message that is never acknowledged is copied again and again, which the test below counts.

## What failed

The first version measured a segment's age by how many had been begun since. The random crash test,
with segments of a few KiB or less, never came to rest: copying filled segments with batch headers and
manifests, which made those segments sparse and the earlier ones old, which called for more copying.
I had guessed that copying less than half of each victim would be enough to end it.

By the same reasoning a checkpoint that frees nothing could have called for the next, at any segment
size. Age is now counted in the callers' traffic, without checkpoints. Without traffic nothing gets
older, so housekeeping ends. The tests check that an idle log makes no syncs and caches nothing.

## Numbers

One 32-core virtual machine, ext4, shared with other work (load average up to 17), one run each.
Take the times as rough.

`go test ./internal/raft/wal -run - -bench Commit -benchtime 2s`: 1 KiB entries over 750 streams, each with
one message stuck, after recycling has begun.

| entries a sync | time an entry | p99 of a sync | allocations an entry | disk at the end |
|---|---|---|---|---|
| 1 | 153 µs | 0.6 ms | 2 | 64 MiB |
| 16 | 15 µs | 2.3 ms | under 1 | 64 MiB |
| 256 | 3.9 µs | 5.0 ms | under 1 | 64 MiB |

`go test ./internal/raft/wal -run - -bench Backlog -benchtime 1x`: ten million entries of 16 bytes.

| | |
|---|---|
| memory for each entry | 23.1 bytes |
| memory for an idle stream | 358 bytes |
| a repeated checkpoint that lists all ten million | 103 ms, on the loop |
| restart | 5.5 s |

`go test ./internal/raft/wal -v -run DiskUseStaysLevel`: 750 mostly idle streams, each with one message
stuck, through 300 segments. The peak was 9 segments, 8 files were ever created, and 1.05 bytes were
written for each byte of payload.

## Still weak

- A checkpoint costs the loop time in proportion to its list of live entries. The log asks for large
  ones seldom, but each is a pause.
- A restart reads every file, so it takes as long as the backlog takes to read.
- A new log allocates 256 KiB, but one that has been busy keeps several full segments.
