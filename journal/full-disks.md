# A log that outlives a full disk

## The problem

At `97d89e8` a full disk killed the node, and killed it again at each start, so nobody could consume or purge. Freeing space takes writes: an ack is an entry, and releasing a
segment needs a checkpoint and a manifest.

## Holding room back

| | |
|---|---|
| a margin of free space, behind an alarm | It existed. Another program takes it as easily as Drover does |
| a ballast file that is deleted in an emergency | What filled the disk is usually still writing, and gets those bytes first. It works once |
| **spare segments that are recycled and never given back** | The log overwrites room that it owns, for ever. It costs 48 MiB a node |

The first two were rejected by reasoning. The tests' full disk takes every byte that is freed, at once, which rules them out.

With three spares the log must turn over within two segments, where it usually takes five to nine. So while the disk is low it asks for checkpoints and copies survivors as soon as
a segment ends.

## What failed

- I first kept the usual ages, but lowered them to one segment. A segment that has just ended is a little under one segment old, so it was freed one turn too late, and the log stalled.
- Expunging a drained node deleted the spares and began two new segments. On a full disk it waited for a file that only its own next write could free. It now wipes the old files
  first, and keeps them.
- The spares were allocated but not synced, so a power cut took them back. The node restarted with none.
- A follower short of room refused the metadata's entries like any others. A restart has to register in the metadata, so the whole cluster stayed silent. The metadata is now exempt.

## No error is fatal

A failed write used to stop the node, since a failed sync may leave pages that look clean. Writing the whole batch again makes them dirty again, and is safe. So the log retries for ever,
by turns in a new file, and is *stalled* meanwhile. The cluster already handled a stalled disk, so a disk that takes no writes needed no new state.

## On a real file system

Three nodes ran on ext4 images of 600 MB, under `drover-lab load` at 2,500 messages of 4 KiB a second, for 400 s in all. Every few seconds one of these struck, 70 times in all:

- `cat /dev/zero` kept all three disks at 100%, and one node was restarted on its full disk;
- one file system, or all three, was shut down without flushing (`EXT4_IOC_SHUTDOWN`), which loses what a power cut would;
- a node went on running for 3 s on such a file system, where every call fails with EIO;
- a segment was deleted or partly overwritten, and the file system shut down again just after the node's restart.

No node exited, nothing was set aside, and all 947,530 confirmed messages arrived in order. This has not met a power cut on separate machines.

## Slow disks

A fixed limit on sync time would mark every node at once when they share a congested disk, and shuffle all the leaders for nothing. So the metadata leader compares each node with the median.
