# Beside RabbitMQ: a hung disk, idle memory and a drain

**Question.** [The last comparison](beside-rabbitmq-4-2.md) had no time for RabbitMQ 4.2.5's drain. What is it, with the best method that we can give it? And how do the two compare at rest, and beside a disk that hangs?

**Answer.** RabbitMQ's clients do not notice a hung disk at all, and Drover's wait up to 0.46 s once. An idle copy takes 11 to 20 KiB in Drover, and 100 in RabbitMQ.
**RabbitMQ's drain still has no time at full size.** Three runs of five minutes each gave none, while Drover took 1.2 to 1.4 s in turn with them. Our script had a flaw in those runs, and some of RabbitMQ's nodes answer slowly in our setup for a reason that we have not found. So this is no measure of RabbitMQ.

RabbitMQ 4.2.5 came from conda-forge, with quorum queues, balanced leaders and no busy waiting. Drover was `61b456d6`, with its defaults. Bodies have 1 KiB.

## One disk hangs

    for run in 1 2 3; do compare/run.py drover-hung-disk rabbitmq-hung-disk; done

Five nodes have 300 queues and 2,300 messages a second, with a few queues far busier than the rest. Each queue gets at least one message a second.
One node has a file system of its own, which `fsfreeze` stops for 12 s. Writes then wait, and reads do not. All clients are on the other four nodes.
The script fails unless some thread of that node is waiting for the disk at the end: six were in Drover, and ten in RabbitMQ.
The two ran in turn on a 32-core machine that did nothing else.

| | confirm p99 before, ms | during | slowest confirm during | slowest delivery during | slowest confirm in the 6 s after | CPU withheld, s |
|---|---|---|---|---|---|---|
| Drover | 3.3, 2.9, 3.1 | 4.3, 3.3, 3.5 | **453, 391, 461** | 451, 393, 459 | 8, 6, 6 | 0.07, 0.07, at most 0.41 |
| RabbitMQ | 8.2, 7.6, 7.5 | 8.1, 8.0, 7.9 | **14, 20, 15** | 15, 21, 16 | 20, 17, 13 | 0.25, 0.12, at most 0.43 |

No run had a nack, an unanswered publish or a violation. **RabbitMQ wins at the worst case, by 20 to 30 times.**
As far as we know, its leader commits once two followers have synced, while Drover's waits for its own disk, and so must first hand its queues over. Drover's p99 stays at about half of RabbitMQ's.
Clients of the sick node itself, longer hangs and hung reads were not compared.

Trials on three shared cores, with a hang of 8 s: with 50 queues, the p99 during it was 15.8 ms for Drover and 6.7 for RabbitMQ. With 300, Drover's was 84 ms, and its slowest confirm took 485.

## Memory at rest

    for run in 1 2 3; do compare/run.py drover-idle rabbitmq-idle; done

Three nodes get 500 queues, and then 4,500 more. Each queue carries a message or more, and the clients leave. After 30 s at rest we read the nodes' anonymous resident memory.
The figure for a copy is the growth, divided by 13,500. **These ran in turn on three cores of a busy machine,** since the drain had used up our time on the quiet one.

| round | | MiB with 500 | with 5,000 | KiB for a copy | cores at rest, with 5,000 |
|---|---|---|---|---|---|
| 1 | Drover | 71 | 218 | 11.1 | 0.08 |
| 1 | RabbitMQ | a declare failed with `cluster_not_formed` | | | |
| 2 | Drover | 71 | 329 | 19.5 | 0.12 |
| 2 | RabbitMQ | 371 | 1,686 | 99.7 | 1.56 |
| 3 | Drover | 79 | 331 | 19.1 | 0.08 |
| 3 | RabbitMQ | 372 | a node was gone, probably by our limit of 260 s for the round | | |

So RabbitMQ has one whole run. A trial with 50 and 300 queues and 2 s of rest gave it 100.7 KiB, and Drover 27.3.
Drover's figure is far above the [1.4 to 3.4 KB](births.md) of dense nodes. Our guess, unchecked, is that Go still holds the clients' garbage after 30 s, which weighs much among so few copies.

## Retiring two nodes of twelve

**The method.** The old script ran one `rabbitmq-queues grow` for each target, and then one `shrink` for each leaver. Each of those takes its queues one by one, and every round waits for the slowest command.
`compare/retire.erl` calls the same functions from inside the cluster, for 64 queues at once. For each it adds a member, waits until it votes, hands over the leader if that is leaving, and deletes the old member.
It repeats a step that fails, and at the end asks every queue's Raft group whether it has three voters on staying nodes. Its time leaves out the planning, the start of the command and `forget_cluster_node`, all in RabbitMQ's favour.

**Small trials,** one run each, on three shared cores that were short of CPU:

| method | nodes | queues | messages a second | copies moved | s | slowest confirm, s |
|---|---|---|---|---|---|---|
| commands, with the listings between them | 6 | 300 | 180 | 299 | 24 | 2.2 |
| 64 at once | 6 | 300 | 180 | 300 | 7.3 | 4.6, in this or the next |
| then 16 at once, on the same cluster | 6 | 300 | 180 | 450 | 11.3 | |
| 64 at once | 4 | 8 | 2,500 | 6 | 3.9 | 1.0 |

None had a violation. The last one refuted our guess that a busy queue cannot be moved.

**At full size,** on the quiet machine, with at most 0.43 s of CPU withheld:

| run | metadata | at once | our limit for the whole run, s | the load began after, s | result |
|---|---|---|---|---|---|
| 1 | Khepri | 64 | 85 | not noted | cut off |
| 2 | Khepri | 64, without handing over | 85 | not noted | cut off, with the drain still running |
| 3 | Khepri | 16 | 85 | not noted | cut off |
| 4 | Khepri | 256 | 85 | not noted | cut off |
| 5 | Khepri | 64 | 90 | 52 | cut off |
| 6 | Mnesia (`RABBITMQ_FEATURE_FLAGS=-khepri_db`) | 64 | 90 | 57 | cut off |

**What we got wrong.** We allowed 25 s for forming the cluster and declaring, which take over 50. And the script printed nothing until the load had ended.
Runs 5 and 6 were to report an unfinished drain after 22 s, which fell before the limit, and neither did. So their drains may have ended within 22 s, which would be RabbitMQ's best time yet.
The load waits up to 75 s for unanswered publishes at its end, which would explain the silence. This is an inference, and no figure: the report itself may have hung.

### With five minutes for each run

The script now prints the drain's time as soon as `retire.erl` returns. Both ran in turn from `3d616cef`, on a 32-core machine that did nothing else. RabbitMQ had Khepri, and moved 64 queues at once.

    for run in 1 2 3; do for case in drover-drain rabbitmq-drain; do PATIENCE_S=200 timeout -s KILL 300 compare/run.py $case; done; done

| round | | done, s | copies moved | worst 5 s of p99, ms | p99 before, ms | longest stall, ms | the load began after, s | CPU withheld, s |
|---|---|---|---|---|---|---|---|---|
| 1 | Drover | 1.31 | 1,513 | 8.8 | 6.3 | 19 | | 0.19 |
| 1 | RabbitMQ | cut off at 300 s | | | | | 64 | 0.83 |
| 2 | Drover | 1.23 | 1,511 | 8.8 | 6.0 | 17 | | 0.09 |
| 2 | RabbitMQ | cut off at 300 s | | | | | 60 | 0.80 |
| 3 | Drover | 1.44 | 1,505 | 6.3 | 9.2 | 18 | | 0.03 |
| 3 | RabbitMQ | cut off at 300 s | | | | | 62 | 1.35 |

Drover had no violation, and no nack for the clients of staying nodes. RabbitMQ's runs used about six of the 32 cores on average, and their messages were never checked.

**These runs undo the inference above.** The drain's command had about 230 s each time, and returned neither a time nor the report of an unfinished drain, which was due after 200 s. So the silence does not come from the load's last wait.
**Nor is 230 s a lower bound for RabbitMQ.** Our script held the moves up, as the next run showed.

### Where it waits

With [a patch](rabbitmq-drain-without-waiting.patch), `retire.erl` prints its progress. Two more runs of RabbitMQ alone followed, both on a busy host. About 1,400 queues had to move.

| moves are started with | the load began after, s | result | CPU withheld, s |
|---|---|---|---|
| `spawn_monitor`, as above | 75 | cut off at 135 s. 31 moves began in about 20 s, and three samples found 1, 10 and 3 running, in place of 64 | 134 |
| `spawn_request` | 69 | gave up after 80 s of moves, with 64 running and 1,134 not begun | 81 |

**The script's flaw.** `spawn_monitor` waits for the other node's answer, and every sample after the planning found the script there. It looks at its time limit only when 64 moves are running or all have begun, which would explain its silence. `spawn_request` does not wait, and the report now comes.

**What remains.** In all six samples of the second run, `n5`, `n6`, `n10` and `n12` did not answer an empty call from `n1` within 0.5 s. That includes the first sample, **before any move had begun.** In both runs the planning was still listing the running nodes after 10 s.
So the cluster is unwell under the load alone, and only about three moves begin in a second. We do not know why. The next step is to time calls between the nodes without a drain, and with more than four schedulers for each.
The patched script has not yet run a drain to its end, at any size, so `compare/` still has the flaw.
