# A deferred `proceed-without` takes effect without a record in the audit

Status: fixed

## How it showed

An independent check gave a waiver while most voters were down, restarted the node that it had asked, and started the voters. Two other nodes carried the waiver out, and `drover audit` had nothing. No release had this.

## Cause

[Deferring such a waiver](deleted-administrator-can-waive.md) also deferred its record, which that node then kept only in memory.

## Fix

The record is synced before any node hears of the waiver, as for any other. It says "if still an administrator", since the waiver may yet be dropped. Only the dismissal of another history waits for the voters.

## Test

`core`: `TestADeferredWaiverIsAuditedAlthoughItsNodeRestarts`.
