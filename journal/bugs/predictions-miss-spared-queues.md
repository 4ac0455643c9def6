# A move could put a queue under a length limit that its source spares it

Status: fixed

## How it showed

A review found it by reading. A queue that is [spared a policy's limits](later-queue-takes-a-skipped-policy.md) takes them at a target of cluster version 3, or if it is older than the upgrade there. `migrate` saw that only for a TTL or an expiry, and not in its dry run.
A restore and an import also took such a queue to have limits that it lacks.

## Cause

Each tool put a queue's settings together for itself, from a declaration without the mark. No export showed the mark.

## Fix

`Set.Govern` gives a queue's settings, to the cluster and to the three tools. An export has the key `policy_rules`, with the cluster version and the queues that are too old to be spared. Imports pass over it.

A key on each queue would have been simpler to read. But v0.4.0's backups lack it, and the tools compare queues by their text.

## Test

`migrate`: `TestAQueueFailsIfOnlyTheSourceSparesIt`.

## Cost

The export of an upgraded cluster names each older queue of a definite type twice.
