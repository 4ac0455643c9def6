# Daily work: finding a backlog, and looking at it

An operator could not sort queues in the console, look at a message without flagging it, return dead letters, or alert on a backlog.
[The operations page](../docs/operations.md#daily-work) describes what there is now. All figures here are from one 32-core machine whose load average
was between 50 and 150 from other work, so the times are only rough.

## Choices

These were reasoned, and only the chosen option was built.

- **A peek is a read at the leader.** A get that gives its messages back flags them, and hides them from consumers meanwhile. An entry that unflags them
  would change the state machine, for the sake of a person looking. The leader instead reads from a frozen copy of its state, and proposes nothing.
- **Moving back is a get, a confirmed publish and an acknowledgement,** one letter at a time. That is slow, but an interruption repeats at most one. A client can forge `x-death`,
  so a letter goes only to a queue through whose dead-letter exchange it could have come, and under the caller's permissions.
- **Metrics for each queue have a path of their own,** and no flag. Scraping it is the opt-in, and the scrape sets the bound. It takes the deepest queues, since alerts are about those.
  The price is that a queue with one stranded message goes unseen while 500 others hold more.
- **Samples of rates are taken only when they are asked for.** An hour of samples for every queue would take 80 KB a queue. So a chart starts empty.
- **The console has a login of its own.** A browser cannot be told to forget a basic login, so there could be no logout.

## What a list cost

Eight nodes had 12,000 idle queues. Each figure is the mean of six or eight requests, 1.3 s apart, less what the metadata leader used in such a time at rest.

| the metadata leader's CPU for a request, ms | before | after |
|---|---|---|
| the whole list | 440 | 100 |
| 25 queues, sorted by depth | 150 | 20 |
| time to answer those 25, ms | 140 to 240 | 8 to 12 |

The profile showed three costs.

- **Every list, even of one queue, had all queues report.** That work is on the loops, which is why clients felt it. But a leader reports every 5 s anyway if its queue has changed,
  which is also RabbitMQ's default interval. Above 2,000 queues a list now shows those figures. Reporting only the changed queues was the other option, and saves nothing under load.
- **A page sorted all queues,** and computed both ranks anew in each comparison. One function now keeps the best 2n keys, for pages and for parts alike.
- **Each queue came with its record, policies and members,** which `/v1/queues` then dropped. A query can now leave them out.

Without those reports, a queue that stopped would have shown its last rate for a minute. One more report after the last change would cure that, but doubles the reports of queues with
occasional traffic. Instead a rate counts for 7 s, and is measured over at most 7 s, so that sums of rates stay right on average. Under 1,200 messages a second on 12,000 queues, the console showed 1,139.

## The console among many queues

`TestTheConsoleAmongManyQueues` kills a node under load. In Chromium it then sorts, pages, searches, peeks, and retires that node's rack. At the end it checks every message.

    go test -tags interop ./interop -v -timeout 30m -run AmongMany -console-queues 100000

| | 12,000 queues, 12 nodes | 100,000 queues, 8 nodes, two runs |
|---|---|---|
| open the list, deepest first, s | 0.2 | 0.9, 2.2 |
| search, s | 0.4 | 0.3, 0.9 |
| open a queue and peek, s | 0.3 | 0.3, 0.4 |
| the slowest step but the drain, s | 6.4 | 8.1, 22 |
| most elements in the page | 811 | 795 |
| the drain, s | 9 | 198, 94 |
| lost, or repeated unflagged | 0 | 0, 0 |

The slowest steps wait until the expected queue is first by age or by rate, so they include the wait for new figures after the kill. At 100,000 queues the nodes were short of CPU, and confirm p99 reached 10 s.
The first of those runs had 4,952 nacks among 472,000 publishes. They were not traced. The second had none.

**A wrong guess.** Pending and running moves were taken for all that is left of a drain. But a large plan is committed in parts, and the console said "33%, about 10 s to go" when 70,000 of 75,000 copies had yet to move.
It now adds the copies that draining nodes are still meant to have. In the second run that count was right, but the percentage was 32 at half way. The count of moves made starts again with a new metadata leader, which may be why.

## Other people's tools

`rabbitmqadmin` 3.10 and rabbit-hole 3.5 needed no change, and are now tests. Terraform's provider could not be installed where this was done, so it has not been run.
Prometheus 2.42 scraped a real cluster with the documented job, evaluated all 43 rules, and had `DroverQueueWithoutConsumers` pending for the right queue.
