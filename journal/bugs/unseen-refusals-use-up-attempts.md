# A delivery limit dropped the jobs of a worker that crashed because its results were refused

Status: fixed

## How it showed

An independent check of [the fix for refusals](refusals-use-up-a-workers-attempts.md) found three that still charged, as in v0.4.0. The results exceeded `--max-message-size`, or came back as mandatory returns, or were refused on a second connection.
Each time, a delivery limit of 20 dropped 10 of 10 jobs within 10 s.

## Cause

A node does not know which connections belong to one worker. Nor can it tell one job with a wrong key or a huge result from a binding or a limit that fails all jobs.

No rule keeps all good jobs in their queue. In one run a binding is missing for some time T. In another the first jobs have a wrong key. Until T, every frame can be the same.
The bad job must leave at some time D, so for any T above D a good job leaves too.

## Fix

It leaves, but is not dropped. Under cluster version 4, a queue marks a message when it charges it for the end of a channel or for a timeout. The mark is one bit beside the count of attempts.
At the delivery limit a marked message always becomes a dead letter, and one without a target goes to the quarantine. Its trail carries the mark on, or a retry queue would drop it as a cycle.
That needs no knowledge of why the worker left, so it also covers a database that is down.

| option | why it lost |
|---|---|
| Charge nothing for five minutes after a return, a size limit or a refusal on the user's other connection | It was our first fix, and is deleted. It missed other nodes and longer faults, and another client of the user could shield a bad job. |
| Keep every message that exceeds the limit | An application that nacks its bad messages until they are dropped, as the documents allow, would fill its disks. |
| Go by the last attempt only | Twenty crashes and one nack would drop a good job. |

## Test

`broker`: `TestAJobThatCrashesWearOutIsKeptAndCanMoveBack`, `TestOnlyAJobWhoseWorkersGaveItBackEachTimeIsDropped` and `TestARetryQueueDoesNotDropAWornOutJobAsACycle`. `queue`: `TestADoubtOutlastsASnapshotAndABackup`.

## Cost

A message that does crash its workers now waits for an operator, and health is `degraded` until then. Only the vhost's `max-stored-bytes` and the disks bound the quarantine.
A worker, [or its library](a-librarys-close-drops-prefetched-jobs.md), that nacks a job on every attempt still has it dropped, whatever its reason.
