# `migrate --follow` let a queue expire when the first listed node hung

Status: fixed

## How it showed

An independent check of the runbooks paused the first of three nodes in `--to`, or cut it off from its peers. A queue with an expiry of 10 s went, with all 100 messages that had been moved.
With the first node in `--from` silent, up to 9 of 12 quorum queues expired at RabbitMQ.

## Cause

Renewals had one connection, and changed nodes only when that broke. A node that is cut off even answers, late and with old counts.

## Fix

Each listed node has a standby, at either broker. It connects once a queue has had no prompt renewal for about half of its expiry.

| option | verdict |
|---|---|
| A deadline, after which the connection moves on | Not built. If all nodes are slower than that, no renewal ever ends |
| Renew through every node, always | Not built. It multiplies the connections that count against limits |
| Standbys | **Chosen** |

## Test

`interop`: `TestAMovedQueueDoesNotExpireWhileTheFirstListedNodeHangs`.

## Cost

A standby's connection and channels are beyond the mover's share of a limit, and it stays connected until the run ends.
