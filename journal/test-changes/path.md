# Tests that changed with the work on a message's tail

[Two independent readers](review-after-births.md) have checked these.

| test | change | why |
|---|---|---|
| `broker`: `TestALongLineOfPublishesTakesManyTurns` | Its line now begins with a publish to ten queues, and the test asserts that all 12,001 wait. | A publish that costs no routing no longer waits for others' work, so no line would have formed. Its bound is the same. |
| `queuehost`: `TestAGatewayDoesNotVouchForAClientWhoseSocketShowsAHangUp` | Its socket has one more method, and a call has one more argument. | The scene is the same. |
| `core`: `TestNoTurnGrowsWithTheNumberOfQueues` | Its three small and three large runs alternate. | A machine that slowed down between the two series looked like growth. The sizes, the seed and the bound are the same. |
| `core`'s four sinks, and `rawnode`: `TestTheFastPathDoesExactlyWhatTheLibraryDoes` | They are stricter. | Rows 7 and 8 of [the review](review-after-shelves.md). |

These came later, and those readers have not seen them.

| test | change | why |
|---|---|---|
| `core`: `TestAConsumerOfLargeMessagesKeepsUpWithPublishersOnAnotherNode` | It has lost its mark of an open bug. It moved to `overtake_test.go` with its twin, and both scenes are the same. | [The wide window](../busy-queues-at-a-distance.md) makes it pass. |
| `core`: `TestABusyQueueGetsItsRateOverLongRoundTrips` | It also checks the count of overloaded time. | It is stricter. |
| `queue`: the test of the options' bits | It also pins `Widens`. | It is stricter. |
