# Forty ordinary policies stopped a vhost at 8,373 queues, and costly ones stalled the metadata's voters

Status: fixed

## How it showed

With forty patterns such as `^team07\..*\.(retry|dlq)$`, further declarations were refused. Within that limit, a `policymaker` could still stall every voter for 2 s with each change.

## Cause

The metadata's state machine matched names against patterns, on the loop, and a limit on names times instructions was all that bounded that.

## Fix

The metadata leader matches off the loop, and commands carry the result: see [policies.md](../policies.md). This was mended after `5234f1b`. Played again, 12,000 queues were declared, and a bystander of costly policies waited 83 ms.

## Test

`TestDemandingApplications/a-policy-for-each-team` and `TestPoliciesAtScale` in `interop`, and `TestFindings/costly-to-match` in `test/lab/abuse`.

## Cost

A change of policy reaches its queues over several entries.
