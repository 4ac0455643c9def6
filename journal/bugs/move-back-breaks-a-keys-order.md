# `move-back` let a later letter overtake one that it had left.

Status: fixed

## How it showed

Found by an independent check of the console. A queue with keys and a limit of 100 messages had 600 dead letters and a slow worker. One key arrived as 55, 56, 75, 83 … 196, 57, 58.

## Cause

The move went on after a refusal. Whenever the worker made room, the letter that happened to be next took the place. A small letter also passed a large one that did not fit a limit of bytes.

## Fix

Once a letter is left, so are all later ones with the same origin: the same queue, and the same dead-letter exchange. Other queues' letters go on.

Three other rules lost. Stopping the whole move lets one deleted queue hold up all others for good. Stopping only a key needs the target's settings, and still reorders a queue without keys.
Going by the queue's name alone lets anybody who can write to the dead-letter queue hold up a queue's letters with one forged `x-death`.

## Test

`interop`: `TestMoveBackLetsNoLetterOvertakeOneThatItLeaves` and `TestAForgedLetterHoldsUpNoTrueOne`.

## Cost

A letter that can never go back, such as one with nearly full headers, holds up its queue's later letters until an operator takes it out.
