# Where we stand

As of 2027-01-10. v0.7.0 is the latest release. Since `efdab116`, main has cluster version 7 and only fixes. [The index](bugs/README.md) lists every bug, and the [known issues](../docs/known-issues.md) the open ones.
[The record of v0.7.0](standing-at-v0.7.0.md) has the figures at full size, the ranking for speed, and older leads.

The designs behind the fixes are [a message needs a reason to go](a-message-needs-a-reason-to-go.md), [expiry needs proof](expiry-needs-proof.md), [restores in parts](restores-in-parts.md), [a window for moves](a-window-for-moves.md),
[snapshots in parts](snapshots-in-parts.md), [awake queues pay](awake-queues-pay.md), [patterns take arguments](patterns-take-arguments.md), and MQTT's [orderly end](mqtt-orderly-end.md) and [slow subscribers](mqtt-slow-subscribers.md).
**The product grew by about 8,800 lines.** The code that serves only version 5 is not yet deleted.

## Open, worst first

| kind | bug | what is left to try |
|---|---|---|
| loss | [An AMQP 1.0 worker ignores an outcome](bugs/late-ack-follows-an-unread-rejection.md) | Only an ack within 50 ms is covered. [That fix](a-result-in-exchange-for-its-job.md) bred four bugs, and lets a queue pass its limit. Weigh it again. |
| loss | [A request behind a proxy](bugs/request-behind-a-proxy-takes-later-messages.md) | A round trip, where the library answers one. No attempt yet. |
| loss | [Forgotten bindings](bugs/forgotten-bindings-drop-publishes.md), [a killed mover](bugs/killed-mover-drops-a-last-attempt.md), [stripped fields](bugs/migrate-from-rabbitmq-strips-amqp-1-0.md) | See each file. |
| loss | [Snapshots of most disks](bugs/snapshots-of-most-disks-lose-messages.md) | Probably no fix. |
| wrong answer | [Keys](bugs/keys-lose-their-order-or-their-one-holder.md), [order behind a proxy](bugs/consumer-overtakes-behind-a-proxy.md), [a late first delivery](bugs/first-delivery-is-read-after-its-repeat.md), [large commits](bugs/some-commits-are-not-atomic.md), [QoS 2](bugs/mqtt-repeats-after-a-failure.md), [a publish after its will](bugs/publish-follows-its-will.md) | Holding moved keys back. |
| security | [A deleted administrator](bugs/deleted-administrator-can-waive.md), [access that outlasts its removal](bugs/access-outlasts-its-removal.md), [an old removed node](bugs/removed-node-of-an-old-release-keeps-its-messages.md) | Each has an unbuilt cure. |
| wrong answer | The rest of [the README's list](../README.md#what-is-open) | Each has an unbuilt cure, but for amqplib's close. |
| hang | Two that fixes brought: [a lagging follower on full disks](bugs/lagging-follower-cannot-catch-up-on-full-disks.md), and [stalled devices](bugs/stalled-devices-hold-up-a-sound-one.md) | See each file. |
| hang | The stalls on full disks and under the memory alarm, and the others in the known issues | Most had no work. |

Nobody has yet tried to refute the claims that the proxy's bugs, the late delivery and the snapshots have no fix.

These are open, and have neither a file nor a test:

- [Thousands of logins at one node](logins-after-a-move.md) take a minute.
- The console: "Busiest" by "Everything" ignores bytes, and its dialog for closing names only addresses. A drain's tiles say "drained" while clients are connected. A purge ends without a word, and a look at a queue with keys lists later messages before one that waits for its retry.
- The manual's contradictions, and the promises that were weakened since v0.5.0, have no verdicts yet.
- Why RabbitMQ once left [a mover's question](migrate-hangs-after-an-interrupt.md) unanswered is not known. Every call now has a deadline.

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

**Of the 30 finds in the fixed code, 23 came with the fixes,** and the second round of fixes has had little checking. [Changed tests](test-changes/check-for-v0.8.0.md) had a check of their own.
The whole promise check, which is not in CI and may have outdated acts, and the main job under fresh faults at 48 nodes and on dense ones, have not run on this code.

## Leads

Seen, and not traced:

- An exclusive queue gave its owner an acked message again, flagged, around a cut of a third node.
- With the founder killed just after `drover init`, the metadata did not answer for 15 s, in 4 of 4 runs.
- On a node of 256 MiB with 4,000 exclusive queues, a publish to an idle queue waited over 60 s. `efdab116` does the same.
- MQTT clients that close without waiting for their CONNACK can be served out of order, so a stale value can stay retained.
- An HTTP get answers before its ack applies, so the next get of a queue with keys can find it empty. An HTTP publish without `payload` stores an empty message.
- Qpid JMS rejects a message whose `x-opt-jms-msg-type` another client has widened.
- A deleted queue's letters stall in a vhost that is far over a lowered limit.
- A restore's time is quadratic in vhosts: 29 s for 4,000. An S3 listing that breaks off is not retried.
- `recover` of 100,000 queues peaks at 937 to 1,020 MiB of 1,024.

By reading:

- Until the finalize, a repeated restore can skip a queue that a lossy one left empty.
- A move can keep a stale retained message at a target that a restore has filled. Auto-delete queues that `migrate` skips still give exit code 0, and an older `migrate` is not refused.
- After a second `proceed-without` of one queue, the end that a given-up copy reports is still believed.
- A result whose verdict is lost can be both consumed and quarantined. One for a delayed exchange that is deleted before the commit is dropped.
- A publish that waits for room can be passed by a later purge of its own channel.
- A device that returns through a cut-off node which it never used does not put off its session's expiry.
- [A forked configuration](bugs/restored-voters-have-the-true-metadata-erased.md) still reaches the leader's view of the metadata's group.
- The window for moves paces neither a node's intake of the plan nor fetched bytes.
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

Only the last run had a quiet host. In the four with like disturbance, a publish costs the same, and the drain takes about 40% longer at half the p99. That is the window's purpose. Its cost on a quiet host is not known.

## CI

| commit | seconds | result |
|---|---|---|
| `a84244fa` | 2,461 | failed, and was stopped near its end, under a load of 110: the linter, six tests, and two tests under the race detector that passed their 30 minutes |
| `25926b22` | about 2,100 | failed, under load: five tests. Three led to fixes of the product, one to a change of a runbook's words, and one new test could miss the block that it waited for |
