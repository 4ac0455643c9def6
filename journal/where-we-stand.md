# Where we stand

As of 2027-01-09. `e20a5c5b` (v0.4.0) is the latest release, and all work since has gone to bugs. Fixes that change an entry wait for cluster version 4, which is not released.
[The index](bugs/README.md) lists every bug, the README's [known issues](../README.md#known-issues) the open ones, and [verdicts](verdicts.md) what became of all that v0.4.0 admitted.
[The figures](../docs/performance.md) list the targets for speed that are missed. The branches `drain4` and `million4-blackout` were never merged.

**Fixes breed bugs here.** Every group of fixes so far was broken by its first independent check, often with a new loss. Most of those came from curing a stall. These were taken back:

| fix | what it broke |
|---|---|
| [Staged bindings in leases](bugs/stopped-import-refuses-unroutable-results.md) | Confirmed publishes and letters were dropped. |
| [Swapping a policy that RabbitMQ skips](bugs/skipped-policy-displaces-a-route.md) | A queue lost its keys and limits, and a restore its messages. |
| [Keeping dead-letter targets in step](bugs/retries-outrun-their-audit-on-full-disks.md) | A delete dropped a sound target's letters. |
| [A bound on unfinished deliveries](bugs/unfinished-deliveries-starve-others.md) | Sound workers evicted each other. |
| [The order of deaths in a letter](bugs/move-back-goes-round-a-loop-once.md) | The bound on a full vhost. |

## Open, worst first

**Losses**

1. [A policy that RabbitMQ skips displaces a route](bugs/skipped-policy-displaces-a-route.md). Try taking only the route from the lower policy.
2. [Refusals that Drover cannot see use up attempts](bugs/unseen-refusals-use-up-attempts.md). Try the quarantine for a job whose charge is in doubt.
3. [An ack of AMQP 1.0 crosses its result's rejection](bugs/ack-crosses-its-results-rejection.md). Try undoing late acks too.
4. [A large or mixed commit loses a deleted source's result](bugs/large-commit-loses-a-deleted-sources-result.md). Not attempted.
5. [Retries from before an upgrade have no age](bugs/old-retries-have-no-age.md), and [wrong clocks end a TTL early](bugs/wrong-clocks-end-a-ttl-early.md). A review named a cure for each, and neither is built.

**Security and wrong answers**

6. [A vhost's loan passes its limit](bugs/loan-passes-a-vhosts-limit.md) up to eleven times. That is new, and the price of letting its retries go on. Then come the README's other ways for one user to hold up others.
7. [An abandoned bind undoes an unbind](bugs/abandoned-bind-undoes-an-unbind.md) after a short cut, which breaks P199. Then come [wide commits](bugs/wide-commit-is-not-atomic.md), and the README's smaller wrong answers.

**Stalls**

8. Several kinds of retry loop on full disks, and one in a full vhost.
9. [A blackout beside a dead node](bugs/blackout-beside-a-dead-node.md), which breaks P31 and P94. Then the README's other waits. Four of those had a cure built that broke something; each entry says what.

## Not yet checked by anybody else

- The second fixes of `if-empty`, of declares whose client has gone, and of tokens' scopes on several nodes.
- The bound on a vhost's loan, and the new charge for a delivery.
- A temporary queue's wait for its move's target, the seat of a draining voter, and a leaderless queue's earmark. They ran only in simulated time.
- Most of the later fixes in a cluster of mixed binaries, and on 48 nodes.
- The last three of [the changed tests](test-changes.md).

## Leads

Each is by reading, or was seen once. [Verdicts](verdicts.md) has the older ones.

- The predictions of a restore, an import and `migrate` do not know which queues are spared a policy's limits. A move to version 3 can put one under a length limit unseen.
- Under version 3, a node that is removed while it runs cut off with another queue's majority can confirm for a deleted non-durable queue.
- Under version 3, a draining node that was cut off from all others for 3 s lost its non-durable queue, in simulated time.
- A declare that still counts a failed consumer does not save an auto-delete queue. `hadNoLease` is not restored from a snapshot.
- A job whose result is always nacked, and whose worker then crashes, never reaches its delivery limit. Another client of the same user can shield a bad job for five minutes.
- A client that deletes the source of each commit can pass a `reject-publish` limit.
- A policy remembers no maker, and an imported queue no declarer. py-amqp raises at a routing key that is not UTF-8. The decoders of Java, .NET and aio-pika were not examined.
- In one seed the planner moved a copy for "disk space" back to a node that it had cleared a second before.
- The roster keeps a dead node's last report, though `controller/earmark.go` and [earmarks](earmarks.md) say otherwise. A queue may outgrow such a node during a drain.
- A wide commit took 85 s, and not 3.6, once its limited vhost had a queue with a dead-letter exchange.
- `Keys` seeds 17 and 133 failed near `1480d4e3`. The first looks like its workload, which goes on requeueing. The second was not played again.
- After a blackout in mid-drain on 48 starved nodes, 10,000 queues elected no leader for 120 s. That was v0.4.0.
- A repeated restore can refill a released queue that was deleted since. A queue of v0.4.0 with unusual types of arguments counts as different after its restore.
- With the first node of `--from-http` paused, `migrate` said to move no client until the pause ended.
- Real systemd, Docker and Kubernetes were not tried.

## The checks

| check of | found | of those, losses | open |
|---|---|---|---|
| v0.4.0's core, clients and tools | 14 | 8 | |
| the first fixes, in five checks | 31 | 13 | 1 loss, and parts of two stalls and a wrong answer |
| `a7a97e49`: clients and the console | 10 | 5 | |
| `a7a97e49`: the operator's tools | 10 | 5 | |
| `a7a97e49`: the core, against a record | 4 | 2 | part of a wrong answer |
| the fixes of names, restores and the HTTP get | 7 | 3 | one was [no bug](bugs/flag-is-lost-after-two-hops.md) |
| the fixes of blame, commits and limits | 9 | 3 | parts of all 3 losses, and 2 stalls |
| the fixes of guards and `migrate` | 10 | 2 | 1 loss, and 1 wrong answer |
| the fixes of deletes and fences | 6 | 2 | 2 wrong answers |
| the second fixes | 3 | 3 | their two causes were taken back |

The check of the core also played the main job five times on 48 nodes with 12,000 queues, at `a7a97e49`, under different faults. Its 373,721 confirms had no violation, at only about 530 a second.

All 158 scripts of v0.4.0's bugs passed at `4dc55b95` and at `39c7a641`, without their controls. Of the earlier black-box scenes, 119 passed at `7f63ee2c` and two could not be staged.
[The promise check](promise-checks.md) held 199 of 204 rows at `a353d82f`. Five changes to the product came after it: two small fixes of the planner, one of the fence, and two fixes that were taken back.

## CI

These runs shared the machine with other work.

| commit | seconds | result |
|---|---|---|
| `e20a5c5b` | 1,017 | passed |
| `893e53ce` | 1,012 | failed: the index of bugs, a rule of the model without its counter-example, and a dead node's drain that was refused |
| `6669138e` | 972 | failed: the last two of those, and [a delete on full disks](loans.md#spills-on-a-full-disk) |
| `d11fb487` | 762 | failed: two reworded rows of the manual, and [a race in the roll](bugs/roll-refused-by-a-passing-warning.md) |
| `0ad59c5b` | 895 | passed |
| `a7a97e49` | 823, 833 | passed twice |
| `313126e6` | stopped after 38 minutes | failed: two tests that their changes had outdated, and a seed in which an old disk replaced a temporary queue |
| `84696c57` | 1,246 | failed: four tests whose [queue was placed elsewhere](bugs/turned-back-declare-is-placed-twice.md), and a seed that [left two voters](bugs/absent-successor-leaves-two-voters.md) |
| `9076e019` | 848 | failed: [a lost earmark](bugs/leaderless-queue-loses-its-earmark.md), a scene that missed its case, and a fault of the simulator's cells |
| `5b9d0bce` | | failed: `TestRotateCertificates` connected to a restarted node before it listened, since the status had yet to notice its stop. The test now waits for the port. |
