# A commit that met one queue's outage used up the delivery limit of another's messages.

Status: fixed

## How it showed

An independent tester found it while attacking [a related fix](outage-elsewhere-counts-an-attempt.md). A worker held 100 messages of a sound queue with a delivery limit of 1, and committed a publish to a queue
that had no majority. Its channel was closed with 406, twice, and all 100 were dropped in 3 of 3 runs. That breaks P24.

## Cause

Only what the transaction had settled went back without an attempt. The rest counted as given back by the client.

## Fix

After such a commit, nothing that the channel holds counts an attempt. The tester's script now keeps 100 of 100.

## Test

`TestACommitThatFailsCostsWhatTheChannelHoldsNoAttempt` in `internal/frontend/broker`.

## Cost

None.

## Attack

By an independent tester, at `3dd5a69`. The finder's script keeps 100 of 100 in 3 of 3. Reading found no way round the fix.
