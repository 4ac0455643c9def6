# After the metadata had lost a change of policy, a change of any other setting brought the old limit back, and messages were dropped.

Status: fixed

## How it showed

Found by an independent tester who attacked [an earlier fix](old-policy-drops-messages.md) on real processes. A `max-length` had been raised from 10, and the metadata was recovered from a voter that had missed that.
The queue kept its 300 messages. The operator then set an operator policy with only a `delivery-limit` or a TTL, and 10 were left.

## Cause

The record noted one revision for all its settings, so a change of one counted as the operator's choice of all.

## Fix

It notes a revision for each limit. A queue keeps the looser value of a limit until that very limit changes.

The tester also lost two changes, a general limit that went from 10 to 20 and an exemption from it, and set them again in that order. The first command still cuts the queue to 20.
It is a new limit for that queue, set by an operator, and does the same in a cluster that has lost nothing. To ignore it would leave no way to tighten such a queue. The runbook now gives the safe order.

## Test

`TestAChangeOfOneLimitDoesNotBringBackAnotherThatTheMetadataHasLost`, in `internal/server/core`.

## Cost

A record has eight revisions in place of one, which is 56 more bytes in memory. The format of the metadata has changed.

## Attack

By an independent tester, at `57976e6`. A queue kept its 300 messages in eight scenes: an unrelated policy, changes of one limit after another with a restart, a change of overflow, a lost expiry, a forgotten queue, two lost policies set again, and two imports. Setting a new value of the lost limit itself, which is documented to cut, was not run again.

We looked at that case again, and count it as no bug. An operator who means to cut the queue to 20 sends the same command to the same metadata as one who means to exempt it next, and the queue does what the policies then say.
