# An expiry needs proof that the queue could be used

## The problem

`x-expires` deletes a queue with its messages. Drover promises that an outage starts its wait again. That promise had been mended [four](bugs/handover-forgets-an-outage.md) [times](bugs/pause-expires-a-queue.md)
[before](bugs/idle-leader-misses-an-outage.md), [each](bugs/short-outage-counts-towards-expiry.md) time by one more place that remembered an outage for some seconds. Two more holes were then found:
[a drain](bugs/drain-hides-an-outage-from-expiry.md) gave 12,000 sleeping queues to copies that had seen nothing, and [a partition](bugs/partition-expires-a-queue-in-use.md) left a queue its majority and took its users.
In all six, a leader that knew nothing took that for "no outage".

## The options

Only the last was built. The others were given up on paper, for these reasons.

| option | why not |
|---|---|
| An entry in the shelf's log | A shelf's entries are entries of every seat, and so far only change members. Each seat has a clock of its own, so one entry cannot name a time for all. It would also leave the old hole: the leader that saw the outage can hand over before its entry commits. |
| The metadata records outages, and a queue asks before it expires | The metadata does not know which nodes had a queue's copies last week. It would have to take any two absent nodes for an outage of every queue. |
| A queue expires only once its leader's node has run undisturbed for the whole wait | It needs no message. But each move to a new machine would give a session of seven days seven more. |
| A question to the metadata each second | Every read there is an entry, and an idle cluster writes none. |
| The metadata records the passive declares that it answers | It needs a command for each. To wait for the queue is one condition, and active declares already do. |
| **A leader vouches for its term, and no word means an outage** | Chosen. |

## What was built

The outage itself is still the queue's own entry, `Reopen`. What changed is the default until that has committed.
A leader that steps down sends its term to the other members, but only if it owes no `Reopen`, has no seat to wake for one, and finds nothing at a last look. A new leader that has not heard this within 1 s logs a `Reopen`, and lets no entry end the queue meanwhile.
A seat that wakes takes its shelf's word, and a shelf takes that of the queues that board it. Three windows of memory went: two of 10 s, and one of 5 minutes.

An outage now includes the metadata. A node judges that without a request: it has a leader's feed, and most voters answer its heartbeats.
The last check asks the queue's gateways too. It runs only when the wait has run out, since a quiet link looks like an outage at the first look. A seat that polled its gateways from its wake on would never have expired.

## Wrong guesses

- At first a vouch counted only for the very next term. A test with an election that nobody won showed that terms are skipped. It now counts if it is from the last leader that the copy knew.
- A gateway that was down first held an expiry for 5 minutes, whatever else was known. A simulated cluster then did not come to rest in time, although its dead node had been drained. A node that is down and is being drained or replaced now holds none.
- We expected to need a new format for entries. None was needed.

## What it costs

Expiry is late more often. The crash of a leader's node starts the wait of its queues again, and an outage of the metadata starts all. The sleeping ones wake for that, at 800 a second on each node.
To put the deadline off by the length of the outage would be kinder to sessions of a week. But a client that renews its queue every 15 s of 20 can lose its one attempt in an outage of 3 s, so only a whole new wait is safe.
A shelf could also keep the time of the outage, and wake nothing until the old deadlines. That needs a `Reopen` with a time, and was left.
