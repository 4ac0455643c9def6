# A target that hangs

## The problem

At [full size](where-the-time-goes.md) status called the hung newcomer's share blocked until the sixth or eighth second, and the share was planned twice. The whole job may take 5 s.

## Where those seconds went

I played 56 machines of five cells in simulated time, and read the logs of one more run on real machines (`dfbe1503`, 100,000 messages a second, 8.5 s).

| seconds after the drain's order | simulated, round trips of 16 ms | simulated, 60 ms more each way on average | real machines |
|---|---|---|---|
| the first plan is committed | by 0.3 | by 1.6 | by 1.5 |
| the hung node's share is planned again | 1.3, 1.4 and 1.5 | 1.6 | 1.6 |
| that node is marked down | 1.7 to 2.0 | 2.6 | 1.6 |
| nine in ten receivers have all their copies | | | 3.2 |
| status names it | at 1.5 | at 2.3 | 3.0 to 4.8 |

1. **Mostly the share was not blocked at all.** I had taken status at its word. On the real machines the new plan was made after 1.6 s, and status still named the node three seconds later.
   It showed each leader's last reason, and the metadata's leader was that far behind with their reports.
2. **The failure detector is slowest in a drain.** With 280 cells the metadata's leader waits 1.65 s for a cell that shares no group with it. It also waits eight times its links' lag, and over 100 ms 24 times more.
   At a lag of 200 ms that is 4.3 s. The run at the full rate had its second batch of copies at 7.9 s, which fits, but its logs are gone.
3. **Each cell was judged alone,** so one machine cost up to four plans.
4. **A plan waits for the one before it.** The first takes a dozen entries, one after another. With slow links that, and not the detector, was the limit.

## The options

| option | verdict |
|---|---|
| A less patient detector | Not built. Its verdict starts elections, and each of its allowances was added after a storm of those. |
| Ask every target before the first plan | Not built. The whole drain would wait for the one that never answers, and a target that hangs later needs another rule. |
| Hold back the placements whose target has yet to answer | Not built. It saves one step in five for an eighth of the copies, and they would start no sooner. |
| Drop the rest of the first plan when a target is given up | Not built. By count that saves one entry in thirteen. |
| **Give up a target that is mute while others answer** | A wrong guess costs only some small moves. |

Slow links delay frames, but do not stop them. So the planner asks a target after 0.3 s without a frame from any of its cells. It asks seven witnesses 0.45 s and two round trips later.
If most of those answer first, the target is *mute*. That cannot happen when all are slow together, or when the metadata's leader itself stands still. A node that has stood still for 0.75 s would call itself sick anyway.

A mute target is avoided like a sick one, until the moves have ended, so it is given up once at most. It keeps its copies of over 1 MiB, unless it has been silent since before it was given any. At most an eighth of the machines are avoided for this.

| change | what it gained by itself |
|---|---|
| Mute targets | On eight simulated nodes with round trips of 200 ms, the share has left within 2.2 s, where it had not begun to. On 56 with the slower links the target was found after 1.2 s, but the plan waited for the first one's commit until 1.75, and the drain took 5.4 s against 5.7. |
| A reason that names a replaced target is dropped | Status stops naming the node with the plan's commit. Those queues also no longer count as unable to move, which could have taken them out of their placement groups. |

In one later run on real machines (`824eba2a`), the drain's progress showed no queue as blocked, and the warning lasted from 2.2 to 2.8 s. The detector came first there, after 1.1 s, and only 104 placements were made again.
So **no real run has yet shown a target found mute.** That drain took 11.4 s, with a leader of the metadata from which its host withheld 61%.

## A leader that blames the wrong end

[One seed](what-the-system-knows.md#what-is-left) had a bystander on a link of 64 KiB/s hold up a drain for 11.3 s, and for 9.8 s when I traced it.
The bystander led a busy queue. Its links to the old copies carried the load, but the one to the new copy could not also carry the catching up. So it named the *target*, which was replaced after 5.8 s.
The second target did no better, and the move ended only because the detours of that link made the bystander suspect.

Neither end can tell which of them is slow. To hand over before naming anybody would double the wait for a target that really is slow. So both suspects go together: the leader that named a copy hands over once that is replaced.
That seed now takes 6.1 s, and the worst of eight others 4.3. In a scene with no quicker detour, the move had not ended after 10 s, and now does after 6.6.

My first form kept that mark with the wait, which a change of term clears. In that scene the term changed while the swap was called off, for a cause that I did not trace, and the mark was lost.

## What is left

- A wrongly blamed target is still avoided for a minute. If there is no other target, nothing is replaced, and the leader stays.
- A target that fetches slowly, but does fetch, is left to its own node's verdict.
- A drain with silent leavers ends only once they are marked down. That took 2.2 s on 56 real machines with nothing to move.
