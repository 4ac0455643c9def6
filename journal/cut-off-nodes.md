# A node that is cut off lets its clients go

`lose-node-cut` and `lose-rack-cut` could not finish. The cut-off node nacked publishes and delivered nothing, but it answered
heartbeats and passed `/readyz`, so its clients never tried another. We first [blamed the test](test-changes.md), and added a heal.

From inside, a partition looks exactly like the death of everybody else. In the first case clients should leave. In the
second there is nowhere to go, and the survivors must serve what they can. So the question is when leaving can cost nothing.

| rule | why not (reasoned, not run) |
|---|---|
| no metadata leader | Three dead voters of 48 nodes would close the whole cluster, whose queues work. |
| fewer than half of the nodes, as RabbitMQ's `pause_minority` | Two survivors of five are a majority of three queues in ten, and would stop serving them. |
| no confirm for a while | Cannot tell a lonely node from one whose clients use one blocked queue, and says nothing for an idle node's `/readyz`. |
| close each connection that has a stuck queue | It takes the connection's working queues with it, on the majority's side too, again and again. |
| **no majority of the metadata, nor of any replicated queue held, nor of the nodes, for 15 s** | Chosen: `core/cutoff.go`. |

So every replicated queue that has a majority keeps at least two nodes open. The price is that a minority which holds the
majority of even one queue, such as two racks of six, keeps all its clients as before. Queues of one copy do not count, or one
reply queue would hold a whole node's clients.

The first two conditions use heartbeats that flow anyway. The third asks at most 32 nodes, and only after 10 s, since an
overloaded cluster [does not survive everybody dialling everybody](bugs.md). Clients are closed at once: a drain's gradual eviction
would add up to 20 s of waiting for confirms that cannot come. To a queue they have merely left, so no promise depends on the rule.

## Measured

One run each, on a machine with other work on it, with data in memory and
`--set repair_after=5s --set warm_up=1s --set steady=2s --set settle=0s`. No run had a violation or a nack.

| 48 nodes | stranded clients waited, s | stall with a majority, ms | three copies, s after grace | p99 where the leader lived, ms | p99 before, ms |
|---|---|---|---|---|---|
| `node-cut` | 16.8 | 1,498 | 3.9 | 33 | 52 |
| `rack-cut` | 16.8 | 1,519 | 8.5 | 50 | 42 |
| `rack-cut`, when the machine was quieter | | 1,490 | 4.7 | 19.5 | 6.4 |
| `rack-paused`, just before that | | 1,525 | 5.7 | 22 | 8.7 |
| the same through the lab's proxies | | 1,498 | 7.0 | 24 | 7.7 |

**Repair is not slower under a cut than under a pause;** the earlier 10.8 s against 7.2 did not repeat. A `cut` sends all peer
traffic through the lab, which doubled the lab's CPU from 3.8 cores to 7.4, and moves slow down when commits do. On a machine that
is short of CPU that is the likely cause, but these runs do not prove it.

**Why the healed `rack-cut` ran so long was a second bug.** We repeated it on the old code: all had moved 10 s after the heal, but the
last delivery took 59 s. A leader that stepped down inside the rack forgot its consumers after 10 s, and its successor had fenced
them, so nobody told their sessions, which check by themselves once a minute. With a longer memory the slowest delivery after a cut
of 13 s took 13.6 s.
