# Checking and measuring from outside

The lab was written from the promises and the public interface, before the broker ran and without
reading it. [docs/lab.md](../docs/lab.md) says how to use it; this says why it is as it is.

## Confirms are read off the wire

The target says that a dead leader must not hold up other queues "even on a shared channel".
Reading `confirms.go` in amqp091-go 1.17.0 showed that `NotifyPublish` cannot measure that: it reports
confirms in publishing order, so one stalled queue makes all on the channel look stalled. It also
reports an out-of-order nack as an ack if a `multiple` ack then covers it, which would show as a lost message.
Deferred confirmations are right, but timing each needs a goroutine per message. So the library still does
all the talking, and a thin socket under it notes `basic.ack` and `basic.nack` as they pass. The same socket
gathers writes, since the library flushes after every publish and ack.

## What a client can prove about order

Sorting deliveries by arrival gives false alarms: a client may read old deliveries from a dead connection
after new ones. So order is judged within one consumer, and between two only if one subscribed after the
other's delivery, or each had the queue to itself.

"To itself" is the hard part. A client that walks away from a connection leaves a consumer that the
broker may rightly think alive, and then overtaking is no fault. Excusing every such case would excuse
the very one that matters, a silently dead node. The lab therefore stays strict if the broker closed the
connection, or if the old node has been frozen ever since, as then it cannot have vouched for anyone.

A false confirm needs a proof that no majority was in reach, while members are changing. Metadata cannot
give one, because it lags. The nodes' own inventories can: a side of a partition that holds fewer than two
copies of a queue can never make a majority, whatever is under way.

## Does it catch anything?

Besides the planted violations in its tests, it was run against a throwaway in-memory broker with no
replication and no fencing. One chaos seed reported `false-confirm` for the partition, and `overtaken` for
the paused nodes, and nothing else. Against one RabbitMQ 3.10.8 node, with competing consumers, requeues,
`basic.get` and fan-out, it reported only `misplaced`, on the four queues where a `basic.get` follows a
requeue at once. We did not look into why; RabbitMQ does not promise that order.

On Drover's first running build, 6 of 14 chaos runs reported `reordered`, always on a queue with competing
consumers. In the cases examined, a competitor had reconnected at about that moment. So it seems that messages
assigned to a consumer that closed before it was handed them came back unflagged, behind their successors.

## The generator's own cost

Against the throwaway broker, on a 32-core machine that others were keeping busy (load average 20 to 55):

| | |
|---|---|
| closed loop, 1,000 queues, 48 connections | 751,000 confirms and 659,000 deliveries a second, on 9.5 cores |
| its peak memory, for 5.7 million messages | 1.2 GB, with `GOGC=200`; the record itself is 40 bytes a message |
| open loop, 60,000 msg/s, 12,000 queues, 960 connections | rate held, on 3.9 to 6.6 cores |

The open loop costs far more per message than we had guessed, because nothing batches: in its profile,
system calls were 22% and the scheduler 17%. Its p99 on that busy machine was 34 to 55 ms with a broker
that did nothing. That is why the table prints the lab's own lateness beside every latency. `GOGC=200` was
replaced by a ballast, which should make collections rare without tripling a large record; on that
machine the difference could not be told from noise.

## Not measuring too hard

Listing 12,000 queues costs the broker that is being timed. The lab polls only `/v1/status`, and lists
when status claims the end, or when its counts stand still during a drain with dead nodes. After a
listing it rests five times as long as the listing took, up to 10 s. Both times are thus found up to a
poll late, and a claim is credited to its own moment if the check that follows bears it out.

## Partitions without root

Namespaces and firewall rules need privileges that `make test` must not ask for. Each node has its own
loopback address and dials from it, so a proxy at its advertised address can hold back one caller's
bytes. It differs from a real cut in that connecting succeeds and the handshake then hangs, and it adds a hop,
so timed scenarios use it only if they cut something.
