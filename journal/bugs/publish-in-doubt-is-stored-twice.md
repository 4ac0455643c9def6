# A publish in doubt at a queue's end was stored in the next queue too

Status: fixed

## How it showed

It came with [closed queues](../closed-queues.md), and was accepted. An independent check hid the answers to publishes while their queue was declared anew. A transactional worker committed 28 jobs twice in 27 cuts, and no client was told.

## Cause

A publish followed its name or its exchange's fallback, although the old queue might have delivered it.

## Fix

A publish in doubt goes to no other queue. It is nacked, as in v0.5.0, and one without confirms fails its channel. So that doubt stays rare, each node remembers a sealed queue's last answers for a minute after it has erased its copy ([epitaph.go](../../internal/queue/queuehost/epitaph.go)).
With the nack alone, one broken link from the old leader nacked a publish on 12 of 12 seeds. With the answers it did on none.
To keep the copies themselves would have delayed every delete, and made drains wait for queues that are gone.

## Test

`broker`: `TestAPublishThatIsInDoubtGoesToNoOtherQueue` and `TestAnUnconfirmedPublishThatIsInDoubtFailsOnlyIfItsQueueWasMadeAgain`. `core`: `TestAPublishFollowsARedeclaredQueueThoughALinkIsBroken`.

## Cost

Up to 2 MiB for each cell.
The first version also nacked all that was sent to an exclusive queue after its node had died in silence, which an independent check showed at once. No node can answer for such a queue, so those publishes are still passed on, flagged (`TestAPublishToAnExclusiveQueueThatGoesWithItsNodeIsPassedOn`). One that its client had committed just before that death can so be done twice. The next version asked only whether the node was down, and so failed if it had restarted. Behind a binding a gateway knows only that the queue had one copy, so the exception there also covers a durable queue of one copy whose node seems down.
