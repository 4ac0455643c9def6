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

## Attack

By an independent tester, at `4c7ff79`. Holds, at `4c7ff79`. In one run in each direction, a late queue with messages gave an exit of 3, and late queues that were empty, exclusive, auto-delete, or left out by `--only` or `--skip` gave 0. The test fails without the fix.
