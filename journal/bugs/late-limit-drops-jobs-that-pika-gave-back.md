# A delivery limit that is set later drops jobs that only pika's closes have worn out

Status: fixed

## How it showed

An independent check of requeues and failed commits let a pika worker crash five times on a queue with no limit, and then set a `delivery-limit` of 5. One nack each then dropped 9 of 10 jobs.
With the policy set first, all 10 were in the quarantine.

## Cause

A queue noted [which requeues came just before a cancel](a-librarys-close-drops-prefetched-jobs.md) only while it had a limit. But it counts attempts without one, and a later limit applies to those.

## Fix

Under cluster version 4 every queue notes them. To count no attempts without a limit would change `x-delivery-count` and the pauses of retries.

## Test

`queue`: `TestALaterLimitKnowsOfRequeuesThatCameJustBeforeACancel`.

## Cost

A queue with no limit now also keeps a record of each undecided requeue, and of each message in doubt, up to 262,144 of either. The time that this takes was not measured.
