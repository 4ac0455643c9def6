# `move-back` moved letters into the queue that they were in.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. Letters died in `work`, and then in `failed`. They were moved back from `archive` to `failed`. A second `move-back` said that it had moved ten, and `work` got none.

## Cause

It took the first entry of `x-death`, which named `failed` itself.

## Fix

It passes over the entries that name the queue which it reads, and over all later deaths if the letter has the address with which it died there. An independent tester found that without the second rule a letter with three deaths went to and fro.

## Test

`broker`: `TestALetterIsMovedBackThroughEachQueueThatItDiedIn`. In the tester's scene `work` gets all ten.

## Cost

None.
