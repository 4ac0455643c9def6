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

**Left:** an heir that dies within those 50 ms still closes the queue for half a second. And a *new* session tries the preferred leader first. If that node
does not lead and has just fallen silent, the first publish waits up to 1 s.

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

## Repair after a loss

Repairs were paced like a planned drain, down to 12 a second for each node, though their queues are at risk. They now have a floor of their own: a node's share
in 4 s, up to 200 a second. It exceeds the old one only from about 50 repairs a node. Bodies are received at the same pace as before.
`lose-rack-paused --set repair_after=5s --set steady=3s`, alternately:

| | three copies, s after the grace period | `with_leader` p99 in the worst 5 s, ms |
|---|---|---|
| before | 9.1, 5.0, 7.0 | 100, 19, 264 |
| with the floor | 6.4, 5.5, 5.3 (and later 4.9) | 31, 18, 17 (17) |

The p99 here is the other work's noise. On a real disk, expect the floor to cost some latency; that was not measured.
