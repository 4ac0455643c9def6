# In a full vhost, a retry loop stopped if its audit queue had a dead-letter exchange

Status: fixed

## How it showed

An independent check of workers filled a vhost of 2 MiB with small jobs, and then set up a retry loop that also fed an audit queue. The loop stopped if that queue had a dead-letter exchange, although nothing died there.

## Cause

A letter with two targets that had such an exchange was taken to multiply, and got no [loan](../loans.md#a-vhosts-loan).

## Fix

At first only targets that also had a TTL counted. [Packing has since replaced the loan](../loans.md#packing-in-place-of-the-loan), so a letter's room no longer depends on its targets' settings.

## Test

`broker`: `TestARetryLoopThatAlsoFeedsAnAuditGetsThroughAFullVHost`.

## Cost

None.
