# Large metadata took voters past their memory limit, and could not be sent to a new one

Status: fixed

## How it showed

Two independent checks, of Drover at its limits and of its sizes, found it. With 240 MiB of retained messages, within every documented bound, voters of 1 GiB took up to 2.9 GiB, several at once.
With users and retained messages near their bounds, the metadata had 524 MiB, and the drain of a voter never ended.

## Cause

A snapshot was one buffer, which was copied four or five times on its way to the log or a link. It then had to fit a frame of 512 MiB, and no bound kept it below that. The same held for a queue's state.
A restart also read all of the metadata's log into memory.

## Fix

[States go in parts](../snapshots-in-parts.md), from encoding through the link to the disk and back. A restart reads the log in pieces.

It needs cluster version 7. A state of over 256 KiB takes one more round trip to send, and about 40 bytes more on disk for each part.

## Tests

`interop`: `TestLargeMetadataIsSavedSentAndReadBackWithinTheMemoryLimit`. `multiraft`: `TestATransferHoldsOnlyAWindowOfParts`, `TestATransferThatBreaksGoesOnWhereItWas` and the rest of `parts_test.go`.
`meta`: `TestNoPartOfALargeStateIsLarge`. The log's random tests of crashes and damage also run with parts, and so does the simulator.
