# A publisher could keep its dead letter from a queue

Status: fixed

## How it showed

An independent check of the operator's tools named this as a lead, and a test confirmed it.

## Cause

`x-drover-trail-takers` names the queues that had taken a restored letter. It was missing from the reserved headers.

## Fix

It is removed from every client's message.

## Test

`internal/frontend/broker`: `TestAPublisherCannotSayWhichQueuesHaveTakenItsLetter`.

## Cost

None.
