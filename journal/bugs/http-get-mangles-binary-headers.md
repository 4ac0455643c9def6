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

## Attack

By an independent tester, at `912a208`. Binary values, nested ones and a binary correlation id came out intact from a get and from a peek. A publish by the empty segment was routed, and got 401 with a wrong password (one run of each). The fix is incomplete: header names that are not UTF-8 are still replaced, so the names `fe` and `ff` became the same. A header that is NaN or infinite comes out as null. Both new tests fail with the fix taken out.
