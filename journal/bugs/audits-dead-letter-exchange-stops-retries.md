# In a full vhost, a retry loop stopped if its audit queue had a dead-letter exchange

Status: fixed

## How it showed

An independent check of workers filled a vhost of 2 MiB with small jobs, and then set up a retry loop that also fed an audit queue. The loop stopped if that queue had a dead-letter exchange, although nothing died there.

## Cause

A letter with two targets that had such an exchange was taken to multiply, and got no [loan](../loans.md#a-vhosts-loan).

## Fix

Only targets that also have a TTL count. A loop that multiplies in another way stops at the bound of the loan. One whose audit has both still gets none, and [can wait](late-retry-loop-outgrows-its-loan.md).

## Test

`broker`: `TestARetryLoopThatAlsoFeedsAnAuditGetsThroughAFullVHost`.

## Cost

None.
