# A queue that was being declared during `drover proceed-without` needed the command again.

Status: fixed

## How it showed

The black box's scene `current-disks-back-3` failed in about a third of its runs.

## Cause

A waiver reached only the copies that existed. One that was created a moment later began in the same doubt, and waited.

## Fix

A node keeps the waivers of its present run, and applies them to each new copy that was added to its group before that run.

## Test

`TestAWaiverCoversTheCopiesThatAreCreatedAfterIt`, in `internal/server/core`.

## Cost

None.
