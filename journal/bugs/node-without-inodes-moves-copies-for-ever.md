# A node that was short of inodes kept copies moving for ever

Status: fixed

## How it showed

In an independent check of storage, a node with room but 100 free inodes joined an idle cluster. It took its share, ran out, and had its copies moved away, which freed the inodes. In 200 s the cluster copied 6 GB for backlogs of 28 MB.

## Cause

The node forgot its shortage once one file could be made, and the planner went by free bytes alone.

## Fix

A node reports that its disk refuses writes although it has room, which needs cluster version 7. The planner then avoids it as it does a node that has stalled a move: for a minute at first, and for up to an hour if that recurs.
At first it reported only a shortage that its probe had confirmed. Its copies were often gone before that, and one run still copied 1.7 GB. So any refusal counts that is followed by a measurement with plenty of room.
Only a move can show that the shortage is over, so it is still tried that often.

## Test

`core`: `TestANodeThatRanOutOfInodesIsGivenCopiesEverMoreRarely`.

## Cost

A node whose quota has been raised may wait up to an hour for its share of the copies. A restart of that node ends the wait.
