# Telling a tear from corruption

What to do about corruption, and the witness batch, are overturned by [repair-by-the-record](repair-by-the-record.md).

## The problem

After a power loss the end of the log may be torn, and must be cut. After bit rot the log may look just
the same, and cutting it would make the node forget votes and entries that it has promised. Recycled
files add a third case: old, well-formed records just beyond the end.

## The rules

| what is found | why it can be judged | result |
|---|---|---|
| a bad batch, nothing after it | only one batch is ever unsynced | cut |
| a bad batch, any batch header after it | the later one was written after this was synced | `ErrCorrupt` |
| a recycled file's old batches | each use of a file has a random salt | not batches |
| the newest segment missing | the one before ends with "another follows", written once that file is durable | `ErrCorrupt` |
| an older segment missing | files are freed only behind a synced manifest | `ErrCorrupt` |
| a bad segment header | a file is named as a segment only after its header is synced | `ErrCorrupt` |
| `wal/` without segments | a new log is built under another name | `ErrCorrupt` |

Recording "synced up to" in each batch, the usual way, proved unnecessary: with one batch in flight,
a batch's existence says as much. A salt was preferred to the segment's number because message bodies
are chosen by clients, who could otherwise plant a header.

A log that has been quiet for a second or two, or is closed, writes an empty batch as a witness to its last.

Recovery writes the last batch again before it syncs. After a failed `fdatasync`, Linux can go on showing
pages that it will never write.

Rot found in a live record while copying stops the node with `ErrCorrupt`. Copying it with its bad
checksum would have kept the node running, but counted as holding a copy that it does not. Rot in a dead
record is skipped.

## What cannot be told

- Damage to the very last batch before it has a witness looks like a tear.
- So does the loss of a whole tail: the head file cut short, or zeroed from some batch to its end.

Either lowers `Position` if a stream was written to in what was lost. Only peers that remember the
position can notice.

We assume that a torn write leaves the bytes outside its range alone. Batches are not padded to sectors.

## How it was checked

`go test ./internal/raft/wal -run CrashAnywhere -seeds 1200` drives random operations against a model. Before
one disk call in eight, reads aside, it cuts the power to a copy of the disk, keeping a random subset of
unsynced sectors and names. What recovers must equal the model after some write no older than the last
`Sync`. It also restarts the log itself and carries on. All 1,200 seeds pass. Other tests flip random
bits, and remove each segment in turn. `FuzzRecover` ran 370,000 inputs without a finding.

To see whether the tests could fail, ten bugs were planted one at a time: no sync; no directory sync; a
constant salt; freeing before the manifest is durable; freeing under a reader; announcing a segment
before its file exists; preferring a Raft entry to a staged body; copying without checking; scrubbing
into a recycled file; no sync at recovery. Nine were caught. The last was not, because a simulated write
and its sync happen in one step, so no simulated process dies between them. It now has its own test.

None of this has met a real power loss: the disk in these tests is `memdisk`.
