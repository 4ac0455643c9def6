# A queue that was declared anew closed its consumer's connection, and blamed a lost majority

Status: fixed

## How it showed

In an independent record of mixed clients, queues were deleted and declared again, and one node of seven was paused. Through a node that knew the old queues, 6 of 63 consumes, gets and purges got 541.

## Cause

The command went to the old queue's silent leader. Once the metadata had said that this queue was gone, the session reported every command that it had sent as in doubt. The name is looked up again only for one that certainly had no effect.

## Fix

The doubt is kept only for a message, a commit and a delete. What any other command did has gone with its queue.

## Test

`queuehost`: `TestWhatWasAskedOfADeletedQueuesSilentLeaderMayBeAskedOfItsSuccessor`.

## Cost

None.
