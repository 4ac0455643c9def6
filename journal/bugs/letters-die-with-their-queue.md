# Dead letters were lost when their queue ended or lost its policy, with no fault

Status: fixed

## How it showed

Of 5,000 rejected messages, 1,024 or 2,048 reached the dead-letter queue if their own queue was then deleted, auto-deleted or exclusive. To delete a policy and put it back dropped 100 of 100 letters that waited for a route.

## Cause

A dead message stays in its queue until its targets have it, and nothing that ended a queue looked at those. Settings without a dead-letter exchange dropped them.

## Fix

- A delete waits for the letters that have died so far ([session/removal.go](../../internal/queue/session/removal.go)). If none leaves for 10 s, one with `if-empty` is refused.
  A plain delete then drops them [if they are being turned away](standstill-drops-letters.md), since that is the only way to be rid of letters that have no route.
- An exclusive or auto-delete queue stays until those letters have left, however long that takes. An auto-delete queue that is declared or consumed from meanwhile stays for good.
  That also mends a declare which shared an entry with the last consumer's cancel, and was answered for a queue that then ended.
- Letters keep the last dead-letter settings that their queue had.

## Test

`broker`: the tests in `ending_test.go`.

## Cost

A delete of a queue whose letters are stuck takes 10 s. The formats of queues' entries and snapshots have changed.

## Attack

An independent check reran the scenes, which pass. On real processes an exclusive queue whose dead-letter queue was full outlived its connection, as intended.
Its name then gave 405, and an administrator could not delete it either. That is [fixed](letters-lock-an-exclusive-name.md).
