# A get over HTTP destroyed the binary headers of messages that it acknowledged.

Status: fixed

## How it showed

Found by an independent tester of clients. The header values `fe 01` and `ff 01` came out the same. The tester also found that a publish which names the default exchange by an empty segment got a redirect, which `curl -f` takes for success.

## Cause

JSON replaces bytes that are not UTF-8. And Go's router cleans a path before it matches it.

## Fix

Such a name or value of a header, a property or a routing key is shown in RabbitMQ's words, "Not UTF-8, base64 is: ". The empty segment is given the exchange's name before the router sees it.

## Test

`rabbit`: `TestAGetShowsTheBytesOfBinaryProperties` and `TestAnEmptySegmentNamesTheDefaultExchange`.

## Cost

None.
