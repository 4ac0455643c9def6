package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/rawnode"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// Every group begins with the same entry, in a term that no election can give to anybody. So its first member may lead in that
// term without one, and may put it on a shelf at once. The others need no copy until that leader sends them something.
//
// Invariant: the first term has one spell of leading at most. Only the run that the first configuration names may begin it,
// and only as it makes its first copy.

// A group's log begins at this index and this term.
const firstIndex, firstTerm = 1, 1

// Bootstrap creates this node's copy of a new group, unless it ever had one. Every
// initial member must be given the same arguments.
func (h *Host) Bootstrap(id ident.Group, label Label, initial member.Config, state []byte) error {
	r, err := h.bootstrap(id, label, initial, state)
	if r != nil && r.replica == 1 {
		r.election.campaignNow()
	}
	return err
}

func (h *Host) bootstrap(id ident.Group, label Label, initial member.Config, state []byte) (*Replica, error) {
	i := slices.IndexFunc(initial.Members, func(m member.Member) bool { return m.Node == h.mesh.Self() })
	if i < 0 || h.Has(id) || h.HasErased(id) {
		return nil, nil
	}
	c := wal.Checkpoint{Index: firstIndex, Term: firstTerm, State: image{label: label, config: initial, state: state}.encode()}
	d := h.decode(id, wal.Snapshot{Checkpoint: c})
	if d.err != nil {
		return nil, d.err
	}
	return h.create(id, ident.Replica(i+1), d, c.Term), nil
}

// Births is the part of a Host that makes new groups without an election. It needs version.Sixth.
type Births struct{ host *Host }

// Births returns the host's.
func (h *Host) Births() Births { return Births{h} }

// Newborn is a group that has an empty state, and of which this node has never had a copy.
type Newborn struct {
	ID    ident.Group
	Label Label
	// Figures and Note are for its seat.
	Figures, Note []byte
}

// MayLead reports whether this node may lead new groups that begin with some members, and can reach all of those.
func (b Births) MayLead(initial member.Config) bool {
	h, first := b.host, initial.Members[0]
	isAway := func(m member.Member) bool { return !h.mesh.Alive(m.Node) || h.evidence.suspended[m.Node] }
	return first.Node == h.mesh.Self() && first.AddedIn == h.evidence.disk.Boot() && h.evidence.confirmed && !slices.ContainsFunc(initial.Members[1:], isAway)
}

// IsUnborn reports whether nothing shows that this node has ever had a copy of a group.
func (b Births) IsUnborn(id ident.Group) bool {
	h := b.host
	return !h.Has(id) && !h.HasErased(id) && h.decoding[id] == nil && h.evidence.disk.Of(id).Level == trust.Sound
}

// Alone is Host.Bootstrap for a copy that something waits for. It takes part when this returns, and leads if it may.
func (b Births) Alone(id ident.Group, label Label, initial member.Config) error {
	h := b.host
	leads := b.MayLead(initial) && b.IsUnborn(id)
	r, err := h.bootstrap(id, label, initial, nil)
	switch {
	case r == nil:
	case leads:
		r.rejoin.Start(r.replica, h.mesh.Self(), trust.Sound)
		r.hard.Vote = uint64(r.replica)
		beginLeading(r, false)
	case r.replica == 1:
		r.election.campaignNow()
		fallthrough
	default:
		r.process()
	}
	return err
}

// Together makes a shelf of some groups that are unborn, in order and no more than seat.Max, and offers it to the other members. It follows MayLead.
func (b Births) Together(tag seat.Tag, initial member.Config, groups []Newborn) *Shelf {
	seats := make([]seat.Seat, len(groups))
	for i, g := range groups {
		seats[i] = seat.Seat{
			Group: g.ID, Index: firstIndex, Term: firstTerm, Figures: g.Figures, Note: g.Note,
			VHost: g.Label.VHost, Declaration: g.Label.Declaration, Name: []byte(g.Label.Name),
		}
	}
	return b.host.shelves.found(tag, seats, 1, member.Config{}, initial, true)
}

// beginLeading has a new replica lead in the term of its only entry, which all the members in reach have, or get with their copy.
// If those must be offered a copy, it sends them nothing else until they have answered.
func beginLeading(r *Replica, mustOffer bool) {
	now := r.host.loop.Now()
	r.soft = raft.SoftState{Lead: uint64(r.replica), RaftState: raft.StateLeader}
	r.lead = &leaderState{r: r}
	rest := rawnode.Rest{HardState: r.hard, SoftState: r.soft, Electorate: r.Config()}
	for _, f := range r.members.remotes {
		if f.progress = (progress{missing: mustOffer, target: r.applied, targetSet: now}); r.members.reachable(f) {
			f.match, f.told, f.advanced, f.pace = r.applied, r.applied, now, CaughtUp
		} else {
			rest.Behind = append(rest.Behind, f.Replica)
		}
	}
	r.node.Resume(rest, func() {})
	r.lead.watch()
	r.process()
	for _, f := range r.members.remotes {
		if mustOffer && r.members.reachable(f) {
			r.out.makeOffer(f, offerPatience)
		}
	}
}
