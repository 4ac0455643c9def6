# Sound signing keys were skipped in silence because of members that Drover never uses

Status: fixed

## How it showed

Two independent checks served keys with a padded `n` or `x5t`, or an `x5c` with a negative serial number. Their tokens were refused, and neither the log nor the refusal said why.

## Cause

The library judges every member of a key, and `Provider.fetch` took each of its errors for a key of an unknown type.

## Fix

Only the members that decide what a key verifies are given to the library, without padding. A key that is still unusable is logged once with the reason, and so is each token that names it.
A key whose `key_ops` has no signatures is now unusable. It used to verify tokens.

## Test

`oauth`: `TestEachListedKeyIsUsedOrHasAReason`.

## Cost

None.
