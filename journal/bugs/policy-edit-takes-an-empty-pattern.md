# Editing a policy in the console took an empty pattern, which then dropped other queues' messages

Status: fixed

## How it showed

An independent review of the console cleared the pattern and saved. Nothing was asked, and an unrelated queue fell from 20 messages to 5. The empty field showed an example that looked like a value.

## Cause

The form required a pattern only of a new policy, so that one which already matches every name could be edited.

## Fix

It requires one unless the stored pattern is empty, and then the field says so. The API is unchanged, since RabbitMQ's takes an empty pattern.

## Test

`interop`: `TestTheConsoleSaysWhatItActsOn`, scene `anEditCannotEmptyAPattern`.

## Cost

None.
