# `migrate` exited with 0 while a queue that was declared during the run held messages.

Status: fixed

## How it showed

Found by an independent tester of clients and migrations. A queue was declared 2 s into a run, and given 100 messages. The run did not name it, and exited with 0.

## Cause

The last check had a new list of the source's queues, but looked only at those that the run had begun with.

## Fix

Each other queue that the run would have chosen gets an account if it has messages or consumers, or is not counted. The run then exits with 3, and the next one moves it.

## Test

`migrate`: `TestAQueueThatWasDeclaredDuringTheRunIsReported`.

## Cost

A run that finds such a queue waits 10 s longer for its figures to reach zero.
