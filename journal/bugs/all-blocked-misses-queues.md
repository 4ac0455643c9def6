# `recover --all-blocked` passed over some queues that had lost their majority, and reported success.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools, in two ways. Both followed a recovery of the metadata, and neither lost anything.

1. Run at once, it recovered 24 queues of 36. The other 12 were taken back a moment later, and stayed blocked.
2. The surviving voter had missed the deletion of a queue, and had a copy of it. A running node had erased its own. The command said "No queue has lost its majority", and the drain of the dead nodes never ended.

## Cause

1. The list of queues did not wait for those that were about to be taken back.
2. The metadata counted the node that had erased its copy as a live voter, and so showed the queue as waiting for an old disk. The command did not select that reason.

## Fix

1. A list waits for them, as a declaration does, until 5 s after the last was found or taken back ([controller/history.go](../../internal/control/controller/history.go)).
2. The command also asks the copies of queues that wait, and keeps those of which no majority answers ([admin/recover.go](../../internal/server/admin/recover.go)).

## Test

`controller`: `TestAListWaitsForAQueueThatIsAboutToBeTakenBack`. `cli`: `TestAQueueThatWaitsCountsAsBlockedIfItHasLostItsMajority`. Both of the tester's scripts now need the command only once.

## Cost

Lists of queues are held up while forgotten queues are being taken back.

## Attack

By an independent tester, at `7114999`. The second half holds, and the first does not, at `7114999`. The scene of the missed deletion converged, in one run. In five blackouts under load during a drain, with one node missing, the command chose no queue, although up to 16 were waiting, and nothing was lost. A list of 4,000 queues that had been taken back took 0.1 s. But the finder's other scene still recovered 24 queues of 36, in 2 runs of 2: their node had joined in the lost entries, and nothing waits for the second that it takes to join again. In that second `--recreate-empty` also made 6 to 11 queues anew, empty, although that running node had all their messages, in 3 runs of 3. Its copies were set aside. The earlier build does that too, and a pause of 4 s avoids it. Both tests fail without the fix.

What that attack found is [fixed separately](recover-overlooks-a-forgotten-node.md).
