# Where we stand

As of 2027-01-10. `427c2488` (v0.6.0) is the latest release, with cluster version 5. It passed `make upgrade-test` and `release/check.sh`, and has not been tagged or published. The tree has version 6, which brings nothing yet, and serves only beside a finalized v0.6.0.
[The index](bugs/README.md) lists every bug, and the README's [known issues](../README.md#known-issues) the open ones. [The figures](../docs/performance.md) list the targets for speed that are missed.
[The record of v0.5.0](standing-at-v0.5.0.md) has older leads, and the fixes that were taken back.

v0.6.0 replaced mechanisms where earlier releases had added rules: [closed queues](closed-queues.md), [a limit that never drops](a-delivery-limit-never-drops.md), [marks in place of predictions](tools-mark-what-they-bring.md) and [one verdict on health](one-verdict-on-health.md).
It [cost no speed](cost-of-the-fixes.md#v060) that we could measure. **It did not make the product smaller:** that has 151,000 lines, against 147,500 in v0.5.0. Health, slow copies, grants, loads and the API's new paths brought more than the deletions took.

## What can still be lost or wrong

[Each of 37 rows has its verdict](losses-verdicts.md), and [the checks](checks-of-v0.6.0.md) add the rest. These are documented, and none is a necessity in every part:

| | why it stays |
|---|---|
| A hand-written worker of AMQP 1.0 that ignores outcomes loses jobs, more often than in v0.5.0. So does Qpid JMS with `jms.forceAsyncSend` | The cure repeats sound sessions' jobs. |
| A request that a network holds back, or one with `no-wait` that a paused node reads late, takes effect late. v0.5.0 withdrew the second | No node can tell when it was sent. |
| An exclusive queue that is given up with its node loses everything | It has one copy. |
| A plain delete drops letters that have no route at that moment | Otherwise it could free no disk. |
| A job whose publish met its queue's end can be committed twice | A nack would make the same copy. |
| A move from RabbitMQ 4 strips AMQP 1.0, and a limit that is set at RabbitMQ in mid-move drops for about a second | Both happen at RabbitMQ. |

## Next, worst first

1. **Drains beside a node whose syncs take over 2 s.** It counts as down for a part of each, and as live for the rest. That one fact is behind [the slow new voter](bugs/slow-new-voter-stops-a-drain.md), a target that never catches up, and [queues without a leader](bugs/very-slow-copy-counts-as-down.md). Status can then advise `drover recover`.
2. A leaver whose reads hang never erases its files, so its drain ends only when it is stopped. That was seen only on FUSE, and has no test. One with slow syncs takes up to 20 s more.
3. A quota of over an eighth of a core is not named. Leaders are elected anew when all disks stall together.
4. The act `metadata-recovery` now [judges the wait](test-changes/waits-after-a-blackout.md) that P31 and P94 allow. Somebody else must check that change.
5. The README's stalls, which had no work.

## Not checked by anybody else

- The deletion of what served version 4, and its [changed tests](test-changes/older-versions.md#when-version-4-stopped-serving).
- The restaged act `migrate-exact`, `TestRabbitMQ4MoveOutlivesTheNodeOfItsConsumerAndItsLock`, and [the tests of health](test-changes/health.md) but one.
- The last two fixes of `migrate`, and closed queues over AMQP 1.0.
- The promise check with three cells, or with named anchors. Dense nodes under faults. A quota on a real file system.

## Leads

- The thresholds of the verdict on health were tuned on one noisy machine.
- `TestAConsumerOfLargeMessagesKeepsUpWithTheirPublishers` misses its limit with three of ten other seeds, as it did before.
- `TestCopiesThatWait` failed once under load. A survey's lost question is now asked again, but that cause is inferred.
- Grants go by the highest recent figure. One scene stops at exactly three times the limit, which is no proof.
- A follower whose load of the log hangs still counts as caught up, and 64 hung loads block a node's others.
- An imported queue whose route never works keeps its letters without a warning. A retry loop whose headers hold only one record of death can fill the quarantine with a brought message.
- A repaired node that stayed empty could not be reproduced. One cause was fixed, and the first sighting may have had another.
- Many new tests were not seen to fail without their change, among them those of the console, of the evidence for an operator, and of the envelope.

## CI

| commit | seconds | result |
|---|---|---|
| `528387ed` | 2,361 | failed, under a load of up to 200: two scenes and a mover's test that their changes had outdated, a runbook's commands without a scene, and a planted bug's pattern |
