# After `drover proceed-without` had given no majority, `drover recover` was refused again and again.

Status: fixed

## How it showed

Two of five nodes survived a blackout. The recovery was refused 11 times for the metadata, and 9 of 10 queues could not be recovered at all.

## Cause

A copy that cannot be elected asks the others again, and under a waiver each round began another era. The survivor refused any order that was based on an earlier term.
The terms would also have run out within days.

## Fix

A copy begins no further era while its last one has no entry. A new term [alone](recover-refused-in-mid-step.md) does not refuse an order, though a new entry, leader or configuration does.

## Test

`TestAWaiverThatGivesNoMajorityBeginsOneEraAndLetsARecoveryThrough`, in `internal/server/core`.

## Cost

None.

## Attack

An independent check reran the scene on real processes, and no recovery was refused.

By an independent tester, at `8c08065`. Its symptom came back by another way, with no new era ([its entry](recover-refused-in-mid-step.md)).
