# An independent check of the tests that changed for v0.6.0

It read the changes since 69354b1e, up to 4d65a105, and compared them with the lists in this folder. The check wrote none of the product's code.
No fault test that remains lost a seed or got more time. Four had become weaker without need, and are strict again. They pass, so they hid no bug.

## Weaker, and mended

| test | what was wrong | now |
|---|---|---|
| `TestACopyThatAWaiverGaveUpDoesNotEndTheLivingQueue`, `TestTheSealOfAFrozenCopyThatWasGivenUpDropsNoPublish` | The list says that only the last step erases. The helper was shared, so the given-up copy was erased too, which no client's delete does. | That copy gets a client's delete again. A second scene holds a job, so that the copy is closed and not sealed. If it was frozen, that scene allows a nack, and never a confirm of a message that is then missing. |
| `TestAStopHoldsUpNoPublisherWhenATemporaryQueueCannotMove` | It only lost its older version. Its queue then had three copies, so nothing had to move. No list said so. | The queue has one copy again. |
| `TestAQueueWhoseLettersFindNoRoomCanBeDeleted` | It passed whether the first delete kept the letters or dropped them. | The first must leave a closed queue. The disks and the 15 s for both deletes are as before. |

Two smaller edits went with those. Three scenes of old disks and given-up targets in `sim` used to deliver their message, and had come to count it only. They now read its body, though still through no consumer.
The chaos test of `queuehost` compared its counters with themselves, and now requires one ack for each message.

## The other fault tests

| test | verdict |
|---|---|
| `TestConsumersOfEveryKindOutlastPausesAndOneWayCuts` | **Weaker about service, and stricter about truth.** A commit may be refused, where the old test required an answer that was false. The seeds and faults are the same. Any fence since the consumer subscribed excuses a refusal, and a repeat after `tx.commit-ok` is looked for only at the client that committed. |
| `TestLifetimes` | **Its workload was eased,** since it no longer declares a name whose last queue still has letters. Its checks are the same. `TestEndings` has that scene and finds losses, but judges neither order nor flags. No promise orders the letters of two queues. |
| `TestACopyThatWasGivenUpDoesNotDeleteTheRecoveredQueue` | As strict. Only its clean-up changed. |
| the storm `Limits` | Sound. Its purges were lengthened after a failure, which gives letters more room. They may rightly wait in a full vhost, and the bound is checked every 50 ms throughout. It counts one target's letters, so it would not notice a repeat. The earlier form was never committed, and was not read. |
| the scenes with one copy in `core`, `controller` and `sim` | As strict in their faults and times. Their exclusive queue is made without a client, so they no longer pass through a declare. |
| `TestTheFirstDeadLetterOfANewTransientQueueWaitsForNoSync` | It gained a first publish that no list mentions, and fails without that. It is fair, since the old queue was declared through the node that now needs that publish to know it. |
| `TestADeclareDeletesNoQueueOfANodeThatIsMerelySilent` | **It now shows little,** since its queue has three copies. A queue with one copy that anybody may declare no longer exists. |
| the storms' audits of bodies and backups | Wider only by closed queues. A backup's message may be in any closed queue's stand-in, and not only in its own queue's. |
| the lists of faults in `sim` | Five more faults make each older one rarer, and the seeds that once failed take other courses. `Upgrade` also lost the workload of non-durable queues that get their copies. |
| the tests of slow disks and slow networks | Stricter about time and about whom status names. A brief handover is now allowed, as listed. |

## Coverage that has gone, for code that has not

- A cluster that starts on the disks of v0.4.0 still raises its queues. No test now checks a TTL across that raise under wrong clocks, or that the raise waits for a node in maintenance.
- Nearly all tests of `broker`, `core` and `queuehost` run only under version 5. Version 4 has the files named for it, the upgrade storms and `make upgrade-test`.
- `TestTheWaitForLeasesNeitherStarvesAConsumerNorTimesItOut` went with the leader's timeouts. Its first half, that steady revocations starve no consumer, has no successor.

## Promises

| row | verdict |
|---|---|
| P20, P194 | Weaker, exactly as the design decided. The tests that were deleted had never passed. |
| P31, P94 | Weaker in words, as decided. Their rules are unchanged. |
| P195, P210 | As decided: the job is kept, and not its result. Their acts also require that the limit holds. |
| P199 | Weaker, as decided, and **in no list.** A bind with `no-wait` is no longer covered. |
| P206 | The opposite promise, as decided. A worker that ignores outcomes can now lose a job that v0.5.0 kept. No row covers Qpid JMS, for which there are only Go tests and the real library's. |
| P207 | Stricter in words. **Its own act does not publish through the end,** and the act `endings` does so without a fault. For a dead node, only `TestNoJobIsNackedWhileADeadSubscribersQueueEnds` checks "none is nacked". |
| P183, P212, P214 | Reworded for tools that mark what they bring, as decided. The lists name two of their acts, and not the rows. |

Three sentences of the guarantees say less than they did:

- A purge or a delete with `no-wait`, whose client has hung up, can take messages that were published while its node was paused. That was decided.
- A publish that is routed again can be a second copy, also in a transaction. That follows from the decision to route it again.
- A held message is now said not to come a second time "to that consumer", so a get on its channel is no longer covered. No list mentions the new words.

A restore is weaker about order in two ways that the design did not ask for. One is listed: a queue no longer waits for the policy that gives its letters' target its keys.
The other is not: a queue whose keys differed from its policies after a recovery of the metadata is now restored under those policies, without a warning. Neither drops a message.

## The versions

The same check read what changed in the queue, the metadata, the protocols and backups, and found no entry that applies differently.

- The tests and storms of v0.5.0 recorded 209,294 small states, each with its next entry: 183,679 of queues in all four formats, and 25,615 of the metadata under versions 2 to 4. Both releases gave the same snapshots and outcomes.
- Over 200,000 entries of version 5 gave the same snapshot on a live queue and on one that had just been restored. Queues with de-duplication were left out.
- By reading only: a new leader of the metadata ignores what a node of v0.5.0 reports of a slow or failing disk. That node keeps its leaders until it is upgraded.

## A second independent check, of what changed after 4d65a105

It wrote none of the product's code, and none of these changes. The first five rows of [health.md](health.md) are older, and were read above.

| test | verdict |
|---|---|
| `TestANodeThatDiesBeforeAFenceIsAwaitedAsSilent` | As strict as the documents now allow: same seeds, same scene, and the dead node is named at the old moment. Its further wait was the product's own constant, and would have grown with it. **It is now the documented 5 s.** |
| the act `migrate-exact` | The old act was wrong, since no flag allows eviction by bytes. **The new one was weaker:** it set `reject-publish` only after it had emptied the queue, so no move to RabbitMQ ever met a limit on bytes, and the refusal alone satisfied "its messages do not fit". The policy now comes while the queue is nearly full, and each queue must take a part. The refusal must leave both ends as they were. |
| `TestADeleteDropsNoLetterThatIsOnItsWayBehindOneThatIsTurnedAway` | **Its successor was weaker.** That is `TestAClosedQueuePassesOnItsLettersBehindOneThatIsTurnedAway`, which lacked the case in which the oldest letter has no route. It has both again. |
| `TestASlowDiskIsNamedAndLeadsNothingInARoll` | **It was deleted without need.** The mean sync time has gone, but a disk can be slow in any roll. It is back, beside the previous release's version. |
| the delete in `TestADiskThatStandsStillDoesNotEndTheWaitForDeadLetters` | As strict. Its successor has the longer of the two standstills, and requires the same letters. |
| the tests of `queuehost` and `rabbit` that chose version 4, and the wide commit | As strict. Only the version changed. |
| `Upgrade`, `UpgradeFromPrevious` | Stricter: two workloads now also run before the raise. |
| the backup of a server-named queue, the case of `TestNothingIsBroughtThatCouldNotBeMarked`, the planted bug | Sound. Each was about a rule that has gone. |
| the other `fourth_*_test.go` | They tested code that was deleted with them. **Only their names were compared** with those of their successors. |

The mended tests pass, so they hid no bug.
