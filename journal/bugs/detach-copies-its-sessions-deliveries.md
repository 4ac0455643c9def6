# An AMQP 1.0 detach held its node's loop while it copied all of its session's deliveries

Status: fixed

## How it showed

A review suspected it. Beside 200,000 unsettled deliveries, 200 detaches made another connection wait for up to 218 ms. The node rests after each, so they could not hold it for longer.

## Cause

The broker copied every held delivery, twice, and then kept those of the link.

## Fix

It copies only the link's. The longest wait in that scene was then 20 and 29 ms, in two runs. An index for each link would end the scan too, but would cost every delivery.

## Test

`broker`: `TestADetachDoesNotCopyTheDeliveriesOfOtherLinks`.

## Cost

None.
