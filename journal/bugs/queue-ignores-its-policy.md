# After the metadata returned from a backup, a queue ignored its policy and dropped confirmed messages.

Status: fixed

## How it showed

An independent check staged it in simulated time. The lost entries had set `max-length` to 1, and nothing noticed that they were lost. The operator then set it to 100.
The metadata showed 100, and the queue kept one message of three.

## Cause

A queue takes settings only from a record with a higher revision than it has seen. The metadata counted through the same revisions again.

## Fix

A leader reports it if its settings are ahead of its record, or have the same revision and differ. If that record is the current one, the metadata moves it past them, as it does for a lost placement.

## Test

`TestAQueueFollowsThePoliciesOfMetadataFromABackup`, in `internal/server/core`.

## Cost

A leader's report has one more byte.

## Attack

An independent check had the lost entries loosen a limit instead. The fix then brought the old limit back, which [dropped messages](old-policy-drops-messages.md). That is mended.
