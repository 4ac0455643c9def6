# A partition expired a queue whose declares were being answered

Status: fixed

## How it showed

An independent check of clients' histories found it. Two of five nodes were cut off for 30 s, with two copies of a queue whose expiry was 20 s. A client on the other side declared it passively, and got success every 4 s. The queue expired with all 20 confirmed messages. So it did while a worker's get waited for it.

## Cause

A leader saw an outage only if its queue lacked its own majority. And a passive declare was answered from the metadata after 3 s, which renews nothing.

## Fix

- Time in which the leader's node lacks the metadata is an outage. Before an expiry, a majority of the metadata's voters must answer.
- So must each node that has a session with the queue, unless it can have no clients any more. That covers a client whose own node is on the small side.
- A passive declare of a queue that can expire waits for the queue.

MQTT's sessions are such queues, and `TestASessionOutlastsAnOutageOfTheMetadata` has one. See [the decision](../expiry-needs-proof.md).

## Test

`TestAPartitionThatKeepsItsUsersOutDoesNotExpireAQueue` cuts off two copies, all copies, or the user's node. `TestADeclareSucceedsOnlyIfItHasRenewedAQueueThatCanExpire` has the declare. Both fail without the fix.

## Cost

While a cell leads a queue that waits for its expiry, it asks each voter of the metadata for a heartbeat once a second. An outage of the metadata starts the wait of every queue again. A passive declare of such a queue without a majority fails after 30 s, where it succeeded after 3.
