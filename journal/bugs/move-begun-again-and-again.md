# On nearly full disks a drain never ended, while one queue's move was called off and begun again every few seconds.

Status: fixed

## How it showed

In the simulator at `c0b141e`: Drains 20201515 and 20293131. The planner gave one queue 90 or more placements in five minutes, and the room that the drain needed was never made.

## Cause

A copy was moving from a disk that was about to fill, to another node of the same rack. A third node hovered at its alarm. Each time that it passed it, the old copy was wanted
again in its place, so the queue had two copies in one rack. Each time that the alarm ended, the planner separated those two by giving up the one that had yet to arrive.
The next plan found the disk about to fill, and began the same move from its first byte.

## Fix

Of two copies that share a rack, one on a disk that is about to fill goes first. The new copy is then wanted whatever the third node does, and keeps what it has received.

## Test

`TestAnAlarmThatPassesCallsOffNoMoveFromADiskThatIsAboutToFill`. Both seeds pass at `c0b141e` with this change alone.

## Cost

None that we know of. The placement still changes with each alarm.
