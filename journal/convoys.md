# Convoys: bulk steps for idle queues

**Problem.** A moved idle copy cost 0.6 ms of CPU, and that set the time of a drain that clients cannot feel: 9 to 12 s for a rack of 100,000 queues, against a target of 4 s.
[Cheaper single steps](cheap-moves.md) had run out. A move was 26 messages and about 60 visits to a dozen cold objects. In a profile of 18,000 moves in one process, `multiraft` had 49% and the steward 16%, and no function of ours had 4% by itself.

[Shelves](shelves.md) have since replaced convoys. This entry says why those were built.

## Options

All but the last were dropped on paper.

| option | verdict |
|---|---|
| Two entries: the newcomer joins as a reserve, and one entry promotes it and removes the leaver | Until the newcomer has its copy, the queue survives no failure. To send the copy first needs a replica ID that is not yet committed, and a new rule for erasing it. |
| Three entries, with promotion and removal in one | It saves 4 of 26 messages, and is known to leave a queue without a leader unless the erasure waits for another round trip. |
| All four entries in one append, committed only if all four members have it | A later leader may commit it by a plain majority of the old members. Two members could then count by the first configuration, and two by the last. |
| [A flat record for every idle copy](dormant-copies.md#stage-3-the-flat-record-not-built), with bulk steps over those | Every owner of a pointer to a copy would need a rule for its absence. And a queue that had a message 5 s ago would not be flat, although it is idle enough to move in bulk. |
| One log record for a step of many copies | It needs a second way to replay, reclaim and repair the log. The ordinary records of all steps cost 15 µs of a move, and already share one write and one sync. |
| **A flat record only for as long as the copy moves** | Chosen. |

## What made it small

- **Equal configurations.** Only queues with exactly the same configuration share a convoy. Then each entry has the same bytes in every log, the steward judges each step once, and a step's message has no list, only a bit for each seat.
  Members of a placement group that were born at different times form separate convoys, which still share frames and syncs.
- **All answer, or the queue leaves.** A convoy counts no majorities and repeats nothing.
- **Leaving repeats the step.** We first planned a way to wake for each state: a candidate with some votes, a leader with an unsynced entry, and so on. Raft takes duplicates, so one way does for all.
- **The outside sees no stale fact.** We first meant to leave a seated copy untouched until the end. But a follower tells its leader that it still follows it, for reads that need no entry, so its term must be true.
  Votes therefore visit the copy. The configuration and the applied index are read through the seat.

## What went wrong

- A tenth of the seats were lost in the first run, because the log asked for a checkpoint and that released the copy. The request now waits for the convoy's end.
- The first contact with a node makes it vouch for our disk, and that news released every copy that was moving there.
- An heir judged the order to stand by its configuration before the last commit, in which it was still a learner. The steward nearly always sends a probe first, which hid that. A test of the number of messages found it.

None of the three was unsafe.

## In one process

`go test ./internal/server/core -run CostOfAMove -cost=36000 -v`, in single runs. The counts repeat. The machine was overloaded, and more so in the later runs, so the times say little.

| for each move | messages | frames | allocations | KB | CPU, µs | seats lost |
|---|---|---|---|---|---|---|
| before | 26.2 | 0.77 | 256 | 66.5 | 600 | |
| convoys, as first written | 4.8 | 0.88 | 240 | 61.8 | 455 | 2,494 of 23,871 |
| and a checkpoint waits; a plan's first work is spread | 2.5 | 0.66 | 172 | 55.2 | 455 | 3 of 24,113 |

## On a 32-core machine

Single runs with `--set steady=5s --set settle=0s`. None had a violation. In the first series the host withheld 17% of the CPU from the older build and 10 to 14% from the newer, so it is a first look and no fair comparison.
The run of 3.83 s was profiled. The second series had a profiler on too, and other changes besides.

| series | build | `100k-drain-rack`: done, s | p99; steady p99, ms | `drain-rack`: done, s | p99; steady p99, ms |
|---|---|---|---|---|---|
| first | before | 15.3 | 332; 29 | 2.92 | 28; 20 |
| | convoys alone | 3.83, 7.52 | 88, 119; 18, 23 | 3.62 | 27; 24 |
| second | and the first pace for a plan's records | 5.47 | 93; 16.5 | 2.84 | 16.6; 10.5 |

In the profiled run a move cost the brokers **0.36 ms**, so the target of 0.25 is missed. Sockets and TLS had about 100 µs of that, the convoys 82, the steward 52, reports 41 on both ends, and deriving records 21.
Page faults, which are spread over those, had 33 µs. Every queue in that scenario has a consumer, which a new leader must greet.

**With 12,000 queues, convoys gain no time.** Placement groups are small there, so a convoy has about four queues. In one process, 48 nodes need 8.3 frames and a sync for each move, where full convoys need 0.7 frames.
Clients seem to bear about 600 convoys a second at either size. Larger placement groups in a cluster of that size are the next thing to try.
We also charged each further queue of a convoy as a quarter of a move, so that the rate would not split groups. In one process that gave 7.7 frames and 717 µs, against 8.3 and 815.
It is not merged: it nearly doubles the convoys that start in a drain's first moments, and we could not compare the p99 fairly. It is on the branch `flat`.

**The p99 is set by the drain's first second,** which had 109 to 183 ms. The seconds after it had 27 to 28 ms in the quickest run. A plan reaches all nodes at once, and each derived its records and looked at its leaders as fast as it could: over 2 s of CPU for 50,000 moves, by a profile of a smaller cluster.
We first gave each of those two jobs a tenth of a loop. That was wrong, since a fifth of 48 loops is more than the machine has to spare, and the first second still had 127 ms.
A node now spreads its records over about two seconds. In one process that cut the work of the first 0.1 s to about a quarter. Its price is that an unloaded drain of 12,900 moves from two nodes takes 1.75 s of simulated time, and not 1.0.

### The last series

Single runs of `36968d99`, with no older build beside them. None had a violation.

| | done, s | p99; steady p99, ms | longest stall, ms | CPU withheld by the host |
|---|---|---|---|---|
| `100k-drain-rack` | 4.87 | **598; 138** | 1,064 | 5% |
| `dense-drain`: six nodes of 60,000 copies | 16.7 | 23.9; 11.3 | 67 | 0.5% |
| `drain-rack`, with the unmerged charge | 3.15 | 20.7; 25.3 | 39 | 5% |

The first run had 239 ms in its first second and 750 in its fourth, and was poor before the drain too. We do not know whether the host or the code caused that, so the spreading of records is not shown to help.
`dense-restart` also ran, but its time was lost, because the lab cannot write an infinite ratio as JSON.

## Restarts

In a profile of three dense nodes that restarted, nearly half of opening the copies went on making the Raft library's state machine, only so that it could hand out two or three committed entries.
The plan had been a checkpoint for every idle copy. Two smaller changes do the same for a restart.

- A copy applies a short committed log itself, and starts dormant. Those entries also no longer make it count as busy, which had put every queue in the same line for elections.
- A copy writes its commit index when it falls asleep. That is one record of about 30 bytes. Without it, a crash leaves every idle copy with an uncommitted entry, and its election wakes the library.

`-run CostOfRestartingAll -cost=12000`, for each queue, in single runs side by side:

| | allocations | KB | CPU, µs |
|---|---|---|---|
| after a power cut, before | 789 | 104 | 745 |
| with the replay | 787 | 104 | 715 |
| and the commit index | 484 | 79 | 582 |
| after an orderly stop, before | 792 | 105 | 728 |
| with the replay | 486 | 79 | 567 |

The steward also looked at every leaderless group once a second, which is most of a loop at 62,500 copies. It now looks at 8,000 a second at most. We did not measure that alone.

**A roll call is not built.** A queue still exchanges 37 messages after a power cut of all nodes. Elections could go in convoys, with one more step for the pre-vote. But idle queues' elections already wait behind those that a client needs,
so that would shorten only the time until the cluster has converged.

The new schedule made seed 43 of `TestSickDisks` report a requeued message out of place. The checker was wrong: a client had connected 78,000 times, the history numbered consumers in 16 bits,
and so one with a prefetch of 3 was judged by another's prefetch of 1. The number now has 32 bits, and the same story passes.

## An independent check

Reading found [one crash](bugs/heir-crashes-in-an-empty-convoy.md), and no breach of Raft's rules. We wrongly suspected the removal of a reserve, since a convoy checks only the next configuration's majority.
That removal dismisses both reserves, so the next majority is one on both sides too. We also ran 300 seeds of `TestAnyStepsInConvoysAreSafe` with copies that leave, propose or checkpoint in the very turn of a convoy's message. All passed.

Nine runs on 4 to 8 real nodes made 160 drains of 200 to 5,000 quiet queues. They took 380,000 seats, and 41,000 of those groups had to go on singly. The queues had unacked deliveries, TTLs with dead letters, `x-expires`, delayed retries and remembered IDs.
In mid-move came publishes, deletes, policies, undrains, new nodes, kills, pauses, cuts, power cuts that dropped unsynced writes, and old, empty and full disks. One run had cells, and one rolled from 4debcfc.
None of 125,000 confirmed messages was lost, reordered or repeated unflagged. No node crashed, every drain converged, and each run's last drained disk held no body.
The real runs never hit the crash, although the first had no fix for it.

## Checks

The model has 374,852 states, and a counter-example for each of its seven rules. Nine planted bugs are caught. 400 seeds of `TestAnyStepsInConvoysAreSafe` passed, and seeds 1,100 to 1,199 of `TestPlacementGroups`.
`scenarios/convoys-through-faults.yaml` had no violation on real processes. An independent check found one bug: an heir panicked if it was told to stand for none of the seats that it still had.

Seeds 1,000 to 1,199 of `TestConvoys` broke no rule of safety, but 1,102 and 1,159 were not at rest five minutes after their heal. We first took the storm to be wrong, and made its workload lighter.
That is undone. The cause was [in the passing of dead letters](bugs/poller-starves-behind-a-short-target.md), and had nothing to do with convoys.

## What is next

1. **Larger convoys in small clusters,** by larger placement groups. That is what `drain-rack` waits for.
2. **Memory has not fallen.** An idle copy on a data node has about 5 KB: `multiraft` 1.6, `queuehost` 1.1, the record 0.6, and 0.4 each for `cold`, the steward and the log. Moving rare fields behind pointers would save about 0.7 by our count, so 3 KB still needs a flat record for every idle copy.
3. `Host.peerChanged` and `Evidence.saveBequests` still walk all copies in one turn.

## Traps

- Whatever changes a copy must call `LeaveConvoy` first. `Replica.raft`, `touch` and `process` do so.
- In a seated copy, `applied`, `hard.Commit` and `members` may be stale. `Applied`, `Config` and `Health` are not.
- A convoy may become empty in any call that releases a copy, and then has no `Pilot`.
