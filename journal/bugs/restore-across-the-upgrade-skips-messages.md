# A restore that v0.4.0 began and this release repeated skipped messages

Status: fixed

## How it showed

An independent check of the operator's tools interrupted v0.4.0's restore of a queue with paused retries, upgraded, and repeated it. It exited with 0. 576 of 3,000 messages were missing, and 576 others were there twice.

## Cause

A receipt is a position in the order of the export, and [that order has changed](restore-reorders-paused-messages.md).

## Fix

Where a queue has a receipt and no record, the restore works out which messages that position stood for in v0.4.0. If they are the same, it goes on. Otherwise it adds nothing, exits with 1, and names `--again`.

To go on in the old order was not built. Each later repeat would have to know that, and a restore whose record is forgotten leaves the same kind of receipt in the new order.

## Test

`backup`: `TestARestoreGoesOnFromTheThirdReleasesOnlyIfThatMeantTheSameMessages`.
