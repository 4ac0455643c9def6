# A dead-letter route passed a topic permission if it was older than that, or another's

Status: fixed

## How it showed

We saw it while mending [the other routes](routes-pass-a-topic-permission.md). A token whose scopes have no routing keys named a missing exchange for its dead letters. If somebody then declared that as a topic exchange, the letters arrived.
So did those of a user whose keys were limited only after it had made its route, and any key over a route that a policy or another user had made.

## Cause

A route was checked once, when it was made. Neither it nor a message remembered its user.

## Fix

[Both now do](../who-answers-for-a-key.md), under cluster version 4, and a letter that either user may not send goes to the quarantine.

## Test

`broker`: `TestARouteThatIsOlderThanALimitKeepsToIt`, and those in `keyholder_test.go`.

## Cost

A publish by a user whose keys are limited is copied once more, and stored with its name or up to 1 KiB of its scopes.
