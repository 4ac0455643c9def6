# A de-duplicating queue dropped the delayed messages of `republish`

Status: fixed

## How it showed

An independent check of the operator's tools found this. It said "Published 100", and 0 of 50 delayed messages came back to a queue that had been purged.

## Cause

A delayed message goes back through its exchange, as an ordinary publish. Nothing marked it when its delay ended.

## Fix

It is sent with `x-drover-restore`. Under cluster version 4 the exchange's queue then counts one attempt for it, [as for a restored one](restore-treats-messages-as-new.md), and de-duplication lets it pass. A user without the runbook's tag is refused.

## Test

`interop`: `TestARepublishedDelayedMessageIsNoRepeat`.

## Cost

One more search of the headers for each delayed publish. The fix waits for cluster version 4.
