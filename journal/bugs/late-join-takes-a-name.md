# A dead process's late request to join took the name of the node that had replaced it.

Status: fixed

## How it showed

A node was killed and started on an empty disk while the old process's packets were held up. When they arrived, the running node lost its name. It had since learned to win it back, but served nobody for some seconds.

## Cause

Any claim from the holder's own address replaced the holder.

## Fix

A disk that claims another's name must first answer a question that was asked after its claim arrived.

## Test

`TestTheLateJoinOfADeadProcessDoesNotTakeTheNameOfItsSuccessor`, in `internal/server/core`, and `TestALateJoinFromAWipedDiskDoesNotKeepItsSuccessorOut`, in `test/sim`.

## Cost

A replacement joins about 20 ms later.

## Attack

An independent check reran the scene on real processes, and the running node kept its name.
