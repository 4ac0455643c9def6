# `drover user add` replaced a user's password and role without a word

Status: fixed

## How it showed

It was left over when the console stopped doing the same. `add` was only another name for `set`. The API and the command line also saved, in silence, a user
who could not use its role: one with a colon in its name, one without a password, or one whose tag is no role.

## Fix

`add` reads the user first, and sends `If-None-Match: *`. The condition alone was not enough, since a node of the first release ignores it.
A repeat must stay harmless for scripts, so the command checks the given password against the user's hash, and compares the role. If both agree, it succeeds and changes nothing.
Logging in as the user to tell a repeat was considered. It fails for a user without a role, and counts as a failed login otherwise.

`vhost add` and `binding add` were checked too. Neither changes what exists.

A user who cannot use its role is still saved, because RabbitMQ saves it and tools rely on that. The command line warns, and the API sets the header `Drover-Warning`. An import does not warn.

## Test

`cli`: `TestAddingAUserReplacesNobody` and `TestAUserWhoCannotUseItsRoleIsSavedWithAWarning`.

## Cost

A script that changed a user with `add` must use `set`.
