# Snapshots off the loop

**Problem.** A rack drain nearly always moves a metadata voter, and with a backlog it moves deep queues. Their snapshots were
encoded, checkpointed and decoded on the loop, so every queue on that node waited ([pacing](pacing.md)).

## Where the time went

We timed each step that took over 2 ms, in a build with extra logging. The table has the longest of each during the drain of
`scenarios/drain-rack-backlog.yaml`: 12,000 queues, of which the deepest holds a million messages. These are single runs, with
the disks in memory, on a machine that was busy with other work.

| ms on the loop | before | after |
|---|---|---|
| offering the metadata | 27 | 3 |
| receiving it | 50 | under 2 |
| offering the deepest queue | 62 | 11, to copy it into a frame |
| installing it | 51 | under 2 |
| a checkpoint | 40 | 11 |
| turns over 20 ms, on all nodes | 25 | 13 |

Confirm p99 in the worst 5 s was 28.5 and 16.5 ms, but the machine's other load differed too, so that pair proves little.
In `drain-rack.yaml` the metadata's offer went from 36 to 3 ms, and its arrival from 48 to at most 4.

Nearly all of it was the two state machines' own coding. We had suspected what the controller does after a restore, and the
search for missing bodies. The first is nothing, since a follower has no soft state. The second is spread over the chunks.

## Options

| | |
|---|---|
| A faster encoding | Not tried. Both are written by hand already (26 ns a message, 0.3 µs a record), and a restore must also build indexes. Three times faster would still be 60 ms at 100,000 queues. |
| A slice of the work in each turn | Not tried. The state moves between slices, so it needs a frozen view all the same, and resumable coders too. |
| **Freeze on the loop, code off it** | Won. No format changes. |

Freezing is cheap because of choices made earlier. Metadata records and bindings are replaced and never changed, so a copy of
the pointers is a view. A backlog is a line of chunks that is only pushed and popped, so a copy of the list of chunks is one.
There were two exceptions: a short queue reuses its one tiny chunk, which is now copied, and recovery flagged messages in place,
and now builds a new line.

| `go test -bench 'Snapshot\|DeepStream'` in `meta`, `queue` and `wal` | on the loop before | now |
|---|---|---|
| encode 250,000 queues | 76 ms | 2.1 ms |
| decode them | 463 ms | a pointer is swapped |
| encode a million messages | 26 ms | 0.02 ms |
| install a million entries in the log | 116 ms | 7 ms |

The last row was a surprise, and no scenario showed it, because the lab fills a backlog with many messages to an entry. A queue
that is written slowly has one each. The log looked up every one, though a new copy has staged exactly the list that it needs.

A state under 64 KiB is still coded at once, since a drain moves thousands of those. The limit is a 32nd of `CheckpointBytes`,
which the simulator varies down to 256 bytes, so its seeds take both ways.

## A result that comes late

Each piece of work is pointed to by whoever waits for it, and is dropped if that pointer has gone.

| work | stays valid because | is dropped by |
|---|---|---|
| a checkpoint | only one is under way, so nothing that it names is released; it is written at its own index | a snapshot that is installed, a revival, erasure, quarantine |
| an offer | the log is pinned from the moment of freezing | all that withdraws an offer, such as the end of leadership |
| an arrival | Raft judges it afterwards, as it does one whose last chunk was slow | a newer offer, the sender's failure, removal |

`multiraft/snapshot_test.go` holds the work back to stage these. We took out nine of the guards, and five of the copies that
freezing makes, one at a time, and a test failed for each.

## Left

- The bytes are still copied on the loop, into a frame or the log: 5 to 11 ms for a million messages, and 9 ms for the metadata
  of 100,000 queues. Freezing that took 10 ms in a run that overloaded the machine. Both writers would have to take a buffer by reference.
- With an entry for each of a million messages, a checkpoint takes 15 to 30 ms in the log's own lists, and erasing the copy 20 ms.
- Delivered and returned messages change in place, so freezing encodes them on the loop.
- A copy that exists already, and is overtaken by a deep snapshot, still looks up each entry.
