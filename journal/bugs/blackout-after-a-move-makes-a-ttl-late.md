# A TTL ended late if a blackout followed its queue's move

Status: fixed

## How it showed

An independent check of drains saw a TTL of 108 s end 107 s late. A first fix left a window of about 20 s after the move, and the case in which the last original copy could not vouch.
In the simulator, a message that had waited for a minute before its three copies moved and lost power expired 55 s late, on every seed.

## Cause

After a restart of all copies, only the uptime of a machine that the queue's last entry names could vouch for the time since that entry. A move makes no such entry, so the fact that ties
the queue's clock to a machine stayed behind when the copy left. The first fix woke such queues to make an entry, which took time and slowed drains.

## Fix

Each copy keeps that fact itself. A checkpoint has a *mark*: what the clock of the queue or shelf had reached, and what this machine's uptime and wall clock read then
([queuehost/mark.go](../../internal/queue/queuehost/mark.go)). A snapshot brings the sender's reading, and the receiver stores it by its own clocks in the batch that makes the copy. So there is no window.
A restarted copy begins from its mark and the uptime since, and a new leader takes the highest of the copies' readings, as before. The wakes and the renewal of stamps are deleted.

| option | why not |
|---|---|
| Wake the seats before the last named machine leaves | It wakes every queue with a deadline in every second replacement of a rack. |
| A stamp as an entry of the shelf | A new kind of entry in every seat's log, and still a window between the move and its commit. |
| Each node relates its uptime to every other's | One fact for each pair of machines, but it must be passed on from retired ones, and an old disk rewinds it. |

A mark is a lower bound, so it makes nothing early. Across a reboot it counts no more than both the uptime and the wall clock have advanced. Marks need cluster version 6.

## Test

`sim`: `TestATTLEndsOnTimeIfABlackoutFollowsItsMoveAtOnce`. `queuehost`: `TestAMarkVouchesOnlyForTimeThatHasCertainlyPassed`.

## Cost

About 25 bytes in the checkpoint of a shelf, or of a queue with a deadline.
