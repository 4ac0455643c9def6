# `drover admit` exited with 0 and did nothing, and a second one let any machine take the name of the running node.

Status: fixed

## How it showed

An independent tester of upgrades and runbooks found it. A node was drained, removed, killed, started with an empty disk and admitted at once. It stayed removed.
A second `drover admit` made it active. A second machine that was then started under its name took the name and the copies.

## Cause

The killed disk was not yet marked down, so two disks seemed to run under the name, and the command only marked the name as vacant for the next to join.
Only a join cleared that mark. It outlasted a second admission, the return of a holder that had been paused or cut off, and a removal.

## Fix

A join marks the removed disks of its name at its address as down. If two machines do run under a removed name, the admission is refused, and says which.
The mark is cleared whenever a node is admitted, the holder is heard again, or the name is removed. It never counts against a holder that is up.

## Test

`TestARemovedNodeIsAdmittedBeforeItsOldDiskIsMissed`, `TestAnAdmissionDoesNotChooseBetweenTwoMachines` and `TestAnAdmissionLapses` in `internal/control/meta`.

## Cost

That refusal lasts until one of the two machines has been stopped and is marked down. If a dead node is heard again before its replacement joins, the replacement must be admitted again.

## Attack

By an independent tester, at `57976e6`. One `admit` now works. An admission outlasted restarts of all the other nodes, lapsed when the frozen holder thawed, and was refused while two machines ran under a removed name; no second machine took a running node's name.
