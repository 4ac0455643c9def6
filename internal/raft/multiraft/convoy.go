package multiraft

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// ConvoyMax is the most groups in a convoy. The dearest step, which makes the new copies, then keeps a loop busy for about a millisecond.
const ConvoyMax = 32

// A Convoy takes the same steps for several idle groups that have the same configuration and the same leader. Each node that
// takes part has one. It keeps the state of those steps once, relative to where each group's log ended when the convoy was formed.
// So a step costs one message for each node, and for each copy only its ordinary write to the log.
//
// Invariant: for each group, the convoy writes, promises and commits only what Raft would have, given the same messages singly.
// A copy takes its seat only at rest, and only if its term, log and configuration are the leader's. Whatever else
// concerns that copy first releases it, and the copy then repeats the step in flight in the ordinary way (seat.go).
//
// One member leads the steps (convoylead.go), and the others follow (convoyfollow.go). See docs/internals/convoys.md.
type Convoy struct {
	host *Host
	id   uint64

	seats  []seat
	aboard seatSet // the seats that are still taken on this node

	self ident.Replica
	// leader is zero during the election that a handover begins.
	leader        ident.Replica
	prior, config member.Config // as in membership
	// entries are those of the steps so far. Their indexes and terms are relative to each seat's.
	entries []raftpb.Entry
	// commit counts the entries that are committed, which is all of them or all but the last.
	commit uint64

	// heir is the member to which the leader began to hand over at handoverAt.
	heir       ident.Replica
	handoverAt time.Duration
	voted      bool // this node's copies have entered the next term, and have voted for the heir

	round    uint64 // counts the steps that were sent
	unsynced int    // counts the steps whose writes are on their way to the disk
	timer    *loop.Timer
	steering
}

// seat is one group's place in a convoy.
type seat struct {
	r      *Replica // nil if this node's copy never took it
	stream *wal.Stream
	group  ident.Group
	// When the convoy was formed, the copy had this term and this vote, and its log ended at index.
	term, vote, index uint64
}

// seatSet has a bit for each seat.
type seatSet uint64

func (s seatSet) has(i int) bool { return s>>i&1 != 0 }

// taken visits the seats that are still taken when their turn comes.
func (c *Convoy) taken() iter.Seq[*seat] {
	return func(yield func(*seat) bool) {
		for i := range c.seats {
			if c.aboard.has(i) && !yield(&c.seats[i]) {
				return
			}
		}
	}
}

// Pilot returns a copy that stands for all of the convoy, which must not be empty.
func (c *Convoy) Pilot() *Replica { return c.seats[bits.TrailingZeros64(uint64(c.aboard))].r }

func (c *Convoy) hasPendingEntry() bool { return uint64(len(c.entries)) > c.commit }

// entryOf returns one group's form of the entry at a position.
func (c *Convoy) entryOf(s *seat, position uint64) raftpb.Entry {
	e := c.entries[position]
	e.Index, e.Term = s.index+position+1, s.term+e.Term
	return e
}

func (c *Convoy) hardStateOf(s *seat) raftpb.HardState {
	if c.voted {
		return raftpb.HardState{Term: s.term + 1, Vote: uint64(c.heir), Commit: s.index + c.commit}
	}
	return raftpb.HardState{Term: s.term, Vote: s.vote, Commit: s.index + c.commit}
}

// append writes a change of members to each log. Without data, it writes the empty entry with which the heir begins its term.
func (c *Convoy) append(change []byte) {
	e := raftpb.Entry{Type: raftpb.EntryConfChange, Data: change}
	if c.voted {
		e = raftpb.Entry{Term: 1}
	}
	c.entries = append(c.entries, e)
	for s := range c.taken() {
		s.stream.Append(c.hardStateOf(s), []raftpb.Entry{c.entryOf(s, c.commit)})
	}
}

// vote has each copy enter the next term, and vote for the heir. The machines hear of that at once, since they answer for who leads.
func (c *Convoy) vote(heir ident.Replica) {
	c.heir, c.voted, c.leader = heir, true, 0
	for s := range c.taken() {
		c.update(s)
		s.stream.Append(s.r.hard, nil)
		s.r.election.yieldedAt = c.host.loop.Now()
		s.r.tellLeader(0)
	}
}

// afterSync calls f once all that the convoy has written is durable. Only a handover is hurried, since it closes its queues.
func (c *Convoy) afterSync(f func()) {
	synced := func() {
		c.unsynced--
		f()
	}
	if c.unsynced++; c.heir != 0 {
		c.host.log.Sync(synced)
	} else {
		c.host.log.SyncSoon(synced)
	}
}

// keepOnly releases the copies that another member no longer has aboard.
func (c *Convoy) keepOnly(theirs seatSet) {
	for i := range c.seats {
		if c.aboard.has(i) && !theirs.has(i) {
			c.seats[i].r.LeaveConvoy()
		}
	}
}

// disband releases all copies. If this node leads the steps, it tells the others.
func (c *Convoy) disband() {
	c.sendEnd()
	c.keepOnly(0)
}

// disbandAfter bounds the wait for the next message. A convoy repeats nothing, so ordinary Raft must make up for what was lost.
func (c *Convoy) disbandAfter(limit time.Duration) {
	if c.timer.Stop(); c.aboard != 0 {
		withSlack(limit).arm(c.host.loop, &c.timer, func() time.Duration { return c.Pilot().slack() }, c.disband)
	}
}

// disbandConvoys ends those that have a member on a node.
func (h *Host) disbandConvoys(n ident.Node) {
	for _, id := range slices.Sorted(maps.Keys(h.convoys)) {
		if c := h.convoys[id]; c != nil && slices.ContainsFunc(c.config.Members, func(m member.Member) bool { return m.Node == n }) {
			c.disband()
		}
	}
}
