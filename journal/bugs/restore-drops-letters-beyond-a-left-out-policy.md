# A restore dropped letters whose route needed a left-out policy beyond its first hop

Status: fixed

## How it showed

An independent check of the operator's tools restored into a vhost that had one queue, so policies were left out. The restore exited with 0. Of 50 messages that needed an alternate exchange, and 50 that passed a second delay queue, none was left.

## Cause

Only a restored queue's own outlet was compared. A backup has no snapshot of an exchange or of an empty queue, and the check never applied policies.

## Fix

The restore resolves both sets of definitions with the broker's own code for policies, and compares the outlet of each queue and exchange on the route. It looks past a queue that has a TTL or a length limit.

## Test

`internal/server/backup`: `TestAQueueStaysStillIfAPolicyFurtherAlongItsRouteIsLeftOut`.

## Cost

The command matches every queue against the policies three times.
