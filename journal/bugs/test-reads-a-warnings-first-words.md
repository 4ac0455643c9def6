# A test waited for words that a log has only if the other nodes answer in time

Status: fixed

## How it showed

`TestBackUp` failed once in a run of CI at `106bd711`, on a machine with a load of over 250. It had restored three nodes from old disks, and waited for each log to say so.

## Cause

A log has only the start of a warning. One node raised it before it had the others' answers, so it called them silent. `drover status` then had the right words, and the runbook sends operators there.

## Fix

The test asks each node for its status, and wants all three names in it. To log each change of a message was not tried: many messages hold a count that changes every second.

## Test

`runbooks`: `TestBackUp`. The failure was not made to repeat.
