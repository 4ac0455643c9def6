# A forgotten queue that was taken back under another name expired, or was cut down by a policy for other queues.

Status: fixed

## How it showed

An independent check staged it in simulated time, in two ways. `q.recovered-N` kept its `x-expires`, and no application knew that name, so it was deleted with its messages.
And it no longer matched the policy for `^q$`, and fell to a stricter one for all queues.

## Cause

It was treated as any queue of its new name.

## Fix

The record says that it was renamed, or moved to another vhost. No length limit, TTL, delivery limit or expiry then applies to the queue, as for the quarantine.

## Test

`TestAQueueThatIsTakenBackUnderAnotherNameDropsNothing`, in `internal/server/core`.

## Cost

Records have a new field. Such a queue stays until somebody deletes it, and is only good for being emptied. A message that already had an expiry keeps it.
