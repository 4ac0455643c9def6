# An independent check of the last changes before v0.7.0

An independent reader, who wrote none of these changes, read how the existing tests, the lab and the product changed between dfbe1503 and 860b1e4f.
No test's limit was raised, and no seed was dropped. One assertion had become slightly weaker, and is mended. The reader found nothing that v0.6.0 would misread, and no new way to lose a message.

## Weaker, or different

| test | what changed | verdict |
|---|---|---|
| `controller`: `TestAFloodOfReportsIsTakenInOrderOverSeveralTurns` | It required 100 batches in rising order, where it had required each number in its place. So one batch taken twice could hide one that was lost. | **Weaker, and mended.** It compares the whole sequence again. |
| `loop`: `TestATimerDoesNotWaitForAWholeFloodOfEvents` | Its [replacement](breaks.md) requires the opposite of timers, and breaks in which output leaves. | A fair replacement. The old test was expected to fail, and so guarded nothing. `core` now requires what it stood for: the metadata's leader keeps its term through a long turn. Timers still wait for a whole flood. |
| `core`: `TestAQueueBoardsOnceItsSilenceIsUnusualForIt` | [One more message](pace.md) comes first, after which the queues must board. | As strict about the new rule, which differs. A queue in slow, regular use may now be woken once more, by its second message. |
| `sim`: `TestUsers` | Its check of vouchers [went with them](vouchers.md). | Its other checks, limits and seeds are the same. Each seed plays another storm, so none need reach what it reached before. |

Two promises to clients changed, without any change to a test. A publish that needs the metadata may wait 25 s for its nack, in place of 10 s, while that has a leader which is only slow.
A drained node that knows over 2,000 users' passwords takes up to 20 s to close its connections, in place of 10 s. The manual says both.

## As strict, or stricter

- **The three [weaker tests of the last check](review-after-births.md#weaker) are strict again.** The model of a cluster in `sched` has its first slope, and the rate must fall to a tenth. A node must give the advice to recover the metadata. The reader ran these, and they pass.
- **The inbox's other two tests** keep their bounds and their order, and one has a second case. The reader made the leader count no seats, and both failed.
- **[The tests of wills](wills.md),** that of a leaver which returns, and that of large messages from another node lost the line that expected them to fail. Their scenes and bounds are unchanged.
- **The tests of logins** that had used vouchers are those of v0.6.0 again, with the same bounds. The tests of vouchers went with their code.
- The roll's table, the list of options and `TestABusyQueueGetsItsRateOverLongRoundTrips` only gain cases. The saturated queue still has 1,000 publishes on their way.
- The lab's scene `logins` has the same four nodes by default, and the same moves. No judge of a promise changed.

## What two other checks changed or excused

**A check of MQTT** first demanded code 3 from a node whose metadata had no majority. The node reset the connection, and the check was widened to allow a close.
That is right: [the manual](../../docs/mqtt.md#promises) has said "closed, or refused with code 3" since before that check. Silence, any other code, and a node that has exited still fail.
But that scene does not show that the node ever gives code 3, or that it takes clients again, since its last client connects to another node.

**A check with the customer's scripts** ran changed copies of four, on dfbe1503.

| script | the copy | verdict |
|---|---|---|
| Five storms that wipe a disk | It runs `proceed-without`, only after a wipe and only if status names the wiped node alone. | Fair, and the judge is the same. But it asks less: an operator acts, and a waiver flags every message of its queues, so a missing flag cannot show there. The originals fail, as on v0.6.0, by [a wait that is needed](../load-scenes.md#storms-that-wipe-a-disk). |
| A queue of v0.3.0 is restored | It stops the cluster whole, and neither rolls nor finalizes. | As strict about the restore. A roll from v0.3.0 is refused on purpose. |
| Good messages die with a bad one | It sets `x-crash-blames: oldest`. | The judge is the same. It shows that the option works. By default the good messages still use up their attempts, as in RabbitMQ. |
| Overload on 200 nodes | It gives each node two cells. | It failed too, and excuses nothing. |

- Five scripts ask for what was never built, and the customer had left those out of the round. [The manual](../../docs/compatibility.md) names four of them, and not fairness among the tenants of one queue.
- Eight scenes of blackouts fail by [documented waits](../../docs/internals/promises.md#when-copies-wait).
- Eighteen scripts passed only in a later run, mostly with more cores or a missing library. That is weaker evidence than a first pass. The 14 repeats without a flag in one run of `rolling-9n` stay unexplained by the record, and `steady` depends on the first placement.
- One failure has no excuse. When a consumer with three million deliveries disconnects, other queues wait 3 s, as on v0.6.0. The known issues now say so.

## What waits for version 6

This is by reading, and no mixed cluster was run.

| change | before version 6 |
|---|---|
| The window on reports | A node does not wait for receipts. A leader sends them all the same, under a key that v0.6.0 passes over, and a receipt causes no further one. Both ends count from the start of a stream, and a lost frame starts a new stream. So the counts agree when the window begins to apply. |
| Members that are sent unasked | They go at once, in the message that v0.6.0 takes for any group, asked or not. |
| Fewer reports of shelves, and updates that are cut by bytes | These apply at once, and change no format. The end of a move is still reported. |
| The wide window | No gateway asks for it, so no entry or snapshot has the sixth format for it. A narrow consumer's credit is computed as before. |
| Wills | All of MQTT waits. `DisarmWill` is the last in the list of commands. |
| The drain of a leaver that returns | Both the new field and the new result of a `Join` wait. |
| Rounds in bytes | That of a vhost's deletion is the result of an entry, and waits. Its sizes depend on no machine. That of a policy is the leader's own choice. The size of the catalog's parts has not changed. |
| The pace's spread | It is sent as zero, and so left out. |
| Hints about logins | They are v0.6.0's messages again. |
| A leader that says that it is behind | It uses the field for its lag. |
| Dead letters that wait for a review | Their forwarder frees only its copies in memory, and reads them again. No entry changes. |
