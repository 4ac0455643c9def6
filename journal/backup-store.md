# What a backup believes of its store

## The problem

A prune took whatever no listed backup needed for garbage. So one empty listing deleted everything. A late write, a foreign 404 and a fast clock each lost a backup too.

## Options

| question | chosen | turned down |
|---|---|---|
| When may an object go? | Its maker has a tombstone, and no backup lists it. | Only a stricter parser of listings. That does not help if a folder of summaries is missing, as after half a copy. |
| How is a late write made harmless? | No name gets two contents. | Conditional writes. Not every server has them, and one that ignores the condition says nothing. |
| Which backup is the newest? | A serial above all that were there. | The IDs of all earlier backups in each summary, which grows with their square. A serial alone, which would put a later backup of v0.4.0 first. |
| Is an unfinished backup running? | It has its lease, and a checkpoint from the last hour. | To keep them all until they are deleted by hand. A killed backup would pin its packs for ever. |

The format is still 1. A final summary and its index have their old names and only gain fields, and v0.4.0 ignores the new names. So an operator who goes back before finalizing can go on using the store.

## A wrong guess

A deletion at first listed the data before it wrote its tombstones. The test that interleaves a backup with a deletion showed that a backup which ends just then leaves an index without a summary.
It now lists the data again after it has removed the summaries.
