# Tests that changed with [the cost of a message](../cost-of-a-message.md)

| test | change | why |
|---|---|---|
| `sim`: `TestALateFrameOfALostRunCostsAVoterNoFiles`, a test of faults | Its withholder copies the frames that it keeps. | A small frame is now only lent to its receiver. The scene, seeds and checks are the same. |
| `transport`: the receiver of most tests | It copies small frames, with their capacity. | The same. |
| `rawnode`: `TestTheFastPathDoesExactlyWhatTheLibraryDoes` | Appends are lent and then overwritten. The tape holds 512 KiB, where it held 8, so only one in 64 of the large proposals is drawn from that whole range. | It stays quick. Fewer histories overflow the tape by bytes; `TestABusyGroupStaysOnTheFastPathAndWakesAsTheLibraryWouldBe` adds wakes from a shortened tape. |
| `node`: `TestABusyHeapFollowsTheMemoryLimitAndTheCostOfCollecting` | One row allocates 75 MiB a second, where it had 300. | The heap now allows for 8 s of garbage, where it allowed for 2. |
| `steward`: the meter's test | `differs` takes one more argument. | A size that has come to rest is reported sooner. That mends seed 232 of `TestADrainThatDoesNotFitAlwaysSaysSo`, which is unchanged. |
