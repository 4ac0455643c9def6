# Bugs

## Found by an independent reading of consensus, storage and access control

| symptom | cause | fix | shown by |
|---|---|---|---|
| A queue with a live majority stays leaderless for good. | A lagging follower took its leader from a message before its configuration named it. Nothing watched that node, so when it went silent the follower trusted it still, and refused every pre-vote. | Such a guest is watched like a member. | `TestAFollowerGivesUpADeadLeaderThatItsConfigurationLacks` |
| One quarantined leader stops its whole queue until the node restarts. | Its node stays alive, and it answered no pokes. | It tells its followers that it does not lead, and says so again when poked. | `TestAQuarantinedLeaderIsReplaced` |
| `drover init` on a node that has set its files aside destroys them. | The new cluster is whole at once, which is the signal to delete them. | Init refuses while such files are there. | `TestInitDoesNotDestroyFilesThatWereSetAside` |
| A stranger can take every file descriptor, and a log that cannot open its next file stops the node. | HTTP connections had no bound, and a request could withhold its body for ever. AMQP's bound ignored `ulimit -n`. | 1,024 HTTP connections, a read limit, and half of the descriptors for AMQP. | 3,000 requests without a body under `ulimit -n 2500`: 2,500 descriptors in use before, 1,038 after |
| A stopping node can hang, with its loop still running. | `Run` asked for the baton by posting an event, which the holder's turn could swallow before putting the baton down. | A flag forbids putting it down. | `TestRunEndsWhileAnotherGoroutineHoldsTheBaton` |

## Found by an independent reading of recovery and restarts

| symptom | cause | fix | shown by |
|---|---|---|---|
| **`drover recover` erases a healthy majority, and what it has confirmed.** | The order reached the survivor after the others had returned, or after a pause. Only a change of members stopped it. | The survivor's term, log and leader must be as it testified, at most 8 s before. | `TestARecoveryThatIsOvertakenByEventsChangesNothing` |
| Copies that a recovery gave up elect a leader whose term is of the new era, and so pass for the newer branch. | A restarted copy took its witness's term, even the survivor's. | That answer proves it removed, so it is erased. No snapshot is taken from a removed member. | `TestCopiesThatWereGivenUpDoNotEnterTheNewEra` |
| A recovery gives up a quarantined copy that a restart would bring back. | It counted as missing. | The recovery is refused, and names the node. | reading only |
| A restarted leader waits 30 s for a founder that holds part of its snapshot. | "Not here" was withheld during a transfer, even as a witness's answer. | That question is always answered. | reading only |
| A node deletes its set-aside files on joining another cluster. | Any whole cluster was the signal. | An empty file in the log's directory names its cluster. Files of another, or of none known, are kept, with a warning. | `TestFilesThatWereSetAsideGoOnlyWhenTheirOwnClusterIsWhole` |
| A quarantined follower stalls a move, and no reason is given. | It looked like a slow one. | It tells its leader, which counts it as down and names it as the blocker. It is not replaced unasked: a restart may cure it, and a new copy may meet the same fault. | `TestALeaderKnowsOfAQuarantinedFollowerUntilItRestarts` |

## Found by an independent reading of priorities, delays and the version gate

"Real" marks what was also seen on real processes. Those were single runs on a busy shared machine.

| symptom | cause | fix | shown by |
|---|---|---|---|
| **After `drover recover --metadata`, a delayed exchange's confirmed messages are dropped** (real). If the nodes have restarted, the exchange cannot be declared again either. | The queue was taken back without its exchange, so its messages had no route. From a restarted node it came back as a plain queue. | They wait for the exchange, and the queue is known by its name. | `TestDelayedMessagesWaitForAnExchangeThatWasForgotten` |
| **Delayed or expired messages that fill `max-stored-bytes` never leave** (real). | A letter for several queues waited for room that only its own leaving could make. | It waits at twice the limit. | `TestLettersThatFillTheirVHostArrive` |
| **One publish of 10 MiB takes a node to 2 GiB, with a limit of 1 GiB** (real). | With `BCC` it was copied for each of 200 delayed exchanges. | They share one copy. | `TestDelayedExchangesShareAMessageThatHasBCC` |
| One dead letter for 2,000 queues holds up a bystander for 4.4 s, and not 1.2 s (real). | Its `x-delay`, a table of 120 KB, was decoded for each target. | It is read once. | `TestADeadLettersDelayIsReadOnceForAllItsTargets` |
| Copies of the metadata under two releases can differ. | Version 1 refused `x-max-priority` ahead of another bad argument, and an import stores the words. | The new check needs version 2. | `TestTheFirstVersionRefusesPrioritiesInItsOwnWords` |
| A dead letter of priority 0 overtakes priorities 1 to 3. | Encoding left a zero out, and a quorum queue ranks no priority as 4. | Zero is kept. | `TestADeadLetterKeepsThePriorityZero` |
| A delayed exchange passes three bounds: `max-queues` (real), the weight of topic bindings, and the count of a dead letter's copies. | Each check knew only the older types. | Each applies to it. | `TestADelayedExchangeCountsAsAQueue`, `TestBindingsOfADelayedTopicExchangeWeighAsMuchAsAnyOthers`, `TestADelayDoesNotStartTheCountOfCopiesAgain` |
| **Delayed messages that fill the disks never leave** (real): 0 of 895 arrived. | The alarm holds a due message as it holds a publish, and nobody can consume or purge it where it is. | **Open** | `TestDelayedMessagesThatFillTheDisksArrive` |
| **One message for a full queue stops its delayed exchange** (real): a healthy queue got 1,023 of 2,000. | Due messages are dead letters, of which only 1,023 may pass one that waits. | **Open** | `TestAFullQueueHoldsUpNoOtherQueuesDelayedMessages` |
| A backlog of 254 priorities keeps 1.5 MiB of memory on each copy (real). | Each line keeps its own head and tail. | **Open** | `TestABacklogOfManyPrioritiesLeavesMemory` |

These held, on real processes:

- A million messages with random delays and 255 priorities, while leaders were killed and two nodes were drained. None was lost, early, out of order or repeated without a flag (`TestDelaysAndPrioritiesUnderFaults`).
- Two new nodes beside one of v0.1.0 had equal hashes after imports of every new feature and 3,600 dead letters with priorities and delays. They then went back.
- An exchange's name of 255 bytes, a transaction, an export and import, a reboot of all nodes, and `drover recover` of a delayed exchange's queue. No request over HTTP got, purged, bound or deleted that queue.
- `drover salvage`, with damaged heads and bodies in three lines of priorities and three of delays. It gave up only what it named, and its repeats were flagged.
- After 14 s of idleness, a pause, a cut in either direction and a partial cut each delayed confirms by at most 1.3 s.

The handover and the anchors were only read, and nothing was found. Waivers, slow boots and outages of over a minute were not attacked.

## Found with RabbitMQ's clients ([compatibility.md](compatibility.md))

| symptom | cause | fix | shown by |
|---|---|---|---|
| A dead letter with no route is lost, even with `at-least-once`. | The strategy was ignored. | It is kept and retried, without repeating those behind it. | `TestAtLeastOnceKeepsWhatHasNoRoute` |
| Deleting or purging a queue over HTTP is always refused. | The node did not give the broker to its HTTP handler. | It does. | `TestMovingIn` |
| amqp091-go's recovery tests fail. | `/api/connections` had no `connection_name`, and no DELETE. | It has both. | `make interop` |

## Found by faults on real processes ([checking.md](checking.md#faults-on-real-processes))

| symptom | cause | fix | shown by |
|---|---|---|---|
| Competing consumers get an unflagged message after a later one (chaos seeds 10 to 15 with pauses, cuts and stalls; also simulator seed 46). | A message on its way to a consumer that closed went back unflagged. | It is flagged if another consumer has moved past it. | `TestAnUnseenMessageIsFlaggedOnceACompetitorIsPastIt` |
| A queue's only reader, using `basic.get`, is led past a message (one chaos run, after a pause). | Its old node thawed and ran a get from the closed connection. It returned the message only once it had arrived, and vouched for itself meanwhile. | Closing a channel cancels its get at once. | `TestAGetOfAClosedChannelIsNotOvertaken` |
| A consumer that starts on another node overtakes what its predecessor released (by reading). | The Release waited at the gate behind its own node's Consume, yet that node's answer to the probe counted. | What held commands give back goes ahead of the gate. | `TestNewConsumerDoesNotOvertakeAReleaseBehindTheGate` |
| A queue's only consumer gets a message late, flagged (chaos seed 4058). | Its client had first tried a deaf node. After the heal that node sent the Consume, its publishes and the Cancel, and in between the dead consumer took its turns. | The leader skips a Consume or Get that it already holds the end of. | `TestAConsumerThatWasCancelledBeforeItBeganTakesNothing` |
| A drain ends up to a minute after its last move (chaos seeds 5, 6, 11, 22). | The node kept part of a snapshot for a learner that had been removed, in case the transfer resumed. | It goes with its learner, and a departing node keeps none for more than a second. | `TestASlowTransferIsOfferedOnceAndDroppedWithItsLearner` |
| A queue stays down for 30 s after the copy that it needed is back (every `amnesia`). | That copy waited for a witness whose disk had been replaced. | It does not wait for a disk that the metadata says is replaced. | `TestARestartedCopyDoesNotWaitForAReplacedDisk` |
| A drain with dead nodes often takes 2 s longer (5 of 17 runs of `drain-rack-dead` on 18 nodes). | One handover failed, and the next had to wait. The old leader's vote told its heir of a later commit, and learning that made the heir a follower again. | A candidate does not stop to learn a commit. | `TestAnHeirIsNotPutOffByTheVoteThatElectsIt` |
| Refilling a node that came back empty takes 5 s, however little there is to copy. | It seems that first offers came before the node's welcome and were dropped. The leader ignored "not here" until they expired. | "Not here" after an offer repeats it. | `TestAnOfferThatWasDroppedIsSoonRepeated` |
| A cluster that restarts with every node present serves nothing for 30 s (chaos seed 4). | A copy took its witnesses from its checkpoint, before replaying the log. It waited for voters that had left, and never asked those that had joined. | It follows the configuration as it is replayed. | `TestARestartedCopyAsksThePresentVotersOnly` |
| Without the metadata, a nack comes after 20 s where 10 were promised (the independent check, seed 84038). | A publish waited for another's lease to time out, and then began its own lookup. | One silence nacks all that had arrived and would have to ask. | `TestWaitsForTheMetadataDoNotAddUp` |
| Publishes to a queue that was deleted and declared again are nacked with nothing wrong (the independent check, seed 111007; the cause is by reading). | They went to the old queue, and the metadata said "deleted" before its leader had refused them all, which left them in doubt. | One refusal clears all behind it, and the old leader gets 1 s to answer ([sessions.md](sessions.md)). | `TestPublishesBehindARefusedOneAreGoneToo`, `TestTheOldLeaderOfADeletedQueueGetsTimeToRefuse` |

## Found by the simulator ([simulator.md](simulator.md))

| symptom | cause | fix | shown by |
|---|---|---|---|
| One lost disk ends a queue for good (seeds 1810, 6419). | The leader demoted a voter that was only restarting, on a 0.6 s old answer from one whose disk was already gone. | That step needs answers under 250 ms old, and later than the first voter's loss. A window of one round trip remains. | `TestAVoterIsNotDroppedOnTheWordOfADeadOne` |
| The same (seed 776). | A founder that was down at the declare did not make its copy once it was due to leave, although it still had a vote. | It founds until the move is done. | `TestAFounderThatWasDownStillVotesWhileItIsLeaving` |
| The same, for a new queue (seeds 3386, 5139, 8545). | With only two open nodes, it was founded on two. | A node that is closed or given up on makes up the three. | `TestNothingShrinksToTwoCopiesWhileANodeIsAway` |
| The same, for the metadata of three nodes (seed 1254). | A voter past its grace period was dropped with nobody to replace it, so its return was no help. | It stays until a node can take its place. | the same test |
| One lost disk ends a queue, or the metadata, for good (seeds 30410, 38288). | A placement that gave up a restarting voter arrived within milliseconds of another losing its disk, whose last answer still counted. | The other voters must complete a round trip that began after the placement came. | the seeds |
| A deleted queue comes back to life for a moment (seeds 50312, 50586). | It was deleted between the copying of a disk and a blackout. The one witness had erased its log, and "gone" counted as vouching. | "Gone" counts only if a newer configuration explains it. | the seeds |
| One damaged disk ends the metadata for good (seed 57338). | A voter that was away for a second was demoted before its replacement was promoted, and in that step one of the other two found its disk corrupt. | A voter that is expected back is demoted only after the promotion. | the seed, `TestOnlyAVoterThatIsExpectedBackOutstaysItsReplacementsPromotion` |
| A new queue never gets a majority (seed 24714). | It was founded on two nodes that had lost their disks half a second before, unnoticed. | Most of the founders must answer a fresh question first. | the seed |
| The same, for imported definitions (by reading). Such a queue never held a message, yet it took `drover recover`. | Their founders were not asked. | They are, and no earlier answer counts. A single declare still accepts one up to 20 ms old. | `TestImportedQueuesAreNotFoundedOnNodesThatHaveJustDied` |
| A queue with two live voters of three stops until a dead node returns (by reading). | With one voter down, its replacement was promoted on an answer from before that one died too. The rule on fresh answers covered only demotions. | It covers that promotion, and the learner's own answer. | `TestALearnerIsNotPromotedOnItsLastWords` |
| A restarted copy stays silent for 30 s with every node present (by reading). | One witness answered just before another was removed, so that one's "gone" was never explained. | The others are asked again until it is. | `TestARestartedCopyAsksAgainWhyAWitnessIsGone` |
| A queue that asked for three copies confirms from one disk, and is lost with it (seed 462111). | One node was open, and the rest were down or draining. | A draining node makes up a live majority, beside one that is down. | `TestAQueueIsNotFoundedOnOneNodeWhileOthersAreDraining` |
| One lost disk ends a queue whose move was over (seed 602251). | The move ended with a promotion, and no entry followed to carry its commit index to disk. The other two copies restarted, and took the voters to be two again. | The commit is written at once, as after a removal. | `TestAPromotionThatEndsAMoveOutlastsARestart` |
| A damaged log is also reported as "an impossible message" from a peer (seeds 429057, 448652, 456758). | Raft reads the log while it steps an answer, and panics if that fails. | Only the damage is reported. | `TestADamagedLogIsNotBlamedOnAMessage` |
| One lost disk ends a queue for good (seeds 461120, 1009667, 1070104). | A voter died just after it had let the learner in. On that answer a retired voter that was down was demoted, and on its return it committed its own demotion. | The other voters must answer a question asked after the learner joined. One that dies after *that* answer still ends the queue ([simulator.md](simulator.md)). | `TestAVoterIsNotDroppedOnAnAnswerFromBeforeItsReplacementJoined` |
| The process panics on a damaged log, instead of stopping in order (seed 828109). | Raft also reads the log for a proposal, a handover or a campaign. | Those absorb its panic too. | `TestAProposalSurvivesADamagedLog` |
| **Two leaders of the metadata commit different entries at one index** (seed 819167, which showed only as a run that never ended). | The founding node came back on an old disk. Its checkpoint still had it as the only voter, so it asked no witness, and was cleared before it had replayed its log. | No copy is cleared before that. | `TestARestartedCopyReplaysItsLogBeforeItCountsItsWitnesses` |
| **After `drover recover` and a restart, confirmed messages turn into others** (by reading). | The survivor had received part of a snapshot. Those bodies stayed in its files, new entries took their indexes, and replay prefers a body. | Recovery skips those indexes, and stages its own tail after them. | `TestARevivedCopyDoesNotReadBackTheOldErasBodies` |
| A reconnected consumer overtakes (seeds 3180, 3522, 4995, 6599, 7162, 9656, 9762). | A leader that regained its majority within a term went by its state, while a dead gateway's Consume or Get was still in its log. | It resumes only once its whole log has applied. | `TestALeaderThatResumesKnowsWhatItHadProposed` |
| The same (seed 8103). | A dead gateway's last Consume arrived after its client had subscribed elsewhere, and took every other message. | A gateway answers a probe before its consumer joins others. | `TestADeadGatewaysLastConsumeTakesNoMessages` |
| Competing consumers get an unflagged message after a later one (seeds 46, 191, 262, 392). | As under real processes, above. | | `TestWhatALeavingConsumerNeverSawIsFlaggedIfOthersArePastIt` |
| A learner is promoted while it lacks an entry committed 4 s before (seed 5866). | By reading: a restarted leader offers a snapshot before it has applied its log, and reaching that counted as caught up. | Such a learner must reach the end of the log. | the seed only |
| **Confirmed messages lost** when the whole cluster dies just after a confirm and one copy returns on an old disk (the independent check, seeds 221 and 261). | The only witness had not yet stored its mark, vouched, and was outvoted by two shorter logs. | A restarted copy votes as if its log ended where its witnesses' do. | `TestAnOldDiskThatNobodyRemembersCannotOutvoteTheLongestLog` |
| A consumed or purged backlog stays on a quiet node's disk (by reading). | Checkpoints were driven by log growth, and acks write next to none. | A fall in live bytes also calls for one. | `TestAConsumedBacklogLeavesTheDiskOfAQuietNode` |
| A queue declared just before a drain may never get a majority (by reading). | A founder that was already leaving did not found its copy. | It does. | the simulator |
| A drain waits out the grace period of a *staying* node that died during it (`drain-rack-leader-killed`: 65 s, not 5). | 14 moves had removed their departing copy but could not settle with a copy down, and the planner no longer saw them as part of a drain. | It replaces the down copy of any move that a departing node waits for. | `TestADownCopyIsReplacedWhileADrainAwaitsItsQueue` |
| One lost disk stops a queue for good, although its other copies all return (seed 1219459 and five more). | It came in the step with two voters, after a retired one had been demoted. | The demoted voter and its heir are [reserves](reserves.md). | `TestAPairThatLosesADiskGoesOnWhenTheDemotedVoterReturns` |

## Found by an independent reading of [reserves](reserves.md)

| symptom | cause | fix | shown by |
|---|---|---|---|
| A pair whose leader is quarantined elects nobody until that node restarts, although both reserves are there. | Only a leader noted that a copy was halted. The other voter saw a live node and went on counting the pair, and with the longest log it refused the reserves. | Every copy notes it, until it next hears from that one. | `TestAVoterWhosePartnerIsQuarantinedStandsWithTheReserves` |
| A new queue never gets a leader (seeds 4461348 and 5023843, ambushes 4732780 and 5359059). Nothing had been confirmed. | With only two nodes open it was founded on a dead one, although a draining one was live. Then one of the two lost its disk. | A draining node is preferred to a down one. | `TestAQueueIsFoundedOnADrainingNodeRatherThanADownOne` |
| The same (seed 6010181). | It was founded once two of three had answered. The third had just died, and one of the two died 5 ms later. | All must answer, for as long as it takes to mark a node down. A declare that picks a node which has just died waits 0.4 to 2.4 s. | `TestAQueueIsNotFoundedOnEvenOneNodeThatHasJustDied` |
| The same (ambush 7145413). | After six silent choices of founders, the seventh was taken unasked. | It is asked too, and otherwise the request is dropped and repeated. Our first fix left it open, so that its repeats were ignored; an independent reading found that. | the seed; `TestADeclareWhoseFoundersWereSilentIsTakenUpAgain` |
| The same (seed 4807408). **Not fixed.** | All three founders lived, and two lost their disks while the declaration waited 47 s to commit. | None: that is a lost majority, which status reports and `drover recover` mends. The simulator [no longer does it](test-changes.md). | |
| A learner is promoted two entries behind (ambush 9128460). Nothing was lost. | Its leader had been paused for 3 s, and took the answers that had waited for it to be new. | A promotion needs a round trip that began lately, and the end of the log as of the last probe. | the seed only |
| **Committed metadata entries are lost**, and a queue's could have been (ambush 10939695). | After a blackout the leader returned on a disk from before a move. The replaced voter had erased its copy, and the new one, a learner for all that disk knew, was not asked. The guarantees listed this as undetectable. | Learners are asked too, though not waited for. [Two like it](old-disks.md#a-blackout-in-mid-move) are below. | `TestAnOldDiskFromBeforeAMoveAsksItsLearner` |
| **An old disk loses committed entries** after a blackout in mid-move, in two more ways. | Their only other holder took itself for a learner, or was a learner that nobody waited for. | [Its log counts, and a voter borrows it](old-disks.md#a-blackout-in-mid-move). It is waited for if a voter's disk is gone. | `TestAVoterBorrowsFromOneThatTakesItselfForALearner`, `TestAnOldDiskWaitsForItsLearnerIfAVoterHasAnotherDisk` |
| Such a blackout stops a queue for 30 s, though every node returns. | The voters held out for a demoted voter's log, or could not explain an erasure. | The loan again; and a removal that is only in a log explains an erasure. | `TestABlackoutInMidMove` |
| For 30 s after a node restarts, no copy of a dead voter can be replaced on it. | The new learner waited for the dead one's word. | A majority whose logs give it no vote is enough. The first fix failed when two learners joined in a row. | `TestANewLearnerOnARestartedNodeDoesNotWaitForADeadVoter`, `TestANewLearnerDoesNotWaitForADeadVoterWhileAnotherJoins` |
| A needless nack in a rolling restart (black-box seed 120035). | A node sent a publish to the former leader of a deleted queue, which had just stopped, and so could not tell whether it had applied. | A new session sends commands unasked only to a node that has just answered and is not stopping. Otherwise it first asks who leads, which costs a round trip. | `TestAPublishToADeletedQueueWhoseLeaderHasStopped` |
| `explain` says "catching up" of a restarted copy that waits for a dead voter. | It believed the leader, which cannot tell. | It believes the copy. | `TestExplainBelievesACopyThatWaitsForAWitness` |

## Found by following the runbooks ([recovery.md](recovery.md))

| symptom | cause | fix | shown by |
|---|---|---|---|
| `drover recover --metadata` is refused for ever when the leader and one follower of five survive (following the runbook). | The follower still trusted a leader that had no majority, and that counted as having one. | Hearsay counts only if the leader does not answer. | `TestALeaderAndOneFollowerAreStillAMinorityOfFive` |
| The console says "no progress" through a drain's first five seconds (watching a real one). | Its rate came from what was left, which grows as the plan is committed. | It counts what has moved. | by eye |
| *In the lab, not the broker:* `drain-rack-dead` once called two blocked queues unreported. | It looked in the longest list that status had ever given, which can be an early one. | It asks for the status afresh, and all must be in that one answer. | the scenario |

## Found on many machines ([scale.md](scale.md))

| symptom | cause | fix | shown by |
|---|---|---|---|
| One large queue takes most of a drain. | One small chunk a round trip, and no more than its turn among the small queues. | Larger chunks; the largest snapshot gets every other turn. | the headline, on 48 machines |
| Most of a node's writes are heartbeats. | It watched every node that its clients' queues led it to. | Loose watches, at a fixed total cost. | `TestACrowdCostsAFixedAmountAndItsDeadAreStillFound` |
| `/v1/queues` never answers with 250,000 queues. | One message held them all. | Parts of 5,000. | 1,000 nodes; `TestALongListComesWholeAndInOrder` |
| The metadata changes leader every 2 s, for ever. | All nodes subscribed to each new leader at once. | 16 at a time, and no handing back. | 1,000 nodes |
| An overloaded machine never comes back. | Hundreds of peers probed and redialled it, and it them. | Slow probes for a crowd; bounded redials. | `TestACrowdThatSeemsDeadCostsNoMore` |
| After `drover recover`, a healthy queue nacks the first publish through a node that last used it before (the final independent check, seeds 40059 and 40150). | The new leader took commands numbered in the old era, which left them in doubt. | It refuses them, so they are sent again. | `test/blackbox --scene recover` |
| After a real partition some deliveries wait as long again as it lasted (1,000 nodes, a third cut off). | A node that only answers a peer never dropped its link, which sat in TCP's backoff. | The kernel breaks a link after 10 s without an acknowledgement. | by hand, with packets dropped in a network namespace; `TestTheKernelIsToldWhenToGiveUpALink` checks only that the option is set |
| The clients of a cut-off node are nacked and get no deliveries, for ever. | It kept their connections and passed `/readyz`. | It [lets them go](cut-off-nodes.md) after 15 s. | `lose-node-cut`; `TestANodeThatIsCutOffLetsItsClientsGo` |
| After a cut of more than 10 s heals, some consumers get nothing for up to a minute. | The old leader had forgotten them, and the new one had fenced them. | A former leader remembers gateways for longer than their own check takes. | `lose-rack-cut` with a heal; `TestAConsumerCutOffWithItsLeaderResumesAtTheHeal` |
| 2,048 clients declaring unseat the metadata leader ([declare-storms](declare-storms.md)). | It asked founders again at every look, so more often the slower its network was. | One question to a node is outstanding. | `TestAStormOfDeclaresLeavesRoomForHeartbeats` |
| One of them gets an error. | A command had 10 s, even with a leader in reach. | It then has 25 s. | `TestACommandWaitsForMetadataThatIsSlowButNotGone` |

## Found while tracing stalls beside silent nodes

| symptom | cause | fix | shown by |
|---|---|---|---|
| The lab reports stalls of 1.1 to 1.5 s "where the leader lived". | It went by leaders noted before the load, and by the time of the first fault ([silent-stalls](silent-stalls.md)). | It asks each victim what it leads. | `TestClassesFollowTheLeaderAtTheFault` |
| A queue with a living leader closes for half a second. | It was handed to a node that had just fallen silent. | The heir must have answered within 50 ms. | `TestAQueueIsNotClosedForAnHeirThatHasFallenSilent` |
| A rare publisher waits a second for a dead node that no longer led. | After 10 s of quiet it was not told of a move. | It is told for as long as it keeps its session. | `TestAQuietPublisherDoesNotWaitForAFormerLeader` |
| After a node is killed, a consumer that reconnects waits exactly 1 s, and so do publishes through its new node. A trace of the lab found it. | A new leader took the link that it made for the dead gateway as word from it, and spared it. | Only a request counts. | `TestANewLeaderDoesNotHoldTheGateForAGatewayKnownToBeDead` |
| A node's first publish to a queue with a living leader waits up to 1 s. The lab and the simulator both showed it. | It went to the preferred leader, which was silent and did not lead. | The other copies are asked after 20 ms. | `TestANewSessionDoesNotWaitForASilentPreferredLeader` |
| In a simulated drain a queue still closes for half a second. | Its whole move fitted into the 50 ms for which the heir's answer counted. | The heir must have answered since the last change. | `TestAQueueIsNotClosedForAnHeirThatFellSilentDuringTheMove` |
| A rare publisher still waits a second for a former leader. Found by reading. | A leader that reopened forgot those that had been quiet for 10 s. | It keeps a link for them. | `TestAQuietPublisherIsRememberedAcrossAnOutage` |

## Found by profiling a soak ([level-soak](level-soak.md))

| symptom | cause | fix | shown by |
|---|---|---|---|
| A node's heap creeps up for most of an hour. | Reused send buffers kept the size of the largest frame that each had met. | They are let go. | `TestABufferThatALargeFrameStretchedIsLetGo`, `TestSmallFramesDoNotKeepALargeBufferInUse` |
| Its memory follows the size of the queues that are moved to it. | Their bodies stayed in the log's cache for 10 s. | At most 1 s. | `TestAMovedBacklogDoesNotLingerInTheCache` |
