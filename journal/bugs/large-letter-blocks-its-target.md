# A dead letter larger than its target's byte limit blocked that target for good, under `reject-publish-dlx`

Status: fixed

## How it showed

An independent check of AMQP 0-9-1's features together sent such a letter to an empty queue without a dead-letter exchange. None of 11 letters arrived in 30 s.

## Cause

An empty queue takes a letter that could never fit, but only the branch for `reject-publish` knew that.

## Fix

The other branch that refuses knows it too. Until an upgrade to cluster version 4 is finalized, the old rule holds.

## Test

`queue`: `TestALetterThatAloneExceedsTheLimitEntersAnEmptyQueueThatWouldRefuseIt`.

## Cost

None.
