# The metadata feed

## The problem

Every node needs some of the metadata, and the metadata leader needs to hear from every queue. At 1,000 nodes and
250,000 queues a snapshot is 20 MB (measured below), so giving everyone everything would cost 20 GB at each change of
leader. And the leader is an ordinary node: its one loop also serves queues and sends heartbeats, so a long turn there
looks like a death.

## What we chose

**Two kinds of news.** Nodes, users and the move throttle go to everyone, as deltas gathered for 10 ms (3 nodes) to
200 ms (1,000). A queue's record goes only to the nodes that should hold it, are leaving it, or say they have it.
Gateways ask for what their clients name, and cache it.

**One repair for everything.** After a lost frame, a restart or a new leader, and about once a minute anyway, a node
reports all its groups and the leader answers with what is missing, newer, deleted or removed. A follower's report is
4 to 7 bytes. The leader keeps no history of what it sent, and all it knows beyond the log is thrown away when it
stops leading.

**Commands apply at most once.** Each carries its sender's run, a number, and the lowest number that the sender still
waits for. The state remembers outcomes above that floor. Making commands idempotent is not enough: a resent `drain`
that arrives after an `undrain` is idempotent and wrong.

**"Not there" and "converged" are read behind a barrier,** an empty entry shared by all who wait. A deposed leader
cannot commit one, so it cannot vouch for an absence. `converged` is computed from the state after the barrier and from
running totals, so it is false in the first status asked for after a drain is accepted, through any node.

**A drained node must say it is empty after the last record it was sent.** Reports carry the number of the last update
acted on. Without that, a node that was empty, took a copy and lost it again could be called drained on its old word.

**Whether evening out is owed is in the log** (two counters), so that a new leader neither forgets a join nor starts
moves without cause.

## Options we did not build

These were rejected by reasoning, not measured.

| option | why not |
|---|---|
| every node a Raft learner of the metadata | memory and traffic on each node follow the whole cluster |
| a change log that subscribers resume from an index | needs retention, and still needs the full comparison for when it has been cut; then there are two paths and the rare one is untested |
| actual membership committed to the metadata | a second truth, and four or five entries for each move instead of two shares of a batch |
| Raft's ReadIndex for current reads | saves a disk write, but needs more of the Raft layer; one entry serves all waiting readers anyway |
| CBOR for records and reports too | those two are handled by the hundred thousand on the loop, so they are encoded by hand; all else is CBOR |

## Measured

On a 32-core virtual machine that was busy with other work (load about 30), so take these as upper figures.

    go test ./internal/control/meta -run none -bench Snapshot
    go test ./internal/control/controller -run none -bench LargeCluster -benchtime 1x

The second runs real controllers, feeds and peer links for 1,000 nodes in simulated time, with a stand-in for Raft. It
declares 250,000 queues, retires 100 nodes and kills the metadata leader meanwhile.

| | |
|---|---|
| snapshot of 250,000 queues | 20 MB, 87 ms to make, 0.6 s to restore |
| 1,000 nodes joining at once, until converged | 481 entries, 1.6 simulated seconds after founding |
| the whole run | 855 entries |
| longest single entry on the leader | 324 ms |
| taking over as leader | 222 ms |

## What will hurt first

The last two figures, and the restore, are all on the loop. They are below the 1.25 s after which peers give a node up,
but queues led by that node would notice. We did not find out which entry took 324 ms. The likely one is the drain
itself, which looks again at all 75,000 groups of the retired nodes; that could be spread over turns. A change of policy
also resolves every queue of its virtual host in one entry.

## What went wrong

- Under random faults one seed ended with a queue that never got a leader. Two of its three founders were away when it
  was declared, and the test's stand-in for a node never made their copies later. That was a fault of the stand-in, but
  it shows a rule for the real thing: a founder must make its copy whenever it first sees the record, even if it is by
  then only in `Leaving`, or the group may never have a majority with which to move.
- We first answered an out-of-date revision only during a full report, since otherwise the newer record is already on
  its way. A copy that arrives by snapshot has no record at all and none is coming, so that case is answered at once.
- We first adopted any term that a voter mentioned. A term that nobody has won would then make a node ignore the real
  leader. Only a term with a named leader counts.
