# Tests that changed with abandoned requests, grants and earmarks

## [Abandoned requests](../abandoned-requests.md)

| old | new | why |
|---|---|---|
| `TestADeclareOrBindAppliesAlthoughItsClientHangsUpAtOnce` | `TestADeclareOrBindWithNoWaitAppliesAlthoughItsClientHangsUpAtOnce` | The scene is the same, with `no-wait`. **A request that asks for an answer is no longer promised to outlast its client.** |
| `TestADeclareThatIsReadLongAfterAPauseUndoesADeleteOnlyIfItsClientStillWaits` | `TestAfterAnyPauseARequestAppliesUnlessItAsksForAnAnswerAndItsClientHasHungUp` | It faked the dating of requests. The new one has six requests and four pauses. Its client that hung up beside no delete now uses `no-wait`. |
| `TestARemovalThatIsReadLongAfterAPauseTakesMessagesOnlyIfItsClientStillWaits` | the same, and `gateway`: `TestAPurgeWhoseCloseIsBehindAFullSocketIsCarriedOutOnlyIfItsClientStays` | It faked the ping, which is now tested on a real socket that is full. |
| `TestAThawEndsOnceAllIsReadOrTheClientHasAnsweredAPing`, `TestAThawNeverEndsForAClientThatHasHungUp` | `TestAThawEndsOnceAllIsReadUnlessTheClientHasHungUp` | Nothing waits for a thaw, so it has no ping. |
| `TestADeclareThatIsAbandonedInAShortCutDoesNotUndoADelete` | the same, and `TestADeclareWithNoWaitThatACutHoldsUpDoesNotUndoADelete` | The old one now means a declare that asks for an answer. **With `no-wait`, a cut is still covered, and a pause is not.** |

## [Grants](../grants.md) and [earmarks](../earmarks.md)

No test was replaced. `TestSeveralNodesLettersStayWithinThreeTimesTheLimit` and `TestADrainOfManyQueuesKeepsTheRoomOfItsSmallest` have only lost their marks as known bugs.

The new storm `Limits` was changed before it was committed. Its purges ended once one target had every letter. In seed 149 other targets still lacked some, which then rightly waited in a full vhost. They now go on until the sources are empty too.
