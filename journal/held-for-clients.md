# What a node holds for clients that do not take it

[hostile-check](hostile-check.md) left three ways for a user to make a node hold too much. Each is now an act of `drover-lab abuse`.
These are single runs on a busy shared machine, on three nodes of 1 GiB.

| act | `5234f1b` | now |
|---|---|---|
| `catalog-listing`: five lists at a time, of a catalog that is full of large arguments | a peak of 680 MiB | 440 MiB |
| `assigned-arrivals`: 10 million new messages for 800 consumers that never read | `memory_low` blocked every publisher, and we ended the run after three minutes | 393 MiB, and the bystander's worst confirm took 0.28 s |
| `held-requests`: two users never finish their requests | a third got no answer in a minute | it is answered |

## Lists

We had thought that the cost was in the response. It was more in the question: every request that looked at the catalog, even for a list of users, fetched and decoded
all exchanges and bindings. The plain catalog now leaves those out. They and the queues are fetched in parts, after a name, and each item is written as it comes.
Parts are bounded in bytes of arguments as well as in items, since 5,000 queues can be the whole catalog.

A list is no longer one moment's state, but what exists throughout appears once. If a later part fails, the response is cut off, so that nobody takes it for the whole list.
A sorted list must still be held, and is held as JSON. An export, which only administrators may ask for, is still one answer.

## Consumers that do not read

Each consumer is assigned up to 2 MiB, or 16,000 empty messages, in every copy's memory. The first remedy stopped loading a backlog's pages, so it missed new messages, and held
up the queue's other consumers. We weighed three others.

- *One window for a gateway's consumers of a queue.* Many queues would get around it, as many consumers did.
- *A window that grows as the consumer reads.* An attacker would read for a moment first.
- *The leader says when.* It knows both how much its node holds and which gateway has not been sent its deliveries. It logs `Congest` for that session, and `Decongest` once all are sent.

The last replaces the rule in the pager. It costs nothing until a node holds 262,144 deliveries. Consumers that share a queue and a gateway with one that does not read still wait with it.

## Turns

A user had at most half of the turns, so two had all. A deadline for slow clients would refuse ordinary ones on slow links, and would miss requests that wait for something else.
Instead each user has one spare turn. That also covers administrators, so their separate turns are gone. The bound is now the shared turns and one request for each user, which is
tolerable because lists are streamed.
