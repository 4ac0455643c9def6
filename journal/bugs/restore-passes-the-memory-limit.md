# A restore of large messages took a node past its memory limit

Status: fixed

## How it showed

An independent check restored 32 messages of 32 MiB with `--parallel 32`. A node of 1 GiB reached 1,352 MiB.

## Cause

Each request was read and decoded at once, under no account.

## Fix

Large requests wait before they are read, until they fit in 1/32 of the memory limit together. A larger one goes alone.

## Test

`admin`: `TestARestoresLargeRequestsAreReadOneAfterAnother`.

## Cost

A node of 1 GiB takes 16 of a restore's usual batches at once.

## Attack

An independent check cut off the machine that ran a restore. Its silent requests kept their room for two minutes, and the repeat waited. A body that sends nothing for 5 s now gives its room up, though it keeps its buffer until the request ends. The same test shows it.
