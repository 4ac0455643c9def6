# On full disks, retry loops that also fed an audit queue used up the reserve, and stopped for good

Status: fixed

## How it showed

An independent check of workers filled disks of 256 MiB with the backlogs of 100 queues. Each dead-lettered to its own retry queue, and to one audit queue that was consumed at once.
None of 7,696 jobs was finished, and one disk had no byte left. Status advised consuming or purging, although only dead letters were left.

## Cause

A letter stays in its source until every target has it. The retry queues ran ahead of the audit, and their letters came back on a [loan](../loans.md) that may take most of what is free. Then the audit had no room, and only it could free any.

Status showed one remedy for all queues on full disks: that of the first.

## Fix

While a queue has a loan, and its vhost owes over a quarter of what is free, no target gets a letter beyond the first that another still lacks. The last target is never held. Status groups such queues by their remedy.

| option | why not |
|---|---|
| Lend nothing to a queue that has half-delivered letters | If the retry queue is the one that lags, it waits for just that loan. |
| Keep targets together whenever one lacks room | An archive that nobody reads would stop a consumed queue, although the source does not grow. |
| Mark the copies that free nothing, for the target to judge | It changes what is sent, and stops a delay queue beside such an archive. |

None of those was built. A parcel that was made before the debt is not cut, and queues under 1 MiB use their larger floor before they borrow. Many hundreds of such small loops were not tried.

## Test

`sim`: `TestRetriesLeaveRoomForAnAuditThatLagsOnFullDisks`, in which 6.3 of 8 MiB stay free, and 1.3 without the fix. The simulator did not reach the standstill itself. `admin`: `TestQueuesOnFullDisksKeepTheirOwnRemedies`.

## Cost

While they are kept together, targets get a letter or two in each parcel, and one that takes none stops the others. The check's scene finished in 210 s, in one run. That needed [steady leaders](leaders-flap-at-the-edge-of-the-alarm.md) too: without them, 4,695 jobs were done after 310 s.
