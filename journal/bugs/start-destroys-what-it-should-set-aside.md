# After a lost batch, a start destroyed sound entries and cold blocks that it should have set aside

Status: fixed

## How it showed

An independent check of storage zeroed 4 KiB of a segment, and deleted its catalog. That matters where the disk has a queue's last copy.

- In 5 of 12 starts on one core, up to 1,152 of 1,200 undamaged messages were then in no file. On a full disk 384 were, every time.
- When the damage hit a queue's last checkpoints, 116 of 1,000 messages went from cold files that had no damage.
- It also saw 117 whole bodies inside the lost batch go with their segment.

## Cause

All three acted on an absence. The export of useless entries was tried once, and nothing waited for it: the start's own cleaning could delete it, and the segment was freed whatever the outcome.
The sweep of cold files took whatever an older checkpoint omits for a crash's leftovers. And a lost batch was skipped whole.

## Fix

- `wal/rescue.go` owns all records that are to be set aside after damage, those of a stream with an unreadable checkpoint too. It lists their places in the log before any loss is recorded, and their segments stay in use until the export is durable. It tries again after a failure or a restart.
- Entries that are intact inside a lost batch are found by their own checksums, and are set aside with the others. No stream uses them.
- After lost records, no cold job runs until the sweep has found all sound blocks that no manifest names. Whole files are moved aside, and blocks in a file that is still used are copied. The log remembers that duty until it is done.

| option | verdict |
|---|---|
| Export before the start goes on, and wait if that fails | It needs no list, and is the simplest. But the node would stay down on a full disk, with all its sound queues. |
| Give the damaged segments a second name | It needs no room at once, but keeps whole segments for good, and a salvage would repeat all that was live in them. |
| Link cold files that are partly in use | A lone copy that has lost entries goes on to write other bytes at the same addresses, and so into the link. |

## Cost

On a full disk the damaged segments keep their room until the export fits. After a lost batch, spills wait for the sweep, which reads the unnamed parts of the files that are in use.
That start may also set aside blocks that a replay would have written again.

Damage to the very end of the log still looks like a torn write. Its disk then counts as an old one, but nothing is set aside.

## Tests

`wal`: `TestSoundEntriesInAndBehindALostBatchAreSetAside`, `TestEntriesAreKeptUntilTheyCanBeSetAside`, `TestAnAbandonedStreamIsKeptUntilItCanBeSetAside`. `TestAPowerCutAtAnyMomentOnlyDelaysTheSettingAside` guards the list.
`cold`: `TestBlocksThatOnlyALostCheckpointNamedAreSetAside`.
