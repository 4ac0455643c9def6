# A job can leave two results if its queue is deleted while a worker's node is cut off

Status: open

## How it showed

We found it while fixing [the commit of a deleted source](cancel-before-commit-loses-jobs-and-results.md). A queue takes a job back from a node that is cut off, another worker commits it, and the queue is deleted. The node returns, and the first worker's commit stores its result too.

## Cause

A node hears of a fence only from the queue. Neither a seal nor the metadata said which deliveries were held at the end.

## What is fixed

A seal's answer now carries the session's last fence. From cluster version 4, a node whose sealed copy has gone remembers that in memory, for its latest 16,384 fenced sessions, and tells whoever asks for the queue.
A node that holds deliveries, and hears of the delete only from the metadata, asks the former copies' nodes and waits a second. That second is the cost.

## What is left

The fence stays hidden if none of those nodes answers in that second, or all have restarted. It would take a record in the metadata, kept for as long as the cut lasts, which was not built.
To refuse every such commit was built, and lost jobs and results in plain use.

## Test

`broker`: `TestADeleteDoesNotHideThatAJobWentBack`, and `TestADeleteDoesNotHideThatAJobWentBackIfNoFormerCopyAnswers`, which is expected to fail.
