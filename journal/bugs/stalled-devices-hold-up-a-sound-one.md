# Devices that stall in their retained messages hold up all messages of a sound one

Status: open

## How it showed

An independent check of [the bound on retained pages](retained-pages-pass-the-memory-limit.md) had 40 devices stall in retained messages of 2 MB, on a node of 1 GiB. A sound device of the same vhost then subscribed to a topic with 5 KB retained.
It got none of 30 commands in 30 s, and all of them once the others had left. Another vhost was not held. Nothing was lost.

## Cause

That bound brought it. A client whose next retained message has over 4 KiB waits for memory behind every stalled client of its vhost, and those give theirs back only when a write times out after a minute.
Its live messages wait too, since a retained message must not follow the one that has replaced it.

## What is left to try

It was found too late to be fixed, and the bound stays, since without it one user takes a node to twice its memory limit.
A client could wait only for the bytes that it needs, ahead of those that need more. A stalled client could be closed sooner while others wait. Only the live messages of the new subscription need be held.

## Test

`core`: `TestClientsThatDoNotReadHoldUpNoOtherClientsMessages`, which is expected to fail.
