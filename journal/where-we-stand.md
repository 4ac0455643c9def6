# Where we stand

As of 2027-01-08. `4debcfc` is the first release, and every later commit [upgrades from it](upgrades.md). [The index](bugs/README.md) lists every bug as fixed or open, and the README's [known issues](../README.md#known-issues) describe the open ones.

No loss is known. One wrong answer is: [status can briefly blame healthy disks](bugs/uncounted-answer-called-an-old-disk.md) when a node returns with an old one. It has no test yet, and comes first. Each independent check of imports and `migrate` has found another, though, and their last mends have had none.

[Placement groups](placement-groups.md), [cheaper moves](cheap-moves.md), [cells](cells.md), [zones](zones.md), [sick links](sick-links.md), [cursors for letters](letter-cursors.md) and [a ledger of disk room](room-ledger.md) are in the product.
Clients now feel a drain far less than at the release, but most targets for time and CPU are missed. [The figures](../docs/performance.md) say which.
The redesigns that were meant to delete code added about 1,500 lines.

## What to do next

1. **A million queues have never run on real processes.** Declares are not batched, and the metadata leader's core limits them to about 4,000 a second with a binding each. A rack of 250,000 queues took 29 s.
2. **A move costs 0.6 ms of CPU, and that sets the time of an unfelt drain.** Clients bear 3,000 to 5,000 moves a second on 32 cores. [The flat record](cheap-moves.md#what-limits-each-target), or half as many steps, is next. It is also the way to 3 KB for a copy, and to a quicker restart.
3. **Half of the slowest confirms in a drain still wait for the metadata leader's loop.** A small voter gets a loop for the metadata only while it is empty, and only if no node is down, drained or removed. Clients that connected before a node took more cells stay on that loop.
4. **Six nodes of 60,000 copies stalled clients for 12 s in a drain,** on four overloaded cores. Run that on a quiet machine.
5. **A saturated message costs 1.4 to 1.9 times the release's CPU with cells,** where 0.6 is wanted. With a `GOMAXPROCS` of 5 in place of 21, the rate held at a fifth less.
6. **Room:** an accepted drain [can still run out](bugs/drain-outgrows-unreserved-room.md), in 4 of 90 seeds, of which three are not traced. The log, Raft, the planner and `max-stored-bytes` still have rules of their own.
7. **A blackout beside a dead node still waits for an operator.** [The comparison](rebooting-beside-a-dead-node.md) shows what the design that ends this would cost. The two mends for reboots have [a price of their own](bugs/first-to-fail-returns-alone.md): two sequences of failures that the release rode out now wait.
8. The quicker detector, riding out a short cut, and a crowd of 32,000 consumers on one channel have not been tried.
9. **CI:** see below. The largest gain left is [to let simulated tests use the idle cycles of the other lanes](ci-lanes.md#what-was-tried).

## Seen, and without a test of its own

Each is a lead: by reading, or seen once.

- When one node returned with an old disk in the middle of a move, status once named healthy nodes as having old disks, for some seconds. That was not traced.
- A dead letter that is larger than half of a full disk's free space never moves, and status can be `ok` meanwhile. The release does the same.
- A panic in a turn that runs in a connection's coroutine prints only the stack of `iter.Pull`.
- A first cell that started alone keeps its whole plan of memory until the node restarts, so only the memory alarm bounds the sum of the cells.
- At a million queues a recovery of the metadata takes one turn of 7.5 s, a page of queues 1 s of CPU, and a new leader's first status 3.7 s.
- Two tests of `controller` and `core` failed in a build that forced placement groups on every cluster. They were not traced.
- After the loss of a zone at 13,000 messages a second, the p99 of deliveries was 5 to 6 s.
- Under heavy overload, single queues waited 40 s for a confirm during a drain.
- A new binding waits up to 5.25 s after the death of a node that had its exchange.
- A reply to a non-durable queue that is neither exclusive nor auto-delete stalls its responder for a minute if that queue's node dies.
- Simulated machines keep receipts, which the default flags do not, so most simulated blackouts are more hopeful than real ones.
- The hand-over of routing leases to a new metadata leader is not in the model.
- A policy that is set by hand applies to a queue for which RabbitMQ would skip it. The first release documents that, so it was kept. Seeds 6032 and 6118 of the differential test show documented differences that its list lacks.
- Until an upgrade is finalized, the console's check against a stale edit is not atomic. Deleting a vhost, a queue or an exchange has no such check.
- Killed clients without heartbeats keep their connections while their publishes wait in an outage.
- A stopped import that binds an existing exchange closes, on every job, the channel of a worker whose results have no subscriber.
- The cut-over of `migrate` with 12,000 empty queues takes 32 s, where 10 are wanted. It waits 11 s for RabbitMQ's statistics.
- `letReturnsPass` lets held settlements pass the barrier without the throttle that shrinks a loan of prefetch, so a worker might briefly get more than its prefetch.
- With 9,000 queues on overloaded cores, a paused node once stalled clients for 23 s. There is no baseline for that.
- Within a second of `recover --metadata`, `recover --all-blocked` refused or left out queues of a retired node, in 5 runs of 9. It exits with 3, and a second run recovers all.
- A node that recovered metadata has forgotten, and that its leader has not heard at all, looks dead, so `--recreate-empty` can empty queues that it holds. Its copies are then set aside.
- The mover's guard for `max-length` misses what others publish at the target, a limit that is set during the run, and a RabbitMQ that calls a queue without a leader empty. It does not count the connections that applications hold.
- With a fix taken out on purpose, the tests of `rabbit` often died after a failure with Go's "found pointer to free object". That was not traced, and never came with the code as it is.
- A retry loop that rejects every message stalls on full disks.
- On starved cores: delayed messages were 10 to 14 s late after a drain, one consumer of a deep queue got 2 messages a second, and 1,035 connections at once made a node nack other clients. None came again.
- A node lost [its identity](bugs/one-file-costs-the-identity.md) in 8 runs of 22 at `37202d1`, and in 1 of 23 at `58260c3`. That is fixed, but the difference is not explained.
- Restored voters that the true cluster has drained may follow its leader before any mark disproves them. They then stop serving, but did not all set their files aside (3 runs of 4). What becomes of the messages that they had confirmed meanwhile was not checked.
- A node that loses only large packets flaps, and health is sometimes `ok` meanwhile.
- The stages of the metadata's terms, anchors, and the entries that a leader withholds from a full voter are not in the model.
- Nothing was run under systemd, Docker or Kubernetes.

## CI

[The runner](ci-lanes.md#numbers) has the times of the whole runs, and the cause of each failure. Five passes in a row in under 900 s are wanted.

## The last checks

- [The promise check](promise-checks.md) ran whole at `1559d02`, and held 139 of 141 rows. P31 and P94 are the known wait after a blackout. Eight fixes followed, and only some acts were played after them.
  P139 then [broke in one run of five](bugs/quick-reboots-beside-a-dead-zone.md). With three cells on each machine, 19 acts held.
- Three independent testers attacked the redesigns on real processes. They found one loss, [from shrinking the metadata's voters](bugs/shrunken-metadata-forks.md), and that change was taken out. They also mended a crash, six wrong answers and two standstills.
- [The review of changed tests](test-changes.md) found some that are weaker, above all those of consumer timeouts. It did not cover the last changes to the tests of seats and of blaming old disks.
- The black-box scenes of earlier bugs and of power cuts, with their controls, at `1559d02` on an overloaded machine: 191 of 195 passed.
  - 200 nodes on four cores took 102 s to serve, where 10 are allowed. On a quieter machine the last code took 4 s. The code before the redesigns took under one, so idle nodes may cost more now.
  - A crowd of consumers made another vhost wait 2.6 s, and 4.9 s in its control, where 2 are allowed.
  - One scene could not stage its wait, as at `4debcfc`.
- About 5,000 fresh seeds ran on the redesigns, most of them on the commit that brought each. Few ran on the last code.
