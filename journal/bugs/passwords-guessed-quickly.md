# Behind a load balancer, an administrator's password could be guessed at thousands of tries a second

Status: fixed

## How it showed

A stranger at the same address as a user sent 5,000 guesses in 5 s, hung up on each after 100 ms, and found the password.

## Cause

A password that the node remembered was accepted at once, so silence meant that a guess was wrong. Only refusals were slow.

## Fix

The attempts for one user from one origin are judged in turn, and each new wrong password holds up the next for 20 ms. An attempt that is abandoned before its turn is not judged, and is audited as a failure.
After ten new wrong passwords, every attempt first waits a second, right or wrong.

A right password and a repeated wrong one hold up nobody. So replicas that retry a stale password still cost their neighbours nothing, and neither other users nor other addresses wait at all.

Nothing tells a right password from a guess before it is judged, so a bound on guesses is also a wait for the guessed user's own clients at that address. We cap that wait at 21 s, so that they still get in.
That allows 60 guesses a second up to 1,000 open connections, and about 400 with every place on both ports.

## Test

`TestGuessersAreSlowHoweverLongTheyWait` and `TestARightPasswordGetsInAmongGuessesForItsOwnUser` in `internal/amqp/auth`.

## Cost

While a user is being guessed at, and for 30 s after, its logins and HTTP requests from the guesser's address take 1 s, and up to 21 s behind a thousand guessers. The PROXY protocol spares them that.

## Attack

An independent check found that the line kept a sound client out for good if it gave up sooner than the line was long: with the 5 s of RabbitMQ's Java client, 500 tries in a row failed behind 600 guessers.
While over 100 attempts wait, ten a second are now drawn by lot (`TestAnImpatientClientGetsInAmongGuessesForItsOwnUser`). That costs ten more guesses a second, and such a client still needs
about 14 tries there, and more behind a larger crowd. No order can do much better, since any bound on guesses is shared by all who wait.
