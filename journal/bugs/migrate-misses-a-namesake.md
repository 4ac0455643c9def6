# `drover migrate` exited with 0, and left behind the messages of a queue whose name was not UTF-8

Status: fixed

## How it showed

On real processes, with the queues `n\xff` and `n\uFFFD` in one vhost. The first one's message was reported as expired or consumed.

## Cause

The management API lists both under the second name, so the mover emptied that one twice. Without such a namesake it fails with 404, as it should.

## Fix

Queues that are listed under one name fail, and keep their messages.

## Test

`TestQueuesThatTheSourceListsUnderOneNameFail`, in `internal/server/migrate`.

## Cost

None.
