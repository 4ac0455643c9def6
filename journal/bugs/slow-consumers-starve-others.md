# A few hundred slow consumers with an ordinary prefetch stopped every consumer of their vhost on their node.

Status: fixed

## How it showed

An independent check gave a node 1 GiB and 300 consumers, each with a prefetch of 100 messages of 15 KB, which read two messages a second or none. A new consumer of another queue got nothing in 25 s.
Before [deliveries waited for their client's window](kernel-sends-after-a-repeat.md), it got 20,000 messages in 0.4 s beside those that read none.

## Cause

The kernel used to take such a consumer's whole prefetch. Since that fix it waited in the node's memory, and so in the *receiving* [account](../../docs/limits.md). A tenant that has spent that gets no more deliveries.

## Fix

While that account is three quarters spent, deliveries that have waited a second and find the window shut are flagged and handed to the kernel. A flag is always safe.
At first that was done only for a consumer whose prefetch came to at most 4 MiB, which [left the same bug for the others](large-prefetch-starves-others.md).

The same check then got its 20,000 messages in 0.3 s, none flagged.

## Test

`gateway`: `TestASlowClientsDeliveriesAreFlaggedAndWrittenWhenOthersNeedTheirMemory`. `queuehost`: `TestConsumersCrowdOthersNearTheLimitWhateverTheirPrefetch`.

## Cost

On such a node, slow consumers see flags on first deliveries: 1,170 of 3,900 in that check.
Slow consumers with no prefetch, or with auto-ack, could always spend the account. They do so once their backlogs exceed the kernel's 4 MiB each.

## Attack

By an independent tester, at `8c08065`. It holds with 300 stalled consumers at a prefetch of 100. At 300, with the same backlogs, a bystander got nothing in 3 runs of 3, which 7f1db28 served ([its entry](large-prefetch-starves-others.md)).
