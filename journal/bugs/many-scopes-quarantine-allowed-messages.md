# A token with over 1 KiB of scopes had its allowed messages quarantined

Status: fixed

## How it showed

An independent check of permissions gave a token 40 scopes, one for each key. 13 of its 20 delayed messages went to the quarantine. No release had this bug.

## Cause

A message [carries its publisher's scopes](../who-answers-for-a-key.md). We cut them off at 1 KiB, and guessed that the rest forbade everything.

## Fix

Nothing is cut off. The scopes are grouped by exchange. Beyond 256 bytes, a message with one key carries each exchange's name, and only a pattern that allows that key.
That gives the same verdict, since a letter whose key is replaced gets its queue's declarer instead. A larger cut would only have moved the bug.

## Test

`broker`: `TestEachOfManyScopesAllowsItsLetters`.

## Cost

A publish by such a token matches its key against all of those scopes. A message with `CC` or `BCC`, and the record of a queue with a dead-letter exchange, carry all of them.
They count towards the limits on properties and on the metadata, at which the request is refused.
