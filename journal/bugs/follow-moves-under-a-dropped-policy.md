# `migrate --follow` moved messages under a TTL that the source had dropped

Status: fixed

## How it showed

A developer found this by reading. The policy stayed in force at the target, where the messages expired, and the mover exited with 0.

## Cause

The two brokers were compared only at the start.

## Fix

The mover reads the source's policies before each move, and [judges the target again](../migrate-copies-definitions-once.md) when they have changed. The queue then fails, and its messages stay at the source.

## Test

`interop`: `TestNothingMovesUnderATTLThatTheSourceHasDropped`.

## Cost

Up to two requests for each turn that has messages. While the source's API is down, the mover warns, and goes by the policies that it last saw.
