# Replicating the queues that are not durable

## The problem

A non-durable queue had one copy, which confirmed before it synced. When its node fell silent, some timeout had to choose between its messages and its publishers.
That timeout [had been moved three times](subscribers-lease.md), and v0.4.0 still [lost confirmed messages and stalled responders](bugs/non-durable-queues-lose-confirms.md). Most clients declare such a queue by default.

## Options

Only the last was built.

| option | why not |
|---|---|
| End by lease only a queue that has had a consumer, and have a declare rename the old queue | It mends two of the four cases. A dead node still holds up every publisher with a route to its queues. |
| Three copies that confirm before they sync | Raft is not safe if a voter forgets what it has acknowledged, so it would need a second protocol for rejoining. |
| Keep it as a durable queue is kept | Chosen. The same scenes already passed with durable queues, and it adds no mechanism. |

An exclusive queue keeps its one copy. Nobody can read it once its connection has gone.

## The upgrade

The entry that raises the cluster to version 4 marks each such record as `Replicated`, asks for three copies, and takes `Transient` out of its settings. The planner adds the copies, as for any queue that is short of them.
The queue syncs the entry that ends `Transient`. Otherwise a crash could take later entries from a copy that no longer expects to have lost any.

The mark is a field of its own. At first `Settings.Transient` was to serve, but a queue named `amq.quarantine` never has that setting, and so older entries would have applied differently.

## What went, and what stays

No declare deletes a queue any more, under any cluster version. That rule took a refused connection for a dead process, and a firewall refuses too.

The lease of an auto-delete queue, and the move at an orderly stop, stay for as long as version 3 is supported. Without the first a dead subscriber would stop a broadcast for a minute during an upgrade,
and a leader of v0.4.0 deletes a queue unless the other nodes tell it of their consumers. Both are behind `Queue.Leased` and `Queue.GoesWithItsNode`, which hold for no queue under version 4.

## Cost

Three nodes on one 32-core machine, timed by `compare/everyday`. The two builds took turns, three times each, and each figure is a run's median of 1,000 requests.

| request | one copy | replicated |
|---|---|---|
| an RPC whose reply queue is auto-delete | 0.49 to 0.56 ms | 1.06 to 1.19 ms |
| to declare a non-durable queue, pass it one message and delete it | 3.4 to 3.8 ms | 9.0 to 9.2 ms |
| an RPC with exclusive queues | 0.48 to 0.55 ms | 0.53 to 0.55 ms |
| an RPC with direct reply-to | 0.43 to 0.52 ms | 0.45 to 0.49 ms |

A slower disk widens the first two gaps, since each step now waits for a sync.

A dead subscriber's queue holds up nobody, but fills until its consumer counts as gone, which takes 30 s to 5 minutes. An auto-delete queue whose declarer died before it consumed stays until it is deleted or expires.
On three nodes every such queue is local for `x-local-random`. The queue of the aliveness test needs a majority of its three nodes.
