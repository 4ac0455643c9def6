# Every stated limit, and whether it may stand

A limit in the documents does not excuse a broken promise. So an independent check went through each limit that [the guarantees](../docs/guarantees.md), [the limits](../docs/limits.md) and the README
state, each fault that the journal admitted at `5234f1b`, and each place where a checker then looked away. It read `7f1db28`, and the verdicts include the fixes that came the same day.

| verdict | means |
|---|---|
| fixed | It is gone, and a test guards that. |
| AMQP | Any broker of this protocol has it, RabbitMQ included. |
| impossible | Two histories need different answers, and no node can tell them apart. The argument was checked by reading. |
| known issue | The README lists it, with a test that is expected to fail. |
| no exception | It narrows no promise: it is a setting, a named refusal, or a case that the customer's brief itself leaves out. |
| **bug** | It is none of those. |

A verdict says "run" if the case was staged on real processes for this page. The others rest on reading, and on [the promise check](promise-checks.md).

## Limits that were none of those

| limit | why it cannot stand | now |
|---|---|---|
| An exclusive queue goes if its owner's node is silent for 10 s. | AMQP ends such a queue with its connection. Run: after a freeze of 14 s, or a cut of 13 s, the connection lived on, and the queue, its confirmed message and its binding were gone. | [fixed](bugs/exclusive-queue-goes-unnoticed.md): the connection now ends with it. Run again |
| A non-durable queue is deleted if it is declared while its node is down. | AMQP ends such a queue when its server restarts. Run: its node was frozen or cut off for 5 s, and a passive declare deleted 50 confirmed messages. | [fixed](bugs/declare-deletes-a-paused-queue.md). Run again |
| A node loses power, and another copy's node dies before it is back. The queue waits for the dead one. | Run: 9 of 40 queues on seven nodes were still stopped after 90 s, with two copies up and one of them current. [A rule had been sketched](rejoining.md#what-is-left), so it was not impossible. | [fixed](bugs/waits-for-a-node-that-died-later.md), which lists the cases that must still wait |
| Each deleted queue leaves about 50 bytes of memory for good, on each node that had a copy. | So a client that declares and deletes for months can exhaust a node, which the limits deny. A hundred queues a second cost a cluster 1.4 GB a day. | [fixed](bugs/tombstones-grow-for-ever.md) |
| A drain that was accepted can run out of room. | It breaks the five minutes of promise 5. The README mentions it, but no test showed it. | The one cause that was known is [fixed](bugs/backlog-grows-on-disk.md). If its queues outgrow the room meanwhile, that is a [known issue](bugs/drain-runs-out-of-room.md) |
| Each restart begins the scrub anew, and forgets which cold blocks were damaged. | A node that restarts more often than a pass takes, which is 35 hours for a terabyte, never checks the end of its disk. A pass now begins at a random place. | [fixed](bugs/scrub-begins-anew.md) |

## Messages

| limit | verdict |
|---|---|
| A nack or an unanswered publish says nothing, may arrive later, and may leave a gap. A failed commit may have been carried out in part. | AMQP |
| An unroutable message is dropped. An auto-ack message is gone once written. An ack is not confirmed. The flag means "may have been seen". | AMQP |
| Order is per queue and per priority. Competing consumers see a part each, also if one is a connection that its client has silently left. | AMQP |
| TTLs, length and delivery limits, consumer timeouts and purges drop or reorder. A delete drops dead letters that cannot leave. | AMQP: the application asked for it |
| An exclusive or non-durable queue has one copy, confirms before it syncs, and goes with a node that is given up. Direct replies are not stored. | AMQP |
| A purge, delete or unbind that is not answered may have taken effect. A declare that failed may have been applied. | AMQP |
| Such a purge or delete ran later, and took newer messages. | [fixed](bugs/late-purge-or-delete.md) |
| A durable auto-delete queue had one copy, and a pause deleted it. | fixed, [both](bugs/queue-in-use-is-deleted.md) [halves](bugs/pause-deletes-queue.md) |
| A queue could start with fewer copies than it asked for. | [fixed](bugs/founded-on-one-disk.md) |
| A queue of one copy does not survive its disk. Too few racks put a majority in one. | no exception: a majority fails |
| "Together" means before repair has finished. Repair waits a minute, longer if many nodes are down, and for good in maintenance. | no exception: no repair is instant, and the rest are settings |
| A cut-off node handed over old deliveries unflagged, and a fenced consumer took messages from its successor. | fixed, [both](bugs/unflagged-repeats.md) [kinds](bugs/ghost-after-cut.md) |
| A node that freezes between checking a lease and writing makes that write late. | impossible: the two cannot be one step, and only never repeating a silent node's messages would do without |
| A delivery that is on the network, or in a client's own buffer, can be read after its repeat. | [impossible](bugs/kernel-sends-after-a-repeat.md#what-cannot-be-fixed): nothing can recall it |
| What a dead node held is repeated only once its lease has ended. | no exception: it is a wait of seconds |
| A dead letter is routed again, flagged, if its target was deleted in a fault or has forgotten its source. | no exception: repeats may be flagged |
| A publish to a queue that has just been deleted can be nacked. | AMQP: any publish may be |
| Wrong clocks ended a TTL early. | [fixed](bugs/ttl-ends-early.md), unless all in reach are wrong. That rest was [fixed later](bugs/wrong-clocks-end-a-ttl-early.md) |
| They still do if all are wrong, on machines that have rebooted. | impossible, given that an expired message must not be delivered, as in RabbitMQ. Without that, never to count an outage would do |
| Timers run late after an election or an outage. | no exception |
| Leases need clocks that run at about the same rate. | impossible without: no message says how long it took. **No test runs clocks at different rates** |

## Changes, and waits

| limit | verdict |
|---|---|
| A move passed through four voters, so one rack's failure stopped queues. | [fixed](bugs/rack-dies-in-drain.md) |
| In the step with reserves, a voter waited for a restarted partner that the reserves could stand in for, and `safe-to-stop` counted only the pair. | fixed: a candidate tries both counts, and [the verdict](bugs/safe-to-stop-says-yes.md) has the reserves |
| A change of size, or of several copies, can be stopped by failures that neither end is. | [fixed](bugs/steps-between-sizes.md) |
| A node may die just after it has answered, and a paused leader may act on old answers. | impossible: no message proves that its sender still lives. With reserves, one such death is harmless |
| The successor and one other voter die in the step. | impossible: some moment makes the new set decisive, and they are its majority |
| Two founders lose their disks before a declaration commits. | no exception: a majority fails, and nothing was confirmed |
| A copy helps to confirm nothing until it has its bodies, or has room for them. | no exception: promise 1 requires it |
| With three metadata voters, a reboot beside an absent voter waits. | [impossible](../docs/internals/rejoin.md#the-wait-that-cannot-be-avoided) |
| Every machine reboots, and a metadata voter stays away. | impossible with three voters. With five, [another wait](rejoining.md) would have to take its place: that of a voter which restarts while two are down |
| A sole voter in doubt waits for the nodes that it may have grown to. | impossible: its disk is the same whether or not it did |
| After a blackout, a queue waits for a node that had long been dead. | [fixed](bugs/blackout-waits-for-long-dead-nodes.md), if an operator has named an `--anchor-dir` that outlasts the reboot. Otherwise impossible: all that is left may have gone back |
| After a blackout, a queue in mid-move waits for a learner that had died. | [known issue](bugs/blackout-waits-for-a-dead-learner.md) |
| After a blackout, a queue waits for a node that stays away or returns empty. | impossible: the two that remain may be a laggard and one old disk |
| A majority that is known to be old waits for an operator, in mid-move also if one of the two had left. | no exception: a majority of one configuration has failed |
| A restarted node's queues wait for the metadata's majority, and other exchanges than the default stop without it. | no exception: publishes may be refused, and all resumes unaided |
| Five stalls that seeds had found: a floor on a damaged copy, a queue founded on two old disks, a power cut just after catching up, a late join, and a halted copy of the metadata. | fixed: see [the seeds](last-seeds.md#the-kinds-that-were-open), [the join](bugs/late-join-takes-a-name.md) and [the metadata](bugs/stopped-metadata-copy-asks-old-voters.md) |
| Other seeds never came to rest, and nobody had traced them. | fixed: [each has been traced](last-seeds.md#those-seeds-traced) |
| A busy queue's follower stayed behind, and deep queues never moved. | [fixed](bugs/drains-that-never-finish.md) |
| Five minutes do not cover more bytes than can be copied, paused moves, or a node that is down. | no exception |
| Among 1,000 nodes, overload outlasts its cause by 47 s, and a lone relay is slow to find. | no exception: these are [missed targets](first-release.md#targets-for-speed-that-were-missed). Neither was run again |
| Stalls of a second or so, and nacks on a starved machine, were never traced. | no exception. The check finds no nack in a move |
| Bytes of moved copies remain on a node that stays, and deleted files are not overwritten. | no exception: promise 5 speaks of removed nodes |
| Set-aside files stay on a removed node. | impossible to keep promises 1 and 5 both. They [are listed](bugs/set-aside-files-hidden-or-deleted.md), and the check requires that |

## Old disks, damage and recovery

| limit | verdict |
|---|---|
| The founder's first disk served alone. | [fixed](bugs/founder-serves-alone.md) |
| A majority of disks, or of whole machines, goes back together. | impossible: they are as after a power cut |
| A machine's memory goes back, or one disk runs twice. | impossible: it is as after a pause |
| What an operator gives up is lost, and given-up nodes that still run go on confirming. | impossible: they cannot be reached. The commands say so first, and it is set aside |
| After a recovery of the metadata, gateways confirmed into a renamed queue, and two recoveries were ordered by chance. | fixed, [both](bugs/confirms-into-a-forgotten-queue.md) [kinds](era-order.md) |
| A message with no sound copy blocked its queue for good. | [fixed](wrecked-queues.md) |
| A copy whose bodies awaited repair counted towards a commit. | [fixed](repaired-too-soon.md) |
| A log file that was deleted while open took acknowledged writes. | [fixed](bugs/acknowledged-into-a-deleted-file.md) |
| Damage to the last batch before a crash looks like a torn write. | impossible on one disk. It costs a wait, and no message |
| Rot is unknown until it is read. A checksum can collide, memory can flip, and a disk can lie or tear what it had synced. | impossible to rule out. One such disk costs nothing |
| A copy that catches up by a snapshot can free the only sound copy of a message. | [fixed](bugs/snapshot-frees-the-only-sound-copy.md) |
| If that copy cannot make the damaged block from what it has, the message needs `drover salvage`. | no exception to the brief, since two copies of three have failed. It is one to "no operator is needed" |
| A burst stalled the log of a full disk for good. | [fixed](tiny-disks.md), unless another program takes gigabytes in an instant. The node then waits for room |
| A full voter refuses old entries, and a diverged copy cannot be set aside on a full disk. | fixed: [one](bugs/full-voter-refuses-old-entries.md), [two](bugs/no-room-to-set-a-copy-aside.md) |
| A queue without a leader was said to be unreachable, and `set-aside delete --all` silently stopped at 32. | [fixed](bugs/advice-that-misleads.md); the command now says so, and fails |

## Clients that do harm

| limit | verdict |
|---|---|
| Each size, count and account in [the limits](../docs/limits.md). | no exception: each is a wait, or a refusal that names it |
| Consumers that never read, policies, and lists could stall other vhosts or exhaust a node. | fixed: [one](bugs/consumers-that-never-read.md), [two](bugs/policies-stop-a-vhost.md), [three](bugs/lists-fill-memory.md) |
| Two users could keep others out of the API, and the secret could be guessed offline. | fixed: [one](held-for-clients.md#turns), [two](bugs/secret-guessed-offline.md) |
| Each node can pass `max-stored-bytes` by what was left. | no exception: the excess is bounded, and the setting is defined so. [Dead letters](bugs/letters-fill-the-disks.md) no longer escape it |
| With records of deaths of over 2 KiB in a full vhost, dead letters wait. | no exception: nothing is lost, and they go on with a higher limit |
| A target that is down or full holds up the other targets of its source. | [known issue](bugs/one-target-holds-up-its-source.md) |
| A vhost without that limit can fill the disks. | its publishers no longer stop the others, but its letters are a [known issue](bugs/one-vhost-fills-the-disks.md); run |
| Processor time, disk bandwidth and socket buffers have no shares. | AMQP: RabbitMQ has none either |
| A mass requeue, and an administrator's deletion of a vhost, take one turn of the loop. | no exception: it is a pause, of 0.7 s for [5.6 million messages](hostile-check.md) |
| A node that is cut off lets a deleted administrator run `proceed-without`. | impossible: it sees the same if the others are dead, which is what that command is for |

## Where the checkers looked away

| what was left out | now |
|---|---|
| Purges and deletes under faults, auto-delete and expiring queues, and queues that are founded in an outage | In the storm `TestLifetimes`, and in the promise check |
| Exclusive and non-durable queues under pauses and cuts | They were in no storm, which hid the first two bugs above. The promise check now has the act `temporary` |
| A step was judged by its margin, and not by which failures it survives | Judged against both of its ends |
| A consumer that had left counted as shared for a minute, a delivery had no socket, and only a sole reader's empty get was judged | [All three excuses are gone](test-changes.md#what-a-gateway-may-do-after-a-fence) |
| An early TTL was excused after any two restarts | [Narrower](test-changes.md#the-storm-of-lifetimes-and-early-ttls), but still wider than the fix |
| Kills keep the page cache | `test/power` and the promise check drop it |
| Messages of a recovered queue were not judged, later ones included | Still so in the black box. The promise check judges them |
| Only one disk of a group is damaged at a time, and none of a group of one or two voters or of two founders | Still so in the storms. `TestOneSoundCopyOfEachMessageIsEnough` and the promise check damage all three |
| Memory never goes back, a confirm during a change of bindings is not judged, and flagged deliveries to competitors have no order | Sound: no promise covers these |
| One commit in 128 is audited, and rejected letters are optional in their target's history | Still so. A loss shows at the end in any case |
| After any waiver any group may diverge. After any damage, set-aside files are deleted, and that disk may stop its node | **Still so in the simulator.** It can hide needless setting aside and crashes, but no loss. The promise check has none of these excuses |
| The simulator accepts 541 and nacks at any time, slows publishers in outages, and its operator adds and drains nodes | Still so. The promise check forbids nacks in moves, rolls and broken links |
| The model has no damage, time or waiver of the metadata, and excuses dead ends once a majority has failed | Still so |
| `make test` runs six `Cramped` seeds, and a scene waited until a node had noticed its full disk | The wait is gone. Other seeds are [run in batches](last-seeds.md) |
| Failed loads at 1,000 nodes were eased, `there-and-back` never reaches its state, and `prompt` allows 20 s | **Still so.** The simulator holds restarts to 3 s |
| Tests skip themselves in short mode, or without a tool | Sound. The one that hid a failure, of the console, now passes |
