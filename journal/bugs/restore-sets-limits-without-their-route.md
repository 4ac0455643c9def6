# Beside a client's queue, a restore set limits and left out their route

Status: fixed

## How it showed

An independent check of the operator's tools restored into a new cluster where a client had an exclusive queue. The catch-all policy, which had the dead-letter exchange, stayed out. An operator policy's TTL, or the vhost's default delivery limit, was set. 10 of 10 later jobs were dropped. No release had this.

## Cause

[An earlier fix](empty-reply-queue-costs-a-restore-its-policies.md) judged each policy alone.

## Fix

If any policy could harm such a queue, the vhost counts as in use. So all of its policies and defaults stay out, and the restore exits with 3. The code that worked out which policies outrank which is gone.

## Test

`backup`: `TestAClientsQueueKeepsOutAllOfAVHostsPoliciesOrNone`.
