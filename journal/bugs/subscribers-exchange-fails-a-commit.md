# A subscriber that left failed a commit, if its exchange was auto-delete

Status: fixed

## How it showed

An independent check of clients had the only subscriber of such an exchange leave between a publish and its commit. The commit got 404, and the job came again.

## Cause

The commit routes its messages anew, and took the exchange for one that had never existed.

## Fix

The gateway notes at the publish that the exchange is auto-delete. If that is gone by the commit, the message is unroutable. The commit still fails if the exchange had an alternate, or if such a message had a queue that is not known to be temporary.
A later publish to that exchange gets 404, as in RabbitMQ.

## Test

`broker`: `TestASubscriberThatTakesItsExchangeWithItFailsNoCommit` and `TestADeletedAutoDeleteExchangeFailsACommitForADurableQueue`.

## Cost

None.
