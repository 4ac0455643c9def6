# Devices that stall in their retained messages hold up another's large retained message

Status: open

## How it showed

An independent check of [the bound on retained pages](retained-pages-pass-the-memory-limit.md) had 40 devices stall in retained messages of 2 MB, on a node of 1 GiB. A sound device of the same vhost then subscribed to a topic with 5 KB retained.
It got none of 30 commands in 30 s, and all of them once the others had left. Another vhost was not held. Nothing was lost.

## Cause

That bound brought it. A client whose next retained message had over 4 KiB waited for memory behind every stalled client of its vhost, and those give theirs back only when a write times out after a minute.
All its live messages waited too, since a retained message must not follow the one that has replaced it.

## What is fixed

A client now asks only for the bytes that it needs. Up to 64 KiB, it does not wait behind larger messages: those stop at the account's limit, and it may go on to twice that.
Its live messages pass the wait, until one comes that matches the new subscription. From then on they keep their order behind it.

## What is left

A retained message of over 64 KiB still waits behind stalled clients, and a smaller one does once they have filled twice the account. To close stalled clients sooner would also close sound ones on slow links, and send their wills.
Clients that stall in the same message could share its bytes. That was not built.

## Tests

`core`: `TestClientsThatDoNotReadHoldUpNoOtherClientsMessages` and `TestAClientThatWaitsForALargeRetainedMessageGetsItsOtherTopics` pass. `TestClientsThatDoNotReadHoldUpNoOtherClientsLargeRetainedMessage` is expected to fail.

## Cost

One vhost's retained messages may take a twelfth of a node's memory limit, and not a 24th.
