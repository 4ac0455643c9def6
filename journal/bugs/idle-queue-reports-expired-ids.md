# An idle queue reported its IDs as remembered long after their window

Status: fixed

## How it showed

An independent review of the console saw 100 of 100 IDs reported, 30 s after a window of 8 s. Repeats were judged rightly.

## Cause

A queue with up to 128 IDs never woke to free them, since they take little memory. But the figure counts those that are not freed.

## Fix

A queue wakes for any number of IDs.

## Test

`queue`: `TestAnIdleQueueForgetsEvenOneID`.

## Cost

Up to nine empty entries in the window after a queue's last message.
