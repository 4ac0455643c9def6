# Guesses at a password delay that user's right logins from the same address by up to 21 s

Status: open

## How it showed

An independent check of [the bound on guesses](passwords-guessed-quickly.md) found it. Behind 600 guessers, a client that waits 5 s needs about 14 tries. Clients of one load balancer share an address, unless it speaks the PROXY protocol.

## Cause

The attempts for one user from one address are judged in turn, and nothing tells a right password from a guess before its turn.

## Fix

None yet. Ten attempts a second are drawn by lot, so the client gets in at last. Accepting a right password at once allowed thousands of guesses a second.

No order of turns can mend it while guesses are bounded. A guesser can send exactly what the sound client sends, but for the password. So if the client is always judged within 5 s, so is each of N guessers,
and they learn N / 5 verdicts a second, by silence if need be. That is 120 for 600 of them, where SECURITY.md promises about 60. A fix needs something that tells the two apart, such as the PROXY protocol or a certificate.

## Test

`auth`: `TestGuessesDoNotOutlastTheTimeoutOfARightLogin`, which is expected to fail.
