# An abandoned deletion of a vhost took the vhost that was made afterwards

Status: fixed

## How it showed

An independent check of routing sent the deletion to a node that was cut off for 3 s, and hung up. Through another node it deleted the vhost, made it again, and published 20 delayed messages. After the heal the new vhost was gone, with all 20.

## Cause

The node sent the command again although its client had gone. The other commands of operators were not sent again, but nothing stopped one that was already on a slow link.
In a test, a late command undid a later policy, user and undrain in the same way.

## Fix

No command that deletes or replaces something by name is sent once its client has gone, and the leader [fences](../fencing-commands.md) those that are on their way. The later steps of a vhost's deletion name it by its ID.
The fence and the ID need cluster version 4.

## Test

`controller`: `TestAnAbandonedCommandUndoesNoLaterOne`. `meta`: `TestEveryCommandIsFencedOrNamesItsObjectByID` and `TestTheRestOfAVHostsDeletionSparesItsSuccessor`. `core`: `TestAnAbandonedDeletionOfAVHostSparesItsSuccessor`. `sim`: the storm `Policies`.

## Cost

An operator's command may take one more round trip to the leader, without an entry.
