# A queue's oldest message looked fresh while others passed it.

Status: fixed

## How it showed

Found by an independent check of the console. It showed 2 s for messages of over four minutes.

## Cause

The ready messages were taken to be the latest that were published.

## Fix

[Each mark of time counts its messages.](../age-of-the-oldest-message.md) It needs cluster version 5.

## Test

`queue`: `TestAMessageThatOthersPassKeepsItsAge`, and `judgeAge` in the property test. `interop`: `TestTheConsolesFiguresAreTrueOrSayThatTheyAreBounds`.

## Cost

A short binary search when a message changes state.
