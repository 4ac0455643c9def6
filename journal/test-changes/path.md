# Tests that changed with the work on a message's tail

[Two independent readers](review-after-births.md) have checked these.

| test | change | why |
|---|---|---|
| `broker`: `TestALongLineOfPublishesTakesManyTurns` | Its line now begins with a publish to ten queues, and the test asserts that all 12,001 wait. | A publish that costs no routing no longer waits for others' work, so no line would have formed. Its bound is the same. |
| `queuehost`: `TestAGatewayDoesNotVouchForAClientWhoseSocketShowsAHangUp` | Its socket has one more method, and a call has one more argument. | The scene is the same. |
| `core`: `TestNoTurnGrowsWithTheNumberOfQueues` | Its three small and three large runs alternate. | A machine that slowed down between the two series looked like growth. The sizes, the seed and the bound are the same. |
| `core`'s four sinks, and `rawnode`: `TestTheFastPathDoesExactlyWhatTheLibraryDoes` | They are stricter. | Rows 7 and 8 of [the review](review-after-shelves.md). |
