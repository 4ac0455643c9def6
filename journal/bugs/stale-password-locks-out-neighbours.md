# Behind a load balancer, one stale password turned a drain into an outage

Status: fixed

## How it showed

Thirty replicas retried a wrong password. Sound services at the same address were moved by a drain, and 13 of 15 were still locked out after 60 s.

## Cause

Failures rationed the whole address.

## Fix

Verdicts are remembered, and no address is rationed: see [logins.md](../logins.md). This was mended after `5234f1b`. It still holds now that [guesses are paced](passwords-guessed-quickly.md), since a repeated wrong password holds up nobody.

## Test

`TestAStalePasswordHoldsUpNobodyAtItsAddress` in `internal/amqp/auth`, and `TestAStalePasswordBehindABalancerThroughADrain` in `interop`.

## Cost

Every refusal takes a second.
