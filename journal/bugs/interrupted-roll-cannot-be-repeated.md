# An interrupted roll could not be repeated for six minutes, and gave a false reason

Status: fixed

## How it showed

An independent check of operators' tools pressed Ctrl-C in a roll whose command had restarted nothing. Health was ok, but the next roll said that queues would have no majority.

## Cause

The first roll's stop lease remained. The plan took every lasting no for a lack of copies.

## Fix

A no that names a leaseholder does not refuse the plan. The roll says who has a lease, and restarts those nodes first, which ends it.
The first idea was to end the lease on an interrupt. That is unsafe, since the command need not wait for its restart, which may still come.

## Test

`cli`: `TestARepeatedRollBeginsWithTheNodeThatHasItsLease`.

## Cost

Such a roll restarts the other racks one node at a time.
