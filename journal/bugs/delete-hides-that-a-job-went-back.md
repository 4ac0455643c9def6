# A job can leave two results if its queue is deleted while a worker's node is cut off

Status: open

## How it showed

We found it while fixing [the commit of a deleted source](cancel-before-commit-loses-jobs-and-results.md). A queue takes a job back from a node that is cut off, another worker commits it, and the queue is deleted. The node returns, and the first worker's commit stores its result too.

## Cause

A node hears of a fence only from the queue. Neither a seal nor the metadata says which deliveries were held at the end.

## What was considered

To refuse every such commit was built, and lost jobs and results in plain use. A seal's answer could carry the fence, but the copies are soon removed, and then only the metadata is left to ask.
To refuse once the session's lease has run out was not built. It would drop the results of jobs that nobody else has had.

## Test

`broker`: `TestADeleteDoesNotHideThatAJobWentBack`, which is expected to fail.
