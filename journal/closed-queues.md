# A queue closes, and is sealed later

## The problem

A queue had one end, the seal, which freed its name and dropped its log together. But a queue can owe something at its end: dead letters, the results of commits, and jobs that workers hold.
So each end had to choose between waiting and dropping, and each choice grew its own machinery:

| | what it did | what it cost |
|---|---|---|
| a delete | waited 10 s for letters, and dropped them | a loss that depended on a target's fullness |
| an auto-delete queue | lingered with its name until its letters had left | it confirmed jobs and dropped them, or blocked its vhost |
| an exclusive queue | was *abandoned*: listed, unbound, and open to a takeover | a third state of a record |
| a held job | went with the queue | the worker's node forced the result past limits, or kept it in memory for the quarantine |
| a fence just before the seal | was copied to the metadata | a commit could not ask a queue that was gone |

Nine open bugs came from these, and three of them had been made by the fixes of others.

## The design

A queue is *open*, *closed* or *sealed*: see [end.go](../internal/queue/end.go). Whatever ends it closes it, in one entry. It is sealed by the entry after which it owes nothing, which is mostly the same one.

The record of a closed queue [loses its name and its bindings](../internal/control/meta/closed.go), and becomes `amq.ended.ID.NAME`. It is otherwise an ordinary record, so drains, repairs and recoveries needed no change.
The gateway that deletes asks for that at once. The leader's report says "closed" too, for the ends that nobody waits for.

Each rule below has a counter-example in [the model](../test/model/ends/ends.go).

1. **The log closes before the name goes.** Otherwise a gateway with an old lease gets a confirm from a queue that nobody can consume.
2. **A closed queue refuses publishes, and is sealed only when it owes nothing.**
3. **"Gone" counts only once the metadata says that this end stands.** A copy that a recovery gave up may have closed, while the living queue has not. `CheckSeal` already said so of seals.
4. **A held job is kept unless its worker chose to give it up.**
5. **An open log under a closed record closes, and keeps everything.** A recovery from a stale copy makes that, and nobody can tell which messages the delete was meant to drop.

## What an end drops

| the end | ready messages | a held job that its worker requeues, or leaves in order | one whose worker fails |
|---|---|---|---|
| a plain delete | dropped | dropped | quarantined |
| a delete with `if-empty` | there are none | quarantined | quarantined |
| its clients left in order, or it expired | dropped | dropped | quarantined |
| its last consumer's node, connection or channel failed | quarantined if mandatory, or if another queue could have had them | the same | quarantined |

A failure is a fence, a broken connection, a channel's error, a timeout, an eviction, a commit that is refused, or an ack that is undone. The gateway names those deliveries in a `KeepHeld`.
A mark on the queue would have let one failed channel fill the quarantine with others' jobs, and so would one on the session, which all of a node's channels share.

What a broken connection leaves in the quarantine counts for the vhost's limits, unlike what a failed node leaves. A client can break its connection at will.

## A publish that meets an end

The second copy that this section accepts [has since been ended](bugs/publish-in-doubt-is-stored-twice.md).

It is [routed again](../internal/frontend/publisher/reroute.go), to the queues that have not had it. It may then arrive after later publishes of its channel, so it is flagged `redelivered`.
The other ways were a nack, which fails publishers for a subscriber's leaving, and a copy in the quarantine, which filled vhosts with events that had been delivered. This needs no new cluster version.

If the old queue's answer was lost, the publish may be a second copy, and a transactional worker then commits both. An independent check saw 13 in 19 one-way cuts that it aimed at deletes. v0.5.0 nacked those.
We kept this, since a publisher that repeats what is nacked makes the same second copy, unflagged. To end the doubt, a sealed queue would have to stay until each publisher's node had heard its last answer. That was not built.

## At the upgrade

A queue changes rules at its first entry of version 5. One that is lingering, stranding or abandoned then [closes](../internal/queue/replay.go), and keeps what it would have kept.
A delivery says whether its queue outlasts it, so a job that a worker got before the finalize is handled by what its queue did, and not by what its gateway has heard.

## In a backup

A closed queue [is saved as an ordinary one](../internal/server/backup/closed.go) with the same route, which expires once it has passed its letters on. To restore it closed would have needed a second way to fill a queue, and a record that no export has.

## What went wrong on the way

- A delete's own barrier fenced the workers that it waited for, so their jobs went back and were dropped. A delete without conditions now has none.
- The commit whose last result sealed its source was answered with an error. The seal now says whether all was passed on.
- A refused commit closed its channel, which ended the auto-delete queue after the job had gone back. An independent check found that. `KeepHeld` now marks a job of an open queue too, and the error counts as a failure.
- A plain delete of a queue that had filled the disks freed nothing, since its first letter had no route and would never leave. The simulator found that. Such a letter now goes with a plain delete.

## What it costs, and what is left

- A delete no longer frees the room of letters whose target is full. An operator's second delete does, and status names the queue after a minute.
- The letters of a closed queue can arrive after those of the next queue of its name.
- A worker that holds a job for hours keeps its queue's log that long. Closed queues take none of `max-queues` up to that same number, and count beyond it.
- A job that had gone back just before a plain delete is dropped, although its worker may not know yet. The delete asked for that.
- An exclusive queue that is given up with its node has no other copy to close.

## Checks

The storm `Endings` passed 190 seeds, `Lifetimes` 60, and the upgrade from v0.5.0 40. A mixed load on real processes, with 638 deletes and six faults, lost nothing.
The model is abstract: it calls none of the product's code, and has no alternate exchange. Thirteen of fourteen planted faults in the code were caught by its tests, and the last has since got one.
