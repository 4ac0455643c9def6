# The memory of messages that consumers leave behind

## The problem

A backlog takes no memory until consumers touch it. Then its messages are parked behind keys, given back or read ahead, and all of that is replicated state.
[It had no bound](bugs/waiting-messages-exhaust-memory.md), and the one brake that there was [stopped the workers that could have freed it](bugs/keyed-backlog-stops-its-workers.md).

## Keys

| option | why not, or why |
|---|---|
| Keep the brake, with exceptions for commits, gets and purges | Changes of policy, expiry and a worker that publishes on a second connection wait in the same way. And each get would park another page. |
| A lower fixed bound for each queue | It still has no sum, and it slows the queue that has the node to itself. |
| **The leader sets an allowance through the log** | Chosen. The state machine already knew how to stop parking, at its fixed bounds. The next message is then at hand, so nothing waits for a page, and new messages go to disk, so no publisher need wait. |

Keys that consumers hold do not count against the allowance. Otherwise a worker that acks only full batches could wait for ever.

## Returned messages

| option | why not, or why |
|---|---|
| Count them, and block the queue's publishers | Publishers are not what makes them grow. |
| Count them, and deliver less | The growth happens at the return, which cannot be refused. So unacknowledged messages would have to be limited, in every queue of the vhost, until somebody consumed the returned ones. |
| Put them back in front of the fresh line | Their pages have been freed, and a block is written once. |
| **Write them to lines of their own, and merge those** | Chosen. Each line is one sorted run of one priority. No client notices. |

Only the chosen options were built. A stow writes the bodies again, so while memory is plentiful it waits for 65,536 messages.

A return that is ahead of all the stowed runs needs a new line, and each line keeps a page or two in memory. That takes consumers that each read less than the one before.
A queue has 256 such lines. Beyond those, returned messages stay in memory, and are counted.

## One account or two

Keys used to share *lines* with priorities. What consumers leave behind now has an account of its own, since its remedies block nobody, and it should not block a priority queue's publishers either.

The simulator gives some nodes a memory limit of 64 KiB. With a sixteenth of that, a lone queue was confined to 128 messages, and a get found it empty that should not have.
The manual promises such a queue 65,536, so the account is never smaller than that needs. No real cell has less anyway.

## Figures

One node with a limit of 256 MiB, one run each. The collector lets the process grow to 205 MiB by itself.

| | before | after |
|---|---|---|
| workers on 80 keyed backlogs of 60,000 | 363 to 376 MiB | 204 MiB |
| 60 backlogs of 80,000, read and given back | 279 MiB after three quarters of them | 211 MiB |
| workers on 80 keyed backlogs of 600,000 | not run | 213 MiB |
| 600 backlogs of 80,000, read and given back | not run | 229 MiB |
| workers that hold 400 messages from each of 800 keyed backlogs of 6,000 | not run | **270 MiB,** and 224 MiB without keys |

No cgroup enforced the limit. In none of these was a publisher blocked once the workers had left, or after a restart. Behind 25,000 paused keys, a get and a purge of five million messages each took under 0.1 s.

With 800 queues we first saw up to 329 MiB, and blocked publishers. We had guessed that a page for each queue was too little to matter. It showed three faults:

- A first consumer had a page parked before the allowance came. The leader now looks before each batch.
- A head kept the room of the messages that had left it. A load or a stow now frees that.
- [After a restart, the copies had no vhost.](bugs/restored-copies-have-no-vhost.md)

That case still passed the limit while its 320,000 deliveries were unacknowledged, [for further reasons](bugs/unacked-deliveries-are-undercounted.md).
