# Under the memory alarm, a worker that publishes cannot work its backlog off

Status: open

## How it showed

A review found that the table of limits against kinds of queue had no limit of memory. A real node was then restarted with a backlog, and with so little memory that its alarm stayed on.
Rejections through a retry queue, gets, purges and deletes went on, for plain queues and for those with priorities or keys. A worker that published each job again before it acked stopped within a few jobs. Nothing is lost.

## Cause

The alarm blocks every publish, and an ack waits for the publishes before it on its channel. A full vhost and a full disk each give workers some room of their own. The alarm gives none.

The accounts below the alarm do not have this bug. With each of them smaller than one message, all cases of `TestABacklogIsWorkedOffThroughRetriesAtEveryLimit` pass.

## What is left to try

Nothing was built. Workers could have an advance here too, as in a full vhost. But the alarm is the last resort before the kernel ends the process, and its usual cause is too many copies, which no ack frees.
Until then, the remedies of [`memory_low`](../../docs/runbooks/warnings.md#memory_low) apply.

## Test

`interop`: `TestAWorkerPublishesItsJobsAgainUnderTheMemoryAlarm` is expected to fail.
`TestABacklogIsWorkedOffThroughRejectionsUnderTheMemoryAlarm` and `TestGetsPurgesAndDeletesGoOnUnderTheMemoryAlarm` show what goes on.
