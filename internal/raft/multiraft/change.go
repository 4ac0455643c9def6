package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Health is what a leader knows of a member.
type Health struct {
	Live      bool // its node is alive, and it is not halted
	Fresh     bool // it has answered lately; see Replica.Probe
	CaughtUp  bool
	Owing     bool          // it has yet to reach where the log ended when it was last probed
	Lost      bool          // its node has erased it
	Halted    bool          // it was stopped after a fault, until its node restarts
	Silence   time.Duration // since it last answered
	Match     uint64        // the last entry that it is known to have
	BytesLeft int64         // of a snapshot on its way there
}

// Health describes a member of a group that this copy leads.
func (g *Replica) Health(r ident.Replica) Health {
	f := g.remote(r)
	if f == nil {
		return Health{Live: true, Fresh: true, CaughtUp: true}
	}
	h := Health{
		Live: g.host.mesh.Alive(f.Node) && !f.halted, CaughtUp: f.caughtUp, Lost: f.lost, Halted: f.halted,
		Fresh: f.answered != 0 && g.host.loop.Now()-f.answered <= freshMax,
		Owing: f.match < f.target, Match: f.match,
		Silence: g.host.loop.Now() - f.answered,
	}
	if f.offer != nil {
		h.BytesLeft = f.offer.bytesLeft
	}
	return h
}

// Probe asks for fresh answers from all members. OnChange follows them.
func (g *Replica) Probe() {
	if g.leading {
		g.wake()
	}
}

// Changing reports whether a membership change is waiting to be applied.
func (g *Replica) Changing() bool { return g.changing }

// Change proposes a membership change. Whether it took effect shows in Config,
// and only there: nothing records that a change is in progress.
func (g *Replica) Change(ch member.Change) error {
	defer g.surviveCorruption()
	// Leading includes an entry committed in this term. Without one, changes
	// from two terms could make disjoint majorities.
	if g.process(); !g.leading {
		return ErrNotLeader
	}
	if g.changing || g.raft.ProposeConfChange(raftpb.ConfChange{Context: ch.Append(nil)}) != nil {
		return ErrBusy
	}
	g.changing = true
	g.wake()
	g.touch()
	return nil
}

// decodeChange returns a change that Apply refuses if the data is malformed.
func decodeChange(data []byte) member.Change {
	var cc raftpb.ConfChange
	if cc.Unmarshal(data) != nil {
		return member.Change{}
	}
	return member.ReadChange(wire.NewReader(cc.Context))
}

// pending is the configuration that would follow if all of the log committed.
func (g *Replica) pendingConfig() member.Config {
	c, _ := configAfter(g.config, storage{g}, g.applied+1, g.stream.LastIndex())
	return c
}

// entrySource is a log, as far as configAfter needs one.
type entrySource interface {
	Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error)
}

// configAfter applies to c the changes among the entries from first to last.
func configAfter(c member.Config, log entrySource, first, last uint64) (member.Config, error) {
	for first <= last {
		entries, err := log.Entries(first, last+1, 4<<20)
		if err != nil {
			return c, err
		}
		for _, e := range entries {
			if first++; e.Type != raftpb.EntryNormal {
				c, _ = c.Apply(decodeChange(e.Data))
			}
		}
	}
	return c, nil
}

func (g *Replica) applyChange(data []byte) {
	ch := decodeChange(data)
	next, err := g.config.Apply(ch)
	if err != nil {
		return // Every copy refuses it alike.
	}
	removed := g.envelope(kindRemoved, ch.Replica)
	if ch.Op == member.AddLearner {
		ch.Replica = g.config.NextReplica
	}
	before := g.electorate()
	g.setConfig(next)
	g.calledUp = g.countsReserves()
	g.reseat(before)
	if ch.Op == member.Remove || ch.Op == member.Adopt || ch.Op == member.Promote && next.Voters()%2 == 1 {
		// Commit indexes ride on the next entry, and after a move none may come.
		// Copies that forgot such a promotion would need a voter that the group can spare.
		g.stream.Append(g.hard, nil)
	}
	if !g.isRaftLeader() {
		return
	}
	switch f := g.remote(ch.Replica); {
	case ch.Op == member.AddLearner:
		// The round makes the offer, after the entries being applied now.
		f.missing, g.lastRound = true, 0
	case ch.Op == member.Remove:
		g.tellRemoved(removed)
	}
	g.wake()
}

// setConfig keeps remotes, and the watch on their nodes, in step with c. The caller
// sees to it that Raft has c too.
func (g *Replica) setConfig(c member.Config) {
	h := g.host
	g.config, g.calledUp = c, false
	for _, m := range c.Members {
		if f := g.remote(m.Replica); f != nil {
			f.Member = m
		} else if m.Replica != g.replica {
			g.remotes = append(g.remotes, &remote{Member: m})
			h.watch(m.Node)
		}
	}
	g.remotes = slices.DeleteFunc(g.remotes, func(f *remote) bool {
		if _, stays := c.Find(f.Replica); stays {
			return false
		}
		f.withdraw()
		h.unwatch(f.Node)
		return true
	})
	g.setGuest(g.guest)
	g.changed()
}

// setGuest notes a sender, if it is newer than our configuration. It may be the
// leader, and unless its node is watched we would trust it for ever.
func (g *Replica) setGuest(m member.Member) {
	if m.Replica < g.config.NextReplica || g.halted {
		m = member.Member{}
	}
	if m.Node != 0 {
		g.host.watch(m.Node)
	}
	if g.guest.Node != 0 {
		g.host.unwatch(g.guest.Node)
	}
	g.guest = m
}

func (h *Host) watch(n ident.Node) {
	if h.shared[n]++; h.shared[n] == 1 {
		h.mesh.Watch(n)
	}
}

func (h *Host) unwatch(n ident.Node) {
	if h.shared[n]--; h.shared[n] == 0 {
		delete(h.shared, n)
		h.mesh.Unwatch(n)
	}
}
