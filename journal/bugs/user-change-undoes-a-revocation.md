# A change of a user's password undid a demotion or a deletion that overlapped it.

Status: fixed

## How it showed

An independent tester of the operator's tools found it. `drover user set bob --password-file F` began 20 ms before bob was demoted or deleted. Both commands succeeded,
and bob was still an administrator in 9 and 10 of 10 runs.

## Cause

The node filled in what the request left out from the user as it had read it, hashed the password, and then replaced the whole record.

## Fix

The command says which parts to keep, and the metadata takes them from the user as it is then. The tester's script now finds no administrator in 20 runs.

## Test

`TestAChangeToAUserUndoesNoneThatOverlapsIt` in `internal/server/admin`.

## Cost

The metadata's command `PutUser` has two more fields.

## Attack

By an independent tester, at `928eb7d`. Holds. In 30 races between a new password and a demotion or a deletion, on two nodes, no administrator's tag came back, nor an old password after a demotion.
