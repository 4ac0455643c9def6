# A close got a clean close-ok while its publishes waited for a queue without a majority, and they were then dropped.

Status: fixed

## How it showed

Found by an independent tester of clients. A job sent 100 messages without confirms to a queue that had no majority, and closed its connection. It got close-ok after 6 s, and none of them arrived, in 3 runs of 3.

## Cause

[The earlier fix](bug-close-ok-drops-the-rest.md) counted only what still waited in the gateway. Publishes that the broker had taken were cut loose after 3 s for the channel and 3 s for the connection.

## Fix

They count too. The close waits until each has been answered, and gets 320 after 10 s without progress.

## Test

`gateway`: `TestACloseWaitsForAPublishThatItsQueueHasNotAnswered`.

## Cost

Such a close takes 10 s and not 6, and the connection's exclusive queues last as long. It also gets 320 if its publishes do arrive later, as after a wait for a full disk, or for a dead subscriber's queue to be given up.
