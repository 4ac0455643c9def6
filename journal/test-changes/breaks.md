# Tests that changed with the breaks in a long turn

| test | change | why |
|---|---|---|
| `loop`: `TestATimerDoesNotWaitForAWholeFloodOfEvents`, which showed an open bug | It is replaced by `TestAFloodOfEventsIsTakenWithBreaksAndBeforeAnyTimer`, with the same flood. The old test required a timer to fire before the last of 1,000 events. The new one requires a break at least every 104 events, and that no timer overtakes an event. | The old test took any timer for a heartbeat. [Timers that overtake events would give wrong answers](../bugs/new-metadata-leaders-stall-after-a-large-blackout.md#fix), so heartbeats now leave in the breaks. `core` and `peer` have new tests that the leader then keeps its term. |
| `controller`: the three tests of the inbox's pace and order | They give real reports to a real leader, whose tracker counts the seats. The bounds and the required order are unchanged. The test of a turn's seats has a second case, with a follower's short seats. | They supplied their own count, [and so passed if the tracker's was 0](review-after-births.md#weaker-since-then). Two of them now fail then. The third has no shelves. |
