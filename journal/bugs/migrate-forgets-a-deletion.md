# `migrate` reported a deletion at the source only in the run that saw it

Status: fixed

## How it showed

Found by reading, and then shown in a test. A queue was deleted at the source between two runs. Its copy went on filling at the target, and the second run said nothing.

## Cause

A run compared the source only with its own first export.

## Fix

Each run, also a dry one, lists the vhosts, users, queues, exchanges, bindings and policies that only the target has.
That is a note, and leaves the exit code alone: applications that have moved declare their own, and a run keeps no record by which to tell those apart.

## Test

`interop`: `TestEachRunNamesWhatWasDeletedAtTheSourceBeforeIt`.

## Cost

The note also lists what was made at the target, and a binding whose arguments the two brokers export differently. It does not list a permission that was revoked.
