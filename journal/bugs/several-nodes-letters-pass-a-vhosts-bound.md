# Several nodes' dead letters take a vhost past three times its limit

Status: open

## How it showed

The check of promises rejected 4,000 small jobs along a chain of 13 queues with long random names, under a `max-stored-bytes` of 1 MiB. On three real nodes the vhost then stored 3.01 to 3.54 times its limit, in five runs, which breaks P211.
In simulated time it stores 4.0 to 4.1 times on three nodes, and just under three times on one, in six seeds of each. Nothing is lost.

## Cause

A node adds its own recent letters to a figure that is a second or two old. It does not know what other nodes have added meanwhile, so each can fill the same room.

## What is left to try

Nothing was built. Each node or cell could take only its share of the room that is left, or the census could hand that room out. Either slows a retry loop in a full vhost, and a share must still fit the largest letter.

## Test

`core`: `TestSeveralNodesLettersStayWithinThreeTimesTheLimit` is expected to fail. `TestOneNodesLettersStayWithinThreeTimesTheLimit` is its control.
