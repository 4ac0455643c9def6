# `migrate` moved messages under a TTL that only the target had, and whose route dropped them

Status: fixed

## How it showed

An independent check of moves gave the target a TTL policy that the source lacked, with a direct dead-letter exchange that was bound for another key. From a cluster of version 4, `migrate` exited with 0, and 0 of 100 messages were left.

## Cause

The comparison of the two brokers accepted a new or shorter TTL if a letter with some key could be kept. Each message's own key was checked only for older sources.

## Fix

The comparison accepts such a TTL only if a letter is kept whatever its key and headers. It also runs when the source's definitions change during a move, so it covers a TTL that is lifted there.

To check each message for every source would refuse less, but only after taking messages, and would need a second rule for changes during the move.

## Test

`interop`: `TestATTLOfTheTargetsOwnNeedsARouteForEveryKey`.

## Cost

A move into such a TTL is refused if keys decide the route, even if all are bound. The operator sets the TTL after the move.
