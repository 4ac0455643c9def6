package multiraft

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// After a restart the disk may be an old copy, which has forgotten votes and
// entries that others rely on. So a copy stays silent until those who would know
// have vouched for the disk (see peer.Identity): a majority of the metadata
// voters, who hear from every node several times a second, and the group's other
// voters, who heard every promise that it made (standing.go). A voter that stays silent is
// waited for only for Options.WitnessWait, and not at all once another disk has
// taken its place.

type clearance struct {
	witnesses []ident.Node
	replaced  []ident.Node
	trusted   bool // the metadata voters have vouched
	waitOver  bool
}

func (h *Host) startClearance() {
	if h.mesh.FirstRun() {
		h.trusted, h.waitOver = true, true
		return
	}
	h.loop.After(askPeriod, h.askAgain)
	h.loop.After(h.opts.WitnessWait, func() {
		h.waitOver = true
		unvouched := 0
		for _, g := range h.sorted {
			if !g.cleared && g.tryClear() {
				unvouched++
			}
		}
		if unvouched > 0 {
			h.opts.Log.Warn("some voters stayed silent, so copies resume without their word that this disk is current",
				"copies", unvouched, "waited", h.opts.WitnessWait)
		}
	})
}

func (h *Host) askAgain() {
	for _, g := range h.sorted {
		g.tryClear()
	}
	if !h.waitOver {
		h.loop.After(askPeriod, h.askAgain)
	}
}

// SetWitnesses names the metadata voters.
func (h *Host) SetWitnesses(voters []ident.Node) {
	h.witnesses = voters
	h.tryTrust()
}

// SetReplaced names the disks whose nodes have come back with another.
func (h *Host) SetReplaced(disks []ident.Node) {
	if h.waitOver || slices.Equal(h.replaced, disks) {
		return
	}
	h.replaced = disks
	for _, g := range h.sorted {
		g.tryClear()
	}
}

func (h *Host) tryTrust() {
	if h.trusted {
		return
	}
	vouched := 0
	for _, n := range h.witnesses {
		if h.mesh.Vouched(n) {
			vouched++
		}
	}
	if h.trusted = vouched > len(h.witnesses)/2; h.trusted {
		for _, g := range h.sorted {
			g.tryClear()
		}
	}
}

// Unvouched returns a member that an uncleared copy is waiting for, if any.
func (g *Replica) Unvouched() ident.Node {
	if g.cleared || g.standing == nil || g.host.waitOver {
		return 0
	}
	if g.stillALearner() {
		return 0
	}
	s := g.standing
	replaced := func(w witness) bool { return slices.Contains(g.host.replaced, w.Node) }
	// No learner becomes a voter without the voters knowing, so learners are waited
	// for only when one of those can no longer be asked.
	learnersToo := slices.ContainsFunc(s.witnesses, func(w witness) bool { return w.MayVote() && replaced(w) && !s.left(w) })
	for _, w := range s.witnesses {
		if (w.MayVote() || learnersToo) && !s.settled(w) && !replaced(w) {
			return w.Node
		}
	}
	return 0
}

func (g *Replica) tryClear() bool {
	h := g.host
	if !g.cleared && !h.waitOver && g.standing == nil {
		g.standing = &standing{}
	}
	// Until the log has been replayed, the configuration may lack some witnesses, or all.
	if g.cleared || g.applied < g.hard.Commit {
		return g.cleared
	}
	if !h.waitOver {
		g.addWitnesses(g.config)
		g.askWitnesses()
	}
	// The metadata group's own voters are its witnesses.
	if !h.trusted && g.id != ident.MetaGroup || g.Unvouched() != 0 {
		return false
	}
	g.cleared = true
	g.takeStanding()
	if g.hard.Term > 1 && !h.mesh.FirstRun() {
		g.pokeAll() // What the leader has sent so far was ignored.
	}
	g.touch()
	g.changed()
	return true
}
