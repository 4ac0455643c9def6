# One full target among 50,000 stopped the dead letters of all the others

Status: fixed

## How it showed

An independent check of sizes dead-lettered to 50,000 queues, of which one was full. After one letter the others got nothing for 60 s.

## Cause

A plan names each queue that has taken an unfinished letter, in about 90 bytes. One letter so filled the 4 MiB that were meant for scattered positions.

## Fix

What the targets of the widest letter take does not count. To name only those that lack a letter would have been smaller. But a queue that is bound later could then not be told from one that has had it.

## Test

`deadletter`: `TestALetterThatWaitsForOneOfVeryManyTargetsFillsNoPlan`.

## Cost

A plan can be about 250 bytes larger for each such target. If some 50,000 further names come and go while one letter waits, it still fills.
