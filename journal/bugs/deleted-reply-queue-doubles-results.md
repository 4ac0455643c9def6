# An ack for a deleted reply queue made a live job's commit store in part

Status: fixed

## How it showed

An independent check of the latest fixes had a worker make one call for each order, and cancel the reply's auto-delete queue before its commit.
With a deleted target, 20 orders left 21 invoices, none flagged. A target with a length limit of 5 took all 20. No release had this.

## Cause

A commit stored its messages whatever its targets said, if any of its deliveries was from a deleted queue.

## Fix

Only its oldest delivery decides that, since a reply comes after the job that asked for it. The order of the acks would not do: a worker may well ack the reply first.

## Test

`broker`: `TestAReplyFromADeletedQueueLeavesItsJobsCommitAtomic`.

## Cost

At a deleted target, a batch that begins with a live job is refused whole, with the results of its later jobs whose queue has been deleted. Its client is told that nothing was stored.
A full target [takes such a commit whole, up to a bound](large-commit-loses-a-deleted-sources-result.md).
