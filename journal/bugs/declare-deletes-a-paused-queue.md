# A declare, even a passive one, deleted a non-durable queue whose node was only paused

Status: fixed

## How it showed

An independent check paused a node for 5 s, and cut one off for as long. Meanwhile it asked another node for the length of a non-durable queue. The answer was 404, and its 50 confirmed messages were gone, although their node had never stopped.

## Cause

A declare deleted such a queue as soon as the metadata had its node down, so that [a worker which has lost its node](../clients-own-suites.md#a-wrong-guess-celery-was-done) can go on. Silence is enough for that.

## Fix

The node must also refuse connections, as the machine of a stopped process does. If it is merely silent, a passive declare gives the counts last reported.
An ordinary declare waits until the node is back or has been given up. After 30 s it is refused with 541, and says why.

## Test

`core`: `TestADeclareDeletesNoQueueOfANodeThatIsMerelySilent` and `TestANonDurableQueueOfASilentNodeIsMadeAnewOnceThatIsGivenUp`.

## Cost

When a whole machine dies, its non-durable queues can be declared again only once it has been given up, which takes a minute by default, and not after 3 s.
A firewall that rejects connections, and does not drop them, still looks like a stopped process.

## Attack

By an independent tester, at `8c08065`. A passive declare during a pause and four one-way cuts, two of them rejecting, kept the queue and its message each time. (One cut ran to 100 s, and the queue then went with its node, as documented.)
