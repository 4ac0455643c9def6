# Guesses at a password delay that user's right logins from the same address by up to 21 s

Status: open

## How it showed

An independent check of [the bound on guesses](passwords-guessed-quickly.md) found it. Behind 600 guessers, a client that waits 5 s needs about 14 tries. Clients of one load balancer share an address, unless it speaks the PROXY protocol.

## Cause

The attempts for one user from one address are judged in turn, and nothing tells a right password from a guess before its turn.

## Fix

None yet. Ten attempts a second are drawn by lot, so the client gets in at last. Accepting a right password at once allowed thousands of guesses a second.

## Test

`auth`: `TestGuessesDoNotOutlastTheTimeoutOfARightLogin`, which is expected to fail.
