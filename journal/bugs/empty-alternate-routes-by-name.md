# An empty `alternate-exchange` sent what matched no binding to the queue that its key named.

Status: fixed

## How it showed

Found by an independent tester of the clients' view. RabbitMQ 3.10 takes such an exchange, routes nothing by it, and returns a mandatory message.

## Cause

The empty name counted as the default exchange.

## Fix

An empty name gives no alternate exchange. As an argument it still wins over a policy.

## Test

`policy`: `TestAnEmptyNameGivesNoAlternateExchange`.

## Cost

None. It is part of the metadata's format 9.

## Attack

By an independent tester, at `f25eda3`. Holds. A mandatory message was returned when the empty name came from an argument, a policy, a changed policy, an argument over a policy or the end of a chain, also after a restart. A delayed exchange routed nothing by it. An argument with a name still wins over an empty policy.

By an independent tester, at `2855ccb`. Its test passes with the fix and fails without it, in one run each.
