# Under `two_histories`, consumers got acknowledged messages again, unflagged.

Status: fixed

## How it showed

An independent check restored all three machines from snapshots, and then started a node that had joined later. Publishers were blocked, but 100 messages that had been acknowledged since the snapshot came again without the flag.

## Fix

While a rival is open, the broker flags every delivery. Stopping consumers was the other option. It was dropped because a true cluster that meets a drill's node would then stop altogether, where a needless flag costs little.

Two gaps remain, and both are those of any restore of a majority. Nothing is flagged before the histories have met, since nothing then shows that the disks went back. And once an operator has chosen this history,
its flags are its own again; `proceed-without` says that acknowledged messages may come again.

## Test

`core`: `TestEveryDeliveryIsFlaggedWhileThereAreTwoHistories`.

## Beside it

`recover --recreate-empty` emptied queues that a frozen node held, after the metadata had forgotten that node. Such a node cannot be told from a dead one, and its copies are set aside and not erased.
The command now says, for each queue that has not settled since the metadata was recovered, that unknown nodes may hold it (`TestAQueueThatAForgottenNodeMayHoldIsListedAsSuch`).
