# A policy whose limit had been lowered since the backup stopped a restore

Status: fixed

## How it showed

An independent check of restores lowered `max-length` from 100,000 to 50,000, and restored ten messages. The restore added none, and held the live queue.

## Cause

[The guard against a policy that was left out](left-out-policy-drops-restored-messages.md) also counted one that the cluster has with other numbers.

## Fix

A lower limit on length or deliveries in the cluster's own policy no longer counts. A missing policy still does, and so does a new kind of limit, an overflow that drops, or a shorter expiry.

## Test

`backup`: `TestAPolicyWhoseLimitWasOnlyLoweredStopsNoRestore`.

## Cost

Later publishes can push restored messages out at the lower limit, as they can any others.
