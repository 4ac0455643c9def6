# A dead worker's auto-delete queue went on taking its share of the jobs, and was then deleted with them

Status: fixed

## How it showed

An independent check of ordinary use killed the node of a worker with a server-named auto-delete queue. Of the jobs that were confirmed 12 s or more later, 296 of 1,333 were lost behind
`x-consistent-hash`, 293 of 1,329 behind `x-local-random`, and 897 of 1,325 where an alternate exchange should have caught them. v0.4.0 lost none, since the queue died with its node.

## Cause

The queue is now replicated, and [awaits its consumer](pause-deletes-queue.md) for 35 s or 5 minutes. Routing knew nothing of that.

## Fix

The queue's leader reports that it is *unattended*, the metadata marks its record, and the leases of the exchanges that have another choice list it. Such a queue takes nothing that would otherwise go elsewhere.
Nobody knows yet whether the worker is dead, so each answer must be right either way:

- A hash or random exchange chooses another queue, if it has one. At first a hash exchange nacked the queue's keys, which [lost messages elsewhere](undecided-routes-lose-messages.md).
- At first an alternate exchange got the message too. [That was deleted](spare-copy-fails-its-publish.md), and the quarantine gets it if the queue ends.

| design | why not |
|---|---|
| Let the queue refuse whatever has a fallback | It needs no metadata. But a dead subscriber would stop a broadcast that has an alternate, and [the vhost's limits](dead-subscriber-fills-its-vhost.md) need the mark anyway. |
| Send to the alternate alone, or end the queue sooner | A subscriber that returns would miss confirmed messages. |
| Route the backlog again when the queue ends | It would repeat broadcasts, and bring old jobs after newer ones. |

None of those was built. The queue still takes broadcasts, so it must still [pass its own limit](dead-subscriber-nacks-a-broadcast.md).

## Test

`core`: `TestAHashExchangePassesOverAnUnattendedQueue`, and the others in `unattended_test.go`. On real nodes the three scenes lost 0 of 1,068, 0 of 1,329 and 0 of 1,346.

## Cost

If the worker was only paused, for over 10 s, later jobs with its keys overtake its backlog.
Each change of the mark is one command of the metadata, and has the gateways fetch the queue's choosing exchanges, and those with an alternate, again.

The mark comes about 10 s after the failure. The jobs that the queue confirms until then [go to the quarantine](dead-workers-queue-still-confirms.md).
