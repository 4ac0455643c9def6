# Moving in from a live RabbitMQ

Only RabbitMQ's shovel could bring messages over. It is set up one queue at a time, acknowledges what it could not route, and gives no account.
`drover migrate` is an ordinary client of both brokers, so the same code is the way back. [The runbook](../docs/runbooks/move-from-rabbitmq.md) says how to use it.

## Choices

These were reasoned, and only the chosen option was built.

- **No state of its own.** The source's queue records what remains. Repeats could be avoided only if the target deduplicated, and messages have no
  identity to do it by. So repeats are bounded by the prefetch, and marked.
- **A queue that has consumers at the source is left to them.** Competing with them would split its order. This also makes the cut-over gradual:
  a queue follows its consumers. The same rule keeps a worker that has reconnected behind its own old consumer.
- **The exchange and routing key.** Publishing to the first exchange again would reach other queues too. The default exchange loses the routing key, by which consumers
  dispatch and dead letters are routed. A fanout exchange for each queue keeps the key but not the exchange, and is what a RabbitMQ target gets.
  Drover takes both from a header, but only from an `impersonator`, since it would otherwise bypass topic permissions.
- **A user of its own at the target,** because a message with another's user ID needs that tag, and each new vhost needs a permission.
- **The dry run is the real import,** on a metadata state machine inside the command. A query parameter would have been shorter, but a broker that
  ignored it would import for real. The rehearsal does not know how much room the target has.
- **Deliveries are kept while the target is tried again,** and a queue that has failed is not tried twice in one run. RabbitMQ 4 counts each
  return as an attempt, and drops the message after 20.
- **Delay queues are moved unless skipped.** A TTL with a dead-letter exchange is just as often a work queue, whose messages would expire if they were left.
  The dry run lists them.

## Wrong guesses

- **Cancelling a consumer is harmless.** With publishers running, RabbitMQ 3.10.8 delivered message 680 where 672 was due. It evidently puts deliveries that cross
  a cancel at the back of a quorum queue; 4.0.5 passed the same scene. A consumer now holds back its last window of acknowledgements until it has cancelled, so nothing can be on its way.
- **The window bounds repeats after any crash.** After a SIGKILL of RabbitMQ its classic queues delivered up to 1,843 messages again, with a window of 8 in four queues.
  They had not saved the acknowledgements. The bound now names that exception. The test still requires those repeats to be marked and the first copies to be in order,
  and holds classic queues to the bound in the scene where the mover and a target node die.
- **A queue's length at the start is all that there is to move.** After that crash the mover stopped with messages left. It counts again with each new consumer.
- **A closed channel's consumer is gone.** On a busy machine a quorum queue still counted it, and the mover ended by reporting a consumer at the source.
  It now waits for the count to fall.

## 1,000 queues and 5 GB

One run of each row, on one machine. RabbitMQ 4.0.5 had one node, four schedulers, and 500 quorum and 500 classic queues, each with 1,000 messages of 5,000 bytes.
Drover had three nodes with `GOMAXPROCS=2`. Everything shared one disk and eight of 32 cores, and other work kept the load average between 49 and 67. So the times are only rough.

| | seconds | MB/s |
|---|---|---|
| `drover migrate`, definitions included. It was killed at 12.7 s and run again, and a Drover node was killed at 28.7 s | 53.4 | 94 |
| 32 consumers that do nothing, with the same prefetch | 39.1 | 128 |

Every message arrived, in order and unchanged. There were 975 repeats, all marked, where the bound is 16,384. The mover reached 73% of the speed at which RabbitMQ
delivered, while Drover wrote three copies on the same cores. An earlier try did not count: the test took so long to count its queues that the faults came too late.

A later commit was run once more, against RabbitMQ 3.10.8 and with a load average near 100. The mover took 47.0 s, with its own death at 12.3 s and a node's at 25.0 s, and 4,346 marked repeats.
Consumers that do nothing took 21.0 s, some minutes earlier. So the mover's speed was about the same, and only 45% of that source's. **It does not reach the speed at which RabbitMQ can deliver,** on a machine that both share.

The way back was run only with 12,000 messages, and no run had a RabbitMQ of several nodes.

    go test -tags interop ./interop -v -timeout 30m -parallel 1 -run 'MigrateWithRabbitMQ/^in$/the_mover|HowFast' \
        -migrate-queues 1000 -migrate-messages 1000 -migrate-bytes 5000 -migrate-window 256 -migrate-parallel 32

That uses Debian's RabbitMQ. `-rabbitmq-server SCRIPT` names another.
