# Direct reply addresses in `CC` let one user fill a link between nodes.

Status: fixed

## How it showed

Found by reading, and then shown in a test. One message with a body of one byte named 2,000 made-up reply addresses on another node. Its copies filled the link, and a bystander's confirm waited behind them.

## Cause

Each address was sent the whole message, with the list of all addresses, up to 32 MiB for one publish.

## Fix

`CC` and `BCC` may list at most 8 reply addresses. More are refused with 406.

## Test

`broker`: `TestReplyAddressesInCCDoNotFillALink`.

## Cost

A responder that answers more than nine requesters at once needs several publishes. A message can still be sent to another node nine times.

## Attack

By an independent tester, at `a69d725`. Holds, at `a69d725`. In one transaction each, eight addresses were taken and nine were refused. The test fails without the limit.
