package multiraft

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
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
	if ev.askers == nil {
		ev.askers = map[ident.Node]rejoin.Askers{}
	}
	mesh, askers := ev.host.mesh, ev.askers[e.node]
	askers.Note(mesh.BootOf(e.node))
	ev.askers[e.node] = askers
	return q.witness.Node == mesh.Self() && askers.Attests(q.witness, mesh.Boot())
}
