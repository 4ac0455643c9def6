# A requester whose node died stalled its responder.

Status: fixed

## How it showed

An independent check killed the node of a requester that had three requests waiting. A responder on another node, without confirms and with a prefetch of 1, replied to each and acked it. A live requester's request came fourth.

| the dead requester's reply queue | the live one is served after | in v0.3.0 |
|---|---|---|
| direct reply-to | 5 s | 0.1 s |
| exclusive | 11 s | 0.1 s |
| non-durable, auto-delete or not | 61 s, which is `--repair-after` | 0.1 s |

A broadcast without confirms to such a queue also stops once its connection's memory is used up, until the queue goes. In v0.3.0 it went on after each 30 s.

## Cause

The reply is kept until its queue answers or is deleted, and [every later ack waits for it](../acks-behind-publishes.md). So [the wait for a dead subscriber's queue](dead-subscriber-stops-a-broadcast.md) now reaches clients without confirms too.

## Options

A publish for a temporary queue on a node that is down could count as one for a queue that has gone, as a direct reply does. But a non-durable queue comes back if its node restarts in time, and would then lack a result whose job was acked. That would break promise 7, and so would a milder form, which keeps the reply
and only lets the ack pass. A failure may cost time, and never a right answer, so both were turned down.

## Fix

The wait was long only because such a queue outlived its node for so long. An auto-delete reply queue now [ends with its node's lease](../subscribers-lease.md), so the reply is unroutable after 11 s. Promise 7 is unchanged.

A non-durable queue that is neither exclusive nor auto-delete is promised to come back with its node. A reply to it still waits until it is declared again or its node is given up, as a publish to any queue without a majority does.

## Test

`interop`: `TestAResponderGoesOnWhenARequestersNodeDies`.
