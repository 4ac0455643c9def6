# Several nodes' dead letters take a vhost past three times its limit

Status: fixed

## How it showed

The check of promises rejected 4,000 small jobs along a chain of 13 queues with long random names, under a `max-stored-bytes` of 1 MiB. On three real nodes the vhost then stored 3.01 to 3.54 times its limit, in five runs, which breaks P211.
In simulated time it stores 4.0 to 4.1 times on three nodes, and just under three times on one, in six seeds of each. Six nodes whose letters fan out at the same moment reach 5.9 times. Nothing is lost.

## Cause

A node adds its own recent letters to a figure that is a second or two old. It does not know what other nodes have added meanwhile, so each can fill the same room.
By reading, the same holds for [the messages of failed commits](failed-commits-pass-a-vhosts-bound.md), whose bound is twice the limit. No test shows that part.

## What was tried

In `mustWaitForRoom`, a node that had unreported growth took every possible sender to have added as much. It counted the cluster's nodes, or the vhost's queues with a dead-letter exchange if those were fewer.
The six nodes then stayed within the bound. But a lone sender got only its share of the room in each 4 s, however fast its letters were consumed.

One queue's letters of 10 KiB, ten a second, went to two queues with consumers. The vhost had a limit of 1 MiB, and 20 queues with a dead-letter exchange.

| letters that arrived in a minute, of 600 | 3 nodes | 16 nodes |
|---|---|---|
| as it is | 590 | 590 |
| with shares | 590 | 82 |

That is a new stall, of a vhost that is nearly empty, so it was taken out.

## Fix

Under cluster version 5, [letters spend room only from grants](../grants.md), which the metadata's leader hands out on demand.

## Test

`core`: `TestSeveralNodesLettersStayWithinThreeTimesTheLimit`, `TestALoneSendersLettersGetAllTheRoomOfALargeCluster` and `TestParcelsThatWaitedForASilentNodeStayWithinThreeTimesTheLimit`. `sim`: the storm `Limits`.
