# A worker that left during a short cut took along the jobs that were confirmed after it had gone

Status: fixed

## How it showed

An independent check cut a worker's node off for 2 to 4 s, and the worker hung up meanwhile. Its auto-delete queue took hashed jobs until the heal, and ended with them: 49 of 298 at 4 s.

## Cause

A queue [hands such jobs to the quarantine](dead-workers-queue-still-confirms.md) only if its consumer has left late. It knew that only after a fence, which takes 5 s, or a standstill of the consumer's node.

## Fix

A cancel or a close is marked as held up if it has waited for a second at any of three stages: behind its client's earlier requests, for its sending, or on its way.
The queue's leader measures the last by the gateway's own clock, which every request has. The consumer has then left late.

Unlike the mark for a fenced consumer, this one does not spare a queue that was declared again, since every declare has counted that consumer.

## Test

`core`: `TestJobsAreKeptIfTheirWorkerHasLeftDuringAShortCut`. `queuehost`: `TestAFarewellThatLayLongInASocketIsLate`. On real nodes, cuts of 2, 3 and 4 s lose 0 of 973.

## Cost

A worker whose orderly close is slowed by an overload can leave its backlog in the quarantine.
A close that takes less than a second at each stage is a usual one. What arrives meanwhile ends with the queue, as it does when a publish races a close without any fault.
