# One user's largest messages hold up other vhosts

Status: open

## How it showed

In [an independent check of hostile clients](../hostile-check.md), two publishers of 128 MiB delayed others' confirms by 0.9 to 1.3 s. That needs a raised `--max-message-size`.
That was not timed again. [Closing 24,000 consumers](closing-a-crowd-delays-other-vhosts.md) has its own entry.

Costly dead letters gave 1.4 to 2.7 s in that check, which did not come again. At `f017a512`, three runs of `drover-lab abuse dead-letter-fields` on a loaded machine had longest confirms of 349, 331 and 324 ms. The lab allows 1 s.

## Cause

All vhosts of a cell share its loop and its log. `queue.EncodeEntry` copies the whole body in one turn, and so does the log's `writeEntry`. Whatever is logged next waits for that record's sync.

## Fix

None yet, and none was built. Encoding off the loop and writing by reference would end the copies. To end the wait for the sync too, one entry must span several records, which changes the log's format and its recovery.

## Test

`core`: `TestNoTurnLogsAllOfTheLargestMessage`, which is expected to fail. One turn logs 128 MiB.
