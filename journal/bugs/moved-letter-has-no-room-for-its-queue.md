# A moved letter with nearly full headers cannot move back from the quarantine

Status: fixed

## How it shows

It was found while [republished letters](republished-quarantine-cannot-move-back.md) were mended. A letter has nearly 128 KiB of headers, and is republished or migrated to `amq.quarantine`.
`quarantine move-back` then leaves it, since its queue is unknown. Nothing is lost: a consumer can take it, and `republish --queue` can send it to its queue.

## Cause

The name of its queue travels in a header, and a message's headers must fit one frame. The name is left out if it would not fit, or for `migrate` if less than 1 KiB would be left.

## Fix

The name travels in an envelope around the message, since [tools mark what they bring](../tools-mark-what-they-bring.md).

## Test

`interop`: `TestARepublishedLetterWithFullHeadersMovesBack`.
