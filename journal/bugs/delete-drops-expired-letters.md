# A delete, an auto-delete or a purge dropped messages whose TTL had already ended.

Status: fixed

## How it showed

Found by an independent tester of plain use. A queue with a TTL and a dead-letter exchange was deleted just after a restart. Of 20,000 expired messages, 378 reached the dead-letter queue, and 10,330 were not even counted as dropped.

## Cause

Expired messages in cold files die only as their pages are loaded. [The fix for length limits](purge-drops-excess-letters.md) did not cover them. And a delete dropped, without counting them, the messages that died while it waited for earlier letters.

## Fix

A queue that has a dead-letter exchange, has had TTLs, and has a line whose first page waits to be loaded, is treated as one with an excess. A removal waits until as many have died as were ready when it began, or none is hidden any more.
That also keeps a fast publisher from making the wait look stuck. A delete counts the letters that it drops.

An independent tester found that under a publisher the first form of this skipped the wait for the letters themselves, since a claim that told of hidden messages said nothing of those. It now tells of both:
`TestAClaimSaysWhichLettersWaitEvenWhileMoreAreDying`.

## Test

`queue`: `TestAQueueDoesNotEndWhileExpiredMessagesWaitToBeLoaded` and `TestASealCountsTheLettersThatItDrops`. In three of the tester's scenes all 20,000 arrive.

## Cost

Such a purge or delete waits for the disk.

## Attack

By an independent tester, at `37202d1`. On three real nodes all 20,000 expired messages reached the dead-letter queue after a delete, an auto-delete (also under a publisher), a delete after a restart, a delete whose leader was killed or frozen, and a purge whose leader was frozen. A purge of unexpired messages beside a fast consumer took 0.02 s. But at 37202d1 a delete under a publisher of about 6,000 messages a second dropped 9,000 to 17,000 of the 20,000 in 7 of 7 runs, and for a length limit that was a regression. At 122191c all arrived in 6 of 6 such runs, and the delete took 3 to 30 s.

That is mended by `122191c`, at which the tester got all 20,000 in 6 runs of 6.
