# A node's loop spun for good when its queue had forgotten its commands

Status: fixed

## How it showed

[The black-box check](../black-box-check.md) saw it in three runs, after groups' numbers had been used again. [That trigger was mended](founder-serves-alone.md), and the loop was not.
In a unit test, all copies of a queue go back in time unnoticed. A gateway on another node then sent 66,611 frames in 40 s for one publish. On the leader's own node, such an exchange stays within one turn.

## Cause

The leader wants the command after the last that it has applied, and asks for a resend. The session has had its answer to that command, and so begins with a later one. The leader asks again.

## Fix

A session ignores a demand for commands that have been answered. It asks once a second, as of any silent leader, and nacks its publishes after 30 s.

To begin a new epoch would restore service. But it would go on with a history that has provably lost confirmed commands, which only an operator may decide.

## Test

`queuehost`: `TestASessionDoesNotArgueWithALeaderThatHasForgottenIt`.

## Cost

One comparison for each update.
