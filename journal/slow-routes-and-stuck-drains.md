# Slow routes, stuck drains, and one machine with two votes

Four seeds and one black-box run failed at `4954572`, and fresh seeds found a fifth. Replay one at its commit with
`go test ./test/sim -run '^TestPartialPartitions$' -seed=3010260 -v`. Each of the four passes on `4954572` with its fix applied, and takes the same course up to the fault.

## `TestPartialPartitions` 3010260 and 3039067: searches in series

Twenty nodes reached each other only through a hub. A consumer's node first found a route to the metadata leader, and only then needed its queue's leader. That link had been idle, and
fell quiet for 300 ms before its search began, although the node was using the hub already. Each such link cost 0.7 s. In 3039067 the consumer then moved to another node, and paid a third time.
No single client waited 2 s for a route, but a message did.

A node that needs a relay now sends a probe through it when an idle link comes into use. The second link then took 0.14 and 0.16 s. Searching every idle link early would have been simpler.
I did not try it, since a healthy cluster would then search whenever a handshake is slow. The waits can still add up if each new node of a consumer has its first broken link.

## `TestPartialPartitions` 3018732: a relay that could not answer

The only way from n1 to the metadata leader was through n6, which heard n1 but could not reach it. A relay needs only to hear the sender, and the search knew that, but only of watched peers.
n1 scouted n6, heard nothing, and never asked it to relay. Now every node that was asked in vain takes a turn while there are few relays. The route is found 0.83 s after the cut.

## `TestDrains` 3000382: room that was taken during a fault

Room was being made on n2 for a queue of 3 MiB when n1 stopped for 0.8 s, which blocked the eviction. A plan expects no room from a blocked move, so the large copy seemed to fit nowhere, and
the same plan moved another queue to n2 for the sake of its racks. No eviction may worsen racks, so that could not be undone.

A plan already waited for moves under way if it would otherwise spoil such room. It now waits for blocked moves too, and for nodes that are expected back, unless it repairs something.
To compare fixes I struck 15,362 tight clusters in mid-drain, once with blocked moves and once with a node down as well:

| | drains that did not finish |
|---|---|
| as it was | 8 and 14 |
| no evening out while any copy lacks room | 4 and 12 |
| wait for blocked moves | 0 and 12 |
| and for nodes that are expected back | 0 and 6 |
| even if one of those is a move's target | 0 and 0 |

    go test ./internal/control/placement -run PassingFault -histories 20000

My first guess was the second row. It mends this seed's cause, but most of the room is taken by the drain's own smaller copies. A repair may still take a drain's room, and should.

## `TestDrains` 4300350, at `13720bc`: the log grew

The drain fitted with 0.2 MB to spare, ten seconds after the cluster began. Under traffic each node then came to use about 1.4 MB more than was forecast, as its log grew to 15 files or so,
and the last copy never had room. A segment is a 64th of a small disk, so that is several times the planner's margin of 2%. A node now reports the growth that is still to come, the dry run leaves room for it, and that drain is refused.
I first had every plan leave that room. Then 17 of 1,400 seeds failed, mostly because no node could take even the metadata's copy.
That showed a relative: no dry run refuses a drain for that copy, so it may now go to any disk that is not full.
Having the log shrink for a fill would accept more drains, but it would grow again afterwards and set off the alarm.

Status also named no queue as blocked. A consumer kept shrinking what the copy lacked, which counted as progress. It no longer does for a copy that has no room to fetch anything.

That figure at first changed with every write, and so did the node's reports. That shifted the timing of two scenes, and both failed. It is now in whole segments, and they pass unchanged, but they are fragile.
`TestALateJoinFromAWipedDiskDoesNotKeepItsSuccessorOut` polls for a state that can last only 40 ms. `TestAQueueIsNotClosedForAnHeirThatFellSilentDuringTheMove` fails if the heir is handed the queue just before it is cut off.

## `late-mount-3`, seed 3004: one machine with two votes

Run again at `4954572`, it struck the metadata. A machine stopped, and joined 0.26 s later with another disk. The old disk had not been silent for long enough to seem dead, and its address still
took connections. So the leader promoted the new disk as a fourth voter, as in an ordinary move. A second node was killed before the old one was demoted, and then the new disk was swapped out too.
Two of four voters were left, where the original three would have had a majority.

Promise 3 does not allow that: the old disk had been given up, and such a copy is replaced by way of reserves. Nothing was lost. Status did not name the cause, since it asked for n1, n2 and n3 to be running, and they were.
It did point to `drover recover`, whose dry run said that "voters n3, n3 do not answer", and which brought the cluster back. The steward now takes a disk for dead once the metadata has it down and superseded.
