# A full queue confirmed a repeat, but refused a commit of that same repeat

Status: fixed

## How it showed

An independent check of AMQP 0-9-1 committed an ack and a message whose ID a full queue remembered. The channel was closed, and the job came again.

## Cause

A `Vet` carried only a count of messages and bytes.

## Fix

Under cluster version 4 a `Vet` is about one message, and has the digests of its IDs. A queue that remembers the ID says so and keeps no room, and the gateway leaves that queue out of the message's address.
The queue adds up the other messages itself, so it needs no new state. Two messages with one new ID in the same commit still need room for two.

## Test

`broker`: `TestAFullQueueTakesACommitsRepeats` and `TestVersion3StillCountsAllOfACommitsMessagesForALimit`.

## Cost

A hash and 13 bytes for each ID in each `Vet`.
