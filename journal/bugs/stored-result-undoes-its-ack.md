# A result that one full queue took and another dead-lettered still undid its ack

Status: fixed

## How it showed

An independent check of [results in exchange for their jobs](../a-result-in-exchange-for-its-job.md) bound a queue with `reject-publish` and one with `reject-publish-dlx`, and filled both. The session ended, and each new attempt stored one more copy. No release had this.

## Cause

The ack counted only if the second try was saved everywhere, or refused everywhere.

## Fix

It counts if length limits are all that refused the second try, since only a queue that has the dead letter does that.

## Tests

`broker.TestAResultThatOneQueueTakesAndAnotherDeadLettersUndoesNoAck`.
