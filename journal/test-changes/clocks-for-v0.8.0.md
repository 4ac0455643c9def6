# Tests of clocks and idle queues that were changed for v0.8.0

| test | change | why |
|---|---|---|
| `TestATTLOfASleepingQueueIsTheSameWhateverHappensToItsShelf` | Its machines have uptimes, and its shelves have marks. Its bounds are the same. | Real shelves have both. The test's had neither, and so could time an outage only by a seat's stamp, [which was the bug](../bugs/idle-neighbour-ends-a-ttl-early.md). |
| `TestALeaderFinishesTheWakesThatAnOutageLeftToItsPredecessor` | A constant of 10 s has another name. | The old one is gone. |
