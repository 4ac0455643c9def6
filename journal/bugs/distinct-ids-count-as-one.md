# De-duplication took distinct IDs for one, and dropped confirmed messages

Status: fixed

## How it showed

An independent review sent 20 messages over AMQP 1.0 whose IDs were timestamps 10 ms apart. All were accepted, and one was stored. Lists that differed in a decimal or a character were lost likewise.
An ID or a key that was a decimal was ignored. A later check of clients found that an application's own field `x-message-id` was taken for the message ID: 1 of 10 was stored.

## Cause

Queues read the header that a value had been converted to. That keeps whole seconds, wraps large unsigned numbers, and leaves out what a field table cannot hold.
Hash exchanges did the same, and sent all binary IDs to one queue. Over AMQP 0-9-1, a value other than a text or an integer had the same ID as the text of its encoding.

## Fix

From cluster version 4, IDs, keys and hashes all come from `amqp1.Identity`, which reads the original value. See [the design](../identities.md).

## Test

`broker`: `TestEachDistinctIDIsStoredOnce` and the other tests in identity_test.go.

## Cost

Each copy of a queue with IDs or keys parses the kept sections of a message from AMQP 1.0. Other queues do nothing more.
Until the upgrade is finalized, queues must judge as v0.4.0 does.
