# A door keeps the wait under overload with those who cause it

**Problem.** At three times their capacity three nodes confirmed a quiet client's message after 3 to 15 s. Each node sent on all that it had read, up to its sending account,
so the excess waited in loops and links, in the order of arrival. The [throttle](overload.md) only keeps the cluster from falling apart: it makes everybody wait, and holds acks behind publishes.

**Roofline.** A quiet message needs one pass through the cluster. By Little's law a node keeps the cluster busy with as much inside as is answered in one pass, so any more only adds waiting.
Goodput need not fall either. An entry costs about 24 times what one more message in it does, and messages that wait in their session form larger entries.

The targets were a quiet p99 of 250 ms, and 0.9 of the best goodput.

## Design

An earlier prototype tried three doors, and all failed. This one differs in what it counts, and in where the rest waits.

- It counts **cost**: 12 KiB for an entry, and 512 bytes and its size for a message.
- Its **width** is what was answered in the last 50 ms, on average. It narrows only after most confirms have taken 100 ms for 0.4 s on a node whose loop or links lag. Until then it only counts.
- Vhosts take **turns** by what they have had, and so do a vhost's channels (`fair.Turns`). A channel that has had less than its share passes at once, also ahead of other channels' unsent messages to the same queue.
- Only messages wait. Acks, consumes and answers to a leader pass.
- A connection is read 4 MiB ahead while the door is narrow. The rest stays in its socket.

It changes no frame, so it needs no cluster version.

## Measured

Three nodes with four cores each and 20,000 queues, offered 150,000 messages a second, on a 32-core machine. Three runs each, in turn.

| | quiet p99, ms | goodput, thousands a second |
|---|---|---|
| *the prototype's generator, before shelves* | | |
| no door | 9,449, 8,648, 2,910 | 37, 49, 61 |
| a door, with a target of 40, 60 and 90 ms (one run each) | 160, 237, 351 | 56, 48, 55 |
| *`scenarios/overload.yaml`; CPU withheld: 12 to 126 s a run* | | |
| `d8695322`, no door | 14,746, 7,242, 6,029 | 23.5, 44.7, 37.8 |
| `b48fa049` | 881, 1,204, 614 | 30.8, 35.0, 40.3 |
| no door, 50,000 offered | 7,537, 6,160, 5,079 | 21.3, 28.9, 28.7 |
| `b48fa049`, 50,000 offered | 518, 659, 647 | 20.5, 18.5, 26.2 |

So the second series **missed 250 ms**, on a starved host. The quiet median was 124 to 248 ms. `saturate-1000` went from 188, 276 and 190 thousand a second to 214, 237 and 253, which is within its noise. No run had a violation.

Just above the capacity the door cost goodput. Three changes followed (`e1ea8b47`): the node's own lag counts against the 50 ms, a message counts a quarter towards its sender's share, and quiet messages pass the throttle too.
One node on three cores of a busy machine, one run each:

| offered | no door | before these | with them |
|---|---|---|---|
| 30,000 | 2,389 ms, 12,900 a second | 486 ms | 197 ms, 14,900 a second |
| 90,000 | 9,624 ms, 14,200 a second | 348 ms | 321 ms, 24,000 a second |

## Wrong guesses

- **Widen while the loop has time to spare.** That was meant for slow disks and far zones, where a narrow door only leaves the cluster idle. But a node that is short of network also has time to spare.
  The door now learns the time that a nearly empty pass takes, and aims at one and a half times that.
- **Narrow when much is inside for the rate of answers.** Messages for a dead leader stay inside for a second and are in nobody's way. What takes far longer than the rest now stops counting.
- **Equal shares at true cost.** The busiest queues have the cheapest messages, and got so little that the total fell.
- **The throttle can stay as it is.** It made quiet messages wait for the sending account after they had passed the door.

## What is in the way

- A quiet message still waits for its own node's loop twice, and that loop is busy with what the loud connections have been allowed to read ahead. We take that for most of the p99, but have not traced it.
- Shares are a node's own. A vhost with connections to all nodes gets more than one with a single connection.
- An ack behind 4 MiB of publishes on its own connection waits with them.
- The door does not pace moves: see [the open bug](bugs/single-queues-stall-under-overload.md).
