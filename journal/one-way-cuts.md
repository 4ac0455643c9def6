# A blocked peer port, and why each direction has its own connection again

**Problem.** An outside test of [unflagged repeats](bugs/unflagged-repeats.md) blocks the peer ports between a consumer's node and the others, publishes, and lets a second consumer ack all.
Only then does it read the first consumer's socket, and it counts every unflagged delivery there as a repeat. At `7f1db28` its cut of 1.5 s failed 6 runs of 10, and its cut of 12 s failed 7.

**What it counted.** Two nodes [shared one connection](fewer-packets.md), and a rule for a destination port drops only what the dialer sends. If the consumer's node was the dialer, it went on hearing the
queue's leader for one TCP window. It wrote those deliveries at once and under a valid lease, a second before the other consumer subscribed. They were first deliveries, and the other's were flagged.
**So no promise was broken.** But which way a firewall rule cut a link was decided by two random numbers, and an operator who blocked a node's port could not count on its hearing nothing.

| option | |
|---|---|
| Leave it, and cut both ways in the test | Sound, and [checked](test-changes.md#the-short-cut-that-was-only-half-a-cut). It leaves the firewall's effect to chance. |
| A round trip before each unflagged write | Not built. It alone would hold that test under a cut that is truly one-way. It adds two messages and their delay to every delivery, to flag what is not a repeat. |
| The same, only for a gateway that has been quiet for a lease | Not built. It would pass only because the test idles for 2 s first. |
| **Send frames only on a connection that the sender has dialled** | Both cuts passed 10 runs of 10. It also takes out the one case in which a link's frames could overtake each other, and about 150 lines. |

**This does not change what a cut that is truly one-way does.** A node that hears its queue and cannot answer still writes deliveries unflagged while its lease lasts, and the queue repeats them only after that, flagged.
`TestAGatewayThatHearsButCannotAnswerWritesNothingUnflaggedAfterARepeat` shows it.

**Cost.** Twice as many sockets between nodes, and about twice as many bare acknowledgements, as at `5234f1b`. The handshake has a new format. Three nodes on one machine, in three runs in turn, with this and
[the wait for a client's window](bugs/kernel-sends-after-a-repeat.md), moved 238, 245 and 248 thousand messages a second through one queue, against 157, 254 and 249. Through 1,000 queues they moved 154, 145 and 151, against 154, 145 and 160.
We did not measure it on separate machines, where packets cost most.

## Attack

By an independent tester, at `8c08065`. 8 minutes of one-way cuts in either direction (port, reject, every packet), with 62,938 confirmed messages, showed no loss, gap, reordering or unflagged repeat. But a node whose peer port is blocked now stalls the queues that it had consumers of, and healthy nodes' publishes are nacked; 7f1db28 did not ([its entry](bugs/deaf-node-stalls-queues.md)).
