# One loop per node, and Raft without ticks

**Problem.** A node hosts 750 to 6,000 Raft groups, and the average one sees five
messages a second. Batching has to work across groups, an idle group has to cost
nothing, and the same code has to replay from a seed in a simulator.

## Who runs the groups

| option | for | against |
|---|---|---|
| a goroutine per group | simple to write | no batching across groups; cannot be replayed |
| a few workers, groups sharded over them (the starting design) | uses more cores | every peer frame is split and every log batch merged under locks; sessions, metadata and admission each span shards |
| **one loop for all deciding code** | no locks; a turn of the loop *is* the batch; replays exactly | one core per node for Raft and the queues |

We took the loop. The other two were reasoned about, not built. TLS, AMQP
parsing, checksums, disk writes and the planner run on other goroutines, so the
loop does only bookkeeping. The model customer's node sees about 3,750 copies of a
message a second, and its machines have two cores. If a node ever needs more than
one loop can do, run two nodes on the machine. `docs/performance.md` has the
ceiling as measured.

## Why RawNode is never ticked

etcd's Raft counts ticks to start elections, send heartbeats and check its quorum.
The usual trick is to stop ticking idle groups and start again when something
happens. Reading the library showed two problems with that. Its election jitter
comes from `crypto/rand`, so a ticked follower cannot be replayed. And with
`CheckQuorum`, an unticked follower ignores pre-votes for ever.

So no group is ever ticked, and the host does those three jobs from what it knows
about *nodes*:

- A follower campaigns when its leader's node fails or restarts, or when the
  leader shows that it no longer leads. Followers take turns by rank, so the first
  campaign usually wins.
- A leader sends heartbeats only while it is "awake": from anything unusual until
  all live followers have caught up.
- A leader without a live majority stays Raft leader but takes no work.

`TestAnEntryCostsFourMessagesAndIdlenessNextToNone` holds the result: 100 entries
at five a second take exactly 400 messages, and an idle minute takes at most 4.

We use v3.6.0 rather than v3.7.0. Its messages and entries are plain values, where
v3.7's are pointers with pointer fields, and we use nothing that v3.7 added. We did
not measure the difference.

## Snapshots are pulled

Raft would have the leader push one snapshot message. A queue's snapshot can refer
to gigabytes of bodies, and forty leaders may pick the same target at once. So the
leader only *offers* its state and the list of bodies; the receiver asks for the
ones that it lacks, a chunk at a time. That gave three things for the price of one:
admission at the receiver, resuming under a new leader, and a returning follower
that fetches only what is new. An empty queue's offer is complete in itself.

## A hazard found on paper

A copy that has been promoted but does not know it can deadlock an election, so
leaderless copies tell each other what is committed. Our first sketch raised only
the commit index. But a follower answers any append below its commit index with
"I have all that", and a stale leader would count that as a match for *its own*,
different entries. So the copy also takes the sender's term.
