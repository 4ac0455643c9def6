# A node without a copy acted on a queue's old record, so move-back moved nothing and senders attached to a deleted queue

Status: fixed

## How it showed

An independent check of clients used a queue through five nodes, and then gave it a dead-letter exchange and a delivery limit by policy. Through the two nodes without a copy, `move-back` moved 0 of 5 letters, and redeliveries had no `x-delivery-count`.
Ten seconds after a queue was deleted, such nodes still accepted AMQP 1.0 senders for it.

## Cause

Nothing refreshes a gateway's cached record. That is sound as long as it only serves to find the queue, but three places had come to take it for the truth.

## Fix

A redelivery says whether its queue has a delivery limit and delayed retry, so a change of policy reaches running consumers too. An older release ignores those bits, and for its leaders the record still counts.
`move-back` looks the record up again before it turns a letter down. A sender's attach asks the metadata, and believes the cache only if that does not answer within 3 s.

## Test

`broker`: `TestAGatewayFollowsAPolicyThatCameAfterItHadUsedTheQueue` and `TestASenderCannotAttachToAQueueThatWasDeletedThroughAnotherNode`.

## Cost

A sender's attach to a queue takes a round trip to the metadata, or 3 s while that is down.
