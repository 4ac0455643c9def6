# Stalls beside a silent node

In about half the runs with silent nodes, some queue "whose leader lived" stalled for 1.1 to 1.5 s. That is the failure
detector's time, so we assumed that something waited on a node that was not yet known to be dead.

**The leader had not lived. The lab was wrong about who led.** Looking for the cause did turn up two real, smaller stalls.

## The trace

A temporary build printed each stalled publish with the lab's idea of its queue, and every change of leader on every node.
`drain-rack-dead` with `--set nodes=18 --set queues=2000 --set rate=2500 --set connections=120 --set steady=3s` shows it in 20 s.
Every queue that stalled for a second was listed as led by n1, the metadata leader, with a paused node as its second choice.

    45.923  lab-000032 is founded, and n1 leads it
    46.7    the lab notes every queue's leader, and starts the load
    48.990  n1 hands over to n6, since the metadata leader leads no queues
    51.687  n6 is paused
    53.096  n4 leads: 1.4 s, within the 2 s allowed for a lost leader

The baseline has no such handovers, which is why it looked better. Nor do clusters of under 16 nodes.

The lab had a second error, in `with_leader`. It excused a queue until its first confirm after the *first* fault. `drain-rack-killed` kills two
nodes and then pauses a third, which goes on confirming in between, so its own queues' elections were counted. That fits the baseline's 1.3 s there.

The lab now asks each node what it leads just before it strikes, and dates each loss from after that blow. A node that does not answer
excuses nothing, and a queue that was handed *away* from a victim now counts. No limit or workload changed; a fault comes a few
milliseconds later (7 ms on 48 nodes). `drover-lab load` cannot know when faults strike, and still goes by its survey.

## The real stalls

| stall | cause | fix | test, which fails without it on 5 of 5 seeds |
|---|---|---|---|
| 0.4 to 0.5 s | A handover closes the queue. Its heir's last answer counted for 1.5 s, longer than the detector takes. | The heir must have answered in the last 50 ms, or is asked first. | `TestAQueueIsNotClosedForAnHeirThatHasFallenSilent` |
| up to 1 s | A gateway that only publishes was told of a move for 10 s after its last word, but remembers the leader for 60. If the old leader then fell silent, the next publish went to it. | It is told for 70 s. | `TestAQuietPublisherDoesNotWaitForAFormerLeader` |

Both were found by reading. One run below looks like the first (417 ms: a departing leader, with a paused follower). The lab's probes are too frequent for the second.

That left an heir that dies within those 50 ms, and a new session that guesses a silent node. Both came back: see [below](#the-stall-of-exactly-one-second).

## Numbers

The longest `with_leader` stall in ms, for each run. Disks were in memory, and other work kept the machine's load at 35 to 70.

| | old lab, old broker | new lab, old broker | new lab, new broker | the same, 48 nodes |
|---|---|---|---|---|
| `drain-rack-dead`, 18 nodes | 1,330, 24 | 31, 8 | 14, 15 | 389, 57, 77 |
| `drain-rack-killed`, 18 nodes | 1,205, 865 | 417 | 257 | 99, 59 |
| `lose-rack-paused` | | | | 247, 122, 135, 79, 500, **1,508**, 74 |

The 1,508 was one publish, 18 ms after the fault, to a queue whose leader was among the paused (`leader_alive` was 75). The lab then still dated a loss from *before*
the signal, so it seems that a last confirm slipped in between. Only each row's last run came after that was changed. The 500 was many queues on many leaders at once,
during the elections. The 257 was not traced.

**Wrong guesses:** a promotion that left the quorum to a silent node; a gateway that searched by asking one; a handover that could not be won. The trace showed none.

## The stall of exactly one second

Later, one run of `drain-rack-killed` on 18 nodes had a `leader_alive` stall of 1,004 ms. That is the session's `retryAfter`, so we blamed the session's timer.
**That timer did fire, and got nothing through.** The queue's leader has a `retryAfter` of its own.

A temporary build logged each session's searches and timers, each wait at a queue's gate, and each handover. It ran in the lab, and in the simulator:
18 nodes and 120 queues with clients; a rack is drained, two of its nodes are killed or paused, and a third node is paused up to 50 ms later.

    08.439  a consumer's gateway is killed, and the others know at once
    08.501  the queue is handed over; the heir makes a link for each gateway that has consumers
    08.501  the client's new Consume waits at the gate: the dead gateway was "heard" 86 µs ago
    08.505  publishes through the same node queue up behind the Consume
    09.508  the second is over, and they are confirmed

| stall | cause | fix | found by |
|---|---|---|---|
| 1 s | A gateway that is down but has just spoken is spared for a second. Making its link counted as its speaking. | Only a request counts. | the lab |
| up to 1 s | A new session sends to the preferred leader. In a drain that often does not lead yet, and may be silent. | After 20 ms without an answer it asks the other copies, once. | both |
| 0.4 s | A whole move takes under 10 ms, so an heir that was silent throughout had still "answered in the last 50 ms". | It must also have answered since the last change was proposed. | the simulator |
| up to 1 s | A leader that reopened forgot the publishers that had been quiet for 10 s, so they missed the next move. | It keeps them, without greeting them. | reading |

Each has a test that fails without it ([bugs](bugs.md)). The first needs a client that subscribes again just after a change of leader, and shows in
`leader_alive` only if the change was a handover and the same node publishes to that queue. It happened in every run, and was seldom counted.

| | before | after |
|---|---|---|
| simulator, 96 seeds: queues with a living leader that stalled over 100 ms | 13 of 9,792 | 0 of 9,781 |
| the same: longest confirm | 1,006 ms | 25 ms |
| `drain-rack-killed`: queues whose gate waited for a gateway known to be dead | 17, 13, 15, 13, 15, 13 | 0 in all six runs |
| `drain-rack-killed`: longest `leader_alive` stall, ms | 27, 626, 54, 1,011, 17, 14 | 74, 65, 59, 32, 44, 34 |
| `drain-rack-dead`: the same | 44, 13, 28 | 37, 35, 26 |
| `lose-rack-paused --set repair_after=5s`: the same | 38, 32, 42 | 28, 54, 36 |

The lab's runs are of 18 nodes. Other work kept the load at 45 to 108 for the drains before, and at 98 to 143 for the rest, so figures under 100 ms say little.
Older stalls on a starved machine left no trace, so that they had these causes is a guess.

**Costs.** A new session could ask every copy at once, but then each would pay for it. With the 20 ms, between 0.1% and 32% of them asked, by run, on that starved machine: three
small messages and their answers, once. The heir's rule delays only a handover that would have waited with the queue closed. A simulated drain with slow disks took 894 ms before
and 900 after (means of six seeds, which ranged from 876 to 919).

**Left:**

- A node's first publish to a queue needs the metadata, so it waits up to 1.4 s if the metadata leader has just fallen silent. On 300 more seeds these were the only stalls (69 queues, on 4 seeds).
- A Consume waits for the verdict on another consumer's gateway that has just fallen silent, and its node's publishes to that queue wait behind it. They share one numbering.
- An heir that dies between its last answer and its election still closes the queue for half a second.
- After a leader falls silent, a gateway that only publishes may miss it a heartbeat later than the copies do. We saw 0.2 s, on top of the election.

## Repair after a loss

Repairs were paced like a planned drain, down to 12 a second for each node, though their queues are at risk. They now have a floor of their own: a node's share
in 4 s, up to 200 a second. It exceeds the old one only from about 50 repairs a node. Bodies are received at the same pace as before.
`lose-rack-paused --set repair_after=5s --set steady=3s`, alternately:

| | three copies, s after the grace period | `with_leader` p99 in the worst 5 s, ms |
|---|---|---|
| before | 9.1, 5.0, 7.0 | 100, 19, 264 |
| with the floor | 6.4, 5.5, 5.3 (and later 4.9) | 31, 18, 17 (17) |

The p99 here is the other work's noise. On a real disk, expect the floor to cost some latency; that was not measured.
