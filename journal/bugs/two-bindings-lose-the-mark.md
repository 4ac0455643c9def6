# A message that matched two bindings of a dead worker's queue ended with it

Status: fixed

## How it showed

An independent check of [the quarantine for stranded messages](dead-workers-queue-still-confirms.md) bound one auto-delete queue twice to a topic exchange with an alternate, and killed the worker's node.
What matched both bindings in the next 10 s was confirmed, and was nowhere in the end.

## Cause

Routing marked a message only if it had one match, and counted bindings where it meant queues. For a mandatory message to the default exchange it counted the names in `CC`.

## Fix

It marks a message whose matches are all one queue, and any mandatory one that is routed by names alone.

## Test

`core`: `TestAMessageThatMatchesTwoBindingsOfOneQueueIsKept` and `TestAMandatoryMessageIsKeptIfItsCCNamesNoOtherQueue`.
