# "Blocked keys" showed none, with 100 messages behind a key.

Status: fixed

## How it showed

Found by an independent check of the console. A worker with a prefetch of 1 held a0, ahead of b0 and a1 to a100.

## Cause

A queue counts only the messages that it has set aside, and it had not reached those.

## Fix

[The figures say when they are lower bounds,](../age-of-the-oldest-message.md#options-for-blocked-keys) and give the upper one.

## Test

`interop`: `TestBlockedKeysAreCalledALowerBoundUntilTheyAreExact` and `TestTheConsolesFiguresAreTrueOrSayThatTheyAreBounds`.

## Cost

One more series for each queue with keys or retries.
