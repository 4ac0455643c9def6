# Tests that changed with the breaks in a long turn

| test | change | why |
|---|---|---|
| `loop`: `TestATimerDoesNotWaitForAWholeFloodOfEvents`, which showed an open bug | It is replaced by `TestAFloodOfEventsIsTakenWithBreaksAndBeforeAnyTimer`, with the same flood. The old test required a timer to fire before the last of 1,000 events. The new one requires a break at least every 104 events, and that no timer overtakes an event. | The old test took any timer for a heartbeat. [Timers that overtake events would give wrong answers](../bugs/new-metadata-leaders-stall-after-a-large-blackout.md#fix), so heartbeats now leave in the breaks. `core` and `peer` have new tests that the leader then keeps its term. |
