# Going around a broken link

## The problem

One broken link stopped every queue whose leader was at its far end, for the clients at the near end, although all three copies were well.
If the far end was the metadata leader, a node that had just started served nothing. And a metadata leader that kept one follower and
lost two could neither commit nor be replaced. `make sim STORM=PartialPartitions` fails on 60 of 60 seeds at `97d89e8`.

## The options

Only the last was built. The others were weighed by the scenes that they leave open.

| option | what it leaves |
|---|---|
| A follower forwards a session's commands, as etcd's do | deliveries, fences and the leader's verdict on a gateway all need the way back; the feed, leases and Raft need their own cures; and a node that reaches no copy directly is not served |
| Move the leader to where its clients can reach it | two clients can want opposite things |
| Every node tells all others its links, and computes routes, as in Nifty (Alfatafta et al., OSDI 2020) | a million links at 1,000 nodes, and each death is news to all |
| **Ask a quiet peer through a few others, as SWIM does, and keep using the one that worked** | chosen: Raft, sessions and the feed get it without knowing |

## How it works, and why so

- **The search runs inside the detector's wait,** from 0.4 s on, so it delays no verdict, and a broken link causes no election.
- **Each direction has its own route.** A header says by which way the receiver's latest frame came, and the sender chooses by that alone. Using the
  reverse of the way in would be simpler, but fails when the two directions need different relays.
- **A relay keeps no state.** Numbers, marks and stamps stay end to end, so a change of route is an ordinary gap.
- **A route is changed only after a second look.** A node that wakes from a pause may read a relayed probe before the direct frames that were waiting.
- **A relay may use its own relay, once.** All nodes watch the metadata voters, so these know the way to everyone, and a lone bridge need not be found by each.
- **Searches share a budget:** 50 probes a second for each node, in bursts of 128, however many peers have died.

## Measured

| | `97d89e8` | now |
|---|---|---|
| `make sim STORM=PartialPartitions` | 60 of 60 seeds fail | 0 of 2,000 |
| `drover-lab chaos --faults partial`, slowest confirm | until the heal | 0.96 and 0.82 s, in two runs of ten cuts |

## What remains

A node whose only way out is through a stranger calls on 64 at once, and then on four a second. Among 48 nodes that finds the bridge in a second.
Among 1,000 it can take minutes; to be quicker, every overloaded node would dial the whole cluster, which is how one [stayed down](scale.md).
A link that is slow, and not broken, is kept.
