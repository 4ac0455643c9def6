# Slow consumers with a large prefetch, or none, still stopped the other consumers of their vhost.

Status: fixed

## How it showed

Found by an independent tester of the fences. A node with 1 GiB had 300 consumers that did not read, each with a prefetch of 300 and a backlog of only 1.5 MB. A new consumer of another queue got nothing in 20 s.
Before [deliveries waited for their client's window](kernel-sends-after-a-repeat.md), it got 5,000 messages in 0.4 s.

## Cause

That change moved what a slow client has yet to take from the kernel into the node's memory. [Its first repair](slow-consumers-starve-others.md) moved it back, on a node that is short of memory, only where a guess said that this would help:
the prefetch times the last message's size. Every such guess is wrong for some consumer, since the gateway does not know how many messages are still to come, or how large.

## Fix

There is no guess. While the *receiving* account is three quarters spent, any delivery that has waited a second for a shut window is flagged and handed to the kernel.
So a node that is short of memory holds only what the kernel will not take, as it did before that change. That covers a large prefetch, none, auto-ack and gets.

To stop flagging after 4 MiB would save flags. But a client that read slowly would then hold memory while its socket had room, which is this bug again.

## Test

`queuehost`: `TestConsumersCrowdOthersNearTheLimitWhateverTheirPrefetch`.

## Cost

While a node is that short of memory, its slow consumers with a deep backlog see the flag on most first deliveries, although that frees nothing for long. A consumer that keeps up sees none.
Consumers whose backlogs exceed what their sockets take can still spend their vhost's share of the account, as they always could.

## Attack

By an independent tester, at `d512050`. Beside 300 consumers that did not read, with a prefetch of 300, none, or auto-ack, another got 5,000 messages in 0.3 s or less. The auto-ack ones then read all 30,000 of theirs, of which 24,675 were flagged.
