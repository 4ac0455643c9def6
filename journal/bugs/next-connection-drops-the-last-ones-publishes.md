# An MQTT client's next connection, or the tenth second after its DISCONNECT, dropped its publishes

Status: fixed

## How it showed

An independent check of MQTT had a gateway send four values, disconnect and return at once. 156 to 182 of 240 came. Of an upload of 80,000 messages, every second one retained, 21,165 came.

## Cause

The successor took the client ID first, and the fence then refused its predecessor's retained messages. A timer ended any backlog after 10 s, or after 1 s beside a successor. Only neighbouring retained messages shared a command, so the upload needed 40,000 of them.

## Fix

[The successor waits for the holder, and the timer bounds only the time without progress.](../mqtt-orderly-end.md) One command has the retained messages among 256 publishes.

## Test

`core`: `TestASuccessorWaitsForAllThatItsPredecessorHasSent` and `TestAnUploadTakesAsLongAsItGetsOn`. `interop`: the scene `returns`.

## Cost

A takeover takes one more entry of the metadata. A successor waits 10 s, and not 1, for a predecessor that has disconnected behind blocked publishes. The waiting needs cluster version 7.
