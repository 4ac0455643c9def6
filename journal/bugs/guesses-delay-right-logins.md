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

## Attack

An independent review tried to refute that. It stands for the bound of 60.

| attack | result |
|---|---|
| Judge every attempt within 5 s, by a `turnWaitMax` of 3.9 s | The test below passed, but `TestGuessersAreSlowHoweverLongTheyWait` failed with 92 guesses a second. |
| Let only a few attempts wait, or ask for work first | The sound client is refused as often as a guesser, and stock clients can do no such work. |
| Prefer attempts with the client properties of an earlier right login | A guesser can copy them from the same library. It would help only against a careless one. |
| Finish the handshake for all, and judge at the first method | The client's timeout is longer there, but its wait is the same, and a wrong password would seem to log in. |

Only the first was run. A guesser with thousands of connections gets about 400 verdicts a second already. To allow every crowd that rate would serve the sound client behind about 1,600 guessers, but it would weaken the promise, and a larger crowd would still delay it.

## Test

`auth`: `TestGuessesDoNotOutlastTheTimeoutOfARightLogin`, which is expected to fail.
