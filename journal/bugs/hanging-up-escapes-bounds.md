# A user who hung up on each HTTP request could take a node past its memory limit

Status: fixed

## How it showed

Two clients published 1 MB at a time to 100 queues, and hung up after 150 ms. The node reached 1,295 MiB under a limit of 1 GiB.

## Cause

A hang-up ended the handler and gave back its turn, while the work that it had begun went on.

## Fix

After a hang-up a handler begins nothing new, but waits for the step that is under way, and keeps its turn until then.

## Test

`TestHangingUpDoesNotEscapeTheBoundOnRequests` in `internal/server/admin/web`.

## Cost

An abandoned request can keep one of its user's turns for up to 35 s.

## Attack

An independent check reran the scenes that first showed this, on real processes, and they passed. It saw the test fail without the fix.
