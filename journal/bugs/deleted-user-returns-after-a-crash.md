# An administrator who was deleted just before every node crashed can log in at a node that starts alone

Status: fixed

## How it showed

An independent check of logins deleted an administrator, killed all three nodes 0.3 s later, and started one. That user's `POST /v1/proceed-without` was accepted. It was not tried on v0.6.0.

## Cause

A node saved its operators a second after they change, and went by those until it reached the metadata.

## Fix

A revocation that changes the operators is saved at once, and the node reports that it has it only after the sync. Other revocations, such as those of devices, cost no sync.

A node that was down at the time, or whose disk had stalled, cannot have saved it. The manual says that such a node's administrators can still use it.

## Test

`core`: `TestADeletedUserStaysDeletedThroughACrashOfEveryNode` cuts the power at the instant of the answer, also beside a slow sync. It fails without either half of the fix.
