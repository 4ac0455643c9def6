# On full disks, retry loops that also feed an audit queue use up the reserve, and stop for good

Status: open

## How it showed

An independent check of workers filled disks of 256 MiB with the backlogs of 100 queues. Each dead-lettered to its own retry queue, and to one audit queue that was consumed at once.
None of 7,696 jobs was finished, and one disk had no byte left. Status advised consuming or purging, although only dead letters were left.

## Cause

A letter stays in its source until every target has it. The retry queues ran ahead of the audit, and their letters came back on a [loan](../loans.md) that may take most of what is free. Then the audit had no room, and only it could free any.

Status showed one remedy for all queues on full disks: that of the first.

## Fix

Only status is mended: it groups such queues by their remedy.

`f5723f24` kept a queue's targets in step while it had a loan, and its vhost owed over a quarter of what was free. The check's scene then finished in 210 s.
But the next check put an archive at its length limit beside the audit. The audit stopped at 78 of 1,000 letters, and a delete of the source dropped the rest, which v0.4.0 delivers.
We tried to leave out a target that refuses for its length (`9076e019`). The audit still got only 213, and we did not trace why. Without the rule it gets all 1,000, so the rule was taken back.

| option | why not |
|---|---|
| Lend nothing to a queue that has half-delivered letters | If the retry queue is the one that lags, it waits for just that loan. |
| Keep targets together whenever one lacks room | An archive that nobody reads would stop a consumed queue, although the source does not grow. |
| Mark the copies that free nothing, for the target to judge | It changes what is sent, and stops a delay queue beside such an archive. |

None of those was built.

## Test

`sim`: `TestRetriesLeaveRoomForAnAuditThatLagsOnFullDisks` is expected to fail. The simulator did not reach the standstill itself, and no test guards the scene with the archive. `admin`: `TestQueuesOnFullDisksKeepTheirOwnRemedies`.
