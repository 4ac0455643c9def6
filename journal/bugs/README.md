# Bugs

One file for each: how it showed, its cause, its fix, its test and what the fix cost. Those of earlier rounds are in [bugs](../bugs.md), and the runs that check the promises in [promise-checks](../promise-checks.md).

| open | |
|---|---|
| [stalled-devices-hold-up-a-sound-one](stalled-devices-hold-up-a-sound-one.md) | Devices that stall in their retained messages hold up another's large retained message |
| [removed-node-of-an-old-release-keeps-its-messages](removed-node-of-an-old-release-keeps-its-messages.md) | A removed node that returns with an older release never erases its messages |
| [keys-lose-their-order-or-their-one-holder](keys-lose-their-order-or-their-one-holder.md) | A key can have two holders or lose its order, and a short cut repeats acked messages |
| [good-jobs-reach-the-quarantine](good-jobs-reach-the-quarantine.md) | Good jobs can reach the quarantine |
| [mqtt-repeats-after-a-failure](mqtt-repeats-after-a-failure.md) | After the failure of a node, an MQTT publish with QoS 2 comes twice, and a will can follow a DISCONNECT or come again |
| [publish-follows-its-will](publish-follows-its-will.md) | A device's publish to another topic can follow its will, if its node is cut off |
| [access-outlasts-its-removal](access-outlasts-its-removal.md) | Access outlasts its removal |
| [reports-that-mislead](reports-that-mislead.md) | The age of the oldest message is too low after a salvage |
| [given-up-voters-serve-the-old-metadata](given-up-voters-serve-the-old-metadata.md) | Voters that a recovery gave up can return together, and confirm by the old bindings |
| [forgotten-bindings-drop-publishes](forgotten-bindings-drop-publishes.md) | After a recovery of the metadata, some publishes for forgotten bindings are confirmed and dropped |
| [delete-on-full-disks-drops-letters](delete-on-full-disks-drops-letters.md) | A plain delete drops the `at-least-once` letters that have filled the disks |
| [lagging-follower-cannot-catch-up-on-full-disks](lagging-follower-cannot-catch-up-on-full-disks.md) | A follower that lagged while all disks filled up may have no room to catch up |
| [limits-are-passed](limits-are-passed.md) | `reject-publish` and `max-stored-bytes` can be passed |
| [snapshots-of-most-disks-lose-messages](snapshots-of-most-disks-lose-messages.md) | If most machines go back to one snapshot, what was confirmed since is lost |
| [quarantine-fills-its-vhost](quarantine-fills-its-vhost.md) | Poison messages can fill the quarantine, and so block their vhost |
| [first-delivery-is-read-after-its-repeat](first-delivery-is-read-after-its-repeat.md) | An unflagged delivery can be read after its flagged repeat |
| [consumer-overtakes-behind-a-proxy](consumer-overtakes-behind-a-proxy.md) | A consumer whose close a proxy holds back gets later messages before its own |
| [request-behind-a-proxy-takes-later-messages](request-behind-a-proxy-takes-later-messages.md) | A purge, delete, unbind or cancel that a proxy holds back takes effect after its client has given up |
| [amqplib-closes-a-blocked-connection-in-silence](amqplib-closes-a-blocked-connection-in-silence.md) | On a blocked connection, amqplib's close returns normally although its unconfirmed publishes are dropped |
| [disk-filled-in-an-instant-stalls-its-log](disk-filled-in-an-instant-stalls-its-log.md) | Another program that fills a roomy disk in an instant can stall that node until room is freed |
| [restart-in-a-drain-moves-more-copies](restart-in-a-drain-moves-more-copies.md) | A restart in the middle of a drain has far more copies moved than the drain needs |
| [mildly-sick-node-is-not-named](mildly-sick-node-is-not-named.md) | A node that is only a little slow is named late or never, and other nodes' clients feel it |
| [status-is-silent-under-a-new-leader](status-is-silent-under-a-new-leader.md) | A new leader of the metadata does not answer for the status until the nodes have reported |
| [drain-waits-for-a-starved-member](drain-waits-for-a-starved-member.md) | A drain takes minutes if a starved node stays beside a dead leaver |
| [drain-waits-for-its-only-slow-target](drain-waits-for-its-only-slow-target.md) | A drain does not end while its only possible target is seconds behind |
| [closing-a-crowd-delays-other-vhosts](closing-a-crowd-delays-other-vhosts.md) | Closing a channel with thousands of consumers holds up other vhosts |
| [memory-alarm-stops-workers-that-publish](memory-alarm-stops-workers-that-publish.md) | Under the memory alarm, a worker that publishes cannot work its backlog off |
| [some-commits-are-not-atomic](some-commits-are-not-atomic.md) | A very large commit, or one with several sources, is not atomic |
| [late-ack-follows-an-unread-rejection](late-ack-follows-an-unread-rejection.md) | Over AMQP 1.0, a late ack still counts although its worker has not read a rejection |
| [only-sound-copy-needs-an-operator](only-sound-copy-needs-an-operator.md) | A queue can need an operator although each of its messages has a sound copy |
| [largest-messages-delay-other-vhosts](largest-messages-delay-other-vhosts.md) | One user's largest messages hold up other vhosts |
| [protonj2-hangs-when-it-reconnects](protonj2-hangs-when-it-reconnects.md) | ProtonJ2 hangs for good if two sends meet the end of its connection |
| [single-queues-stall-under-overload](single-queues-stall-under-overload.md) | Under heavy overload, single queues confirm nothing for many seconds |
| [named-exclusive-queue-stops-in-an-outage](named-exclusive-queue-stops-in-an-outage.md) | An exclusive queue that its client has named stops two minutes into an outage of the metadata |
| [copies-records-of-deliveries-have-no-account](copies-records-of-deliveries-have-no-account.md) | Deliveries that many other nodes' consumers hold can take a node past its memory limit |
| [large-held-jobs-stall-full-disks](large-held-jobs-stall-full-disks.md) | On full disks, a worker that holds many very large jobs and republishes them stands still |
| [late-retry-loop-outgrows-its-loan](late-retry-loop-outgrows-its-loan.md) | A retry loop that is set up after its backlog stops if its records outgrow the vhost's room for letters |
| [hopeless-batch-blocks-its-queue](hopeless-batch-blocks-its-queue.md) | A transaction that can never fit its target comes again for ever |
| [blackout-beside-a-dead-node](blackout-beside-a-dead-node.md) | After a blackout beside a dead node, its queues wait although their majority is back |
| [drills-node-blocks-the-true-cluster](drills-node-blocks-the-true-cluster.md) | A node from a restore drill that has kept the secret blocks all publishers of the true cluster |
| [flood-of-methods-delays-a-timeout](flood-of-methods-delays-a-timeout.md) | A client that floods its channel with methods puts off its own consumer timeout |
| [founder-waits-for-a-restarted-newcomer](founder-waits-for-a-restarted-newcomer.md) | A lone founder that reboots with one newcomer in its `--join` waits, unless that has run since it was refused |
| [guesses-delay-right-logins](guesses-delay-right-logins.md) | Guesses at a password delay that user's right logins from the same address by up to 21 s |
| [large-letter-waits-for-room](large-letter-waits-for-room.md) | A dead letter of over half a disk's free space waits until there is room |
| [migrate-from-rabbitmq-strips-amqp-1-0](migrate-from-rabbitmq-strips-amqp-1-0.md) | A move from RabbitMQ can strip the fields that only AMQP 1.0 has |
| [new-binding-waits-for-a-dead-node](new-binding-waits-for-a-dead-node.md) | A new binding waits about 5 s for a dead node |
| [one-full-disk-refuses-new-queues](one-full-disk-refuses-new-queues.md) | In a cluster of three, one full disk can refuse all new queues, and an import's refused items are still logged |
| [possible-result-stops-a-sessions-acks](possible-result-stops-a-sessions-acks.md) | At a limit, an AMQP 1.0 session that publishes while it holds deliveries cannot consume its way out |
| [power-cut-beside-a-dead-node](power-cut-beside-a-dead-node.md) | Beside a dead node, one more power cut can stop queues whose majority runs |
| [publishes-wait-behind-consumes](publishes-wait-behind-consumes.md) | A worker that publishes stops at its prefetch until its channel's other consumers have started |
| [records-of-deaths-stall-a-full-disk](records-of-deaths-stall-a-full-disk.md) | On a full disk, a retry loop stops if the records of its backlog's deaths need more room than is free |
| [settled-publish-stops-a-sessions-acks](settled-publish-stops-a-sessions-acks.md) | At a limit, an AMQP 1.0 session that sends its messages settled cannot consume its way out |
| [stopped-import-refuses-unroutable-results](stopped-import-refuses-unroutable-results.md) | A stopped import refuses messages that its bindings will not route either |
| [unfinished-deliveries-starve-others](unfinished-deliveries-starve-others.md) | AMQP 1.0 sessions that leave large deliveries unfinished stop a node's other consumers for a minute |
| [retries-outrun-their-audit-on-full-disks](retries-outrun-their-audit-on-full-disks.md) | On full disks, retry loops that also feed an audit queue use up the reserve, and stop for good |

| fixed | |
|---|---|
| [deferred-waiver-is-not-audited](deferred-waiver-is-not-audited.md) | A deferred `proceed-without` takes effect without a record in the audit |
| [deposed-leader-says-nothing](deposed-leader-says-nothing.md) | A failure in mid-move stalled a queue for a second longer than its election |
| [offer-to-a-copy-in-doubt-waits](offer-to-a-copy-in-doubt-waits.md) | A few queues took 20 s longer to converge after an old disk or a power cut |
| [old-disk-freezes-its-node](old-disk-freezes-its-node.md) | A dense node on an old disk froze for seconds |
| [report-of-a-passing-state-stays](report-of-a-passing-state-stays.md) | A drain waited for queues that had long settled |
| [slow-follower-misses-the-last-commit](slow-follower-misses-the-last-commit.md) | Idle followers stayed an entry behind for half a minute |
| [http-publish-without-a-payload](http-publish-without-a-payload.md) | A publish over HTTP without `payload` stores an empty message |
| [console-leaves-out-four-things](console-leaves-out-four-things.md) | The console leaves out bytes, a client's name, clients on a drained node, and the end of a purge |
| [needless-refusals](needless-refusals.md) | Slow metadata can refuse what should pass |
| [sound-nodes-blame-their-links](sound-nodes-blame-their-links.md) | On a large and crowded network, sound nodes blame their own links |
| [migrate-preview-harms-sound-queues](migrate-preview-harms-sound-queues.md) | The mover's preview reordered and flagged dead letters, and failed sound queues. It was never released |
| [auto-delete-exchange-outlives-its-queue](auto-delete-exchange-outlives-its-queue.md) | An auto-delete exchange can outlive its last queue |
| [deleted-administrator-can-waive](deleted-administrator-can-waive.md) | A deleted administrator can run `proceed-without` at a node that missed the deletion |
| [traded-result-takes-another-route](traded-result-takes-another-route.md) | A result's second try was lost if it took another route |
| [migrate-is-done-beside-queues-that-it-cannot-empty](migrate-is-done-beside-queues-that-it-cannot-empty.md) | `migrate` exited with 0 although an auto-delete queue, a stream or a subscription still had messages |
| [repeated-restore-skips-a-lossy-queue](repeated-restore-skips-a-lossy-queue.md) | Before the finalize, a repeated restore skipped a queue that a lossy one had left empty |
| [delayed-result-goes-with-its-exchange](delayed-result-goes-with-its-exchange.md) | A commit dropped its job and a delayed result, if the result's auto-delete exchange had been deleted |
| [killed-mover-drops-a-last-attempt](killed-mover-drops-a-last-attempt.md) | With `--allow-last-attempts`, a mover that was killed made the source drop the messages on their last attempt |
| [close-refuses-a-result-and-counts-its-ack](close-refuses-a-result-and-counts-its-ack.md) | An orderly close in a full vhost refused a worker's result, and counted its ack |
| [voter-deposes-a-slow-winner](voter-deposes-a-slow-winner.md) | A voter deposed the slow candidate that it had just elected |
| [stored-result-undoes-its-ack](stored-result-undoes-its-ack.md) | A result that one full queue took and another dead-lettered still undid its ack |
| [forgotten-ids-drop-wills](forgotten-ids-drop-wills.md) | A session that had forgotten IDs dropped every further will with QoS 0 |
| [console-misleads-in-four-places](console-misleads-in-four-places.md) | The console denied drops, forgot a good login, and made two poor comparisons |
| [restore-loses-keys-in-silence](restore-loses-keys-in-silence.md) | A restore could give messages to a queue that lacked the policy for their keys |
| [migrate-ends-too-soon](migrate-ends-too-soon.md) | `migrate` exited with 0 beside RabbitMQ's delayed exchanges, and after a late limit on the way back |
| [status-shows-no-bytes-left-in-a-move](status-shows-no-bytes-left-in-a-move.md) | Status could say for a second that no bytes were left while small backlogs were moving |
| [new-words-split-the-metadata](new-words-split-the-metadata.md) | An error's new words made the metadata's copies differ in a mixed cluster |
| [sick-link-loses-its-warning](sick-link-loses-its-warning.md) | A node with a capped link lost its warning when it came back from being down |
| [bad-input-is-misread](bad-input-is-misread.md) | A limit of `null` was imported as 0, and keys in other forms got a misleading error |
| [recovery-of-many-queues](recovery-of-many-queues.md) | `recover` took the last node past its memory limit, and counted only 10,000 stopped queues |
| [drain-hangs-after-a-recovery](drain-hangs-after-a-recovery.md) | After `recover --metadata`, the drain of the dead nodes never ended |
| [backup-holds-up-confirms](backup-holds-up-confirms.md) | A backup stopped the confirms of all queues in use |
| [restore-passes-the-memory-limit](restore-passes-the-memory-limit.md) | A restore of large messages took a node past its memory limit |
| [rotten-inode-stops-a-salvage](rotten-inode-stops-a-salvage.md) | One rotten inode stopped `inspect --salvage` altogether |
| [closed-queue-is-restored-twice](closed-queue-is-restored-twice.md) | A restore doubled a closed queue's letters, and the next backup had two queues of one name |
| [republish-lacks-the-quarantine](republish-lacks-the-quarantine.md) | `republish` stopped at the first letter of a quarantine that the cluster did not have yet |
| [bad-sector-stops-a-restore](bad-sector-stops-a-restore.md) | One bad sector stopped `restore --accept-loss` for all queues |
| [known-damage-is-counted-and-reused](known-damage-is-counted-and-reused.md) | After a failed `verify`, `prune` deleted the last sound backup, and new backups reused the damage |
| [lossy-restore-doubles-and-skips](lossy-restore-doubles-and-skips.md) | A repeated `restore --accept-loss` doubled some messages, skipped others, and exited with 0 |
| [migrate-waits-for-ever](migrate-waits-for-ever.md) | `migrate` and `republish` could wait for ever for a broker, even after Ctrl-C |
| [moved-sessions-are-deaf](moved-sessions-are-deaf.md) | MQTT's sessions that came from RabbitMQ, or went there, were present and deaf |
| [migrate-leaves-retained-messages](migrate-leaves-retained-messages.md) | `migrate` left every retained message behind, and exited with 0 |
| [repeated-restore-revives-retained-messages](repeated-restore-revives-retained-messages.md) | A repeated restore brought back a retained message that a client had cleared |
| [backup-does-not-fit-its-twin](backup-does-not-fit-its-twin.md) | A verified backup could not be restored into a cluster like its own |
| [older-command-omits-retained-messages](older-command-omits-retained-messages.md) | An older `backup` or `restore` left out retained messages, and exited with 0 |
| [large-backup-cannot-be-read](large-backup-cannot-be-read.md) | A complete backup of over 131,072 queues with messages could not be read |
| [disconnect-drops-what-stands-behind-a-subscribe](disconnect-drops-what-stands-behind-a-subscribe.md) | An MQTT DISCONNECT dropped the packets behind a SUBSCRIBE or UNSUBSCRIBE |
| [next-connection-drops-the-last-ones-publishes](next-connection-drops-the-last-ones-publishes.md) | An MQTT client's next connection, or the tenth second after its DISCONNECT, dropped its publishes |
| [mqtt-drops-were-not-counted](mqtt-drops-were-not-counted.md) | `drover drops` missed MQTT messages that a node had read |
| [close-resets-a-devices-pubacks](close-resets-a-devices-pubacks.md) | A drain's close destroyed the PUBACKs that it owed an MQTT client |
| [session-takes-its-vhosts-defaults](session-takes-its-vhosts-defaults.md) | MQTT sessions took their vhost's delivery limit and priorities |
| [will-deadlocks-a-full-vhost](will-deadlocks-a-full-vhost.md) | An MQTT will kept a full vhost or disk from ever draining |
| [will-passes-a-topic-permission](will-passes-a-topic-permission.md) | An MQTT will passed a topic permission, and was counted for the administrators |
| [refused-connect-ousts-a-device](refused-connect-ousts-a-device.md) | A refused MQTT CONNECT closed the rightful device |
| [names-differ-in-permissions-and-topics](names-differ-in-permissions-and-topics.md) | Over MQTT, names meant other things in permissions than in topics and queues |
| [stalled-subscriber-fills-the-disk](stalled-subscriber-fills-the-disk.md) | One MQTT subscriber with QoS 0 that stopped reading blocked every publisher |
| [wills-block-their-subscribers](wills-block-their-subscribers.md) | A wave of MQTT wills shut their subscribers' sessions for eleven minutes |
| [unsubscribe-leaves-a-restored-subscription](unsubscribe-leaves-a-restored-subscription.md) | An MQTT UNSUBSCRIBE was acknowledged and did nothing, and `$share/` was granted |
| [ordinary-devices-cannot-stay-connected](ordinary-devices-cannot-stay-connected.md) | Ordinary MQTT devices could not stay connected |
| [init-returns-before-the-cluster-has-formed](init-returns-before-the-cluster-has-formed.md) | `drover init` returned before the other nodes had joined |
| [stuck-holder-slows-every-get](stuck-holder-slows-every-get.md) | One worker whose results waited for a dead queue slowed every get of a sound queue |
| [delayed-broadcast-freezes-its-node](delayed-broadcast-freezes-its-node.md) | One delayed broadcast froze its node |
| [suspended-node-confirms-past-a-binding](suspended-node-confirms-past-a-binding.md) | A machine that was suspended confirmed under a lease that had ended |
| [retained-pages-pass-the-memory-limit](retained-pages-pass-the-memory-limit.md) | Devices that did not read their retained messages took a node past its memory limit |
| [wildcards-over-retained-topics-stall-other-vhosts](wildcards-over-retained-topics-stall-other-vhosts.md) | A wildcard over many retained topics stalled other vhosts |
| [restored-voters-have-the-true-metadata-erased](restored-voters-have-the-true-metadata-erased.md) | A report from restored machines had the true voters erase the metadata |
| [metadata-snapshot-is-one-buffer](metadata-snapshot-is-one-buffer.md) | Large metadata took voters past their memory limit, and could not be sent to a new one |
| [limit-on-moves-lets-a-window-of-entries-pass](limit-on-moves-lets-a-window-of-entries-pass.md) | A limit on moves let many small copies pass at once |
| [revocation-does-not-name-silent-nodes](revocation-does-not-name-silent-nodes.md) | A revocation was answered as done, without a word of the silent nodes that lacked it |
| [drain-hangs-beside-a-suspect](drain-hangs-beside-a-suspect.md) | An AMQP 1.0 drain was never answered while another link of its session held a suspect |
| [connection-close-refuses-a-client-id](connection-close-refuses-a-client-id.md) | `drover connection close` refused a device's client ID |
| [health-is-ok-while-nobody-is-served](health-is-ok-while-nobody-is-served.md) | Health was `ok` while an upgraded cluster admitted nobody, and status counted the metadata as a queue |
| [drops-denies-a-drop](drops-denies-a-drop.md) | `drover drops` said that no message was dropped when its search or its limit hid the row |
| [overview-counts-copies](overview-counts-copies.md) | The overview counted copies as publishes, and its rates and growth were wrong |
| [patterns-are-compiled-for-each-device](patterns-are-compiled-for-each-device.md) | Patterns were compiled for each client ID and each will |
| [broadcast-wakes-more-than-memory-holds](broadcast-wakes-more-than-memory-holds.md) | 120 small broadcasts to 21,000 idle queues blocked every vhost for minutes |
| [polled-queue-expires-behind-a-suspect](polled-queue-expires-behind-a-suspect.md) | A queue expired while a worker polled it |
| [partition-expires-a-queue-in-use](partition-expires-a-queue-in-use.md) | A partition expired a queue whose declares were being answered |
| [drained-node-on-an-old-disk-shows-as-drained](drained-node-on-an-old-disk-shows-as-drained.md) | A drained node that returns on an old disk shows as drained before it has erased that |
| [busy-node-is-called-sick](busy-node-is-called-sick.md) | A sound node was called sick when all were short of CPU |
| [burst-of-declares-fails-when-cpu-is-short](burst-of-declares-fails-when-cpu-is-short.md) | A burst of declarations closed its connections when the metadata's leader was starved |
| [drain-hides-an-outage-from-expiry](drain-hides-an-outage-from-expiry.md) | An outage in a drain did not put off `x-expires` |
| [node-without-inodes-moves-copies-for-ever](node-without-inodes-moves-copies-for-ever.md) | A node that was short of inodes kept copies moving for ever |
| [rotten-inode-is-never-repaired](rotten-inode-is-never-repaired.md) | A cold file that could not be opened was never repaired, and could stop its queue |
| [idle-neighbour-ends-a-ttl-early](idle-neighbour-ends-a-ttl-early.md) | A TTL ended early, because another idle queue set the shelf's clock |
| [abandoned-delete-undoes-a-bind](abandoned-delete-undoes-a-bind.md) | An abandoned delete undid a later bind |
| [seal-is-believed-before-a-waiver-is-reported](seal-is-believed-before-a-waiver-is-reported.md) | A given-up copy's seal was believed until the new leader had reported the waiver |
| [ids-are-forgotten-in-silence](ids-are-forgotten-in-silence.md) | De-duplication forgot IDs within their window, and stored their repeats unflagged |
| [one-full-target-stops-a-wide-route](one-full-target-stops-a-wide-route.md) | One full target among 50,000 stopped the dead letters of all the others |
| [ack-crosses-its-results-rejection](ack-crosses-its-results-rejection.md) | An AMQP 1.0 worker that did not wait for outcomes lost a job with its result |
| [large-message-skips-readable-headers](large-message-skips-readable-headers.md) | A message of over 256 KiB was sent with headers that its reader's library cannot read |
| [restart-sets-purged-messages-aside](restart-sets-purged-messages-aside.md) | A restart set the files of purged queues aside, and a drain then left them on the disk |
| [start-destroys-what-it-should-set-aside](start-destroys-what-it-should-set-aside.md) | After a lost batch, a start destroyed sound entries and cold blocks that it should have set aside |
| [dead-connection-waits-for-room](dead-connection-waits-for-room.md) | A dead connection whose publish waited for room kept its exclusive queues and its memory |
| [closed-consumer-is-overtaken](closed-consumer-is-overtaken.md) | A consumer whose connection was closing got later messages elsewhere before its own |
| [deleted-exchange-hides-the-alternate](deleted-exchange-hides-the-alternate.md) | Deleting a bound exchange dropped messages that an alternate would have taken |
| [purge-takes-a-paused-workers-jobs](purge-takes-a-paused-workers-jobs.md) | A purge, or a delete with `if-unused`, took a paused worker's jobs back and dropped them |
| [late-no-wait-purge-takes-later-messages](late-no-wait-purge-takes-later-messages.md) | A purge, delete or unbind with `no-wait` that a node read late took newer messages |
| [hung-catalog-takes-memory](hung-catalog-takes-memory.md) | A hung write to a catalog took memory without a bound, and nothing noticed it |
| [drain-of-a-failing-disk-never-ends](drain-of-a-failing-disk-never-ends.md) | The drain of a node that could not delete a file never ended |
| [drain-never-leaves-a-target-that-stores-nothing](drain-never-leaves-a-target-that-stores-nothing.md) | A drain never left a target that could write no cold file |
| [lagging-follower-is-called-low-on-disk](lagging-follower-is-called-low-on-disk.md) | One lagging follower blocked its queues' publishers, as "low on disk" |
| [sick-node-strands-its-clients](sick-node-strands-its-clients.md) | A node with a full link kept its clients waiting, and stayed ready |
| [drain-crowds-out-clients](drain-crowds-out-clients.md) | When CPU was short, a drain took the p99 of confirms from under 1 s to between 10 and 28 |
| [backup-cannot-read-unused-queues](backup-cannot-read-unused-queues.md) | A backup could not read queues that were born idle and never used |
| [roll-calls-a-starting-node-down](roll-calls-a-starting-node-down.md) | `drover roll` said that a node went down while its cells were still starting |
| [returned-leaver-is-drained-before-it-has-erased](returned-leaver-is-drained-before-it-has-erased.md) | A leaver that returns shows as drained before it has erased its messages |
| [accepted-delayed-message-is-dropped](accepted-delayed-message-is-dropped.md) | Over AMQP 1.0, an accepted delayed message was dropped if it had no route when it was due |
| [publish-in-doubt-is-stored-twice](publish-in-doubt-is-stored-twice.md) | A publish in doubt at a queue's end was stored in the next queue too |
| [commit-hangs-on-4097-gone-subscribers](commit-hangs-on-4097-gone-subscribers.md) | A commit never ended once over 4,096 of its subscribers had gone |
| [delete-drops-letters-without-a-route](delete-drops-letters-without-a-route.md) | A plain delete dropped `at-least-once` letters that had no route just then |
| [crashed-worker-ends-a-redeclared-queue](crashed-worker-ends-a-redeclared-queue.md) | A crashed worker took along a queue that was declared after its crash |
| [commit-is-checked-by-name](commit-is-checked-by-name.md) | A commit dropped one result, because a redeclared queue took another |
| [result-goes-with-a-queue-that-ends-first](result-goes-with-a-queue-that-ends-first.md) | A committed result was dropped if its queue ended before it arrived |
| [close-with-an-error-counts-as-orderly](close-with-an-error-counts-as-orderly.md) | A client that closed with an error counted as having left in order |
| [failure-drops-unmarked-jobs](failure-drops-unmarked-jobs.md) | A consumer's failure dropped the jobs of its auto-delete queue that lacked a mark |
| [delete-drops-an-amqp-1-0-workers-jobs](delete-drops-an-amqp-1-0-workers-jobs.md) | A delete dropped the jobs that a worker of AMQP 1.0 held |
| [new-metadata-leaders-stall-after-a-large-blackout](new-metadata-leaders-stall-after-a-large-blackout.md) | After a blackout of a million queues, each new leader of the metadata stalls and is deposed |
| [dense-nodes-recover-slowly](dense-nodes-recover-slowly.md) | After a blackout of dense nodes, queues in use wait for all the unused ones |
| [will-follows-a-disconnect](will-follows-a-disconnect.md) | An MQTT will is sent after a DISCONNECT, if the device's next node has just been cut off |
| [next-node-repeats-a-will](next-node-repeats-a-will.md) | An MQTT will comes twice, if the device's next node has just been cut off |
| [two-successors-send-a-will](two-successors-send-a-will.md) | Two healthy nodes each send an MQTT will, if its device tries one and then the other |
| [large-publishes-outrun-consumers](large-publishes-outrun-consumers.md) | Consumers of large messages fall behind for as long as publishers saturate their queue |
| [migrate-strands-a-skipped-queues-letters](migrate-strands-a-skipped-queues-letters.md) | `migrate` exited with 0 while a skipped retry queue still fed a moved one |
| [dry-run-passes-an-empty-queue](dry-run-passes-an-empty-queue.md) | `migrate --dry-run` exited with 0 for an empty queue that the move would refuse |
| [repaired-disk-stays-old](repaired-disk-stays-old.md) | A disk that had caught up long ago was still called old |
| [thawed-node-admits-a-revoked-user](thawed-node-admits-a-revoked-user.md) | A node that has just thawed admits a user who was revoked meanwhile |
| [deleted-user-returns-after-a-crash](deleted-user-returns-after-a-crash.md) | An administrator who was deleted just before every node crashed can log in at a node that starts alone |
| [erased-copy-returns-beside-its-seat](erased-copy-returns-beside-its-seat.md) | After damage to the log, a node had an erased copy of a queue beside the seat of that queue |
| [busy-node-vouches-for-a-client-that-left](busy-node-vouches-for-a-client-that-left.md) | A consumer that left a starved node overtook the messages that it had held there |
| [very-slow-copy-counts-as-down](very-slow-copy-counts-as-down.md) | A queue that needs a copy whose syncs take over 2 s is not served |
| [slow-new-voter-stops-a-drain](slow-new-voter-stops-a-drain.md) | A drain waits for a very slow node that is to become a voter of the metadata |
| [four-small-wrong-answers](four-small-wrong-answers.md) | A health check, a rejected root, the body of a DELETE and a closed copy's name |
| [log-is-read-on-the-loop](log-is-read-on-the-loop.md) | The log reads entries that its cache lacks on the event loop |
| [drain-drops-a-workers-jobs](drain-drops-a-workers-jobs.md) | A drain of a worker's node ended its auto-delete queue, and dropped its jobs |
| [reject-publish-is-not-exact](reject-publish-is-not-exact.md) | Three kinds of message can pass a `reject-publish` limit, which P20 calls exact |
| [stop-overtakes-its-last-connections-close](stop-overtakes-its-last-connections-close.md) | An orderly stop can overtake its last connection's close, and lose a waiting commit's results |
| [stop-cannot-make-the-first-quarantine](stop-cannot-make-the-first-quarantine.md) | The orderly stop of a lone node loses a waiting commit's results, if its vhost has no quarantine yet |
| [relays-spare-copies-fill-the-vhost](relays-spare-copies-fill-the-vhost.md) | Subscribers that come and go fill the quarantine with a relay's delivered events, until the vhost blocks |
| [lingering-queue-drops-a-returning-workers-jobs](lingering-queue-drops-a-returning-workers-jobs.md) | A dead worker's queue whose letter waits drops plain jobs at once, although the worker comes back to it |
| [lingering-queue-blocks-its-vhost](lingering-queue-blocks-its-vhost.md) | A dead worker's queue whose letter waits passes its length limit, and blocks its vhost |
| [failed-commit-is-not-always-kept](failed-commit-is-not-always-kept.md) | The result of a deleted queue's job is lost if its commit cannot reach the quarantine |
| [ending-queue-nacks-the-alternates-jobs](ending-queue-nacks-the-alternates-jobs.md) | A dead subscriber's queue nacks, as it ends, what its alternate exchange would take |
| [broken-link-nacks-after-a-redeclare](broken-link-nacks-after-a-redeclare.md) | A broken link can nack a publish to a queue that has just been declared again |
| [republish-gives-a-ttl-that-came-after-the-copy](republish-gives-a-ttl-that-came-after-the-copy.md) | `republish` gives old messages a TTL that was set after their disk was copied |
| [older-queue-drops-letters-under-a-skipped-policy](older-queue-drops-letters-under-a-skipped-policy.md) | A queue from before cluster version 4 drops dead letters under a policy that RabbitMQ would skip |
| [import-takes-a-misspelt-route-in-arguments](import-takes-a-misspelt-route-in-arguments.md) | An import makes a queue whose own limit sheds into a misspelt dead-letter route |
| [moved-letter-has-no-room-for-its-queue](moved-letter-has-no-room-for-its-queue.md) | A moved letter with nearly full headers cannot move back from the quarantine |
| [move-back-goes-round-a-loop-once](move-back-goes-round-a-loop-once.md) | `move-back` takes a letter back round a retry loop only once |
| [migrate-empties-a-stomp-subscription](migrate-empties-a-stomp-subscription.md) | `migrate` took an offline STOMP subscriber's messages to where it could not read them |
| [migrate-replaces-a-password-unsaid](migrate-replaces-a-password-unsaid.md) | `migrate --only` replaced a user's password, and did not name the user |
| [several-nodes-letters-pass-a-vhosts-bound](several-nodes-letters-pass-a-vhosts-bound.md) | Several nodes' dead letters take a vhost past three times its limit |
| [login-refused-after-its-permission](login-refused-after-its-permission.md) | A login is refused just after its permission was given |
| [slow-network-is-blamed-on-single-nodes](slow-network-is-blamed-on-single-nodes.md) | When the whole network slowed down at once, `links_slow` named sound nodes |
| [hung-disk-keeps-its-clients](hung-disk-keeps-its-clients.md) | A node whose disk had hung admitted deleted users, and nacked its clients for ever |
| [half-dead-node-keeps-its-leaders](half-dead-node-keeps-its-leaders.md) | A node that stalled now and then, or whose reads hung, kept its leaders |
| [second-historys-term-stops-the-true-cluster](second-historys-term-stops-the-true-cluster.md) | The true cluster serves nobody once it has heard a second history's higher term |
| [slow-disk-keeps-a-drain-from-ending](slow-disk-keeps-a-drain-from-ending.md) | One slow disk kept a drain from ending, and nothing was listed as blocked |
| [larger-disk-takes-all-leaders](larger-disk-takes-all-leaders.md) | A larger disk took all leaders, huge disks raised a false warning, and a returning node stayed empty |
| [log-advises-a-needless-risk](log-advises-a-needless-risk.md) | The log advised commands that can lose data, for a wait that ended by itself |
| [republish-misses-new-deduplication](republish-misses-new-deduplication.md) | Beside nodes of v0.4.0, de-duplication that is turned on later can drop republished delayed messages |
| [removed-island-confirms-before-finalize](removed-island-confirms-before-finalize.md) | Before an upgrade is finalized, a node that is removed while it runs cut off can confirm for a deleted non-durable queue |
| [java-cannot-read-a-python-publishers-integer](java-cannot-read-a-python-publishers-integer.md) | One integer from Celery's library stopped a Java consumer for good |
| [drain-waits-for-another-links-message](drain-waits-for-another-links-message.md) | A drain over AMQP 1.0 waited for another link's unfinished message |
| [refused-result-repeats-other-jobs](refused-result-repeats-other-jobs.md) | A result that is always refused repeats an AMQP 1.0 worker's other jobs |
| [small-queue-outgrows-a-large-drain](small-queue-outgrows-a-large-drain.md) | In a drain of hundreds of queues, a small one can take the room that the drain needs |
| [unnoticed-pause-lets-a-declare-undo-a-delete](unnoticed-pause-lets-a-declare-undo-a-delete.md) | After a pause of under half a second, an abandoned declare can undo a later delete |
| [lost-permission-charges-after-five-minutes](lost-permission-charges-after-five-minutes.md) | A lost permission costs a worker's jobs attempts after five minutes |
| [a-librarys-close-drops-prefetched-jobs](a-librarys-close-drops-prefetched-jobs.md) | A delivery limit drops the jobs that a library gives back before it cancels |
| [move-expires-into-a-queue-that-passes-refusals-on](move-expires-into-a-queue-that-passes-refusals-on.md) | `migrate` moved into a new TTL whose letters a `reject-publish-dlx` queue dropped |
| [subscribers-queue-opens-an-uncommitted-message](subscribers-queue-opens-an-uncommitted-message.md) | A subscriber's server-named queue lets another user read and take an uncommitted message |
| [purge-behind-a-full-socket-takes-later-messages](purge-behind-a-full-socket-takes-later-messages.md) | After a long pause, an abandoned purge whose close is behind a full socket takes later messages |
| [ending-queue-closes-a-relay](ending-queue-closes-a-relay.md) | The end of a subscriber's queue cost a relay its own auto-delete queue |
| [short-cut-drops-a-gone-workers-jobs](short-cut-drops-a-gone-workers-jobs.md) | A worker that left during a short cut took along the jobs that were confirmed after it had gone |
| [declined-policy-passes-a-restores-guards](declined-policy-passes-a-restores-guards.md) | A restore filled a queue without a policy that the import had declined |
| [move-expires-old-messages-into-a-bounded-queue](move-expires-old-messages-into-a-bounded-queue.md) | `migrate` let old messages expire into a queue that dropped them at its length limit |
| [move-into-a-targets-ttl-drops-messages](move-into-a-targets-ttl-drops-messages.md) | `migrate` moved messages under a TTL that only the target had, and whose route dropped them |
| [skipped-policys-own-key-drops-letters](skipped-policys-own-key-drops-letters.md) | A later queue took the route of a policy that RabbitMQ skips, and its dead letters were dropped |
| [hang-up-behind-an-unread-body-is-not-seen](hang-up-behind-an-unread-body-is-not-seen.md) | An abandoned HTTP purge, unbind or exchange delete takes what comes later if its request has a body |
| [http-get-takes-messages-for-a-client-lost-in-a-cut](http-get-takes-messages-for-a-client-lost-in-a-cut.md) | An HTTP get that waits out a cut takes later messages for a client whose close the cut has hidden |
| [conditional-delete-takes-a-new-exchange](conditional-delete-takes-a-new-exchange.md) | A delete with `If-Match` can take an exchange that is made anew while the request is on its way |
| [delete-in-a-pause-leaves-no-job-and-no-result](delete-in-a-pause-leaves-no-job-and-no-result.md) | A delete during a pause of the worker's node leaves neither the job nor its result |
| [failed-commits-pass-a-vhosts-bound](failed-commits-pass-a-vhosts-bound.md) | Commits that fail together all pass the vhost's bound |
| [late-limit-drops-jobs-that-pika-gave-back](late-limit-drops-jobs-that-pika-gave-back.md) | A delivery limit that is set later drops jobs that only pika's closes have worn out |
| [orderly-stop-loses-a-waiting-commits-results](orderly-stop-loses-a-waiting-commits-results.md) | An orderly stop loses the results of commits that wait with a job of a deleted queue |
| [quarantined-results-pass-read-permissions](quarantined-results-pass-read-permissions.md) | A failed commit's messages can be read by a user who may read none of their queues |
| [ttl-refusal-traps-last-attempts](ttl-refusal-traps-last-attempts.md) | `migrate` took messages on their last attempt, and then refused them for their TTL |
| [dead-subscriber-blocks-its-vhost-again](dead-subscriber-blocks-its-vhost-again.md) | A dead subscriber's messages blocked its vhost from the quarantine |
| [dead-workers-queue-lingers](dead-workers-queue-lingers.md) | A dead worker's queue that waited for a dead letter nacked for ever, dropped jobs, or grew without limit |
| [subscribers-ttl-drops-the-alternates-messages](subscribers-ttl-drops-the-alternates-messages.md) | A dead subscriber's TTL or length limit dropped what an alternate exchange would have got |
| [two-bindings-lose-the-mark](two-bindings-lose-the-mark.md) | A message that matched two bindings of a dead worker's queue ended with it |
| [dead-workers-queue-still-confirms](dead-workers-queue-still-confirms.md) | A dead worker's auto-delete queue still confirms some messages, and ends with them |
| [late-cancel-deletes-a-redeclared-queue](late-cancel-deletes-a-redeclared-queue.md) | A cancel that a fault held up deleted an auto-delete queue that had been declared again |
| [republished-quarantine-cannot-move-back](republished-quarantine-cannot-move-back.md) | Letters that were republished to the quarantine could not move back |
| [spare-copy-fails-its-publish](spare-copy-fails-its-publish.md) | An alternate exchange's spare copy failed its publish, or evicted other messages |
| [roll-never-starts-beside-reply-queues](roll-never-starts-beside-reply-queues.md) | `drover roll` never gets going while clients make and drop reply queues |
| [move-back-drops-a-flag](move-back-drops-a-flag.md) | `move-back` dropped a letter's redelivered flag |
| [older-commands-get-wrong-advice](older-commands-get-wrong-advice.md) | Beside v0.4.0's commands, two errors gave the wrong advice |
| [salvage-calls-an-unread-queue-empty](salvage-calls-an-unread-queue-empty.md) | `inspect --salvage` called a queue that it could not read empty |
| [move-takes-a-ttl-away](move-takes-a-ttl-away.md) | After a TTL policy is lowered, a move takes the older messages' TTL away |
| [busy-nodes-pause-lets-a-bind-undo-an-unbind](busy-nodes-pause-lets-a-bind-undo-an-unbind.md) | After a long pause of a busy node, an abandoned bind undid a later unbind, and a declare a later delete |
| [abandoned-http-request-outlives-its-client](abandoned-http-request-outlives-its-client.md) | Over HTTP, an abandoned get, bind, unbind, declare or exchange delete goes on after a cut as if it were new |
| [lowered-ttl-drops-moved-messages](lowered-ttl-drops-moved-messages.md) | After a TTL was lowered, a move dropped messages that had most of an hour left |
| [import-does-not-save-an-unattended-queue](import-does-not-save-an-unattended-queue.md) | An import named a dead consumer's auto-delete queue, which then ended with the messages that followed |
| [declare-undoes-a-delete-that-got-404](declare-undoes-a-delete-that-got-404.md) | An abandoned declare or bind took effect after an HTTP `DELETE` had got 404 |
| [keys-return-to-a-dead-workers-queue](keys-return-to-a-dead-workers-queue.md) | A dead worker's queue took its share of the jobs again before it ended |
| [forgotten-fence-doubles-a-result](forgotten-fence-doubles-a-result.md) | A job of a deleted queue can leave two results after 32,768 later fences |
| [refused-commit-loses-a-deleted-sources-result](refused-commit-loses-a-deleted-sources-result.md) | A commit with a live job, a deleted source and a deleted target loses the deleted job's result |
| [rabbitmqs-nodes-join-at-once](rabbitmqs-nodes-join-at-once.md) | A test's cluster of RabbitMQ did not form |
| [test-reads-a-warnings-first-words](test-reads-a-warnings-first-words.md) | A test waited for words that a log has only if the other nodes answer in time |
| [move-expires-old-letters-into-nothing](move-expires-old-letters-into-nothing.md) | `migrate` let old messages expire along a route that keeps none |
| [restore-across-the-upgrade-skips-messages](restore-across-the-upgrade-skips-messages.md) | A restore that v0.4.0 began and this release repeated skipped messages |
| [restore-sets-limits-without-their-route](restore-sets-limits-without-their-route.md) | Beside a client's queue, a restore set limits and left out their route |
| [skipped-policy-displaces-a-key](skipped-policy-displaces-a-key.md) | A policy that RabbitMQ would skip took the key of a queue's dead letters away |
| [restores-dry-run-misses-refusals](restores-dry-run-misses-refusals.md) | A restore's dry run promises messages that the restore refuses over a policy |
| [policy-change-in-a-backup-stops-its-restore](policy-change-in-a-backup-stops-its-restore.md) | A limit that is set during a backup stops its restore |
| [republish-to-an-older-broker-gives-a-ttl](republish-to-an-older-broker-gives-a-ttl.md) | `republish --queue` to an older broker gives messages a TTL that they never had |
| [empty-reply-queue-costs-a-restore-its-policies](empty-reply-queue-costs-a-restore-its-policies.md) | One exclusive queue made a restore leave out its vhost's policies, and report success |
| [spare-copy-returns-unflagged](spare-copy-returns-unflagged.md) | An alternate exchange's spare copy can lack the redelivered flag, and can return to the queue that has the original |
| [undecided-routes-lose-messages](undecided-routes-lose-messages.md) | To keep a paused worker's keys in order, a hash exchange refused them, and messages were lost elsewhere |
| [republish-refuses-plain-delayed-messages](republish-refuses-plain-delayed-messages.md) | Before the finalization, `republish` stops at any delayed message with an ID |
| [migrate-calls-a-needed-binding-stray](migrate-calls-a-needed-binding-stray.md) | `migrate` said that only the target had a binding without a value |
| [lab-cannot-save-an-infinite-figure](lab-cannot-save-an-infinite-figure.md) | The lab could not save the report of a run with a power cut |
| [lowered-limit-refuses-a-restore](lowered-limit-refuses-a-restore.md) | A policy whose limit had been lowered since the backup stopped a restore |
| [released-restore-admits-a-queue-in-use](released-restore-admits-a-queue-in-use.md) | After `restore release`, a new restore added to a queue in use unasked |
| [delayed-exchange-drops-a-worn-out-job](delayed-exchange-drops-a-worn-out-job.md) | A delayed exchange without a route dropped a job that crashes had worn out |
| [deleted-exchange-quarantines-delivered-letters](deleted-exchange-quarantines-delivered-letters.md) | A letter that one queue had taken was also quarantined when its exchange was deleted |
| [quarantined-job-comes-back-unflagged](quarantined-job-comes-back-unflagged.md) | A job came back from the quarantine without the redelivered flag |
| [requeue-drops-restored-messages](requeue-drops-restored-messages.md) | `move-back`, or a get that requeues, dropped a restored queue's messages |
| [restore-forgets-that-routes-may-be-missing](restore-forgets-that-routes-may-be-missing.md) | A restored queue dropped the letters that its recovered original put in quarantine |
| [restore-skips-a-recreated-queue](restore-skips-a-recreated-queue.md) | After `recover --recreate-empty`, a backup that was restored before added nothing |
| [move-from-an-older-source-gives-a-ttl](move-from-an-older-source-gives-a-ttl.md) | A move from RabbitMQ or v0.4.0 gives old messages a TTL that they never had |
| [backup-of-a-held-queue-loses-its-hold](backup-of-a-held-queue-loses-its-hold.md) | A backup made during an unfinished restore comes back without its hold |
| [restore-brings-back-a-lifted-expiry](restore-brings-back-a-lifted-expiry.md) | A restore brings back an expiry that a recovery had lifted |
| [import-widens-a-binding-on-undefined](import-widens-a-binding-on-undefined.md) | A headers binding on the text `undefined` matches any value after a move from RabbitMQ |
| [retried-result-quarantines-finished-jobs](retried-result-quarantines-finished-jobs.md) | An AMQP 1.0 worker that retried a result had its finished jobs quarantined |
| [declare-blames-the-metadata](declare-blames-the-metadata.md) | A declare that waited for dead nodes blamed the metadata |
| [drain-leaves-too-few-copies](drain-leaves-too-few-copies.md) | The drain of a dead node left every queue with two copies, and status said `ok` |
| [packed-letters-grow-again](packed-letters-grow-again.md) | Packed letters grew many times over when they were moved back, published again or copied |
| [dead-subscriber-fills-its-vhost](dead-subscriber-fills-its-vhost.md) | A dead subscriber's auto-delete queue blocked a vhost with limits for five minutes |
| [dead-workers-queue-swallows-its-share](dead-workers-queue-swallows-its-share.md) | A dead worker's auto-delete queue went on taking its share of the jobs, and was then deleted with them |
| [movers-give-old-messages-a-ttl](movers-give-old-messages-a-ttl.md) | `migrate` and `republish` gave messages a TTL that they never had |
| [repeated-restore-skips-a-queue-that-it-made](repeated-restore-skips-a-queue-that-it-made.md) | A repeated restore skipped a queue that its first run had made |
| [republish-before-finalize-drops-delayed-messages](republish-before-finalize-drops-delayed-messages.md) | Before the finalization, de-duplication dropped republished delayed messages |
| [delete-hides-that-a-job-went-back](delete-hides-that-a-job-went-back.md) | A job can leave two results if its queue is deleted while a worker's node is cut off |
| [nested-returns-stay-in-memory](nested-returns-stay-in-memory.md) | Returned messages stayed in memory after hundreds of returns that were each ahead of the last |
| [restored-full-queue-drops-messages](restored-full-queue-drops-messages.md) | A restore's own delayed message evicted what consumers had held |
| [loan-passes-a-vhosts-limit](loan-passes-a-vhosts-limit.md) | With one consumer, a vhost's dead letters passed its `max-stored-bytes` many times over |
| [queue-outgrows-a-roomy-dead-node](queue-outgrows-a-roomy-dead-node.md) | During a drain, a queue could outgrow a dead node whose disk had been roomy |
| [interrupted-restore-refuses-its-repeat](interrupted-restore-refuses-its-repeat.md) | A restore that was interrupted among its definitions refused every repeat |
| [left-out-policy-drops-restored-messages](left-out-policy-drops-restored-messages.md) | A restored queue dropped its head for want of a policy that was left out |
| [partial-restore-drops-kept-letters](partial-restore-drops-kept-letters.md) | A restore that stopped at one queue dropped another's letters, which a recovery was keeping |
| [restore-sets-a-policy-over-server-named-queues](restore-sets-a-policy-over-server-named-queues.md) | A restore set an old policy over a live server-named queue |
| [wide-commit-is-not-atomic](wide-commit-is-not-atomic.md) | Bindings can make a small transaction too large to be atomic |
| [nacked-result-blocks-its-queue](nacked-result-blocks-its-queue.md) | A job that always had its worker refused something never reached its delivery limit |
| [unseen-refusals-use-up-attempts](unseen-refusals-use-up-attempts.md) | A delivery limit dropped the jobs of a worker that crashed because its results were refused |
| [short-cut-takes-a-redeclared-exchange](short-cut-takes-a-redeclared-exchange.md) | After a very short cut, a subscriber's old queue takes along the auto-delete exchange that it has declared again |
| [abandoned-bind-undoes-an-unbind](abandoned-bind-undoes-an-unbind.md) | A bind or a declare whose connection has closed can undo a later unbind or delete |
| [imported-route-passes-a-topic-permission](imported-route-passes-a-topic-permission.md) | After a restore or a move, a dead-letter route passed its declarer's topic permission |
| [migrate-waits-for-a-paused-api](migrate-waits-for-a-paused-api.md) | `migrate` waited for a paused node, although `--from-http` named others |
| [old-backups-queue-counts-as-different](old-backups-queue-counts-as-different.md) | A queue of v0.4.0 with unusual arguments counted as different after its restore |
| [repeated-restore-refills-a-deleted-queue](repeated-restore-refills-a-deleted-queue.md) | The repeat of a restore filled a queue again that it had released |
| [wrong-clocks-end-a-ttl-early](wrong-clocks-end-a-ttl-early.md) | A TTL could end early if all of a queue's machines rebooted with wrong clocks |
| [predictions-miss-spared-queues](predictions-miss-spared-queues.md) | A move could put a queue under a length limit that its source spares it |
| [skipped-policy-displaces-a-route](skipped-policy-displaces-a-route.md) | A policy that RabbitMQ would skip takes a queue's dead-letter exchange away |
| [old-retries-have-no-age](old-retries-have-no-age.md) | After an upgrade, `drop-head` could drop the newer of the retries that were already waiting |
| [large-commit-loses-a-deleted-sources-result](large-commit-loses-a-deleted-sources-result.md) | A very large or mixed commit whose source was deleted and whose target is full loses both job and result |
| [leaderless-queue-loses-its-earmark](leaderless-queue-loses-its-earmark.md) | A drain gives up the room of a queue that has no leader |
| [turned-back-declare-is-placed-twice](turned-back-declare-is-placed-twice.md) | A declare that the fence turned back was placed twice |
| [absent-successor-leaves-two-voters](absent-successor-leaves-two-voters.md) | A drain leaves the metadata with two voters if the only successor is down |
| [binary-properties-break-py-amqp](binary-properties-break-py-amqp.md) | A property that is not UTF-8 made py-amqp raise at each delivery |
| [declarers-scopes-cannot-be-mended](declarers-scopes-cannot-be-mended.md) | No change of scopes could free the letters of a queue that a token had declared |
| [many-scopes-quarantine-allowed-messages](many-scopes-quarantine-allowed-messages.md) | A token with over 1 KiB of scopes had its allowed messages quarantined |
| [quarantined-delayed-message-cannot-move-back](quarantined-delayed-message-cannot-move-back.md) | A delayed message in the quarantine could not be moved back |
| [a-look-lets-if-empty-delete-a-full-queue](a-look-lets-if-empty-delete-a-full-queue.md) | A look at a queue over HTTP let `if-empty` delete it with all its messages |
| [if-empty-drops-what-a-get-has-not-been-sent](if-empty-drops-what-a-get-has-not-been-sent.md) | A delete with `if-empty` destroyed the unsent messages of a get or a cancelled consumer |
| [no-wait-bind-before-a-close-is-dropped](no-wait-bind-before-a-close-is-dropped.md) | With no fault, a bind or declare with `no-wait` was dropped if its client exited at once |
| [redeclared-queue-ignores-its-limit](redeclared-queue-ignores-its-limit.md) | An auto-delete queue that was declared again ignored its `reject-publish` limit |
| [small-windows-wait-for-each-other](small-windows-wait-for-each-other.md) | AMQP 1.0 consumers whose windows were smaller than a message stalled and evicted each other |
| [retries-stall-a-full-vhost](retries-stall-a-full-vhost.md) | In a vhost at its `max-stored-bytes`, a retry loop that had no room kept for it stopped until the limit was raised |
| [old-disk-forgets-an-unreported-move](old-disk-forgets-an-unreported-move.md) | An old disk led a temporary queue that had moved away before the metadata heard of it |
| [leaders-flap-at-the-edge-of-the-alarm](leaders-flap-at-the-edge-of-the-alarm.md) | At the edge of the disk alarm, leaders changed every second and commits starved |
| [unacked-deliveries-are-undercounted](unacked-deliveries-are-undercounted.md) | Many unacknowledged deliveries take a node past its memory limit |
| [old-disk-founds-a-queue-again](old-disk-founds-a-queue-again.md) | An old disk founded a queue again while that queue was moving back to it |
| [old-disk-replaces-a-moving-temporary-queue](old-disk-replaces-a-moving-temporary-queue.md) | A node on an old disk replaced a queue with one copy, which was to move back to it, by an empty one |
| [audits-dead-letter-exchange-stops-retries](audits-dead-letter-exchange-stops-retries.md) | In a full vhost, a retry loop stopped if its audit queue had a dead-letter exchange |
| [letters-hold-the-memory-of-their-review](letters-hold-the-memory-of-their-review.md) | Dead letters held the memory that their own review waited for |
| [dead-subscriber-nacks-a-broadcast](dead-subscriber-nacks-a-broadcast.md) | A dead subscriber's full `reject-publish` queue nacked a broadcast for up to five minutes |
| [deleted-reply-queue-doubles-results](deleted-reply-queue-doubles-results.md) | An ack for a deleted reply queue made a live job's commit store in part |
| [restores-advice-lets-messages-expire](restores-advice-lets-messages-expire.md) | A restore keeps TTLs for a route that never comes back |
| [finalize-succeeds-beside-maintenance](finalize-succeeds-beside-maintenance.md) | Beside a node in maintenance, `upgrade finalize` succeeded although non-durable queues lacked their copies |
| [finalize-waits-on-an-old-cluster](finalize-waits-on-an-old-cluster.md) | `upgrade finalize` waited for a minute on a cluster of v0.4.0 with a node down |
| [non-durable-queues-stop-before-finalize](non-durable-queues-stop-before-finalize.md) | Before an upgrade was finalized, non-durable queues stopped two minutes into an outage of the metadata |
| [old-catalog-counts-against-a-full-disk](old-catalog-counts-against-a-full-disk.md) | One full disk of three refused every new queue at once, for a catalog that it already had |
| [dead-consumer-deletes-a-redeclared-queue](dead-consumer-deletes-a-redeclared-queue.md) | A failed node's consumer deleted an auto-delete queue that had been declared and filled since |
| [failed-subscriber-takes-a-redeclared-exchange](failed-subscriber-takes-a-redeclared-exchange.md) | An auto-delete queue that ended by a node's failure took along an exchange that had been declared since |
| [if-empty-drops-undelivered-messages](if-empty-drops-undelivered-messages.md) | After a node's death, a delete with `if-empty` destroyed messages that no client had been sent |
| [restore-reorders-migrated-messages](restore-reorders-migrated-messages.md) | A restore sorts a migrated backlog by priority again |
| [older-route-passes-a-topic-permission](older-route-passes-a-topic-permission.md) | A dead-letter route passed a topic permission if it was older than that, or another's |
| [republish-repeats-unflagged](republish-repeats-unflagged.md) | A second `drover republish` stored unflagged copies |
| [island-confirms-for-a-namesake](island-confirms-for-a-namesake.md) | An exclusive queue on a node that was given up can still confirm for its durable namesake |
| [collector-finds-a-freed-object](collector-finds-a-freed-object.md) | Go's collector ended a failing test with "found pointer to free object" |
| [follow-lets-queues-expire-when-a-node-hangs](follow-lets-queues-expire-when-a-node-hangs.md) | `migrate --follow` let a queue expire when the first listed node hung |
| [migrate-crowds-a-vhost](migrate-crowds-a-vhost.md) | `migrate` could take a vhost's last connections from its applications |
| [migrate-forgets-a-deletion](migrate-forgets-a-deletion.md) | `migrate` reported a deletion at the source only in the run that saw it |
| [import-reports-without-reading-back](import-reports-without-reading-back.md) | An import reported success for definitions that were gone |
| [long-turns-put-off-a-verdict](long-turns-put-off-a-verdict.md) | A node with many long turns can take a silent peer for alive without end |
| [later-queue-takes-a-skipped-policy](later-queue-takes-a-skipped-policy.md) | A queue that is declared later can drop messages under a policy that RabbitMQ would skip |
| [simulator-misjudges-a-promoted-queue](simulator-misjudges-a-promoted-queue.md) | The simulator took a right empty answer of a promoted queue for a wrong one |
| [subscribers-exchange-fails-a-commit](subscribers-exchange-fails-a-commit.md) | A subscriber that left failed a commit, if its exchange was auto-delete |
| [mover-waits-for-a-dead-rabbitmq-node](mover-waits-for-a-dead-rabbitmq-node.md) | The mover waited for its own consumer and lock on a dead node of RabbitMQ |
| [ack-counts-before-its-results-rejection](ack-counts-before-its-results-rejection.md) | An AMQP 1.0 ack counted although its result was rejected after it |
| [delete-overtakes-a-commits-question](delete-overtakes-a-commits-question.md) | A delete that overtook a transaction's question to the metadata dropped its result |
| [fenced-deliveries-hold-a-nodes-account](fenced-deliveries-hold-a-nodes-account.md) | A consumer that never read could hold its node's memory for deliveries for good |
| [full-target-loses-a-deleted-sources-result](full-target-loses-a-deleted-sources-result.md) | A commit whose source was deleted and whose target was full lost both job and result |
| [refusals-use-up-a-workers-attempts](refusals-use-up-a-workers-attempts.md) | A closed vhost, an import or a lost permission used up the attempts of a worker's jobs |
| [half-taken-parcels-stall-a-full-disk](half-taken-parcels-stall-a-full-disk.md) | With a few MiB free, a retry loop stopped although its messages would have fitted |
| [fast-follower-ends-a-ttl-early](fast-follower-ends-a-ttl-early.md) | After a long silence, an election ended a new message's TTL early |
| [late-frame-sets-a-voter-aside](late-frame-sets-a-voter-aside.md) | A late frame from a lost run made a sound voter set all its files aside |
| [session-argues-with-a-forgetful-leader](session-argues-with-a-forgetful-leader.md) | A node's loop spun for good when its queue had forgotten its commands |
| [console-hides-letters-and-caveats](console-hides-letters-and-caveats.md) | The console leaves waiting letters out of a delete, and hides that a policy was narrowed |
| [flag-is-lost-after-two-hops](flag-is-lost-after-two-hops.md) | A repeated message loses its flag when it is dead-lettered twice |
| [http-get-acks-before-it-answers](http-get-acks-before-it-answers.md) | An HTTP get loses its messages if its answer is cut off, and can show repeats unflagged |
| [restore-beside-an-import-drops-live-messages](restore-beside-an-import-drops-live-messages.md) | A restore beside an import brings back a deleted policy, or refuses its own repeat |
| [restore-into-drops-waiting-letters](restore-into-drops-waiting-letters.md) | A restore into a work queue drops the retries that waited for it |
| [restore-without-a-policy-drops-kept-letters](restore-without-a-policy-drops-kept-letters.md) | A restore that leaves a policy out drops kept letters, and takes keys away |
| [unbind-removes-another-binding](unbind-removes-another-binding.md) | An unbind over HTTP can remove another binding |
| [forgotten-delayed-exchange-is-not-restored](forgotten-delayed-exchange-is-not-restored.md) | The messages of a delayed exchange that a recovery had forgotten are not restored unaided |
| [detach-copies-its-sessions-deliveries](detach-copies-its-sessions-deliveries.md) | An AMQP 1.0 detach held its node's loop while it copied all of its session's deliveries |
| [valid-headers-break-consumers](valid-headers-break-consumers.md) | Valid headers from AMQP 0-9-1 made some libraries drop their connection |
| [restore-reorders-paused-messages](restore-reorders-paused-messages.md) | A restore puts messages that waited for a retry behind newer ones |
| [passive-declare-needs-no-permission](passive-declare-needs-no-permission.md) | A passive declare showed a queue's counts to a user without any permission on it |
| [policymaker-passes-its-permissions](policymaker-passes-its-permissions.md) | A policymaker could route or drop the messages of any queue in its vhost |
| [result-on-another-session-is-rejected](result-on-another-session-is-rejected.md) | At a limit, an AMQP 1.0 result was rejected while its job's ack counted on another session |
| [finalize-waits-for-other-moves](finalize-waits-for-other-moves.md) | `upgrade finalize` waited for moves that had nothing to do with the upgrade |
| [flapping-node-is-called-healthy](flapping-node-is-called-healthy.md) | Health was `ok` half of the time while a node that loses large packets flapped |
| [new-leader-restarts-a-dead-holders-lease](new-leader-restarts-a-dead-holders-lease.md) | Each new leader of the metadata began a binding's wait for a dead node again |
| [recover-prints-a-stale-status](recover-prints-a-stale-status.md) | Just after a recovery, `drover recover` said that the queue had no majority |
| [restart-deletes-a-half-moved-queue](restart-deletes-a-half-moved-queue.md) | A brief outage of its node deleted a queue with one copy whose move's target had been given up |
| [false-metadata-outlives-its-history](false-metadata-outlives-its-history.md) | A node that leaves a second history can keep its copy of that history's metadata |
| [dead-target-stops-a-temporary-queue](dead-target-stops-a-temporary-queue.md) | A queue with one unreplicated copy stops if the target of its move dies while both vote |
| [follow-keeps-a-redeclared-queues-ttl](follow-keeps-a-redeclared-queues-ttl.md) | `migrate --follow` went on moving a queue that had been declared anew without its TTL |
| [roll-refused-by-a-passing-warning](roll-refused-by-a-passing-warning.md) | A roll was refused because of a warning whose cause had just ended |
| [small-limit-drops-a-workers-jobs](small-limit-drops-a-workers-jobs.md) | A small subscriber, or a vhost that was closed for seconds, used up the attempts of every job |
| [cancel-before-commit-loses-jobs-and-results](cancel-before-commit-loses-jobs-and-results.md) | A cancel before the commit lost an auto-delete queue's jobs and their results |
| [commit-fails-for-a-queue-deleted-long-before](commit-fails-for-a-queue-deleted-long-before.md) | A commit failed for a queue that was deleted before the publish |
| [dead-node-drain-refused-for-the-metadata](dead-node-drain-refused-for-the-metadata.md) | The drain of a dead node was refused for the metadata's layout |
| [dry-run-passes-an-endless-drain](dry-run-passes-an-endless-drain.md) | A dry run saw no obstacle to a drain that never ended |
| [leaving-subscriber-fails-a-commit](leaving-subscriber-fails-a-commit.md) | A subscriber with an exclusive queue left, and a worker's commit failed |
| [maintenance-gathers-in-a-large-cluster](maintenance-gathers-in-a-large-cluster.md) | Above 33 nodes, a zone's maintenance still put majorities in one zone |
| [metadata-shrinks-beside-maintenance](metadata-shrinks-beside-maintenance.md) | Beside a running node in maintenance, the metadata shrank into one rack |
| [one-full-queue-freezes-a-restored-cluster](one-full-queue-freezes-a-restored-cluster.md) | One full queue kept every restored queue still |
| [poller-stalls-on-full-disks](poller-stalls-on-full-disks.md) | One republished job stopped a polling worker on full disks |
| [publisher-names-the-takers-of-its-letter](publisher-names-the-takers-of-its-letter.md) | A publisher could keep its dead letter from a queue |
| [repeated-restore-undoes-a-new-password](repeated-restore-undoes-a-new-password.md) | A repeated restore could undo a later change of a password |
| [restore-drops-letters-beyond-a-left-out-policy](restore-drops-letters-beyond-a-left-out-policy.md) | A restore dropped letters whose route needed a left-out policy beyond its first hop |
| [restore-into-drops-a-delay-queues-messages](restore-into-drops-a-delay-queues-messages.md) | `restore --into` a plain queue dropped a delay queue's messages |
| [restore-stops-a-live-retry-queue](restore-stops-a-live-retry-queue.md) | Restoring one queue stopped its dead letters, for a subscriber that was not on their route |
| [short-outage-counts-towards-expiry](short-outage-counts-towards-expiry.md) | An outage of 2 to 4 s counted towards the expiry of an idle queue. |
| [wide-commit-never-succeeds](wide-commit-never-succeeds.md) | A commit to very many queues could never succeed |
| [dead-target-deletes-a-temporary-queue](dead-target-deletes-a-temporary-queue.md) | A queue with one unreplicated copy is deleted if the target of its move dies while both vote |
| [abandoned-grant-undoes-a-revocation](abandoned-grant-undoes-a-revocation.md) | An abandoned grant undid a later revocation that had been answered |
| [ack-counts-behind-an-untold-result](ack-counts-behind-an-untold-result.md) | An ack counted although its result was lost untold, over AMQP 1.0 |
| [amqp-1-0-values-break-pika](amqp-1-0-values-break-pika.md) | A NaN or an early time from AMQP 1.0 made pika drop its connection |
| [backup-keeps-a-lost-historys-bodies](backup-keeps-a-lost-historys-bodies.md) | After a restore of disks, a backup kept the lost history's messages |
| [backup-lacks-a-job-and-its-result](backup-lacks-a-job-and-its-result.md) | A complete backup lacked both a job and its result |
| [capped-link-goes-unreported](capped-link-goes-unreported.md) | Status said `ok` beside a node whose link was capped |
| [cells-end-a-transactions-atomicity](cells-end-a-transactions-atomicity.md) | More cells lowered the size up to which a transaction is atomic |
| [client-writes-the-brokers-headers](client-writes-the-brokers-headers.md) | The broker believed its own headers when a client had written them |
| [commit-ok-before-the-ack-is-saved](commit-ok-before-the-ack-is-saved.md) | `tx.commit-ok` came before the ack was saved, if no result had a route |
| [commit-passes-max-stored-bytes](commit-passes-max-stored-bytes.md) | A transaction with one ack stored twelve times its vhost's `max-stored-bytes` |
| [commit-to-a-fanout-exhausts-memory](commit-to-a-fanout-exhausts-memory.md) | One small transaction took a node to twice its memory limit |
| [crash-blame-drops-a-pollers-good-jobs](crash-blame-drops-a-pollers-good-jobs.md) | `x-crash-blames: oldest` dropped all good jobs of a poller, or of a channel with two consumers |
| [default-priority-counts-as-zero](default-priority-counts-as-zero.md) | AMQP 1.0's default priority counted as 0 |
| [delete-drops-a-commits-result](delete-drops-a-commits-result.md) | A delete with `if-empty` and a commit both succeeded, and the job and its result were gone |
| [deleted-queue-confirms-for-its-successor](deleted-queue-confirms-for-its-successor.md) | A deleted queue with one copy confirmed messages for its durable successor |
| [distinct-ids-count-as-one](distinct-ids-count-as-one.md) | De-duplication took distinct IDs for one, and dropped confirmed messages |
| [drain-ends-while-messages-wait](drain-ends-while-messages-wait.md) | A drain of an AMQP 1.0 link ended empty while messages waited |
| [drain-gives-a-zone-the-metadata](drain-gives-a-zone-the-metadata.md) | A drain gave one zone the metadata's majority, and status said `ok` |
| [drop-head-drops-newer-messages](drop-head-drops-newer-messages.md) | With keys or retries, `drop-head` dropped new messages and kept old ones |
| [due-retries-wait-behind-other-keys](due-retries-wait-behind-other-keys.md) | Retries that were due waited behind other keys' whole backlogs |
| [dynamic-target-outlasts-its-session](dynamic-target-outlasts-its-session.md) | A dynamic target's queue outlasted its session |
| [fast-clock-makes-prune-delete-new-backups](fast-clock-makes-prune-delete-new-backups.md) | One backup from a fast clock made `prune` delete the newer ones |
| [finalize-returns-before-the-copies](finalize-returns-before-the-copies.md) | `upgrade finalize` said that it was done while non-durable queues had one copy |
| [first-cell-keeps-the-whole-memory-plan](first-cell-keeps-the-whole-memory-plan.md) | A node that gained cells while it ran planned its memory twice |
| [five-copies-bar-a-replacement](five-copies-bar-a-replacement.md) | One queue that asked for five copies barred the replacement of a dead machine |
| [follow-copies-a-queue-without-its-policy](follow-copies-a-queue-without-its-policy.md) | `migrate --follow` copied a new queue without its policy |
| [follow-leaves-orphans-of-short-lived-queues](follow-leaves-orphans-of-short-lived-queues.md) | `migrate --follow` left a bound copy of each short-lived queue |
| [follow-lets-a-new-queue-expire](follow-lets-a-new-queue-expire.md) | A queue that was declared during `migrate --follow` expired at both brokers |
| [follow-moves-under-a-dropped-policy](follow-moves-under-a-dropped-policy.md) | `migrate --follow` moved messages under a TTL that the source had dropped |
| [follow-never-copies-some-new-bindings](follow-never-copies-some-new-bindings.md) | `migrate --follow` never copied a binding that one export had without its exchange |
| [follow-refuses-live-publishes](follow-refuses-live-publishes.md) | `migrate --follow` made the target refuse publishes of applications that had moved |
| [forgotten-routes-drop-after-a-wait](forgotten-routes-drop-after-a-wait.md) | After a recovery of the metadata, letters whose route it had forgotten were dropped when a timer ran out |
| [founder-waits-for-the-newcomer-it-refused](founder-waits-for-the-newcomer-it-refused.md) | A lone founder that had refused a newcomer waited for good after a reboot with that node in its `--join` |
| [full-queue-refuses-a-commits-repeat](full-queue-refuses-a-commits-repeat.md) | A full queue confirmed a repeat, but refused a commit of that same repeat |
| [full-vhost-holds-direct-replies](full-vhost-holds-direct-replies.md) | A full vhost held direct replies, so its responder could not empty it |
| [full-vhost-stops-a-sessions-consumers](full-vhost-stops-a-sessions-consumers.md) | A full vhost stopped the consumers of an AMQP 1.0 session, and so never emptied |
| [gateways-believe-stale-records](gateways-believe-stale-records.md) | A node without a copy acted on a queue's old record, so move-back moved nothing and senders attached to a deleted queue |
| [global-prefetch-breaks-a-keys-order](global-prefetch-breaks-a-keys-order.md) | A global prefetch let the rest of a key's run pass its start |
| [http-publish-passes-the-limits](http-publish-passes-the-limits.md) | A publish over HTTP passed the limit on size and the memory alarm |
| [idle-queue-reports-expired-ids](idle-queue-reports-expired-ids.md) | An idle queue reported its IDs as remembered long after their window |
| [idle-sockets-stop-the-log](idle-sockets-stop-the-log.md) | Sockets that never logged in took the log's file descriptors, and the disk was blamed |
| [import-claims-everything](import-claims-everything.md) | An import said "Everything was taken over" of a file that it had garbled, or read in part |
| [import-misreads-rabbitmqctl](import-misreads-rabbitmqctl.md) | The manual's own import refused every vhost with a limit, and never exited with 0 |
| [import-sheds-into-a-misspelt-route](import-sheds-into-a-misspelt-route.md) | An import set a limit whose dead-letter route had a misspelt name |
| [keyed-backlog-stops-its-workers](keyed-backlog-stops-its-workers.md) | A keyed backlog that had spent its memory stopped its own workers, gets and purges |
| [killed-publisher-keeps-its-connection](killed-publisher-keeps-its-connection.md) | A killed client without heartbeats kept its connection for as long as its publishes waited |
| [large-delivery-limit-never-ends](large-delivery-limit-never-ends.md) | A delivery limit of 65,535 or more was never reached |
| [large-letter-blocks-its-target](large-letter-blocks-its-target.md) | A dead letter larger than its target's byte limit blocked that target for good, under `reject-publish-dlx` |
| [late-commit-repeats-its-result](late-commit-repeats-its-result.md) | A late commit stored its result again, and got `tx.commit-ok` |
| [late-write-undoes-a-backup](late-write-undoes-a-backup.md) | A late write undid a verified backup |
| [letter-repeats-unflagged-after-a-gap](letter-repeats-unflagged-after-a-gap.md) | After a salvage, a dead letter that its target had refused came again without the flag |
| [letters-restored-without-their-route](letters-restored-without-their-route.md) | Letters were restored without their route, and dropped |
| [links-charge-the-wrong-messages](links-charge-the-wrong-messages.md) | A detach charged messages that its client had not seen, and a settled link never charged an oversized one |
| [maintenance-gathers-a-majority](maintenance-gathers-a-majority.md) | During a zone's maintenance, queues got their majority in one of the others |
| [management-link-misleads-rabbitmqs-clients](management-link-misleads-rabbitmqs-clients.md) | The management link refused RabbitMQ's Python client, and told its Go client of an unbind that had not happened |
| [migrate-crowds-applications](migrate-crowds-applications.md) | `migrate` did not count the connections that applications held under its login |
| [migrate-evicts-at-rabbitmq](migrate-evicts-at-rabbitmq.md) | `migrate` made RabbitMQ drop messages that others had published |
| [migrate-fails-on-ordinary-setups](migrate-fails-on-ordinary-setups.md) | `migrate` failed on a property named `CC`, under a rule for passwords, and with `--ca-file` |
| [migrate-leaves-an-orphan](migrate-leaves-an-orphan.md) | `migrate` made a subscriber's auto-delete queue at the target, where it filled for ever |
| [migrate-misses-a-new-binding](migrate-misses-a-new-binding.md) | A binding that was made at the source during `migrate --follow` was missing when the publishers moved |
| [migrate-stalls-on-a-pause](migrate-stalls-on-a-pause.md) | One paused retry, or the keys of a former policy, stalled `migrate` |
| [migrate-strips-hidden-headers](migrate-strips-hidden-headers.md) | A move between two Drovers lost the fields of AMQP 1.0 and the keys of `BCC` |
| [migrate-trusts-old-statistics](migrate-trusts-old-statistics.md) | `migrate` exited with 0 while RabbitMQ still held messages |
| [migrate-uses-up-attempts](migrate-uses-up-attempts.md) | `migrate` used up delivery attempts, and the source dropped a backlog |
| [missed-deletion-has-a-false-remedy](missed-deletion-has-a-false-remedy.md) | A queue whose deletion a recovery had missed stayed blocked, and status said that this passes by itself |
| [move-back-miscounts](move-back-miscounts.md) | `move-back` moved three letters a hundred times each, flagged an ordinary message, and gave no reason for retries |
| [move-is-taken-back-for-its-own-bytes](move-is-taken-back-for-its-own-bytes.md) | A move that fitted was taken back, because its copy counted twice while it was fetched |
| [non-durable-queues-lose-confirms](non-durable-queues-lose-confirms.md) | Non-durable queues lost confirmed messages in a pause or a cut, stalled responders, and repeated committed jobs |
| [one-vhosts-ids-block-another](one-vhosts-ids-block-another.md) | One vhost's remembered IDs blocked another vhost's queue |
| [outage-leaves-follow-holding-a-vhost](outage-leaves-follow-holding-a-vhost.md) | After a node's outage, `migrate --follow` was refused by its own hold on a vhost |
| [outage-strands-a-shovels-messages](outage-strands-a-shovels-messages.md) | An outage of over 30 s stranded messages in RabbitMQ's shovel |
| [pause-puts-off-elections](pause-puts-off-elections.md) | After a pause beside a dead node, queues with a majority elected no leader for minutes |
| [peek-at-many-headers-exhausts-memory](peek-at-many-headers-exhausts-memory.md) | A peek or an HTTP get at many small headers took a node past its memory limit |
| [policy-drops-what-rabbitmq-keeps](policy-drops-what-rabbitmq-keeps.md) | A policy that RabbitMQ would skip dropped a backlog |
| [preview-counts-other-moves](preview-counts-other-moves.md) | A drain's preview counted the moves of another drain |
| [prune-deletes-a-running-backup](prune-deletes-a-running-backup.md) | A prune deleted running backups, and counted on damaged ones |
| [prune-trusts-the-store](prune-trusts-the-store.md) | `prune` deleted every backup after an odd answer, and `restore` took an older one |
| [publish-waits-for-an-ack-that-waits-for-it](publish-waits-for-an-ack-that-waits-for-it.md) | A publish waited half a second for an ack that was waiting for company |
| [recover-names-too-late-a-time](recover-names-too-late-a-time.md) | `recover` called a copy complete up to a time after messages that it lacked had been confirmed |
| [recover-too-soon-after-the-metadata](recover-too-soon-after-the-metadata.md) | Straight after a recovery of the metadata, `recover --all-blocked` refused some queues and left out others |
| [recovered-copy-delivers-zeros](recovered-copy-delivers-zeros.md) | A recovered copy delivered the zeros of a salvage as part of a message |
| [recovery-flips-a-queues-rules](recovery-flips-a-queues-rules.md) | A recovery of the metadata flipped queues' de-duplication, keys, timeouts, retries and yielding |
| [recreate-empty-ignores-a-forgotten-node](recreate-empty-ignores-a-forgotten-node.md) | `--recreate-empty` emptied a queue that a forgotten node held whole |
| [redeclared-queue-closes-its-consumer](redeclared-queue-closes-its-consumer.md) | A queue that was declared anew closed its consumer's connection, and blamed a lost majority |
| [refused-bindings-fill-a-full-disk](refused-bindings-fill-a-full-disk.md) | Bindings and policies that a full disk refused were still logged, and took its last room |
| [refused-consume-deletes-an-auto-delete-queue](refused-consume-deletes-an-auto-delete-queue.md) | A consume that was refused deleted an auto-delete queue |
| [rejected-results-lose-their-jobs](rejected-results-lose-their-jobs.md) | At a limit, an AMQP 1.0 worker's results were rejected and its acks counted |
| [republish-loses-messages](republish-loses-messages.md) | `republish` reported messages that were dropped as repeats, pushed live ones out, and stripped fields |
| [republished-delayed-messages-dropped-as-repeats](republished-delayed-messages-dropped-as-repeats.md) | A de-duplicating queue dropped the delayed messages of `republish` |
| [republished-jobs-stall-a-full-vhost](republished-jobs-stall-a-full-vhost.md) | In a full vhost, a worker that published its jobs again stopped for good |
| [restore-drops-results-for-a-delayed-exchange](restore-drops-results-for-a-delayed-exchange.md) | A restore dropped the results that were bound for a delayed exchange |
| [restore-is-not-safe-to-repeat](restore-is-not-safe-to-repeat.md) | A repeated restore skipped some queues, filled others twice, and lost limits |
| [restore-locks-itself-out](restore-locks-itself-out.md) | `--overwrite-definitions` replaced the password that the restore was using |
| [restore-repeats-letters-on-their-way](restore-repeats-letters-on-their-way.md) | A restore gave targets letters and results that they had had |
| [restore-treats-messages-as-new](restore-treats-messages-as-new.md) | A restore gave messages a new TTL, or dropped them as repeats |
| [restored-copies-have-no-vhost](restored-copies-have-no-vhost.md) | After a restart or a move, a backlog was charged to no vhost |
| [restored-drained-voters-erase](restored-drained-voters-erase.md) | Restored voters that had been drained erased what they had confirmed |
| [retries-stall-on-full-disks](retries-stall-on-full-disks.md) | On full disks, a retry waited for room that only it could free |
| [retry-is-sent-to-its-holder](retry-is-sent-to-its-holder.md) | After a fence and a retry elsewhere, a consumer was sent a message that it still held |
| [slow-backup-stops-commits](slow-backup-stops-commits.md) | A slow backup stopped commits for up to 20 s |
| [sound-backups-are-called-damaged](sound-backups-are-called-damaged.md) | Sound backups were called damaged, or could not be made or restored |
| [sound-copy-calls-itself-old](sound-copy-calls-itself-old.md) | A sound copy answered that its disk was old, if it was asked in the middle of a sync |
| [stale-page-deletes-a-successor](stale-page-deletes-a-successor.md) | The console's deletion of a vhost, a queue or an exchange could take one that had been made anew |
| [timers-run-during-a-restore](timers-run-during-a-restore.md) | Timers ran while a restore filled its queues |
| [upgrade-reorders-messages-without-a-priority](upgrade-reorders-messages-without-a-priority.md) | An upgrade reordered the messages of one AMQP 1.0 publisher |
| [waiting-letters-stop-commits-on-full-disks](waiting-letters-stop-commits-on-full-disks.md) | On full disks, a queue's waiting dead letters stopped all of its transactions |
| [waiting-messages-exhaust-memory](waiting-messages-exhaust-memory.md) | Busy keys and returned messages took a node past its memory limit, also after a restart |
| [way-back-changes-a-queue](way-back-changes-a-queue.md) | The way back to RabbitMQ took a queue's dead-letter route, keys and de-duplication without a word |
| [worker-gets-twice-its-prefetch](worker-gets-twice-its-prefetch.md) | A worker got up to twice its prefetch while other clients came and went |
| [dead-workers-commit-keeps-its-job](dead-workers-commit-keeps-its-job.md) | A worker that had gone kept its job while its commit waited |
| [failed-commit-charges-the-other-jobs](failed-commit-charges-the-other-jobs.md) | A commit that got 404 charged the prefetched jobs and never its own |
| [flags-that-mean-more-or-less](flags-that-mean-more-or-less.md) | An empty `--rack` selected more nodes, and a repeated `--arguments` dropped the first |
| [oversized-message-charges-unsent-ones](oversized-message-charges-unsent-ones.md) | A message over a link's size charged others that were never sent |
| [panic-hides-its-stack](panic-hides-its-stack.md) | A panic in a connection's coroutine did not say where it began |
| [timeout-blames-one-job-of-each-consumer](timeout-blames-one-job-of-each-consumer.md) | With `x-crash-blames: oldest`, a timeout charged one job of each consumer |
| [waiting-commit-times-out-the-other-jobs](waiting-commit-times-out-the-other-jobs.md) | While a commit waited for an outage, the consumer timeout used up the other jobs' attempts |
| [abandoned-vhost-delete-takes-its-successor](abandoned-vhost-delete-takes-its-successor.md) | An abandoned deletion of a vhost took the vhost that was made afterwards |
| [console-says-more-than-it-knows](console-says-more-than-it-knows.md) | The console said more than it knew, or acted on more than it showed |
| [healed-queue-drops-under-a-removed-policy](healed-queue-drops-under-a-removed-policy.md) | A queue with one copy dropped messages under a policy whose deletion had been answered |
| [http-publish-drops-properties](http-publish-drops-properties.md) | A publish over HTTP dropped a `timestamp` or `delivery_mode` of 0, and let `Message_ID` replace `message_id` |
| [lists-omit-a-silent-node](lists-omit-a-silent-node.md) | Lists of clients left out a paused node without a word |
| [new-queue-misses-an-answered-policy](new-queue-misses-an-answered-policy.md) | A queue that was declared while a policy was set started without it, and dropped messages after both were answered |
| [policy-edit-takes-an-empty-pattern](policy-edit-takes-an-empty-pattern.md) | Editing a policy in the console took an empty pattern, which then dropped other queues' messages |
| [policy-is-answered-before-it-routes](policy-is-answered-before-it-routes.md) | A policy's alternate exchange was answered before a node that was cut off routed by it |
| [unbind-drops-delayed-messages](unbind-drops-delayed-messages.md) | An auto-delete delayed exchange took its waiting messages along |
| [command-line-login-at-strict-providers](command-line-login-at-strict-providers.md) | The command line's login failed under PKCE, and its renewal dropped parameters or never happened |
| [config-read-only-in-part](config-read-only-in-part.md) | A `--config` file was read only up to the end of its first YAML document |
| [free-space-counts-the-wrong-blocks](free-space-counts-the-wrong-blocks.md) | Free space was 256 times too large on virtiofs |
| [hang-up-during-a-timeout-panics](hang-up-during-a-timeout-panics.md) | A client that hung up while a consumer timeout was due made its node panic |
| [interrupted-roll-cannot-be-repeated](interrupted-roll-cannot-be-repeated.md) | An interrupted roll could not be repeated for six minutes, and gave a false reason |
| [last-administrator-loses-its-password](last-administrator-loses-its-password.md) | The last administrator could lose its password, which locked everybody out for good |
| [last-key-is-never-withdrawn](last-key-is-never-withdrawn.md) | Withdrawing a provider's last signing key revoked nothing |
| [log-stops-the-node](log-stops-the-node.md) | A node died with the reader of its log, and froze if that stalled |
| [marks-in-passwords-and-bundles](marks-in-passwords-and-bundles.md) | A byte order mark became part of a password, or dropped the first certificate of a bundle |
| [name-is-a-topic-wildcard](name-is-a-topic-wildcard.md) | A claim or a user's name of `#` was a wildcard in a binding's key |
| [new-names-are-not-synced](new-names-are-not-synced.md) | A new anchor directory, backup folder or salvage file could be lost in a power cut |
| [requests-without-a-permission](requests-without-a-permission.md) | Three requests needed no permission: a stop lease, a list of bindings, and a queue's description |
| [routes-pass-a-topic-permission](routes-pass-a-topic-permission.md) | Dead letters, alternate exchanges, bindings and delays passed a topic permission |
| [second-cluster-hides-an-alert](second-cluster-hides-an-alert.md) | A second cluster in one Prometheus silenced the alert for a lost metadata leader |
| [sign-on-settings-misread](sign-on-settings-misread.md) | The settings of single sign-on were misread, so that a check was dropped or a scope granted |
| [systemd-never-restarts-a-crash](systemd-never-restarts-a-crash.md) | systemd never restarted a node that had panicked |
| [two-machines-share-a-data-directory](two-machines-share-a-data-directory.md) | Two nodes could run on one data directory of a shared file system |
| [usable-signing-keys-skipped](usable-signing-keys-skipped.md) | Sound signing keys were skipped in silence because of members that Drover never uses |
| [links-granted-what-they-lack](links-granted-what-they-lack.md) | Over AMQP 1.0, a temporary topic acted as a queue, and an ack was confirmed before it was saved. |
| [scattered-spill-holds-the-loop](scattered-spill-holds-the-loop.md) | A spill of scattered messages from a page that was not yet written took quadratic time on the loop |
| [commit-ok-after-a-salvage](commit-ok-after-a-salvage.md) | A commit was answered with `tx.commit-ok` after a salvage had given up its messages |
| [stuck-letter-keeps-results](stuck-letter-keeps-results.md) | Behind a dead letter that could not leave, a queue kept the messages of every later transaction |
| [if-empty-drops-a-committed-message](if-empty-drops-a-committed-message.md) | A delete with `if-empty` dropped a transaction's mandatory message |
| [ended-wait-never-reported](ended-wait-never-reported.md) | `safe-to-stop` refused for a minute because of a wait that had ended |
| [blocked-publisher-hides-the-floor](blocked-publisher-hides-the-floor.md) | On full disks with one vhost, letters and workers' results wait behind a blocked publisher of the same queue and node |
| [crash-when-a-peer-falls-silent-in-mid-turn](crash-when-a-peer-falls-silent-in-mid-turn.md) | A node crashed after a blackout, when a peer fell silent in the middle of a turn |
| [abandoned-queue-takes-publishes](abandoned-queue-takes-publishes.md) | An abandoned exclusive queue took messages by its name, and gave them to its next owner |
| [ack-passes-a-dropped-publish](ack-passes-a-dropped-publish.md) | An ack overtook the publish before it, which was then dropped. |
| [acknowledged-into-a-deleted-file](acknowledged-into-a-deleted-file.md) | A copy acknowledged messages into a file that had been deleted |
| [admission-outlives-its-node](admission-outlives-its-node.md) | `drover admit` exited with 0 and did nothing, and a second one let any machine take the name of the running node. |
| [advice-that-misleads](advice-that-misleads.md) | Status, `drover recover` and a runbook gave advice that misled |
| [aliveness-test-ignores-permissions](aliveness-test-ignores-permissions.md) | A `monitoring` user could make a queue in another's vhost with `aliveness-test` |
| [all-blocked-misses-queues](all-blocked-misses-queues.md) | `recover --all-blocked` passed over some queues that had lost their majority, and reported success. |
| [auto-delete-queue-goes-too-soon](auto-delete-queue-goes-too-soon.md) | A non-durable auto-delete queue was deleted before its node had been given up. |
| [backlog-grows-on-disk](backlog-grows-on-disk.md) | An accepted drain never ended, because a backlog doubled on disk while its messages did not |
| [backup-lacks-an-expired-queue](backup-lacks-an-expired-queue.md) | A complete backup could not restore the letters of a delay queue that expired while it ran. |
| [backup-misses-a-move-back](backup-misses-a-move-back.md) | A complete backup could lack a letter that was moved back while it ran. |
| [backup-of-the-first-node-lacks-messages](backup-of-the-first-node-lacks-messages.md) | A queue that was restored from "the backup of any node" lacked confirmed messages, and nothing said so. |
| [backup-trusts-a-lost-hold](backup-trusts-a-lost-hold.md) | A complete backup could lack a dead letter whose queue lost its hold and was then deleted. |
| [bindings-lost-in-silence](bindings-lost-in-silence.md) | Status did not say that queues had been taken back without their bindings, although messages for them were being dropped. |
| [stale-copy-is-promoted](stale-copy-is-promoted.md) | A copy that was seconds behind replaced a sound one. |
| [blackout-after-a-move-makes-a-ttl-late](blackout-after-a-move-makes-a-ttl-late.md) | A TTL ended late if a blackout followed its queue's move. |
| [blackout-waits-for-a-dead-learner](blackout-waits-for-a-dead-learner.md) | After a blackout, a queue that was in the middle of a move waits for a learner that had died before. |
| [blackout-waits-for-long-dead-nodes](blackout-waits-for-long-dead-nodes.md) | After a blackout, a queue waited for a node that had died long before, although two of its three copies were back. |
| [catalog-synced-late](catalog-synced-late.md) | On a nearly idle node, a bad sector and a power cut could cost records that were up to 10 s old |
| [census-missed-returned-messages](census-missed-returned-messages.md) | A queue was shown as empty after its consumer reconnected |
| [close-charges-the-unwritten](close-charges-the-unwritten.md) | A close counted an attempt for messages that were never written, and so could drop them. |
| [close-ok-drops-the-rest](close-ok-drops-the-rest.md) | A close was answered with a clean close-ok after 10 s, and what still waited was dropped. |
| [close-ok-while-publishes-wait](close-ok-while-publishes-wait.md) | A close got a clean close-ok while its publishes waited for a queue without a majority, and they were then dropped. |
| [close-passes-over-a-paused-node](close-passes-over-a-paused-node.md) | `drover connection close --user` reported success, and passed over a node that was paused. |
| [commands-outlast-their-timeouts](commands-outlast-their-timeouts.md) | `init` hung at a frozen node, `drain --timeout` overran, and a starting node ignored SIGTERM |
| [commit-answered-before-a-nack](commit-answered-before-a-nack.md) | A commit was answered before the queue had the message that a cancelled consumer had nacked |
| [commits-wait-behind-a-dead-letter](commits-wait-behind-a-dead-letter.md) | Commits waited behind a dead letter that could not be routed yet |
| [confirm-order](confirm-order.md) | On one channel, a queue's messages were confirmed in another order than its consumers got them. |
| [confirms-into-a-forgotten-queue](confirms-into-a-forgotten-queue.md) | After `drover recover --metadata`, messages were confirmed into `NAME.recovered-N`. |
| [console-changes-messages](console-changes-messages.md) | The console changed messages |
| [console-overwrites-settings](console-overwrites-settings.md) | The console replaced settings without a word |
| [console-shows-what-is-not-so](console-shows-what-is-not-so.md) | The console showed what was not so |
| [consumed-blocks-stay-on-disk](consumed-blocks-stay-on-disk.md) | Consumed messages stayed in the cold files of a copy that had fetched them, and nothing freed them. |
| [consumers-that-never-read](consumers-that-never-read.md) | Any user could take every node past its memory limit, with consumers that never read. |
| [count-stale-after-close](count-stale-after-close.md) | After a close was answered, another node could still count the queue as it had been. |
| [dead-disk-blocks-a-removal](dead-disk-blocks-a-removal.md) | After a recovery or a waiver, a node whose disk had once been replaced could never be removed. |
| [dead-letter-sent-empty](dead-letter-sent-empty.md) | A dead letter could reach its target empty, in place of the message |
| [dead-member-called-old](dead-member-called-old.md) | Status said that a dead node's disk was old or damaged, when a copy only waited for its answer. |
| [dead-requester-stalls-its-responder](dead-requester-stalls-its-responder.md) | A requester whose node died stalled its responder. |
| [dead-subscriber-stops-a-broadcast](dead-subscriber-stops-a-broadcast.md) | A dead subscriber's auto-delete queue stopped every publisher of its exchange. |
| [deaf-node-stalls-queues](deaf-node-stalls-queues.md) | A node whose peer port was blocked stalled every queue that it had a consumer of. |
| [declare-deletes-a-paused-queue](declare-deletes-a-paused-queue.md) | A declare, even a passive one, deleted a non-durable queue whose node was only paused |
| [declare-deletes-forgotten-queue](declare-deletes-forgotten-queue.md) | A declare could delete an intact queue that the metadata had just taken back. |
| [declare-of-a-queue-that-is-ending](declare-of-a-queue-that-is-ending.md) | A declare succeeded for a queue that was about to end, and later messages were confirmed and dropped as unroutable |
| [declares-use-up-full-disks](declares-use-up-full-disks.md) | Declares used up the last room on full disks, and the metadata then stopped until the disks were enlarged |
| [declares-use-up-one-full-disk](declares-use-up-one-full-disk.md) | Declares can use up the last room of a single full node, and the metadata then cannot spare another voter. |
| [delayed-exchange-deleted-unasked](delayed-exchange-deleted-unasked.md) | `drover exchange delete` destroyed the messages of a delayed exchange without asking, and no audit entry said so. |
| [delete-drops-expired-letters](delete-drops-expired-letters.md) | A delete, an auto-delete or a purge dropped messages whose TTL had already ended. |
| [delete-drops-held-messages](delete-drops-held-messages.md) | `drover queue delete` without `--force` destroyed messages that a client held. |
| [deleted-vhost-goes-on-confirming](deleted-vhost-goes-on-confirming.md) | The queue of a deleted vhost went on confirming beyond a partition, after the vhost had been made again |
| [drain-believes-another-cluster](drain-believes-another-cluster.md) | `drover drain` said "Drained" of a node when another cluster had taken over the address that it asked. |
| [drain-forfeits-after-a-pause](drain-forfeits-after-a-pause.md) | A pause of 2 s deleted the non-durable queues of a node that was being drained. |
| [drain-gives-up-on-a-booting-voter](drain-gives-up-on-a-booting-voter.md) | `drover drain` exited with 1, and advised a waiver, while a voter was only booting |
| [drain-outgrows-unreserved-room](drain-outgrows-unreserved-room.md) | An accepted drain can still run out of room, if a queue grows while room is being made for it, or amid faults |
| [drain-runs-out-of-room](drain-runs-out-of-room.md) | A drain that was accepted does not end if its queues outgrow the room that it was to use |
| [drain-takes-a-redeclared-exchange](drain-takes-a-redeclared-exchange.md) | In a drain, an auto-delete queue took along the auto-delete exchange that its client had just declared again. |
| [drained-node-accepts-tcp](drained-node-accepts-tcp.md) | A drained node accepted TCP connections, and hung up on each. |
| [drains-that-never-finish](drains-that-never-finish.md) | Drains and copies of deep queues never finished |
| [drill-ends-the-true-cluster](drill-ends-the-true-cluster.md) | One node from a restore drill made every voter of the true cluster set its files aside. |
| [due-message-refused-for-good](due-message-refused-for-good.md) | A delayed message was refused again and again by a full queue, and held up its exchange. |
| [edited-policy-limits-old-matches](edited-policy-limits-old-matches.md) | An edited policy gave its new limits to queues that only its old pattern matched |
| [empty-alternate-routes-by-name](empty-alternate-routes-by-name.md) | An empty `alternate-exchange` sent what matched no binding to the queue that its key named. |
| [empty-get](empty-get.md) | Just after a crash, `basic.get` said that a queue was empty while a confirmed message was unacked. |
| [empty-variable-grants-everything](empty-variable-grants-everything.md) | `DROVER_WRITE="" drover permission set` granted every right to write. |
| [empty-variable-leaves-port-open](empty-variable-leaves-port-open.md) | `DROVER_AMQP=""` left the plain port open |
| [empty-vhost-stalls-letters](empty-vhost-stalls-letters.md) | On full disks, a second vhost made chains of delay queues stall for good, even if it was empty |
| [ended-queue-nacks-a-broadcast](ended-queue-nacks-a-broadcast.md) | A broadcast was nacked because one of its queues had ended with its node |
| [endless-methods-escape-a-timeout](endless-methods-escape-a-timeout.md) | A client that sent methods without end escaped its consumer timeout. |
| [exclusive-queue-goes-unnoticed](exclusive-queue-goes-unnoticed.md) | After a pause of its node, a client's exclusive queue was gone while its connection lived on |
| [exclusive-refused-after-a-kill](exclusive-refused-after-a-kill.md) | A client that reconnected within half a second of its node's death was refused its own exclusive queue. |
| [export-changes-bindings](export-changes-bindings.md) | After an export from Drover, or a move back to RabbitMQ, some headers bindings routed nothing |
| [export-mangles-a-binary-name](export-mangles-a-binary-name.md) | An export changed the name of a queue or an exchange that was not UTF-8. |
| [export-mangles-a-binary-key](export-mangles-a-binary-key.md) | An export changed a routing key that was not UTF-8, so the restored cluster dropped messages with that key. |
| [export-too-large-to-import](export-too-large-to-import.md) | No node could import an export of more than 128 MiB. |
| [failed-commit-counts-an-attempt](failed-commit-counts-an-attempt.md) | A commit that met one queue's outage used up the delivery limit of another's messages. |
| [failed-start-panics](failed-start-panics.md) | A start that failed on a read error ended in a panic. |
| [failure-while-closing-crashes-the-node](failure-while-closing-crashes-the-node.md) | A channel that failed while it was closing could crash its node. |
| [false-alarm-on-a-target](false-alarm-on-a-target.md) | A node that had just room for a copy raised `disk_full` while it received it, and was emptied for nothing |
| [filling-waits-for-consumed-blocks](filling-waits-for-consumed-blocks.md) | A new copy never became whole, if its queue's consumers stopped in the middle of a page |
| [first-binding-opens-an-old-exchange](first-binding-opens-an-old-exchange.md) | Another file opened an exchange that an import of the first release had left partly bound |
| [first-dead-letter-waits-for-the-disk](first-dead-letter-waits-for-the-disk.md) | The first dead letter of a new transient queue waited for the metadata's disks |
| [first-deaths-take-all-the-room](first-deaths-take-all-the-room.md) | In a vhost at its `max-stored-bytes`, letters that had to pass through retry queues to another queue stopped until the limit was raised |
| [first-delivery-flagged-needlessly](first-delivery-flagged-needlessly.md) | A first delivery was flagged as redelivered during a drain, although its client kept up. |
| [first-to-fail-returns-alone](first-to-fail-returns-alone.md) | If nodes fail in turn and only the first return, every queue can wait although its majority runs. |
| [forgotten-delays-dropped-before-the-bind](forgotten-delays-dropped-before-the-bind.md) | The backlog of a delayed exchange that the metadata had forgotten was dropped between its declaration and its first binding. |
| [forgotten-in-mid-step](forgotten-in-mid-step.md) | A queue that the metadata forgot in the middle of a move could be cut to fewer copies for a while. |
| [forgotten-queue-changes-tenant](forgotten-queue-changes-tenant.md) | A queue that the metadata had forgotten was handed to another tenant, whose vhost had the same name. |
| [forgotten-queue-loses-arguments](forgotten-queue-loses-arguments.md) | A queue that the metadata had forgotten came back without its arguments, and dropped confirmed messages. |
| [forgotten-route-drops-letters](forgotten-route-drops-letters.md) | After a recovery of the metadata, dead letters were dropped before their exchange could be declared again. |
| [former-leader-in-metrics](former-leader-in-metrics.md) | A node that was cut off went on exporting that it led the metadata. |
| [founded-on-one-disk](founded-on-one-disk.md) | A durable queue that was declared as an outage ended had one copy, and lost its messages with that disk. |
| [founder-serves-alone](founder-serves-alone.md) | The first node's old disk served as a cluster of one, and what it confirmed was lost. |
| [full-catalog-stops-other-vhosts](full-catalog-stops-other-vhosts.md) | A user who filled the catalog stopped the declarations of other vhosts |
| [full-copy-called-wrecked](full-copy-called-wrecked.md) | Status called a queue wrecked, and advised a salvage, when one copy was sound and the other only lacked room. |
| [full-voter-refuses-old-entries](full-voter-refuses-old-entries.md) | A queue could not be consumed while one voter was gone and the other's disk was completely full |
| [get-after-cut](get-after-cut.md) | A get that was sent into a cut took one message from a later consumer, which then saw a gap. |
| [ghost-after-cut](ghost-after-cut.md) | After a heal, a consumer that had left took messages from its successor, which saw gaps. |
| [given-up-copy-deletes-queue](given-up-copy-deletes-queue.md) | A copy that a recovery had given up deleted the recovered queue when its node was started. |
| [given-up-copy-erased-with-its-queue](given-up-copy-erased-with-its-queue.md) | Messages that were promised for salvage were erased, if their queue had been deleted since |
| [global-prefetch-crowd](global-prefetch-crowd.md) | Any user could freeze a node for 13 s with thousands of consumers under one global prefetch count. |
| [half-closed-request-answered-as-done](half-closed-request-answered-as-done.md) | A user's deletion could be answered with 200 though nothing was done |
| [handover-forgets-an-outage](handover-forgets-an-outage.md) | A queue expired early, with its messages, if its first leader after an outage handed over at once. |
| [handover-in-a-short-cut](handover-in-a-short-cut.md) | A single active consumer's successor got later messages first, if a short fault fell between a cancel and a close. |
| [hanging-up-escapes-bounds](hanging-up-escapes-bounds.md) | A user who hung up on each HTTP request could take a node past its memory limit |
| [health-ok-while-a-copy-fills](health-ok-while-a-copy-fills.md) | Health was `ok`, and a copy's lag was 0, while it lacked its messages. |
| [health-ok-while-no-node-is-open](health-ok-while-no-node-is-open.md) | Health was `ok` while every node was in maintenance, and no client could connect. |
| [heir-crashes-in-an-empty-convoy](heir-crashes-in-an-empty-convoy.md) | A node could crash when it was to take over the queues of a convoy |
| [hold-outlives-its-message](hold-outlives-its-message.md) | On full disks, letters and workers' results stopped for good after an election |
| [hooks-stop-a-majority](hooks-stop-a-majority.md) | Two of a queue's three nodes were both told that they may stop. |
| [http-declare-is-no-use](http-declare-is-no-use.md) | An administrator's declare over HTTP did not count as a use, so the queue expired with its messages. |
| [http-get-drops-what-it-acknowledged](http-get-drops-what-it-acknowledged.md) | An HTTP get acknowledged its messages, and then answered 503 without them. |
| [http-get-mangles-binary-headers](http-get-mangles-binary-headers.md) | A get over HTTP destroyed the binary headers of messages that it acknowledged. |
| [idle-leader-misses-an-outage](idle-leader-misses-an-outage.md) | On a slow network, an outage counted towards the expiry of an idle queue. |
| [if-unused-after-fence](if-unused-after-fence.md) | A delete with `if-unused` deleted a queue whose only consumer was on a node that was paused or cut off. |
| [import-applies-what-rabbitmq-skips](import-applies-what-rabbitmq-skips.md) | `drover migrate` dropped confirmed messages under a policy that RabbitMQ had not applied to their queue |
| [import-binds-before-it-raises-a-limit](import-binds-before-it-raises-a-limit.md) | An import sent new messages to a full queue before it raised that queue's limit |
| [import-bypasses-an-alternate](import-bypasses-an-alternate.md) | An import confirmed and dropped messages that an alternate exchange kept both before and after it |
| [import-fills-the-catalog](import-fills-the-catalog.md) | An import that found no room for a policy stopped half-way, and could never finish |
| [import-goes-on-without-an-interim-policy](import-goes-on-without-an-interim-policy.md) | An import let a queue whose name is not UTF-8 fall to a wrong limit |
| [import-lets-publishers-in-early](import-lets-publishers-in-early.md) | A restore let publishers in before their bindings existed |
| [import-makes-a-retry-queue-before-its-ttl](import-makes-a-retry-queue-before-its-ttl.md) | An import could put a queue under a mixture of old and new policies, and so make a retry queue before its TTL |
| [import-misplaces-policies](import-misplaces-policies.md) | After an import, queues dropped confirmed messages under a policy that was not theirs. |
| [import-of-one-policy-is-unordered](import-of-one-policy-is-unordered.md) | An import of one policy could limit a queue before the queue that takes its letters had its safeguard |
| [import-opens-a-partly-bound-exchange](import-opens-a-partly-bound-exchange.md) | An import let publishers reach an exchange that it had only partly bound. |
| [import-sets-a-default-limit-alone](import-sets-a-default-limit-alone.md) | An import could set a vhost's default delivery limit without the policy that keeps what it sheds |
| [import-sets-limits-before-routes](import-sets-limits-before-routes.md) | An import dropped confirmed messages that its own file said were to be dead-lettered |
| [import-sets-limits-before-safeguards](import-sets-limits-before-safeguards.md) | An import dropped confirmed messages between one policy and the next |
| [import-sheds-into-a-partly-bound-route](import-sheds-into-a-partly-bound-route.md) | An import set a limit although some bindings of its dead-letter route had been refused |
| [import-uncovers-a-queue](import-uncovers-a-queue.md) | An import let a queue fall to a limit that the cluster had already |
| [import-widens-a-permission](import-widens-a-permission.md) | An import gave a user a permission without the topic permission that narrowed it |
| [import-without-a-vhost-ends-the-nodes](import-without-a-vhost-ends-the-nodes.md) | An import that did not fit, into a cluster without a vhost, ended the nodes at every start. |
| [imports-act-on-each-others-leftovers](imports-act-on-each-others-leftovers.md) | Two imports of different policies at once could put a queue under a wrong limit. |
| [init-founds-a-second-cluster](init-founds-a-second-cluster.md) | A repeated `drover init` founded a second cluster, and the messages that it confirmed were stranded. |
| [init-with-only-itself-to-ask](init-with-only-itself-to-ask.md) | A repeated `drover init` founded a second cluster on a replaced first node that was cut off, if its `--join` named only itself. |
| [interim-names-mislead-policy-commands](interim-names-mislead-policy-commands.md) | A tenant could pose as an unfinished import, and during one a missing policy seemed to be deleted |
| [join-answered-to-the-next-run](join-answered-to-the-next-run.md) | A node that restarted while it joined stayed in the metadata with its earlier run and release, so that an upgrade could not be finalized. |
| [kernel-sends-after-a-repeat](kernel-sends-after-a-repeat.md) | An unflagged delivery that waited in a node's kernel could reach a slow client after its flagged repeat had reached another. |
| [keyed-message-passes-a-keyless-one](keyed-message-passes-a-keyless-one.md) | A later message with a key could pass the first, unflagged delivery of one without a key. |
| [lagging-voter-sets-itself-aside](lagging-voter-sets-itself-aside.md) | A voter of the metadata that had only missed a join took its disk for a second history, and set all its files aside. |
| [large-letter-waits-in-silence](large-letter-waits-in-silence.md) | A dead letter that was too large for a nearly full disk waited while the status was `ok` |
| [large-letters-stop-other-targets](large-letters-stop-other-targets.md) | A few large dead letters that waited stopped all the other letters of their queue |
| [large-prefetch-starves-others](large-prefetch-starves-others.md) | Slow consumers with a large prefetch, or none, still stopped the other consumers of their vhost. |
| [large-topic-exchange-freezes-a-node](large-topic-exchange-freezes-a-node.md) | One publish to a large topic exchange froze a node for seconds |
| [last-ack-overtaken](last-ack-overtaken.md) | A client that reconnected elsewhere got a repeat of its last acked message after later ones. |
| [acks-wait-behind-consumes](acks-wait-behind-consumes.md) | A consumer stopped at its prefetch count until every other consumer of its channel had started. |
| [late-consume-takes-messages](late-consume-takes-messages.md) | A consume that waited through a short cut or a pause took messages for a client that had left. |
| [late-join-takes-a-name](late-join-takes-a-name.md) | A dead process's late request to join took the name of the node that had replaced it. |
| [late-mark-of-a-forgotten-run](late-mark-of-a-forgotten-run.md) | A queue waited for an operator although only one of its copies had lost anything. |
| [late-purge-or-delete](late-purge-or-delete.md) | A purge, delete or unbind ran after its connection had been closed, and took messages that were confirmed later |
| [length-limit-overshoot](length-limit-overshoot.md) | A queue that was limited to 4,000 messages reported 6,250. |
| [letters-die-with-their-queue](letters-die-with-their-queue.md) | Dead letters were lost when their queue ended or lost its policy, with no fault |
| [letters-fill-the-disks](letters-fill-the-disks.md) | Any user could fill every disk with dead letters, whatever the vhost's limit |
| [letters-lock-an-exclusive-name](letters-lock-an-exclusive-name.md) | An exclusive queue whose dead letters could not leave kept its name locked, even against an administrator |
| [letters-stalled-by-others](letters-stalled-by-others.md) | One dead-letter queue without a majority stopped the dead letters of sound queues |
| [line-end-in-a-name](line-end-in-a-name.md) | To delete a queue whose name ended in a carriage return deleted the queue without it |
| [lists-fill-memory](lists-fill-memory.md) | A `management` user could take a node past its memory limit by listing its own queues |
| [lone-segment-costs-the-identity](lone-segment-costs-the-identity.md) | On a disk that was low on room, a power cut and one damaged file could still cost a node its identity. |
| [mark-dir-behind-a-link](mark-dir-behind-a-link.md) | Under the shipped systemd unit, a crash beside a dead node stopped every queue |
| [mass-deletion-freezes-voters](mass-deletion-freezes-voters.md) | Any user could freeze the metadata's voters by deleting a chain of auto-delete exchanges |
| [metadata-on-one-voter](metadata-on-one-voter.md) | On disks that were 98% full the metadata stayed on one voter, and status said that all was well. |
| [metadata-too-large-to-move](metadata-too-large-to-move.md) | Any user could make the metadata too large to move, or to read back |
| [metadata-voter-waits-for-old-voters](metadata-voter-waits-for-old-voters.md) | The metadata had three sound voters of five and no leader, for good, so every restarted queue waited too. |
| [migrate-believes-empty](migrate-believes-empty.md) | `drover migrate` exited with 0, though the source still had messages. |
| [migrate-believes-old-figures](migrate-believes-old-figures.md) | On the way back, `migrate` could call Drover empty by figures from before its last count. |
| [migrate-blind-without-statistics](migrate-blind-without-statistics.md) | With RabbitMQ's statistics off, `migrate` saw no policy, and let a quorum queue expire at the source. |
| [migrate-changes-bindings](migrate-changes-bindings.md) | After `drover migrate`, a headers binding routed otherwise, or could not be removed |
| [migrate-deletes-what-it-moved](migrate-deletes-what-it-moved.md) | `migrate` deleted a non-durable queue whose Drover node was stopped, with all that it had moved there. |
| [migrate-destroys-a-namesake](migrate-destroys-a-namesake.md) | `migrate` destroyed a user named `drover-migrate` at the target. |
| [migrate-floods-dead-letters](migrate-floods-dead-letters.md) | `drover migrate` made hundreds of dead letters of each message that a full `reject-publish-dlx` queue refused |
| [migrate-follow-gives-up](migrate-follow-gives-up.md) | One restart of a RabbitMQ node made `migrate --follow` give up that node's classic queues for good. |
| [migrate-lets-a-queue-expire](migrate-lets-a-queue-expire.md) | A queue with `x-expires` expired at the target during `migrate`, with the messages that had been moved. |
| [migrate-lets-a-quorum-queue-expire](migrate-lets-a-quorum-queue-expire.md) | Under `migrate --follow`, a quorum queue with `x-expires` expired at RabbitMQ 4. |
| [migrate-lets-bindings-expire](migrate-lets-bindings-expire.md) | A queue that `migrate` skipped, or that was made early in a long import, expired at the target with its bindings. |
| [migrate-misses-a-late-queue](migrate-misses-a-late-queue.md) | `migrate` exited with 0 while a queue that was declared during the run held messages. |
| [migrate-misses-a-namesake](migrate-misses-a-namesake.md) | `drover migrate` exited with 0, and left behind the messages of a queue whose name was not UTF-8 |
| [migrate-misses-held-messages](migrate-misses-held-messages.md) | `drover migrate` exited with 0 while the source still held messages |
| [migrate-renewals-crowd-the-login](migrate-renewals-crowd-the-login.md) | The connections that renewed expiring queues took all that the source's login had. |
| [migrate-renews-too-little](migrate-renews-too-little.md) | Queues still expired during `migrate`: behind others that lacked a majority, and as quorum queues of RabbitMQ. |
| [migrate-reorders-by-priority](migrate-reorders-by-priority.md) | `migrate` changed messages' properties, and the order of a quorum queue's backlog. |
| [migrate-repeats-classic-queues](migrate-repeats-classic-queues.md) | `migrate` moved some messages of classic queues twice, though nothing had failed. |
| [migrate-repeats-evict](migrate-repeats-evict.md) | After an interruption, the repeats of `migrate` pushed the oldest messages out of a queue at its length limit. |
| [migrate-repeats-evict-beside-a-consumer](migrate-repeats-evict-beside-a-consumer.md) | The repeats of `migrate` could push the oldest messages out of a queue that was at its `max-length-bytes`, and whose consumer was behind. |
| [migrate-spends-the-last-attempt](migrate-spends-the-last-attempt.md) | `migrate` dropped messages at the source when it gave them back under a low delivery limit |
| [migrate-stopped-by-a-skipped-vhost](migrate-stopped-by-a-skipped-vhost.md) | A skipped queue with an expiry, in a vhost that had no connection left, stopped the whole migration. |
| [migrate-takes-a-death-for-a-refusal](migrate-takes-a-death-for-a-refusal.md) | The death of a source node made `migrate --follow` give up queues, with "username or password not allowed". |
| [migrate-takes-all-connections](migrate-takes-all-connections.md) | `migrate` took all of a vhost's `max-connections`, and locked the applications out. |
| [migrate-waits-in-its-turn](migrate-waits-in-its-turn.md) | While the target was out, the source's quorum queues expired under the mover. |
| [migrate-wears-out-a-message](migrate-wears-out-a-message.md) | `drover migrate` made the source drop a message that it could not read, and exited with 0 |
| [monitoring-reads-permissions](monitoring-reads-permissions.md) | A user with the tag `monitoring` could read users and permissions in the audit |
| [move-back-after-a-new-death](move-back-after-a-new-death.md) | A new death forgot which deaths were undone, so `move-back` could go forward. |
| [move-back-doubles-a-binding](move-back-doubles-a-binding.md) | A move to Drover and back doubled a headers binding in RabbitMQ, so that it outlived its client's unbind |
| [move-back-escapes-topic-permission](move-back-escapes-topic-permission.md) | Moving a forged dead letter back escaped a topic permission |
| [move-back-breaks-a-keys-order](move-back-breaks-a-keys-order.md) | `move-back` let a later letter overtake one that it had left |
| [oldest-ignores-passed-messages](oldest-ignores-passed-messages.md) | A queue's oldest message looked fresh while others passed it |
| [blocked-keys-shows-none](blocked-keys-shows-none.md) | "Blocked keys" showed none, with 100 messages behind a key |
| [purge-hits-a-new-queue](purge-hits-a-new-queue.md) | The console's purge emptied a queue that was made after its form was opened |
| [unbind-over-http-misses-its-binding](unbind-over-http-misses-its-binding.md) | An unbind over HTTP got 404 for most spellings of its key |
| [tracing-is-accepted-and-ignored](tracing-is-accepted-and-ignored.md) | The API accepted keys that had no effect, such as `tracing` |
| [one-old-root-spoils-a-bundle](one-old-root-spoils-a-bundle.md) | One old root in a system's bundle stopped a node's start |
| [import-counts-comments-as-lost-items](import-counts-comments-as-lost-items.md) | An import counted comments as lost items |
| [health-checks-are-missing](health-checks-are-missing.md) | Health checks that the manual offered were missing |
| [move-back-evicts-messages](move-back-evicts-messages.md) | `drover move-back` into a full queue pushed its live messages out |
| [move-back-into-the-same-queue](move-back-into-the-same-queue.md) | `move-back` moved letters into the queue that they were in. |
| [move-back-strips-bcc](move-back-strips-bcc.md) | A letter that was routed by `BCC` was dropped if it died again after `move-back`. |
| [move-back-uses-an-old-address](move-back-uses-an-old-address.md) | `drover move-back` gave a letter the key and the expiration of an earlier death |
| [move-back-wears-out-what-it-leaves](move-back-wears-out-what-it-leaves.md) | `move-back` wore out the letters that it said it had left. |
| [move-begun-again-and-again](move-begun-again-and-again.md) | On nearly full disks a drain never ended, while one queue's move was called off and begun again every few seconds. |
| [move-drops-a-needed-copy](move-drops-a-needed-copy.md) | A move dropped a live copy just after another copy had died, so that a second failure stopped the queue. |
| [moved-queue-is-forfeit](moved-queue-is-forfeit.md) | A non-durable queue that had just moved was deleted, because its old node died while its new one was silent |
| [namesake-ends-a-wait](namesake-ends-a-wait.md) | A spare machine, or an unmounted volume, ended the wait for an intact disk, and confirmed messages were lost. |
| [no-ack-consumer-charged](no-ack-consumer-charged.md) | A consumer with `no-ack` was timed out, and messages that were never written to it were charged an attempt. |
| [no-room-to-set-a-copy-aside](no-room-to-set-a-copy-aside.md) | A copy that its queue has given up stayed on a completely full disk, and kept it full |
| [old-disks-around-a-removal](old-disks-around-a-removal.md) | Two disks that went back around the removal of one of them could lose confirmed messages, although only one was still a copy. |
| [old-metadata-erases-queues](old-metadata-erases-queues.md) | Metadata that had lost entries erased intact queues, or gave their messages to another vhost. |
| [old-metadata-vouches](old-metadata-vouches.md) | Two old disks of the metadata vouched for an old copy of a queue, which then lost confirmed messages. |
| [old-policy-drops-messages](old-policy-drops-messages.md) | After the metadata had lost entries, a limit that had been lifted came back and dropped confirmed messages. |
| [one-file-costs-the-identity](one-file-costs-the-identity.md) | A blackout and one damaged file made a node a new one, and the cluster waited for its old disk. |
| [one-limit-brings-back-the-others](one-limit-brings-back-the-others.md) | After the metadata had lost a change of policy, a change of any other setting brought the old limit back, and messages were dropped. |
| [one-target-holds-up-its-source](one-target-holds-up-its-source.md) | While one target of a delayed exchange, or of a queue's dead letters, is down, its other targets get nothing either |
| [one-vhost-fills-the-disks](one-vhost-fills-the-disks.md) | A vhost without `max-stored-bytes` could fill the disks, and so stop the publishers of every other vhost |
| [ordinary-dead-letters-quarantined](ordinary-dead-letters-quarantined.md) | The dead letters of an ordinary delayed broadcast were quarantined |
| [outage-elsewhere-counts-an-attempt](outage-elsewhere-counts-an-attempt.md) | One queue's outage used up the delivery limit of other queues' messages. |
| [overtaken-behind-a-full-window](overtaken-behind-a-full-window.md) | A consumer that reconnected elsewhere got later messages before those that it had held, if its old node was publishing fast. |
| [passing-read-errors](passing-read-errors.md) | A read error that passed made nodes destroy sound logs |
| [passwords-guessed-quickly](passwords-guessed-quickly.md) | Behind a load balancer, an administrator's password could be guessed at thousands of tries a second |
| [pause-deletes-queue](pause-deletes-queue.md) | A pause of 8 s of its consumer's node deleted an auto-delete queue, with its messages. |
| [pause-expires-a-queue](pause-expires-a-queue.md) | A pause of its nodes made a queue expire early, with its messages. |
| [pauses-in-turn-expire-a-queue](pauses-in-turn-expire-a-queue.md) | A queue expired a few seconds early when its nodes were paused in turn. |
| [peek-cut-short](peek-cut-short.md) | A peek showed only part of what was asked, and did not say so. |
| [peek-waits-for-a-dead-leader](peek-waits-for-a-dead-leader.md) | A peek just after a leader's death waited for 10 s, and failed. |
| [plan-places-a-copy-that-does-not-fit](plan-places-a-copy-that-does-not-fit.md) | A plan places a copy where it does not fit, and status does not say that room is missing. |
| [policies-stop-a-vhost](policies-stop-a-vhost.md) | Forty ordinary policies stopped a vhost at 8,373 queues, and costly ones stalled the metadata's voters |
| [policy-answered-too-soon](policy-answered-too-soon.md) | A limit that had been lifted dropped messages that were published after the command had succeeded |
| [policy-disowns-an-excess](policy-disowns-an-excess.md) | A second change of policy lost, or brought back, what a length limit had already taken. |
| [policy-missed-after-outage](policy-missed-after-outage.md) | A dead-letter exchange that was set during a queue's outage was ignored, and the messages expired without it |
| [policy-passes-over-an-island](policy-passes-over-an-island.md) | A policy command succeeded while a temporary queue on a cut-off node still took messages under the old limit |
| [policy-without-a-pattern](policy-without-a-pattern.md) | A policy whose pattern was missing or misspelt was accepted, and cut every queue of the vhost. |
| [poller-misses-an-arrival](poller-misses-an-arrival.md) | A message from a peer stayed unread until another arrived, and tests that waited for it hung. |
| [poller-starves-behind-a-short-target](poller-starves-behind-a-short-target.md) | A client that polled a short queue got four dead letters a second |
| [power-cut-while-a-cluster-forms](power-cut-while-a-cluster-forms.md) | A power cut just after `init` left a new cluster waiting for an operator |
| [prefetch-after-fence](prefetch-after-fence.md) | After three cuts of its node, a consumer held 20 unacked deliveries under a prefetch of 5. |
| [prune-damages-a-complete-backup](prune-damages-a-complete-backup.md) | A prune or a delete could remove a backup's data after that backup had ended as complete. |
| [publisher-held-in-silence](publisher-held-in-silence.md) | A full vhost held a client's publishes back, and never told it that it was blocked. |
| [publishes-keep-consumers-out](publishes-keep-consumers-out.md) | On an overloaded node, waiting publishes kept a queue's new consumers from starting. |
| [purge-drops-excess-letters](purge-drops-excess-letters.md) | A purge or a delete dropped messages that a length limit had taken, and that were owed to the dead-letter queue. |
| [queue-ignores-its-policy](queue-ignores-its-policy.md) | After the metadata returned from a backup, a queue ignored its policy and dropped confirmed messages. |
| [queue-in-use-is-deleted](queue-in-use-is-deleted.md) | A queue with confirmed messages was deleted because its nodes had been down |
| [quick-reboots-beside-a-dead-zone](quick-reboots-beside-a-dead-zone.md) | With a zone down, machines that reboot in quick turn can leave every queue waiting. |
| [race-detector-crashes](race-detector-crashes.md) | CI failed now and then, because the race detector itself crashed in the tests of logins. |
| [rack-dies-in-drain](rack-dies-in-drain.md) | A rack failed during a drain, and queues stopped although two of their three copies were healthy. |
| [readmitted-queue-is-not-abandoned](readmitted-queue-is-not-abandoned.md) | An abandoned exclusive queue that the metadata took back belonged to its closed connection again. |
| [readmitted-queue-said-to-be-empty](readmitted-queue-said-to-be-empty.md) | A queue that the metadata had taken back was said to be empty while it had no leader. |
| [rebooted-founder-cannot-grow](rebooted-founder-cannot-grow.md) | A cluster of one that was rebooted with new nodes in its `--join` waited for them for ever. |
| [reconnect-overtakes-a-hang-up](reconnect-overtakes-a-hang-up.md) | A worker that reconnected within a millisecond of its hang-up could overtake its unacked messages. |
| [recover-calls-a-filling-copy-whole](recover-calls-a-filling-copy-whole.md) | `recover` called a copy complete that was still fetching its messages, and `salvage` could not mend the queue. |
| [recover-overlooks-a-forgotten-node](recover-overlooks-a-forgotten-node.md) | `recover`, straight after `recover --metadata`, emptied or missed queues that a running node held. |
| [recover-overlooks-a-retired-node](recover-overlooks-a-retired-node.md) | `recover` said that no copy was left of queues that a running node held whole. |
| [recover-refused-after-a-waiver](recover-refused-after-a-waiver.md) | After `drover proceed-without` had given no majority, `drover recover` was refused again and again. |
| [recover-refused-in-mid-step](recover-refused-in-mid-step.md) | `drover recover` was refused again and again for a queue that had lost its majority while two of its copies moved. |
| [recover-says-empty](recover-says-empty.md) | `drover recover` said that the best copy held 0 messages, when it held 100. |
| [recovery-loses-exchange](recovery-loses-exchange.md) | After its node had died, a subscriber that recovered at another got 404 for the auto-delete exchange that it had just declared. |
| [recreate-twice](recreate-twice.md) | Running `drover recover --recreate-empty` twice emptied the queue again. |
| [redeclared-exchange-vanishes](redeclared-exchange-vanishes.md) | A subscriber that reconnected got 404 for the auto-delete exchange that it had just declared. |
| [refused-commit-is-half-sent](refused-commit-is-half-sent.md) | A transaction that was refused for a missing exchange was carried out in part. |
| [refused-commit-is-partly-sent](refused-commit-is-partly-sent.md) | A commit that a limit of routing refused was carried out in part. |
| [reload-misses-the-key](reload-misses-the-key.md) | With the shipped systemd example, a reload could not pick up a new TLS key |
| [removed-node-returns-after-a-waiver](removed-node-returns-after-a-waiver.md) | After `proceed-without`, a node that had rightly been removed came back, and `recover` went on from its stale copies. |
| [renamed-queue-drops-messages](renamed-queue-drops-messages.md) | A forgotten queue that was taken back under another name expired, or was cut down by a policy for other queues. |
| [reopened-channel](reopened-channel.md) | Any user could freeze a node for 6 s by reopening one channel number. |
| [repeat-passes-a-socket](repeat-passes-a-socket.md) | An unflagged delivery reached a closing channel just after its flagged repeat had reached another consumer. |
| [repeated-delete-fails](repeated-delete-fails.md) | A delete that was repeated exited with 1. |
| [replaced-machine-serves-on](replaced-machine-serves-on.md) | A replaced machine that woke up went on serving a deleted user, and kept its messages |
| [replaced-node-keeps-a-queue](replaced-node-keeps-a-queue.md) | An auto-delete queue lasted five minutes after its consumer's machine had come back on an empty disk. |
| [reply-addresses-fill-a-link](reply-addresses-fill-a-link.md) | Direct reply addresses in `CC` let one user fill a link between nodes. |
| [republish-changes-the-key](republish-changes-the-key.md) | `republish` replaced a message's exchange and routing key, so it missed its dead-letter queue. |
| [republish-passes-a-refusal](republish-passes-a-refusal.md) | `republish` reordered messages at a full queue, and the `--skip` that it advised repeated them. |
| [republish-stops-and-reorders](republish-stops-and-reorders.md) | `drover republish` could not get past a delayed message, and put messages of priority 0 before those of 1 to 3. |
| [reserves-room-ignored](reserves-room-ignored.md) | In the middle of a move, a queue let messages in without regard to the disks of its reserves. |
| [restart-forgets-loans](restart-forgets-loans.md) | After a restart on full disks, vhosts that hoard borrow again, and leave the others less room. |
| [restart-makes-delays-late](restart-makes-delays-late.md) | After a restart, delayed messages were late by all the time that they had already waited. |
| [restore-drops-a-result](restore-drops-a-result.md) | A restore dropped a transaction's message if its target had been deleted and its source had not. |
| [restore-needs-two-waivers](restore-needs-two-waivers.md) | The restore of a whole cluster of eight needed `drover proceed-without` twice. |
| [restored-machine-keeps-its-receipt](restored-machine-keeps-its-receipt.md) | Machines that were restored whole from snapshots brought their receipts back, and queues went on without confirmed messages. |
| [return-lost-at-close](return-lost-at-close.md) | An unroutable mandatory message was acknowledged and not returned if its channel closed next |
| [returned-message-outlives-its-ttl](returned-message-outlives-its-ttl.md) | With priorities, a message that was given back did not expire behind a returned one of a higher priority |
| [revocation-behind-a-cut](revocation-behind-a-cut.md) | A user's deletion was reported as done while the user still logged in beyond a partition |
| [revoked-credentials-work](revoked-credentials-work.md) | A deleted user, an old password and a withdrawn permission went on working |
| [roll-refused-by-a-passing-doubt](roll-refused-by-a-passing-doubt.md) | `drover roll` was refused on a sound cluster, because some queues "would have no majority". |
| [rollback-after-fence](rollback-after-fence.md) | After a fence and a rollback, a channel held one message under two tags. |
| [room-between-polls](room-between-polls.md) | Publishes that were held for disk space could miss room that came and went. |
| [routes-of-deleted-exchanges](routes-of-deleted-exchanges.md) | Any user could take every node past its memory limit with the routes of deleted exchanges |
| [routing-drops](routing-drops.md) | Routing dropped confirmed messages that RabbitMQ delivers |
| [safe-beside-a-stopping-node](safe-beside-a-stopping-node.md) | `safe-to-stop` said yes beside a node that was stopping. |
| [safe-to-stop-says-yes](safe-to-stop-says-yes.md) | `drover safe-to-stop` said yes, and queues stopped with the node. |
| [salvage-gives-up-a-page-for-a-body](salvage-gives-up-a-page-for-a-body.md) | One flipped bit in a message's body made `salvage` give up a whole page. |
| [salvage-lists-what-it-kept](salvage-lists-what-it-kept.md) | `drover salvage` listed messages for sending again that it had not given up. |
| [salvage-swaps-dead-letters](salvage-swaps-dead-letters.md) | After `drover salvage`, one dead letter could arrive twice in place of another, which was lost |
| [scrub-begins-anew](scrub-begins-anew.md) | A node that restarted more often than a pass of the scrub takes never checked the end of its disk |
| [scrub-behind-a-busy-queue](scrub-behind-a-busy-queue.md) | A busy queue stopped the scrub, so damage to other queues was never found |
| [second-history-outlasts-its-disproof](second-history-outlasts-its-disproof.md) | If all the metadata's voters were restored whole, their second history could go on serving after it had been disproved. |
| [secret-guessed-offline](secret-guessed-offline.md) | Any stranger could test guesses of the cluster secret offline |
| [set-aside-files-hidden-or-deleted](set-aside-files-hidden-or-deleted.md) | Files that were kept for salvage were not listed on a removed node, and `scale-down.sh` deleted them |
| [shared-racks-name-no-cause](shared-racks-name-no-cause.md) | Queues stayed on two racks beside a node of the third, and status did not say that it lacked room |
| [short-lived-queue-leaves-its-exchange](short-lived-queue-leaves-its-exchange.md) | With no fault, an auto-delete exchange could outlive a queue that had lasted only moments. |
| [shrunken-metadata-forks](shrunken-metadata-forks.md) | Two restored machines of five began a second history of the metadata, and confirmed messages were dropped. |
| [sick-disk-runbook-deletes-messages](sick-disk-runbook-deletes-messages.md) | The runbook for a sick disk had the operator delete confirmed messages |
| [sidings-lose-letters](sidings-lose-letters.md) | Dead letters were lost, or arrived out of order, when a target that was down or full was replaced |
| [silent-seed-lets-a-founder-grow](silent-seed-lets-a-founder-grow.md) | A founder that named only itself grew its cluster while that name did not resolve, so that its replacement could found a second one. |
| [single-active-handover](single-active-handover.md) | When a single active consumer closed, its successor got messages 11 to 20 and then 1 to 10. |
| [empty-list-passes-the-depth-limit](empty-list-passes-the-depth-limit.md) | An empty list let a message from AMQP 1.0 pass the limit on nesting |
| [shut-session-window-starves-others](shut-session-window-starves-others.md) | One session with a shut window stopped all of a node's deliveries |
| [slow-consumers-starve-others](slow-consumers-starve-others.md) | A few hundred slow consumers with an ordinary prefetch stopped every consumer of their vhost on their node. |
| [small-letters-stall-a-vhost](small-letters-stall-a-vhost.md) | In a vhost that small messages had filled to its `max-stored-bytes`, those that had to die twice stopped until the limit was raised |
| [snapshot-frees-the-only-sound-copy](snapshot-frees-the-only-sound-copy.md) | A copy that catches up by a snapshot could free the only sound copy of a message |
| [stale-mark-beside-old-metadata](stale-mark-beside-old-metadata.md) | Old metadata and a stale mark together vouched for an old copy of a queue, which then lost confirmed messages. |
| [stale-password-locks-out-neighbours](stale-password-locks-out-neighbours.md) | Behind a load balancer, one stale password turned a drain into an outage |
| [stale-seal-drops-a-publish](stale-seal-drops-a-publish.md) | A publish to a living queue was confirmed as unroutable, when a frozen node that had been given up thawed. |
| [standstill-drops-letters](standstill-drops-letters.md) | A disk or a node that stood still made a purge, a delete or a new policy drop dead letters. |
| [start-waits-for-each-bad-file](start-waits-for-each-bad-file.md) | A start waited 30 s for each log file with bad sectors, one after another. |
| [steps-between-sizes](steps-between-sizes.md) | While a queue changes its number of copies, or moves several at once, failures could stop it that would not have before or after. |
| [stop-gives-up-a-waiting-move](stop-gives-up-a-waiting-move.md) | Of two nodes that stopped together, one gave up queues whose moves only waited behind the other's |
| [stop-leaves-a-queue-that-cannot-move](stop-leaves-a-queue-that-cannot-move.md) | An orderly stop left a temporary queue that could not move in 10 s, and its publishers waited for the node |
| [stop-leaves-temporary-queues](stop-leaves-temporary-queues.md) | An orderly stop left its temporary queues bound, so the publishers of other nodes stalled and were nacked. |
| [stopped-import-lifts-limits](stopped-import-lifts-limits.md) | An import that stopped left queues without any limit while health was `ok`, and a second file opened its partly bound exchange |
| [stopped-import-outranks-in-silence](stopped-import-outranks-in-silence.md) | The interim policies of an import that had stopped outranked later ones in silence, and another import withdrew them |
| [stopped-import-strips-limits-in-silence](stopped-import-strips-limits-in-silence.md) | An import that stopped left policies without their limits, and the status, an export and a migration did not say so |
| [stopped-metadata-copy-asks-old-voters](stopped-metadata-copy-asks-old-voters.md) | The whole cluster stopped for good when two of the metadata's five disks were damaged. |
| [test-hangs-up-before-the-answer](test-hangs-up-before-the-answer.md) | A test of AMQP 1.0's logins failed in one run of fifty |
| [test-kills-rabbitmq-too-soon](test-kills-rabbitmq-too-soon.md) | CI failed now and then, because a queue of RabbitMQ was empty after `TestMigrateWithRabbitMQ` had killed it. |
| [test-samples-miss-each-other](test-samples-miss-each-other.md) | An upgrade's test gave up on comparing the copies of a busy queue, although they were sound |
| [three-untrue-reports](three-untrue-reports.md) | Status, the lab and `drover dev` each reported something untrue. |
| [timeout-counts-outage](timeout-counts-outage.md) | A consumer timeout counted an attempt, and could drop a message, when it was Drover that had been away. |
| [timeout-still-counts-outage](timeout-still-counts-outage.md) | A consumer that had acked in time still timed out, behind publishes, in a commit, or after a pause and an election. |
| [tombstones-grow-for-ever](tombstones-grow-for-ever.md) | Every deleted queue left something in its nodes' memory and logs, so temporary queues made them grow for ever. |
| [traffic-hides-a-refused-letter](traffic-hides-a-refused-letter.md) | A delete is refused if one dead letter is turned away while others keep leaving. |
| [ttl-ends-early](ttl-ends-early.md) | Wrong wall clocks could end a TTL early after an outage of all of a queue's copies |
| [two-histories-confirm-in-silence](two-histories-confirm-in-silence.md) | Restored voters went on confirming beside the true cluster, with no warning, after a later member had reached them. |
| [two-histories-repeat-unflagged](two-histories-repeat-unflagged.md) | Under `two_histories`, consumers got acknowledged messages again, unflagged. |
| [two-unreadable-files-share-a-name](two-unreadable-files-share-a-name.md) | A start failed if it had to keep two unreadable files in one second. |
| [unconfirmed-import-hides-its-list](unconfirmed-import-hides-its-list.md) | An import whose policies were not yet confirmed did not say what it had left out |
| [uncounted-answer-called-an-old-disk](uncounted-answer-called-an-old-disk.md) | Status called sound disks old after a blackout |
| [waiting-spills-take-memory](waiting-spills-take-memory.md) | Spills that waited took a node past its memory limit |
| [unflagged-repeats](unflagged-repeats.md) | After a freeze or a short cut of its node, a consumer got messages unflagged that another had already acked. |
| [unknown-count-shown-as-zero](unknown-count-shown-as-zero.md) | A full queue was said to be empty, when it had lost its majority and the metadata its leader |
| [unreadable-anchor-counts-as-none](unreadable-anchor-counts-as-none.md) | A node whose anchor could not be read started as if it had none, so an old disk of the metadata could go unnoticed. |
| [unseen-message-charged](unseen-message-charged.md) | A message that no client had been sent was charged an attempt, and dropped at its delivery limit. |
| [unsynced-data-directory](unsynced-data-directory.md) | A power cut soon after a first start or a restore could take the data directory |
| [user-add-replaces-a-user](user-add-replaces-a-user.md) | `drover user add` replaced a user's password and role without a word |
| [user-change-undoes-a-revocation](user-change-undoes-a-revocation.md) | A change of a user's password undid a demotion or a deletion that overlapped it. |
| [waits-for-a-node-that-died-later](waits-for-a-node-that-died-later.md) | A queue waited for a node that had died while another was without power, although two of its three copies were up and current. |
| [waits-for-a-retired-node](waits-for-a-retired-node.md) | After a power cut, a queue of one copy waited for a node that had long been removed. |
| [waived-copy-deletes-queue](waived-copy-deletes-queue.md) | A copy that `drover proceed-without` had given up deleted the living queue when it came back. |
| [waiver-for-a-running-node](waiver-for-a-running-node.md) | Status advised `drover proceed-without` for a node that was running, and the command accepted it. |
| [waiver-ignored-for-an-erased-copy](waiver-ignored-for-an-erased-copy.md) | `drover proceed-without` succeeded and changed nothing for a running node that had erased its copy, though status advised it. |
| [waiver-misses-a-new-copy](waiver-misses-a-new-copy.md) | A queue that was being declared during `drover proceed-without` needed the command again. |
| [workers-cannot-empty-what-is-full](workers-cannot-empty-what-is-full.md) | Workers cannot empty a vhost or a disk that their jobs have filled. |
| [wreck-shown-as-settled](wreck-shown-as-settled.md) | Status said that a queue was wrecked, and `explain` then said that it was settled |
