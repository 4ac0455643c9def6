# Tests that changed with [the ends of queues](../a-message-needs-a-reason-to-go.md)

| test | what changed | why |
|---|---|---|
| `broker`: `TestOnlyAPlainDeleteDropsALetterThatWaitsForARoute` | It is `TestNoDeleteDropsALetterThatWaitsForARoute`, and requires the letter at its target or, after a minute, in the quarantine. | It required [a loss](../bugs/delete-drops-letters-without-a-route.md). |
| `broker`: `TestABrokenConnectionsAutoDeleteQueueKeeps…` and `TestAFailedChannelsAutoDeleteQueueKeepsItsJobs`; `core`: `TestBroadcastsAndRepliesEndWithADeadSubscribersQueue`, now `TestOnlyBroadcastsEnd…` | They require that the message which was sent by name, and is not mandatory, is kept too. The counts are still exact. | They required [its loss](../bugs/failure-drops-unmarked-jobs.md). |
| `core`: `TestAnUnattendedQueuesLimitsDropNothingThatAnAlternateWouldHaveGot` | Its last message, which must not be kept, is a broadcast. It was sent by name. | The same. |
| `broker`: `TestAnUnconfirmedPublishThatIsInDoubtFollowsItsNameFlagged` | It is again `…FailsOnlyIfItsQueueWasMadeAgain`, as in v0.5.0, and also requires that the new queue is empty. | It required [the second copy](../bugs/publish-in-doubt-is-stored-twice.md). |
| `gateway`: `TestAMQP10/deletion` | The consumer's detach is expected after its ack, and not before. | The early detach [lost its job](../bugs/delete-drops-an-amqp-1-0-workers-jobs.md). |
| `queue`: `TestEntriesOfReleasedVersionsApplyAsTheyDid` | It puts the old answer of `KeepsUnroutable` together from two queries. Its hashes are unchanged. | The leader now decides what a delete does to such letters. |
| `broker`: `TestACommitThatIsTooLargeToBeAtomicSaysWhatItHasLeft` | With a silent source, or a job that is lost just as the commit begins, it requires no effect and nothing stored. | It required [the repeat](../bugs/some-commits-are-not-atomic.md). A job that is lost later has a test that is expected to fail. |
| P20 | **It says less:** a result that is [taken in exchange for its job](../a-result-in-exchange-for-its-job.md) passes a length limit. Its act is unchanged. | The job was lost otherwise. |
