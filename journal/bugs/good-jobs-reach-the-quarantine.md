# Good jobs can reach the quarantine

Status: open

## How it showed

By default, the jobs that a crashing worker had prefetched behind a poison message used up their attempts with it: nine of nine in the customer's script.
A worker that has lost its permission to publish results [uses up its jobs' attempts after five minutes](lost-permission-charges-after-five-minutes.md). Nothing is lost: they can be released.

## Cause

A crash does not say which job caused it. Without some bound, a job whose result can never be published would come again for ever.

## What is fixed

Under cluster version 7, a crash takes only the oldest of a channel's jobs past the delivery limit. The others go back with their last attempt unspent. A worker that takes its jobs in turn has begun no other, so it loses only the poison.
Up to that last attempt all are charged, so `x-delivery-count` is RabbitMQ's. A limit of 0 still takes all, since it is set for jobs that must not begin twice.

| option | why it lost |
|---|---|
| `x-crash-blames: oldest` as the default | A worker that acks only full batches would wait for ever behind a suspect. |
| Deliver each last attempt alone | The same, after as many restarts as the limit allows. |

## What is left

A worker that runs its jobs at once, or acks in batches, can lose one good job at each crash, until the poison is its oldest. It used to lose them all. `x-crash-blames: oldest` spares those.

**The lost permission has no cure.** In one run an operator has taken a permission away, and will give it back. In another, the first job names an exchange that its worker was never meant to use. The node sees the same frames and the same refusals for any time.
If it never charges, the second queue stands for ever. If it charges at some time, the first operator can wait longer than that.

## Tests

`queue`: `TestByDefaultACrashWearsOutNoMessageBehindTheFirst` passes. `broker`: `TestALostPermissionNeverQuarantinesAGoodJob` is expected to fail.

## Cost

If all of a worker's jobs are poison, each takes one more crash, and is delivered more often than the limit says.
