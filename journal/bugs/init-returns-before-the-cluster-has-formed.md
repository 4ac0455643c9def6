# `drover init` returned before the other nodes had joined

Status: fixed

## How it showed

For 0.3 s after `drover init`, the status said `ok` and "Converged" with one node of three. A queue that a script declared then began with one copy.

## Cause

The founder answered as soon as it was a cluster of one, although it had just heard from the nodes that supported the founding.

## Fix

The answer waits until those supporters are members, for at most 5 s. A node that was not running at the `init` is unknown to the founder, so the manual still says to read the status.

That was not enough. The others were members, but for another half second only the founder voted in the metadata, so a cluster whose founder was killed just then had no metadata until it returned.
The answer now also waits for three voters.

## Tests

`interop/founding_test.go`. `core`: `TestTheFounderMayFailAsSoonAsInitHasReturned`.
