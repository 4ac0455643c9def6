# Busy keys and returned messages took a node past its memory limit, also after a restart

Status: fixed

## How it showed

An independent check of limits under stress started workers on 80 keyed backlogs under a limit of 256 MiB, and the node reached 376 MiB. Consumers that read 3.7 million messages and left without an ack took it to 279 MiB.
In both cases every vhost's publishers were blocked, with no consumer left.

## Cause

Every queue could park 65,536 messages, whatever the sum. Returned messages were in no account, and could not be spilled. Neither could the long head that a fast consumer had left behind.

## Fix

All three are in the account *waiting*. Returned messages go to disk, heads are kept short, and at twice the account the floor of 65,536 ends. See [the design](../memory-of-waiting-messages.md). Until an upgrade to cluster version 4 is finalized, the old rule holds.

## Test

`queuehost`: `TestMessagesThatWereGivenBackLeaveMemoryAndKeepTheirOrder`, `TestWorkersEmptyAConfinedBacklogInOrderThroughElections`.

## Cost

The bodies of a large return are written once more. A vhost that has spent the account twice lets few keys pass a busy one.
