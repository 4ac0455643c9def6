# `migrate` destroyed a user named `drover-migrate` at the target.

Status: fixed

## How it showed

Found by an independent tester of the migration. An administrator of that name in `DROVER_URL` got a random password and lost its tags.

## Cause

The mover made its own user under that name without looking whether there was one.

## Fix

It refuses to start, in a dry run too, if that name is its login or belongs to a user with other tags than its own. It still replaces the user that a killed mover has left.

## Test

`internal/server/migrate`: `TestAnothersUserWithTheMoversNameIsNotReplaced`.

## Cost

None.

## Attack

By an independent tester, at `ae7e48a`. With an administrator named `drover-migrate` at a Drover target, the mover refused to start, and the user kept its tags. The user that a killed mover had left did not stop the next dry run or real run.
