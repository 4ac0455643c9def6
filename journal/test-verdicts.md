# A second reading of the tests that changed after `7f1db28`

Independent testers, who wrote none of these changes, read them at `8c08065`, or at the commit that a section names. [test-changes.md](test-changes.md) gives the authors' reasons.
A verdict is by reading unless it says "ran".

## Fences, connections and the promise check

| change | verdict |
|---|---|
| `if unused` restarts the node that it kills (297f2d0) | The old case was wrong: it required a delete that a firewall makes unsafe. With the new test of a node that stays dead, which pins the refusal and its end to within a second, it is stricter. Only the restart is new in the old case. |
| `returns.txt` shows `c2:awaited`; `deleteIfUnused` uses `errors.Is` | As strict. The queue must still be unsealed, and the new tests require the exact error. |
| `erased` excuses reported set-aside folders (4d5d082) | The old rule was wrong: N5 made that exception at 7f1db28. The new one is as strict outside it, and acts without `recover` get no excuse. It takes a folder's contents from `drover inspect`, so bodies of other queues inside an excused folder would pass unless that lists them. |
| Either of two `recover` commands may win (4d5d082) | The old check was wrong, since it required the first to win a race. As strict: every queue must be recovered in the same minute, and the exit code is now checked both ways. |
| Seeds 201 and 203 | They were mended before the commit, so only the result could be read. The new exemptions depend on the traits `spills` and `spilled`. Waiting for the source's letters can hide no loss. |
| Seed 207: a policy with a TTL is no longer deleted (f97ff81) | Sound. The operator had removed the dead-letter exchange, and a TTL may drop. Only that combination has gone: TTLs still come and go beside an exchange, and `repealed` is still deleted. The documents say so only since that commit. The comparison with RabbitMQ was not repeated. |
| `deep-combined` uses an argument and a length limit (f97ff81) | Stricter for backlogs, which a policy's TTL never killed. That act no longer has a TTL of 0, nor a TTL on five copies. |
| The two tests of shared connections are gone (2688242) | Sound, as the mechanism is gone. `TestIdleLinksCloseWithoutLoss` is one-way only, so nothing tests both directions going idle together; they now share nothing. |
| `TestEachDirectionHasAConnectionOfItsOwn`; `TestAReaderThatIsBehind…` runs once | As strict: the same traffic and checks. The second also lost its warm-up, which only served the sharing. |
| `TestToDropOneDirectionLeavesTheOther`, `TestAGatewayThatHearsButCannotAnswer…` | New. No test came with them for a gateway that speaks but cannot hear, which this commit made possible, and which stalls queues. |

## Moves and storage

| change | old test wrong, or had to follow the fix? | as strict? |
|---|---|---|
| Audits of commits and bodies, `lossesBorne` and `margin` count each side | had to follow | Yes. I worked out the swap with 3 and with 5 copies: the same answers. |
| New copies of a regrouping are checked when they become reserves | had to follow | Yes. Each learner is checked once, when it gets its vote. Swaps and promotions are checked as before. |
| `TestEveryState` takes `changes > fewest`; three cases of `TestMoves` | had to follow | Yes for safety, and it has a new check that incoming reserves are ready. Slightly looser on economy: a regrouping could waste the steps that it saves. `TestMoves` pins the exact steps of three. |
| `CalledUp` is gone from two tests | had to follow | Yes, stricter: every regrouping is visited, and a reserve that leads must go on in more states. |
| `rejoin`'s `TestEveryState`: `isMostOf`, `isOfFive` | had to follow | Yes. Any three of the five are a majority of one side, which promise 1 excludes. All pairs are still tested. The looser `isMoving` in the same file is from c6abdcf, and is not covered by this verdict. |
| 7f28aa8: the complaint for "promote before catch-up, in the rule" | had to follow | Yes. Ran: `reconcile` catches it, at a promotion. |
| a75f082: a body on the side before will do during a regrouping | wrong: it failed on a body that was committed before the step | As strict as at `7f1db28`, where a swap had this allowance. But it is wider than its reason: it also passes bodies that are confirmed *during* the step, and the audit of commits accepts the previous configuration too. So neither audit would catch a commit by the side before alone while the step lasts. The model does (ran: "one reserve without the other"). |
| 81d1b2f: the walk "regroup from one" spares A's disk | wrong: a sole voter's old disk is a failed majority | The walk is new, so nothing older is weakened. It is wider than its reason: A is also spared once it is one of three or five. It is recorded in bug-steps-between-sizes.md, and **not in test-changes.md**. |
| 8c08065: two planted bugs about filling name a test of `fill` | wrong, by its author's account: the named test missed them (not rerun) | Ran: both are caught. No whole-cluster test is now required to catch them. |
| 8c08065: two planted bugs about rejoining | wrong: they used names that are gone | The same faults. Ran: "a silent member counts as an empty disk" is caught. "the timer" was only read. The two about a kept tail are said to be still uncaught, so `make planted` would fail. |
| The planted bug "one reserve without the other" | had to follow | Yes. Ran: caught. |
| The operator deletes set-aside files where `shared_racks` asks for room | had to follow | Yes, no check changed. But `c.crowded` is never cleared, so it goes on deleting there after the warning has ended. That is a little more than "what status prints". |
| The audit of bodies passes over `replaced` | had to follow | Yes. Counting them would have weakened it. |
| The simulator's nodes wait 30 s for unreadable blocks | had to follow | Yes. |
| Salvage in `core`'s tests sets aside first | had to follow | Yes, with one more way to fail. |
| `TestAQueueIsConsumedThough…OldEntries` has an operator | it asked for more than is safe | The same faults, limit and assertion, but it now shows "after a waiver" and not "unaided". Ran: it passes, and fails on 3 of 3 seeds with `withholds` switched off, so it is the fix that passes it. |
| `TestADivergedCopyIsSetAsideOnADiskWithNoRoom` | wrong: it required a loss | Yes, stricter: listed, kept, and then erased in both ways. |
| The operator's deletion includes `set-aside-in-place-…` | had to follow | Yes. It does what the command does. |
| **Not in either section:** 4781878 marks every disk `rotten` in `TestAFewBlocksThatFailOnEveryDiskForAFewSecondsCostNothing` | plausible: the audit reads clones that have the bad sectors | **Weaker:** `onMost` counts a rotten disk as having every body, so that audit is off for the rest of this test. Its other checks remain. The test is new since `7f1db28`. It should be recorded. |

## Identity and recovery

| change | old test | new one as strict? |
|---|---|---|
| **Founder:** `TestInitFoundsNothingOnTheReplacement...` | Had to follow the fix: its staging is now refused. | Yes. Same assertion; it changes the line only if growth is refused, so the old code still meets the old case. |
| `TestInitAtSeveralNodesAtOnceFoundsOneCluster` | Had to follow. | Yes. Founders are counted before the restart. |
| The rig of `core` names `n0` and `n1` | Had to follow. | Yes. No check changed. |
| Scenes with anchors (simulator, black box) | Had to follow. | Yes. With the anchor's marks switched off, both of the simulator's anchor tests still fail. The black box was only read. |
| `foundAlone` restarts the founder | Had to follow. | Yes. The disk is copied first. |
| Not listed: `TestAClusterDoesNotGrowUntilItsFounderCouldKnowToWait` | Had to follow: `AnchorMayVanish` is gone. | Yes. Same checks. |
| **Receipts:** `TestAQueueResumesAfterABlackoutBesideANodeThatWasLongDead` | Was a known failure. | Yes. Same body, and it must now pass. It no longer speaks for machines without a lasting anchor, whose wait is documented. |
| The rig and the simulator give each machine an anchor | Had to follow. | For safety, yes: it keeps no marks. For waits it is a little easier, since receipts end some, and machines without an anchor are no longer the default case. |
| Every other seed of `Blackout` has one more fault | Not wrong. | Yes. Only an addition. |
| **Marks:** "a kill after a rewind" | Wrong: it required the unsafe verdict. | Stricter. |
| `TestARunThatIsShownItsFuture...`, four cases | One case required the needless wait. | Yes. The other is kept, two new ones require `Old`, and the metadata's copy must be `Old` in all four. |
| `TestALateMarkDoesNotFailASoundCopy` | Was a known failure. | Stricter. Same body; it passes. |
| **Testaments:** the model's walks | Not wrong. | Yes. Budgets and invariants are kept, and one step is added. |
| `TestEveryState` allows more fences | Wrong: it forbade fences that the model's new scenes need. | Yes for safety; c6abdcf changes only the check of needless fences. (`isMostOf` and `isOfFive`, in the same diff, are from 9ab4d0f, and were not judged.) |
| Not listed: c6abdcf reshapes the scene `move/caretaker and testament`, and makes it large | Not wrong. | By reading, yes: a small scene with a prologue takes over its planted bug. It should be recorded. |

## What was done about the caveats

- The test that marked its disks `rotten` now takes that back when the errors pass, so the audit of bodies runs on the rest of it. It passes.
- The allowances of a75f082 and 81d1b2f are still wider than their reasons. Neither weakens a check that existed at `7f1db28`.

## Imports, and the end of sidings

Read at `928eb7d`.

| change | wrong, or had to follow? | as strict? |
|---|---|---|
| 9045c9a: `state_test.go` names the field of `Readmit` | Had to follow. | Yes: the value is the same. |
| 764bc67: `line_`, `loss_`, `order_`, `queue_` and `script_test.go` | Had to follow. | Yes: they are byte for byte as before `fac1343`. |
| 764bc67: the rig in `queuehost/letters_test.go` | Had to follow. | Yes: against the one before `fac1343` it only has two switches, which are off by default. |
| 764bc67: both `siding_test.go` and `TestASidingOutlastsMovesAndCrashesOfItsQueue` are deleted | Had to follow: what they tested is gone. | Not for "a stalled target holds up no other", which is an open bug again. Five new tests cover loss and order when a target is replaced. |
| 764bc67: `TestATargetThatIsDownHoldsUpNoOtherTargetOfADelayedExchange` is marked as a known bug | The test was right; the system has gone back. | Its steps and limits are the same, and it fails on any other symptom. But it now passes over a real failure, which the README and the journal list. |

## Timeouts, slow consumers and policies

Read at `d512050`.

| change | verdict |
|---|---|
| `TestScripts` and `randomHistory` end each entry with a `TimeOut` for every session; `deadline` includes `SettleDeadline` (cc98e4c) | They had to follow, since time alone no longer ends a delivery. As strict: no script, output or seed changed, and the op comes where the old check ran. They never make a `Postpone`, a partial `TimeOut`, or a delivery that stays overdue, so the snapshot comparison does not cover those. |
| `TestConsumersCrowdOthersNearTheLimitWhateverTheirPrefetch` (997aeaf) | The old test was wrong: it required the exemption that starved others. As strict: the same steps, with exact answers below and near the limit. |
| `timeout_test.go` passes `queue.Since{}` for 0 (727cebe) | It had to follow the type. As strict. |
| `TestAQueueFollowsThePoliciesOfMetadataFromABackup` expects `incomplete` (0820cb4) | The old test was wrong to require success from a queue that was down. The new one is stricter: it pins the error's kind, the queue's name and 6 s. Its faults and its check of the messages are the same. |

## Recovery

Read at `57976e6`.

| change | old test | new one as strict? |
|---|---|---|
| da7dbae: the helper `newAnchor` keeps receipts | Had to follow. | Yes. No assertion changed, and a new test covers the default directory. |
| 429c610: two helpers of `queuehost`'s tests pass `queue.Since{}` | Had to follow the type. | Yes. The value is still zero. |
| 928eb7d: the rig of `broker` gives each entry its time | Had to follow. | Yes. No assertion changed, and the controller does the same. |
| 8249f5a: `TestTLS` also republishes | Not wrong. | Stricter. Only an addition. |
| a1045c7: `TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding` checks status only if the copy awaits repair | Wrong: it required a warning in a seed where the queue rightly goes on. | Today, yes: with the fix taken out, two of its three seeds fail. But nothing requires any seed to reach that check, so it could come to check no status at all. It should count them, as the next one does. |
| aca766e: `TestACopyThatKeepsAskingInMidStepLetsARecoveryThrough` needs its case in 6 of 12 seeds | Wrong: it required of every seed a race that some miss. | Yes for the fix: with it taken out, all 12 seeds fail. A seed that keeps a leader now returns without checking its messages, which it could still do. |

The test of a1045c7 now fails unless some seed reaches its check of the status.

## Policies and temporary queues

Read at `57976e6`.

| change | verdict |
|---|---|
| `TestAQueueFollowsThePoliciesOfMetadataFromABackup` requires the answer that names the queue (0820cb4) | It had to follow: it required success for a policy that no copy could have applied, which was the bug. As strict: the policy, the faults and the check of the messages are the same, and the answer must now be `Incomplete`, name `q`, and come within 6 s. |
| The helper `declarer` keeps its connection (d34d964) | It had to follow, for a new test. As strict: no step or assertion has changed. |

## Replays, transactions and one scene

Read at `3dd5a69`.

| change | was the old wrong? | is the new as strict? |
|---|---|---|
| 6fa10c5, replays with a waiver | It had to follow the rule that no waiver applies to a node that is heard, and had become empty. Ran: with the old files, both planted bugs about a kept tail go uncaught. | Stricter. No check has changed. Ran: the replays pass, and both bugs are caught. Other planted bugs were not run. |
| b4184dd, audit of bodies | Too lenient: it excused the disks for the rest of the test. | Stricter: one excuse ends, and nothing else changes. Ran: it passes. |
| 45522eb, added cases | Not wrong; no old case has changed. | Stricter. Ran: all five fail on the code before the commit, and pass after it. None covers `basic.get` in a transaction through a fence. |
| `advice-while-waiting`, 0.3 s and 6.7 s for 5 s and 2 s | It had to follow. Ran: the original gives "ERROR: nothing waits", since a death 5 s later no longer makes a queue wait. | Yes. The checks, the load and the 7 s without power are the same, and it still fails if nothing waits. Ran: 108 queues wait, and it passes. The old timing is left to `TestADeathWhileAnotherNodeIsWithoutPower`. |

## The order of an import

Read at `858eb14`.

| change | was the old wrong? | is the new as strict? |
|---|---|---|
| c19703b: `TestAnImportSetsThePoliciesOfExchangesFirstAndThoseOfOperatorsLast` is replaced by `TestAnImportSetsNoLimitUntilTheSafeguardsOfItsRouteAreInForce` | Wrong in part: it fixed an order within one batch, which has no effect, and had the policies of exchanges jump their rank. | Stricter: it has both cases, one at a time, and asks for the safeguard a whole batch before the limit. It passes. Neither test asks that a queue keep its TTL meanwhile. |
| 7094970: the proxy `leaderless` can break more than once | Not wrong; it was extended for a new test. | Yes, by reading: with `again` at zero it acts as before, and no check has changed. |
| 7537879: `admintest` has a fault `Lagging` | Not wrong; it was extended for a new test. | Yes, by reading: it is off in all old tests. |

## Full vhosts

Read at `858eb14`.

| existing test | old one | is the new one as strict? |
|---|---|---|
| `TestRetriesThatFanOutGetThroughAVHostThatTheyFill` (`0b986c2`) | Had to follow: it was expected to fail, and its case is fixed | Stricter. Only the mark of a known bug went, and it passes. What is left has a new test that is expected to fail. |
| The helper `fakeBroker.NotifyBlocked` of the gateway's tests (`858eb14`) | Had to follow: it threw away the callback that a new test needs | Yes. It only keeps the callback, and no older test calls it. |

## The last mends

Read at `6a83c7e`. Each was also run with its fix taken out.

| existing test | old one | is the new one as strict? |
|---|---|---|
| `TestRetriesThatFanOutGetThroughAVHostThatTheyFill` (`0b986c2`) | Had to follow: it was expected to fail, and its case is fixed | Stricter. Only the mark of a known bug went. It passes, and without the fix 0 of 8,000 copies come. |
| `TestAPolicyCommandDoesNotWaitForTheTemporaryQueueOfADeadNode` (`b68e926`) | Wrong: it required success 5 s after connections were refused, which a firewall does for a live node too | Yes. It requires a refusal at 5 s, and keeps its check of the messages. It no longer requires success before 25 s, as the documents now say. Without the fix all 12 seeds fail. |
| `TestAClientIsToldOfAFullVHostThatHoldsWhatItHasSent` (`b68e926`) | Too weak: its idle client had nothing under way | Stricter. Nothing was taken out, and both cases fail without the fix. |
| `TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten` (`b68e926`) | Right, but lacked a case | Stricter. The two old cases are unchanged, and the third fails without the fix. |

## Second histories, stops and forgotten routes

Read at `c61ed04`.

- **`TestASecondHistoryEndsThoughItsVotersAreDisprovedOneByOne`:** As strict, and wider. Calling `SetAside` is what a real node does. It no longer gives the member a last minute with all the nodes, which could only help to end the history. With the leader's refusal taken out it fails in all 36 cases, and with the old check (no restored node leads) added it still passes.
- **`TestAStopHoldsUpNoPublisherWhenATemporaryQueueCannotMove`:** Stricter. Only the mark of a known bug has gone, and it passes. It stages paused moves only, and not a queue for which no node has room, which is still broken.
- **`TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten`:** Stricter for the second queue, but **a minute looser** for the first: its messages had to be there 12 minutes after the declaration, and now after 13. To be as strict, make the last wait `meta.RebindWait - time.Minute`. It passes with that.
- **The courier of `queuehost`'s tests, with `Keeps`:** As strict. It answers no to both, so the forwarder decides as it did.
- **The large message of `TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding` and `TestAQueueIsConsumedThoughItsOnlyOtherVoterHasNoRoomForOldEntries`:** As strict. With the old sizes the first fails only at its staging ("no entry is withheld", seed 0), and the second passes, so no failure of the system is hidden. The same random numbers are drawn, no check has changed, and every seed now has the message that the scenes describe.
- **Not listed in test-changes.md:** `ba8fe04` changed two tests that were new in this round. `TestADisprovedNodeJoinsTheTrueHistory` gained three reboots, which is stricter. `TestARecoveryGivesNoCountThatLeavesOutEntries` asks for an absent count where it asked for null, as the API now says; it no longer checks that a known count is 0.

## Acks, closes and removals

Read at `f2c8017`.

- `TestEvictionFollowsOutstandingConfirms`: as strict as before, and stricter in one point. It still requires that an ack be applied during an eviction and that the late publish reach no queue, and now also that the ack behind that publish is not applied. What it no longer requires was the bug. It passed 20 runs of 20, and failed 20 of 20 with the fix taken out.
- That is the only entry marked "not yet checked" that belongs to these fixes. 08640df also changed `TestARecoveryFromACopyThatWasFillingSaysSoAndCanBeSalvaged`, which has no entry: a fixed wait of 3 s became a wait for the warning, with a new check of the bytes left. By reading, it is stricter, since its later checks are unchanged.

## Full disks and large letters

Read at `c76f406`.

- `TestAVHostThatFillsTheDisksDoesNotStopAnother` is no longer expected to fail (2fd16f6): **stricter.** Only the line that expected the failure is gone, and it passes.
- The simulated disks of `queuehost`'s tests have two more methods (2fd16f6): **as strict.** With one vhost, `refusal` asks the disks just what it did before, and no assertion has changed.
- The courier of `queuehost`'s tests says how much of a letter is body (c61ed04): **as strict.** The older tests of letters send only the 8 bytes of the number, so both new values are 0 for them. No assertion has changed.
- The large message of `TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding` and `TestAQueueIsConsumedThoughItsOnlyOtherVoterHasNoRoomForOldEntries` has at least 1 MiB (6701020): **as strict.** Spare files there have at most 512 KiB, so every seed now has the message that the tests describe. The same random number is still drawn, other publishers have a minimum of 0, and seeds, limits and checks are unchanged. Both pass.
- `TestACopyThatJustFitsRaisesNoAlarmWhileItIsFilled` runs 30 seeds (c76f406): **stricter.** Its body is unchanged, and seed 1 is among them. All pass, and 15 fail with the former `room.go`.

## Imports

Read at `fdb59b4`.

These were judged by reading their diffs. The packages `rabbit` and `migrate` pass.

- `TestAPolicyThatRedirectsLettersIsNotSetBeforeTheirNewRoute`, `momentsOf`, and `TestANewRetryQueueHasItsTTLThoughItSharesItsPolicyWithAQueueThatHasNone`: as strict. The file that was refused is now held to both checks for which the refusal stood. To apply withdrawals makes the helper truer, and the third test has lost only its mark of a known bug.
- `TestAnImportMakesTheRouteOfDeadLettersBeforeWhatNeedsIt`: as strict. Each order is still compared whole and has the same items, and each route still comes before the policy or the queue that needs it.
- `TestAnImportWithdrawsItsInterimPoliciesAndAnExportOmitsThem` and `play`: the test is stricter, with every old step and two new ones. `play` passes over only policies with the key `federation-upstream`, which no older test that calls it uses, and any other refusal still fails.

## Tests on real time

Read at `f25eda3`.

- `broadcast-many` and `broadcast-large` (read, not run): the old act was wrong, since the guarantees call for the flag that it forbade. The new one is as strict for every other flag, but takes the node's word that a client was slow. `TestAClientIsNotSlowForTheNodesOwnDelay` makes up for that: it failed with the wait for the window taken out, and with both waits taken out. Accepted. One gap is left: with the condition that memory is short taken out of `awaitWindow`, every test of the gateway passes, and the act would now excuse those flags. `TestAClientThatIsOnlySlowSeesNoFlag` should stall for more than a second.
- The two tests in `window_linux_test.go`: stricter. They passed 3 runs of 3, and one failed when the count was made wrong. The split of `stall` keeps every step.
- `costly-to-match` (read, not run): the old act was wrong to refuse a 503 that the limits call for. The new one takes only that answer, only after 15 s, and still requires the policy's effect. It is less strict in the one point that the entry admits, since only the act's ten minutes now bound the matching. The history confirms that the act is older than that answer. Accepted.
- `TestUpgradeFromThePreviousRelease` (read, not run): as strict. The old one was wrong, since it failed at the first refused connection to a node that nothing had waited for. No comparison has changed.
- `TestANonDurableQueueIsDeclaredAnewOnceItsNodeIsDown`: as strict, and it passed. The old one was wrong, since its own declare may delete the queue while the node is down.
- `TestAPodIsReplacedBesideADeadNode` (read, not run): the old one was wrong to count the start of a process against that second. The probe and the second until ready are unchanged. The new wait has the lab's bound of five minutes, where its first version had the test's 75 s. Accepted, but 75 s would be better.
- `TestLargeMessagesBesideSmallOnes` (read, not run): as strict. It only adds a report of what already failed the test.
- `TestFeaturesOutliveTheirLeader/stopped`: stricter, since the message must now survive. The old one was wrong, since compatibility.md says that an orderly stop moves such a queue. The old one failed and the new one passed, once each. The cases of a drain and a kill check what they did.

## The second mends

Read at `f25eda3`.

Each of the first three passes, and fails with the code of the three commits taken out.

- **`TestACloseThatDropsPublishesSaysSo`:** As strict. It still requires the close with 320, and now the end of the stream with no method before it, where it required a close-ok. That close-ok was the bug.
- **`TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast`:** Stricter. The publish must still be confirmed, with the same seeds and staging, and now no sooner than after 20 s.
- **`TestALetterIsMovedBackThroughEachQueueThatItDiedIn`** (formerly `TestALetterThatDiedTwiceIsMovedBackTwice`): Stricter. Its first two moves ask what the old test's two did, a third is added, and the last check is unchanged. It stages no loop, and so misses the regression above.
- **`TestARecoveryFromACopyThatWasFillingSaysSoAndCanBeSalvaged`:** The entry is true to the change, and by reading the test is stricter: it gains two requirements and loses no check. It passes.

## Stops, and two rules of the promise check

Read at `1555c58`.

- **`TestAStoppingNodeKnowsWhetherItsTemporaryQueuesAreGettingAway`:** Stricter. Its workload, times and 12 seeds are the same. The wait must hold all through the first 15 s, and the queue must get away even if its target dies. With the allowance for progress taken out, it fails in all 24 cases. The old test was not wrong, but asked for a count that is gone.
- **`TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten`:** As strict as at `58260c3` for the first queue, which is again checked ten minutes after its last binding, and stricter by the second queue. This was read, and the test passes.
- **`TestARecoveryGivesNoCountThatLeavesOutEntries`:** As strict as at first. It fails with a wrong known count planted, and with a count given although entries are unapplied.
- **`TestADisprovedNodeJoinsTheTrueHistory`, and the helper for reboots:** The row is accurate. Three reboots were added, no check has changed, and the helper does what the loop did. The test passes. It no longer stages a voter that has not rebooted.
- **The rule `count`:** The old rule was wrong, and the new one is as strict wherever the answer is known. In all three alarms of the saved records the counting session had subscribed seconds before, with a prefetch of 200, and then got at least the messages that were missed (29, 53 and 3). The allowance applied to 4 of 11,659 answers in five records. It lowers only the lower bound, and also that of `last-count`, which the row does not say. Of 20 planted wrong counts, old and new caught the same 19, and the new rule caught too high a count in a session with the allowance. It allows the whole prefetch even if only three messages then come; the lesser of the two would be tighter. The two alarms of `last-count` at `c61ed04` still show, so the change has not hidden them.
- **The rule `single-active`:** The old rule was wrong, and the new one is as strict. In the two alarms that were traced, one channel had the messages in the right order by their tags, and the capture had missed the earlier ones. All six alarms of two records are gone. The new time is still no earlier than the true arrival, so it cannot hide a true overtaking. Old and new both caught all 80 planted swaps, on one socket and across two, with neither, either or both deliveries missed by the capture. A missed delivery that is the last on its socket can still raise a false alarm.

## The last fixes

Read at `ae7e48a`.

- `TestAVHostWhoseLettersFanOutOnFullDisksDoesNotStopAnother`: its workload and checks are unchanged, but it is now expected to fail, so it no longer guards that promise. That is a bug opened again and not a wrong test, and the README's known issues say so. The mark accepts only one symptom, and fails if the test passes.
- `TestAVHostGoesOnWhileTheOnlyRoomLeftIsInSpareFiles`: as strict as before for what it guards. Its limits are the same, the added messages must be consumed too, and the staging is bounded. It passes, and fails when surplus spare files are not counted as room (tried). Its workload did change: a full disk without a surplus file is now left out on purpose.
- `TestReturnedMessagesComeOutOldestFirst`: as strict as before. Only the path to the field has changed, and it passes.
- `TestAQueueDoesNotExpireWhileItIsDown`: stricter, with 20 seeds for 3 and nothing else changed. It passes, and seeds 1 and 18 fail without the window of 10 s (tried). Its case "frozen" covers only a pause that outlasts the expiry, and a shorter one shows a bug on real nodes.
- `TestAClientThatIsOnlySlowSeesNoFlag`: stricter. It passes, and fails when the condition that the client crowds others is taken out (tried).

## An identity in each segment, and pauses

Read at `86b0d54`.

- `TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding`: as strict as before. Its first three seeds keep their numbers and segment sizes, all 18 must pass the unchanged checks, and it still fails if no seed reaches its case. It passes, and seeds 4 and 9 fail when a copy that lacks only room is counted as a wreck again (tried). The helper's other callers play the same three seeds as before. With only 2 of 18 seeds reaching the case, another unrelated change may make it miss again; it would then fail, and not pass in silence.
- `TestAQueueDoesNotExpireWhileItIsDown`: stricter. It has two more cases, and its other cases, seeds and limits are unchanged. It passes, and the case "all frozen for most of its time" fails without the fix (tried). The case with a frozen majority passes without the fix too, so it does not guard it. No case has pauses that overlap.

## The renewals of migrate, and move-back

Read at `2855ccb`.

- `TestRenewalsDoNotCrowdTheSourcesLogin`: The change is sound. The old test required the shared connection that let queues expire, so it was wrong. The new one requires the refusal for the same 24 vhosts, on both sides of the boundary and for both limits, and fails without the fix. It is as strict, but it does not cover the second check, or how many channels the renewals really open.
- `TestALetterThatDiesAfterTwoMovesBackStillGoesHome`: It only lost its mark as a known bug, and fails without the fix.

## Backups, and the import's check of x-match

Read at `4edd2b7`.

- `TestEveryMessageIsSalvagedInOrder`: The change is sound. The old comparison could not compile with the two new fields. Every earlier field is checked as before, and another test covers the new ones.
- `TestBackUp`: The change is sound and stricter. The old test ran a line that destroyed the last good file when it failed. The new one restores from the file after a failed export. The changed scene passed in one run. It still restores from a fixed node, so it does not exercise the choice of a copy.
- `TestASlipThatWouldDropMessagesIsRefused`: It only gained a step, but that step passes without the metadata's check, since the import's older check catches a binding on `amq.headers`. With a headers exchange of the test's own in its place, it fails without the check and passes with it.

## Deletes that wait for letters, and imports side by side

Read at `a69d725`.

- `TestOnlyAPlainDeleteDropsLettersThatAreStuck`: The change is sound. The old test required letters to be dropped for a silent target, which is the bug. The new one is stricter, since it checks the count and the time, and it fails if refused letters are never dropped. The refusal of `if-empty` for a silent target has moved to the new test.
- `TestAnAbandonedExclusiveQueueCanBeDeleted`: The change is sound for the same reason. It still requires the queue to go, and fails if refused letters are never dropped.
- `smallCatalog.do`: It keeps its bound, and the time that it passes is zero unless a test sets it. No test is weaker by that.
- `TestAMarkerKeepsNoOtherFileOut`: The old test was not wrong, and the new one is weaker, as its entry says. The behaviour was changed on purpose. It still shows that a marker alone keeps no file out, and another test holds the wait to between 29 and 31 s.

## Attempts, acks and auto-delete queues

Read at `912a208`.

- `TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast` was not wrong, and its body and limits are unchanged. It is rightly expected to fail: the stall shows on real processes, the README lists it as open, and the test reports it if the undone fix is put back.
- `TestWriteFreshSendsNoByteFromBeforeItsLastRefresh` only follows a new signature. It is as strict as before, and passes.
## The mover's limits, statistics and late queues

Read at `4c7ff79`.

- `TestRenewalsDoNotCrowdTheSourcesLogin`, both entries: The change is sound. The old test counted the connections of a fix that was undone. The present one requires the refusal at its exact boundary, is no longer expected to fail, and fails without the check. Only its present text was read.

## The mends of deletes, imports and acks

Read at `5080a22`.

- `TestAHangUpGivesBackAllButTheAcksThatWait`: The change is sound. The old test required a new consumer to be served before the ack was decided, which is how messages were reordered. The new one checks the same deliveries and that the rest is ready after 0.5 s. It is weaker in the time by which they must be delivered, as its entry says.
- `stalledReader`: Its two new methods change no check.


## Recovery beside a retired node

Read at `7114999`.

None of the changes that are marked as not yet checked belongs to these fixes. `9545bae` deletes `TestAQueueThatIsTakenBackFromAnOldCopyIsRecoveredFromItsBest`, which the commit before had added. The same commit's journal entry names a test of the controller for that part, and that test fails without the fix.

## The ends of connections, the mover's limit on bytes, and recovery

Read at `ac0a204`.

- `TestRepeatsDoNotPushMessagesOutOfAQueueAtItsLimit`: The old test was not wrong, and the new one is weaker, as its entry says. It no longer shows that a limit on bytes is guarded while somebody takes from the queue. It still checks the refusal, the same deliveries in the same order, and the limit on length beside a consumer. What was given up is listed as an open bug, whose test fails as expected, so the change hides nothing.
- `TestAQueueThatIsTakenBackFromAnOldCopyIsRecoveredFromItsBest`: It is restored exactly as it was, and passes. No other test in its file has lost or changed a line.
