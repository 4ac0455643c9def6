# `republish` gives old messages a TTL that was set after their disk was copied

Status: open

## How it showed

An independent check of the operator's tools copied a disk, set a TTL policy, purged the queue, and republished the copy. It exited with 0, and 100 of 100 messages expired. The live queue had kept them.

## Cause

A salvage [marked](movers-give-old-messages-a-ttl.md) only the messages that outlived the TTL which the copy knew.

## What is fixed, and what is left

Each queued message's line now says that it has no TTL, or how much is left. In its own queue, a cluster of version 4 gives it no shorter one. Another queue's TTL still applies, since it may be a retry queue's.

RabbitMQ and older clusters give it the queue's TTL. They cannot be told otherwise, and AMQP does not show whether there is one. To refuse would stop nearly every file that they take today.
A file that v0.4.0 wrote, and a line whose state is not `queued`, say nothing of a TTL.

## Test

`interop`: `TestRepublishGivesNoTTLThatCameAfterTheCopy`.
`salvage`: `TestAnOlderBrokerGivesNoTTLThatCameAfterTheCopy` is expected to fail.
