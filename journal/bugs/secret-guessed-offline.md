# Any stranger could test guesses of the cluster secret offline

Status: fixed

## How it showed

By reading: the peer port showed a public key that was derived from the secret.

## Cause

The listener presented its certificate before it had checked the dialer's.

## Fix

The listener proves itself only after the dialer has, and the key is derived with Argon2id. This was mended after `5234f1b`. [logins.md](../logins.md#the-cluster-secret) says what someone who takes over a node's address can still do.

## Test

`TestAStrangerIsShownNothingThatDependsOnTheSecret` in `internal/net/transport`.

## Cost

None.
