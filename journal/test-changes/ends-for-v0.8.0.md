# Tests that changed with [the ends of queues](../a-message-needs-a-reason-to-go.md)

| test | what changed | why |
|---|---|---|
| `broker`: `TestOnlyAPlainDeleteDropsALetterThatWaitsForARoute` | It is `TestNoDeleteDropsALetterThatWaitsForARoute`, and requires the letter at its target or, after a minute, in the quarantine. | It required [a loss](../bugs/delete-drops-letters-without-a-route.md). |
| `broker`: `TestABrokenConnectionsAutoDeleteQueueKeeps…` and `TestAFailedChannelsAutoDeleteQueueKeepsItsJobs`; `core`: `TestBroadcastsAndRepliesEndWithADeadSubscribersQueue`, now `TestOnlyBroadcastsEnd…` | They require that the message which was sent by name, and is not mandatory, is kept too. The counts are still exact. | They required [its loss](../bugs/failure-drops-unmarked-jobs.md). |
| `core`: `TestAnUnattendedQueuesLimitsDropNothingThatAnAlternateWouldHaveGot` | Its last message, which must not be kept, is a broadcast. It was sent by name. | The same. |
| `broker`: `TestAnUnconfirmedPublishThatIsInDoubtFollowsItsNameFlagged` | It is again `…FailsOnlyIfItsQueueWasMadeAgain`, as in v0.5.0, and also requires that the new queue is empty. | It required [the second copy](../bugs/publish-in-doubt-is-stored-twice.md). |
| `gateway`: `TestAMQP10/deletion` | The consumer's detach is expected after its ack, and not before. | The early detach [lost its job](../bugs/delete-drops-an-amqp-1-0-workers-jobs.md). |
| `queue`: `TestEntriesOfReleasedVersionsApplyAsTheyDid` | It puts the old answer of `KeepsUnroutable` together from two queries. Its hashes are unchanged. | The leader now decides what a delete does to such letters. |
