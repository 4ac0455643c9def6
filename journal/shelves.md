# Shelves

A drain, a restart and the collector all visited every idle copy. In v0.5.0 a moved copy cost 340 µs, 139 allocations and 1,950 bytes of log, and an idle one took 12 KB.
Sockets were 4% of that, so larger frames could not help. [Convoys](convoys.md) shared the messages, and still visited each copy.

A shelf is one Raft replica that stands for up to 512 idle queues. [docs/internals/shelves.md](../docs/internals/shelves.md) has the design, and [shelves-model](shelves-model.md) the model of its rules.

**The roofline** is 1.3 µs for a copy: 160 bytes through TLS, a checksum, a synced append and an index at each end. A prototype reached 18 to 50 µs with empty queues that had no clients.

## Figures

These are single runs of 036a22d9 on a 32-core host that withheld much of its CPU. Trust only the large ratios. The last column is the withheld time as a part of the CPU that the run got.

| scenario | v0.5.0, s | done, s | target, s | worst p99; steady p99, ms | withheld |
|---|---|---|---|---|---|
| `dense-drain-churn`, 60,000 copies | 15.8 with fewer consumers | 1.80 | 3 | 66; 18 | 30% |
| `idle-drain-dead`, 60,000 copies | 10.5 | 1.38 | | 30; 4.8 | 17% |
| `drain-rack` | 2.5 | 2.05; 6.88 | 1.5 | 100; 36, and 1,606; 4,424 | 33%; 135% |
| `drain-rack-dead`, queues with a majority | 2.6 | 2.14; 11.4 | 1.5 | 58; 283, and 717; 18 | 31%; 135% |
| `100k-drain-rack` | 5.6 | 6.26 | 1.5 | 2,556; 1,401 | 58% |

That commit still made each queue of the last row board and wake for every message (below).

Counts from `go test ./internal/server/core -run CostOfAMove -cost=100000`, on twelve simulated nodes:

| for each moved copy | µs | allocations | messages | bytes of log |
|---|---|---|---|---|
| while queues that were never used could not board | 602 | 255 | 21.3 | 1,542 |
| once they could | 55 | 23 | 0.6 | 343 |
| with followers in one order, at 67 seats on a shelf | 40 | 20 | 0.4 | 336 |

A wake adds no sync and no round trip to the first publish. Boarding and waking together cost about 150 µs on each member, by `CostOfQueuesThatAreSeldomUsed`. No run has timed that publish.

The live heap is about 215 bytes for a seat. Ten seconds after an import, resident memory was still 3.2 to 8.5 KB for a copy, against a target of 1 KB.
After five idle minutes, nodes of 60,000 copies had 152 to 182 MiB in all, or 2.6 to 3.1 KB for each. That includes the program, the catalog and the collector's 40 MiB of headroom. The lab, which subtracts an empty node, gave 2.0 KB.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How does a queue board? | The leader offers the shelf as a snapshot, and each member boards the copies that are equal to their seats. | An entry in each queue's log would cost what it is meant to save, and needs a majority. |
| How do shelves merge? | A seat is a copy too, so merging is forming. Nothing wakes. | Adding seats to a shelf would break the rule that a node's shelf never gains one. |
| Where are bodies? | In the queue's own stream, which the seat refers to. | In the seat, they would be in memory, and be written again at each merge. |
| What is left of a shelf? | Nothing. The log names shelves in slots, which are used again. | Tombstones would grow with churn, without bound. |
| What does a message for a seat do? | It wakes the seat, unless it is a late acknowledgement or comes from a removed member. | Dropping pokes and pre-votes would strand a member that missed the forming. |
| What does a seat keep of its machine? | The encoded state and a note. | Live machines were 1,430 of the 5,760 bytes. |

Convoys are deleted, and so is the folding of a dormant queue's state. A dormant copy still drops the Raft library's state, for the queues that cannot board.
In a cluster of three v0.6.0 nodes and three new ones, a drain of 3,000 copies took 3.8 s, against 2.5 s with convoys throughout.

## What each change gained

| change | before | after |
|---|---|---|
| Queues that were never used may board. | 602 µs for a moved copy | 55 |
| Shelves move at a steady pace, and not at the rate that follows confirms. That was [overturned](one-pace-for-moves.md). | nodes waited for that rate 75 to 84% of the time | only busy queues wait for it |
| New queues number their followers in one order. | 55 µs | 40, on a noisy machine |
| A queue that has woken waits 30 s to board again, and not 5 s. | with a message every 8 s: 650 to 780 µs and 4,700 bytes of log for each | 200 µs and 375 bytes, as without shelves |
| A follower with a leader ignores another member's "not here". | beside a member with 600 ms links, 513 of 12,000 copies woke in a drain | none |
| A node remembers which seats it erased with a shelf. | with a member cut off for 3 s in mid-drain, up to 562 of 9,000 woke | none |
| Shelves keep to the operator's limit on moves, at their senders. | 6.2 MiB/s for each receiver, under a limit of 1 | 1.0, with as many senders as receivers |
| Many held-up queues stay in their placement group. | each woke and moved singly, on the slow node | not measured |

The changes for slow and absent members came from a run of a million queues on 56 machines, two of which got a third of their CPU. It moved 96% of the copies in 15 s, and the rest in 55 s more.

## Wrong guesses

- **The dead leaver was the lab's fault.** The prototype's status said done after 2 s, and the copies bore that out after 8.7. Just after the pause, status still said converged, so the lab began to list every copy.
  The drain cancelled that listing, and the lab then rested for five times its length. Here that gave 1.39 s against 4.61 s. Without the rest, both times are equal. Earlier figures with a dead leaver are too high for the same reason.
- **To board and to wake were thought to cost one message.** They cost nearly three, and thirteen times the log, since a shelf is written again when it merges.
- **A shelf's leader was made to keep its term while it reaches nobody,** for a needed member whose round trips reach 10 s. The drain still had not ended after 54 s, so that was taken out.
- **The model's author had found an unsafe step in merging, and that was overlooked** when shelves were switched on. An offer committed an old shelf's entry for seats that it did not name. No storm had shown it.
- **Work that feeds on itself was not found.** With a restart, a crash, a pause, a cut or two crashes in mid-drain, at most 6% of the copies woke, and each drain ended within about a second of the fault's end.
  The exception is a member that was away while shelves formed: it woke all of those queues when it returned, until [births](births.md#a-member-that-was-away).

## What stands in the way

- **`drain-rack` has few idle queues.** Each gets a message about every second, so most move singly, at the rate that clients can bear. Shelves cannot reach its target.
  With that load and a dead leaver, twelve simulated nodes took 0.71 s with shelves and 0.76 s without, and allocated 8% more. With a message every 4 s it was 0.61 against 0.91 s, and 19% more.
- **10 µs for a copy.** A shelf's move has a fixed cost of about 1.3 ms, which is 10 µs only from 130 seats on. The profile is flat, and a fifth of it is misses in hash maps. The feed takes a tenth, to ask whether each member of a moved group is aboard. Taking an offer takes another, and erasing, reporting and checking seats a twentieth each.
- **A slow member that a queue needs.** A move takes about nine of its round trips.
- **Queues that were declared before and after a restart or a move have different configurations,** and do not share a shelf. Recovered, temporary and ungrouped queues never board.
