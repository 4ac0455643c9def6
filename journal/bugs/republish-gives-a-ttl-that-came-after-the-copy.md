# `republish` gives old messages a TTL that was set after their disk was copied

Status: fixed

## How it showed

An independent check of the operator's tools copied a disk, set a TTL policy, purged the queue, and republished the copy. It exited with 0, and 100 of 100 messages expired. The live queue had kept them.

## Cause

A salvage [marked](movers-give-old-messages-a-ttl.md) only the messages that outlived the TTL which the copy knew.

## Fix

Each queued message's line says that it has no TTL, or how much is left, and its own queue gives it no shorter one.
A line that says nothing, as in a file of v0.4.0, takes the queue's TTL and then goes to the quarantine, since [tools mark what they bring](../tools-mark-what-they-bring.md).
An older cluster is refused. RabbitMQ gets no message without `--allow-drops`.

## Test

`interop`: `TestRepublishGivesNoTTLThatCameAfterTheCopy`. `salvage`: `TestABrokerThatCouldDropMessagesIsSentNoneWithoutConsent`.
`broker`: `TestTheQuarantineGetsABroughtMessageWhereverItWouldBeDropped`.
