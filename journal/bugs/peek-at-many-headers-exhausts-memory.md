# A peek or an HTTP get at many small headers took a node past its memory limit

Status: fixed

## How it showed

An independent check of limits peeked at 33 messages whose headers were 16,000 small tables each, 4 MiB in all. Two such peeks took a node past its limit of 256 MiB.

## Cause

The bound of 4 MiB counted stored bytes. Decoded, such headers take eighty times that, and all were decoded before the first was written. The answer was then encoded whole, which can take six times a body.

## Fix

Both keep their messages as stored, and convert each while they write the answer. The process decodes one message's headers at a time, however many requests run, and escapes a body in pieces of 32 KiB.

To return fewer messages would have hidden some, and would still have let many users' requests add up.

## Test

`interop`: `TestShowingManySmallHeadersKeepsToTheMemoryLimit`. `TestALongBodyIsShownWholeThoughItIsWrittenInPieces` guards the new writer.

## Cost

A get copies each message once more. The key `payload` now comes last.
