package steward

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// A drain's targets reserve room for the copies that they are to get. Only a queue's leader knows its size of the
// moment, so each node tells each target the sum over the queues that it leads. The sum is derived from the placement,
// and is repeated while it stands, so a restart of either node loses it for a second at most.
//
// Growth is told in the turn that admits it. The target's window is charged for it until a round trip has ended, and by
// then the target's offer includes the new sum. So no two leaders can count on the same room.

const (
	// slightBytes is the size under which a copy reserves nothing, so that the move of an idle queue pays nothing for it.
	slightBytes = 4 << 10
	// A sum is told a little too high, by a claimShare-th and claimSlackBytes, so that most publishes need not tell it again.
	claimShare      = 64
	claimSlackBytes = 32 << 10
	// claimLasts is for how long a target believes a node that has stopped repeating its sum. That covers an election.
	claimLasts = 5 * reviewPeriod
)

// reservations are those that this node asks of others, and those that it grants.
type reservations struct {
	ledger *room.Account
	tell   func(target ident.Node, bytes int64)

	moves   map[ident.Group][]arrival
	targets map[ident.Node]*target
	// firstBytes is the size that each member of a placement group had when it got into moves.
	firstBytes map[ident.Group]int64
	claims     map[ident.Node]claim
	// missedBytes is what this node has let in for each target since that went down, as far as the queues still hold it.
	missedBytes map[ident.Node]int64
	missedParts map[copyKey]int64
}

// copyKey names a queue's copy on a node.
type copyKey struct {
	group ident.Group
	node  ident.Node
}

// arrival is what one copy has yet to bring to a node.
type arrival struct {
	node  ident.Node
	bytes int64
}

// target has the sum of the arrivals at one node, and what that node was last told.
type target struct{ bytes, toldBytes int64 }

// claim is the sum that another node has told this one.
type claim struct {
	bytes int64
	at    time.Duration
}

func (s *Steward) newReservations(ledger *room.Account) *reservations {
	return &reservations{
		ledger: ledger, moves: map[ident.Group][]arrival{}, targets: map[ident.Node]*target{}, claims: map[ident.Node]claim{},
		missedBytes: map[ident.Node]int64{}, missedParts: map[copyKey]int64{}, firstBytes: map[ident.Group]int64{},
		tell: func(n ident.Node, bytes int64) {
			// The answer matters only for its frame, which brings the target's new offer.
			s.desk.Ask(n, question{Reserver: s.mesh.Self(), ReserveBytes: bytes}, inquiryWait, func(Testimony, bool) {})
		},
	}
}

// reserve brings a group's reservations up to date, for when it has grown by some bytes. Its copy is nil if this node has none.
func (s *Steward) reserve(w *group, g *multiraft.Replica, growthBytes int64) {
	var arrivals []arrival
	if g != nil && s.mayMove(w) && g.Leading() && g.Bytes()+growthBytes >= slightBytes {
		arrivals = s.arrivals(w.record, g, growthBytes)
	}
	s.reserved.set(w.id, arrivals)
}

// mayMove is false for nearly every queue, which then pays nothing for reservations.
func (s *Steward) mayMove(w *group) bool {
	return w.record != nil && (len(w.record.Leaving) > 0 || s.earmarks.byGroup[w.record.PlacedAs()] != nil)
}

// arrivals returns what the queue has yet to bring to each target, beyond what is earmarked there.
func (s *Steward) arrivals(record *meta.Queue, g *multiraft.Replica, growthBytes int64) (arrivals []arrival) {
	members, targets := g.Config().Members, s.earmarks.earmarked(record)
	if record.IsGrouped() { // The earmark is for all members, so it covers none of this one's growth.
		ownBytes := s.reserved.noteSize(record.Group, g.Bytes())
		for i := range targets {
			targets[i].bytes = min(targets[i].bytes, ownBytes)
		}
	}
	if record.Group != ident.MetaGroup && slices.ContainsFunc(members, s.isBeingDrained) {
		for _, n := range record.Desired {
			if !slices.ContainsFunc(targets, func(a arrival) bool { return a.node == n }) {
				targets = append(targets, arrival{node: n})
			}
		}
	}
	for _, t := range targets {
		bytes := max(g.Bytes()-t.bytes, 0)
		if i := slices.IndexFunc(members, func(m member.Member) bool { return m.Node == t.node }); i >= 0 {
			switch h := g.Health(members[i].Replica); {
			case members[i].MayVote() && (!s.earmarks.needed[t.node.Machine()] || h.Live && h.CaughtUp && !h.Filling):
				continue
			case h.Filling || h.CaughtUp && !members[i].MayVote():
				bytes = h.Bytes
			case members[i].MayVote(): // Its offer does not show what it has missed, and the drain waits until it has that too.
				bytes = min(s.reserved.bytesOf(record.Group, t.node), g.Bytes())
			default:
				bytes = g.Bytes()
			}
		}
		arrivals = append(arrivals, arrival{t.node, bytes + growthBytes})
	}
	return arrivals
}

func (s *Steward) isBeingDrained(m member.Member) bool {
	if s.cluster == nil {
		return false
	}
	node, _ := s.cluster.Node(m.Node)
	return m.MayVote() && node.State == meta.Draining && !node.Superseded
}

// groups returns, in order, those that have a target.
func (r *reservations) groups() []ident.Group { return slices.Sorted(maps.Keys(r.moves)) }

// noteSize returns the first size that it has been given for a queue.
func (r *reservations) noteSize(id ident.Group, bytes int64) int64 {
	if _, has := r.firstBytes[id]; !has {
		r.firstBytes[id] = bytes
	}
	return r.firstBytes[id]
}

func (r *reservations) bytesOf(id ident.Group, n ident.Node) int64 {
	if i := slices.IndexFunc(r.moves[id], func(a arrival) bool { return a.node == n }); i >= 0 {
		return r.moves[id][i].bytes
	}
	return 0
}

func (r *reservations) set(id ident.Group, arrivals []arrival) {
	for _, a := range r.moves[id] {
		r.target(a.node).bytes -= a.bytes
	}
	if len(arrivals) == 0 {
		delete(r.moves, id)
		delete(r.firstBytes, id)
		return
	}
	r.moves[id] = arrivals
	for _, a := range arrivals {
		t := r.target(a.node)
		t.bytes += a.bytes
		if t.bytes > t.toldBytes {
			r.announce(a.node, t)
		}
	}
}

func (r *reservations) target(n ident.Node) *target {
	if r.targets[n] == nil {
		r.targets[n] = new(target)
	}
	return r.targets[n]
}

func (r *reservations) announce(n ident.Node, t *target) {
	t.toldBytes = t.bytes + t.bytes/claimShare + claimSlackBytes
	if t.bytes == 0 {
		t.toldBytes = 0
		delete(r.targets, n)
	}
	r.tell(n, t.toldBytes)
}

// grant always takes a node's sum. If it does not fit, the planner gives the copies another target or takes their moves back.
func (r *reservations) grant(to ident.Node, c claim) {
	r.ledger.Reserve(c.bytes - r.claims[to].bytes)
	r.claims[to] = c
	if c.bytes == 0 {
		delete(r.claims, to)
	}
}

// review runs every reviewPeriod.
func (r *reservations) review(now time.Duration) {
	for _, n := range slices.Sorted(maps.Keys(r.targets)) {
		r.announce(n, r.targets[n])
	}
	for n, c := range r.claims {
		if now-c.at >= claimLasts {
			r.grant(n, claim{})
		}
	}
}
