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

## Attack

An independent check read 13 paths as such a user, on real processes. The audit still showed the limits of users, which it now does not (`TestOnlyAdministratorsReadOfAUsersLimitsInTheAudit`). It shows the names in failed logins, which anybody can choose.

By an independent tester, at `8c08065`. After a user's limits were set, cleared and imported, a monitoring user saw that user's name on none of twelve routes.
