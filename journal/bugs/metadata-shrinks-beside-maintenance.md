# Beside a running node in maintenance, the metadata shrank into one rack

Status: fixed

## How it showed

An independent check had three racks of two, with the one non-voter in maintenance. When its rack's other node died, another rack got two votes of three. A drain of that node was refused.

## Cause

The number of voters was chosen without counting the node in maintenance.

## Fix

If the voters would be gathered, they are seated again with the running nodes in maintenance counted in. That is taken if it spreads them.

## Test

`controller`: `TestTheMetadataTakesANodeInMaintenanceRatherThanShareARack`.

## Cost

A node in maintenance can gain a vote.
