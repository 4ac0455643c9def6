package controller

import (
	"bytes"
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Leases outlive the leader that granted them. The last entry names the nodes that may have any, and each of those lists
// its leases when it subscribes to the new leader. That takes them over, and so waits only for a holder that stays silent.
//
// Invariant: a node that can route under a lease is among the holders in the last committed entry, if that has a note.

// inherit begins a term.
func (ls *lessor) inherit() {
	// A new stage may have lost entries, and with them the note that counts.
	if g := &ls.leaseLog; g.note != nil && g.stage == member.Stage(ls.number) {
		ls.unheard = map[ident.Node]time.Duration{}
		for _, id := range g.holders {
			ends := g.notedAt + cmp.Or(g.left[id], leaseHold)
			ls.unheard[id], ls.mayHoldUntil[id], ls.oldLeasesEnd = ends, ends, max(ls.oldLeasesEnd, ends)
		}
	} else if ls.state.Leased {
		ls.oldLeasesEnd = ls.began + leaseHold
	}
}

// hasUnknownLeases reports whether a lease of an earlier leader may be in use that this one has not taken over.
func (ls *lessor) hasUnknownLeases() bool {
	return ls.loop.Now() < ls.oldLeasesEnd && (ls.unheard == nil || len(ls.unheard) > 0)
}

// expect must be called before the barrier behind which a node is granted a lease.
func (ls *lessor) expect(id ident.Node) { ls.mayHoldUntil[id] = ls.loop.Now() + leaseHold }

// onLeases takes a node's list of its leases.
func (ls *lessor) onLeases(from ident.Node, report *protocol.Leases) {
	if n, _ := ls.state.Nodes.Get(from); report.Term != ls.number || report.Boot != n.Boot {
		return
	}
	if report.Final {
		delete(ls.mayHoldUntil, from)
		for _, l := range ls.leases {
			delete(l.holders, from)
		}
	} else if ls.unheard[from] != 0 && ls.hasUnknownLeases() {
		ls.takeOver(from, report.Held)
	}
	delete(ls.unheard, from)
	ls.check()
}

// takeOver makes a node a holder of some exchanges, and has it drop those of which it has missed a change.
func (ls *lessor) takeOver(holder ident.Node, held []protocol.RouteAck) {
	var missed []meta.RouteChange
	for _, h := range held {
		_, current := ls.state.VHosts.Exchange(h.Exchange)
		if current == 0 {
			current = ls.state.VHosts.Routes // That is past its deletion.
		}
		l := ls.leaseOn(h.Exchange, current)
		if t := l.holders[holder]; t == nil {
			l.holders[holder] = &tenancy{expires: ls.oldLeasesEnd, acked: h.Version}
		} else {
			t.acked = min(t.acked, h.Version) // It may never get what we have granted since.
		}
		if h.Version < current {
			missed = append(missed, meta.RouteChange{Exchange: h.Exchange, To: current})
		}
	}
	if len(missed) > 0 {
		ls.c.send(holder, protocol.ToFeed{Routes: missed, Raised: ls.state.Upgrade.Active})
	}
}

// note returns what the next entry is to say about leases, or nil if a successor must assume the worst.
func (ls *lessor) note() *meta.LeaseNote {
	if ls.state.Upgrade.Active < version.Third || ls.unheard == nil && ls.hasUnknownLeases() {
		return nil
	}
	now := ls.loop.Now()
	return ls.state.Nodes.NoteLeases(ls.knownToAll(), func(id ident.Node) bool { return ls.mayHoldUntil[id] > now })
}

// annotate gives an entry its note. It adds what is left of the leases that a successor is likely to wait for.
func (ls *lessor) annotate(e *meta.Entry) {
	if e.Leases = ls.note(); e.Leases == nil || ls.state.Upgrade.Active < version.Fourth {
		return
	}
	e.LeasesLeft = map[ident.Node]time.Duration{}
	for id, ends := range ls.mayHoldUntil {
		if left := ends - ls.loop.Now(); left > 0 && (ls.unheard[id] != 0 || !ls.mesh.Alive(id)) {
			e.LeasesLeft[id] = left
		}
	}
}

// noteIsStale reports whether an entry would spare a successor some wait.
func (ls *lessor) noteIsStale() bool {
	last, next := ls.leaseLog.note, ls.note()
	return next != nil && (last == nil || next.Known > last.Known || !bytes.Equal(next.Holders, last.Holders))
}

// knownToAll returns a version up to which no holder lacks any change.
func (ls *lessor) knownToAll() (known uint64) {
	g := &ls.leaseLog
	if g.note != nil {
		known = g.note.Known
	}
	if ls.hasUnknownLeases() {
		return known
	}
	if g.unlisted != 0 {
		for name := range ls.leases {
			if !ls.holdersHave(name, g.unlisted) {
				return known
			}
		}
	}
	for _, r := range g.recent {
		if !ls.holdersHave(r.exchange, r.version) {
			return r.version - 1
		}
	}
	return ls.state.VHosts.Routes
}

// holdersHave reports whether the holders that this leader knows of have all of an exchange's changes up to a version.
func (ls *lessor) holdersHave(name meta.Name, version uint64) bool {
	l := ls.leases[name]
	return l == nil || l.known(ls.loop.Now()) >= min(version, l.version)
}

// isSettled reports whether every node routes by the present state of a route, whatever else of its exchange it may lack.
func (ls *lessor) isSettled(r route) bool {
	changed := ls.leaseLog.lastChange(r)
	if ls.hasUnknownLeases() {
		return ls.unheard != nil && changed == 0
	}
	return ls.holdersHave(r.exchange, changed)
}
