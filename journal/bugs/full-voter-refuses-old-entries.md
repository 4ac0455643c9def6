# A queue could not be consumed while one voter was gone and the other's disk was completely full

Status: fixed

## How it showed

`Cramped` seeds 34563473 and 7202210 never came to rest. No message was lost.

## Cause

The leader has uncommitted entries of an earlier term, and the only other voter has no room for them. The leader may not withdraw them, since the absent voter may have committed them.
So nothing commits, not even an ack. It takes a dead voter, a disk with no free byte, and a change of leader with messages on their way.

## Fix

The leader now names the absent voter in `copies_waiting`, as it does beside a voter with no room to fill. After `drover proceed-without` it sends those entries without their data, and the full voter stores them as holes.
To Raft that is a follower whose disk has damaged an entry that it acknowledged, so no rule of it has changed. The follower stops there, says that it has no room for the entry, and takes a checkpoint in its place.

It takes a waiver because the leader cannot tell whether those entries were committed. If they were not, it would confirm messages that one disk alone has.
Making room on the full disk still ends the wait too, and so does the return of the absent voter.

If the leader dies after the follower has stopped and before it has stored that commit, the queue waits for room as before, and [status says so](full-copy-called-wrecked.md).

## Test

`TestAQueueIsConsumedThoughItsOnlyOtherVoterHasNoRoomForOldEntries`, whose operator [now does what status says](../test-changes.md#the-simulators-operator-and-nodes-without-room).

## Cost

Appends, the log's entries and the fetcher's requests have new formats. After the waiver, the messages in those entries are on one disk until there is room.

## Attack

By an independent tester, at `8c08065`. Three attempts did not reach the state on real processes: the queue was consumed beside the full voter with no waiver. So the fix was only read, and its test fails without it.
