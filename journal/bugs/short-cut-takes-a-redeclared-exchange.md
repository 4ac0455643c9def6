# After a very short cut, a subscriber's old queue takes along the auto-delete exchange that it has declared again

Status: open

## How it showed

An independent check of [an earlier fix](failed-subscriber-takes-a-redeclared-exchange.md) found it. A node was cut off for 3 s. A subscriber dropped its connection there, and declared its exchange through another node. At the heal its old queue ended, and its next bind got 404, six times of six.

## Cause

A queue calls its end late only if it has fenced the consumer's node, which takes 5 s, or if that node has stood still. A farewell that waits out a shorter cut looks like any other.

## What was tried

For 10 s after it has marked a silent node down, the metadata calls the end of every auto-delete queue late, as it does in a drain. That mends cuts of 2 s and more.
The price is that an unrelated exchange which was declared again can stay, until it has had a binding again. A node that refuses connections is left out, since it has nearly always been killed, and queues tell that case exactly.

The gateway could mark a farewell that has waited. But the first copy is already in the socket, unmarked, and may arrive first.

## What is left

A cut that ends before the node is marked down, and one of under 5 s by a firewall that rejects. A cure needs the queue's leader to know the age of a request.

## Test

`core`: `TestAQueueThatEndsAfterACutOfSecondsSparesARedeclaredExchange`, and `TestAQueueThatEndsAfterAnUnnoticedCutSparesARedeclaredExchange`, which is expected to fail.
