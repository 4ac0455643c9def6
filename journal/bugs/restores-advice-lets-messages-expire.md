# A restore keeps TTLs for a route that never comes back

Status: fixed

## How it showed

An independent check of the fixes restored a retry queue that had been declared anew without its route, after an unrelated policy had been edited. The restore advised `--overwrite-definitions`. That repeat exited with 0, and all 50 messages expired.

## Cause

If any policy was left out, messages kept their TTLs in the hope that it would bring the route back. The repeat lacked no policy, and so released the queue.

## Fix

While that cannot be told, messages that could expire stay in the backup. A route that was in the queue's own arguments is never put down to a policy.

## Test

`backup`: `TestNoTTLIsRestoredInTheHopeOfARoute`.

## Cost

None.
