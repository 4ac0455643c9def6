# A commit that got 404 charged the prefetched jobs and never its own

Status: fixed

## How it showed

An independent check of AMQP 0-9-1 had one job make its transactional worker publish to a missing exchange. Under a delivery limit of 2, all 10 good jobs behind it were dropped.
The bad one was still first after 40 refusals.

## Cause

A failed commit gave its own deliveries back without an attempt, whatever the error. The channel's close then charged the rest, since the error was the client's. Each place knew half of the cause.

## Fix

A failed commit makes its deliveries unacknowledged again. If the error is the client's, the channel notes them as its culprits, and the close charges only those. See [one place for blame](../blame.md).

## Test

`broker`: `TestEachWayOfEndingChargesOnlyItsCulprits`, in the scene `it commits to a missing exchange`.

## Cost

The deliveries of a failed commit go back with the channel's close, and not just before it.
