# On a nearly idle node, a bad sector and a power cut could cost records that were up to 10 s old

Status: fixed

## How it showed

`TestOneSoundCopyOfEachMessageIsEnough` failed 8 of 800 seeds beyond its own 30. The only sound copy of a message lay beside bad sectors, and was dropped with its batch after a power cut.

## Cause

The catalog was synced every 10 s, or after a whole second without a write. A write every second or so put that off as a busy log does, and for no gain. The documents promised 2 s.

## Fix

Unless the log stays busy, the catalog is synced once a second. A busy log keeps its 10 s, [for the sake of its confirms](../repair-by-the-record.md#what-the-catalog-costs), and the documents now say so.

## Test

`TestABadSectorAndAPowerCutCostNoRecordThatIsThreeSecondsOld`. The simulator's test is unchanged, and passes 3,000 seeds.

## Cost

Up to one more sync a second on a node that writes little.

## Attack

By an independent tester, at `8c08065`. Only read, and no fault was seen. None was attacked on real processes.
