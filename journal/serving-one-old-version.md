# A release serves beside one older version at most

## The problem

A release behaves exactly like the last one until it is finalized. Since the oldest version was never raised, v0.5.0 served clients in three ways, and every rule that was replaced stayed beside its successor.
An independent review counted 121 tests of the version in code that serves, and found two losses that existed only under version 3.

## The options

| option | why not |
|---|---|
| Keep serving every version | Each redesign then only adds code. |
| Refuse older directories | What a release has stored must open in every later one. |
| Open them, and wait for `drover upgrade finalize` | The cluster serves nobody meanwhile, so there is nothing to try before deciding. A forgotten command would be an outage. |
| **Open them, serve nobody, and finalize at once** | Chosen. |

The difficulty is to tell a roll that skips a release from a cluster that has been stopped whole. The metadata cannot: after a restart its records still show the old releases, and nobody is marked as down yet.
The handshake can. A node on an outdated disk offers only the newest version, so it never joins nodes that would serve clients beside it. Its log and `/readyz` name both ways on.
It does not exit, because a restart of all machines at once would then fail on whichever old process is last to stop.

Queues' leaders propose nothing meanwhile, and the controller keeps about ten tests of the version for its own entries. So a cluster that cannot be finalized, because a machine is gone for good, can go back to its old release and remove that machine there.

## What went

Timeouts that the leader enforced, dead letters in shared rounds, commits in two steps, the API's own check of conditions, and all that served a queue with one copy and no owner: its lease, its name's wait, and the declare that waited for its node. That was about 1,000 lines of product.

We had guessed that moving a queue with one copy could go too. It cannot: an exclusive queue lands on another node if its owner's takes no copies. Its tests now use such a queue.

After v0.6.0, version 4 followed: deletes that waited for letters, the results of orphaned jobs, saved fences, abandoned queues, marks on requeues, room for letters without a grant, and the comparison of mean sync times.
That was about 1,000 lines of product again, and 1,100 of tests. It took little work, since those rules had been kept in files of their own.

Two things stay. `migrate` reads the headers of a v0.5.0 source, since that is a way out of that release. And leaders still say that a queue outlasts its deliveries, since gateways of v0.6.0 ask.
No archive had a queue that was lingering, stranding or abandoned, and this tree can no longer make one. So v0.5.0 has written a further archive with all three.

## What went wrong

The first version read the feed in the handshake. A peer that dialled before the loop had started crashed the node. The simulator has no handshake, so only the test of old data directories saw it.

## The log's header stays

v0.4.0's `inspect --salvage` calls the queues of a newer directory empty. Only a newer format in some segment's header stops it.

- New segments could have that format from the pin on. An idle node may never begin one, so the head would have to be rewritten in place, on the path that must survive a crash.
- A dummy segment with the highest number would stop it at once. But it would be the last log file to every script and person who looks for that.

Neither was built. No cluster rolls from that release any more, and the limitations name the command.

## What versions 3 to 5 brought

Replay still follows the right-hand columns, where they concern entries.

| rule of version 5 | under version 4 |
|---|---|
| A mandatory delayed message without a route is quarantined, and so is one that expires after its queue has lost its dead-letter exchange | Both are dropped. |
| A message that a tool has brought is marked, and goes to the quarantine where it would be dropped | `migrate`, `restore`, `republish` and `move-back` are refused. |
| A queue's letters wait for a route if it has `x-keep-unroutable-letters`, or is from before version 4 and a policy that RabbitMQ would skip reroutes them | They are dropped, and an import adds no such argument. |
| A backup has the durable queues that the server has named | It leaves them out. |
| A queue that ends [is closed until it owes nothing](../docs/compatibility.md#when-a-queue-ends) | A delete drops held jobs, and letters that are turned away for 10 s. An auto-delete or exclusive queue keeps its name while its letters wait. A worker's failed commit is kept only if its node can reach the quarantine. |
| An auto-delete queue keeps what depended on it if its consumer's connection breaks | It does so only if that consumer's node fails. |
| An operator can ask for a rebalance | `POST /api/rebalance/queues` is refused. |
| Dead letters get their room in a vhost from the metadata's leader | Each node adds up to `max-stored-bytes` at a time, so several can pass three times that limit. |
| The age of a queue's oldest message allows for those that others have passed | It is a lower bound with keys, retries, priorities or delays, and stays one until the messages from before have gone. |
| A queue quarantines every message that exceeds its delivery limit without a route | It drops one that only consumers on nodes of v0.5.0 have given back, and gone on. Newer nodes mark each requeue as one that must not drop. |

| rule of version 4 | under version 3 |
|---|---|
| Non-durable queues are replicated unless they are exclusive. The raise gives existing ones their copies | Each has one copy, which is not synced. |
| The leader fences operators' commands, and a vhost's deletion names its ID | A command is not sent once its client has gone, but one on a slow link still applies. |
| An exchange's deletion carries its `If-Match` | Only the asked node checks it, just before. |
| IDs, keys and hash exchanges read a message's original values | They read its headers as AMQP 0-9-1 has them. |
| An outage counts towards a queue's timers only as far as a machine's uptime vouches for it | A TTL can end early if all of its queue's machines reboot with wrong clocks. |
| `drop-head` goes by age, due retries go first, and attempts are counted past 65,535 | A queue with keys or retries can drop newer messages, and can hold due ones back. |
| Returned messages and busy keys go to disk, or are confined | They stay in memory, and a get or a purge of a crowded queue can hang. |
| The metadata remembers which deliveries a deleted queue had taken back | If a queue is deleted while a worker's node is cut off, one of its jobs can leave two results. |
| A small transaction to very many queues is atomic | It is carried out one queue at a time if its messages exceed [the limit](../docs/limits.md), counting the name and 12 bytes for each queue of each. |
| Any commit with [a deleted source](../docs/internals/work-queues.md#when-a-source-is-deleted) may exceed a length limit, up to a bound | There is no bound. A full target refuses an atomic commit whose oldest delivery is from another queue. |
| A full queue takes a commit's repeats, and an oversized letter does not block its target | The commit is refused, and the letter waits. |
| A consume that was never answered does not count as a consumer | It can end an auto-delete queue. |
| A drain over AMQP 1.0 waits for a single active consumer's handover | It can end empty. |
| An auto-delete delayed exchange stays while messages wait in it | It goes at once, with them. |
| A queue's record has the revision of each of its rules | After a recovery, the next change of its settings brings back all the old ones. |
| [A restore](../docs/internals/backup.md) has a record, and holds its queues still | `drover restore` is refused. |
| A requeue just before its consumer ends leads to the quarantine at the delivery limit | The message is dropped. |
| A message that crashes take past its delivery limit is quarantined if it has no route | It is dropped. So a worker that leaves just after a refusal is never charged. |
| So is one that a cancelled consumer or `basic.recover` gave back | It is dropped. |
| The messages of a commit that fails with a job of a deleted queue are quarantined | They are dropped. |
| A job that is accepted over AMQP 1.0 after its result was rejected is quarantined | The ack counts. |
| A letter that is moved back from the quarantine, or was flagged as redelivered, is flagged | It is not flagged. |
| A message that is moved or republished keeps a longer TTL than its queue's, or none | It takes the queue's TTL. |
| `migrate` costs its source no delivery attempt | It treats that source as it does RabbitMQ. |
| Nodes tell each other when the whole network slows down | `links_slow` can then name sound nodes for 10 s or more. |
| A drain is not refused for copies that queues cannot have anyway | It is refused. |
| The metadata remembers each node's last 128 runs | A node from a second history is noticed only if it has had as many runs as the true one. |
| A [witness](../docs/internals/rejoin.md#witnesses) resigns when the dead voter returns | The stopped voter waits for its witness. |
| After a salvage, a source's next letters are flagged | Only those that were on their way are. |
| A message of AMQP 1.0 without a priority ranks as 4, once a publish has found its queue empty | It has the queue's default priority. |
| The last administrator keeps its password | It keeps only its tag. |
| A queue's record has its declarer, and a limited user's message has its publisher | A topic permission is checked only when a route is made. |
| A new queue is spared the limits of a policy that RabbitMQ would skip for its type | It takes them. |
| A queue takes the dead-letter route of the policy that such a one displaces | It has none. |
| A republished message is flagged, and a queue that has taken a flagged letter passes flags on | Such repeats can come unflagged. |
| Snapshots keep the names of temporary queues that were deleted unheard | A leader that has started from a snapshot can free such a name too early. |
| An entry says how long silent holders' leases last | Each new leader waits a whole lease for them. |
| A queue learns which deliveries have been written to their clients | A delete with `if-empty` can drop those that have not. |
| A declare outdates the failed consumers of an auto-delete queue | The queue, and its auto-delete exchange, can go after that declare. |
| A copy's reading of its queue's time says how old it is | A leader that has just restarted can take one that has drifted, and end a TTL early. |
| A broadcast passes the limit of a queue that only awaits its subscriber | It is nacked. |
| A temporary queue hands stranded messages to the quarantine | They end with it. |
| An unconfirmed publish from an auto-delete queue's worker is quarantined if it meets the end of a queue that has an alternate behind it | Its channel is closed at the next ack. |
| The metadata marks an unattended queue | It is routed to, and counted for its vhost, like any other. |
| A deleted queue's nodes still say which deliveries it had taken back | Only a sealed copy that still exists does. |
| The leader fences declares, binds and the ends of queues | One that is on its way when its client goes, or waits at a paused node, still applies. After a short cut, an end can take along an exchange that was declared again. |
| A vhost with `max-stored-bytes` packs its letters, the census has those that wait, and a source frees what its targets have taken of a parcel | A retry loop can stop at a vhost's limit, or on full disks. |

| feature of version 3 | under version 2 |
|---|---|
| A full queue refuses the rest of a run of moved messages, so that none passes another | `migrate` refuses the cluster as its target. |
| [The hold of an import](../docs/internals/imports.md) on a vhost | An import of policies, queues, exchanges or bindings is refused with 409 |
| [Conditional changes](../docs/console.md#changing-a-setting-only-if-it-is-as-expected) of users, permissions and policies | The asked node checks the condition against a fresh read, and then sends a plain command. It misses a change that commits between the two. |
| The metadata's snapshots, and a whole catalog that a node asks for, are [packed](../internal/control/meta/packed.go). The catalog's bound counts packed bytes, and there is a limit on queues | Each record is written in full, and declares are refused from about 500,000 queues |
| [Zones](../docs/operations.md#zones). A running node gets its zone when the upgrade is finalized | `serve --zone` has no effect, and no command finds a zone |
| A gateway that looks for a queue's leader says whether a client waits, so that this queue is elected for first | A queue that was idle waits its turn among those with idle consumers. |
| A non-durable auto-delete queue [ends with its node's lease](../docs/compatibility.md#temporary-queues) | It goes after `--repair-after`. |
| A bind names the queue that its gateway has cached, and the metadata checks that | The gateway looks the queue up first, which takes another round trip |
| A new leader of the metadata takes over the leases on exchanges | It holds every bind for 5.25 s |
| [Several cells](../docs/internals/cells.md) on a node. A running node starts them when the upgrade is finalized | A node runs one, whatever `--cells` says. |
| [Placement groups](../docs/internals/placement-groups.md). After the raise, existing queues join them where they are | Each queue has its own placement |
| Idle queues move in [convoys](convoys.md) | Each takes its steps singly. |
| Each target of dead or delayed letters gets them at its own pace | All targets share one round, so one that is down holds up the others, and at most 1,023 letters pass one that waits |
| A `basic.get` waits briefly for the dead letters that its queue has just refused | It finds the queue empty |
| [One rate](../docs/internals/scheduler.md#one-rate-for-all-moves) for the moves of all nodes, and one for their bytes | Each node paces both by its own clients. |
| A worker's publishes are marked, and may use their vhost's floor on a full disk. So may held publishes that are ahead of those, or of a letter | They may only in a cluster with several vhosts |
| [Witnesses](../docs/internals/rejoin.md#witnesses) of an orderly stop | Three nodes wait after a reboot beside a dead one. |
| [De-duplication](../docs/effectively-once.md#de-duplication) | Its arguments and policy keys are refused. |
| [Atomic transactions](../docs/effectively-once.md#transactions) | A commit saves its messages one queue at a time, and then sends its acks. So does `move-back`. |
| [Delayed retry and order by key](../docs/retries-and-keys.md), for which gateways tell a reject and a crash from a nack | Their arguments and policy keys are refused. The older release ignores `x-group-*` and `x-crash-blames`, and a queue that it has declared with them takes them up at the raise. |
| The planner tells every node what room a drain still needs, so that it is kept while a copy has no target, no leader or a dead target | Only a queue's leader reserves room, on a target that runs |
| [AMQP 1.0](../docs/amqp-1-0.md), whose drains ask a queue what it still owes a consumer, and whose messages have a hidden header | Its clients are refused at `open`, with the reason. |
| [Online backup and restore](../docs/internals/backup.md) | Both commands are refused. |
| A vhost's deletion shuts out the holders of [tokens](../docs/single-sign-on.md) from its start | They stay until the vhost is gone, so a client that keeps declaring queues can delay that. |
| Queues count their acks and redeliveries, from the raise on | Nothing is counted, and the API and the metrics leave both figures out. |
| Stop leases | `safe-to-stop --wait` and `roll` get the verdict, and reserve nothing. |
| The exchange types `x-modulus-hash`, `x-local-random` and `x-federation-upstream`, and group sizes other than 1, 3 and 5 | They are refused. |
| A redeclare may differ in `x-consumer-timeout` | It is refused. |
| An AMQP delete with both `if-unused` and `if-empty` does not count unacknowledged messages | It counts them. |
| An untyped queue takes its vhost's [default type](../docs/vhosts.md#the-type-of-a-queue) | It stays untyped, also after the upgrade |
| A single active consumer of a quorum queue yields to one of higher priority. The raise turns this on for existing queues | It stays active |
| `x-delivery-count` counts rejections through a retry loop, and a new untyped queue without a delivery limit omits it | Rejections are not counted, and every untyped queue adds it |
| A vhost's default delivery limit and consumer timeout, and its protection from deletion | The API refuses them with 409, and an import says that it has left them out |
