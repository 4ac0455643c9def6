# The last run of `migrate`, over many empty queues

Publishers that need their order stay stopped during that run. An independent check measured 93 s for 12,000 empty classic queues, and a dry run of 12,003 lines. The goal was 10 s. **It is not met.**

## Measurements

One RabbitMQ 4.2.5 node, one Drover node and the mover shared three cores of a busy machine (a load of 70 to 90 on 32 cores). The queues already existed at the target, except in the second row. Each figure is one run of `time drover migrate`, so they are rough.

| mover | seconds | kept |
|---|---|---|
| the first release | 101 | |
| with one lasting channel for each worker, in place of one for each count; this run also made the queues | 72 | yes |
| and no probe of a classic queue | 32 | yes |
| and the wait for statistics counted from the start of the run | 19, 19 | no |

The mover probed every empty queue twice, by consuming from it, because RabbitMQ can call a quorum queue without a leader empty. A classic queue answers for itself or not at all, so it needs no probe. Empty quorum queues are still probed.

In a run of 19 s, RabbitMQ's two listings of its queues took 11.4 s, three passes over the source 2.8 s, the import 1.1 s, and reading the target 2 s.

## What stands in the way

Messages that a client holds without a consumer, and dead letters that wait, show only in statistics that may be 11 s old. The mover waits for that after its last count, so no run is shorter.

Counting the wait from the start of the run hid it behind the other work. I took that back: it would miss a message that is published during the run and fetched by a polling client,
which `TestDroversFiguresAreBelievedOnlyOnceTheyFollowTheLastCount` forbids, and an exit code of 0 is what an operator switches RabbitMQ off by.

`/api/queues?disable_stats=true&enable_queue_totals=true` took 1.8 s where the full listing took 3.2 s, and may be fresher. It lacks the consumers and the dead letters, and was not pursued.

## The dry run

Tables now show every queue that has failed, and others up to 50 rows, beginning with those that have work left. `--json` has all.
