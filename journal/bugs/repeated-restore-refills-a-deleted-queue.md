# The repeat of a restore filled a queue again that it had released

Status: fixed

## How it showed

A review found it by reading. A restore that cannot fill one queue releases the others. If one of those was consumed and deleted, the repeat brought its messages back a second time.

## Cause

The record of a fill counted only while its queue existed, or had expired.

## Fix

While that restore is unfinished, its repeat leaves such a queue alone, and lists it as a gap. It cannot tell a queue that was consumed from one that was deleted by mistake, so it reports no success for it.
A restore of that queue alone fills it. So does any restore after the end of this one, since that is how a deleted queue is brought back.

## Test

`backup`: `TestARepeatDoesNotRefillAQueueThatItHasReleased`.

## Cost

None.
