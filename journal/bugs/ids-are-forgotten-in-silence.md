# De-duplication forgot IDs within their window, and stored their repeats unflagged

Status: fixed

## How it showed

The project's own audit listed it. An independent check of clients' histories sent 1,100 IDs to a queue that remembers 1,000, and then 50 repeats. All 50 were stored and delivered unflagged.

## Cause

A bounded table cannot take every new ID and remember every old one, and the queue did not say which it had given up.

## Fix

Under cluster version 7, a full table whose oldest ID is within the window has each new message with an ID flagged as redelivered. That needs no new state.
To hold publishers instead would cap a queue with the defaults at 1,667 messages a second, and could stop one with a small size and a long window for two weeks. To ignore the size would do the same at the table's bound.

## Test

`broker`: `TestAQueueThatHasForgottenAnIDWithinItsWindowFlagsWhatMayBeARepeat`.

## Cost

Such a repeat is still stored, as the size asks. Above that rate nearly every message is flagged.
