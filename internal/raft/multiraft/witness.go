package multiraft

import (
	"bytes"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A witness spares the next run the wait for a dead voter, but has it wait for the witness even if that voter is back.
// So it is named only beside a voter that is unlikely to return first. Safety rests on neither duration.
const (
	// deadAfter outlasts the restart of a process that has crashed.
	deadAfter = 3 * time.Second
	// deadAfterStop is for one that stopped in order, as when the whole cluster is being stopped node by node.
	deadAfterStop = time.Minute
)

// NameWitness follows Host.Stop. If one of the metadata's three voters is dead, it names the other as this
// run's trust.Witness, and reports that it has.
func (ev *Evidence) NameWitness() bool {
	r, mesh := ev.host.groups[ident.MetaGroup], ev.host.mesh
	if r == nil || r.Status() != rejoin.Active || !slices.ContainsFunc(r.Config().Members, ev.isDeadVoter) {
		return false
	}
	for _, m := range r.Config().Members {
		if mesh.Heard(m.Node) && !mesh.Resting(m.Node) && rejoin.MayBeWitness(r.rejoin.answer(), mesh.Self(), m.Node) {
			ev.disk.NameWitness(m.Node, mesh.BootOf(m.Node))
			return true
		}
	}
	return false
}

func (ev *Evidence) isDeadVoter(m member.Member) bool {
	mesh, after := ev.host.mesh, deadAfter
	if mesh.Resting(m.Node) {
		after = deadAfterStop
	}
	return m.Voter && !mesh.Alive(m.Node) && mesh.Since(m.Node) >= after
}

// witnessOf returns the witness that a group's replica has yet to ask.
func (ev *Evidence) witnessOf(id ident.Group) trust.Witness {
	if id != ident.MetaGroup {
		return trust.Witness{}
	}
	return ev.disk.Witness()
}

// noteAsker takes every question that is answered, and reports whether this node attests the asker's last stop.
func (ev *Evidence) noteAsker(e envelope, q question) bool {
	if e.group != ident.MetaGroup {
		return false
	}
	mesh, askers := ev.host.mesh, ev.askersOf(e.node)
	askers.Note(mesh.BootOf(e.node))
	return q.witness.Node == mesh.Self() && askers.Attests(q.witness, mesh.Boot())
}

// Resign returns a voter that has stopped while the metadata goes on without it, and this node's word never to attest that stop.
// The third voter is to keep that word, so that the two can go on even if this node then dies. It returns zeros if there is no such stop.
func (ev *Evidence) Resign() (stopped ident.Node, resigned trust.Witness, keeper ident.Node) {
	r, mesh := ev.host.groups[ident.MetaGroup], ev.host.mesh
	if r == nil || r.Status() != rejoin.Active || r.Config().Voters() != 3 {
		return 0, trust.Witness{}, 0
	}
	for _, f := range r.members.remotes {
		switch {
		case !f.Voter:
		case !mesh.Alive(f.Node) && (mesh.Resting(f.Node) || mesh.Refuses(f.Node)):
			stopped = f.Node
		case mesh.Heard(f.Node) && (r.Leader() == f.Node || r.lead != nil && r.Health(f.Replica).CaughtUp):
			keeper = f.Node
		}
	}
	if stopped == 0 || keeper == 0 {
		return 0, trust.Witness{}, 0
	}
	ev.askersOf(stopped).Resign(mesh.BootOf(stopped))
	return stopped, trust.Witness{Node: mesh.Self(), Boot: mesh.Boot(), NamedBy: mesh.BootOf(stopped)}, keeper
}

// resignationKey holds the latest node whose witness has resigned, and that witness.
const resignationKey = "resignation"

func encodeResignation(stopped ident.Node, w trust.Witness) []byte {
	return w.Append(wire.Fixed(nil, stopped))
}

// KeepResignation takes what Resign has returned on another node.
func (ev *Evidence) KeepResignation(stopped ident.Node, w trust.Witness) {
	if !ev.hasResigned(stopped, w) {
		ev.host.log.Put(resignationKey, encodeResignation(stopped, w))
	}
}

func (ev *Evidence) hasResigned(stopped ident.Node, w trust.Witness) bool {
	return w.Node != 0 && bytes.Equal(ev.host.log.Get(resignationKey), encodeResignation(stopped, w))
}

// release takes word that the witness has resigned. A sound disk had to ask it only so that it would attest no copy of that disk.
func (j *rejoiner) release() {
	ev := &j.r.host.evidence
	if j.Status() == rejoin.Asking && ev.disk.Of(ident.MetaGroup).Level == trust.Sound {
		ev.clear(ident.MetaGroup)
		j.restart()
	}
}

func (ev *Evidence) askersOf(n ident.Node) *rejoin.Askers {
	if ev.askers == nil {
		ev.askers = map[ident.Node]*rejoin.Askers{}
	}
	if ev.askers[n] == nil {
		ev.askers[n] = new(rejoin.Askers)
	}
	return ev.askers[n]
}
