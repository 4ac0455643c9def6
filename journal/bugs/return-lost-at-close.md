# An unroutable mandatory message was acknowledged and not returned if its channel closed next

Status: fixed

## How it showed

20 of 20 times, with no fault.

## Cause

A channel that had begun to close dropped returns, and still sent confirms.

## Fix

It sends both.

## Test

`broker`: `TestAnUnroutableMessageIsReturnedToAChannelThatIsClosing`.

## Cost

None.

## Attack

An independent check reran the scene on real processes: 20 of 20 were returned.
