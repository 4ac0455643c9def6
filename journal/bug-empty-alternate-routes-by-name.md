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
