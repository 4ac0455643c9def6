# Idle queues sleep with their consumers and timers

**Problem.** A shelf stores idle queues without a state machine. But a real idle queue has a consumer, and often a TTL or an expiry. In the prototype of shelves such a queue either could not board, or was woken once a minute,
when its consumer's gateway checked on it. With 30,000 of them only two thirds were aboard. Each leader also held a link, a lease, a clock and a timer for its queue,
and each gateway searched for every queue whose leader changed or died. [The design](../docs/internals/sleeping-queues.md) is described elsewhere; this page says why it is that one.

**Roofline.** Nothing needs to happen for a queue that nobody uses. A gateway must only learn two things: where to send the next command, and that no queue has forgotten one of its consumers.
Both are the same for all seats of a shelf, so the floor is one message for a shelf and a gateway.

## What the minute's check was for

A queue greets its sessions whenever it gets a leader, so the check looked redundant. It is not. It alone covers a consumer that was fenced and then dismissed while its gateway was frozen,
and a queue that was deleted and erased while the gateway was cut off. Any replacement has to let the *gateway* find out.

| option | cost on a node with 21,000 sessions | verdict |
|---|---|---|
| Keep the check, and answer it from the seat | 350 messages a second, and a timer for each session; a search for each when a leader dies | Kept only as the fallback. It makes a lost message cost nothing but one more. |
| A digest of all resting sessions for each pair of nodes | one message a pair | Not built. With 500 wakes a second the two sides are hardly ever equal, and a mismatch names nothing. |
| The gateway polls each shelf | 35 messages a second | Not built. It would need a search for shelves, which the directory does not know. |
| **The shelf's leader names the seats that are aboard** | one message for a shelf and a gateway, every 20 s and at each election | Chosen. Silence is the only failure, and it leads to the fallback. |

What makes that enough is that a seat never changes. A queue must leave it to do anything at all, so "still aboard" covers fences, deletions, recoveries and whatever is added later.

## Time

| option | verdict |
|---|---|
| A reading for each seat, handed on at each move | Not built: a visit and a message for each seat. |
| Wall clocks while aboard | Not built. TTLs would depend on them again. |
| **One clock for a shelf,** with the code of a queue's clock, and a constant offset in each seat | Chosen. Nothing is stamped while a queue is aboard, so any lower bound of the time since boarding is safe. |

A seat wakes 3 s before its deadline, and keeps that with its own timer. Waking at the deadline would have made a crowd of them late, and a leader that is 2 s late for an expiry takes that for an outage, and starts the wait again.

After an outage, queues that wait for their expiry are woken at leisure, so that each logs the new start. To remember the outage in the shelf instead would save those entries, and let an expiry take twice its time.

## Leases and dead gateways

A queue boards only when its leases have ended, which is 1.5 s after its last entry. So a woken copy need not assume the worst, as one from a snapshot must, and a flagged message goes out at once.

Seats of a dead gateway are woken at 4,000 a second if a fence would show, and otherwise at 800. Never to wake the latter was tempting, since a wake fences first. But their counts of consumers would stay wrong.

At first a fenced queue stayed awake while it awaited that consumer, which is five minutes beside a silent node. Those are the very queues that a repair has to move. The note now says since when it waits.

## Measured

Six nodes on four cores had 42,000 queues, each with a consumer and a message every 240 s (`dense-drain-churn`, scaled down; one run). Of a node's 21,061 copies, 20,305 were idle, and a node was drained in 1.4 s with no violation.
In simulated time a first message to a sleeping queue is delivered within 2 ms of one to a queue that is awake, since the greeting travels while the entry commits.

The simulator's `TestSleepers` and five of `queuehost`'s tests fail if a shelf does not wake the seats of a dead gateway.

## Wrong guesses

- We let a seat wake when another copy asked for its time. A follower that applies its last entry only as it boards asks just then, so queues with a TTL woke at once. The shelf now answers for the seat.
- We forgot that a copy counts against its vhost's floor on a full disk. A vhost could have filled the disk through queues that had gone to sleep. A shelf now counts its seats by size.
- We thought that a queue whose copies had all moved needed no entry. But after a blackout only a machine that its last stamp names can vouch for the time since, and a move on a shelf stamps nothing.
  An independent check saw a TTL of 108 s end 107 s late. Such a seat now wakes once, and a leader with a deadline renews a stamp that names no majority of the members.
  That left a window of 20 s, and [marks have replaced it](bugs/blackout-after-a-move-makes-a-ttl-late.md).

## What is left

- A passive declare or an empty `basic.get` wakes the queue's leader.
- The same check saw a few late TTLs in v0.6.0 too, with three cells and a blackout in mid-move. That was not traced, but v0.6.0 has the same cause: a move makes no entry that names the new machines. Its script found none in two runs since the stamps are renewed, but it had shown them only in about every other run.
