# A user with the tag `monitoring` could read users and permissions in the audit

Status: fixed

## How it showed

`/v1/audit` showed it each change to users, tags and permission patterns, which `/api/` refuses it.

## Cause

The audit had one view for all readers.

## Fix

Entries about users and permissions are marked, and only administrators are shown them.

## Test

`TestOnlyAdministratorsReadOfUsersAndPermissionsInTheAudit` in `internal/server/admin`.

## Cost

An audit entry has a new field.
