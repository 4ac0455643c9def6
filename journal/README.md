# Journal

One file for each decision, written when it was made: the problem, the options and their numbers, and the wrong guesses.
Figures in these files belong to the commit of their day. The current ones are in [docs/performance.md](../docs/performance.md).
The *first round* of work ended at `97d89e8`. Its entries use the names and paths of that time, and a row says what has been overturned since.
Recovery, the filling of copies and the pacing of moves were rewritten after `5234f1b`. Where an entry differs from [rejoin.md](../docs/internals/rejoin.md),
[filling.md](../docs/internals/filling.md) or [scheduler.md](../docs/internals/scheduler.md), those are right.

| the main job | |
|---|---|
| [where-we-stand](where-we-stand.md) | what to do next, what was seen, and which targets were missed |
| [figures-of-v0.7.0](figures-of-v0.7.0.md) | the release in turn with v0.5.0, and which of [the earlier figures](figures-before-v0.7.0.md) still hold |
| [checks-of-v0.6.0](checks-of-v0.6.0.md) | what the independent checks ran, found and left open |
| [standing-at-v0.7.0](standing-at-v0.7.0.md) | the ranking, leads, checks and runs of CI of that release |
| [standing-at-v0.5.0](standing-at-v0.5.0.md) | the open bugs, leads and checks of that release |
| [figures-after-the-release](figures-after-the-release.md) | `049204c` and `dcc3eb0` in turn with `4debcfc`: moves are felt less, and memory under load is worse |
| [first-release](first-release.md) | the runs of CI, and the targets that were missed, at `4debcfc` |
| [scheduler](scheduler.md) | one scheduler, its two candidate signals, and what makes a move cheap |
| [headline-tail](headline-tail.md) | whose clients feel a drain, and why going slowly did not help them; overturns the pace of 15 s, and "what we would try next", in [scheduler](scheduler.md) |
| [holes](holes.md) | a new copy follows the log first, and why a filling copy counts only for what is committed |
| [slow-copies-in-a-move](slow-copies-in-a-move.md) | a slow target is given up and a slow bystander is passed; what each fault costs a drain |
| [evidence-for-an-operator](evidence-for-an-operator.md) | when a command that can lose data is advised, and what is shown beside it |
| [answer-or-waiver](answer-or-waiver.md) | recovery with fewer inputs and states, and the events that now wait |
| [zones](zones.md) | zones above racks as one score, and what a zone and a rack select together |
| [losing-a-zone](losing-a-zone.md) | new machines end the hold on repair; what a lost zone and the distance between zones cost |
| [rebooting-beside-a-dead-node](rebooting-beside-a-dead-node.md) | which outages each design of rejoining rides out, and why an orderly stop names a witness |
| [first-to-fail](first-to-fail.md) | a dead zone keeps one vote in the metadata; why the wait for a witness cannot be ended |
| [metadata-seats](metadata-seats.md) | a dead voter of the metadata is replaced after 3 s, whatever holds back the repair of queues |
| [single-server-changes](single-server-changes.md) | the order of steps in a move, and its exhaustive check |
| [reserves](reserves.md) | how a queue survives a lost disk in the one step that it has two voters; its witnesses are overturned by [rejoining](rejoining.md) |
| [drain-deadline](drain-deadline.md) | one deadline for all nodes' moves, and how the rate of moves sets the p99; overturns "a common deadline" in [headline-tail](headline-tail.md) |
| [drain-collector](drain-collector.md) | why nodes no longer collect garbage together in a drain |
| [pacing](pacing.md) | a rate beat a window; the metadata leader was the rest of the tail; its rates are overturned by [the scheduler](../docs/internals/scheduler.md) |
| [snapshots-off-the-loop](snapshots-off-the-loop.md) | freeze on the loop, encode and decode off it; its staging of bodies is overturned by [filling](../docs/internals/filling.md) |
| [cold-files](cold-files.md) | backlogs leave the log for files with replicated addresses, and Pebble lost; overturns where [shared-log](shared-log.md) keeps them; its transfers and their rate are overturned by [filling](../docs/internals/filling.md) |
| [many-small-messages](many-small-messages.md) | 128 messages are spilled however small; millions of unacknowledged ones are kept in chunks |
| [silent-stalls](silent-stalls.md) | a stall that was the lab's error, six that were real, and the pace of repair, which is overturned by [the scheduler](../docs/internals/scheduler.md) |
| [cells](cells.md) | several event loops on a machine, and why no confirm rests on one machine |
| [placement](placement.md) | few neighbours, without losing balance; [capacity](capacity.md) adds disks and traffic |
| [capacity](capacity.md) | placing by disk and by load, and holding only the publishers concerned; adds bytes and traffic to [placement](placement.md), which counts only copies; partly overturned by [calm-balancer](calm-balancer.md) and [making-room](making-room.md), and its room for transfers and its count of failing seeds by [filling](../docs/internals/filling.md) |
| [making-room](making-room.md) | smaller copies make way for one that fits nowhere, with no stored plan; a dry run that follows the drain's own plans |
| [calm-balancer](calm-balancer.md) | copies move only for an imbalance that has lasted; overturns the two thresholds for traffic in [capacity](capacity.md) |
| [one-way-to-ask](one-way-to-ask.md) | three protocols for asking another node became one |
| [metadata-feed](metadata-feed.md) | a node's cost follows what it hosts |
| [scale](scale.md) | what broke first at each size; partly overturned by [packets](packets.md) |
| [declare-storms](declare-storms.md) | a question that was asked more often the slower its answer came; its "what still fails" is overturned by [overload](overload.md) |
| [placement-groups](placement-groups.md) | queues share their desired placement; why leaders still report each queue |
| [a-million-on-real-processes](a-million-on-real-processes.md) | what broke when a million queues were declared and drained; what limits both now |
| [a-million-queues](a-million-queues.md) | what a million records cost the metadata; why snapshots are packed, and were not cut into [parts](snapshots-in-parts.md) then; its sizes are overturned by [flat-catalog](flat-catalog.md) |
| [flat-catalog](flat-catalog.md) | records, bindings and the leader's rows without an object for each queue; why a shelf's report names its seats; what bounds imports and declares |
| earlier figures: [one machine](figures-one-machine.md), [backlogs](figures-backlogs.md), [many machines](figures-many-machines.md), [around the first release](figures-before-the-release.md) | what each earlier commit measured, with its failed runs |
| [separate machines](separate-machines.md) | the headline, a lost zone and a power cut on real machines, after the release |
| [twelve machines](twelve-machines.md) | the p99 at the target's load for a node on real machines, with a drain, a lost zone and a power cut |
| [real machines, for v0.7.0](real-machines-for-v0.7.0.md) | the whole target, its blackout, the headline beside a raw copy, and a zone that is replaced |
| [real machines, for v0.8.0](real-machines-for-v0.8.0.md) | where the time of a rack goes at full size, before and after the work on waits and tails |
| [the customer's scripts](the-customers-scripts.md) | all 522 against the candidate for v0.7.0, with a verdict on each that did not pass |
| [a mover that hung](migrate-hangs-after-an-interrupt.md) | `migrate --follow` once did not end after an interrupt; the search for its cause |
| [one pace for moves](one-pace-for-moves.md) | shelves and single queues share one rate, which follows the tail of the confirms; the tail of a drain; each missed row's roofline |
| [faults in mid-drain](faults-in-mid-drain.md) | which timers kept a cluster from converging, and how an old disk boards shelves without waking them |
| [a window for moves](a-window-for-moves.md) | why a rate of moves beat the clients' door, and why one window for the worst node failed at full size |
| [the metadata in a drain](the-metadata-in-a-drain.md) | its own copy in a quarter of the bytes; a plan in three entries; members packed off the loop; what a seat and a new leader still cost |
| [waits in a move](waits-in-a-move.md) | the round trips and timers between a plan and a leaver's last copy; what ends a rack's drain at full size |
| [the end of a drain](the-end-of-a-drain.md) | a trace at full size: the metadata's leader was the limit, and not the pace; shelves report less; the metadata's own move |
| [where the time goes](where-the-time-goes.md) | the main job at full size: its limit, its phases and its tail |
| [baseline](baseline.md) | the first whole version, and its figures |

| the way of a message | |
|---|---|
| [losses-verdicts](losses-verdicts.md) | what became of each loss and wrong answer of v0.5.0 |
| [what-no-broker-can-do](what-no-broker-can-do.md) | an independent attempt to refute those that were called impossible; several were only choices |
| [leads-that-were-no-losses](leads-that-were-no-losses.md) | a purge that passes a publish, and a device that returns through a cut-off node |
| [serving-one-old-version](serving-one-old-version.md) | older disks open and finalize, but serve nobody first |
| [one-loop](one-loop.md) | batching by turns, Raft without ticks, snapshots that are pulled; the last is overturned by [filling](../docs/internals/filling.md) |
| [crowds-of-consumers](crowds-of-consumers.md) | consumers take turns in a tree, and three ways in which a turn did not end |
| [bodies-by-reference](bodies-by-reference.md) | fewer copies of a body, why a stalled link copies after all, and a heap that follows the memory limit |
| [sessions](sessions.md) | why an election or a move is invisible to clients; its 1.25 s is overturned by [overload](overload.md) |
| [delayed-acks](delayed-acks.md) | one entry a message, against eager acks and commit notices |
| [timeouts-in-the-gateway](timeouts-in-the-gateway.md) | a channel times out its own deliveries; what a cluster of two releases still needs |
| [one-resolver](one-resolver.md) | one resumable walk through the exchanges, for publishes, commits and dead letters |
| [parts-of-queue-and-channel](parts-of-queue-and-channel.md) | how the two largest types were split and checked, and why the leader reads a message's ID and key |
| [subscribers-lease](subscribers-lease.md) | a subscriber's temporary queue ends with its node's lease, unless a consumer elsewhere renews it |
| [acks-behind-publishes](acks-behind-publishes.md) | an ack waits until the publishes before it are saved; lending prefetch to hide that wait |
| [acks-pass-waiting-publishes](acks-pass-waiting-publishes.md) | why large publishes starved consumers |
| [promises-that-conflict](promises-that-conflict.md) | acks in a short cut or on a blocked connection, a dead subscriber's queue, and late expiry: which promise yields, and whether it must or we chose so |
| [routing](routing.md), [routing-leases](routing-leases.md) | routing on knowledge that may be stale |
| [leases-across-leaders](leases-across-leaders.md) | a new leader takes the leases over; overturns the wait after a change of leader in [routing-leases](routing-leases.md) |
| [import-hold](import-hold.md) | one hold on a vhost in place of an import's interim policies; overturns the fixes of most `bug-import-*` entries |
| [hash-exchange](hash-exchange.md) | which hash the exchange `x-consistent-hash` uses, and why not RabbitMQ's |
| [queue-types](queue-types.md) | what a queue without a type is; a vhost's defaults; two delivery counts; yielding without new state |
| [priorities-and-delays](priorities-and-delays.md) | how ten million delayed messages wait on disk without being sorted |
| [relays](relays.md) | going around a broken link; overturns "a one-way link looks like a failure", and the 15 s of `/readyz` in [cut-off-nodes](cut-off-nodes.md) |
| [overload](overload.md) | a detector that follows the round trips, and a throttle; overturns the fixed 1.25 s, and "what still fails" in [declare-storms](declare-storms.md) |
| [the-door](the-door.md) | under overload a node sends on what is answered in 50 ms, and quiet clients go first; what it missed |
| [trunks](trunks.md) | what the writes between machines carry; one link for each pair of machines, and what it gains and costs |
| [busy-queues-at-a-distance](busy-queues-at-a-distance.md) | each window on the way of a busy queue, and the one that bound |
| [the-door-at-a-distance](the-door-at-a-distance.md) | why the busiest queues fell behind at a round trip of 27 ms; nodes that outbid each other |
| [busy-queues-on-a-crowded-network](busy-queues-on-a-crowded-network.md) | why no wider window would have helped at full size; BBR, and a door that gave up its baseline too soon |
| [packets](packets.md) | where the CPU goes on separate machines, and frames kept apart; overturns "never waits for more" in [scale](scale.md) |
| [fewer-packets](fewer-packets.md) | one connection for both directions, few sets of nodes, and leaders near publishers; why half the CPU is out of reach |
| [one-way-cuts](one-way-cuts.md) | what a blocked peer port did to a shared connection, and why each direction has its own again |
| [sick-links](sick-links.md) | a node judges its own network link, and its followers do not wait for it to hand over |
| [one-verdict-on-health](one-verdict-on-health.md) | lost time, compared with peers; why a leader hands over and does not commit without its disk; who lets clients go |
| [fuller-convoys](fuller-convoys.md) | drains a quarter quicker, on a branch, and what still limits them |
| [quicker-detector](quicker-detector.md) | a sooner verdict gives false ones on starved cores, and a later one slows failover |
| [thousand-nodes-down](thousand-nodes-down.md) | one back-off, and why 1,000 nodes stayed down after their clients had left; overturns the heartbeats in [overload](overload.md) |
| [load-scenes](load-scenes.md) | runs with large backlogs, overload and ordinary events; the search for a stall of deliveries |
| [cut-off-nodes](cut-off-nodes.md) | when a node should let its clients go; partly overturned by [relays](relays.md) |
| [gateway](gateway.md), [transport](transport.md) | what a connection and a frame cost; the one budget is overturned by [limits](limits.md) |
| [limits](limits.md) | one kind of account for all that a client can cost; overturns "back-pressure is one number" in [gateway](gateway.md); partly overturned by [hostile-check](hostile-check.md) and [logins](logins.md) |
| [cpu](cpu.md) | waking threads, and fresh memory |
| [saturated-cpu](saturated-cpu.md) | a quota of entries that gained nothing, and what limits each target for rate and CPU |
| [beside-rabbitmq-4-2](beside-rabbitmq-4-2.md) | rates at three windows, and a drain, beside RabbitMQ 4.2.5 |
| [beside-rabbitmq](beside-rabbitmq.md) | a hung disk and idle memory beside RabbitMQ 4.2.5, and the attempts to time its drain |
| [bounded-turns](bounded-turns.md) | a burst to thousands of queues waits at its gateway |
| [cost-of-a-message](cost-of-a-message.md) | short chores, paced rounds and lent buffers; why a single message still costs five times its floor; adds to [one-thread](one-thread.md) and [bounded-turns](bounded-turns.md) |
| [tail-of-a-message](tail-of-a-message.md) | Boarding by a queue's rhythm, early collections, a broadcast's debt, transactions' questions, and every target of a message with its roofline; overturns "boarding is the cause of the p99" |
| [one-thread](one-thread.md) | clients, timers and syncs without Go's scheduler, and what is left of a quiet message's cost |
| [polling](polling.md) | one thread reads all the peers, in rounds; its idle cost is overturned by [idle-and-saturated](idle-and-saturated.md) |
| [dormant-copies](dormant-copies.md) | where an idle copy's bytes go; sleeping that changes no frame; who is elected first; the design of flat records and bulk steps |
| [cheap-moves](cheap-moves.md) | a fast path beside the Raft library; convoys of moves; news of a dead node at a pace; what still limits a move |
| [shelves](shelves.md) | one Raft replica stands for up to 512 idle queues |
| [sleeping-queues](sleeping-queues.md) | queues sleep with their consumers and timers: one message for a shelf and a gateway, and one clock for a shelf |
| [lean-sessions](lean-sessions.md) | the bytes of an idle session, the garbage of a message, turns in parts, and what a wide broadcast costs |
| [convoys](convoys.md) | idle queues take the steps of a move in bulk; why a copy is a flat record only while it moves |
| [after-a-blackout](after-a-blackout.md) | from the start of all nodes until queues in use confirm as usual: the phases, and what each change gained |
| [lazy-starts](lazy-starts.md) | after a restart, copies start when they are needed; where a blackout spends its time |
| [births](births.md) | new queues are born as seats; what bounds the import, the declares and the blackout of a million |
| [crowds-at-the-metadata](crowds-at-the-metadata.md) | repeats and lists that fed on themselves |
| [a-window-for-reports](a-window-for-reports.md) | what really stalled the metadata after a large blackout |
| [shelves-model](shelves-model.md) | the rules of shelves in the exhaustive model; three gaps in the first five |
| [seats-in-tools](seats-in-tools.md) | what backups, `inspect` and the other tools got wrong about queues on shelves |
| [idle-and-saturated](idle-and-saturated.md) | an idle node's cost was wake-ups and not scans; entries that grow while the loop lags |
| [idle-wake-ups](idle-wake-ups.md) | chores that wake together, a cheaper scrub, and heartbeats that answer each other |
| [a-rack-with-many-backlogs](a-rack-with-many-backlogs.md) | why the rate of bytes stayed at its floor, and what one shared disk allows |

| disks | |
|---|---|
| [loading-the-log](loading-the-log.md) | reads of the log leave the loop, under a Raft library whose storage cannot wait |
| [faults-of-the-machine](faults-of-the-machine.md) | a hung system disk, a late name server and a quota |
| [backup](backup.md) | a backup stores what a new copy would get, and pins nothing; how dead letters could slip between two queues |
| [restore](restore.md) | a restore is a source of dead letters, so its progress is in the queue; what it declines to overwrite |
| [shared-log](shared-log.md), [log-or-pebble](log-or-pebble.md) | one log for all groups, against Pebble; backlogs have since left it for [cold-files](cold-files.md) |
| [sharing-a-disk](sharing-a-disk.md) | how bulk writes, reads and freeing can share a disk with the log: slices win, and direct I/O and reused files add nothing |
| [one-rate-for-bytes](one-rate-for-bytes.md) | a drain's bytes are paced for the whole cluster, and not at all when it is idle |
| [bytes-off-the-confirm-path](bytes-off-the-confirm-path.md) | blocks travel as they lie, from the leaver, and neither end of a transfer leads; the raw copy gets a fair twin |
| [pace-of-backlogs](pace-of-backlogs.md) | bulk work yields its core, and the rate rises from its floor; what bounds a backlog's move |
| [half-dead-table](half-dead-table.md) | the four targets for a half-dead machine, with faults drawn at random; what is missed, and why |
| [a-hung-target](a-hung-target.md) | a target is given up when it is mute and others answer; a leader that blames a target hands over |
| [what-the-system-knows](what-the-system-knows.md) | quotas and stops are asked of the system; shared stalls, hung loads, and drains beside slow disks |
| [small-backlogs](small-backlogs.md) | seats keep their own cold files, and a queue at rest spills sooner |
| [sync-spacing](sync-spacing.md) | syncing less often, to confirm sooner |
| [crash-recovery](crash-recovery.md) | telling a tear from corruption; setting the whole disk aside is overturned by [repair-by-the-record](repair-by-the-record.md) |
| [rejoining](rejoining.md) | evidence instead of a timer, and the outage that each design costs; its four levels of trust, its history of runs and its trust in a replaced disk are overturned by [the present rules](../docs/internals/rejoin.md) |
| [old-disks](old-disks.md) | telling an old disk from a crash; its wait, its loans and its setting aside are overturned by [rejoining](rejoining.md) |
| [repair-by-the-record](repair-by-the-record.md) | damage costs only what it hits; overturns setting the whole disk aside in [crash-recovery](crash-recovery.md); its own fetcher and its staged bodies are overturned by [filling](../docs/internals/filling.md), and what it calls a hole is now a lost batch |
| [repaired-too-soon](repaired-too-soon.md) | when a damaged disk counts as repaired, and two ways in which a copy without its bodies helped to commit |
| [random-drains](random-drains.md) | auditing that every owed body is on a majority; drains that keep their backlogs; what the two found |
| [wrecked-queues](wrecked-queues.md) | giving up unreadable messages in the queue's own log, instead of exporting and deleting the queue |
| [played-runbooks](played-runbooks.md) | tests run each runbook's own text under load, and what that found |
| [earmarks](earmarks.md) | the planner keeps the room that a drain still needs, where no leader can |
| [grants](grants.md) | dead letters spend a vhost's room only from grants, and why publishes do not |
| [room-ledger](room-ledger.md) | one ledger of a machine's disk: reservations for drains, floors for vhosts, and room for a worker's results |
| [full-disks](full-disks.md) | spare files, retried writes and slow disks; overturns "a failed sync stops the node" |
| [tiny-disks](tiny-disks.md) | what the log may accept, withdrawing entries that no majority has room for, and bursts on a crowded disk |
| [recovery](recovery.md) | going on from a minority; its order by the clock is overturned by [era-order](era-order.md) |
| [dead-letters](dead-letters.md) | dead letters that arrive once; overturns the documented limit that they may come twice |
| [atomic-commits](atomic-commits.md) | a transaction whose acks and messages take effect together |
| [expected-results](expected-results.md) | how a queue knows whether a commit's messages can still arrive |
| [deduplication](deduplication.md) | where a queue reads and keeps the IDs of its messages |
| [delayed-retry](delayed-retry.md) | where a failed message waits, and whom a crash is charged to |
| [order-by-key](order-by-key.md) | one message of a key at a time, and how other keys get past a backlog |
| [letter-cursors](letter-cursors.md) | a cursor for each target of dead letters; overturns the one round that all targets shared |
| [queue-time](queue-time.md) | a clock for TTLs that nobody can set |
| [expiry-needs-proof](expiry-needs-proof.md) | a queue expires only on time for which some leader vouches |
| [awake-queues-pay](awake-queues-pay.md) | an account for the queues that are awake, and broadcasts that wait for it |
| [patterns-take-arguments](patterns-take-arguments.md) | a topic permission is compiled once for all devices |

| mending kinds of bug, after v0.4.0 | |
|---|---|
| [verdicts](verdicts.md) | what became of each bug, weakened promise, eased test and lead that v0.4.0 admitted |
| [cost-of-the-fixes](cost-of-the-fixes.md) | rates and a drain, beside v0.4.0 |
| [who-answers-for-a-key](who-answers-for-a-key.md) | topic permissions on dead letters |
| [stock-machines](stock-machines.md) | storms with drifting clocks and the default flags |
| [loans](loans.md) | room for retries on full disks, and at a vhost's limit |
| [closed-queues](closed-queues.md) | a queue's name goes when it ends, and its log when it owes nothing; overturns lingering, abandoned queues, last fences and the keeping of failed commits |
| [a-message-needs-a-reason-to-go](a-message-needs-a-reason-to-go.md) | a failure drops only a subscriber's copy of a broadcast; overturns the mark that kept a message, the second copy of a publish in doubt, and the drop of letters at a delete |
| [a-result-in-exchange-for-its-job](a-result-in-exchange-for-its-job.md) | an ack of AMQP 1.0 that overtakes a refusal has one message stored for it |
| [a-delivery-limit-never-drops](a-delivery-limit-never-drops.md) | a message past its limit goes to its route or to the quarantine; overturns the guessing about whose requeue it was |
| [a-written-outcome-counts-as-told](a-written-outcome-counts-as-told.md) | which acks a refusal undoes over AMQP 1.0, and why only those of Qpid JMS; overturns withheld rejections and the quarantine of late acks |
| [jobs-that-come-again](jobs-that-come-again.md) | every commit waits for its acks; three leads about repeats, and which were harmless |
| [messages-that-lose-their-route](messages-that-lose-their-route.md) | a mandatory delayed message, and a TTL that outlasts its policy, go to the quarantine |
| [blame](blame.md) | one function decides which deliveries are charged an attempt |
| [commits-fail-closed](commits-fail-closed.md) | `tx.commit-ok` comes only from the source's answer; overturns the shortcut in [expected-results](expected-results.md) |
| [identities](identities.md) | IDs, keys and hashes come from original values |
| [consuming-at-a-limit](consuming-at-a-limit.md) | how a session of AMQP 1.0 consumes while its publishes are held |
| [drop-head-by-age](drop-head-by-age.md) | finding the oldest message among keys and pauses |
| [memory-of-waiting-messages](memory-of-waiting-messages.md) | an account for returned messages and busy keys |
| [answering-a-policy](answering-a-policy.md) | a policy is answered by the rule of a bind |
| [fencing-commands](fencing-commands.md) | an abandoned command undoes no later one |
| [abandoned-requests](abandoned-requests.md) | a request that asks for an answer is carried out only if its socket shows no hang-up; overturns the dating of requests in [fencing-commands](fencing-commands.md) |
| [exchange-outlives-its-queue](exchange-outlives-its-queue.md) | when an auto-delete exchange stays after its last queue, and why that is left |
| [replicating-non-durable-queues](replicating-non-durable-queues.md) | three copies in place of a timeout; overturns [subscribers-lease](subscribers-lease.md) |
| [standstills](standstills.md) | a node's own pause is no measure of its network |
| [blackouts-beside-a-dead-node](blackouts-beside-a-dead-node.md) | two cures in the model, and why neither was built |
| [restore-under-a-hold](restore-under-a-hold.md) | restored queues stand still, and each run has one record |
| [restores-in-parts](restores-in-parts.md) | the command runs a large import; why a restore may pass the bounds of the catalog |
| [moving-what-devices-store](moving-what-devices-store.md) | retained messages that change at both brokers; why RabbitMQ's sessions are left out |
| [backup-as-a-cut](backup-as-a-cut.md) | a backup has each job or its result |
| [backup-store](backup-store.md) | deleting only on positive evidence |
| [tools-mark-what-they-bring](tools-mark-what-they-bring.md) | the quarantine gets what a tool has brought and a queue would drop, so the tools predict nothing; envelopes; `--only` |
| [migrate-does-no-harm](migrate-does-no-harm.md) | a mover that costs neither broker a message |
| [putting-messages-back](putting-messages-back.md) | why a restore, the movers and `move-back` have three paths, and what those share |
| [reading-users-files](reading-users-files.md) | one reader of text, and parsers that skip nothing |

| checking, and people | |
|---|---|
| [bugs](bugs.md) | each bug, and what found it |
| [checking](checking.md) | why the lab is as it is, and the first round's fault runs, soaks and black-box checks, with every failure; its clean bill is overturned by [shields](shields.md) |
| [simulator](simulator.md) | whole clusters from a seed, and what millions of seeds found; its limits on old disks are overturned by [rejoining](rejoining.md) |
| [repeated-runs](repeated-runs.md) | the tests on real time, run again and again on a busy machine, and the cause of each failure |
| [model](model.md) | an exhaustive model of what we add to Raft, and the faults that it found |
| [last-seeds](last-seeds.md) | every batch of seeds since recovery was rewritten, and the cause of each failure |
| [eight-stalls](eight-stalls.md) | eight seeds that never came to rest, and their seven causes |
| [file-names](file-names.md) | a sync counts only if its file still has its name, and what that check costs |
| [delivery-leases](delivery-leases.md) | why an unflagged delivery is always the first, and three answers that a dead session made wrong |
| [era-order](era-order.md) | two recoveries are ordered by the metadata, not by the clock; overturns that part of [recovery](recovery.md) |
| [names](names.md) | a removed name stays removed, and a stray cannot take one |
| [level-soak](level-soak.md) | what grew in the soaks, and what grows for good |
| [limits-audit](limits-audit.md) | every limit that the documents state, and whether it is fixed, plain AMQP, impossible to fix, a known issue or a bug |
| [shields](shields.md) | every place where a check steered around a fault, and what became of it |
| [black-box-check](black-box-check.md) | the independent check of rejoining; overturns the clean bill of [checking](checking.md#the-black-box), whose scenes had shields; the rules that it checked have been replaced by [the present rules](../docs/internals/rejoin.md) |
| [hostile-check](hostile-check.md) | the second attack on the limits; overturns their list being complete, and the bound on policies, in [limits](limits.md) |
| [logins](logins.md) | wrong passwords are made cheap and not rationed; hints between nodes; the PROXY protocol; a listener that hides its key. Overturns the rationing of origins in [limits](limits.md) |
| [logins-after-a-move](logins-after-a-move.md) | why each node hashes each password itself, and what that costs after a drain or a blackout; vouchers, which we built and took back |
| [half-a-million-users](half-a-million-users.md) | every machine keeps all users, once, in an immutable tree that deltas feed; why not only those that it needs |
| [rounds-in-bytes](rounds-in-bytes.md) | why a vhost's deletion and deaf consumers took a small node to its memory limit |
| [held-for-clients](held-for-clients.md) | streamed lists, consumers that do not read, and spare turns; mends three of the things that [hostile-check](hostile-check.md) left |
| [large-messages](large-messages.md) | what 128 MiB costs, how large bodies are sent ahead, and the size of a transaction |
| [policies](policies.md) | matching off the loop, and lookahead without backtracking; overturns the bounds on policies in [hostile-check](hostile-check.md) |
| [ordinary-applications](ordinary-applications.md) | each limit beside RabbitMQ, what a refusal now does, and the quarantine; overturns the bound of 1,000 copies in [limits](limits.md) |
| [race-detector](race-detector.md) | why CI crashed and was slow under the race detector, and a leak in the gateway that it found |
| [ci-lanes](ci-lanes.md) | tests split into jobs with cores and a network of their own, and where the time goes |
| [upgrades](upgrades.md) | one active version, pins, and where a queue takes its rules from |
| [slow-routes-and-stuck-drains](slow-routes-and-stuck-drains.md) | what five failing seeds were: relays, room for a drain, and two disks of one machine as voters |
| [test-changes](test-changes.md), [test-verdicts](test-verdicts.md), [test-changes-imports](test-changes-imports.md) | every change to a fault test, judged by someone else |
| [compatibility](compatibility.md) | what real clients found |
| [differential-test](differential-test.md) | seeded scripts on Drover and RabbitMQ 4.2.5, and what they found |
| [refusals-that-stopped-applications](refusals-that-stopped-applications.md) | deletes with both conditions, a consumer's timeout, group sizes, and three types of exchange |
| [everyday-requests](everyday-requests.md) | RPC, reads and prefetch beside RabbitMQ; overturns "a global prefetch applies to each consumer" and reply queues |
| [amqp-1-0](amqp-1-0.md) | a second protocol in the same gateway; link credit as a loan of prefetch |
| [amqp-1-0-clients](amqp-1-0-clients.md) | six clients through faults; two libraries whose own reconnection fails |
| [amqp-1-0-messages](amqp-1-0-messages.md) | one stored form for both protocols; a hidden header that is checked at delivery |
| [single-sign-on](single-sign-on.md) | a connection holds its token; names that cannot be taken for local users; one paced fetch of keys that all logins share |
| [clients-own-suites](clients-own-suites.md) | logins without a password; what other clients' tests found; a non-durable queue on a dead node |
| [migrate-cut-over](migrate-cut-over.md) | the last run of `migrate` over 12,000 empty classic queues, from 100 s to 10; why a quorum queue still costs a wait |
| [age-of-the-oldest-message](age-of-the-oldest-message.md) | marks of time that count their messages; why blocked keys are a lower bound |
| [keys-without-effect](keys-without-effect.md) | which keys of the API are refused and which are named; spellings of a binding; odd certificates in a bundle |
| [counts-of-acks](counts-of-acks.md) | what RabbitMQ's monitoring tools need; replicated counts that begin with the cluster version and wake no queue |
| [migrate](migrate.md) | moving in from a live RabbitMQ with no state of its own; what a cancelled consumer and a crashed classic queue do |
| [releases](releases.md) | reproducible files without a container engine; a version that needs no tag |
| [rolling-restarts](rolling-restarts.md) | `drover roll`, and two ways in which a stop skipped its handovers |
| [snapshots-in-parts](snapshots-in-parts.md) | large states are encoded, stored, sent and decoded in parts; why not in cold files |
| [six-pods](six-pods.md) | the size of the Kubernetes example, and when a pod may stop |
| [helm-chart](helm-chart.md) | how pods log in, scale and are probed |
| [counters](counters.md) | where messages went, who is loud and what a drain cost: counts that the proposer keeps in memory, and a record in the metadata |
| [operator-surface](operator-surface.md) | the commands, the API and the console |
| [daily-work](daily-work.md) | peeking, moving back and metrics for each queue; what a list of queues cost; the console at 100,000 queues |
| [mqtt](mqtt.md) | MQTT over queues and bindings; why client IDs, wills and retained messages are in the metadata; QoS 2 |
| [mqtt-orderly-end](mqtt-orderly-end.md) | why a successor yields to the holder of its client ID, and what a client that does not wait may still do |
| [mqtt-slow-subscribers](mqtt-slow-subscribers.md) | dropping messages with QoS 0 from a queue that also has some with QoS 1 |
| [the-manual](the-manual.md) | the pages for users, cut to a third: what moved to the internals, and what went |

## Bugs

Each bug has an entry in [a folder of its own](bugs/README.md).

## Targets that the first round missed

These figures are history: see [docs/performance.md](../docs/performance.md) for the current ones. Median (worst) of three runs at `b691ee7`, unless a row says otherwise.

| target | measured | why, and what to try |
|---|---|---|
| confirm p99 of 20 ms while a rack moves | at `9fb2dea`, 28 (37) ms, and 47 (47) with 6 GB of backlog. The best runs had 15 and 18, and `b95e436` had medians of 14 and 17; that difference is [not traced](figures-one-machine.md#moving-a-rack). Adding a rack: 19.6 (23), and 23 (30) at `b95e436` | The copies share one disk with all 48 logs. Steer the pace by the tail and not by the mean; write bodies with direct I/O. [pacing](pacing.md), [sync-spacing](sync-spacing.md) |
| 10 ms with nothing moving | 10.3 (11.8) ms at `9fb2dea` | That disk's rate of syncs: with the data in memory it was 4 ms. [sync-spacing](sync-spacing.md) |
| 20 ms at 60,000 a second | 46 (48) ms at `9fb2dea`. Earlier, deliveries fell 1 s behind | Brokers and lab take 27 of 32 cores; one short run on a faster machine had 12 ms. Not measured again since [one-thread](one-thread.md) |
| 20 ms where the leader lived, after a loss of nodes | 20.2 to 59 ms | It was 17 to 33 ms before the fault, on a machine that was short of CPU. The same remedies. |
| twice the steady p99, on 48 machines | 2.4, 1.8 and 2.6 times; 1.7 with slow disks | Not traced. Those machines' network takes more CPU than Drover does. The pace watches only commit latency, so it does not see a gateway's wait. [scale](scale.md) |
| 250,000 queues declared on 1,000 nodes (earlier commits) | refused once, with 2,048 declarers | The metadata leader flooded its own network with questions to founders. Reproduced and fixed on 48 processes, but not repeated on 1,000 nodes. [declare-storms](declare-storms.md) |
| a node's cost flat up to 1,000 nodes (earlier commits) | flat when idle, not under load | Clients at random nodes need a link to every leader. [scale](scale.md) |
