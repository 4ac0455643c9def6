# CI failed now and then, because the race detector itself crashed in the tests of logins.

Status: fixed

## How it showed

`make race` died in `internal/amqp/auth` with `ThreadSanitizer: CHECK failed`.

## Cause

In a `testing/synctest` bubble, two timers that are already due corrupt the race detector. A refusal that had waited long for its hash started such a timer.
[race-detector.md](../race-detector.md) has the details.

## Fix

A refusal starts a timer only if some of its delay is left. With a runtime altered to stop at any such timer, every package that has a bubble passes.

## Test

`TestARefusalThatHasWaitedLongEnoughStartsNoTimer` fails without the fix, and needs no race detector.
`TestGuessesDelayAFirstLoginByOneHash` crashed in 24 of 100 runs before, and in none of 200 after.

## Cost

None. The same tests run under the race detector, on all cores.
