# Moving a forged dead letter back escaped a topic permission

Status: fixed

## How it showed

By reading, and then in a test: a user wrote an `x-death` header that named a topic exchange and a key that it might not use, and moved that message back. The queue's consumers saw it under that exchange and key.

## Cause

The move checked the permission to write to the queue and to the exchange, but not the topic permission for the key.

## Fix

It checks that too, and leaves a letter that fails.

## Test

`TestMovingAForgedLetterBackDoesNotEscapeATopicPermission` in `internal/frontend/broker`.

## Cost

A user with a topic permission cannot move back letters with other keys. An administrator can.

## Attack

An independent check tried move-back on real processes with each role, across vhosts, and with a forged `x-death`. No letter reached a queue that its user could not write to. It did not try topic permissions.

A later one tried those, with seven forged letters. Only the one with a permitted key was moved.
