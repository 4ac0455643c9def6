# An independent check of the tests that changed for v0.8.0

An independent check, which wrote none of these changes, read every change between efdab116 and dcfebacd to a test that existed at the first, and to the simulator, the lab, the clients and the list of promises.
The model and the planted bugs did not change. No limit was raised, and no seed was dropped.

The authors' reasons are listed by subject: [clocks](clocks-for-v0.8.0.md), [connections and counters](connections-for-v0.8.0.md), [drains](drains-for-v0.8.0.md), [the ends of queues](ends-for-v0.8.0.md),
[MQTT](mqtt-for-v0.8.0.md), [snapshots](snapshots-for-v0.8.0.md) and [tools](tools-for-v0.8.0.md).

## Weaker, and tightened

Each of these passes in its stricter form.

| test | what was too weak | what it is now |
|---|---|---|
| `sim`: `TestDamageOnEveryCopyLosesNothing` | The old test was wrong: its own damage leaves 20 to 40% of the bodies readable on one disk only, and a few on none, until the copies repair each other. That is far more than the bodies which lie across two files. But to mark all three disks as rotten turned the audit of bodies off for the whole scene. | Only the messages that the damage took from most disks are excused, and on as few disks as will do. The audit also runs at once, so it no longer depends on a draw. It passed 40 seeds. |
| The lab's `drain` event | It excused "messages are left on a disk" in every scenario, so a drain of sound nodes could have exited with 1 unnoticed. | That is excused only where the scenario harms disks. |
| `make chaos` (not listed) | Five new faults joined the draw of the half-dead ones. Each seed played another run, and the old faults came less often. | The old line is back, and the new faults have their own. |
| `broker`: `TestACommitThatIsTooLargeToBeAtomicSaysWhatItHasLeft` | Its two new answers are right. But no test then required `partial tx completion` when the source fails later, since the one that is expected to fail ignores the answer. | `TestAVeryLargeCommitSaysWhatItHasLeftIfItsSourceFailsInMidCommit` requires both old answers. |
| `core`: `TestAnUnattendedQueuesLimitsDropNothingThatAnAlternateWouldHaveGot` | The message that was sent by name had gone, and with it the check that a TTL still ends such a message. | It sends both. |
| `interop`: `TestCountsOfAcksAndRedeliveriesOutliveADrainAndKills` | After the kills it asked nothing of the vhost and the overview. The manual had indeed promised lasting counts only of queues, and the changelog tells monitors. | Both must then say 0, so that a replay counts nothing again. |
| `gateway`: `TestAMQP10/deletion` | Nothing required that the consumer's detach waits for its ack. | It requires silence before the ack. |
| The three tests of removals with `no-wait` | They had required a loss only where the node had paused. Without a pause they had required a sound script to work, and that is given up on purpose, with a step in the changelog. No test showed that this step works. | `TestARemovalWithNoWaitThatArrivesWithAnOrderlyCloseIsCarriedOut` does. |
| `queuehost`: `TestATTLOfASleepingQueueIsTheSameWhateverHappensToItsShelf` | With uptimes, its restarts are only those of processes. Without them it now fails, 210 s late, but every real node has one. | It also reboots all machines. The TTL may then be late by the outage, as the manual says, and by no more. |

## A test that was outdated, and had not been changed

P36 now promises the exit code 1 for a running leaver that cannot erase its disk. The act `half-dead-leaver` still required 0, and so P241 was broken on real nodes.
For a hung or failing disk it now requires 1, with the leaver's name. The five other faults must still give 0, and all within the same 90 s. It holds for all seven.
This check wrote that change itself, so nobody else has judged it.

## A weaker promise

**P20 says less than it did.** A sound session of AMQP 1.0 that consumes, and also floods a full queue, now takes that queue past its `reject-publish` limit, and the sum has no bound.
That is [the price of losing no job](../a-result-in-exchange-for-its-job.md), which is the worse bug, and the act and its judge are unchanged. But an exception in a promise ends no bug.
So the promise now says that each ack lets in one message at most, and the case is among [the open bugs](../bugs/limits-are-passed.md) and the known issues.

## As strict, or stricter

- **The tests that required a loss or a second copy** (letters without a route, jobs without a mark, a publish in doubt, the dry run beside MQTT) now require the opposite, with exact counts.
- **`TestEntriesOfReleasedVersionsApplyAsTheyDid`** asks what the old query asked, and has the same hashes.
- **The log's models** keep every old seed, and gain others.
- The malformed packets of MQTT, the WebSocket's close, the console's words, the roll's versions, the two new commands' rows and the deleted formula of growth follow changes that were meant. The restore that names no version is still tested, in `admin`.
- `TestRabbitMQ4CountsDropsAlike` (not listed) compares more figures. The fake cluster of the API's tests (not listed) now answers with a rate and a growth, and their assertions are the same.
- `TestAQueueThatIsLedFromOutsideItsGroup…` is new, and its scene was changed after a failure. The reason holds: in the old scene the outsider joins the group, which then converges with the right copies.

## What is left

- The tests of `multiraft` and `fill` now send large states only in parts, although a cluster sends them whole until its finalize. With parts turned off by hand, every older test of `multiraft` passed.
- P199 has a new sentence about removals with `no-wait`, which none of its acts plays. The three tests above do.
- `TestAfterAPauseARequestApplies…` now requires that a *connected* client's removal with `no-wait` is refused after a pause of 600 ms. RabbitMQ would carry it out. The client is told.
- In that run of `half-dead-leaver`, a leaver whose syncs only took 1.2 s first gave the exit code 1, with the advice to destroy its disk. It had erased it 7 s later. The act asks again after a 1, as it always did, and so passes. The drain now watches such a leaver for a moment first (693504d5).
