# `drop-head` by age

## The problem

With keys or retries, [`drop-head` dropped newer messages first](bugs/drop-head-drops-newer-messages.md). A ready message can wait in six kinds of place, and nothing said which was oldest.

## How a message knows its age

| option | why not, or why |
|---|---|
| The index of its entry | A spill replaces that by an address, and the addresses of two lines cannot be compared. |
| The number of its first delivery | A parked message has none, a paused one keeps its due time in that field, and priorities deliver out of order. |
| An ordinal, only once a queue has keys or retries | A policy can turn retries on while messages wait. |
| **An ordinal of 48 bits in every message** | Chosen. It costs 8 bytes of memory. A page or a snapshot spells it out only where it does not follow the one before, so a plain backlog does not grow on disk. |

A message from before cluster version 4 takes its position in the line as it leaves that. One that had already left, or has a priority, counts as older than any other.

## Finding the oldest

Our first guess was to compare the first message of each place. That is right for lanes and priorities. But a pause line is in order of failure, and the returned messages in order of readmission.
So the oldest can be anywhere in them, and that includes a page on disk.

| option | why not, or why |
|---|---|
| Spill no paused message of a queue with a limit | The limit can be millions, or come later. |
| Load pages up to the one that has the oldest | In a queue whose messages all fail again and again, that is soon all of them. |
| The same, but drop the oldest in memory once that is short | It is a guess, and it loses the wrong message. |
| **Read that one page, and drop from it where it lies** | Chosen. A page loses its messages in order of age, so two numbers describe it: how many are gone, and the least ordinal left. |

Only the last was built. In memory, each chunk of 1,024 messages remembers its oldest, and a heap that is not replicated finds the oldest lane.

## What it costs

To reach a page takes a read and a commit. That page then stays at hand. Workers mostly fail messages in the order in which they got them, so it serves a long run of drops.
At first it was forgotten after its op. A steady publisher would then always have left some excess, for which a purge waits.

If the order is wholly random, it is about one drop for each commit: 5,000 took 15 s on three cores of a busy machine. A faster publisher keeps the queue over its limit until it slows down. We preferred that to dropping the wrong message.

## Priorities

RabbitMQ drops a priority queue's next message, and so does a plain queue here. With keys or retries that would drop a new, urgent message while an old one waits, which the manual has always ruled out.
So such a queue goes by age alone.

## The property test

`TestEveryPromiseHoldsUnderAnySettings` draws all settings together, changes them while messages wait, pages at random, and upgrades a quarter of its queues midway.
It judges each entry only by what clients know: why each message went, which one passed which, and whether anything could have been delivered. `-property-seeds` runs more histories.

## Two seeds of the simulator's `Keys`

Seed 17 fails at `1480d4e3`, with 15 messages left after five minutes. Nothing was lost or stuck. They share one key, whose consumer requeues one delivery in four with a pause of at least a second.
It did so 281 times in those minutes, and the key was still advancing in the last ten seconds. So that workload can outlast the storm's wait.
Seed 133 was reported near that commit, but passes there, at its parent and at `cd332a76`, so its cause is unknown. At `7f600c36`, seeds 1 to 399 pass.
