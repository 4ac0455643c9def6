# Real machines, for v0.7.0

## The questions

One machine cannot answer these, since its nodes share cores, a disk and a loopback, and it cannot drop what was not synced.

1. [A million queues' blackout](bugs/new-metadata-leaders-stall-after-a-large-blackout.md) failed only at full size. Did its fixes work? If not, what does the metadata's leader do meanwhile?
2. Does a rack of the whole target go in 5 s, after the last work on [what stood in the way](where-the-time-goes.md)? Twice a pace has won on a smaller cluster and lost at full size.
3. Does `headline` end within 1.5 times a raw copy of its bytes, at twice the steady p99? That needs 48 disks and 48 links.
4. How long after its replacements start does a lost zone have three copies again? Twelve machines at the target's load for a node are enough for that.
