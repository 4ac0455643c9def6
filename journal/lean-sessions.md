# Smaller sessions, and turns that do not walk them all

**Problem.** A node of the main job has 4,000 connections and tens of thousands of sessions. The collector marks all of them in each cycle, and a confirm's p99 follows the length of that cycle.
News of a dead node also visited every session in one turn.

## Bytes

| | before | now |
|---|---|---|
| a session | 1,104 | about 700 |
| a consumer | 376 | 272 |
| a holder of an account | 56 | 32 |

What only a busy or troubled session needs is allocated on first use. A leader is now a link for each gateway, a barrier, a proposer, an admission and a configurer, with paging and counting made when needed: it had 140 methods, and has 70.
A queue that [sleeps](sleeping-queues.md) has no leader at all.

An idle copy with a consumer now has about 1.2 KB of live heap, by a heap profile. The target was 2 KB resident. At the collector's usual ratio this is about 2.4 KB; we did not measure that.
The largest part left is the feed's record of the queue, at about 700 bytes for each queue that a gateway uses.

Sessions were not made flat records. A resting session is pointed to by its consumers, its channel and its accounts, so it would have needed handles in three packages.

## Garbage

Of 54 allocations for a message, about nine were in sessions and leaders: timers, their closures, and short lists. The timers are now set again in place, and the lists reused.
Four copies of a 1 KB body remain, about 4.9 KB in all: from the client's frame, from the frame to the queue, into the entry, and from the frame to the gateway. Each is kept beyond its turn, so reuse needs a count of references.

## Turns

A sweep (`session/sweep`) takes any news about a node to its sessions in parts. Unblocking connections, and applying a changed consumer timeout, are done in parts too.

We crashed and restarted a node in simulated time with 1,000 and with 8,000 queues, without shelves, and timed each function's longest turn. No sweep showed. Raft's turns grew from 1.3 to 13 ms,
and a leader's step from 0.8 to 4.5 ms, since it follows each batch of elections.

Two things still walk all of a node's connections in one turn: listing them, and the end of a standstill, which each must hear of before its next request.

## A broadcast to 50,000 queues

`scenarios/broadcast.yaml` sends one message to 50,000 sleeping queues. On three nodes that shared four cores it took 8.0 s, and other clients' p99 was 520 ms (one run). It is bound by CPU, at about 160 µs for a queue on each node:
a lookup of its record, a wake, an entry, and a delivery. A session that waits in the broadcast's line no longer has a timer.

We guessed that repeated requests were much of that, and made a session's patience follow the time inside [the door](the-door.md). That gave 11.6 s and 594 ms, and was not kept ([the patch](patience-in-a-broadcast.patch)).
To get far below this, one entry of a shelf would have to carry the message for all its seats.
