# The drain of a node that could not delete a file never ended

Status: fixed

## How it showed

An independent check of storage flipped one bit in the inode of a cold file. Status said to drain the node. Its copies moved in a second, and the drain then waited for good. A hung write to a catalog did the same, under "Health: ok".
A leaver whose disk had stalled was let go, but `drover drain` then exited with 0 although that running node still had messages.

## Cause

A drain ended only for a leaver that was empty or down. And a queue's files were freed in order, so one that could not be deleted kept all later ones too.

## Fix

A leaver watches its own erasure (`core/erasure.go`). If that has got nowhere for 30 s, or for 5 s with three faults, it says so, and its drain ends without the note that it has erased its files. That needs cluster version 7.
It goes on trying, frees every file that it can, and gets the note if it succeeds. Status has `not_erased` for such a node and for a stalled one, and the command then exits with 1.
A disk that is only slow counts as stalled now and then, which at first gave that exit code too soon. So the command watches a stalled leaver for 6 s, in case it comes back.
The exit codes are a fixed interface, so it got no code of its own. A leaver that is down still gives 0, since retiring dead machines is the ordinary case.

## Test

`core`: `TestTheDrainOfANodeThatCannotDeleteAFileEndsAsNotErased`, `TestTheDrainOfANodeWhoseCatalogHangsEndsAndNamesTheDisk` and `TestALeaverWhoseDiskHasStalledIsNamedAsNotErased`. `cli`: `TestADrainFailsIfARunningLeaverHasNotErasedItsDisk` and `TestADrainWaitsAMomentForALeaverWhoseDiskHasStalled`.

## Cost

A script that drains a node with a stalled disk gets 1 where it got 0, and 6 s later. A sound node that needs over 30 s to delete one batch of files is reported as not erased, until it has.
