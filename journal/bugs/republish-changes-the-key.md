# `republish` replaced a message's exchange and routing key, so it missed its dead-letter queue.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A queue's dead letters were routed by their own keys. Of 100 messages that were restored as the runbook says, and then rejected, none reached the dead-letter queue.

## Cause

`republish` sent each through the default exchange, with the queue's name as its key, and dropped `CC` and `BCC`.

## Fix

It names the origin in `x-drover-origin`, as `migrate` does, and keeps those keys. A second header, `x-drover-restore`, lets an administrator be believed, who could make itself an impersonator anyway.
Any other user is refused, and told why, where the origin would otherwise be dropped in silence.

## Test

`interop`: `TestARestoredMessageKeepsTheKeysThatRouteItsDeadLetter`. In the tester's scene 100 of 100 arrive.

## Cost

A user without either tag can republish only messages that were sent straight to their queue.

## Attack

By an independent tester, at `f2c8017`. Holds. 100 of 100 reach the dead-letter queue. A restored message's `CC` and `BCC` route its dead letter as before, and make no second copy. No hole was found: users with the tags management, policymaker, monitoring or none are refused, as is an administrator that lost its tag while connected, and a forged origin or hidden key does not survive a salvage and a republish.
