# `migrate --follow` left a bound copy of each short-lived queue

Status: fixed

## How it showed

An independent check of the operator's tools found this. The copy filled, and the target nacked 80 of 100 publishes to its exchange.

## Cause

The mover copied each new queue, and did not notice its deletion.

## Fix

[The copy during a run is deleted](../migrate-copies-definitions-once.md). A queue that was copied at the start, and that the source has since lost, is named.

## Test

`interop`: `TestSubscribersComeAndGoDuringAMove`.

## Cost

The operator deletes the copies that are named.
