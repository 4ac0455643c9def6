# Recovering from a minority

## The problem

When two of a queue's three disks are gone for good, the queue waits for ever, and so does any drain
that touches it. An operator must be able to say "take what is left". Forcing a configuration on one
copy is the easy part. The hard part is that history forks, and three parties remember the branch that
was given up: the missing copies, which may come back; the gateways, whose sessions are ahead of the
survivor; and, for the metadata, every node.

Nothing here was chosen by measurement. The options were weighed by looking for counter-examples.

## One idea: eras

A recovery starts an *era*. Term, configuration version and next replica ID all jump to
`max(era + 1, Unix seconds) × 10^8` (`member.NextEra`). Ordinary rules then do the rest: the higher term
wins, and the new configuration proves every old member removed.

| option | why not |
|---|---|
| Found a new group, and copy the messages | bindings, cached records and sessions all name the old one; and it does nothing for the metadata |
| Jump by a fixed amount | two recoveries from different survivors would reach the same numbers. The clock orders them |
| Append a forced entry to the log, as etcd's `--force-new-cluster` does | a crash part-way could leave an uncommitted entry with a huge term, which would then win elections in the old branch |
| **One checkpoint, with the whole log applied and the new configuration** | chosen: the record is there or it is not. The term is derived from its version at start |

Two rules had to change. A configuration erases a copy only if it is newer than the copy's own, or an
old member could prove the survivor removed. And "below the next ID, and absent" no longer proves a
deletion for the IDs that recovered metadata skipped.

The survivor's uncommitted tail is applied, since any of it may have been committed by the others.

The clock has since been replaced: see [era-order](era-order.md).

## Sessions

A gateway that has seen command 100 applied would resend 101 for ever to a queue that has only 90. It
sees the new era in the leader's term, and starts a new epoch (`session/era.go`). Publishes that may have
applied are nacked, since sending them again could deliver one twice unflagged; the rest go on. Consumers
resubscribe by themselves. Delivery numbers restart, so a client's late ack could have settled a different
message; consumers therefore count on from the old numbers. Every message in the survivor is flagged,
because the lost entries may have delivered it.

We first meant to have the queue drop all sessions. But a new leader announces itself only to busy
sessions, so a waiting consumer might not have heard for a minute.

## A queue with no copy left

It is founded again, empty, *in the same group* and a new era. So it keeps its bindings and clients, and
needs no code of its own in the metadata. It takes a second flag, `--recreate-empty`: with `--all-blocked`,
"no copy answers" is too easily three machines that are merely off.

## Metadata that went back in time

`meta.Rewind` jumps all that others remember: the next group ID, each record's generation and revision,
the exchanges' versions and the version of the users. Without the generations, a group that had acted on
a forgotten placement would wait for ever for the metadata to catch up.

A queue declared in the lost entries is healthy, and holds confirmed messages. We could have listed such
queues and then erased them, but a list made during an outage is incomplete. Instead its leader gives it a
record again (`meta.Readmit`), and the audit list names it. Its bindings cannot be known.

## What went wrong

The first version refused if any copy knew of a leader. It passed in simulated time, and failed on the
first real cluster: of five metadata voters, the leader and one follower had survived. The leader knew
that it had no majority, but the follower still trusted it, as followers do while its node is alive. Now
hearsay counts only if the leader does not answer for itself.

## How it was checked

`go test ./internal/server/core` plays five stories on 12 seeds each, with whole nodes in simulated time. The
seeded simulator does not recover anything: its ledger rightly treats a fork as a violation.

On nine real processes under load (300 queues, 500 messages a second) three metadata voters were killed,
which also took the majority of 55 queues. After following the runbook, no client had reconnected, all
27,124 confirmed messages had arrived, 108 deliveries were flagged, and the three old disks erased
themselves when started. Nothing was lost only because no survivor happened to be behind.

## What it cannot do

- If the missing nodes are running behind a partition, they go on confirming, and that is erased later.
  They can also do so if they are started while no copy of the new era can be reached.

Group IDs, seals and gateways' caches have since changed: see [old metadata](bugs/old-metadata-erases-queues.md),
[given-up copies](bugs/given-up-copy-deletes-queue.md) and [forgotten queues](bugs/confirms-into-a-forgotten-queue.md).
