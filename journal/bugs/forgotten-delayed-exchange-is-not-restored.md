# The messages of a delayed exchange that a recovery had forgotten are not restored unaided

Status: open

## How it showed

An independent check of the operator's tools recovered the metadata from a copy that was behind, and then made a complete backup. Its restore exited with 1, without 50 delayed messages. The backup still has them.

## Cause

A recovery takes back a delayed exchange's queue, but not the exchange. Only the exchange's definition makes such a queue, and the backup has none.

## What is left to try

The restore now names the exchange to declare before a repeat. To need no operator, the metadata would have to make such a queue without its exchange, as a recovery does.

## Test

`backup`: `TestTheMessagesOfAForgottenDelayedExchangeAreRestored` is expected to fail.
