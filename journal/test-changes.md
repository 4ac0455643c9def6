# Fault tests that were changed

A fault test that fails is a reason to fix the system. One that is itself wrong may be replaced only by
one as strict, and somebody who did not write the change must check that. These are the verdicts.

The changes for v0.6.0 have [an independent check](test-changes/review.md) of their own, and are listed by subject:
[closed queues](test-changes/closed-queues.md), [delivery limits and outcomes](test-changes/delivery-limits-and-outcomes.md), [health](test-changes/health.md), [older versions](test-changes/older-versions.md),
[answers to operators](test-changes/operators-answers.md), [requests and grants](test-changes/requests-and-grants.md), [slow copies](test-changes/slow-copies.md) and [tools](test-changes/tools-mark-what-they-bring.md).
The last changes for v0.7.0 have [another](test-changes/review-for-v0.7.0.md), which also lists those to [the tests of wills](test-changes/wills.md).
Those for v0.8.0 have [a third](test-changes/check-for-v0.8.0.md), which links to each list. The later ones have [a fourth](test-changes/second-check-for-v0.8.0.md), which does too.

| change | verdict |
|---|---|
| `sim`, after seed 5240: no crash may expose an earlier flipped bit while a queue may shrink to two voters | **Weakened; reverted.** The seed showed a real gap ([simulator.md](simulator.md)), which [reserves](reserves.md) later closed. The older limit, on destroying a disk then, went with it. It was wider than the gap: with no such limit, seeds 0 to 2,499 passed too. |
| `sim`, after seed 3453: every damaged disk counts | Sound. The seed destroyed two of a queue's three disks, which no promise covers. |
| `TestAVoterIsNotDroppedOnTheWordOfADeadOne` was re-timed | Stricter. Without the rule in `steward.freshView` it fails on 5 of 5 seeds. |
| `TestAForgetfulCopyAndALaggardConfirmNothing` marked its consumer as shared | **Weakened; reverted.** That turned off the check for overtaking, by excusing a get of a closed connection. Such a get was a real bug, since fixed. The test passes without the mark. |
| `TestALeaderActingOnStalePlacement` was rewritten | Stricter, since the stale move must now happen. But it passed with the controller's check of the generation taken out. It now fails then, on 5 of 5 seeds. |
| `sim` stops its consumers before it asks for rest | **Wider than needed; narrowed.** It would have hidden a move that cannot end while consumers are attached. Only those that poll now stop, since each get is an entry. |
| Seed 9762 had no known cause | It is seed 3522's. A leader resumed within its term with a dead gateway's Get in its log; that took message 19, and a new consumer got 20. On the last commit where it fails (26d38d6), the fix of 9923e0b alone makes it pass. Bisecting points at 0f99a79, which is another bug's fix. |
| `controller`'s stand-in steward founds late, after seed 99 | Sound now; the test fails without it. But the real steward did not then do so for a founder that was leaving, so the stand-in was kinder than the system. That was fixed in 2ba91fc, and `TestAFounderThatWasDownStillVotesWhileItIsLeaving` guards it. |
| `wal`'s `TestBacklogIsLeftInPlace` allowed 8 leftover segments | **Looser than needed; 4 again.** It hid nothing: 1 is left. |
| `TestAPromotionThatTheLongestLogHasNotHeardOf` had three new scenes | Stricter. Its limit and its checks never changed, and it fails without `learnCommit`. |
| `test/blackbox`'s gap rule counts competing consumers' acks | Sound. An acked message is owed to nobody, whoever acked it, and must still have arrived. The earlier rule was never committed, so only the present one was read. |
| The lab looks for blocked queues in the present status, not in the longest list seen (3542b71) | Sound. The promise is that status names a queue while it is blocked. Every stuck queue must still be in one answer, within the same time, and an error names none. A list from before can no longer pass, which is stricter; an early, longer list can no longer hide a right one, which was the test's error. As before, it reads no reason, and does not mind a queue that is named wrongly. |
| The lab's declaring connections wait 2 minutes to log in, not 3 s (24533cc), after the short chaos set failed on two starved cores before any fault | As strict about what is promised, but **a limit was raised after a failure, and by more than was needed.** No document promises a login in 3 s: a handshake may take 10 s, so the test was wrong, and a little over 10 s would have done. It is still one try, any refusal still fails the run, and no fault, workload, seed or rule changed. The lab no longer notices a first login that takes between 3 s and 2 minutes; other clients still have 3 s a try. **Since narrowed to 15 s**, as this verdict suggested. |
| `test/blackbox`'s churn client gets until it has met three different messages (1db5bcd), after seed 52020 | Sound. Promise 2 allows a flagged repeat, and the client itself deleted the message that was called lost. Every get is still recorded and judged, and a queue that runs dry early is still read at the end, so a real loss still fails. No fault, limit or seed changed. |
| `TestWithoutAMetadataMajority` uses `Cached` and `LookupFresh`, since `Lookup` is gone (e6903c1) | As strict. `Lookup` answered a known queue from `Cached`, and a missing one behind the same barrier. These two are what the broker calls, and a deposed leader still may not vouch for an absence. |
| `sim` lost `MovesMin` (5cc1b73), and `TestASlowTransferIsOfferedOnceAndDroppedWithItsLearner` lost `SetIntake`'s window (8eab1aa) | As strict. Both settings left the product. `MovesMin` was a constant, so no draw moved; the transfer keeps its 256 KiB/s, its times and its checks. The simulator draws no `MoveRate`, so its moves now start at the default pace and not in one burst. |
| `TestEveryState` runs each state with dead nodes again, with them `expected` (957fdb3) | Stricter: the old run and every check remain. But it does not guard that fix, since no check asks that the promotion come first; and the dead are expected all or none. |
| `lose-node-cut` and `lose-rack-cut` end with a `heal` (0797d6f), after runs that reported `lost` and `unavailable` | **The old test was wrong, but the new one is not quite as strict.** Nothing was lost: in the failed 8-node run's last listing exactly 12 queues held messages, for 12 violations, and the five that were printed held 72, 36, 27, 18 and 17 against 72, 36, 26, 18 and 16 called lost. That is counts, not identities; a healed run delivered everything. A node without a majority cannot serve its clients. No limit, load or rule changed, and repair is still timed before the heal. But the last check of messages, and `balance`, now come after the far side is back, so a message that only it held, or a queue that delivers only once it returns, would pass. The killed and paused scenarios do not make up for that under a cut. As strict would be: move the stranded clients to the majority, check, and then heal. **Since reverted:** see below. |
| The lab's `with_leader` and `leader_alive` go by what each victim led when it was struck (b14d180, [silent-stalls](silent-stalls.md)) | Sound, and the old lab was wrong. `drain-rack-dead` ran on 18 nodes with both classes printed for each queue. In two runs, every queue that stalled for 0.8 s although its surveyed leader lived (2, and 7) had passed from the metadata leader to a victim. Three more runs were starved of CPU and stalled on living leaders too, and the new lab still reported that. With `--drover` at `baseline` it runs, and the survey and the victims name the same 263 queues. No limit, load or rule changed. Faults in a row are further apart by the question: 16 ms here, and 2 s at most, after which nothing is excused. |
| The lab dates a leader's loss from after the blow (429027d) | Right for a pause and a cut. **Weaker for `kill`, `wipe` and `terminate`; narrowed.** It waited for the process to end, and for a wipe to delete its files, so a nack or a stall under the *new* leader in that time passed for the election. A kill is now dated from its signal, and an orderly stop from before it, as it used to be. That repair is judged below. |
| The lab's declaring connections wait 15 s to log in, not 2 minutes (eb07a38) | Stricter. It is still one try, and the broker itself gives a handshake 10 s. |
| The rigs of `broker`, `controller`, `multiraft` and `queue`, and `sim`'s ledger, follow the new `Snapshot` and `Restore` (fb2fd6a) | As strict. No check, limit or seed changed, and copies are still compared byte for byte. The simulator's encodings end quickly, so for this check seven in eight were held up, for up to 2 s: seeds 0 to 2,499 passed. |
| `core`'s rig gained `island`, and `interop` gained `startClusterWith` (b9623f7) | As strict. The older tests use neither, and get the same clusters. |
| The lab collects its own garbage less often (c5a6b2a) | As strict. Latency still counts from when a publish was due, so the lab's lateness is still charged to the broker. |
| `test/blackbox` gained large scenes, and a check in `no-metadata` (216a875) | Stricter, by reading. The older scenes keep their seeds and rules. At most 128 queues are now emptied at a time at the end, but all within the same limit. |
| The lab gives up a poll when the script changes the goal (092eb67) | As strict, by reading. All that such a poll saw was already dropped, and the next one verifies everything again. No limit changed. |
| The lab dates a kill from its signal, and an orderly stop from before it (8482c4e) | Sound, by reading; no limit, load or rule changed. An earlier date can only end the excuse sooner, so what 429027d forgave under the new leader counts again. Against a8d4996, a kill is dated after the signal instead of just before it, which removes only the dead leader's last confirm, and an orderly stop is dated as it was. **Against 429027d it is not stricter in every case:** a confirm that arrives between the date and the end of the process used to count, and is now excused if it is the queue's first. For a kill that is a reply already on its way. For an orderly stop it is one publish of each queue, however slow, so the comment that such a stop "excuses nothing" says too much. No scenario with a target stops a node in order. No test guards the moment of dating. |
| At 1,000 nodes, the busiest publishers were spread over machines after the drain at 1d4bbf9 failed | **Weakened, and the failed form was not run again.** The system was fixed too (cbabc17, 15018d8), but the load that had overloaded one machine was taken away with it, so no later run shows that the fix is enough. The last run also had eight client machines, where the earlier ones had five or six, and a larger prefetch; the page says both. The scenario file never changed, and the target does not say where clients connect, so the figures hold for spread clients. The failure was listed, but the summary said only "met" and [scale.md](scale.md) left the change out. Both now say so. As strict would be: that drain with those ten publishers on one machine. |
| At 1,000 nodes, the queues were declared over 1,000 connections after a declare over 2,048 was refused (9fa46d3) | **Weakened: a retry with half the load, and no fix.** The test was not wrong: a declare was refused before any fault. The failure was reported in full, but the summary said "met, once only by retrying". It now counts as a miss. The system was [fixed later](declare-storms.md), on a smaller reproduction; the run was not repeated on 1,000 nodes. The five earlier runs, with at most 1,536 connections, stand for their commits. So do the later measurements on that cluster, which did not depend on how its queues were declared. |
| `test/blackbox` asks all nodes for their copies at once, after seed 71000 (`many-rack`) found four queues with two voters when a drain ended | **A torn read: shown for two queues, inferred for two. The change is as strict, by reading, but only narrows the race.** Balancing began 1 ms after the drain ended, and was moving all four from n4 to n2. The listing gave each three voters; no copy of any queue named fewer, or named the drained node. For `many540` and `many1272`, n1 was read with the old voters and n7, read last, with the new ones, four entries on: n2 was asked before it had the copy, and n4 after it gave it up. For `many533` and `many816`, every remaining holder was asked before n4, so no answer shows the promotion; but `many1802` looks the same on n1, n3 and n4, and there n6 shows the finished move. All four had three voters at the next settling, and no message was lost. The rule, its one reading without a retry, the faults and the seeds are unchanged, an error still fails, and the reading is closer to the drain's end. But answers still come from different moments, and two moves fitted between n3's answer and n4's, so one slow node can raise the alarm again. Seed 51063 was the same. A later pass says nothing about this run. |
| `sim`'s limits on destroying a disk, with [reserves](reserves.md) (7727230, 8579755) | Stricter. Every disk that could be destroyed before still can, and now also one of a group that is about to be a pair, or is a pair with reserves. A pair with a third learner was still spared, as every pair had been, until 8579755 took that limit away too; that only drops a condition from `bearsALoss`, as a second reader confirmed. The wider choice could have sent old seeds another way, so the reserves were taken out of 7727230: five of the six seeds then fail, and so does their scene. Seed 1435511 passes either way. |
| `sim`'s audit accepts three of four for a pair with reserves (7727230) | Sound. It accepts commits that the old audit would not, but the old one would now be wrong: one voter and both reserves are a majority of the copies, on three disks where the pair has two. One voter and one reserve still fail, no other configuration is judged differently except just after such a pair, and every commit of one is audited, not one in 128. |
| `TestEveryState`'s `replaceTheDead` became a function (7727230) | As strict. The same statements run in the same order, and no state or check changed. |
| The lab's `kill` signals once, and `Harm.Orphaned` alone says who led (dad291a) | As strict, by reading. The second signal went to a process that already had SIGKILL; the date is still taken after the signals, and the step still waits for every exit. Scenarios always had an `Orphaned`, so they never took the branch that went. `drover-lab load` gets the same queues and the same date from `EstimateOrphaned`, and a caller that forgot it would excuse nothing. The two timeline tests keep their cases and expectations. |
| `sim` counts a queue's disks from when its declaration is logged (c0adb4d), after seed 4807408 | **The old test was wrong, but the new limit was wider than needed; narrowed.** The declaration was logged at 6.79 s on three live nodes. Two lost their disks, at 7.29 and 9.22 s, and it applied at 53.96 s. That is a lost majority, which promise 5 excepts; only founding in two steps could have avoided it. But the limit also shielded queues that the system had founded on a disk that it knew to be gone: with the fix of d7b3052 taken out, all four seeds that had found that bug passed, and only its scene failed. A founder that is destroyed and marked down when the declaration is logged no longer counts. Without that fix the four fail again; with it they pass, as do 4807408, seeds 0 to 1,499 and ambushes 0 to 499. Whoever gave this verdict wrote the narrowing. |
| What an operator sees after seed 4807408, under the old limit | The queue is declared, and never confirms. At 57 s `status` names it as blocked, with both nodes, and points to `drover recover`. The steward's side of that command, called in the simulator with the ledger's checks of that group off, carried on from the empty copy. The cluster was at rest 1 s later, with a clean history. The command itself was not run. |
| Founding without asking the founders, planted to check that limit | The limit makes no difference: both disks go before the declaration is logged. But seed 24714 has drifted and passes, and only imports had a scene. Planted for plain declares alone, it passed the tests of `controller`, `core` and `sim`. `TestQueuesAreNotFoundedOnNodesThatHaveJustDied` now fails then, on 3 of 3 seeds. |
| A soak reads each node's metrics between episodes (e868356) | As strict, by reading. The levels are taken first, the reading runs beside the next episode, and no draw, limit or rule changed. The new figures are shown and not judged. A node that does not answer is left out of them, and if none answers the sample counts as 0. |
| `--fixed-backlog` (9f6201b) | **Sound as an addition; it would be a weakening as a replacement.** Without the flag nothing changes, and the old soak's disk must grow, since its workload stores ever more. But with the flag the four deep queues get no publish and no probe, so nothing writes to a deep queue while it moves, and their share of the rate is not sent. "Level" may be judged on this soak if the old one is still run, passes, and has its rising figures given beside it. Passing `leak` does not show it: that rule allows a last third 30% and 16 MiB (disk: 32 MiB) above the middle one, and passed the soaks that were not level. The figures must. The [controls so far](level-soak.md) lasted 30 and 39 minutes, restarted no node and had no verdict on their histories, so they are not the hour that is asked for; resident memory still rose in them, by 1 to 4 MiB a third. |
| `TestACommandWaitsForMetadataThatIsSlowButNotGone` replaces the leader at 12 s, not 9.7 s (292e99a) | Stricter. It had not failed. With the fix of e183024 taken out, the old case passes and the new one fails. Both must succeed, and no check changed. Neither needs `leaderlessMax`; the case "slow, and then gone" guards that. |
| `test/blackbox` no longer gets from a caught queue that has a reader (e83e04d), after seed 82001 broke `gap` and `order` | **The old scene was wrong; the new one is stricter.** The record has the scene's own gets taking the three messages that the reader was said to overtake, 37 ms to 26 µs before it got the fourth. All three came to it, flagged, within 26 ms, and were acked in the end. Those are competing consumers, for whom promise 2 gives no such order. When the gets let go is not recorded. No rule, limit or draw changed, and the reader is still judged as the only one. Every caught queue now gets publishes that must not confirm, where one did. If all have readers there are no gets, but no rule judged their answers in that window. |
| The narrowing of `sim`'s limit for new queues (82c1228), by a second reader | Stricter than c0adb4d: it only drops founders from the list that shields a disk. Repeated at that commit, with the fix of d7b3052 taken out: seeds 4461348 and 5023843 and ambushes 4732780 and 5359059 pass under the wide limit and fail under the narrow one. With the fix they pass, and so does 4807408. A founder that is destroyed but not yet marked down still shields the others, so that case rests on the scenes in `found_test.go`. |
| A `sim` scene waits for the answers to its own publishes (4ae46ce), after `TestAForgetfulCopyAndALaggardConfirmNothing/empty` reported a `lost` message on seed 2 | **The old harness was wrong; the new one is stricter.** At d4f74d1 it stopped the polling consumer at 31.94 s, and the confirm came at 32.42 s. At the end all three copies had 11 published, 10 delivered and 1 ready. Now the confirm comes at the same instant, the message is acked, and the poller stops at 32.72 s. A publish that is never answered on a live connection now fails a scene, which it did not. With a queue planted to drop that very message, both cases fail on 5 of 5 seeds. With the check for old disks and the wait for witnesses taken out, `old` fails on 5 of 5, before and after. The storms' publishers stop only with nothing unanswered, so their seeds are as they were. |
| `four-voters` drains a node of another rack than the absent one's (aa4d672), after seed 102026 caught no queue | **The old scene was wrong; the new one is at least as strict.** One try in seven drew two nodes of one rack, which share no queue, so no product could reach the step. Such a try struck nobody, and now it does. No rule, limit or load changed, and a run that catches nothing still fails. The scene no longer drains a dead node's neighbour; `rack` does. That seed's first try was lost to a real stall, so the unchanged scene was run on it once at eb85935: it caught 22 queues and passed. Neither scene judges that stall. From b95e436 to aa4d672, no other line of a test, the lab or the simulator was changed or removed; the rest are additions. |
| Three tests in `deleted_test.go` let the gateway hear the old leader first (da809c2), after `TestASilentOldLeaderLeavesAPublishInDoubt` failed | **As strict.** That test had required the needless nack which the commit removes: its publish went to a node unheard for 3 minutes. Now the publish is sent, as before, and no expectation or limit changed. The old set-up is a case of the new test, which fails without either half of the fix. With a refusal not counted, a refusal that clears only itself, no wait for the refusal, or no doubt at all, the same tests of that file fail before and after. |
| Other tests, which da809c2 did not touch | **One was weakened; restored.** In `TestGoneOnlyIfCertainlyNotApplied` the certain publish was no longer sent, so the test passed with refusals not counted, though three others failed. Its gateway now hears the leader first, and it fails again. Whoever gave this verdict added that line; the author of da809c2 then read it, and saw the test fail with refusals not counted. The coverage of each test of `queuehost` and `broker`, and of each scene of `sim`, was compared across the commit, and 11 bugs were planted on both sides. No other test lost a catch; two of the bugs (an endless wait for the refusal, and no `turnAway`) pass `queuehost` on both. Seeded storms now take other ways, so an old seed may no longer tell its story. |
| `TestARemovalThatIsOnlyInALogExplainsAnErasure` was restaged with one old disk, not two, before its first commit (eb85935) | **Sound, as far as can be checked.** By its author's account, a mark exposed a disk on 2 of 20 seeds. That is the system working, and `survive` reports it as a scene that is not set. The first version was not kept, and our guess at it exposed none. The committed one still fails if its disk is exposed, and reaches the same state with one fault fewer. It passes on 1,000 seeds, and fails on 20 of 20 if a witness's log explains no erasure. |

The simulator now also draws the fault that lost messages on real processes (`blackoutAndOldDisk`). With
`maySupport` made always true, 4 of seeds 0 to 399 lose a confirmed message, in 21 such faults, and so does
`TestAnOldDiskAfterABlackoutLosesNothing`. With the rule, seeds 0 to 2,499 pass, with 99 such faults.

The heal of 0797d6f was reverted after that verdict, and the system was fixed instead: [a cut-off node lets its clients go](cut-off-nodes.md).
Both `cut` scenarios are byte for byte what they were before it, and check every message with the cut still in place. An independent
run of each, on 12 nodes with 1,200 queues and `repair_after=5s`, met every target with no violation.

## From 97d89e8 on

Judged against git by an independent check. Where it says "planted", the guarded fix was taken out and the test was run.

| change | verdict |
|---|---|
| Set-aside files are deleted before a retired node is searched, in `sim`, the lab and the black box (4c28cde) | The product must now keep them, so the old tests were wrong. But this was **wider than needed; narrowed.** It would have hidden a node that sets messages aside for no reason. They are now deleted only in a run with damage, an old or empty disk (`sim`), or a loss that an operator accepted. |
| `TestFilesThatWereSetAsideGoOnlyWhenAnOperatorSaysSo`, and the black box's `keepSetAside` (4c28cde) | As strict about the new contract. Another cluster's files need no case of their own, since nothing is deleted unasked. |
| `TestRetirement` and `TestNameOutlivesItsDisk` (62e1a9c) | Stricter. The first had asserted the bug, and the second gains two refusals. |
| Dead letters in `sim`, the lab and the black box (a9e1368) | Stricter. They used to pass for new publishes, and so were judged for loss alone. The two excuses, for a target whose binding toggles and for two targets with one history, apply only to new workloads. |
| The black box's probe skips dead letters' targets (81fde3d) | Sound. A direct publish has no order among dead letters. Each target must still deliver its letters, and confirm and deliver a last message of its own. |
| Drains in the lab and the black box allow shared racks (1e9c0c9) | As strict. They go ahead as they did, and the rule for racks still judges the result. |
| `NoRelays` in `multiraft`'s harness and one scene of `sim` (e3fa767) | Sound. A relay would undo the cuts that set those scenes. The storms and the real processes run with relays. |
| `wal`'s tests of damage and of failed writes (5755660) | Stricter, with one exception. Each harm must now be survived and mended, where it only had to be reported. `TestAFlippedBitCostsOneEntryAtMost` does not compare the rest of the log when one entry is damaged, but `TestHarmToOneFile...` does. |
| `FuzzRecover` no longer waited for `Expunge` (5755660, not declared) | **Weakened; restored.** A damaged entry rightly keeps its file, and the fuzzer finds that in 6 s. But the test then accepted any `Expunge` that never ends. It must now end unless some entry is damaged: 447,000 inputs pass. |
| `sim` does not judge an early delay after a clock jump and two starts (5bab381) | **Wider than needed; narrowed.** Any two starts of any nodes counted, one node's crash loop too. It now takes two different nodes that have had a copy of that queue. Seeds 0 to 999 have no early message. |
| `sim`'s ledger skips the sole copy of a temporary queue (5bab381) | Sound. Such a queue confirms before it syncs, and no promise covers it. |
| Power cuts beside a dead node became kills, in `multiraft` (356217a) | Sound. They had passed only because a timer ran out. `TestAPromotionThatEndsAMoveOutlastsARestart` still drops unsynced writes, and fails when planted. |
| `TestARecoveryThatIsOvertakenByEvents...` trusts the disks (356217a) | **Wider than needed; narrowed** to the case with a paused survivor. The other passes without it. |
| Four tests that asserted a wait, now a fence or no loss (356217a) | Sound. Each asserted the old design, and now asserts what makes going on safe. `TestABlackoutInMidMove` no longer passes over an exposed disk, and an old disk must stay silent for an hour, not 25 s. |
| Loans became caretakers (356217a) | As strict. `TestAnyCaretakerIsSafe` does reach a caretaker's campaign. `TestALoanOnlyLengthensALog` went with the loans. The learner's extra entry is still an exact count. |
| `TestAQuietPublisherIsRememberedAcrossAnOutage` waits for its leader again (356217a) | As strict. It fails when planted. |
| `multiraft`'s two tests of a damaged log; no exit is excused on a full or stalled disk (fb77f77) | Stricter. That commit also put `sim`'s shields back by mistake, and b41654d took them out again. |
| `sim` takes its shields out, and its operator proceeds without scrapped machines (b41654d) | Stricter. The operator acts only for a machine that never returns, and no loss is excused for it. |
| `sim` never restores two disks of one group together (bc5b6b8, not declared), after seed 32 of `TestBlackout` | **A shield.** Two of five are a minority, and the third copy was only switched off. The black box's `two-of-five` lost 20 of 20 confirmed messages that way, in 3 runs of 3. The product was fixed for queues, and then for the metadata, and the limit is gone: see [the check](black-box-check.md). |
| `sim` starts a node again if its disk refuses the start (e93ecb7, d4b3cbf) | Sound. Package `node` does the same, and only a new, damaged or failing disk is excused. |
| "Damaged files" replaces the one flipped bit (d4b3cbf) | Stricter. That bit is among its six harms. An error from `Close` is excused only while writes fail. |
| Cold files (7aaf26a): a message may take 48 bytes, not 32; one scene keeps its backlog in the log | Sound. Only a window of messages is in memory now, and that scene is about the log's segments. |
| Some seeds get very little memory (ed06f08) | Stricter. The two seeds that then failed were fixed in the product. |
| `TestBudgetsStopOnlyTheFloodingClient` sets both budgets (1bea3ea) | As strict. The connection's is 64 times the node's, so that case still tests the node's. |
| `reconcile`: an erased copy does not answer (e66196c) | Stricter. It could not have, and the copy that does answer is a new case. |
| `TestCramped` gives two seeds in three realistic disks (b075517), after the tiny ones failed | Sound as an addition, since a third keep the tiny disks. **Some of those still fail**, with a log that stalls for good: see [capacity](capacity.md). |
| `TestAFullCopyThatMissedMessages...` waits until the node has noticed that its disk is full (cdc18ef) | **A shield, and still there.** Without that wait, a burst in the second before the node notices can stall its log. The fault is the product's, and [capacity](capacity.md) has it as open. The smaller second backlog is sound: the healthy disks rightly held the publisher. |
| `sim`'s operator deletes set-aside files on a full node (b075517) | Sound. The runbook says so, and it is now limited to runs with damage. |
| `core`'s `backlog` waits 16 s, not 12 (f01e925) | Sound, by reading. It is set-up, and no limit. Two scenes were added for the time that it now skips. |
| The eviction test of `gateway` waits for its publish to arrive (60b8e75); a scene of cold writes gets a slow consumer (b2f8e3e) | As strict. Both only make sure that the scene is set. |
| `TestASlowMemberIsAskedLess` compares two shares, where it had a floor of 30% (b2f8e3e) | **Weakened; mostly restored.** Twice the slow member's share can be nothing. It now also needs 25%; it has 29. |
| The model excuses an overwrite by a deposed leader, and waits that only an operator can end (a292a97, c64e6f2) | Sound, by reading only. The first needs an entry that the replica does not know to be committed, from a leader older than the entry. The second excuses no loss, only a wait, and needs a failed majority of some configuration. It counts a disk as failed even after it has caught up, which is wider than promise 1. |
| `TestTheWholeClusterRestarts` no longer expects service after a reboot of all with a metadata voter missing | Sound. That expectation conflicted with promise 6, as `rack-goes-back` shows. The case must now wait for a minute and name the voter. The reboots from which all return have a test of their own, and the limit on two restored disks is gone. |
| The black box expects that wait too; `keepSetAside` became `healInPlace`; `TestShortSet` has reboots | Written by whoever gave these verdicts, so checked by another, below. An old disk is no longer set aside, and `diverged` now checks that files are kept through a restart until they are deleted. |

### The last changes

Judged against git at fe871f8 by a second independent check, which changed no code and no test. By reading, unless it says what was run.

| change | verdict |
|---|---|
| The model's `checkOverwrite` excuses a deposed leader, and a partial holder after a waiver (a292a97) | Sound. The first needs a commit from a later term than the leader's, so that leader can commit nothing, and `recordCommit` still fails if it does. The second needs a waiver. A replica that applied the entry, or holds the whole branch and does not set it aside, still fails. |
| The model's `beyondRepair` (a292a97, widened in c64e6f2) | **An easing, still there.** It excuses no loss, but one wait is the product's: in mid-move, one old disk and a wiped copy that has just left need an operator, though only one present member has failed. [The guarantees](../docs/internals/promises.md#when-copies-wait) say so, which does not make it promise 5. It is also wider than its traces: a disk counts as failed after it has caught up, and after a waiver every erased replica counts, whichever branch erased it. |
| `TestEveryState`: two unnoticed old disks of five are judged, and `mustNotWait` lets those five wait (ba7de07) | Stricter about safety, and the wait is justified by promise 6. With the old rule put back, the test fails on five voters. One absent beside three sound ones must still cost no wait, and smaller groups are judged as before. |
| `TestTheWholeClusterRestarts` and the black box expect a wait after a reboot of all with a metadata voter missing (ba7de07, 9bb89dd) | Justified by promise 6: the old expectation lost messages in `rack-goes-back`. **It gives up an aim,** that a planned reboot of the whole cluster needs no wait, and the guarantees say so. The black box asks only that the voter is named, and for service once it is back; `sim` also asks that no metadata leader is elected for a minute. |
| `TestCramped`'s hoard that is declared after the heal gets a consumer, and its publisher winds down (1e71ad6, 4c07bd0) | Sound; the scene was wrong. Every other hoard gets both at the end, and without them no product could empty the queue. It must still confirm and deliver. No limit or seed changed. |
| `sim` excuses `ErrUntrustedDisk` after a set-aside that was not synced (2e0361d) | The old test was wrong: that is the same damaged log again. But it is **wider than needed, and still so.** A good start or a new disk does not clear `asideUnsynced`, so that machine may later refuse a sound, empty disk unnoticed. No check of messages is affected. |
| `sim`'s excuse for an early delay, as narrowed (d05429b) | **Still wider than the guarantees.** They allow it only when no copy in reach ran, and say that one wrong clock of three does no harm. The excuse needs one jump on any node at any time, and two past holders that restarted, even in turn beside a running third. As strict would be: all copies in reach down together, and two of their clocks wrong. |
| `keepSetAside` became `healInPlace` (acb058b) | Justified: an old disk now keeps its identity. Its copies must converge in place with moves paused. `diverged` checks the bodies through a restart, which is stricter; the 12 s of waiting went, but `core`'s test waits a minute. |
| `TestShortSet` has reboots, and no outages (985a50b) | Stricter. It had no outages before, and the reboots are drawn from a stream of their own. `drover-lab chaos` has outages by default. |
| `restored-majority` runs a second `proceed-without`, for the two old disks (8f8eb28) | Justified by promise 6 and step 2 of the runbook; two old disks of three are outside promise 1. The wait must be named first. No queue may stop again when the third returns, and every message must still be delivered, or set aside and reported. |
| `diverged` and `restored-majority` repeat `set-aside delete --all` (fe871f8) | **A small easing.** The scene failed because one call deletes at most 32 directories. The product now says so and exits with 1, but `--all` still does not delete all, and the test repeats it after any error. It must still succeed in time, and leave no body. |
| `fall-back` was rewritten (3383284) | **Not as strict; it should have been an addition.** Its twelve rounds aim at a real race. But the old scene's fixed case is gone, with its check that the queue confirms on the new machine while others are away. A queue that does not confirm now skips the trap, and a run that never sets it passes. In four runs it was set in 15 of 48 rounds. All six runs that were made passed with no publish judged by `stale-answer`, presumably since the nodes take no clients meanwhile. |
| `there-and-back` was re-timed three times (8f8eb28, 8472c3b, d05429b; not declared) | No check changed. It never reached the state that it aims at, as [the check](black-box-check.md) says, so it guards nothing of that. |
| `sim` counts a disk as whole only once its damaged files are evacuated (a4aec45, not declared) | **A small shield.** A second copy is struck later than before. It is sound only as far as a disk with damaged files counts as failed under promise 1. |
| A transient queue's confirm is not looked up in `sim`'s ledger (0076759); the lab backs up a node without files (e1ff0b0) | Sound. The first applies to one new scene, and the second was a bug of the lab. |
| A new scene, a drain under overload, was left out after 4 of 16 seeds missed its 60 s | Not loosened, but **a failing scene that is not in the suite.** The limit was its author's guess, and no promise. [overload.md](overload.md) has the miss. |

## When limits were lifted, and logins were no longer rationed

Judged by an independent check that wrote none of these changes, by reading and by running the acts.

| change | verdict |
|---|---|
| The act `costly-to-match` no longer demands two refusals | Both are now served, as by RabbitMQ. It has the same patterns and names, and the same targets for the bystander. All 2,000 names must now be declared, where a few hundred were, and the cheap policy must then take effect. |
| `TestMatchingIsBoundedWhenThePolicyComesFirst` and `TestPoliciesTakeBoundedMemory` became `TestPoliciesCountInTheCatalog` | The bounds that they checked are gone. The act `policy-storm` attacks what replaced them. |

## From 5234f1b on

Judged against git by an independent check. By reading, unless it says what was run. "Planted" means that the guarded rule was taken out and the test then failed.

| change | verdict |
|---|---|
| `TestANewLeaderDoesNotHoldTheGateForAGatewayKnownToBeDead` waits a lease for the repeats | Sound: promise 2 now needs that wait. The confirm keeps its 50 ms. Planted. |
| The black box's `judgeFlags` and `thaw`, the lab's `SocketTimeMax`, `sim`'s `checkLease` | Stricter. Every old rule remains. On real processes the new one sees only an unflagged delivery that is over 1 s late; `checkLease` has no such margin. |
| `multiraft` expects a wait for a replaced disk or an absent learner: `TestARestartedCopyWaitsForAReplacedDisk`, `afterAMoveAndAWipe`, `TestAfterABlackoutTheVotersWaitForTheirLearner`, `TestALearnerWithTheLongestLog...`, `TestACaretakerCanSendASnapshot`; `mustNotWait` in `rejoin` | Justified by promise 6: the old expectation lost messages in `unmounted` and `spare`. **They give up availability,** and the guarantees say so. All but the caretaker's assert the wait, and the checks for loss are unchanged. |
| `multiraft`'s harness, its replays and the model's healing waive a disk that is gone for good | Sound. Such a waiver excuses no loss and no divergence. The harness still notes every mark that exposes a disk. The model now allows more failures at once. |
| `TestOldDisksAreToldFromCrashes`: a run that began in doubt need not end | As strict. Every old disk must still be found old, and each case says whether the run ends. |
| `TestALearnerWhosePromotionIsOnlyInALogFencesTheSilentLeader` was restaged (not declared) | As strict. Its blackout would now wait. Planted. |
| `wal`'s model and damage tests, and `cold`'s, fill holes where they staged | As strict. Pins and staging left the product. The position is compared before the repair, since a fill is a write. `checkNothingRevived` skips just what `Holds` did. |
| `transfer`'s tests became `fill`'s (not declared) | `TestASlowMemberIsAskedLess` went from 200 ms to 1 s **without need; restored.** The departing member's share fell from 95% to two thirds, which is a preference and no promise. |
| `sim`'s operator follows printed advice (`advice.go`) | Stricter about the advice, and it excuses no loss. But it now also gives up wiped disks, so **random seeds no longer notice a needless wait for one.** The ordinary events do, since their 3 s end before its 10 s. The black box has gained `reboot-beside-emptied`. |
| `sim`'s `stopInOrder` excused a deleted log file; a disk counted as whole only once evacuated | **Neither is needed; both removed.** Seeds 0 to 499 of `TestSeeds` and of `TestSickDisks` pass without them. |
| `TestAFullCopyThatMissedMessages...` waits until the node notices | **Still a shield.** Without it seed 2 fails: 535 KB are pending with 134 KB free, and the node counts as down until somebody frees room. Nothing is lost. [capacity](capacity.md) has it as open. |
| The late join had a minute | **Looser than needed; now 8 s,** which is one report and an ordinary event's 3 s. |
| `TestAVolumeThatIsMountedLateEndsTheWait` no longer needs the empty disk to be chosen | Sound. The fix is that it is not chosen. It must still have joined, and the queue has its 3 s. |
| `sim`'s `bearsLossOf`, its ledger, and its excuse for an early delay | Stricter. An old disk counts as failed until it is filled, as it did until its transfer ended. |
| `core`'s `wreck_test.go`, `queue`'s `loss_test.go`, `test/runbooks` | New, and only their committed form could be read. One case allowed the loss of all its 700 messages; **now 5.** The runbooks excuse only what the page on a lost majority says to send again. |
| `TestBusyQueuesAreSpreadAndThenStayPut` let noise move 1% of the leaders, where it allowed none | **An easing; narrowed to 0.25%.** Leaders now follow traffic at once, and noise moved 3 of 1,200 in one of 15 cases. No copy may move. |
| `load --failed` judges majorities by the placement just before the fault | Sound. It takes no answer from after the fault, and a queue that had moved away is no longer excused. |
| The tests of `migrate` do not bound repeats from classic queues when RabbitMQ is killed | Sound. That is RabbitMQ's loss of acks. Loss, order and the mark on each repeat are still judged for those queues. |
| `auth`'s verifier tests | Stricter about lockouts. **The limit on the rate of guesses is gone,** from the product and so from the tests, [by decision](logins.md). |
| `TestCall`, from 50 ms to 1 s | As strict. That is the deadline which must expire, and no limit. |
| `pace_test.go` and `admission_test.go` were deleted | **Weakened; restored.** The scheduler that replaced them had no test of its own. `sched_test.go` and `admission_test.go` now ask the same of it, and it passes. |
| The black box and `drover-lab chaos` run `proceed-without` for a disk that they have destroyed | Written by whoever gave these verdicts, so **another must check it.** Four scenes and two seeds of the lab waited without end, as the new design intends. The operator acts only on a healed cluster, after 10 s, on printed advice, and if another machine was rebooted since the last convergence. No loss is excused. |
| The act `costly-to-match` demands service, where it demanded two refusals | Stricter. It has the same patterns, names and targets for the bystander, and all 2,000 names must now be declared. It checks the cheap policy on the 1,000th exchange only, though its message says the last. |
| `TestMatchingIsBoundedWhenThePolicyComesFirst` and `TestPoliciesTakeBoundedMemory` became `TestPoliciesCountInTheCatalog` | Sound. Their bounds are gone. Memory is still tested, and so is the length of a name. Time is now left to `costly-to-match` and `policy-storm`. |
| `TestUsualPatternsCostLittleForEachByte` went, and `TestCostlyPatternsAreRefused` moved | Sound. The first tested an estimate that was deleted. The second keeps every case, and checks the reason. But no test covered the time that permissions take on the loop, and [that broke](hostile-check.md#a-third-attack). |
| The verifier's tests were replaced | As strict for the bystander, who may now share the guesser's address. The decoy's test became `TestEveryRefusalTakesAsLong`. **Two checks were given up on purpose:** that an origin gets two guesses a second, and that a right guess waits in line. Guessing is no longer slow, as [logins](logins.md) says. The act `wrong-passwords` is unchanged. |
| The act `unknown-copies` was added, and removed when it left memory in use | Sound only because the limit of 1,024 keys came back with it, so its messages are now refused. **The memory was never traced,** and no act floods with 1,024 unknown names in each message. |
| `TestWithOneCopyFullAndAnotherDeadConsumingAndPurgingWork` | Unchanged, but **its third seed passes by luck.** With that seed's 64 KiB segments, 11 of 20 seeds failed before 4954572, and 15 of 20 after it. With 512 KiB segments none of 20 did, before it. The burst is larger than all the spare files. Measuring the disk before each large write did not help. |
| `TestWhatIsSpareGoesToTheMostUrgentClass` allows twice the backlog in a floor (4954572, not declared) | Follows the product, whose floor now counts the work that is done. It is a matter of pace, and no promise. |

The black box's operator now proceeds without a disk that the scene has destroyed (`giveUpEmptied`). Read by someone who did not write it: it acts only on printed advice,
with every node running, and excuses no loss.

Not checked by anyone else: when a floor came to count work already done, `TestWhatIsSpareGoesToTheMostUrgentClass` failed, and its bound on a class's floor was doubled to match.
It is a unit test of the scheduler, and injects no fault.

## From 4954572 to 41e75f5

Judged by someone who wrote none of these. The two notes just above are settled here.

| change | verdict |
|---|---|
| `sim`'s operator calls `Survey.Waivable` | As strict, and closer to the product: the simulator had its own copy of the handler's logic, and so could not see the handler's faults. When it acts is unchanged, and no loss is excused. It drops the error for an unknown name, but the wait then stays and the seed fails. |
| `stage` takes set-up options, and storms have no anchors | As strict. Older scenes pass no option, and storms never had anchors. But **no storm could show an anchor that accuses a current disk,** though every real node has one. For this check `TestSeeds` ran with anchors, and seeds 0 to 499 passed. The black box has gained three anchored storms. |
| The lab and the black box keep the anchor where a reboot erases it | As strict. Until a reboot the mark is there too, and is never behind the anchor. `first-disk` keeps its checks. **No test had both a lost anchor and a short `--join`,** and [that case fails](black-box-check.md#the-check-of-anchors-and-waivers). |
| The lab's proxy holds a listener's bytes after the first 800 (`handshakeBytes`) | Stricter, and needed: without it a one-way cut would leak every frame on a shared connection. In 434 connections the handshake ended at byte 734, and no read ended between there and 800, so no frame slipped through. Nothing guards that margin if the handshake shrinks. The black box's proxy needs no such number. |
| `sim` is skipped under `-short` | **Weaker for the race detector, by a little.** Only `make race` uses `-short`, and `make test` still plays everything. It now plays 8 seeds and no scene. A simulated cluster has one goroutine, so only state that clusters share can race, and 8 at once can show that. Not restored. |
| amqp091-go's unit tests are left out | As strict about Drover. They are those that build without the tag `integration`, and use no broker. |
| `sim`'s ledger refreshes its replica at every check | Sound. The glance read the replica of an earlier run, and only chooses when disks are audited. The audit itself is unchanged. |
| `TestWhatIsSpareGoesToTheMostUrgentClass` doubles the backlog in its bound | As strict about the new rule. The floor of endless work is now exactly twice what it was, and a drain goes at 1.4275 against a floor of 1.4286, so the slack is the same 10%. The product did change: less urgent work may take twice as much as before. |
| `sim`'s `capacity_test.go` | Stricter. The shield that waited for the node to notice is gone, the test passes without it, and three scenes are new. |
| `TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage` is skipped, and the guarantees called its case a failure of a majority | **True to the letter of promise 1, but not honest as it was filed.** Two of that message's three copies are damaged. But the third is sound until Drover itself drops it, and the same page says that one sound copy is enough. The test still fails, and its skip pointed to a list of open faults that left it out. It is now on that list. |
| The black box's ambushes sleep 20 s and may run `proceed-without` before `mid-step` is judged (not declared) | **Eased, in one case.** If the victim's disk was destroyed and a machine was also rebooted, "unaided within 2 minutes" is no longer checked. The guarantees list that wait, and no loss is excused. |
| The Kubernetes test gives a pod a minute to stop, and not its grace period (not declared) | As strict. That period was a minute, and is now a day. |
| Other tests that lost lines | As strict, by reading. They follow changed signatures, or limits and permissions that the product changed on purpose. |

## From 41e75f5 to 2a438c3

Judged by someone who wrote none of these, but for the last row. The abuse suite is not covered.

| change | verdict |
|---|---|
| `first-disk-no-anchor` runs `proceed-without` for the founder (544c848) | **Eased, for a sound reason.** All machines have rebooted and one voter's disk is gone, so promise 6 requires that wait, and the scene was wrong to expect none. It excuses no loss, and still requires every queue. But it ran the waiver blindly. It now first requires status to advise exactly that command, and passed 3 runs of 3. The scene still keeps clients away from the founder while that serves alone, so it cannot show what they would lose. |
| `old-branch-no-anchor` does not forbid answers from the old branch (aeda27a) | Eased while the scene was new. A majority of whole machines has gone back, which promise 1 excludes. The anchored form keeps the rule, and both gained a check that every queue is listed. |
| The lab's `awaitScrub` counts three different times, and not two later ones (544c848) | As strict. It has the same limit, and still waits for a pass that began after the harm, unless status is a whole pass behind. It is stricter if the first time that it sees is already new, and a clock that is ahead can no longer make an old pass count. |
| `TestADrainIsRefusedIfItFitsOnlyBesideALogThatHasYetToGrow` picks its target later (51493cb) | As strict. No size, time or seed has changed. With the log's growth left out of the forecast, all three seeds failed again for this check. |
| `TestAFullCopyThatMissedMessages...` no longer waits for its node to notice | Stricter. It is judged above, with `capacity_test.go`. |
| `TestFeaturesOutliveTheirLeader` has three more features (2d188bf) | Stricter. Nothing was removed, and they come before those with a clock, so the clocks still run when the node leaves. It has no priorities, delays or hashing. |
| The runbooks' parser also finds `tar` (656807a) | Stricter. Each command that it finds must be run by a scene. |
| `sim`'s `violations` judges each priority as a queue of its own (2a438c3) | As strict for every older queue, which takes the old path, and within a priority. **It never compares two priorities:** with a queue made to ignore them, seeds 0 to 19 of `TestUpgrade` passed. It also judges 9 and 200 apart where both count as 9. The black box's rule `priority` covers both. |
| `sim` lets a node exit with `ErrUnsupported` | As strict elsewhere. It must be an older binary, after a request to finalize, which only `Upgrade` makes. |
| `TestPagingChangesNothingThatClientsSee`, `TestAGiveUpDropsExactly...` and `randomHistory` share their seeds among three kinds of queue | Wider, but **a plain queue gets a third of the seeds that it had.** The checks are the same. |
| `steward`'s case of a transferee that was last heard before a change (4a9090f) | Stricter. It follows the stricter rule, and also requires a probe. |
| The skip of `TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage` has other words | The test is still skipped. The guarantees now list its case as a limit, and no longer as an open fault. |
| `interop`'s document in the headers is read back at 30 levels, and only stored at 100 | Eased, since the client reads no more than 32. It injects no fault. |
| Other tests that lost lines | As strict, by reading. They follow changed signatures, or behaviour that the product changed on purpose. |
| `current-disks-back` runs the waiver that status prints (this check's own change, [judged below](#from-2a438c3-to-eee0fda)) | The scene was wrong to demand that no waiver be needed: a majority of the copies has run on old disks, and may have made promises there, so promise 6 lets only an operator end the wait. It now requires that status names exactly the two nodes, that the command first states its risk, that every queue confirms within 20 s, and that one waiver ends every wait. No loss is excused. |
- `TestAFullCopyThatMissedMessages...` no longer waits for its node to notice that the disk is full. That removes a shield.
- `TestADrainIsRefusedIfItFitsOnlyBesideALogThatHasYetToGrow` picks the node without a copy after the hoard, and not before. On its third seed the planner moves a copy meanwhile,
  so the scene filled a holder's disk. With the log's growth left out of the forecast, all three seeds still fail.

From [the work on priorities](priorities-and-delays.md), and judged below:

- The new `TestPrioritiesHoldThroughFaults` drew priorities from 0 to 9, and failed on a quorum queue. Its client does not send a priority of 0, so those messages rightly counted as 4. It now draws from 1 to 9.

## From 2a438c3 to eee0fda

Judged by someone who wrote none of these. Only these six changes were read. Each trial with altered code was built outside the tree.

| change | verdict |
|---|---|
| `current-disks-back` runs the waiver that status prints (e5b68c0) | **Eased on one point, and stricter on five.** It no longer requires the wait to end unaided, which it had failed. That is sound under promise 6: two of three copies ran on old disks, and may have made promises that the current disks do not know. It now requires the advice to name exactly those two nodes, the risk to be stated first, the command to succeed, every queue to confirm within 20 s, and no advice to remain. It excuses no loss, and no longer sets `maySetAside`. Its faults and their timing are unchanged. **The guarantees still imply the old expectation:** "Unless the current disks are put back, only an operator ends this wait" is true only if no node has started on an old disk. |
| `TestPrioritiesHoldThroughFaults` draws priorities 1 to 9 | **The test was wrong, and the change is wider than needed.** The client leaves out a priority of 0, and a quorum queue counts such a message as 4, as documented. But the `x-max-priority` case was right with 0, and now neither case sends a message without a priority. It hides nothing: with 0 to 9 there, and half of the quorum queue's fours sent without a priority, both cases passed. Both fail on a build that ignores priorities. The black box still sends messages without one to both kinds of queue. The first form was never committed, so only the present one was read. |
| The guessing crowds attack the first node (0a07cdc) | Stricter. The bystander's newcomers log in there, so they meet the crowd again. The password is set through the second node, so the neighbour's login still needs a hash. No size or target has changed. |
| The abuse suite dials through TLS when asked (1c7b249) | As strict, and wider. Without `Config.TLS` each act opens the same sockets as before, and `TestFindings` keeps its sizes. Idle sockets and the peer port rightly stay on plain TCP. No client of the suite verifies the certificate, which no act is about. Four acts passed in both forms. The gap that was known remains: the short test judges no time. |
| `sim` sets `Plan.Lines = 0` (796185f) | As strict as before, when there was no such bound. **But it turns the new bound off in every seed, and we found no need for that.** Without the line, seeds 0 to 399 of `TestUpgrade`, the only scene with priorities or a delayed exchange, passed while the bound refused over 4,000 times. So no test in the tree is aimed at a crash or a cut while this bound holds publishers. The line should go. |
| `steward`'s case of a transferee (4a9090f) | Stricter. The old case's field went with the old rule. A round trip that began after the change is stronger evidence than an answer that arrived after its proposal, and the case now also requires that the node is asked. It fails without the round trip, and "a quiet transferee" fails without the 50 ms. |

## Group IDs are no longer 2, 3, 4 and so on

An independent check found, by reading, that the old tests took the counter for granted, and that the new ones are as strict. The random deletions now always name a group that was declared, and `TestLocateProvesDeletion` covers one that never was.
The last test could pass by chance, but so can the design: `TestMetadataFromABackupNeitherErasesQueuesNorGivesThemAway` checks what the order stood for.

- `TestLocateProvesDeletion`, and the random deletions in `controller/drain_test.go`, named groups by those numbers. They now take the IDs that were declared. The first also requires that the ID before is not gone.
- `TestMetadataThatWentBackInTimeHarmsNoQueue` required a new group's ID to be above the forgotten ones. It now requires it to differ from them, which is what that stood for.

## Read errors, and the sick-disk runbook

An independent check found both as strict. The first asserted the bug, and its old fault now has the stricter check. The second only waits for a node to be ready.

- `TestARetryThatCannotCopyTheFileReportsTheDamage` failed every read of a file, and required the log to replace it, which is [the bug](bugs/passing-read-errors.md). It now uses a bad sector, with the same check.
  Its old fault moved to `TestARunningLogDoesNotReplaceAFileThatItCannotRead`, which requires that nothing is lost.
- In `test/runbooks`, `channel` waits until n1 is ready before it connects. `TestASickDisk/dead_letters` may just have restarted that node, and once in 40 runs was refused. No fault, limit or check changed.

## Purges and deletes take two steps

An independent check found all of these justified. The two tests in `broker` still fail if a publish to a sealed queue is confirmed. The refusal of a durable auto-delete queue
had lost its only case, so one with `x-queue-type: quorum` was added. The test of metrics never looked at how a name is escaped, so it is as strict.

`TestSealTellsEveryone`, `TestBindingToASealedQueue` and `TestAHashExchangeConfirmsNothingIntoADeletedQueue` called `Seal` and then published at once, counting on the
seal to go first. A seal now [follows a claim](bugs/late-purge-or-delete.md), so they publish once it has been proposed or applied. What they expect is unchanged.

The last step of `queue/testdata/returns.txt` required that waiting letters are dropped when their queue loses its dead-letter exchange, which [was the bug](bugs/letters-die-with-their-queue.md). It now requires that they stay.

In `policy`, `TestCopies` and `TestRefusedDeclarations` required that a durable auto-delete queue has one copy, which [was the bug](bugs/queue-in-use-is-deleted.md). It must now have three, and the refusal is asked of one that is not durable.

`TestMetricsOfQueuesAreBounded` declared two names that end in a line end, which [is now refused](bugs/line-end-in-a-name.md). They end in a backslash, which a label must escape too.

## The promise check is extended

By its independent checker, with the reasons that it gave. On the saved record of the first run, the extended judge gives the same evidence as the old one, line for line.

| change | reason |
|---|---|
| `storm-3` and `storm-8` run more applications | They now include priorities, delays, a hash exchange, and the requests behind the known bugs. No application or fault was taken out, but a seed no longer makes the same choices. |
| The judge holds order within each priority, each delay and each source of dead letters | The documents promise no more there. Every older queue has one such part, and is judged as before. |
| The limit on a whole run is 20 minutes, not 13 | There are 47 acts, not 26. No act's own limits have changed. |
| `dead` reads where the copies are just before its first kill, and not at the last rest | It was wrong. A copy moved to a new node in between, the act then killed two of that queue's three nodes, and P3 was called broken. Every queue that has a majority of its lasting copies up must still confirm. |
| The rule `late-purge` no longer excuses a loss by the unanswered purge | Stricter. It had excused every loss, which its planted violation showed. |
| `roll` waits until a dry run succeeds before each roll that is to be stopped | A roll may rightly refuse to begin while a restarted copy catches up. The act then staged nothing. The wait is limited to a minute. |
| `rotation` waits 10 s before its power cut | It was wrong. It cut the power 50 ms after the span that is judged, and a publish that was in flight counted as never confirmed. The limit of 10 s stands. |
| `metadata-recovery` finishes the runbook before its blackout | It cut the power while four dead nodes still held copies. Queues must now wait for such nodes, because metadata that may have gone back vouches for no disk. That fix's cost is in the guarantees. **The act no longer demands that queues go on in that state.** It now drains the dead nodes first, and demands that they go on unaided then. |
| Each node has an anchor directory of its own | All nodes of all acts shared the default, outside their namespaces, and left files there. |

A second independent check judged those changes, and the six that [promise-checks.md](promise-checks.md#runs-of-some-acts) lists for seed 101. Three had eased an act, and are undone.

| change | verdict |
|---|---|
| `metadata-recovery` finishes the runbook before its blackout | **Weakened; restored.** The old act was right. A majority of each queue's copies was back, and the guarantees of c0b141e listed no wait for a node that had been dead for 30 s. A fix added that wait, and the guarantees were changed to fit. It is [an open bug](bugs/blackout-waits-for-long-dead-nodes.md). The new form stays beside the old, as `metadata-runbook`. |
| `roll` waits until a dry run succeeds | **Weakened; restored.** The refusal came on a converged cluster, and was [a real bug](bugs/roll-refused-by-a-passing-doubt.md), though not one of P89. The wait would hide its return. The dry run is now required after the last roll. |
| `back-up` syncs the files that it has restored | **Weakened; restored.** The act followed the runbook, which has no such step, and had found [a real bug](bugs/unsynced-data-directory.md). With the sync it no longer guarded that fix. |
| `daily` keeps the source's dead-letter exchange until the letters are back | **The act was right by the documents of its time, which have since been narrowed.** It is not restored: `move-back` refuses on purpose, because `x-death` can be forged, and the letters stay where they are. No act checks that refusal. |
| `rotation` waits 10 s before its power cut | Sound. In the failed record, the publish was sent 5 ms before the judged span ended and was delivered 11 ms later. Its node lost power 77 ms after it was sent. The limit stands. A power cut no longer follows the rotation at once, which no rule was about. |
| `dead` reads the placement just before its first kill | Sound, by reading; the failed record was not kept. The rule and its 40 s are the same, and are applied to where the copies really were. |
| `late-purge` excuses no loss | Stricter. |
| Order is held within each priority, delay and source | As strict, by reading. A message with none of these has one lane, as before. No row that had a rule was changed. |
| The storms run more applications | Stricter in what they cover. A seed now makes other choices, so the first run cannot be repeated, but each bug that it found has a test of its own. |
| A whole run may take 20 minutes | As strict. That limit judges nothing, and an act that it cuts short is an error. |
| The planted late message also moves the moment at which consumers stop (da57182) | Sound, and it was not listed. The message is now less late than before, so it is harder to catch. |
| The judge knows of recovered queues; lateness ends when the consumers stop; the power cut follows the mover's last acks by 3 s; only a peek at rest must be whole | Sound, by reading. The documents say that a recovered queue has one copy, and that an ack may wait a second. They promise no length for a peek, and what it shows must still be the first messages, in order. |
| Each node has its own anchor directory | Sound. It is what a machine has. |

## Founding a queue

An independent check found that the old test asserted the bug, and that the new one is as strict: it still names the exact nodes.

- `TestPlace` expected a queue of one copy when two nodes of three are down. That was [the bug](bugs/founded-on-one-disk.md), and it now expects all three.

## Every replacement by way of reserves

[The bug](bugs/rack-dies-in-drain.md) was the step with four voters, which these tests expected or aimed at. An independent check found each change below as strict as what it replaced, or stricter.

- `TestMoves` lists the new steps, and names the successor in each demotion. The two tests in `expected_test.go` asked for the old order, and `survival_test.go` replaces them.
- `TestEveryState` lets a reserve lead, counts the margin with reserves as the worse of before and after, and requires the successor to be ready.
  It no longer runs twice, since whether a dead node is expected back is no longer an input. `TestEveryStateWithReserves` also has four voters.
- `TestAStepWaitsForTheEvidenceThatItDependsOn` uses the one repair that is left for its quiet learner.
- `TestATargetThatDiesForGood` waited for four voters. It now kills the target as a learner, as a reserve and as a voter.
- The black box's `four-voters` is now `two-voters-expected`. It has the same faults and rules, and strikes at the step with two voters, which has taken the place of the other.
  Its first form failed on `false-confirm` in its only run, whose logs were lost: a queue that was taken for caught confirmed. By reading, it took any pair for caught, and so also one that
  replaces the running, drained node and rightly has a majority with its reserves.
  All three scenes now catch only a queue that had the absent node as a voter, and whose pair still has the drained one. Two runs of it then caught 112 queues, and passed.

**That was no false confirm, as far as a repeat can show.** The independent check played the first form again at `a0cb991`, printing every caught queue's copies, and it failed in the same way under a load average of 300 to 700.
None of its six queues had a copy on the absent node. Each had lost one voter, while its other voter and both reserves ran, which is a majority. They had been slow to elect, and so were taken for stopped. No message was lost.
Every other ambush of that form caught nothing, so it also aimed at the wrong step. The present form passed two more runs, in which 66 caught queues confirmed none of 658 publishes.

One test was eased unnoticed, because it was not changed. The simulator destroys only as many disks as a group can bear, and took that to be one for any group with reserves. So a group of five, which had lost two in mid-move before, now lost one. It loses two again.

## The record of a name that was removed and admitted again

An independent check found, by reading, that the old look-up was wrong and the new one is stricter: a successor is no longer excused as departing, and a name without a holder is judged as before.

- The simulator's `record` took the first disk under a name that was not superseded, and that could be a removed one. It then called the admitted successor departing, and
  the cluster never at rest (Upgrade 40009170). It now takes the name's holder if there is one, so that successor is held to every check of a node that stays.

## Pacing guesses

An independent check found the old tests wrong, and the new ones **weaker for the guessed user at the guessers' address, as they must be, and as strict for everybody else.** No bound on guesses can let a right password pass
at once. The crowds are unchanged, and each new limit is the length of the line. It found two gaps, and closed both. The 21 s hid whether a hinted login waits for two hashes or 400, so `TestAHintedLoginPassesTheGuessesThatWaitForAHash`
holds it to two again; both tests fail without hints. And every client in these tests waits for ever, which hid that one with a timeout [never got in](bugs/passwords-guessed-quickly.md#attack).

Each test required that a right password be accepted at once while the same user is being guessed at from the same address.
That is [the bug](bugs/passwords-guessed-quickly.md): it lets a guesser take silence for a no.

| change | reason |
|---|---|
| `TestGuessesDelayAFirstLoginByOneHash` lets the two guessed users wait in line at the guessers' address | Their bound is now the length of the line. The old bound of no wait at all is kept for a known user at that address who is not guessed at, and for a guessed one elsewhere. Both are new cases. |
| `TestAFirstLoginAmongGuessesIsHashedFirst...` allows 21 s, and not two hashes | The login waits in line first. Without hints it takes 50 s, so the test still fails then. |
| `guessing-crowd` and `hasty-guessers` hold another user at the guessers' address to the target of 2 s | The guessed user still logs in throughout, must never be refused, and must get in within 30 s. The crowds are unchanged. |

## Tests that failed now and then

An independent check read each change, and found each old test wrong in the way that is stated. One new test was weaker: Celery's client sent a nacked task again, where the old one would have missed it.
A nack now fails it, and with no pause between tasks it passed 11 runs of 11. The others are as strict, and the backlog of 1,000 is stricter. No limit, workload or seed has changed.

| change | what was wrong, and the counts |
|---|---|
| `TestMigrateWithRabbitMQ` has RabbitMQ save its tables once the queues are declared | [RabbitMQ alone loses a queue](bugs/test-kills-rabbitmq-too-soon.md) that it has just made. The kills come at the same points of the move, and the checks are the same. |
| `TestEitherEndCanDropASharedConnection` sends one more frame each way before it drops | An end that had sent everything on its own connection had not borrowed the other yet, and rightly heard of no break. It failed 9 of 200 runs before, and none of 400 after. |
| `TestASharedConnectionThatIsIdleClosesQuietly` also waits until both links are freed | A frame that is sent just as an idle connection ends may be lost, and is then reported. With that moment stretched to 50 ms, it failed 23 of 40 runs before, and none of 40 after. |
| `TestACrowdFromOneAddressWaitsForPlaces` gives handshakes an hour's grace | It needed 400 logins to end within the usual second, and failed 2 of 60 runs on a busy machine. The new `TestAHandshakeIsSafeFromItsOwnOriginForASecond` checks that second exactly, on a false clock. |
| `TestAStalePasswordBehindABalancerThroughADrain` counts the connections once the drained node has none | A client can be back before its old node has seen the end of its old connection, which made 16 of 15. It still requires exactly 15, and each client back within a second. |
| Celery's `countdown.py` asks for confirms when it sends a task. Its worker keeps the defaults | It sent without confirms through a drain and a kill, and required every task to run. No broker promises that. With no pause between tasks it failed 11 of 16 runs before, and none of 16 after. |
| `TestPrioritiesHoldThroughFaults` stops its publishers after its consumers, once each queue has a backlog of 1,000 | It took for granted that they outrun the consumers, and on an overloaded machine they did not. The faults, the traffic around them and the checks are the same. |
| `TestIdenticalLoginsHashOnce` has four slots | Stricter. With one slot it passed even if identical logins were hashed side by side. |

## What a gateway may do after a fence

An independent check found, by reading, that the first two required their bugs. Their successors keep the faults and the limits, and still require both repeats and the queue's end. The other two only add rules or remove an excuse.

| change | reason |
|---|---|
| `queuehost`'s `TestFalselyFencedGatewayResubscribes` | It required four unacked deliveries under a prefetch of 2, which is [the bug](bugs/prefetch-after-fence.md). It has the same fault and the same 2 s to subscribe again. It now requires each repeat only after an ack, and none before. |
| `queue`'s `testdata/seal.txt` | It required an auto-delete queue to go while a fenced consumer was unaccounted for, which is [the bug](bugs/pause-deletes-queue.md). The queue must now stay, and go at the `Dismiss`. |
| The lab no longer counts a consumer as shared for a minute after it left an open connection | Stricter: an excuse is gone. |
| `sim` judges every empty get against the committed state, and the flag of a delivery to a closed connection. A client's close can be lost | Stricter. The older rules stay, and nothing more is drawn from the seed. |

### The short cut that was only half a cut

The scene that first showed [unflagged repeats](bugs/unflagged-repeats.md), which is not in this tree, dropped only packets *to* a peer port. Two nodes now share one connection, so that
leaves one direction open, and the scene failed after the fix. Its cut now drops packets from that port too.

An independent check found that the old staging was wrong, and the new one as strict. It kept the one-way cut, and looked into the first consumer's socket just before the second subscribed.
In three runs the scene called 0, 40 and 20 deliveries unflagged repeats. **Every one was in that socket already,** and the second consumer got all of those flagged. So they were first deliveries, which the
scene read late. With both directions cut it passed, with the same times and the same rule.

## Founding, and late joins

An independent check found, by reading, that the first old test required the bug, and that its successor is stricter. `foundAlone` saves the same first disk, and the run that is judged has the same flags, so it is as strict.

- `TestALateJoinFromAWipedDiskDoesNotKeepItsSuccessorOut` waited for the wiped disk to take the name back, which was the bug, and then for the successor to regain it.
  It now requires the successor to hold the name at every moment.
- The black box's `foundAlone` ran `init` while the other nodes in `--join` were off, which is now refused. The founder's first run now names only itself. Its later runs, which the scenes judge, have the same flags as before.

The new storm `TestLifetimes` failed on seed 535, of 560, with a queue that was not empty at the end. Its reader had left just as the faults ended, and its last ack was lost, so nobody
read that message again. A reader now stays after the last round. Every check is unchanged. An independent check found it as strict: the queue must still be empty at the end.

## Tests on real time run after the others

`make test` and `make race` started every package at once, so that a dozen packages of real clusters ran beside the simulator and the model.
They now run the packages on simulated time first, and the others two at a time. The same tests run, with the same limits.

An independent check found that it drops no test and changes no limit, seed or workload: the two lists are complements, of 60 and 32 packages, the flags are the same, and a failure in either phase fails the target.
**It is kinder in one way.** The tests on real time no longer meet a starved machine by accident, and that had shown real bugs, such as [the refused roll](bugs/roll-refused-by-a-passing-doubt.md).
No promise is made about times on such a machine, and the load was no part of any test, so the change stands. A test that has failed under load still needs its cause found.

## The storm of lifetimes, and early TTLs

An independent check found, by reading, that the old script was wrong in both ways, and that none of these three changes makes a test weaker. It ran nothing, so it did not replay the two seeds.

A scrapped node neither answers nor restarts, so the script could wait for ever, and never start its last reader. Every run that is replaced has stopped first, so the new wait ends wherever the old one did.
It does change the timing: the script now publishes while the node is still down, and those messages must survive whatever that node had begun. The repeated declare excused a wrong answer, and nothing does now.
With both changes a seed may make other choices than before, so a pass of those two seeds would not by itself show the cause.

The excuse only gained a condition, so it covers no case that it did not cover before. **It is still wider than the fix.** It covers two wrong clocks of three after a cold start, even if the right one was in reach.
So the storms would not notice the return of [that bug](bugs/ttl-ends-early.md), and `TestWrongClocksEndNoTTLEarlyWhileOneInReachIsRight` has to guard it.

- `TestLifetimes` failed on seeds 700476 and 701187, of 1,200, with a queue that was not empty. Its script waited for a node to answer or to restart, and that node had been scrapped. It now also goes on once the node has stopped. No check has changed.
- It repeated a declare that took over 3 s, which hid [a bug](bugs/declare-of-a-queue-that-is-ending.md). It now believes every answer, which is stricter.
- The excuse for an early delay now also needs a leader that was elected since the publish, while it and another voter had known no leader since they started. That is stricter: it leaves out a rolling restart.

## Refusing what was never published, and the order of CI

Judged by an independent check.

| change | verdict |
|---|---|
| `TestEveryReleasesDataDirectoryStillServes` reads a directory that this tree wrote, and not those of v0.1.0 and v0.2.0 | **The old test asserted what is now refused on purpose. The new one shows less:** its checks are the same, but until there is a release no test reads another build's files. The old fixtures must now be refused, with no byte changed. A directory of the last build, left by a kill, was also refused and unchanged, and so were its peers. |
| The upgrade test rolls from this tree, built with the tag `previous` | **Likewise.** Its workload, faults and limits are unchanged, and CI can no longer skip it. It still crosses a cluster version, but both sides share their code, so it cannot notice a format that changed without one. `release/previous.sh` goes back to a real release once the changelog names one. |
| `TestTheVersionFollowsTheChangelogAndNeedsNoTags` | Stricter. It has one more case, and the next goes back one more commit, to the same one as before. |
| `TestEveryMethodReachesTheBroker` | Stricter. The declare has a new field, which must be set for `no-wait` and only then. |
| `.ci/run` runs `make race` and `make interop` one after the other | As strict. Both still run in full and must pass, with the same limits. The race detector was never part of interop's workload, only a neighbour. |

## The simulator and log files that cannot be read

An independent check read both, and found them eased by exactly the stated cost of that fix: no check of messages has changed. The second seed no longer reaches its case, so it could not see that one run.
Both tests still required what was [the bug](bugs/passing-read-errors.md): that a node goes on without a file that it cannot read.

- In SickDisks 52003042 a node stopped in order while every read failed and its newest file had been deleted, and it reported the error. That is now accepted, but only for EIO, and only while reads are being made to fail.
- In SickDisks 52006011 a file was truncated, and bad sectors covered both ends of what was left. The node waited for it, and its copies were repaired elsewhere. After the heal the operator now treats
  such a machine as dead, as the runbook says. The simulator first reads both ends of the named file itself, so any other bad sectors that stop a node still fail the seed. No loss is excused.

## What the independent checks changed themselves

Those who attacked the fixes, or judged the changes above, also changed some tests. An independent check that wrote none of them found, by reading, that none became weaker, apart from the two easings
in the section above, which say so. It read the changes to existing tests from `56c79f6` to `a1aa6af`, and ran nothing.

| change | verdict |
|---|---|
| A nack fails Celery's client (96ad801) | Stricter. The loop that sent a nacked task again is gone, and the 60 s for each task stand. |
| The simulator lets a group of five lose two disks while it has reserves (59706a4) | Stricter. The old bound of one was too kind to four voters with reserves. Every other group keeps its bound. |
| `roll`, `back-up` and `metadata-recovery` are restored (184407d) | Stricter than the eased forms. The wait before each roll and the sync are gone, and the blackout again comes before the runbook is finished. So `metadata-recovery` breaks two promises for as long as [its bug](bugs/blackout-waits-for-long-dead-nodes.md) is open. |
| `TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage` is no longer expected to fail (f833f5f) | Stricter. Its body is the same, and must now pass. The mark went to a new test, of a nearly full disk. |
| `TestCountsThatAreNotKnownAreNotShownAsZero` forbids three more figures (417cdde) | Stricter. It still forbids the first. |
| The metadata's random commands include `ExpectSeal`, and `TestRefusedDeclarations` has one more case (4ed18b1) | Wider. No command or case was taken out, though a seed now draws other commands. |
| `TestAnAbandonedRemovalTakesNothingNewer` holds its frames through a helper (4ed18b1) | As strict. It holds the same node's frames for the same 3 s. |
| The dead-letter tests' courier can be fickle, and refuses an empty letter (d04eff4) | Stricter. Only the new test is fickle, and the older ones draw nothing more from their seeds. |
| The rigs of `multiraft`, `core` and `admintest`, and the first input of `FuzzManifest` | As strict. They follow new fields and signatures, and no check has changed. |

## No cluster grows until its founder names another node

These tests grew a cluster from a founder whose `--join` named only itself, which [was the bug](bugs/init-with-only-itself-to-ask.md). Only their staging has changed.

| change | why it is as strict |
|---|---|
| `TestInitFoundsNothingOnTheReplacementOfAFounderThatNamesOnlyItself` | It founds its own cluster, and changes the founder's line only if growth is refused. The replacement has the founder's last line. Its assertion is the same, and it fails without the fix. |
| `TestInitAtSeveralNodesAtOnceFoundsOneCluster` | The founders are counted as before. One that names only itself is then restarted with another in `--join`, and all must still join. |
| The rig of `core` names `n0` and `n1` in `--join` | No check has changed. |
| The simulator's and the black box's scenes with anchors | The founder names others while the cluster grows. Every later start names only the founder, as before, so the anchor is still all that can expose its first disk. |
| The black box's `foundAlone` restarts the founder with its usual line | The disk that it keeps is copied before that, as it was. |

## A delete with `if-unused` beside a node that refuses connections

The case `if unused` of `TestADeleteOrAPurgeSeesWhatADeadGatewayHeld` killed the consumer's node, and required the delete to succeed within 2 s. To the queue that looks the same as a firewall
before a node whose consumer is still connected, so it required [the bug](bugs/if-unused-after-fence.md). The node now restarts too, and the limit and the answer are unchanged.
`TestAQueueIsUnusedOnceItsConsumerCannotComeBack` has the node that stays dead, and requires both the refusal and its end. `testdata/returns.txt` shows the awaited consumer, and
`deleteIfUnused` accepts the more exact error that wraps `ErrInUse`.

## Two faults of the promise check

Their author wrote none of the product, and they [have been checked](test-verdicts.md).

| change | what was wrong, and why the new rule is as strict |
|---|---|
| `erased` excuses a drained node's file if it lies in a set-aside folder, status counts exactly the folders that are on the disk and names the 32 that it can, and the folder holds only copies that `recover` gave up on that node | The list has always made that exception to P5, and the rule did not. In the new act `salvage-stays`, three drained nodes kept 101 such folders, all reported, and the old rule called P5 broken. Any other file still breaks it, and so does a folder that is unreported, or whose copy nobody gave up. Each of those is planted. Acts without `recover` have no excuse at all. |
| Of two `recover` commands at once, one or the other must report each queue as recovered within the same minute | The first had to exit with 0, which it does only if it recovers every queue itself. With seed 86206 the second, begun 0.1 s later, recovered 41 of 49, and the first was rightly refused those. Each command must now also exit with 0 exactly if it has recovered all. The timing, the third command and the probes are unchanged. |

The same change adds acts and the rows P96 to P100, and lets a run take 25 minutes and not 20 for them. It touches older rules only for queues with the new traits `spills` and `spilled`, and for a hashed message that is also delayed, which no older act has.
These faults of the new acts were mended before they were committed:

| seed | seemed broken | what was wrong |
|---|---|---|
| 201 | P1 P10 P25 | The last 102 dead letters for a queue of length 15 still waited at their source, which tries again every 4 s, when the sweep took that queue for empty. It now reads until the source is empty. |
| 201 | P2 | The judge had not been told that one queue has priorities. |
| 203 | P99 | With a shared prefetch of 1, the application could settle 16 messages a second, and was sent 23. Its deliveries never stopped. It now also settles as each arrives. |

One was changed after it was committed. With seed 207, `flaky-combined` lost one message whose queue's policy, with a TTL and a dead-letter exchange, was deleted just after it had arrived.
It kept its TTL, and had nowhere to go. RabbitMQ 3.10.8 dropped 10 of 10 such messages too, from classic and from quorum queues. That queue's policy is now replaced, with the same limits and exchanges, and never deleted.
A second queue's policy is still deleted, and has every limit but the TTL. `deep-combined` also set TTLs by a policy, which killed no backlog. Those cases now use an argument and a length limit.

## Machines keep receipts

| change | why it is as strict |
|---|---|
| `TestAQueueResumesAfterABlackoutBesideANodeThatWasLongDead` is no longer expected to fail | Its body is the same. The machines of its rig now have an anchor directory, as real ones have by default. |
| The rig of `core` and the simulator give each machine an anchor that keeps receipts | It keeps no marks, so no old disk is noticed that was not before. A receipt only ends waits, so it can only add ways to lose a message. |
| Every other seed of `Blackout` has one more fault | Wider. No fault or check was taken out, though those seeds take another course. |

## What a mark proves

| change | why it is as strict |
|---|---|
| In `trust`, "a kill after a rewind" expects a doubted queue | Stricter. It required a sound one, which [was the bug](bugs/stale-mark-beside-old-metadata.md). |
| `TestARunThatIsShownItsFutureEndsAndTheNextOutranksIt` has four cases for two | One of the two required [the other bug](bugs/late-mark-of-a-forgotten-run.md): an old queue, after a run that had never registered. It now requires a doubted one. Two new cases require an old one if that run had registered, or if there was no verdict yet. |
| `TestALateMarkDoesNotFailASoundCopy` is no longer expected to fail | Its body is the same. |

## Connections are no longer shared

[That mechanism is gone](one-way-cuts.md), and `TestEitherEndCanDropASharedConnection` and `TestASharedConnectionThatIsIdleClosesQuietly` with it. `TestIdleLinksCloseWithoutLoss` has the idle case.
`TestEachDirectionHasAConnectionOfItsOwn` is the old test of loss and order, and requires two connections in place of one. `TestToDropOneDirectionLeavesTheOther` is new.
`TestAReaderThatIsBehindHoldsUpOnlyItsOwnDirection` runs once and not twice, since the two ends no longer differ.

## Reserves for any change of voters

These follow [the fix](bugs/steps-between-sizes.md), and [have been checked](test-verdicts.md).

| change | reason |
|---|---|
| The simulator's audits of commits and bodies, its `lossesBorne`, and the `margin` of `TestEveryState` count a majority of each side | For one reserve on each side the answers are the same. For more, the old sums would have accepted too few. |
| The simulator checks that the new copies of a regrouping are up to date when they become reserves, and not when that step ends | They vote from then on. A group may go back to a voter that lags, since it never lost its vote. Promotions and swaps are checked as before. |
| `TestEveryState` allows fewer changes than single steps would need, and `TestMoves` expects a regrouping in three cases | More are still refused. The three old sequences were the bug. |
| `TestEveryStateWithReserves` and `TestMajoritiesMeetWithinAConfigAndAcrossAChange` no longer use `CalledUp` | That way of counting is gone. A leader that is a reserve must now also go on with the voters alone, and the second test also visits every regrouping. |
| `TestEveryState` of `rejoin` has a move of two copies. It treats five who vote as a group of five, and three of them as a failed majority | For every earlier shape both tests give the same answers. |
| The planted bug "promote before catch-up, in the rule" expects another complaint from `TestEveryState` | The test still fails on the planted bug, at a promotion. Its first complaint is now that the promoted member is not ready. |
| During a regrouping, the simulator accepts a body that is on a majority of the side before | Regroups 61100195 failed at the instant that the step began, on a message that the old voters had just committed. The side after gets it before the step can end, and the audit then requires it there. A swap had the same allowance already. |
| Two planted bugs about filling name a test of `fill`, and two about rejoining use names that still exist | At `7f1db28` the first two were not caught by the test that they named, and the others did not compile. The two about a kept tail are still not caught. |
| The planted bug "one reserve without the other" | It has the same effect, in the new words of `Majority`. |

## The simulator's operator, and nodes without room

These [have been checked](test-verdicts.md).

| change | reason |
|---|---|
| The operator also deletes the set-aside files of a node on which `shared_racks` asks for room | It did so only for a node past its alarm. It still acts only on what status prints, and only in a run that gave cause to set files aside. No check has changed. |
| The audit of bodies passes over messages in the state `replaced` | Salvage now also reads what a snapshot replaced. The audit counts exactly what it counted before. |
| The simulator's nodes wait 30 s for a few unreadable blocks, as real ones now do | It follows [the fix](bugs/passing-read-errors.md). No limit or check has changed. |
| The salvage in `core`'s tests first has the copies set aside what a snapshot replaced | It follows the command, and fails if a copy cannot. |
| `TestAQueueIsConsumedThoughItsOnlyOtherVoterHasNoRoomForOldEntries` is no longer expected to fail, and has an operator | Its faults, limit and assertion are the same. The operator runs the waiver that status prints, since [no safe fix does without one](bugs/full-voter-refuses-old-entries.md). |
| `TestADivergedCopyIsSetAsideOnADiskWithNoRoom` is no longer expected to fail | It required erasure with no operator on a disk that cannot even make a directory, which could only lose the messages. It now requires the copy to be listed and kept, and then erased within the same minute once it is deleted, or once there is room to move it. |
| The operator's deletion includes the copies that are listed as `set-aside-in-place-…` | So does `drover set-aside delete --all`. |

## Testaments

The model's random walks may also leave two testaments. They are wider, and no fault or check was taken out, though each walk takes another course.

`TestEveryState` forbade a fence that was thought needless. It now allows one if some copy is in doubt while a learner is being added, or in a group of four voters. To forbid those [was a bug](bugs/old-disks-around-a-removal.md).
Its checks of safety are unchanged.

## The fixes for what the testers found

[test-verdicts.md](test-verdicts.md) has the independent verdicts on these.

Sidings [lost letters, and were taken out](bugs/sidings-lose-letters.md), and the tests that came with them went too: `siding_test.go` in `queue` and `queuehost`, and `TestASidingOutlastsMovesAndCrashesOfItsQueue`.
`TestATargetThatIsDownHoldsUpNoOtherTargetOfADelayedExchange` is expected to fail again, with the same steps and limits. The other tests of `queue` are as they were before sidings.

`meta`'s `state_test.go` names the field in one `Readmit`, which has gained [a digest](bugs/edited-policy-limits-old-matches.md). Nothing else in it changed.

`TestAQueueFollowsThePoliciesOfMetadataFromABackup` sets a policy while all copies of its queue are down. It required success, and now requires
[the answer that names the queue](bugs/policy-answered-too-soon.md). Its faults and its check of the messages are unchanged.

Since no waiver applies to a node that is heard, the model's counter-examples with one had stopped short on real replicas, and passed without reaching their case. So two planted bugs about a kept tail went uncaught.
The replay now cuts the waived node off until a step needs it. That is stricter: no check has changed, they pass, and both planted bugs are caught again.

| change | reason |
|---|---|
| The helper `newAnchor` of `internal/server/node` makes an anchor that keeps receipts | It stands for a named `--anchor-dir`, since [the default one keeps none now](bugs/restored-machine-keeps-its-receipt.md). No assertion has changed. |
| Three callers in `queuehost`'s tests pass `queue.Since{}` to `Configure`, where they passed 0 | The argument's [type has changed](bugs/one-limit-brings-back-the-others.md), and its value is still zero. |
| `TestScripts` and `randomHistory` of `internal/queue` end each entry with a `TimeOut` for every session. The scripts' `deadline` includes `SettleDeadline` | [Time alone no longer ends a delivery](bugs/timeout-counts-outage.md). No script, expected output or seed has changed. |
| `TestOnlyConsumersWhosePrefetchFitsASocketCrowdOthers` is now `TestConsumersCrowdOthersNearTheLimitWhateverTheirPrefetch`, and expects all three consumers to crowd others near the limit | It required the exemption that [was the bug](bugs/large-prefetch-starves-others.md). Its steps and its other expectations are unchanged. |
| The rig of `broker` gives each entry of the metadata its time | So does the controller, and [the wait](bugs/forgotten-delays-dropped-before-the-bind.md) is counted from it. No assertion has changed. |
| The test of TLS in `interop/access_test.go` also republishes a message | That command [now sets up TLS itself](bugs/republish-stops-and-reorders.md). Nothing was taken out. |
| `TestACopyThatKeepsAskingInMidStepLetsARecoveryThrough` needs its case in half of its seeds, and no longer in each | In about one seed of twenty the group leaves the step before its nodes die, and keeps a leader. Any change of the random numbers could move such a seed among the twelve. It passes 600 seeds, and without the fix all twelve fail. |
| The helper `declarer` in `internal/server/core/temporary_test.go` keeps its connection | A new test evicts it. No existing test does anything else than before. |
| `TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten` has a second case | The first has only gained a queue that keeps two IDs apart. |
| `TestAnImportSetsThePoliciesOfExchangesFirstAndThoseOfOperatorsLast` is replaced by `TestAnImportSetsNoLimitUntilTheSafeguardsOfItsRouteAreInForce` | It fixed one order of names, which [was itself unsafe](bugs/import-sets-limits-before-safeguards.md). The new test has both of its cases, across real batches, and asks that the safeguard come a whole batch before the limit. |
| `TestAPolicyThatRedirectsLettersIsNotSetBeforeTheirNewRoute` no longer expects a refusal, the helper `momentsOf` applies withdrawals, and `TestANewRetryQueueHasItsTTLThoughItSharesItsPolicyWithAQueueThatHasNone` is no longer expected to fail | [Checked](test-verdicts.md). The refused file [now has a safe order](bugs/import-makes-a-retry-queue-before-its-ttl.md), and is held to both of the test's other checks. |
| `TestAStopHoldsUpNoPublisherWhenATemporaryQueueCannotMove` is no longer expected to fail | [Checked](test-verdicts.md). Its case is [fixed](bugs/stop-leaves-a-queue-that-cannot-move.md). Nothing else in it has changed. |
| The proxy `leaderless`, in `interop`, can break its connection more than once | [A new test](bugs/migrate-wears-out-a-message.md) needs that. The scenes that used it before are unchanged. |
| `TestRetriesThatFanOutGetThroughAVHostThatTheyFill` is no longer expected to fail | Its case is [fixed](bugs/first-deaths-take-all-the-room.md). Nothing else in it has changed. A new test is expected to fail for [what is left](bugs/retries-stall-a-full-vhost.md). |
| `TestAPolicyCommandDoesNotWaitForTheTemporaryQueueOfADeadNode` requires a refusal 5 s after a process has ended, and success after 25 s | It required success at 5 s, which [lost messages behind a firewall](bugs/policy-answered-too-soon.md). That case now has the steps of the silent one. |
| The idle client of `TestAClientIsToldOfAFullVHostThatHoldsWhatItHasSent` has a declare under way, and the test of forgotten delays has a third case | Stricter. Both fail without their fixes. |
| The scene of advice during a wait, which is not in this repository, cuts the second node's power 0.3 s after the first's, and not 5 s | [After 5 s nothing waits any more](bugs/waits-for-a-node-that-died-later.md), so it could not be staged. Its checks are the same. |

## Vhosts share the room behind a disk's alarm

| change | why | checked |
|---|---|---|
| `TestAVHostThatFillsTheDisksDoesNotStopAnother` is no longer expected to fail | Its bug is [fixed](bugs/one-vhost-fills-the-disks.md). Nothing else in it has changed. | [checked](test-verdicts.md) |
| The simulated disks of `queuehost`'s tests have two more methods | The interface has grown. They report one vhost, so those tests do what they did. | [checked](test-verdicts.md) |
| `TestAVHostWhoseLettersFanOutOnFullDisksDoesNotStopAnother` is now expected to fail | The part of the fix that it showed [stalled chains of letters](bugs/empty-vhost-stalls-letters.md), and was undone. Nothing else in it has changed. | [checked](test-verdicts.md) |
| `TestAVHostGoesOnWhileTheOnlyRoomLeftIsInSpareFiles` publishes until each log has a surplus file, before another program takes the rest of the disk | The test was wrong. It assumed that file, which exists only while the head is over half full, and an unrelated change had moved the head. With no free byte and no surplus, publishers are rightly held. Its limits are the same, and it still fails if spare files do not count. | [checked](test-verdicts.md) |
## An ack in an eviction

`TestEvictionFollowsOutstandingConfirms` required an ack to pass a publish that the eviction drops, which [was a bug](bugs/ack-passes-a-dropped-publish.md). It now requires an ack before that publish to apply, and one behind it not to. [Checked](test-verdicts.md).
## A second history
## A second history, and what a recovery forgets

| change | reason |
|---|---|
| `TestASecondHistoryEndsThoughItsVotersAreDisprovedOneByOne` is no longer expected to fail. A disproved node now calls `SetAside`, where the test gave it a new disk. It runs 12 seeds of three sizes, with automatic repair, and asks that no restored node follow a leader. [Checked](test-verdicts.md) | The new disk stood for what a real node does, and [the fix](bugs/second-history-outlasts-its-disproof.md) keeps the proof with the files that are set aside. It fails in every seed without the fix. |
| `TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten` binds a second queue a minute after the others. [Checked](test-verdicts.md) | Stricter: that queue must get [the backlog too](bugs/forgotten-delays-dropped-before-the-bind.md). An independent check found that the first queue's messages were then checked a minute later than before, which was looser. The last wait is now a minute shorter, as that check proposed, so they are checked when they used to be. |
| `TestADisprovedNodeJoinsTheTrueHistory` reboots the restored machines three times first, since `ba8fe04`. The same reboots in `TestASecondHistoryIsDisprovedThoughItsMachinesHaveRebootedSince` moved into a helper | Stricter, as an independent check confirmed. It also found that this row and the next were missing. |
| `TestARecoveryGivesNoCountThatLeavesOutEntries` asks for an absent count where it asked for null, since `ba8fe04`. [Checked](test-verdicts.md) | The API now leaves out a count that is not known. That change also dropped the check that a known count is 0, which is now back. |
| The courier of `queuehost`'s tests has the new method `Keeps`, and keeps nothing. [Checked](test-verdicts.md) | The [interface has changed](bugs/forgotten-route-drops-letters.md). No assertion has. |
| The large message of `TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding` and of `TestAQueueIsConsumedThoughItsOnlyOtherVoterHasNoRoomForOldEntries` has at least 1 MiB. [Checked](test-verdicts.md) | The staging was wrong. Both need a message that no spare file of the log holds, but drew its size from 0 to 2 MiB. A new member's earlier write moved the random numbers, seed 0 drew 445,233 bytes, and that fitted a spare file of 512 KiB. So no entry was withheld, and the first test failed for having missed its case. Seeds, limits and checks are unchanged. |

## Letters that wait are kept without their bodies

| change | why | checked |
|---|---|---|
| The courier of `queuehost`'s tests says how much of a letter is body | [New tests](bugs/large-letters-stop-other-targets.md) need that. The letters of the older tests have no body, so those do what they did. | [checked](test-verdicts.md) |
| `TestAnImportMakesTheRouteOfDeadLettersBeforeWhatNeedsIt` expects queues before exchanges, and outside the routes of dead letters the bindings of a later exchange first. [Checked](test-verdicts.md) | [The order has changed](bugs/import-lets-publishers-in-early.md). It is still compared whole, and each route still comes before the policy that needs it. |
| `TestAnImportWithdrawsItsInterimPoliciesAndAnExportOmitsThem` has the digest in the interim policy's name, and two more steps. `play` in `order_test.go` passes over a policy with the key `federation-upstream`. [Checked](test-verdicts.md) | [The name has changed](bugs/stopped-import-outranks-in-silence.md). The new random imports need refused policies; any other refusal still fails the test. |

## Tests that took a quick machine for granted

Each failed in [the repeated runs](repeated-runs.md). No workload or seed has changed.

| change | why | checked |
|---|---|---|
| `broadcast-many` and `broadcast-large` allow exactly as many flags on first deliveries as the node counts in `drover_slow_deliveries_flagged_total`, where they allowed none | The guarantees call for that flag when a client does not read for a second. Any other flag still fails the act. It no longer sees a node that calls a client slow too soon, so the new `TestAClientIsNotSlowForTheNodesOwnDelay` checks that, and fails without its fix. | [checked](test-verdicts.md) |
| Two tests in the gateway's `window_linux_test.go` also check that count, and their helper `stall` is split in three | Stricter. | [checked](test-verdicts.md) |
| `costly-to-match` takes the 503 that says that its policy is saved and has not reached all queues, if that comes after 15 s or more | The limits call for that answer. The act still requires that the policy takes effect. It no longer requires that matching takes under 15 s, which it did not before that answer existed. | [checked](test-verdicts.md) |
| `TestUpgradeFromThePreviousRelease` waits until the two nodes that it has restarted listen, before it asks them for their hashes | Nothing before that step waited for them. | [checked](test-verdicts.md) |
| `TestANonDurableQueueIsDeclaredAnewOnceItsNodeIsDown` waits until the restarted node listens, before it looks for the queue that was left alone | A declare rightly deletes that queue while its node is stopped. | [checked](test-verdicts.md) |
| `TestAPodIsReplacedBesideADeadNode` begins its second once the pod listens, too | For four pods of five the probe had waited for that. The fifth shares no queue with the dead node, so its second had to cover the start of its process. It no longer does. | [checked](test-verdicts.md) |
| `TestLargeMessagesBesideSmallOnes` says so if a message was not confirmed, even when it gives up on a delivery first | It only adds to what a failure says. | [checked](test-verdicts.md) |
| `TestFeaturesOutliveTheirLeader/stopped` expects the non-durable queue to keep its message, where it expected the queue to be gone | [An orderly stop now moves it while moves are paused](bugs/stop-leaves-a-queue-that-cannot-move.md), so the test failed every time. Stricter. The case of a kill is unchanged. | [checked](test-verdicts.md) |
## A copy that just fits

| change | reason |
|---|---|
| `TestACopyThatJustFitsRaisesNoAlarmWhileItIsFilled` runs 30 seeds, its former one among them. [Checked](test-verdicts.md) | Stricter. Its one seed had hidden [a bug](bugs/false-alarm-on-a-target.md#the-second-fix) that showed in more than half of all seeds. |

## The promise check tries policies, imports and timeouts

Eight acts and the rows P101 to P113 are new. No older act has changed. A note now says when the check itself stood still, and changes no verdict.

| change | why | checked |
|---|---|---|
| The rule `count` allows for messages that are on their way to a consumer of the session that counts: at most its prefetch, and only if a delivery then came | The rule was wrong. The last reader of a queue subscribes, and asks for the count after a quiet second. On a starved machine it was twice told 0 just before its own deliveries arrived, which is right, since a count is of ready messages. Sessions without a consumer, which make every other count, are judged as before. | [checked](test-verdicts.md) |
| Under `single-active`, a delivery that the packet capture missed counts as having arrived no later than the next on its socket | The rule was wrong. It took the time at which such a delivery was read, and so twice put it behind a later one of the same channel, against their delivery tags. Deliveries that were captured are judged as before. | [checked](test-verdicts.md) |

`TestARecoveryFromACopyThatWasFillingSaysSoAndCanBeSalvaged` waits for a warning where it waited 3 s, and also requires bytes to be left. An independent tester read that as stricter.
Three tests were changed within an hour of being written, with the fixes that they guard: `TestACloseThatDropsPublishesSaysSo` requires a hang-up in place of a close-ok, `TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast` also requires a wait of 20 s,
and the test of a letter that is moved back has three deaths for two. [Checked](test-verdicts.md).

## Returned messages are kept by priority

| change | why | checked |
|---|---|---|
| `TestReturnedMessagesComeOutOldestFirst` reads the heap's capacity from `r.ranks[0].heap` | [The field has moved](bugs/returned-message-outlives-its-ttl.md). The workload and the limit are the same. | [checked](test-verdicts.md) |

## A stop waits only for progress

| change | why | checked |
|---|---|---|
| `TestAStoppingNodeKnowsWhetherItsTemporaryQueuesAreGettingAway` has moved to `stopwait_test.go`, and asks `StopWait` where it asked `TemporariesMoving` | [That count is gone](bugs/stop-leaves-a-queue-that-cannot-move.md#attack). The workload, times and seeds are the same. It is stricter: the wait must hold at every moment of the first 15 s, and the queue must get away even if its first target dies. | [checked](test-verdicts.md) |

## An outage, and a slow client

`TestAQueueDoesNotExpireWhileItIsDown` has 20 seeds, its former 3 among them. `TestAClientThatIsOnlySlowSeesNoFlag` stalls for 2 s, as an independent tester asked, and fails without the condition that it guards. [Checked](test-verdicts.md).


## A case that few seeds reach

`TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding` has 18 seeds, its former 3 among them, and its limits and checks are unchanged. It requires some seed to reach its case, which 4 of the 18 did before
[the identity was repeated in each segment](bugs/one-file-costs-the-identity.md), and 2 do since. Neither of those is among the first 3, so it failed for having missed its case. [Checked](test-verdicts.md).


## A fix that was undone, and a further argument

`TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast` is unchanged, but is now expected to fail, since [its fix lost queues](bugs/auto-delete-queue-goes-too-soon.md) and was undone.
`TestWriteFreshSendsNoByteFromBeforeItsLastRefresh` passes a second callback, which does nothing. Both are [checked](test-verdicts.md).
`TestRenewalsDoNotCrowdTheSourcesLogin` counted the connections of [a fix that was undone](bugs/migrate-renewals-crowd-the-login.md), and was expected to fail for a while. It now requires the refusal that took that fix's place. [Checked](test-verdicts.md).

## Backups

`TestEveryMessageIsSalvagedInOrder` passes over the two [new fields](bugs/backup-of-the-first-node-lacks-messages.md) of a tally, and checks the others as before. `TestBackUp` runs the runbook's new line for the export, and then lets it fail once. [Checked](test-verdicts.md). `TestASlipThatWouldDropMessagesIsRefused` has only gained steps.

## A delete drops only letters that are turned away

`TestOnlyAPlainDeleteDropsLettersThatAreStuck` and `TestAnAbandonedExclusiveQueueCanBeDeleted` required a delete to drop letters whose target was only silent, which [was a bug](bugs/standstill-drops-letters.md).
Their letters now have no route or a full target. The first also checks the count and the time, and the silent target has a test of its own. [Checked](test-verdicts.md).

## Two imports at once

The helper `smallCatalog.do` in `rabbit` now calls `doWithin` with its former bound, so that a new test can have a larger catalog.
`TestAMarkerKeepsNoOtherFileOut` lets 30 s pass before the other file, since an import that is cut off [now keeps others out for that long](bugs/imports-act-on-each-others-leftovers.md). That is weaker, and is the cost of the fix. [Checked](test-verdicts.md), and found weaker.

## A worker does not overtake its undone acks

`TestAHangUpGivesBackAtOnceAllButTheAcksThatWait` required a new consumer to be served before the postponed ack was decided, which [reordered messages](bugs/ack-passes-a-dropped-publish.md). It is now `TestAHangUpGivesBackAllButTheAcksThatWait`.
It requires the rest to be ready after 0.5 s, and the same deliveries after 2.5 s in place of 0.5 s. That is weaker, and is the cost of the fix. The fake `stalledReader` has gained two methods that the real gateway has. [Checked](test-verdicts.md).

## The mover's limit on bytes

`TestRepeatsDoNotPushMessagesOutOfAQueueAtItsLimit` now empties the queue with a limit on bytes before the last run, and not during it. That is weaker, since [part of its fix was undone](bugs/migrate-repeats-evict-beside-a-consumer.md). A test that is expected to fail shows the difference. [Checked](test-verdicts.md), and found weaker.

## A queue that is taken back from an old copy

`9545bae` deleted `TestAQueueThatIsTakenBackFromAnOldCopyIsRecoveredFromItsBest` without a record. It passes, and has been restored as it was. [Checked](test-verdicts.md).

## Changes since v0.3.0

An independent check read each of these diffs beside the test that it replaced. "Read" means that it did not take the fix out to see the test fail.

| change | verdict |
|---|---|
| `TestAHangUpGivesBackAllButTheAcksThatWait` now expects the waiting ack to be undone | Meant, by [promise 7](acks-behind-publishes.md). The times are the same. Read. |
| `TestAnAckDoesNotWaitLongForTheMetadata` was deleted | Meant: it required the ack to pass its publish. `TestAResultAndItsAckOutlastAnOutageOfAnyLength` requires the opposite in the same scene. Read. |
| `TestBlockedPublisherCanStillAcknowledge` and `TestABlockedChannelBlocksItsOwnConnectionOnly` now require the ack behind a publish to wait | Meant, and stricter about order. But the first was the only guard that a worker can empty a full disk or vhost, and nothing took its place. On real nodes that worker then [stopped for good](acks-behind-publishes.md#attack). |
| `TestARejectThatWaitsAtAHangUpReachesItsAutoDeleteQueue` publishes without confirms | As strict. Its publish has no route, and the old helper made it mandatory, which now needs a client to tell. Read. |
| `TestAnAckWaitsForAPublishWhosePermissionHasYetToBeChecked` counts the acks that wait | As strict. The queue's contents are checked as before. Read. |
| `TestPrefetchAndSettling` and `testPrefetchAndRecover` use a quorum queue | As strict. `TestWhichQueuesShowADeliveryCount` has the untyped queues, and fails if an old one loses the header. |
| The `faithful` queues of `test/promises` have a delivery limit of a billion | As strict, and needed. The only other test that requires the header to be absent, `movesAreNoAttempts`, has a limit already, so none now passes without looking. Read. |
| `TestAnImportIntoOneVHostLeavesOutTheOthersItems` expects the key `metadata` | As strict. Read. |
| `TestAQueueIsNotBothUnusedAndEmptyWhileAClientHoldsItsMessage` and the delete in `sim` use the operator's delete | As strict for that delete. The client's has a new test with the meant behaviour. Read. |
| `TestAnImportSkipsAQueueWithAMalformedGroupSize` uses -7 for 7, and `TestRefusedDeclarations` 0 for 2 | Meant. The sizes 2 and 7 moved to `TestAQueueGetsTheCopiesThatItAsksForOrAWarning`. Read. |
| The controller's rig runs the supported versions, not version 0 | Sound. Read. |
| The two tests of repeats at a queue's limit in `migrate` | Stricter. One is no longer expected to fail, and the other again consumes while the mover runs. Read. |
| `TestTheMoverDoesNotWearOutAMessageThatItCannotRead` breaks the connection with a proxy | The same assertions, with another cause. Read. |
| `TestRabbitMQKeepsAQuorumQueueThatExpiresWhileTheMoverRuns` expects 0 deliveries, not 1 | Stricter. Read. |
| The import tests in [the table of the hold](import-hold.md#tests-replaced) | As strict, and mostly stricter: they judge real settings after every entry, on 1,600 seeds in place of 600. Two are reversed on purpose. The exact order of what an import makes is no longer pinned. The scenes of `fallback_test.go`, `order_test.go` and `rivals_test.go` were compared. Of the other four deleted files, only the names of the tests were. |
| `TestDailyWork` and `TestLettersThatAMoveBackLeavesDoNotTimeOut` send `pass_others` | Meant. The assertions are the same. Read. |
| `TestTheFirstVersionRefusesPrioritiesInItsOwnWords`, `expectOrderingRefused`, and two lines of `TestRaiseNeedsThePinOfEveryNode` were deleted | Meant, since cluster version 1 has gone. The pins are checked as before. Read. |
| `TestUpgradeFromThePreviousRelease` was split in three | Stricter: the real release, more kinds of queue, and states compared on all nodes. It now skips if that release was not built. Read. |
| The fixtures in `test/release` were rewritten | Wider: several nodes, a stop and a kill, letters and definitions. Only the list of checks was compared, not each assertion. |
| `test/promises` gives nodes the default flags | Stricter. The former setting is still there, as `--name-anchors`. Read. |

A second independent check judged these.

| change | verdict |
|---|---|
| The operator's delete in `broker` and `sim`, the group sizes -7 and 0, and the version of the controller's rig | It agrees with the verdicts above. On real nodes the command refused a queue with a held message, a delete over AMQP took it, and the sizes 0 and -1 were refused. |
| P111 holds only for an operator's delete | Narrower, and meant. That delete is tried at every node in both ways, and P130 requires the new answer over AMQP. The act takes any failure of the command for a refusal, but then requires that the message is there. Read. |
| `TestANewBindingKeepsNoMessageFromAnAlternateUntilItIsOpened` | As strict. The nack and the 404 stay. The confirm through the new binding had to go, and the test now requires the message in the old alternate's queue. Read. |
| `TestAQueueGetsItsHigherLimitBeforeItsNewBinding` counts bindings in force | Sound, since leases are granted from the same list. On real nodes such an import lost nothing under load, also when the importer's node was killed. |

That check also made `post` in the upgrade tests require that an upgraded node refuses an import until the upgrade is finalized, and changes no policy. Before, it accepted either answer.

A third independent check judged these, up to 1205c17.

| change | verdict |
|---|---|
| `newBlindFork` in `core` waits 1 s between the crash and the start on restored disks (191332d) | The old staging was wrong, and the new one is as strict. The simulated network hands a frame that is under way to whatever process has the address by then. So the first history could disprove a restored disk, which is right, but these scenes are about disks that nothing disproves. No node runs during that second, and no assertion, limit or seed has changed. `newFork` and `TestVotersThatHaveForgottenAMemberStopWhenTheyMeetIt` still restart at once. Read. |
| `TestTheCatalogsWeightBoundsItsSnapshot` compares with `snapshotWeight` | Stricter. That is the figure that the bound uses, and it is lower for a packed snapshot. The four old cases also run under version 2, against the old weight. The new case, of queues that share nothing, is skipped under version 2, whose weight is too low for it and cannot change. Even a third more than the 320 MiB that the bound and its margin allow fits in a frame of 512 MiB, but no test shows that. Read. |
| `TestTheCatalogsWeightCoversWhatAPolicyAddsToRecords` compares with `snapshotWeight` | Right for version 3, but **narrower.** It now sees only a packed snapshot, in which its 100 queues share one copy of the policy's name and settings. So only its exchanges still bear on the weight, and nothing checks this for the snapshot that version 2 writes. With a policy's share of the weight cut to a third, it still passes. Under `newOlderFixture` it fails with that bug and passes without, so the product is right, and the test should run under both versions. That has not been done. |
| The lab sends a publish again if its connection closed without an answer (d03344b) | As strict about every message, and the load is a little heavier after a reconnection. The repeat has a number of its own, so it excuses no loss, duplicate or reordering. The first attempt stays unanswered, counts as infinitely slow, and still fails a roll if its node was not restarting. The repeat counts in no class of staying clients. **`stall_ms` can only fall,** since the repeat's confirm ends a stall that the queue's next message ended before. A queue that confirms nothing still shows in full. No scenario's limit changed, but figures from before and after cannot be compared. Read. |
| Copies sleep at random in every storm of `sim` | Stricter. The choice has randomness of its own, and `TestSleepingChangesNoFrame` requires the same frames with it and without. Read. |
| The file that `sim` imports has one more binding, and the trace covers bodies that are sent by reference | Stricter. The old condition of `watchImport` stays, beside the new one. Read. |
| The two tests in `open_test.go` of `imports` have moved, and are no longer expected to fail | Stricter. The one about an old exchange tries three files for one, and requires a report. The other is judged above. Read. |
| The other changes to Go tests, `test/sim`, `test/planted` and `test/lab` between 8ea7032 and e70084b | They add tests, a fixture, a figure or four planted bugs, or follow a new signature. None loosens a limit, timing, workload or seed. Every changed or deleted line was read, and the new test files were not. |
| Seven tests of `migrate` pass `--allow-last-attempts`, and `wornBehindFresh` gives its fresh messages back before the last return of the worn ones (83d1f19) | Meant, since a queue with a delivery limit of 0 now moves only with that flag. Their assertions are the same, and `TestAQueueThatOneCrashWouldEmptyIsMovedOnlyWithConsent` requires the refusal without it. The fixture makes the same messages with the same counts. Read. |
| `stageRoundsOnSmallDisks` in `sim` stops at the first seed that fails (5f9b7c7) | As strict. `TestADrainThatDoesNotFitWaitsAndSaysSo` keeps its seeds and steps, and a new test with more seeds is expected to fail. Read. |

After that verdict, `TestTheCatalogsWeightCoversWhatAPolicyAddsToRecords` runs under both cluster versions.

## Cells, zones, placement groups and the ledger of room

An independent check read every changed or deleted line of the existing tests, the simulator, the model, the planted bugs, the scenarios and the lab from d7c5f4a to 343912e. It read new test files only where they replace old ones.
No storm lost a seed or a kind of fault, and no rule about loss was eased. These were **weaker than before,** and [four have been dealt with since](#what-was-made-strict-again):

| change | verdict |
|---|---|
| `TestASoundTargetThatTakesOverFromOneThatIsDown...` expects the dead target's letters late and flagged, where it expected all in order | The test is as exact, and also tries an election. But **the promise is narrower:** a letter that is routed again may now come after later ones. That is the price of [a cursor for each target](letter-cursors.md), and the guarantees say so. P18 of the promise check still demands order, and no act stages this case. |
| `lateViolations` in `sim` excuses `Reordered` and `Overtaken` in the queue that inherits letters | It follows from that. The second excuse was added after seeds had failed, but both rules describe the same late letter. Unflagged messages are still judged by every rule, and all by those for loss and repeats. It excuses any message that came only flagged, which is more than the inherited letters. |
| The consumer timeouts moved from `queuehost` to `core` | Stricter in most scenes: whole nodes, twelve seeds, and a bound of 0.6 s for 1.4 s. **Two bounds are looser,** 0.6 s for 0.2 and 0.25 s, since a timeout now comes 250 ms after its deadline. Two scenes had no successor for today's gateway. The ack behind a full window in an outage is now restored in `core`, without its slow disk, and passes. **That of acks which always wait is still missing.** The leader's path for older gateways, which runs during an upgrade, has two tests where it had ten. |
| `TestAConsumersTimeoutWaitsForItsNodeAndOutlastsARollback` lags until the rollback | **Narrower, and meant.** An ack in an open transaction used to stop a consumer's own timeout, and no longer does. |
| `TestADrainThatDoesNotFitAlwaysSaysSo` is no longer expected to fail, but is skipped without `-seeds` | Its seeds and checks are the same, but **CI no longer runs it.** `TestAMoveThatWasPlannedByAnOldSizeIsTakenBack` stages the one known cause. It passed once with `-seeds` on 65980e6. |
| `scenarios/million.yaml` | **A much lighter load:** 800,000 of its queues have no client, and the rate goes to 10,000. Before, every queue without a backlog had a consumer. Its limits are the same. Its figures must be given with that workload. |
| `scenarios/dense-lose-node.yaml` | It is new, and went from 60,000 queues with a consumer each, by way of 30,000, to 62,500 of which a tenth have one. That too is **lighter for each queue.** |
| The lab encodes publishes and decodes most deliveries itself | As strict for every rule of its judge. The frames agree with the specification, messages are still persistent, and the body, the flag and the requeue go through the same code. Confirms were already read off the wire. But **nothing parses these deliveries' properties, exchange and key any more,** so the lab would miss malformed ones. It never compared them, and `interop` and the promise check do. Its clients cost less and note a delivery sooner, so two builds can be compared only under the same lab. |

These are as strict, or stricter:

| change | verdict |
|---|---|
| The two tests of a dead subscriber's auto-delete queue | They hold a behaviour that was replaced on purpose. The new ones bound the wait on both sides, and have six scenes for two. |
| `TestNewLeaderWaitsOutLeasesOnlyIfThereWereAny` gives the lease to the leader that is killed | As strict for the wait that remains. A running holder is now asked, and `TestNoStaleRouteAcrossManyLeaders` is the test for that. |
| The tests of recovery in `core` set `AbsentAfter` to an hour | The staging needs a stale voter, and the steps, seeds and checks are the same. They no longer run with the default, so they say nothing about a recovery just after seats have moved. |
| `TestMethodsWithoutEndDoNotSpareAConsumerItsTimeout` | It was expected to fail. It now floods without end, and also requires that all before the mark was served. Its bound is 50 s of real time, where it was about 3 s, so it shows that the wait ends and not that it is short. |
| `TestAWorkerLosesNoJobOnAFullDiskWhenItsNodeRestarts` leaves no room, where it left 1 MiB | Harsher, with the same checks. It still requires that the worker is blocked. |
| The simulator's and the model's limits on destroyed copies count a machine's cells as one | Stricter with cells, and the same without. Faults that picked nodes now pick machines. Small disks grow only by the logs of further cells. |
| `TestSleepingChangesNoFrame` and its twin in `rawnode` wake the reference | Stricter, since the reference would otherwise take the fast path too. |
| The collector's test | It follows a new rule, with the same goals and one more case. |
| Eight other tests are no longer expected to fail | Stricter. Their steps are unchanged. |
| The inventory checks zones, and every storm ends with a balanced ledger of room | Stricter. |
| The lab spreads its scrapes over 200 ms, and leaves one out at the start of a move | No verdict depends on it. It takes a disturbance out of the latencies, which is one more reason to compare only under the same lab. |
| The rest | They follow new names and signatures, look in every cell's directory, or add cases. No planted bug was removed. |

From 343912e to a42a1a0 the changes were read more quickly. They add tests, close a halted cell's ledger in the simulator or follow the bugs' new folder, with one exception.
**`TestOneRackOfThreeIsDownAndAnotherVoterReboots` has lost its case of five nodes,** and `TestMetaVoters` no longer expects five voters to shrink to three. That shrinking [could begin a second history](bugs/shrunken-metadata-forks.md), and was taken out.
The manual now promises that reboot only from six nodes up, and `TestFiveNodesWaitForADeadRackAfterAnotherReboot` requires the wait. So the promise is narrower, and the tests hold it exactly.

### Rejoining counts suspects by machine

[The argument](cells.md#rejoining-the-trap-that-was-on-no-list) holds, as its last paragraph corrects it. Without siblings the code decides exactly as before, since no node is its own sibling.
With them there can only be fewer suspects, so a copy waits for a quorum's silent members where it used to wait for the holders instead. That wait ends with a sound answer, which covers the quorum,
or with doubtful answers or a waiver, after which it waits for the holders as before. The other half only makes a copy more cautious.
A sibling's sound answer still covers a quorum. That is right as long as each cell proves its own files current, and a cell must never take that from a sibling.

The loss that the section first describes would have needed a stale list of holders as well. The model passes without either half, so only `TestSiblingsInDoubtAreOneFailure` is known to guard the change. This verdict comes from reading `rejoin/quorum.go` at 65980e6. It does not cover the witnesses of an orderly reboot, which came later.

### What was made strict again

Another independent check went through the weaker tests above. Nobody else has yet read its own changes.

| what was eased | now |
|---|---|
| The bounds on consumer timeouts | **Restored, by [a change to the product](timeouts-in-the-gateway.md#the-old-bounds-are-back).** Every scene in `core` allows 0.2 s. The policy's test also had hidden slack, since it counted from the policy's answer. It now counts from the delivery or the request. |
| Acks that always wait | Restored in `core`, with slow disks and little room for sending. |
| The leader's path for older gateways | All ten tests of 4debcfc are back in `queuehost`, with their scenes and bounds. **Three scenes failed,** and the product was mended. The older gateway is played by editing today's requests. |
| An ack in an open transaction | **It stays, and is right.** 4debcfc refused `x-consumer-timeout` on a consumer, and its manual said so. It required that an ack which is never committed does not stop the queue's timeout (`TestAnAckThatIsNeverCommittedTimesOut`). The other behaviour was in no release, and let a hung client keep a message for ever. `TestAnAckThatIsNeverCommittedDoesNotStopAConsumersTimeout` now holds the rule. |
| `TestADrainThatDoesNotFitAlwaysSaysSo` | The plain suite runs its 300 seeds again. |

It also read the history of five tests that their authors had changed after a failure. None was as strict as it could be.

| test | verdict |
|---|---|
| `TestMovesGoOnWhenSomethingElseSlowsClients` | 4c58ee6 made the rate fall more slowly on purpose, but eased both bounds far more than that needed, and tied one to a constant of the product. The total time has its old bound again, 11.6 s for 19.2 s. The rate must fall to a fifth in 1 s, where a half passed, and to a tenth in 3 s. **The first version wanted a tenth in 1 s,** which the documented floor on the rate now rules out. |
| The `SharedDisks` storm | When four logs filled its disks, real cells got smaller files, but the storm got 1.5 MiB more on each disk, even of a machine with one cell. Its disks have their first sizes again, and its files are a quarter as large. Seeds 0 to 44 pass. **It still leaves out the tiny disks of `Cramped`,** where a quarter of a file would be smaller than an entry. |
| `lateViolations` | It excused every letter that came only flagged. The letter must now also have been on its way while its queue was unbound. A client cannot tell when a letter was routed, so one that was sent before an unbinding and delivered after it is still excused. Seeds 0 to 149 of `TestLetterStorms` pass, and the rule has a test of its own. |
| `TestANodeWithABadLinkLosesItsLeadersAndIsReported` | 3683353 looked for the report earlier, since a capped node later counts as down. That is fair, but nothing then checked that the report lasts, and a late one would have pushed the timed confirms past the fault's end. The report must now stand after 10 s, without a wait, and after 20 s. Only the capped node may be shown as down by then instead. |
| `TestANodeThatHasLeftIsNotBlamedWhileOtherAnswersAreDue` | Its exception for members that were never heard is right, and is checked both ways. But it asked the product which case applied, so every seed could have slipped into the exception. Now at most one of the 20 may. It fails without its fix. |

### Seats, backups, transactions, keys and the runner

These verdicts come from an independent reading of each change.

| change | verdict |
|---|---|
| The ring's consumer in `TestBackups` starts after the last rejection, since 12 seeds had failed | Sound. A rejected message returns as a new one, so its second delivery is no unflagged repeat. The backups are judged on more messages, since fewer are consumed. Only 4 of the 12 seeds were traced, and their numbers were not recorded. But the first workload is in `c2d8dc77`, where 13 of 400 seeds fail, and [all 13 have that cause](backup.md). The storm has made-up definitions and no queue that expires, and so missed [a loss](bugs/backup-lacks-an-expired-queue.md). |
| `TestNothingHoldsADeadVoterInItsSeat`, and a row of `TestMetaVoters` | As strict, for a behaviour that changed on purpose. The time limit is the same, and the seats must be exactly two, two and one. |
| `TestAStoppedVoterWaitsForItsDeadWitnessAndSaysWhatAWaiverRisks` replaces a test that was expected to fail | **This gives a goal up, and mends nothing.** The new test is strict about the wait, its warning and the waiver. It had dropped the consumer at its end, which is back. [The proof](first-to-fail.md) was not checked. |
| `test/model/outages`: plain Raft keeps a seat too | Sound. The baseline gets the same rule for seats as the design, so the design gets no credit for that rule. |
| `TestRecoveringQueuesTakesTypedConsent` | As strict. The bare command has a test of its own, which requires that it changes nothing. |
| `TestTransactions` expects `the transaction had no effect` | As strict. `fence_test.go` still expects the older text of a commit that is partial. |
| The rule for an empty get | Unchanged for other queues. It takes the queue's own word for which messages wait. |
| Order is judged by key in queues with retries or keys | No older queue is judged less strictly, and the rule for a key is stricter than the one for a queue. **Neither the simulator's rule nor the lab's judges the order of first deliveries of messages without a key** in such a queue. |
| `TestRefusedDeclarations`, the offsets of hand-made messages, `fillAtRandom` | As strict. Another test requires that `x-delayed-retry-min` is refused under version 2. |
| 55c21b71, which tightens five tests | Each is stricter than before it. The count of unheard seeds is sound, since those seeds run in turn. The bounds in bold in the table above are still weaker than their first versions. |
| 7e5bc67b, the consumer timeout | Stricter: 0.2 s where 0.6 s passed, and three new scenes. The product changed to meet it. |
| bc487bb7, the runner's tests | **Weaker; mended.** That two jobs on real time never share a core was checked only without the overlap, which CI uses. It is now checked both ways. No test checks that simulated jobs do get the idle priority. |

### Runs of a key, a million queues and convoys

These verdicts come from another independent reading.

| change | verdict |
|---|---|
| 1e2e460f, a key's run may pass a message without a key | **Weaker than its reason needed; mended.** Between consumers it excused every message with a key, and not only the rest of a run. Now one rule holds for both, and it has a test. Seeds 0 to 99 of `TestKeys` pass. |
| `TestARewindTakesEachMemberToTheEraThatItWouldReachAlone` | Stricter, for a behaviour that changed on purpose. It compares every member with a single queue, `MayHaveStrayed` included. |
| The lab's watcher lists no queues while only leavers are down | As strict. The final verification is unchanged, and the time of the majority's moves can only come out later. |
| With `browse`, "during" ends when browsing begins | Sound. Only a scenario that browses is affected. Its latency while it browses counts as "after". |
| `scenarios/million.yaml` | The silent leavers make it harder. **It had lost its target for `status_ms`, which is back.** `browse_ms` includes the status, but only after the drain. The scenario was not run again. |
| `Delivery.Consumer` has 32 bits | Stricter. `Publish.Channel` would still wrap in silence. |
| `raft()` for `raft`, in tests and planted bugs; turmoil's `anyChange` | As strict. The draws and their order are the same. |
| `TestCostOfRestartingAllDenseNodes` cuts the power | Sound. It has no bound on its figures, which cannot be compared with earlier ones. |
| In `TestConvoys`, other applications idle until the storm | **A lighter workload after a failure; undone.** The first workload is back, with the first limits and checks. Seed 1,159 was slow because of [a bug](bugs/poller-starves-behind-a-short-target.md), which is mended. Its story passes at the commit where it failed, with the fix switched on from the heal. |

### The promise check's `undrain`

Five new acts now wait for `/readyz` after an undrain, since one connected too early. Somebody other than the author read that change. It adds a check and eases none, and the manual tells clients to follow `/readyz`.

### The pace of a plan's records

`321fa8ef` stopped spreading a plan's records over two seconds, which [had gained nothing](figures-after-the-release.md#with-convoys-and-sliced-writes). By mistake it left `TestANodeSpreadsTheRecordsOfAPlanOverTime`, which demanded that spreading, and so failed.
It is no fault test. It now holds the fixed pace that remains: at most a quarter of the records in any 5 ms, and nine tenths within a second. That is a weaker bound, for a behaviour that changed on purpose. It fails if the pause is taken out.

### The comparison of states, the convoy storm and the pace of records

These verdicts come from an independent check, with bugs planted in the product.

| change | verdict |
|---|---|
| 63ec0e43, each node's states are sampled at random times | As strict. The load, the limit and the rule are the same. With one byte added to the newer release's state of the busiest queue, the real test fails at its first comparison. |
| 63ec0e43, a copy that has moved away is not waited for | **Weaker; mended.** A copy that has stopped after a fault gives no hash either. We stopped one just after it had been seen far behind, and the comparison reported 50 equal groups. Only the next roll failed, five minutes later, and the last comparison has no roll after it. Now a comparison fails if any node has logged that it stopped a copy. That also covers a copy which stopped before the first sample, as the old test did not. |
| 3e916d00, the first workload of `TestConvoys` is back | As strict as before it was eased: the storm's file is the same byte for byte. Its two new scenes only add checks. CI still plays [three seeds](../test/sim/shelves_test.go), and none of them ever failed, so the poller's own scene is what guards that fix. We did not repeat the replay of seed 1,159. |
| 334c8de8, the pace of a plan's records | **Weaker, for a behaviour that changed on purpose,** and close to the new pace. With a pause of 0 or 15 µs in place of 30 it fails. It also fails with 1 ms, which the old test had no bound for. |

## The last changes before v0.4.0

An independent check read these, and ran nothing.

- `6c455caa`, `c3f3fdfe` and `780e4294` are stricter, and `e7fdb9bc` is as strict.
- `0c40d149` is stricter overall. But its test of timers restores one snapshot, and not one for each step, and omits an ordinary message's arrival.
- **`41a60d28` is narrower.** Its assertions are the same, but the application restarts, so ProtonJ2's own reconnection is not tested, and sends have no timeout of 5 s.

It found the fixes `5c5baa44`, `a64a9974` and `47625f12` sound. `5ff37cc9` is partial: one frame a minute escapes eviction, and a shut session that holds little can be evicted for what others hold.

## The changes after v0.4.0

An independent review read every change to an existing test from `e20a5c5b` to `dfc80048`. No file of tests was deleted. It ran only the tests that it changed itself.

### Weakened, and made strict again

| change | what was missing | now |
|---|---|---|
| `TestDeletingASourceBesideItsWorkerLeavesNoCommitInPart` accepts "had no effect" | It would have passed if every commit were refused. | Both ends must occur. |
| The differential test excuses a commit that "had no effect" because a queue was deleted | It took Drover's word, even in a script that deletes nothing. | The script must have a delete or an auto-delete. That still need not be of the commit's queue. |
| `TestTemporaryQueues` and `TestAnOrderlyStopLeavesNoTemporaryQueueBehind` ran only under version 3 | They also test exclusive queues, which version 4 still has. | They run under both. |
| `limitedBesideAConsumer` gave the mover `--allow-eviction` | Two tests with a Drover target no longer ran the default flags. | Only a move to RabbitMQ gets the flag. |

### Weaker, and left so

| change | verdict |
|---|---|
| A message may take 56 bytes, not 48, and a returned one 60, not 52 | Looser by just the 8 bytes that [dropping by age](drop-head-by-age.md) needs. The manual states the new size. |
| The four scenes of `test/sim/transient_test.go` run under version 3 | Right for their kind of queue. But no scene now requires of version 4 that an exclusive queue's first dead letter waits for no sync. |
| `TestTheMoverMovesANonDurableQueueWhoseNodeIsStopped` replaces a test that it is not deleted | Stricter under version 4. It lost the direction *to* that cluster, and nothing runs the mover against a stopped queue of version 3. `core` tests that no declare deletes one. |
| `TestRandomHistories` lets a closed node gain a copy, and a departing copy wait | Each excuse needs a better rack, as [the new rule](bugs/maintenance-gathers-a-majority.md) does. They allow the new behaviour, and do not require it. |
| `testThereAndBack`, and two tests of length limits, give `--allow-eviction` | Their assertions are the same, and the refusal has a test of its own. |
| `TestEverydayRequestsWaitForNoDisk` confirms through an exclusive queue | A confirm by any other non-durable queue now waits for disks, [on purpose](replicating-non-durable-queues.md). The new case is also checked after the kill. |
| `TestOnlyNewQueuesAreListedWhileLettersWait` counts 2, not 1 | Still exact. The one new queue is listed twice. |

### As strict, for a behaviour that changed

| change | verdict |
|---|---|
| `TestKeysOutlastAnOutageButNotTheirWithdrawal` serves an error in place of an empty list | The old line required [a bug](bugs/last-key-is-never-withdrawn.md). The empty list has its own test, with the opposite outcome. |
| `TestWhoMayDoWhat`: a stop lease needs an administrator | Stricter. |
| `TestLastAdministratorStays` gives the second administrator a password | The same assertions. A new test requires the refusal without one. |
| `raise` in `meta`, and `isUpgraded` in the simulator, go to the newest version | That is what an upgrade does. Version 3 gets its workloads from `UpgradeFromThird`. The storms have one more workload, so old seeds tell other stories. |
| The other tests of non-durable queues with one copy run under version 3 | Only that version has such queues. Their bodies are the same, except that one drains the dead node, since no declare deletes a queue now. |
| `TestAPolicyCommandDoesNotVouchForTheTemporaryQueueOfADeadNode` | The old test required [a bug](bugs/healed-queue-drops-under-a-removed-policy.md). The command must still succeed once the node is back. |
| `TestANonDurableQueueOutlastsItsNode`, `temporaryQueues` in `interop`, `TestASubscriberOfAFailedNodeCanBindElsewhere`, and the subscriber of `TestLifetimes` | Stricter: the queue or its messages must survive. |
| `TestWhichQueuesJoinGroups` and `TestARackIsCutOffUntilTheHeal` | As strict. |
| P135 is about exclusive queues, and P136 has one more case | The promise is wider. Their author did not run the act. |
| Two tests of a commit whose source was deleted expect "had no effect" | As strict: nothing may be stored. |
| `TestAnAckCountsOnceTheClientHasBeenToldOfThePublishBeforeIt`, and the timeout that counts no attempt for what was never written | The first still requires `commit-ok`, after the return. The second must keep one more message. |
| `TestAStoppedVoterWaitsForItsDeadWitnessAndSaysWhatAWaiverRisks` loses the witness sooner | The old order must now serve, in a new test. The model's design and its rival changed places under the same comparison, and the new rule has a counter-example. |
| `TestAShutSessionWindowDoesNotStarveOtherConsumers` takes one frame | The same assertions. The old scene must now end without an eviction. |
| The mover's tests of last attempts use a source that reports version 3, and give consent | The same assertions, on the only path that still counts attempts. The test of consent is stricter. Moves from RabbitMQ 4 lift its limit, as the runbook says. |
| The imports' tests got a queue at the end of each dead-letter route | Needed: an import now sets no limit without one, so they would have tested nothing. Assertions and seeds are the same. The random policies no longer use the default exchange. |
| `TestADeclarationCanInsistOnANewName`, `TestSharedRacksAreForetoldAndThenReported`, and one more deliberate difference over AMQP 1.0 | Each expects one exact new answer. |
| The black box and the promise check give `--no-other-nodes` | An operator must too. The refusal without it has a test. Their author ran neither. |
| The simulator's pause, two tests of forgotten routes, the upgrade test, and the skips that CI accepts | Stricter. |
| The act `migrate-exact` gives `--allow-eviction` on the way to RabbitMQ | Stricter: it first requires the refusal, with every message still at the source. |
| `test/release` lets a restored message be flagged | Only in the new test of a backup. Data directories are judged as before. |

The rest follow a new name, type or rig, and assert what they did.

The script that first showed [a missed deletion](bugs/missed-deletion-has-a-false-remedy.md) does lack `--no-other-nodes`, which is newer than it, so queues without any copy stay blocked there.
It fails only if a blocked queue is also given false advice. So its pass shows that the advice is mended, and not that every queue recovers.
A later review ran it once each way. As it is, 5 of 16 queues stayed without a leader. With that flag, and required to leave none, it passed.

## The changes after that review

A second independent review read every change to an existing test, checker or planted bug from `f313cbac` to `84696c57`. It ran only those for which a figure is given, and those that it changed.

### Weakened, and made strict again

| change | what was missing | now |
|---|---|---|
| `TestDeliveriesThatHaveBegunDoNotStarveOtherConsumers` was rewritten as its bug was closed | The old scene still fails. | It is back. The fix was then undone, and [the bug is open](bugs/unfinished-deliveries-starve-others.md). |
| `TestABacklogGetsThroughAChainOfDelaysThatWasSetUpAfterIt` allowed 6 times the limit, and then 5.3, not 3 | It had passed, and needs no loan. | The old bound is back in a test of its own, which [fails](bugs/loan-passes-a-vhosts-limit.md). |
| The test that a wide commit keeps no addresses allowed one for each letter | It looked only at the first letter. | It looks at all. |
| `TestAnOldDiskDoesNotReplaceAQueueThatWasToMoveBackToIt` got a disk with an outdated copy | The first scene, of a disk from before the queue, was gone. | Both must keep every message. |
| `TestABindingOnTheTextUndefinedIsKeptOrListed` lost its mark | It passes because the binding is listed. | A second test requires that it is kept, and [fails](bugs/import-widens-a-binding-on-undefined.md). |
| `TestDeadLettersArriveOnceAndInOrder` ran only under version 3 | Version 4 was tested only with targets that lack room. | It passes under both. |
| `TestAQueueExpectsNoResultThatHasComeDirectly` | It no longer looked at the commit's answer. | It requires `commit-ok`, and passes. |

### Weaker, and left so

| change | verdict |
|---|---|
| `TestABacklogGetsThroughARetryLoopThatWasSetUpAfterIt` allows 10.24 MB, not 3 MiB | Needed. Its letters take 9.29 MB in any order, so the old test could never pass. The old bound still holds where the disk cannot lend. |
| `TestOnlyThePublishersOfAQueueThatCannotMoveAreHeld` waits 10 s before it fills the disk | Sound, with the same assertions. Without the wait its three seeds pass, but the fourth never shows a blocked publisher, which the scene is about. |
| `TestReturnsThatAreEachAheadOfTheLastLeaveMemory` loads pages, and stows until nothing is left to stow | Needed for a merge. It also counts the messages now. With 256 priorities it [fails](bugs/nested-returns-stay-in-memory.md). |
| The simulator's ledger adopts a lone copy's unsynced entries | It takes that copy's word, but only for entries that it never judged. |
| `informed` leaves out a leader that a copy only remembers | It finds more cold starts. But the excuse now also needs every clock in reach to be wrong, so it keeps to what the guarantees say. A copy counts as out of reach during any loss or jitter. |
| Waits are judged by the fastest clock | Only on the new stock machines, and by 499 parts in a million. |
| `testCutOver` no longer requires that a new binding is copied during the run | The mover [no longer does that](migrate-copies-definitions-once.md). It must report the binding, which must route in the end. |
| `TestADiskWithNoRoomLeftGetsBackTheWasteInDenseSegments` was deleted | Its code was taken back. The stall that it was for is tested in the simulator, again with two rounds. |

### As strict, or stricter

| change | verdict |
|---|---|
| The tests of a commit whose source is deleted | Stricter: all 80 races must succeed, and store each result once. |
| The test that a wide commit is refused was deleted | Such a commit must now succeed, with every message. That it is not atomic is an open bug. |
| `TestAWideCommitIsAtomic`, `TestANewLeaderDoesNotBeginTheWaitForADeadHolderAgain`, `TestADeleteDoesNotHideThatAJobWentBack`, and the tests of a crossing ack, a second connection and large messages | Each old scene is a plain test, and what is left of its bug has a new one. |
| `TestAPublishOutlastsACloseThatDoesNotWaitForItsAnswer` | The same, on a real node. Its client must now call itself amqplib, since the fix is only for that library. |
| `TestADrainEndsThoughATargetFailsWhileBothVote` replaces a test of the controller | Stricter: real copies, three faults, and every message is counted. |
| `TestAnIslandConfirmsNothingForADurableNamesake`, `TestRestoredVotersThatWereDrainedKeepWhatTheyConfirmed`, and the two tests of `finalize` | The declare must succeed, no copy may stay, and a whole cluster is no longer enough. |
| The controller's fake node takes "that ID is on another node" as proof | It is one: a replica's ID is never given to a second node. |
| `TestOnlyAFailureThatTheClientCausedCountsAsADeliveryAttempt` | Each of five errors has one exact answer. A 530 now goes either way. |
| `TestEveryCommandIsFencedOrNamesItsObjectByID` | Three exemptions fewer. The new one is for a command that no client sends. |
| `TestATeamSeesOnlyItsOwnVHosts` gives its policymaker `configure` | A policy now needs it. The assertions are the same. |
| `TestWhichDefinitionsARestoreImports` marks its interrupted restore | The same answers, and one more row for another's import. |
| `TestAPausedRetryHoldsUpNoOtherQueue` expects exit code 3 | It also requires exactly one change, and 0 from the next run. |
| `migrate-exact`, and the judge's priority of 4 for a message of AMQP 1.0 that has none | The first requires the refusal before it consents. The second is that standard's default, and each message still has one lane. |
| The simulator's excuses for late letters, divergence and exits; the seeds of four scenes; `fall-back` | Narrower excuses, and more seeds. `TestGrowingDrains` no longer skips itself. |
| The tests of a stopped import | Their fix was taken back, and the old test is marked again. |
| `TestAnUnackedDeliveryTakesNoMoreThanItsAccountCounts` | It compares with what the code charges, which the manual states, and adds the session's map. |
| The promise check | It only gained rows and acts. |
| Planted bugs | One quotes its changed line, and one is new. No skip was newly accepted. |

The rest moved, lost the mark of a known bug, or gained an assertion.

## Two scenes of drains, after declares were fenced

Both failed from bd98e8ce on. An independent review found that neither course had reached its premise, and that both tests are as strict as before.

| test | why it failed | verdict |
|---|---|---|
| `TestTrafficThatIsConsumedUsesNoneOfADownNodesRoom` | A roomy disk is earmarked only by a planner that has not heard its size. The killed node had happened to lead the metadata. | As strict. Seeds 0 to 7 pass, and all fail without the cut in `reviewMissed`. |
| `TestACopyWithNoRoomIsNamedThoughItsQueueIsConsumed` | In seed 2 the target had its whole copy before its disk was filled. Another node was fetching, slowly, so no move was blocked. | As strict. Old and new both fail if stranded queues are not counted. |

**The second had already stopped guarding its own line.** The planner takes the move back first, so old and new both passed without the case for `NoRoom` in `checkStall`.
It now has a second scene, with a voter that was cut off, which fails without that case. Both scenes pass seeds 0 to 11.

**What changed the courses was placement, and not the time of a round trip.** The controller picks a new queue's nodes before it asks the fence. So a declare that is turned back is placed twice,
and the second choice counts the first, which never came to be. With the fence asked first as well, both old tests pass. That is not changed here. By reading, it only skews the choice of nodes until the placer is rebuilt.

`TestAVoterWithAnOutdatedConfigurationIsVouchedForByTheNewOne` now deletes its unused queue first, since the nodes that it scraps could hold a majority of that.
`TestAnOldDiskDoesNotFoundAQueueThatIsMovingBackToIt` had reached its case only through [the metadata's two voters](bugs/absent-successor-leaves-two-voters.md). It now changes the metadata's leader itself, and still fails without its fix.
Seed 19 of `TestCells` gave a first cell a new machine beside a cell that had never got through a start. A real node reads the machine from that cell's directory, and the simulator now does too.

## The changes after `7f600c36`

An independent review read every change to an existing test, checker or scene, and four older ones that nobody had checked.

### The older four

| change | verdict |
|---|---|
| `TestAVoterWithAnOutdatedConfigurationIsVouchedForByTheNewOne` | As strict. All four seeds fail without its fix. A queue that loses two of three disks is promised nothing. |
| `TestAnOldDiskDoesNotFoundAQueueThatIsMovingBackToIt` | As strict, but thin: only one seed of ten fails without its fix. |
| The simulator's `namedFor` | Sound. A real node takes its machine from the name of any further cell's directory (`node/celldirs.go`). No check has changed. |
| The runbooks' `scene.restart` waits for the node's API | Sound, by reading. A node that does not come back still fails the test. |

### Eased, and put back

| change | what it hid | now |
|---|---|---|
| `TestEveryPromiseHoldsUnderAnySettings` left messages from version 3 out of the length limit | They could have stayed for ever. | They must go once newer ones fill a limit on the count. It passes. |
| `TestClocksThatAreAllWrongAfterARebootEndNoTTLEarly` moved to version 4, and lost its mark | A queue whose last entry was of version 3 [still lost its message](bugs/wrong-clocks-end-a-ttl-early.md) after the finalize. | That is fixed, and has a test. |

### Weaker or reversed, and left so

| change | verdict |
|---|---|
| `TestQueueWithoutAMajority` keeps the metadata's leader alive | Sound. The manual gives 541 for the other case, which the test met only by chance. |
| `TestAReplyFromADeletedQueueLeavesItsJobsCommitAtomic` wants a full target to take the commit | It still requires all or nothing, once. The excess has its own bound and test. |
| The three tests of mishaps were deleted | Their rule is gone, and their jobs must now be kept. The rule had also acted under version 3, where those jobs are dropped again, as by v0.4.0, until the finalize. No scene has a result over the size limit any more. |
| A declare with other arguments now charges the job | That is what v0.4.0 does, and under version 4 the job is kept. |
| `TestAQueueThatGoesLateLeavesAnExchangeThatWasDeclaredSince` wants one request, not none | It is the recorded cost of a fix. |
| `TestDropHeadKeepsTheRetriesFromBeforeAnUpgradeUntilAllMustGo` | The old test asked for an order that is not stored. The new one requires exact counts, and the newest three. |
| `TestAPolicyThatRabbitMQSkipsDisplacesNoSafeguard` | It wants the route, and no longer the whole policy. An older queue still lacks a displaced `reject-publish`, as the manual says. |
| `TestAnAckLongAfterItsResultsRejectionLosesNoJob` wants the job in the quarantine | Nothing is lost, and what is left has two marked tests. |

### As strict, or stricter

| change | verdict |
|---|---|
| The tests of wide commits | The old scenes run under version 3. The sweep of a fence requires both outcomes. |
| The retry loops in a full vhost | Stricter: three times the limit everywhere. The marked test's name cannot be packed, so it still shows its bug. |
| `TestAFullQueueThatDropsItsHeadIsRestoredWhole` | The old answer was the loss. |
| The tests of short cuts and abandoned declares, `TestAQueueFailsIfOnlyTheSourceSparesIt`, and the simulator's excuse for cold starts | More seeds and scenes, and a narrower excuse. |
| The broker's rig lets an unwatched command go on. `SaveFences` is listed by its group, and `SetUnattended` as a command without a client | They follow the product. |

The rest moved, lost a mark, or followed a signature.

**The tests of a deleted queue's fences** fail if the fences are not saved, not read, left out of a snapshot, or saved after the seal is told. They passed without the guard in `Host.IsSealed`, and their rig stands in for the real feed.
Each of those two now has a test, which fails without it.

## The changes after `8cbd998c`

An independent review read every change to an existing test, checker or scene.

### Eased, and put back

| change | what it hid | now |
|---|---|---|
| `TestAnAckLongAfterItsResultsRejectionLosesNoJob` no longer wants a job kept if a result was saved after the rejection (`xr1`, and the third job of `1x2r3`) | A job with two results, of which one is rejected, [is lost again](bugs/ack-crosses-its-results-rejection.md), as in v0.4.0. The entry and the README said so, but no test did. | `TestAJobIsKeptIfOnlyOneOfItsTwoResultsIsSaved` is expected to fail. The test of a fallback has the same frames, so both cannot pass. |
| `TestWhatConsumersHeldTakesNoRoomUntilItIsDeliveredAgain` became `TestWhatConsumersHeldTakesNoRoomUntilItIsConsumed` | The old test finds five ready messages, and not two. That room is [the fix of a loss](bugs/requeue-drops-restored-messages.md), but this test no longer bounded the queue while its messages were held. | `TestARestoredQueueStaysBoundedWhileItsExcessIsHeld` requires exactly five, and two after the acks. It passes. |

### Reversed, or as strict

| change | verdict |
|---|---|
| `TestAQueueIsNotFilledUnderALimitThatALeftOutPolicyWouldLoosen` saves a queue that has its policies' settings | As strict. Three of its four scenes fail without their guard. The old queue looked like a recovered one, which a new guard refuses. |
| The marked tests of a held queue's backup, and of a lifted expiry, moved to `recovered_test.go` | Stricter. The first already allowed a partial backup, and now requires it. The second has three limits, and a repeat. |
| The marked test of a client's queue that keeps out a policy was deleted | Its bug is fixed, and its scene is part of the fix's test. |
| `TestAMessageIsNotPackedInVain` lost its long head | Long heads are now packed in part. A new test requires the same bound on what unpacking adds, for heads of up to twice that. |
| The two tests of a binding on `undefined` became one, and two rows of `rabbit`'s test use `null` | Stricter. The export must be refused with nothing imported, and each reading must route exactly. |
| `TestAnOldMessageGetsNoTTLByAMoveFromAnOlderSource` wants a refusal, and lost its mark | Sound. Both messages must still be at the source. |
| `TestRabbitMQIsNotExportedForEachBatch` gives `--allow-new-ttl` | Its bound is unchanged, and the refusal has its own test. |
| Two tests want a job that is moved back to be flagged | They still want exactly one copy. The old answer was [a bug](bugs/quarantined-job-comes-back-unflagged.md). |
| The three tests of a hash exchange and an unattended queue want its keys to move, and no longer a refusal | Reversed, since [the refusal lost messages](bugs/undecided-routes-lose-messages.md). Every job must still reach a live queue. A key's order is now required only through a cut of 9 s. |
| The marked test of a delayed message that version 3 takes back moved to `putback_test.go` | Stricter: it also requires the refusal where a queue de-duplicates. It now begins with the passive declare of a republish. |
| `TestAMessageStillExpiresIfItIsMovedAfterItsQueuesTTLWasLowered` lost its mark | Stricter. The message must first arrive. |
| The lab saves an infinite figure as `null` | It is read back as infinite, and not as zero. |

The rest added tests, moved helpers, or changed the durations by which tests are spread over jobs.
The check of P207 still allowed the hash exchange to nack 39 jobs of 40, and now allows none.

## The changes after `bf6c946e`

An independent review read every change to an existing test, checker or scene, up to `219b2daa`.

### Eased

| change | what it hid | now |
|---|---|---|
| `TestJobsThatALibraryGivesBackAsItLeavesAreKept` lost five of its eleven ways of leaving | Those [lose jobs again](bugs/a-librarys-close-drops-prefetched-jobs.md), since their fix was taken back. | They moved to a marked test, in which each failed. Since `3f2e964f` all five must pass again, under both limits. |
| `TestABadJobIsDroppedIfItsWorkerNacksItAndGoesOn` lost the workers that give back an earlier delivery, or declare, and then close at once | Their bad job now goes to the quarantine, and is not dropped. That loses nothing. | A worker that acks a later job has taken their place. No test requires the new outcome of those two. |
| `TestJobsThatAreConfirmedJustAfterAWorkersNodeFailsReachAnother` became `TestJobsThatAreConfirmedJustAfterAWorkersNodeFailsAreKept`, and `TestADeletedTargetDoesNotLoseTheResultOfADeletedJobBehindALiveOne` looks in the quarantine | These messages reach no live queue without an operator. | Both lost their marks, and count exactly. The loss that they were for has ended. |
| `TestNothingOvertakesARequeueThatWaits` was deleted with the wait | Nothing, but the order that it required is still promised. | It is back, unchanged, as `TestNothingOfItsChannelOvertakesARequeueUnderADeliveryLimit`, and passes. |
| The marked test `TestAClientsQueueCostsNoOtherQueueItsPolicy` was deleted | Its scene still restores no policy. | The restore [now fails and says so](bugs/empty-reply-queue-costs-a-restore-its-policies.md), which two tests require. That ends the false success, and does not bring the policy back. |

### As strict, or stricter

| change | verdict |
|---|---|
| The marked test of a requeue long before its cancel was deleted | Its scene is back, in a marked test with a second scene. Either failure satisfies that mark. |
| `TestARequeueInDoubtStillPausesForItsRetry` cancels first | As strict. Only that now puts a requeue in doubt, so without it the test would miss its case. |
| A library's rejects no longer pause between them | The pause only served the wait. |
| The act of P211 runs on three nodes again, with the default cells | Stricter. It is the form in which the promise broke. |
| The act of P207 allows no nack | Stricter. Its row says 10 s where it said 5, but the act has always waited 12. |
| The marked tests of a dry run, of a spare copy and of `republish` to an older broker moved, and lost their marks | Their bugs are fixed. The last has more cases. |
| `TestAHarmlessLimitThatIsSetDuringABackupDoesNotStopItsRestore` also gives the live queue its new limit, and `TestARestoreBringsBackNoLimitThatARecoveryHadLifted` gives its queue a recovered revision | As strict. Both now stage what a cluster does. The second's old scene, a queue that has not heard of the recovery, has a test of its own. |
| `TestBackUp` asks each node's status, and not its log, for the old disks | As strict. It still asks every node, within the same time, and now wants all three names. No test requires those words in a log. |
| The nodes of a test's RabbitMQ start one at a time | It changes only the other broker's start. Each has the same time, and the cluster must still form. |
| `TestAClientsQueueKeepsOutOnlyPoliciesThatCouldHarmIt` became `TestAClientsQueueKeepsOutAllOfAVHostsPoliciesOrNone` | Reversed, since [the partial restore lost jobs](bugs/restore-sets-limits-without-their-route.md). Harmless policies must still all come back. |
| The property test of a queue knows condemned messages | As strict. One counts as gone, so it needs a reason, and it must also be in a backup and among a snapshot's live entries. |
| The marked test of de-duplication that begins during a republish now asks only what a leader of v0.4.0 needs | Its part that is fixed has a test of its own, which follows the message to its queue. |
| The tests of a forgotten fence want its marker, and the result in the quarantine | Stricter. The job must still leave only one result in its queue. |
| The seeded comparison of restores requires the dry run's report to equal the restore's | Stricter. |

**P207's 12 s leave enough for a mark that takes 10.** The act was played six times at once on three cores, at a load average of about 290, with a probe in place of its wait.
Routing changed 10.07 to 10.18 s after the kill. So only a standstill of about 1.8 s can fail it by chance, and the wait is unchanged. CI does not play that act.

### Entries of version 4

The same review read every change to the product from `7f600c36` to `219b2daa`, and found none to what an entry does that is not behind version 4.
Three things are sent or stored without it: a mover's mark, a node's file `uptime`, and the mark in the trail of a republished delayed message. By reading, v0.4.0 ignores each.
Three real nodes then went from v0.4.0 to `106bd711` and back, one at a time, the last two by kills. Each mix ran requeues in doubt, displaced policies, an import with a declarer, dead letters under a vhost's limit and deletes of missing queues.
The copies' states were equal after each of seven rounds, the metadata's included. No fault or load ran beside them.

## The changes after `219b2daa`

An independent review read every change to an existing test, promise or act, up to `463b3c40`.

### Eased

| change | what it hid | now |
|---|---|---|
| P207 and its act, `TestAnUnattendedQueueIsChosenIfNoOtherIsBound` and `TestWhatAnAlternateWouldHaveGotIsKept` look in the quarantine for what the alternate exchange used to get. `TestAnAlternateGetsWhatOnlyAnUnattendedQueueMatches` became `TestASubscribersPauseDoesNotInvolveTheAlternate` | Those jobs need an operator. | Reversed, since [the spare copy lost messages](bugs/spare-copy-fails-its-publish.md). Every job is still counted, and a paused subscriber must still get all of its own. The limitations and the changelog name the cost. |
| P207 allows a nack at the end of the queue | Such nacks happen. The act has never published at that moment. | The old promise is back as a marked test, and [its bug is open](bugs/ending-queue-nacks-the-alternates-jobs.md). |
| The metadata's random commands lost the delete of a missing queue, when that became a `Forestall` | Nothing. | They have a `Forestall`, and pass. |

### As strict, or stricter

| change | verdict |
|---|---|
| `TestASpareCopyThatReturnsToItsQueueIsFlagged` and `TestASpareCopyDoesNotMultiplyRoundALoop` were deleted | Stricter. There is no spare copy, and `TestAnUnattendedQueueGetsEachMessageOnce` now wants one copy of a plain publish too. |
| `TestNoNodeBlamesItsOwnLinkWhenAllBecomeSlowAtOnce` moved, and lost its mark | Stricter. It has the same seed, load and delays, and looks every 50 ms for 5 s, where it looked once. What is still open has a marked test. |
| `TestAMandatoryMessageIsKeptUnderAVHostsLimit` and `TestAMessageKeepsItsLongerTTLInANamedQueue` lost their marks | The first now counts 30 messages, and the vhost's room. The second has only moved. |
| `TestRabbitMQ4QueueWithADeliveryLimitIsNotWornOut` gives its last move `--allow-conversion` | As strict. The move must still fail at the same message and lose none. Without the flag another refusal could come first. |
| The test of a release's data adds its outage to each node's saved uptime | As strict. Version 4 counts no other time, and the fixtures of v0.3.0 and v0.4.0 have no such file. |
| `TestAPolicyThatRabbitMQSkipsDisplacesNoSafeguard` wants one more safeguard in one scene | As strict. It still compares all settings. |
| The test of the fence lists `Forestall` among the commands that only add | As strict. That command changes no record. |
| `TestNoMessageIsMovedThatANewTTLWouldSendNowhere`, `TestALetterIsNotKeptByAQueueThatMayDropIt` and `TestABacklogIsWorkedOffThroughRetriesAtEveryLimit` have more scenes | Stricter. The old ones are unchanged. |
| The upgrade runbook's test runs `drover queues --troubled` | It is a new line of the runbook. Only its exit code is checked. |

The rest added tests, moved helpers, or followed a new field or a message's new words.

### Entries of version 4

The same review read every change to the product from `219b2daa` to `463b3c40`, and found none to what an entry does that is not behind version 4. It ran no mixed cluster.
Two things change under version 3 too. A letter that is moved to the quarantine is stored with its queue's name and without a TTL, in a form that v0.4.0 writes itself. And a mover's mark goes on more deliveries.
