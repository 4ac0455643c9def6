# An administrator who was deleted just before every node crashed can log in at a node that starts alone

Status: open

## How it showed

An independent check of logins deleted an administrator, killed all three nodes 0.3 s later, and started one. That user's `POST /v1/proceed-without` was accepted. It was not tried on v0.6.0.

## Cause

By reading: a node saves its operators a second after they change, and goes by those until it reaches the metadata.

## What to try

Save a revocation at once, and before the node answers for it.

## Test

`core`: `TestADeletedUserStaysDeletedThroughACrashOfEveryNode` is expected to fail.
