package multiraft

import (
	"slices"

	"github.com/drover-mq/drover/internal/ident"
)

// After a restart the disk may be an old copy, which has forgotten votes and
// entries that others rely on. So a copy stays silent until those who would know
// have vouched for the disk (see peer.Identity): a majority of the metadata
// voters, who hear from every node several times a second, and the group's other
// voters, who heard every promise that it made. A voter that stays silent is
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

// Trusted reports whether the metadata voters have vouched for this disk.
func (h *Host) Trusted() bool { return h.trusted }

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

// Unvouched returns a voter that an uncleared copy is waiting for, if any.
func (g *Group) Unvouched() ident.Node {
	i := slices.IndexFunc(g.fellows, func(f *fellow) bool {
		return f.Voter && !g.host.mesh.Vouched(f.Node) && !slices.Contains(g.host.replaced, f.Node)
	})
	if i < 0 || g.host.waitOver {
		return 0
	}
	return g.fellows[i].Node
}

func (g *Group) tryClear() bool {
	// The metadata group's own voters are its witnesses.
	if g.cleared || !g.host.trusted && g.id != ident.MetaGroup || g.Unvouched() != 0 {
		return g.cleared
	}
	g.cleared = true
	if g.hard.Term > 1 && g.stream.LastIndex() > 1 && !g.host.mesh.FirstRun() {
		g.pokeAll() // What the leader has sent so far was ignored.
	}
	g.touch()
	g.changed()
	return true
}
