# Sessions: why an election or a move is invisible to clients

**The problem.** A drain changes the leader of thousands of queues while they are in use. A gateway that
loses a leader cannot know whether its last publishes were saved. If it nacks them, every drain shows; if it
sends them again, it makes duplicates and can reorder. Deliveries have the same problem the other way.

**What we do.** A gateway numbers its commands to each queue and keeps them until they are applied. The
queue applies only the next number. Deliveries are numbered by the state machine, so every copy would send
the same ones, and the gateway accepts only the next. Replies state cumulative facts ("applied through 41"),
so a lost one needs no repair of its own. The code is in `internal/queue/session`, `internal/queue/queuehost` and
`internal/queue`.

All figures below are in simulated time, with real sessions, hosts and peer links, and with the test
playing the part of Raft. None is from a real cluster.

    go test ./internal/queue/queuehost -v -seeds 3000

## Decisions

**No entry opens a session.** Its name is (gateway, boot, counter), and the first batch with a greater
name replaces the old one. An explicit open would put a commit before the first publish from each gateway
to each queue. The price: a queue keeps a small record for good for every gateway that ever spoke to it.

**Deliveries are chained, not just numbered.** A delivery that was taken back is never sent, so numbers
have holes, and each update says which delivery came before it. With the check of that switched off,
71 of 100 seeds of `TestOrderUnderFaults` fail.

**A new consumer waits at a gate.** A client reconnects faster than anyone notices that its gateway died,
and would get message 26 before the 21 that it never saw. So a Consume or Get waits until every other
gateway that holds messages has answered a fresh probe or been fenced. Without the gate, 64 of 100 seeds
fail. It costs one round trip when all is well. When a gateway has only just gone silent it costs up to the
1.25 s of the failure detector, and later commands from the same gateway to that queue wait too.

**What is given back does not wait at the gate.** A Release can be held behind its own gateway's Consume,
and another gateway's Consume ahead of both then overtook it. Reordering the gate cannot help when both hold
a Release, and fencing one would repeat a healthy gateway's messages. So the leader copies the settlements and
releases of those who still wait into a `GiveBack`, which is harmless to apply again in its turn.

**Copies speak up; gateways do not poll.** A copy that cannot name a leader remembers who asked, and tells
them when it can. Time from a new leader to the next confirm, after 1.4 s without one:

| old leader | retry timer only (250 ms, doubling) | copies speak up |
|---|---|---|
| killed | 242 ms | 3.5 ms |
| cut off | 352 ms | 2.6 ms |
| handed over | 352 ms | 3.2 ms |

A faster timer could close that gap, at three messages a try for each of thousands of sessions, just when
the cluster is busy electing.

**A search sends no commands.** After the first refusal a session sends empty hellos until a leader
answers. That costs a round trip. In return no megabytes go to wrong nodes, and when the queue turns out
to be deleted the gateway knows which publishes cannot have applied, and can route those again.

**"Deleted" can overtake a refusal.** The metadata's word says nothing of what the old queue took, so a publish
that its leader had yet to refuse was nacked (black-box seed 111007). To send it on regardless could repeat, unflagged,
a message that the old queue had delivered. Two rules remove the doubt instead. The queue applies only the next number,
so a refusal of one command clears all behind it. That does nothing for a lone publish, so the session also ignores
"deleted" while commands are with a leader that has been silent for under 1 s. The search asks the metadata again
by itself, so this takes no new state.

**A fence is cheap to get wrong.** It ends consumers and returns their messages, but numbering goes on and
no delivery attempt is counted. A gateway that was alive after all subscribes again by itself.

**Cancel says what the gateway has seen.** Deliveries still on their way go back, unflagged, in the same
step. Returning them as they arrive would let the next consumer overtake them.

**Auto-ack is not in the state machine.** The gateway acks when it has written to the socket.

**A message is 32 bytes with no pointer.** `go test ./internal/queue -bench Snapshot` measured 32.05 bytes
of heap and 5.0 of snapshot a message, and 23 ms to encode a million.

## Whom a new session trusts

A new session sent its first commands to the preferred leader unless that node was known to be dead. In a rolling restart one went to a node that had just
stopped, for a queue that proved deleted. Nobody could say whether it had applied, so it was nacked (black-box seed 120035).

| option | |
|---|---|
| skip a node that has said it is stopping | Fixes that seed. But a node that was out of touch never hears it say so, and the test of that case still fails. |
| always ask first | Not built: it would add a round trip to every first publish. |
| **send unasked only to a node that has just answered, and is not stopping** | Passes both cases. In a run of `drain-rack-backlog`, 365 of 26,300 sessions asked first, all while the cluster started. |

We had taken the fix for seed 111007 to be the end of such nacks. It dealt with an old leader that answers late, and not with one that is gone.

## Wrong guesses

- We meant to do nothing periodic for an idle consumer. But a gateway can be fenced by a leader that cannot
  reach it, while it watches an earlier leader that is fine. No event tells it, and the next leader does not
  know that it exists. So a quiet session with consumers says hello once a minute. (Found by reasoning.)
- "Fence at once whoever is not alive" loops: a gateway with a stalled disk counts as not alive but still
  talks, so it subscribes again, and two such fence each other for ever. One that has spoken since it went
  down is now probed like any other. (Also by reasoning. [Making its link](silent-stalls.md) once counted as speaking.)
- The dead-letter test first reported a lost message. It had stopped early: it took "no copy has applied the
  whole log" for "the queue is empty". It now reads the committed log itself.

## Known limits

- A gateway that can reach a queue's followers but not its leader gets nacks. Nothing forwards for it.
- Snapshots are encoded on the loop, so ten million messages would hold it for about a quarter of a second.
