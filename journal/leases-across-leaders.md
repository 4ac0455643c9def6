# Leases outlive the leader that granted them

## The problem

A new leader of the metadata did not know who held [leases on exchanges](routing-leases.md). So it held every bind for 5.25 s, even one that existed.
Most frameworks declare and bind as they reconnect, and a drain makes them reconnect. An independent check with such applications saw them pause
for 5.2 s whenever the metadata's leader was drained or died. RabbitMQ took 0.02 s.

The same wait had a relative without any change of leader. While one new binding waited for a dead holder, every repeat of an old binding on that exchange waited behind it.

## Options

Compared by reasoning; only the last was built.

| option | why not |
|---|---|
| Answer a bind at once if it changes nothing | The first bind may still be waiting for a holder. Its repeat would be answered, and that holder would confirm a message into nothing. |
| Answer at once if the binding is older than one lease | Safe, but a binding from the last 5 s still waits, and so does every new one after a drain. |
| Have nodes drop their leases when they meet a new leader | Every publisher would wait for a renewal, just when the new leader is busiest. |
| Have the old leader send its table to the new one | It does nothing for a death, and it is a second way for a term to begin. |
| Log every grant | Each node renews each exchange every 1.25 s, so the log would grow with their product. |
| Have every node list its leases to the new leader | One node that has been dead for an hour would bring back the whole wait, and drains often have one. |
| **The same, with a note in each entry of who may hold a lease and which changes all holders know** | |

## How it works

- Each entry carries a bit for each node that may hold a lease, and a version up to which all holders know every change. For 48 nodes that is about 20 bytes.
  A grant was already made behind an entry, so the bit is committed before the lease exists. If the note has changed and there is no entry to carry it, the leader proposes an empty one, at most every 100 ms.
- A node that subscribes lists the exchanges that it may be routing through. From then on it takes no grant from an earlier leader. The new leader takes those leases over.
- A change waits until every node in the last note has listed its leases, or they have run out.
- Every voter remembers which bindings have changed since the noted version. A repeat of any other binding waits for nobody.
- A node that stops in order gives up its leases as its last act.
- A leader without a note that it can trust waits for a whole lease, as before. That is so under cluster version 2, and in a new stage or era, which may have lost entries.

## Figures

Six nodes of `drover dev` on four cores of a busy machine, with a pika publisher on each. One more client declares an exchange and a queue, and binds.
In the planned cases it does so in a loop with new keys, and the figure is its longest round. In the others it connects when the leader fails,
repeats what exists, and the figure runs to its first delivery. The two builds ran in turn, three times each. All figures are in seconds.

| the metadata's leader is | `4debcfc` | now |
|---|---|---|
| drained | 5.26, 5.25, 5.24 | 0.02, 0.06, 0.01 |
| stopped with SIGTERM | 5.25, 5.27, 5.26 | 0.02, 0.03, 0.08 |
| killed | 5.35, 5.28, 5.30 | 0.10, 0.05, 0.05 |
| frozen | 6.03, 5.94, 5.95 | 0.78, 0.76, 0.76 |

The cluster had one queue. A new leader also takes time to load a large catalog, which this does not change.

## What is left

A *new* binding still waits up to 5.25 s for a holder that has died, since a node that is silent may be cut off and still confirming.
If that holder was the leader, this applies to every exchange, because nobody knows which ones it held.
Each further change of leader in that time began the wait again, [until entries said how long those leases last](bugs/new-leader-restarts-a-dead-holders-lease.md).

## Tests

`TestAPlannedChangeOfLeaderHoldsNoBind`, `TestOnlyAnUnsettledBindingWaitsForASilentHolder` and `TestNoBindWaitsForANodeThatStoppedInOrder` hold the times.
`TestNoStaleRouteAcrossManyLeaders` changes the leader about every 0.4 s amid cuts and lost frames, binds each key twice, and checks every 10 ms that no node routes without an answered binding.

`TestNewLeaderWaitsOutLeasesOnlyIfThereWereAny` expected the wait when a *running* node held the lease, which is what this removes. Its holder is now the leader that is killed, and it expects the same wait.
