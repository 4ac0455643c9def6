# Where we stand

As of 2027-01-10. v0.7.0 is the latest release. Since `efdab116`, main has cluster version 7, fixes, and work on the main job's speed. [The index](bugs/README.md) lists every bug, and the [known issues](../docs/known-issues.md) the open ones.
[The record of v0.7.0](standing-at-v0.7.0.md) has older leads.

The designs behind the fixes are [a message needs a reason to go](a-message-needs-a-reason-to-go.md), [expiry needs proof](expiry-needs-proof.md), [restores in parts](restores-in-parts.md), [a window for moves](a-window-for-moves.md),
[snapshots in parts](snapshots-in-parts.md), [awake queues pay](awake-queues-pay.md), [patterns take arguments](patterns-take-arguments.md), and MQTT's [orderly end](mqtt-orderly-end.md) and [slow subscribers](mqtt-slow-subscribers.md).
**The product grew by about 11,300 lines.** The code that serves only version 5 is not yet deleted.

## Open, worst first

| kind | bug | what is left to try |
|---|---|---|
| loss | [An AMQP 1.0 worker ignores an outcome](bugs/late-ack-follows-an-unread-rejection.md) | Only an ack within 50 ms is covered. [That fix](a-result-in-exchange-for-its-job.md) bred four bugs, and lets a queue pass its limit. Weigh it again. |
| loss | [A request behind a proxy](bugs/request-behind-a-proxy-takes-later-messages.md) | A round trip was built, and lost. |
| loss | [Given-up voters that return together](bugs/given-up-voters-serve-the-old-metadata.md) | Hear every reachable voter before electing. No attempt yet. |
| loss | [Forgotten bindings](bugs/forgotten-bindings-drop-publishes.md), and [letters that have filled the disks](bugs/delete-on-full-disks-drops-letters.md) | Both were narrowed. See each file. |
| loss | [Stripped fields](bugs/migrate-from-rabbitmq-strips-amqp-1-0.md) | A preview was built, [harmed sound queues](bugs/migrate-preview-harms-sound-queues.md), and was undone. |
| loss | [Snapshots of most disks](bugs/snapshots-of-most-disks-lose-messages.md) | No fix is possible, and an attempt to refute that failed. |
| wrong answer | [Keys](bugs/keys-lose-their-order-or-their-one-holder.md), [order behind a proxy](bugs/consumer-overtakes-behind-a-proxy.md), [a late first delivery](bugs/first-delivery-is-read-after-its-repeat.md), [large commits](bugs/some-commits-are-not-atomic.md), [QoS 2](bugs/mqtt-repeats-after-a-failure.md), [a publish after its will](bugs/publish-follows-its-will.md) | Holding moved keys back. |
| security | [Access that outlasts its removal](bugs/access-outlasts-its-removal.md), and [an old removed node](bugs/removed-node-of-an-old-release-keeps-its-messages.md) | See each file. |
| wrong answer | The rest of [the README's list](../README.md#what-is-open) | See each file. |
| hang | [A starved member beside a dead leaver](bugs/drain-waits-for-a-starved-member.md) | Trace it on one machine. |
| hang | Two that fixes brought: [a lagging follower on full disks](bugs/lagging-follower-cannot-catch-up-on-full-disks.md), and [stalled devices](bugs/stalled-devices-hold-up-a-sound-one.md) | See each file. |
| hang | The stalls on full disks and under the memory alarm, and the others in the known issues | Most had no work. |

The files of the consumer behind a proxy, the late delivery and the snapshots record attempts to refute that they have no fix. Those were by reasoning only. The first has a fix for libraries that answer a question.

These are open, and have neither a file nor a test:

- [Thousands of logins at one node](logins-after-a-move.md) take a minute.
- The rests of two fixes: [a needless refusal](bugs/needless-refusals.md#limits), and [a deleted administrator's waiver](bugs/deleted-administrator-can-waive.md#limits).
- One simulated drain never ended, since a staying disk filled while the leaver was cut off and the plans flipped with its alarm. That was seed 10 of `TestGrowingDrains` on a branch, and 48 seeds pass on main.
- A node whose own traffic fills several paths may still be called slow.
- With confirms of over 100 ms and little spare room, [a narrowed door stays narrow](busy-queues-on-a-crowded-network.md).
- The manual's contradictions, and the promises that were weakened since v0.5.0, have no verdicts yet.
- Why RabbitMQ once left [a mover's question](migrate-hangs-after-an-interrupt.md) unanswered is not known. Every call now has a deadline.

## Speed

| the worst run | before | now | target |
|---|---|---|---|
| [a rack at full size](real-machines-for-v0.8.0.md) | 17.9 s | 6.8 s in the best run, and **180 s** in the worst | 3 s, missed |
| its p99 over the steady one, and the steady one over the bare program's | | not shown, since the network could not carry the busiest queues | 2; 1.8 |
| [from the last fault in a dense drain until converged](faults-in-mid-drain.md) | 49.7 s | 7.5 s. Later runs on eight cores took 0.6 to 2.1. | 10 s |
| the slowest confirm meanwhile | 1.1 s | 0.85 s | 2 s |
| [from the start of all dense nodes until the p99 is under 30 ms](after-a-blackout.md) | 9.9 s | 6.2 s | 3 s, missed |
| [a rack of 12,000 queues with backlogs](a-rack-with-many-backlogs.md) | over 130 s, on a starved host | 7.2 s, and no gain beyond the noise | 3 s, missed |
| [its idle cores](idle-wake-ups.md) | 1.8 | 1.7 | 2 |

"Before" is `abb855a9`. Our scenes did not show the 7 s of a confirm or the 3.6 idle cores that an independent check had seen, so those two rows say little. Each entry has its roofline and what stands in the way.

## Independent checks

Models made these, on real processes and a crowded machine. Each find had a control.

| of | code | finds | state |
|---|---|---|---|
| a record of clients against the promises, 2.1 million confirms | `efdab116` | 3 losses, 1 wrong answer | fixed |
| clients and connectors | `efdab116` | 1 loss, 2 hangs, 1 broken promise | fixed |
| the operator's tools | `efdab116` | 3 losses, 3 hangs, 1 wrong answer, 2 broken promises | the old removed node is open |
| the fixes of clocks, ends and connections | to `ea89ba53` | 2 losses, 2 wrong answers, 2 needless refusals, 1 stall | fixed; six were new |
| the fixes of MQTT | to `f085156d` | 4 losses, 2 hangs, 1 lock-out | fixed; six were new |
| the fixes of backups and moves | to `d57c5d32` | 3 losses, 2 wrong answers, 5 hangs | fixed; seven were new |
| the fixes of drains, disks and memory | to `dcd9aa4f` | 1 hang | new; [a part is open](bugs/lagging-follower-cannot-catch-up-on-full-disks.md) |
| a record against the promises, 169,000 confirms over three protocols, and the latest fixes | to `e52e8635` | 3 losses, 1 wrong answer, 1 hang | a result that takes another route and [stalled devices](bugs/stalled-devices-hold-up-a-sound-one.md) are open; three were new |
| the work on speed, with old disks, blackouts and rolls: 537,000 confirms | to `e97fb0f6` | 1 missing audit record, 1 wait of 30 s | both were new, and have fixes; the wait's was not tried with the check's script |
| the later fixes for clients and moves | to `8d276ba5` | 2 losses, 2 wrong answers, 1 hang | all but the given-up voters came with the mover's preview, which is undone |

**Most finds in the fixed code came with the fixes.** Changed tests had [one check](test-changes/check-for-v0.8.0.md) and [another](test-changes/second-check-for-v0.8.0.md).
The whole promise check, which is not in CI and may have outdated acts, has not run on this code.

## Leads

Seen, and not traced:

- An exclusive queue gave its owner an acked message again, flagged, around a cut of a third node.
- A move from RabbitMQ once dropped a `reply_to` or a property's key of over 255 bytes without a word. `bindings_lost` says "dropped" in the hour in which the quarantine keeps them.
- A healthy blackout floods the log with `copies_waiting`.
- On starved cores, nodes that nobody had paused once reported `node_frozen`. [Idle nodes' shared wake-ups](idle-wake-ups.md) may have a part in that.
- On a node of 256 MiB with 4,000 exclusive queues, a publish to an idle queue waited over 60 s. `efdab116` does the same.
- MQTT clients that close without waiting for their CONNACK can be served out of order, so a stale value can stay retained.
- An HTTP get answers before its ack applies, so the next get of a queue with keys can find it empty.
- Qpid JMS rejects a message whose `x-opt-jms-msg-type` another client has widened.
- A deleted queue's letters stall in a vhost that is far over a lowered limit.
- A restore's time is quadratic in vhosts: 29 s for 4,000. An S3 listing that breaks off is not retried.
- `recover` of 100,000 queues peaks at 937 to 1,020 MiB of 1,024.

By reading, but for [two that were no losses](leads-that-were-no-losses.md):

- A move can keep a stale retained message at a target that a restore has filled. An older `migrate` is not refused.
- After a second `proceed-without` of one queue, the end that a given-up copy reports is still believed.
- A result whose verdict is lost can be both consumed and quarantined.
- [A forked configuration](bugs/restored-voters-have-the-true-metadata-erased.md) still reaches the leader's view of the metadata's group.
- The window for moves paces neither a node's intake of the plan nor fetched bytes.
- A crowd's lookups do not say how long a queue has been missing, so commits may again be refused without need.
- Spills and backups get only their floor during a long drain, which was not tried.
- A change of rights reviews all of a user's connections in one turn.

## What the fixes cost

These are three runs each of `saturate-1000-queues` for 10 s and `100k-drain-rack`, in turn on one 32-core machine. `a84244fa` has the window for moves, and not the snapshots in parts.

| | `efdab116` | `a84244fa` |
|---|---|---|
| CPU withheld from both scenarios, s, of 1,100 to 2,200 | 870, 243, 264 | 325, 278, 0.4 |
| messages a second | 350,000, 205,000, 199,000 | 181,000, 206,000, 431,000 |
| CPU for a message, µs | 55, 88, 87 | 89, 87, 47 |
| the drain, s | 10.2, 6.2, 7.0 | 9.2, 9.1, 3.3 |
| its worst 5 s of p99, ms | 3,588, 885, 889 | 459, 424, 76 |

Only the last run had a quiet host. In the four with like disturbance, a publish costs the same, and the drain takes about 40% longer at half the p99. With [a window for each node](a-window-for-moves.md), a drain on a quiet host takes as long as `efdab116`'s.

## CI

| commit | seconds | result |
|---|---|---|
| `a84244fa` | 2,461 | failed, and was stopped near its end, under a load of 110: the linter, six tests, and two tests under the race detector that passed their 30 minutes |
| `25926b22` | 2,094 | failed, under load: five tests. Three led to fixes of the product, one to a change of a runbook's words, and one new test could miss the block that it waited for |
| `abb855a9` | 1,613; 1,466 | passed, and then failed in [a test of Paho's that races the broker](test-changes/paho-races-the-broker.md) |
| `a8388391` | 2,766 | failed, under a load of 160: a fault of the product in a handover, a test that too few seeds set, a model whose disk lacked a key, and the same two tests under the race detector |
