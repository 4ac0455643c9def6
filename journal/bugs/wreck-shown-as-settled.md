# Status said that a queue was wrecked, and `explain` then said that it was settled

Status: fixed

## How it showed

`TestASickDisk/dead_letters` failed now and then, and once in CI. In 40 runs on a busy machine it failed twice, in two ways.

## Cause

A queue counted as wrecked only if its *leader* reported damage that had gone unrepaired for 5 s. The test restarts the leader, which forgets its damage and finds it again a little after the others.
When the queue was handed back to it, its own 5 s had not yet been reported, so the wreck vanished from status, `queues --troubled` and `explain` for a second or two.
The other queues that were `pending` without a leader were in the middle of the same handover, and the 0 ready messages were right, since all were dead letters.

The second failure was the test's. It connected to the restarted node before that listened, as the other two already served every queue.

## Fix

Nodes also report the queues that have any damage. A queue is wrecked if any copy's damage is unrepaired, and its leader is damaged too or there is none. The test waits for the node to be ready.

## Test

`TestAWreckStaysOneWhenACopyThatHasJustRestartedLeads` fails on all 12 seeds without the fix. With both changes, `TestASickDisk/dead_letters` failed in 0 of 100 runs, under the same load.

## Cost

A node's report has one more list. A leader counts as sound only 6 s after its node has subscribed, since it may not have found its damage again before that.
