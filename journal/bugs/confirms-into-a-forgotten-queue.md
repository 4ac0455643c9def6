# After `drover recover --metadata`, messages were confirmed into `NAME.recovered-N`.

Status: fixed

## How it showed

It was found by reading, and then shown in simulated time. A client declared a forgotten queue's name before that queue was readmitted. Gateways that had the old record
went on publishing to it, while consumers read the new queue.

## Cause

A gateway's cache assumed that a name changes its meaning only through a seal.

## Fix

A record from an earlier era of the metadata is looked up again before it is used, even by a publisher that is never idle. If the metadata has merely forgotten the queue, that gateway
refuses publishes to it, and does not confirm them as unroutable. The metadata's leader also holds declarations and look-ups of unknown names until the nodes have reported, and their forgotten
queues are readmitted. So a queue is renamed only if its nodes were away.

## Test

`TestAGatewayDoesNotKeepANameForAForgottenQueue` and `TestADeclarationAfterARecoveryFindsTheForgottenQueue`, in `internal/server/core`.

## Cost

Once the metadata has had a new era, each new leader holds requests about unknown names until the nodes have reported, for 3 s at most. A forgotten queue can add 5 s.

## Attack

An independent check read the gateway's other uses of a missing name, and found that [a declare could delete the forgotten queue](declare-deletes-forgotten-queue.md). That is now fixed.
