# Journal

One file for each decision, written when it was made: the problem, the options and their numbers, and the wrong guesses.
Figures in these files belong to the commit of their day. The current ones are in [docs/performance.md](../docs/performance.md).
The *first round* of work ended at `97d89e8`. Its entries use the names and paths of that time, and a row says what has been overturned since.
Recovery, the filling of copies and the pacing of moves were rewritten after `5234f1b`. Where an entry differs from [rejoin.md](../docs/internals/rejoin.md),
[filling.md](../docs/internals/filling.md) or [scheduler.md](../docs/internals/scheduler.md), those are right.

| the main job | |
|---|---|
| [where-we-stand](where-we-stand.md) | what to do next, what was seen, and which targets were missed |
| [figures-after-the-release](figures-after-the-release.md) | `049204c` in turn with `4debcfc`: moves are felt less, and memory under load is worse |
| [first-release](first-release.md) | the runs of CI, and the targets that were missed, at `4debcfc` |
| [unmerged](unmerged/README.md) | work that is built and not merged: cells, one deadline for a drain, and the order of elections |
| [scheduler](scheduler.md) | one scheduler, its two candidate signals, and what makes a move cheap |
| [headline-tail](headline-tail.md) | whose clients feel a drain, and why going slowly did not help them; overturns the pace of 15 s, and "what we would try next", in [scheduler](scheduler.md) |
| [holes](holes.md) | a new copy follows the log first, and why a filling copy counts only for what is committed |
| [answer-or-waiver](answer-or-waiver.md) | recovery with fewer inputs and states, and the events that now wait |
| [zones](zones.md) | zones above racks as one score, and what a zone and a rack select together |
| [losing-a-zone](losing-a-zone.md) | new machines end the hold on repair; what a lost zone and the distance between zones cost |
| [rebooting-beside-a-dead-node](rebooting-beside-a-dead-node.md) | which outages each design of rejoining rides out, and why an orderly stop names a witness |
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
| [a-million-queues](a-million-queues.md) | what a million records cost the metadata; why snapshots are packed and not cut into parts |
| earlier figures: [one machine](figures-one-machine.md), [backlogs](figures-backlogs.md), [many machines](figures-many-machines.md) | what each earlier commit measured, with its failed runs |
| [baseline](baseline.md) | the first whole version, and its figures |

| the way of a message | |
|---|---|
| [one-loop](one-loop.md) | batching by turns, Raft without ticks, snapshots that are pulled; the last is overturned by [filling](../docs/internals/filling.md) |
| [bodies-by-reference](bodies-by-reference.md) | fewer copies of a body, why a stalled link copies after all, and a heap that follows the memory limit |
| [sessions](sessions.md) | why an election or a move is invisible to clients; its 1.25 s is overturned by [overload](overload.md) |
| [delayed-acks](delayed-acks.md) | one entry a message, against eager acks and commit notices |
| [timeouts-in-the-gateway](timeouts-in-the-gateway.md) | a channel times out its own deliveries; what a cluster of two releases still needs |
| [one-resolver](one-resolver.md) | one resumable walk through the exchanges, for publishes, commits and dead letters |
| [subscribers-lease](subscribers-lease.md) | a subscriber's temporary queue ends with its node's lease, unless a consumer elsewhere renews it |
| [acks-behind-publishes](acks-behind-publishes.md) | an ack waits until the publishes before it are saved; lending prefetch to hide that wait |
| [promises-that-conflict](promises-that-conflict.md) | acks in a short cut or on a blocked connection, a dead subscriber's queue, and late expiry: which promise yields, and whether it must or we chose so |
| [routing](routing.md), [routing-leases](routing-leases.md) | routing on knowledge that may be stale |
| [leases-across-leaders](leases-across-leaders.md) | a new leader takes the leases over; overturns the wait after a change of leader in [routing-leases](routing-leases.md) |
| [import-hold](import-hold.md) | one hold on a vhost in place of an import's interim policies; overturns the fixes of most `bug-import-*` entries |
| [hash-exchange](hash-exchange.md) | which hash the exchange `x-consistent-hash` uses, and why not RabbitMQ's |
| [queue-types](queue-types.md) | what a queue without a type is; a vhost's defaults; two delivery counts; yielding without new state |
| [priorities-and-delays](priorities-and-delays.md) | how ten million delayed messages wait on disk without being sorted |
| [relays](relays.md) | going around a broken link; overturns "a one-way link looks like a failure", and the 15 s of `/readyz` in [cut-off-nodes](cut-off-nodes.md) |
| [overload](overload.md) | a detector that follows the round trips, and a throttle; overturns the fixed 1.25 s, and "what still fails" in [declare-storms](declare-storms.md) |
| [packets](packets.md) | where the CPU goes on separate machines, and frames kept apart; overturns "never waits for more" in [scale](scale.md) |
| [fewer-packets](fewer-packets.md) | one connection for both directions, few sets of nodes, and leaders near publishers; why half the CPU is out of reach |
| [one-way-cuts](one-way-cuts.md) | what a blocked peer port did to a shared connection, and why each direction has its own again |
| [sick-links](sick-links.md) | a node judges its own network link, and its followers do not wait for it to hand over |
| [thousand-nodes-down](thousand-nodes-down.md) | one back-off, and why 1,000 nodes stayed down after their clients had left; overturns the heartbeats in [overload](overload.md) |
| [load-scenes](load-scenes.md) | runs with large backlogs, overload and ordinary events; the search for a stall of deliveries |
| [cut-off-nodes](cut-off-nodes.md) | when a node should let its clients go; partly overturned by [relays](relays.md) |
| [gateway](gateway.md), [transport](transport.md) | what a connection and a frame cost; the one budget is overturned by [limits](limits.md) |
| [limits](limits.md) | one kind of account for all that a client can cost; overturns "back-pressure is one number" in [gateway](gateway.md); partly overturned by [hostile-check](hostile-check.md) and [logins](logins.md) |
| [cpu](cpu.md) | waking threads, and fresh memory |
| [bounded-turns](bounded-turns.md) | a burst to thousands of queues waits at its gateway |
| [one-thread](one-thread.md) | clients, timers and syncs without Go's scheduler, and what is left of a quiet message's cost |
| [polling](polling.md) | one thread reads all the peers, in rounds; its idle cost is overturned by [idle-and-saturated](idle-and-saturated.md) |
| [dormant-copies](dormant-copies.md) | where an idle copy's bytes go; sleeping that changes no frame; who is elected first; the design of flat records and bulk steps |
| [cheap-moves](cheap-moves.md) | a fast path beside the Raft library; convoys of moves; news of a dead node at a pace; what still limits a move |
| [idle-and-saturated](idle-and-saturated.md) | an idle node's cost was wake-ups and not scans; entries that grow while the loop lags |

| disks | |
|---|---|
| [shared-log](shared-log.md), [log-or-pebble](log-or-pebble.md) | one log for all groups, against Pebble; backlogs have since left it for [cold-files](cold-files.md) |
| [sync-spacing](sync-spacing.md) | syncing less often, to confirm sooner |
| [crash-recovery](crash-recovery.md) | telling a tear from corruption; setting the whole disk aside is overturned by [repair-by-the-record](repair-by-the-record.md) |
| [rejoining](rejoining.md) | evidence instead of a timer, and the outage that each design costs; its four levels of trust, its history of runs and its trust in a replaced disk are overturned by [the present rules](../docs/internals/rejoin.md) |
| [old-disks](old-disks.md) | telling an old disk from a crash; its wait, its loans and its setting aside are overturned by [rejoining](rejoining.md) |
| [repair-by-the-record](repair-by-the-record.md) | damage costs only what it hits; overturns setting the whole disk aside in [crash-recovery](crash-recovery.md); its own fetcher and its staged bodies are overturned by [filling](../docs/internals/filling.md), and what it calls a hole is now a lost batch |
| [repaired-too-soon](repaired-too-soon.md) | when a damaged disk counts as repaired, and two ways in which a copy without its bodies helped to commit |
| [random-drains](random-drains.md) | auditing that every owed body is on a majority; drains that keep their backlogs; what the two found |
| [wrecked-queues](wrecked-queues.md) | giving up unreadable messages in the queue's own log, instead of exporting and deleting the queue |
| [played-runbooks](played-runbooks.md) | tests run each runbook's own text under load, and what that found |
| [room-ledger](room-ledger.md) | one ledger of a machine's disk: reservations for drains, floors for vhosts, and room for a worker's results |
| [full-disks](full-disks.md) | spare files, retried writes and slow disks; overturns "a failed sync stops the node" |
| [tiny-disks](tiny-disks.md) | what the log may accept, withdrawing entries that no majority has room for, and bursts on a crowded disk |
| [recovery](recovery.md) | going on from a minority; its order by the clock is overturned by [era-order](era-order.md) |
| [dead-letters](dead-letters.md) | dead letters that arrive once; overturns the documented limit that they may come twice |
| [letter-cursors](letter-cursors.md) | a cursor for each target of dead letters; overturns the one round that all targets shared |
| [queue-time](queue-time.md) | a clock for TTLs that nobody can set |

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
| [clients-own-suites](clients-own-suites.md) | logins without a password; what other clients' tests found; a non-durable queue on a dead node |
| [migrate-cut-over](migrate-cut-over.md) | why the last run of `migrate` takes 30 s for 12,000 empty queues, where it took 100 |
| [migrate](migrate.md) | moving in from a live RabbitMQ with no state of its own; what a cancelled consumer and a crashed classic queue do |
| [releases](releases.md) | reproducible files without a container engine; a version that needs no tag |
| [rolling-restarts](rolling-restarts.md) | `drover roll`, and two ways in which a stop skipped its handovers |
| [six-pods](six-pods.md) | the size of the Kubernetes example, and when a pod may stop |
| [operator-surface](operator-surface.md) | the commands, the API and the console |
| [daily-work](daily-work.md) | peeking, moving back and metrics for each queue; what a list of queues cost; the console at 100,000 queues |

## Bugs

One file for each: how it showed, its cause, its fix, its test and what the fix cost. Those of earlier rounds are in [bugs](bugs.md), and the runs that check the promises in [promise-checks](promise-checks.md).

| open | |
|---|---|
| [drain-outgrows-unreserved-room](bug-drain-outgrows-unreserved-room.md) | An accepted drain can still run out of room, if a queue grows while room is being made for it, or amid faults |
| [blackout-waits-for-a-dead-learner](bug-blackout-waits-for-a-dead-learner.md) | After a blackout, a queue that was in the middle of a move waits for a learner that had died before |
| [one-target-holds-up-its-source](bug-one-target-holds-up-its-source.md) | While one target of a delayed exchange, or of a queue's dead letters, is down, its other targets get nothing either |
| [plan-places-a-copy-that-does-not-fit](bug-plan-places-a-copy-that-does-not-fit.md) | A plan places a copy where it does not fit, and status does not say that room is missing |
| [retries-stall-a-full-vhost](bug-retries-stall-a-full-vhost.md) | In a vhost at its `max-stored-bytes`, a retry loop that had no room kept for it stops until the limit is raised |

| fixed | |
|---|---|
| [endless-methods-escape-a-timeout](bug-endless-methods-escape-a-timeout.md) | A client that sent methods without end escaped its consumer timeout |
| [dead-requester-stalls-its-responder](bug-dead-requester-stalls-its-responder.md) | A reply to a queue on a dead node held up the responder's later acks for a minute |
| [dead-subscriber-stops-a-broadcast](bug-dead-subscriber-stops-a-broadcast.md) | A dead subscriber's auto-delete queue stopped every publisher of its exchange for a minute |
| [backup-of-the-first-node-lacks-messages](bug-backup-of-the-first-node-lacks-messages.md) | A queue that was restored from "the backup of any node" lacked confirmed messages, and nothing said so |
| [console-overwrites-settings](bug-console-overwrites-settings.md) | The console replaced users, permissions and policies without a word |
| [console-changes-messages](bug-console-changes-messages.md) | The console rounded numbers and dropped properties, and moving dead letters back flagged other messages |
| [console-shows-what-is-not-so](bug-console-shows-what-is-not-so.md) | The console stayed green on a frozen node, and drew lines across time that was not sampled |
| [close-ok-drops-the-rest](bug-close-ok-drops-the-rest.md) | A close was answered with a clean close-ok after 10 s, and what still waited was dropped |
| [auto-delete-queue-goes-too-soon](bug-auto-delete-queue-goes-too-soon.md) | A non-durable auto-delete queue was deleted after 20 s, before its node had been given up |
| [close-charges-the-unwritten](bug-close-charges-the-unwritten.md) | A close or a consumer timeout counted an attempt for messages that were never written, and so could drop them |
| [declares-use-up-one-full-disk](bug-declares-use-up-one-full-disk.md) | Declares can use up the last room of a single full node, and the metadata then cannot spare another voter |
| [restart-forgets-loans](bug-restart-forgets-loans.md) | After a restart on full disks, vhosts that hoard borrow again, and leave the others less room |
| [one-vhost-fills-the-disks](bug-one-vhost-fills-the-disks.md) | The letters of a vhost without `max-stored-bytes` can take the last room on full disks, and so stop the publishers of every other vhost |
| [workers-cannot-empty-what-is-full](bug-workers-cannot-empty-what-is-full.md) | A worker's acks wait for its results, and those wait for the room that the acks would free |
| [drain-runs-out-of-room](bug-drain-runs-out-of-room.md) | A drain that was accepted does not end if its queues outgrow the room that it was to use |
| [close-ok-while-publishes-wait](bug-close-ok-while-publishes-wait.md) | A close got a clean close-ok while its publishes waited for a queue without a majority, and they were then dropped |
| [dead-disk-blocks-a-removal](bug-dead-disk-blocks-a-removal.md) | After a recovery or a waiver, a node whose disk had once been replaced could never be removed |
| [delete-drops-expired-letters](bug-delete-drops-expired-letters.md) | A delete, an auto-delete or a purge dropped messages whose TTL had already ended |
| [plan-places-a-copy-that-does-not-fit](bug-plan-places-a-copy-that-does-not-fit.md) | A plan places a copy where it does not fit, and status does not say that room is missing |
| [drain-believes-another-cluster](bug-drain-believes-another-cluster.md) | `drover drain` said "Drained" of a node when another cluster had taken over the address that it asked |
| [drain-takes-a-redeclared-exchange](bug-drain-takes-a-redeclared-exchange.md) | In a drain, an auto-delete queue took along the auto-delete exchange that its client had just declared again |
| [drained-node-accepts-tcp](bug-drained-node-accepts-tcp.md) | A drained node accepted TCP connections, and hung up on each |
| [drill-ends-the-true-cluster](bug-drill-ends-the-true-cluster.md) | One node from a restore drill made every voter of the true cluster set its files aside |
| [due-message-refused-for-good](bug-due-message-refused-for-good.md) | A delayed message was refused again and again by a full queue, and held up its exchange |
| [empty-variable-grants-everything](bug-empty-variable-grants-everything.md) | `DROVER_WRITE="" drover permission set` granted every right to write |
| [exclusive-refused-after-a-kill](bug-exclusive-refused-after-a-kill.md) | A client that reconnected within half a second of its node's death was refused its own exclusive queue |
| [export-mangles-a-binary-key](bug-export-mangles-a-binary-key.md) | An export changed a routing key that was not UTF-8, so the restored cluster dropped messages with that key |
| [failed-start-panics](bug-failed-start-panics.md) | A start that failed on a read error ended in a panic |
| [first-binding-opens-an-old-exchange](bug-first-binding-opens-an-old-exchange.md) | Another file opened an exchange that an import of the first release had left partly bound |
| [forgotten-route-drops-letters](bug-forgotten-route-drops-letters.md) | After a recovery of the metadata, dead letters were dropped before their exchange could be declared again |
| [handover-forgets-an-outage](bug-handover-forgets-an-outage.md) | A queue expired early, with its messages, if its first leader after an outage handed over at once |
| [health-ok-while-a-copy-fills](bug-health-ok-while-a-copy-fills.md) | Health was `ok`, and a copy's lag was 0, while it lacked its messages |
| [health-ok-while-no-node-is-open](bug-health-ok-while-no-node-is-open.md) | Health was `ok` while every node was in maintenance, and no client could connect |
| [hooks-stop-a-majority](bug-hooks-stop-a-majority.md) | Two of a queue's three nodes were both told that they may stop |
| [http-get-mangles-binary-headers](bug-http-get-mangles-binary-headers.md) | A get over HTTP destroyed the binary headers of messages that it acknowledged |
| [import-binds-before-it-raises-a-limit](bug-import-binds-before-it-raises-a-limit.md) | An import sent new messages to a full queue before it raised that queue's limit |
| [import-without-a-vhost-ends-the-nodes](bug-import-without-a-vhost-ends-the-nodes.md) | An import that did not fit, into a cluster without a vhost, ended the nodes at every start |
| [last-ack-overtaken](bug-last-ack-overtaken.md) | A client that reconnected elsewhere got a repeat of its last acked message after later ones |
| [lone-segment-costs-the-identity](bug-lone-segment-costs-the-identity.md) | On a disk that was low on room, a power cut and one damaged file could still cost a node its identity |
| [migrate-repeats-evict-beside-a-consumer](bug-migrate-repeats-evict-beside-a-consumer.md) | The repeats of `migrate` could push the oldest messages out of a queue that was at its `max-length-bytes`, and whose consumer was behind |
| [migrate-repeats-classic-queues](bug-migrate-repeats-classic-queues.md) | `migrate` moved some messages of classic queues twice, though nothing had failed |
| [migrate-lets-a-quorum-queue-expire](bug-migrate-lets-a-quorum-queue-expire.md) | Under `migrate --follow`, a quorum queue with `x-expires` expired at RabbitMQ 4 |
| [migrate-reorders-by-priority](bug-migrate-reorders-by-priority.md) | `migrate` changed messages' properties, and the order of a quorum queue's backlog |
| [migrate-blind-without-statistics](bug-migrate-blind-without-statistics.md) | With RabbitMQ's statistics off, `migrate` saw no policy, and let a quorum queue expire at the source |
| [migrate-deletes-what-it-moved](bug-migrate-deletes-what-it-moved.md) | `migrate` deleted a non-durable queue whose Drover node was stopped, with all that it had moved there |
| [migrate-follow-gives-up](bug-migrate-follow-gives-up.md) | One restart of a RabbitMQ node made `migrate --follow` give up that node's classic queues for good |
| [migrate-repeats-evict](bug-migrate-repeats-evict.md) | After an interruption, the repeats of `migrate` pushed the oldest messages out of a queue at its length limit |
| [migrate-misses-a-late-queue](bug-migrate-misses-a-late-queue.md) | `migrate` exited with 0 while a queue that was declared during the run held messages |
| [migrate-renewals-crowd-the-login](bug-migrate-renewals-crowd-the-login.md) | The connections that renewed expiring queues took all that the source's login had |
| [migrate-stopped-by-a-skipped-vhost](bug-migrate-stopped-by-a-skipped-vhost.md) | A skipped queue with an expiry, in a vhost that had no connection left, stopped the whole migration |
| [migrate-waits-in-its-turn](bug-migrate-waits-in-its-turn.md) | While the target was out, the source's quorum queues expired under the mover |
| [move-back-after-a-new-death](bug-move-back-after-a-new-death.md) | A new death forgot which deaths were undone, so `move-back` could go forward |
| [move-back-into-the-same-queue](bug-move-back-into-the-same-queue.md) | `move-back` moved letters into the queue that they were in |
| [move-back-wears-out-what-it-leaves](bug-move-back-wears-out-what-it-leaves.md) | `move-back` wore out the letters that it said it had left |
| [one-target-holds-up-its-source](bug-one-target-holds-up-its-source.md) | While one target of a delayed exchange, or of a queue's dead letters, is down, its other targets get nothing either |
| [pause-expires-a-queue](bug-pause-expires-a-queue.md) | A pause of its nodes made a queue expire early, with its messages |
| [reconnect-overtakes-a-hang-up](bug-reconnect-overtakes-a-hang-up.md) | A worker that reconnected within a millisecond of its hang-up could overtake its unacked messages |
| [short-lived-queue-leaves-its-exchange](bug-short-lived-queue-leaves-its-exchange.md) | With no fault, an auto-delete exchange could outlive a queue that had lasted only moments |
| [standstill-drops-letters](bug-standstill-drops-letters.md) | A disk or a node that stood still made a purge, a delete or a new policy drop dead letters |
| [idle-leader-misses-an-outage](bug-idle-leader-misses-an-outage.md) | On a slow network, an outage counted towards the expiry of an idle queue |
| [refused-commit-is-partly-sent](bug-refused-commit-is-partly-sent.md) | A commit that a limit of routing refused was carried out in part |
| [reply-addresses-fill-a-link](bug-reply-addresses-fill-a-link.md) | Direct reply addresses in `CC` let one user fill a link between nodes |
| [migrate-spends-the-last-attempt](bug-migrate-spends-the-last-attempt.md) | `migrate` dropped messages at the source when it gave them back under a low delivery limit |
| [import-bypasses-an-alternate](bug-import-bypasses-an-alternate.md) | An import confirmed and dropped messages that an alternate exchange kept both before and after it |
| [import-sheds-into-a-partly-bound-route](bug-import-sheds-into-a-partly-bound-route.md) | An import set a limit although some bindings of its dead-letter route had been refused |
| [import-sets-a-default-limit-alone](bug-import-sets-a-default-limit-alone.md) | An import could set a vhost's default delivery limit without the policy that keeps what it sheds |
| [traffic-hides-a-refused-letter](bug-traffic-hides-a-refused-letter.md) | A delete is refused if one dead letter is turned away while others keep leaving |
| [user-add-replaces-a-user](bug-user-add-replaces-a-user.md) | `drover user add` replaced a user's password and role without a word |
| [stopped-import-lifts-limits](bug-stopped-import-lifts-limits.md) | An import that stopped left queues without any limit while health was `ok`, and a second file opened its partly bound exchange |
| [import-opens-a-partly-bound-exchange](bug-import-opens-a-partly-bound-exchange.md) | An import let publishers reach an exchange that it had only partly bound |
| [imports-act-on-each-others-leftovers](bug-imports-act-on-each-others-leftovers.md) | Two imports of different policies at once could put a queue under a wrong limit |
| [pauses-in-turn-expire-a-queue](bug-pauses-in-turn-expire-a-queue.md) | A queue expired a few seconds early when its nodes were paused in turn |
| [peek-cut-short](bug-peek-cut-short.md) | A peek showed only part of what was asked, and did not say so |
| [peek-waits-for-a-dead-leader](bug-peek-waits-for-a-dead-leader.md) | A peek just after a leader's death waited for 10 s, and failed |
| [policy-disowns-an-excess](bug-policy-disowns-an-excess.md) | A second change of policy lost, or brought back, what a length limit had already taken |
| [policy-without-a-pattern](bug-policy-without-a-pattern.md) | A policy whose pattern was missing or misspelt was accepted, and cut every queue of the vhost |
| [purge-drops-excess-letters](bug-purge-drops-excess-letters.md) | A purge or a delete dropped messages that a length limit had taken, and that were owed to the dead-letter queue |
| [removed-node-returns-after-a-waiver](bug-removed-node-returns-after-a-waiver.md) | After `proceed-without`, a node that had rightly been removed came back, and `recover` went on from its stale copies |
| [recover-overlooks-a-forgotten-node](bug-recover-overlooks-a-forgotten-node.md) | `recover`, straight after `recover --metadata`, emptied or missed queues that a running node held |
| [all-blocked-misses-queues](bug-all-blocked-misses-queues.md) | `recover --all-blocked` passed over some queues that had lost their majority, and reported success |
| [recover-overlooks-a-retired-node](bug-recover-overlooks-a-retired-node.md) | `recover` said that no copy was left of queues that a running node held whole |
| [recover-calls-a-filling-copy-whole](bug-recover-calls-a-filling-copy-whole.md) | `recover` called a copy complete that was still fetching its messages, and `salvage` could not mend the queue |
| [restart-makes-delays-late](bug-restart-makes-delays-late.md) | After a restart, delayed messages were late by all the time that they had already waited |
| [safe-beside-a-stopping-node](bug-safe-beside-a-stopping-node.md) | `safe-to-stop` said yes beside a node that was stopping |
| [salvage-lists-what-it-kept](bug-salvage-lists-what-it-kept.md) | `drover salvage` listed messages for sending again that it had not given up |
| [second-history-outlasts-its-disproof](bug-second-history-outlasts-its-disproof.md) | If all the metadata's voters were restored whole, their second history could go on serving after it had been disproved |
| [abandoned-queue-takes-publishes](bug-abandoned-queue-takes-publishes.md) | An abandoned exclusive queue took messages by its name, and gave them to its next owner |
| [ack-passes-a-dropped-publish](bug-ack-passes-a-dropped-publish.md) | An ack overtook the publish before it, which was then dropped |
| [acknowledged-into-a-deleted-file](bug-acknowledged-into-a-deleted-file.md) | A copy acknowledged messages into a file that had been deleted |
| [admission-outlives-its-node](bug-admission-outlives-its-node.md) | `drover admit` exited with 0 and did nothing, and a second one let any machine take the name of the running node |
| [advice-that-misleads](bug-advice-that-misleads.md) | Status, `drover recover` and a runbook gave advice that misled |
| [aliveness-test-ignores-permissions](bug-aliveness-test-ignores-permissions.md) | A `monitoring` user could make a queue in another's vhost with `aliveness-test` |
| [bindings-lost-in-silence](bug-bindings-lost-in-silence.md) | Status did not say that queues had been taken back without their bindings, although messages for them were being dropped |
| [blackout-waits-for-long-dead-nodes](bug-blackout-waits-for-long-dead-nodes.md) | After a blackout, a queue waited for a node that had died long before, although two of its three copies were back |
| [backlog-grows-on-disk](bug-backlog-grows-on-disk.md) | An accepted drain never ended, because a backlog doubled on disk while its messages did not |
| [catalog-synced-late](bug-catalog-synced-late.md) | On a nearly idle node, a bad sector and a power cut could cost records that were up to 10 s old |
| [close-passes-over-a-paused-node](bug-close-passes-over-a-paused-node.md) | `drover connection close --user` reported success, and passed over a node that was paused |
| [commands-outlast-their-timeouts](bug-commands-outlast-their-timeouts.md) | `init` hung at a frozen node, `drain --timeout` overran, and a starting node ignored SIGTERM |
| [confirm-order](bug-confirm-order.md) | On one channel, a queue's messages were confirmed in another order than its consumers got them |
| [confirms-into-a-forgotten-queue](bug-confirms-into-a-forgotten-queue.md) | After `drover recover --metadata`, messages were confirmed into `NAME.recovered-N` |
| [consumed-blocks-stay-on-disk](bug-consumed-blocks-stay-on-disk.md) | Consumed messages stayed in the cold files of a copy that had fetched them, and nothing freed them |
| [consumers-that-never-read](bug-consumers-that-never-read.md) | Any user could take every node past its memory limit, with consumers that never read |
| [count-stale-after-close](bug-count-stale-after-close.md) | After a close was answered, another node could still count the queue as it had been |
| [commit-answered-before-a-nack](bug-commit-answered-before-a-nack.md) | A commit was answered before the queue had the message that a cancelled consumer had nacked |
| [dead-letter-sent-empty](bug-dead-letter-sent-empty.md) | A dead letter could reach its target empty, in place of the message |
| [dead-member-called-old](bug-dead-member-called-old.md) | Status said that a dead node's disk was old or damaged, when a copy only waited for its answer |
| [declare-deletes-a-paused-queue](bug-declare-deletes-a-paused-queue.md) | A declare, even a passive one, deleted a non-durable queue whose node was only paused |
| [declare-deletes-forgotten-queue](bug-declare-deletes-forgotten-queue.md) | A declare could delete an intact queue that the metadata had just taken back |
| [declare-of-a-queue-that-is-ending](bug-declare-of-a-queue-that-is-ending.md) | A declare succeeded for a queue that was about to end, and later messages were confirmed and dropped as unroutable |
| [delete-drops-held-messages](bug-delete-drops-held-messages.md) | `drover queue delete` without `--force` destroyed messages that a client held |
| [deleted-vhost-goes-on-confirming](bug-deleted-vhost-goes-on-confirming.md) | The queue of a deleted vhost went on confirming beyond a partition, after the vhost had been made again |
| [drain-forfeits-after-a-pause](bug-drain-forfeits-after-a-pause.md) | A pause of 2 s deleted the non-durable queues of a node that was being drained |
| [drain-gives-up-on-a-booting-voter](bug-drain-gives-up-on-a-booting-voter.md) | `drover drain` exited with 1, and advised a waiver, while a voter was only booting |
| [drains-that-never-finish](bug-drains-that-never-finish.md) | Drains and copies of deep queues never finished |
| [edited-policy-limits-old-matches](bug-edited-policy-limits-old-matches.md) | An edited policy gave its new limits to queues that only its old pattern matched |
| [empty-get](bug-empty-get.md) | Just after a crash, `basic.get` said that a queue was empty while a confirmed message was unacked |
| [empty-variable-leaves-port-open](bug-empty-variable-leaves-port-open.md) | `DROVER_AMQP=""` left the plain port open |
| [exclusive-queue-goes-unnoticed](bug-exclusive-queue-goes-unnoticed.md) | After a pause of its node, a client's exclusive queue was gone while its connection lived on |
| [failed-commit-counts-an-attempt](bug-failed-commit-counts-an-attempt.md) | A commit that met one queue's outage used up the delivery limit of another's messages |
| [failure-while-closing-crashes-the-node](bug-failure-while-closing-crashes-the-node.md) | A channel that failed while it was closing could crash its node |
| [false-alarm-on-a-target](bug-false-alarm-on-a-target.md) | A node that had just room for a copy raised `disk_full` while it received it, and was emptied for nothing |
| [filling-waits-for-consumed-blocks](bug-filling-waits-for-consumed-blocks.md) | A new copy never became whole, if its queue's consumers stopped in the middle of a page |
| [first-dead-letter-waits-for-the-disk](bug-first-dead-letter-waits-for-the-disk.md) | The first dead letter of a new transient queue waited for the metadata's disks |
| [first-deaths-take-all-the-room](bug-first-deaths-take-all-the-room.md) | In a vhost at its `max-stored-bytes`, letters that had to pass through retry queues to another queue stopped until the limit was raised |
| [first-delivery-flagged-needlessly](bug-first-delivery-flagged-needlessly.md) | A first delivery was flagged as redelivered during a drain, although its client kept up |
| [forgotten-delays-dropped-before-the-bind](bug-forgotten-delays-dropped-before-the-bind.md) | The backlog of a delayed exchange that the metadata had forgotten was dropped between its declaration and its first binding |
| [forgotten-in-mid-step](bug-forgotten-in-mid-step.md) | A queue that the metadata forgot in the middle of a move could be cut to fewer copies for a while |
| [forgotten-queue-changes-tenant](bug-forgotten-queue-changes-tenant.md) | A queue that the metadata had forgotten was handed to another tenant, whose vhost had the same name |
| [forgotten-queue-loses-arguments](bug-forgotten-queue-loses-arguments.md) | A queue that the metadata had forgotten came back without its arguments, and dropped confirmed messages |
| [former-leader-in-metrics](bug-former-leader-in-metrics.md) | A node that was cut off went on exporting that it led the metadata |
| [founded-on-one-disk](bug-founded-on-one-disk.md) | A durable queue that was declared as an outage ended had one copy, and lost its messages with that disk |
| [founder-serves-alone](bug-founder-serves-alone.md) | The first node's old disk served as a cluster of one, and what it confirmed was lost |
| [full-catalog-stops-other-vhosts](bug-full-catalog-stops-other-vhosts.md) | A user who filled the catalog stopped the declarations of other vhosts |
| [get-after-cut](bug-get-after-cut.md) | A get that was sent into a cut took one message from a later consumer, which then saw a gap |
| [http-declare-is-no-use](bug-http-declare-is-no-use.md) | An administrator's declare over HTTP did not count as a use, so the queue expired with its messages |
| [large-letters-stop-other-targets](bug-large-letters-stop-other-targets.md) | A few large dead letters that waited stopped all the other letters of their queue |
| [migrate-floods-dead-letters](bug-migrate-floods-dead-letters.md) | `drover migrate` made hundreds of dead letters of each message that a full `reject-publish-dlx` queue refused |
| [move-back-strips-bcc](bug-move-back-strips-bcc.md) | A letter that was routed by `BCC` was dropped if it died again after `move-back` |
| [move-back-uses-an-old-address](bug-move-back-uses-an-old-address.md) | `drover move-back` gave a letter the key and the expiration of an earlier death |
| [no-ack-consumer-charged](bug-no-ack-consumer-charged.md) | A consumer with `no-ack` was timed out, and messages that were never written to it were charged an attempt |
| [one-limit-brings-back-the-others](bug-one-limit-brings-back-the-others.md) | After the metadata had lost a change of policy, a change of any other setting brought the old limit back, and messages were dropped |
| [declares-use-up-full-disks](bug-declares-use-up-full-disks.md) | Declares used up the last room on full disks, and the metadata then stopped until the disks were enlarged |
| [empty-vhost-stalls-letters](bug-empty-vhost-stalls-letters.md) | On full disks, a second vhost made chains of delay queues stall for good, even if it was empty |
| [one-file-costs-the-identity](bug-one-file-costs-the-identity.md) | A blackout and one damaged file made a node a new one, and the cluster waited for its old disk |
| [publisher-held-in-silence](bug-publisher-held-in-silence.md) | A full vhost held a client's publishes back, and never told it that it was blocked |
| [readmitted-queue-said-to-be-empty](bug-readmitted-queue-said-to-be-empty.md) | A queue that the metadata had taken back was said to be empty while it had no leader |
| [recover-says-empty](bug-recover-says-empty.md) | `drover recover` said that the best copy held 0 messages, when it held 100 |
| [recovery-loses-exchange](bug-recovery-loses-exchange.md) | After its node had died, a subscriber that recovered at another got 404 for the auto-delete exchange that it had just declared |
| [refused-commit-is-half-sent](bug-refused-commit-is-half-sent.md) | A transaction that was refused for a missing exchange was carried out in part |
| [republish-changes-the-key](bug-republish-changes-the-key.md) | `republish` replaced a message's exchange and routing key, so it missed its dead-letter queue |
| [republish-stops-and-reorders](bug-republish-stops-and-reorders.md) | `drover republish` could not get past a delayed message, and put messages of priority 0 before those of 1 to 3 |
| [reserves-room-ignored](bug-reserves-room-ignored.md) | In the middle of a move, a queue let messages in without regard to the disks of its reserves |
| [rollback-after-fence](bug-rollback-after-fence.md) | After a fence and a rollback, a channel held one message under two tags |
| [silent-seed-lets-a-founder-grow](bug-silent-seed-lets-a-founder-grow.md) | A founder that named only itself grew its cluster while that name did not resolve, so that its replacement could found a second one |
| [start-waits-for-each-bad-file](bug-start-waits-for-each-bad-file.md) | A start waited 30 s for each log file with bad sectors, one after another |
| [ended-queue-nacks-a-broadcast](bug-ended-queue-nacks-a-broadcast.md) | A broadcast was nacked because one of its queues had ended with its node |
| [stop-leaves-temporary-queues](bug-stop-leaves-temporary-queues.md) | An orderly stop left its temporary queues bound, so the publishers of other nodes stalled and were nacked |
| [stop-gives-up-a-waiting-move](bug-stop-gives-up-a-waiting-move.md) | Of two nodes that stopped together, one gave up queues whose moves only waited behind the other's |
| [stop-leaves-a-queue-that-cannot-move](bug-stop-leaves-a-queue-that-cannot-move.md) | An orderly stop left a temporary queue that could not move in 10 s, and its publishers waited for the node |
| [moved-queue-is-forfeit](bug-moved-queue-is-forfeit.md) | A non-durable queue that had just moved was deleted, because its old node died while its new one was silent |
| [three-untrue-reports](bug-three-untrue-reports.md) | Status called a filled copy damaged, the lab overstated stalls, and `drover dev` was ready too soon |
| [two-histories-confirm-in-silence](bug-two-histories-confirm-in-silence.md) | Restored voters went on confirming beside the true cluster, with no warning, after a later member had reached them |
| [two-histories-repeat-unflagged](bug-two-histories-repeat-unflagged.md) | Under `two_histories`, consumers got acknowledged messages again, unflagged |
| [unseen-message-charged](bug-unseen-message-charged.md) | A message that no client had been sent was charged an attempt, and dropped at its delivery limit |
| [timeout-still-counts-outage](bug-timeout-still-counts-outage.md) | A consumer that had acked in time still timed out, behind publishes, in a commit, or after a pause and an election |
| [handover-in-a-short-cut](bug-handover-in-a-short-cut.md) | A single active consumer's successor got later messages first, if a short fault fell between a cancel and a close |
| [timeout-counts-outage](bug-timeout-counts-outage.md) | A consumer timeout counted an attempt, and could drop a message, when it was Drover that had been away |
| [deaf-node-stalls-queues](bug-deaf-node-stalls-queues.md) | A node whose peer port was blocked stalled every queue that it had a consumer of |
| [delayed-exchange-deleted-unasked](bug-delayed-exchange-deleted-unasked.md) | `drover exchange delete` destroyed the messages of a delayed exchange without asking, and no audit entry said so |
| [empty-alternate-routes-by-name](bug-empty-alternate-routes-by-name.md) | An empty `alternate-exchange` sent what matched no binding to the queue that its key named |
| [late-consume-takes-messages](bug-late-consume-takes-messages.md) | A consume that waited through a short cut or a pause took messages for a client that had left |
| [full-copy-called-wrecked](bug-full-copy-called-wrecked.md) | Status called a queue wrecked, and advised a salvage, when one copy was sound and the other only lacked room |
| [full-voter-refuses-old-entries](bug-full-voter-refuses-old-entries.md) | A queue could not be consumed while one voter was gone and the other's disk was completely full |
| [ghost-after-cut](bug-ghost-after-cut.md) | After a heal, a consumer that had left took messages from its successor, which saw gaps |
| [given-up-copy-deletes-queue](bug-given-up-copy-deletes-queue.md) | A copy that a recovery had given up deleted the recovered queue when its node was started |
| [given-up-copy-erased-with-its-queue](bug-given-up-copy-erased-with-its-queue.md) | Messages that were promised for salvage were erased, if their queue had been deleted since |
| [global-prefetch-crowd](bug-global-prefetch-crowd.md) | Any user could freeze a node for 13 s with thousands of consumers under one global prefetch count |
| [half-closed-request-answered-as-done](bug-half-closed-request-answered-as-done.md) | A user's deletion could be answered with 200 though nothing was done |
| [hanging-up-escapes-bounds](bug-hanging-up-escapes-bounds.md) | A user who hung up on each HTTP request could take a node past its memory limit |
| [http-get-drops-what-it-acknowledged](bug-http-get-drops-what-it-acknowledged.md) | An HTTP get acknowledged its messages, and then answered 503 without them |
| [if-unused-after-fence](bug-if-unused-after-fence.md) | A delete with `if-unused` deleted a queue whose only consumer was on a node that was paused or cut off |
| [export-changes-bindings](bug-export-changes-bindings.md) | After an export from Drover, or a move back to RabbitMQ, some headers bindings routed nothing |
| [export-too-large-to-import](bug-export-too-large-to-import.md) | No node could import an export of more than 128 MiB |
| [move-back-doubles-a-binding](bug-move-back-doubles-a-binding.md) | A move to Drover and back doubled a headers binding in RabbitMQ, so that it outlived its client's unbind |
| [unconfirmed-import-hides-its-list](bug-unconfirmed-import-hides-its-list.md) | An import whose policies were not yet confirmed did not say what it had left out |
| [import-applies-what-rabbitmq-skips](bug-import-applies-what-rabbitmq-skips.md) | `drover migrate` dropped confirmed messages under a policy that RabbitMQ had not applied to their queue |
| [import-misplaces-policies](bug-import-misplaces-policies.md) | After an import, queues dropped confirmed messages under a policy that was not theirs |
| [import-sets-limits-before-safeguards](bug-import-sets-limits-before-safeguards.md) | An import dropped confirmed messages between one policy and the next |
| [import-sets-limits-before-routes](bug-import-sets-limits-before-routes.md) | An import dropped confirmed messages that its own file said were to be dead-lettered |
| [import-uncovers-a-queue](bug-import-uncovers-a-queue.md) | An import let a queue fall to a limit that the cluster had already |
| [import-lets-publishers-in-early](bug-import-lets-publishers-in-early.md) | A restore let publishers in before their bindings existed |
| [stopped-import-outranks-in-silence](bug-stopped-import-outranks-in-silence.md) | The interim policies of an import that had stopped outranked later ones in silence, and another import withdrew them |
| [import-fills-the-catalog](bug-import-fills-the-catalog.md) | An import that found no room for a policy stopped half-way, and could never finish |
| [stopped-import-strips-limits-in-silence](bug-stopped-import-strips-limits-in-silence.md) | An import that stopped left policies without their limits, and the status, an export and a migration did not say so |
| [import-goes-on-without-an-interim-policy](bug-import-goes-on-without-an-interim-policy.md) | An import let a queue whose name is not UTF-8 fall to a wrong limit |
| [interim-names-mislead-policy-commands](bug-interim-names-mislead-policy-commands.md) | A tenant could pose as an unfinished import, and during one a missing policy seemed to be deleted |
| [import-of-one-policy-is-unordered](bug-import-of-one-policy-is-unordered.md) | An import of one policy could limit a queue before the queue that takes its letters had its safeguard |
| [import-widens-a-permission](bug-import-widens-a-permission.md) | An import gave a user a permission without the topic permission that narrowed it |
| [import-makes-a-retry-queue-before-its-ttl](bug-import-makes-a-retry-queue-before-its-ttl.md) | An import could put a queue under a mixture of old and new policies, and so make a retry queue before its TTL |
| [init-founds-a-second-cluster](bug-init-founds-a-second-cluster.md) | A repeated `drover init` founded a second cluster, and the messages that it confirmed were stranded |
| [join-answered-to-the-next-run](bug-join-answered-to-the-next-run.md) | A node that restarted while it joined stayed in the metadata with its earlier run and release, so that an upgrade could not be finalized |
| [lagging-voter-sets-itself-aside](bug-lagging-voter-sets-itself-aside.md) | A voter of the metadata that had only missed a join took its disk for a second history, and set all its files aside |
| [init-with-only-itself-to-ask](bug-init-with-only-itself-to-ask.md) | A repeated `drover init` founded a second cluster on a replaced first node that was cut off, if its `--join` named only itself |
| [kernel-sends-after-a-repeat](bug-kernel-sends-after-a-repeat.md) | An unflagged delivery that waited in a node's kernel could reach a slow client after its flagged repeat had reached another |
| [large-topic-exchange-freezes-a-node](bug-large-topic-exchange-freezes-a-node.md) | One publish to a large topic exchange froze a node for seconds |
| [late-join-takes-a-name](bug-late-join-takes-a-name.md) | A dead process's late request to join took the name of the node that had replaced it |
| [late-mark-of-a-forgotten-run](bug-late-mark-of-a-forgotten-run.md) | A queue waited for an operator although only one of its copies had lost anything |
| [late-purge-or-delete](bug-late-purge-or-delete.md) | A purge, delete or unbind ran after its connection had been closed, and took messages that were confirmed later |
| [length-limit-overshoot](bug-length-limit-overshoot.md) | A queue that was limited to 4,000 messages reported 6,250 |
| [letters-die-with-their-queue](bug-letters-die-with-their-queue.md) | Dead letters were lost when their queue ended or lost its policy, with no fault |
| [letters-fill-the-disks](bug-letters-fill-the-disks.md) | Any user could fill every disk with dead letters, whatever the vhost's limit |
| [letters-lock-an-exclusive-name](bug-letters-lock-an-exclusive-name.md) | An exclusive queue whose dead letters could not leave kept its name locked, even against an administrator |
| [letters-stalled-by-others](bug-letters-stalled-by-others.md) | One dead-letter queue without a majority stopped the dead letters of sound queues |
| [line-end-in-a-name](bug-line-end-in-a-name.md) | To delete a queue whose name ended in a carriage return deleted the queue without it |
| [lists-fill-memory](bug-lists-fill-memory.md) | A `management` user could take a node past its memory limit by listing its own queues |
| [mark-dir-behind-a-link](bug-mark-dir-behind-a-link.md) | Under the shipped systemd unit, a crash beside a dead node stopped every queue |
| [mass-deletion-freezes-voters](bug-mass-deletion-freezes-voters.md) | Any user could freeze the metadata's voters by deleting a chain of auto-delete exchanges |
| [metadata-on-one-voter](bug-metadata-on-one-voter.md) | On disks that were 98% full the metadata stayed on one voter, and status said that all was well |
| [metadata-too-large-to-move](bug-metadata-too-large-to-move.md) | Any user could make the metadata too large to move, or to read back |
| [metadata-voter-waits-for-old-voters](bug-metadata-voter-waits-for-old-voters.md) | The metadata had three sound voters of five and no leader, for good, so every restarted queue waited too |
| [migrate-believes-empty](bug-migrate-believes-empty.md) | `drover migrate` exited with 0, though the source still had messages |
| [migrate-changes-bindings](bug-migrate-changes-bindings.md) | After `drover migrate`, a headers binding routed otherwise, or could not be removed |
| [migrate-misses-a-namesake](bug-migrate-misses-a-namesake.md) | `drover migrate` exited with 0, and left behind the messages of a queue whose name was not UTF-8 |
| [migrate-misses-held-messages](bug-migrate-misses-held-messages.md) | `drover migrate` exited with 0 while the source still held messages |
| [migrate-wears-out-a-message](bug-migrate-wears-out-a-message.md) | `drover migrate` made the source drop a message that it could not read, and exited with 0 |
| [monitoring-reads-permissions](bug-monitoring-reads-permissions.md) | A user with the tag `monitoring` could read users and permissions in the audit |
| [move-back-escapes-topic-permission](bug-move-back-escapes-topic-permission.md) | Moving a forged dead letter back escaped a topic permission |
| [move-back-evicts-messages](bug-move-back-evicts-messages.md) | `drover move-back` into a full queue pushed its live messages out |
| [move-begun-again-and-again](bug-move-begun-again-and-again.md) | On nearly full disks a drain never ended, while one queue's move was called off and begun again every few seconds |
| [move-drops-a-needed-copy](bug-move-drops-a-needed-copy.md) | A move dropped a live copy just after another copy had died, so that a second failure stopped the queue |
| [namesake-ends-a-wait](bug-namesake-ends-a-wait.md) | A spare machine, or an unmounted volume, ended the wait for an intact disk, and confirmed messages were lost |
| [no-room-to-set-a-copy-aside](bug-no-room-to-set-a-copy-aside.md) | A copy that its queue has given up stayed on a completely full disk, and kept it full |
| [old-disks-around-a-removal](bug-old-disks-around-a-removal.md) | Two disks that went back around the removal of one of them could lose confirmed messages, although only one was still a copy |
| [old-metadata-erases-queues](bug-old-metadata-erases-queues.md) | Metadata that had lost entries erased intact queues, or gave their messages to another vhost |
| [old-metadata-vouches](bug-old-metadata-vouches.md) | Two old disks of the metadata vouched for an old copy of a queue, which then lost confirmed messages |
| [old-policy-drops-messages](bug-old-policy-drops-messages.md) | After the metadata had lost entries, a limit that had been lifted came back and dropped confirmed messages |
| [ordinary-dead-letters-quarantined](bug-ordinary-dead-letters-quarantined.md) | The dead letters of an ordinary delayed broadcast were quarantined |
| [outage-elsewhere-counts-an-attempt](bug-outage-elsewhere-counts-an-attempt.md) | One queue's outage used up the delivery limit of other queues' messages |
| [overtaken-behind-a-full-window](bug-overtaken-behind-a-full-window.md) | A consumer that reconnected elsewhere got later messages before those that it had held, if its old node was publishing fast |
| [passing-read-errors](bug-passing-read-errors.md) | A read error that passed made nodes destroy sound logs |
| [passwords-guessed-quickly](bug-passwords-guessed-quickly.md) | Behind a load balancer, an administrator's password could be guessed at thousands of tries a second |
| [pause-deletes-queue](bug-pause-deletes-queue.md) | A pause of 8 s of its consumer's node deleted an auto-delete queue, with its messages |
| [policies-stop-a-vhost](bug-policies-stop-a-vhost.md) | Forty ordinary policies stopped a vhost at 8,373 queues, and costly ones stalled the metadata's voters |
| [policy-answered-too-soon](bug-policy-answered-too-soon.md) | A limit that had been lifted dropped messages that were published after the command had succeeded |
| [policy-passes-over-an-island](bug-policy-passes-over-an-island.md) | A policy command succeeded while a temporary queue on a cut-off node still took messages under the old limit |
| [policy-missed-after-outage](bug-policy-missed-after-outage.md) | A dead-letter exchange that was set during a queue's outage was ignored, and the messages expired without it |
| [poller-misses-an-arrival](bug-poller-misses-an-arrival.md) | A message from a peer stayed unread until another arrived, and tests that waited for it hung |
| [power-cut-while-a-cluster-forms](bug-power-cut-while-a-cluster-forms.md) | A power cut just after `init` left a new cluster waiting for an operator |
| [prefetch-after-fence](bug-prefetch-after-fence.md) | After three cuts of its node, a consumer held 20 unacked deliveries under a prefetch of 5 |
| [publishes-keep-consumers-out](bug-publishes-keep-consumers-out.md) | On an overloaded node, waiting publishes kept a queue's new consumers from starting |
| [queue-ignores-its-policy](bug-queue-ignores-its-policy.md) | After the metadata returned from a backup, a queue ignored its policy and dropped confirmed messages |
| [queue-in-use-is-deleted](bug-queue-in-use-is-deleted.md) | A queue with confirmed messages was deleted because its nodes had been down |
| [race-detector-crashes](bug-race-detector-crashes.md) | CI failed now and then, because the race detector itself crashed in the tests of logins |
| [rack-dies-in-drain](bug-rack-dies-in-drain.md) | A rack failed during a drain, and queues stopped although two of their three copies were healthy |
| [readmitted-queue-is-not-abandoned](bug-readmitted-queue-is-not-abandoned.md) | An abandoned exclusive queue that the metadata took back belonged to its closed connection again |
| [rebooted-founder-cannot-grow](bug-rebooted-founder-cannot-grow.md) | A cluster of one that was rebooted with new nodes in its `--join` waited for them for ever |
| [recover-refused-after-a-waiver](bug-recover-refused-after-a-waiver.md) | After `drover proceed-without` had given no majority, `drover recover` was refused again and again |
| [recover-refused-in-mid-step](bug-recover-refused-in-mid-step.md) | `drover recover` was refused again and again for a queue that had lost its majority while two of its copies moved |
| [recreate-twice](bug-recreate-twice.md) | Running `drover recover --recreate-empty` twice emptied the queue again |
| [redeclared-exchange-vanishes](bug-redeclared-exchange-vanishes.md) | A subscriber that reconnected got 404 for the auto-delete exchange that it had just declared |
| [reload-misses-the-key](bug-reload-misses-the-key.md) | With the shipped systemd example, a reload could not pick up a new TLS key |
| [renamed-queue-drops-messages](bug-renamed-queue-drops-messages.md) | A forgotten queue that was taken back under another name expired, or was cut down by a policy for other queues |
| [reopened-channel](bug-reopened-channel.md) | Any user could freeze a node for 6 s by reopening one channel number |
| [repeat-passes-a-socket](bug-repeat-passes-a-socket.md) | An unflagged delivery reached a closing channel just after its flagged repeat had reached another consumer |
| [repeated-delete-fails](bug-repeated-delete-fails.md) | A delete that was repeated exited with 1 |
| [replaced-machine-serves-on](bug-replaced-machine-serves-on.md) | A replaced machine that woke up went on serving a deleted user, and kept its messages |
| [replaced-node-keeps-a-queue](bug-replaced-node-keeps-a-queue.md) | An auto-delete queue lasted five minutes after its consumer's machine had come back on an empty disk |
| [restored-machine-keeps-its-receipt](bug-restored-machine-keeps-its-receipt.md) | Machines that were restored whole from snapshots brought their receipts back, and queues went on without confirmed messages |
| [returned-message-outlives-its-ttl](bug-returned-message-outlives-its-ttl.md) | With priorities, a message that was given back did not expire behind a returned one of a higher priority |
| [return-lost-at-close](bug-return-lost-at-close.md) | An unroutable mandatory message was acknowledged and not returned if its channel closed next |
| [revocation-behind-a-cut](bug-revocation-behind-a-cut.md) | A user's deletion was reported as done while the user still logged in beyond a partition |
| [revoked-credentials-work](bug-revoked-credentials-work.md) | A deleted user, an old password and a withdrawn permission went on working |
| [roll-refused-by-a-passing-doubt](bug-roll-refused-by-a-passing-doubt.md) | `drover roll` was refused on a sound cluster, because some queues "would have no majority" |
| [room-between-polls](bug-room-between-polls.md) | Publishes that were held for disk space could miss room that came and went |
| [routes-of-deleted-exchanges](bug-routes-of-deleted-exchanges.md) | Any user could take every node past its memory limit with the routes of deleted exchanges |
| [routing-drops](bug-routing-drops.md) | Routing dropped confirmed messages that RabbitMQ delivers |
| [safe-to-stop-says-yes](bug-safe-to-stop-says-yes.md) | `drover safe-to-stop` said yes, and queues stopped with the node |
| [salvage-swaps-dead-letters](bug-salvage-swaps-dead-letters.md) | After `drover salvage`, one dead letter could arrive twice in place of another, which was lost |
| [scrub-begins-anew](bug-scrub-begins-anew.md) | A node that restarted more often than a pass of the scrub takes never checked the end of its disk |
| [scrub-behind-a-busy-queue](bug-scrub-behind-a-busy-queue.md) | A busy queue stopped the scrub, so damage to other queues was never found |
| [secret-guessed-offline](bug-secret-guessed-offline.md) | Any stranger could test guesses of the cluster secret offline |
| [set-aside-files-hidden-or-deleted](bug-set-aside-files-hidden-or-deleted.md) | Files that were kept for salvage were not listed on a removed node, and `scale-down.sh` deleted them |
| [shared-racks-name-no-cause](bug-shared-racks-name-no-cause.md) | Queues stayed on two racks beside a node of the third, and status did not say that it lacked room |
| [sick-disk-runbook-deletes-messages](bug-sick-disk-runbook-deletes-messages.md) | The runbook for a sick disk had the operator delete confirmed messages |
| [sidings-lose-letters](bug-sidings-lose-letters.md) | Dead letters were lost, or arrived out of order, when a target that was down or full was replaced |
| [single-active-handover](bug-single-active-handover.md) | When a single active consumer closed, its successor got messages 11 to 20 and then 1 to 10 |
| [slow-consumers-starve-others](bug-slow-consumers-starve-others.md) | A few hundred slow consumers with an ordinary prefetch stopped every consumer of their vhost on their node |
| [large-prefetch-starves-others](bug-large-prefetch-starves-others.md) | Slow consumers with a large prefetch, or none, still stopped the other consumers of their vhost |
| [migrate-lets-bindings-expire](bug-migrate-lets-bindings-expire.md) | A queue that `migrate` skipped, or that was made early in a long import, expired at the target with its bindings |
| [migrate-takes-a-death-for-a-refusal](bug-migrate-takes-a-death-for-a-refusal.md) | The death of a source node made `migrate --follow` give up queues, with "username or password not allowed" |
| [migrate-believes-old-figures](bug-migrate-believes-old-figures.md) | On the way back, `migrate` could call Drover empty by figures from before its last count |
| [migrate-takes-all-connections](bug-migrate-takes-all-connections.md) | `migrate` took all of a vhost's `max-connections`, and locked the applications out |
| [migrate-destroys-a-namesake](bug-migrate-destroys-a-namesake.md) | `migrate` destroyed a user named `drover-migrate` at the target |
| [migrate-renews-too-little](bug-migrate-renews-too-little.md) | Queues still expired during `migrate`: behind others that lacked a majority, and as quorum queues of RabbitMQ |
| [migrate-lets-a-queue-expire](bug-migrate-lets-a-queue-expire.md) | A queue with `x-expires` expired at the target during `migrate`, with the messages that had been moved |
| [republish-passes-a-refusal](bug-republish-passes-a-refusal.md) | `republish` reordered messages at a full queue, and the `--skip` that it advised repeated them |
| [restore-needs-two-waivers](bug-restore-needs-two-waivers.md) | The restore of a whole cluster of eight needed `drover proceed-without` twice |
| [salvage-gives-up-a-page-for-a-body](bug-salvage-gives-up-a-page-for-a-body.md) | One flipped bit in a message's body made `salvage` give up a whole page |
| [small-letters-stall-a-vhost](bug-small-letters-stall-a-vhost.md) | In a vhost that small messages had filled to its `max-stored-bytes`, those that had to die twice stopped until the limit was raised |
| [snapshot-frees-the-only-sound-copy](bug-snapshot-frees-the-only-sound-copy.md) | A copy that catches up by a snapshot could free the only sound copy of a message |
| [stale-mark-beside-old-metadata](bug-stale-mark-beside-old-metadata.md) | Old metadata and a stale mark together vouched for an old copy of a queue, which then lost confirmed messages |
| [stale-password-locks-out-neighbours](bug-stale-password-locks-out-neighbours.md) | Behind a load balancer, one stale password turned a drain into an outage |
| [stale-seal-drops-a-publish](bug-stale-seal-drops-a-publish.md) | A publish to a living queue was confirmed as unroutable, when a frozen node that had been given up thawed |
| [steps-between-sizes](bug-steps-between-sizes.md) | While a queue changes its number of copies, or moves several at once, failures could stop it that would not have before or after |
| [stopped-metadata-copy-asks-old-voters](bug-stopped-metadata-copy-asks-old-voters.md) | The whole cluster stopped for good when two of the metadata's five disks were damaged |
| [test-kills-rabbitmq-too-soon](bug-test-kills-rabbitmq-too-soon.md) | CI failed now and then, because a queue of RabbitMQ was empty after `TestMigrateWithRabbitMQ` had killed it |
| [tombstones-grow-for-ever](bug-tombstones-grow-for-ever.md) | Every deleted queue left something in its nodes' memory and logs, so temporary queues made them grow for ever |
| [ttl-ends-early](bug-ttl-ends-early.md) | Wrong wall clocks could end a TTL early after an outage of all of a queue's copies |
| [two-unreadable-files-share-a-name](bug-two-unreadable-files-share-a-name.md) | A start failed if it had to keep two unreadable files in one second |
| [unflagged-repeats](bug-unflagged-repeats.md) | After a freeze or a short cut of its node, a consumer got messages unflagged that another had already acked |
| [unknown-count-shown-as-zero](bug-unknown-count-shown-as-zero.md) | A full queue was said to be empty, when it had lost its majority and the metadata its leader |
| [unreadable-anchor-counts-as-none](bug-unreadable-anchor-counts-as-none.md) | A node whose anchor could not be read started as if it had none, so an old disk of the metadata could go unnoticed |
| [unsynced-data-directory](bug-unsynced-data-directory.md) | A power cut soon after a first start or a restore could take the data directory |
| [user-change-undoes-a-revocation](bug-user-change-undoes-a-revocation.md) | A change of a user's password undid a demotion or a deletion that overlapped it |
| [waits-for-a-node-that-died-later](bug-waits-for-a-node-that-died-later.md) | A queue waited for a node that had died while another was without power, although two of its three copies were up and current |
| [waits-for-a-retired-node](bug-waits-for-a-retired-node.md) | After a power cut, a queue of one copy waited for a node that had long been removed |
| [waived-copy-deletes-queue](bug-waived-copy-deletes-queue.md) | A copy that `drover proceed-without` had given up deleted the living queue when it came back |
| [waiver-ignored-for-an-erased-copy](bug-waiver-ignored-for-an-erased-copy.md) | `drover proceed-without` succeeded and changed nothing for a running node that had erased its copy, though status advised it |
| [uncounted-answer-called-an-old-disk](bug-uncounted-answer-called-an-old-disk.md) | After a blackout, status said for some seconds that sound disks were old or damaged |
| [waiver-for-a-running-node](bug-waiver-for-a-running-node.md) | Status advised `drover proceed-without` for a node that was running, and the command accepted it |
| [waiver-misses-a-new-copy](bug-waiver-misses-a-new-copy.md) | A queue that was being declared during `drover proceed-without` needed the command again |
| [census-missed-returned-messages](bug-census-missed-returned-messages.md) | A queue was shown as empty for some seconds after its consumer had reconnected |
| [wreck-shown-as-settled](bug-wreck-shown-as-settled.md) | Status said that a queue was wrecked, and `explain` then said that it was settled |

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
