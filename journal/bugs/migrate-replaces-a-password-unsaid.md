# `migrate --only` replaced a user's password, and did not name the user

Status: fixed

## How it showed

The same trial moved one queue from a depot to a centre. Both had a user `billing`, and the centre's got the depot's password.

## Cause

`--only` chose the messages, and every run copied all definitions.

## Fix

`--only` [narrows the definitions too](../tools-mark-what-they-bring.md), and replaces no user. A run without it names the users whose passwords it replaces.

## Test

`interop`: `TestOnlyChangesNothingThatItDoesNotName` and `TestOnlyCopiesAVHostThatItNamesAndReplacesNoUser`.

## Cost

To move one application of a shared vhost, its users and policies must first be copied with `--skip .`.
