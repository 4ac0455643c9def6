package group

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// witness is a trust.Witness.
type witness struct {
	node          set // at most one
	boot, namedBy uint8
}

// askers is a rejoin.Askers.
type askers struct{ latest, earlier, attestsFrom uint8 }

// stop has n name a witness and start again with its mark. A PowerCut that follows makes that a reboot.
// The product names one only beside a dead voter, but safety must not rest on that.
func (m *Model) stop(n, peer Node) bool {
	r, id := &m.replicas[n], m.scene.Siblings.id
	isAtRest := r.presence == present && r.store == r.disk && m.rejoinOf(n).Status() == rejoin.Active
	if !isAtRest || !rejoin.MayBeWitness(m.rejoiner.real(m.describe(n)), id(n), id(peer)) {
		return false
	}
	r.witness = witness{only(peer), m.boots[peer], m.boots[n]}
	m.sync(n)
	return m.restart(n, trust.Sound, 0)
}

// noteAsker reports whether n attests the asker's last stop. Questions are never late, so they are of its present run.
func (m *Model) noteAsker(n, asker Node) bool {
	noted, w := &m.replicas[n].askers[asker], m.replicas[asker].witness
	real := noted.real()
	real.Note(ident.Boot(m.boots[asker]))
	*noted = when(m.keeps(WitnessRemembers), askersOf(real))
	if !m.keeps(WitnessStaysUp) {
		w.boot = m.boots[n]
	}
	return w.node.has(n) && real.Attests(trust.Witness{Boot: ident.Boot(w.boot), NamedBy: ident.Boot(w.namedBy)}, ident.Boot(m.boots[n]))
}

func (a askers) real() rejoin.Askers {
	return rejoin.Askers{Latest: ident.Boot(a.latest), Earlier: ident.Boot(a.earlier), AttestsFrom: ident.Boot(a.attestsFrom)}
}

func askersOf(a rejoin.Askers) askers {
	return askers{uint8(a.Latest), uint8(a.Earlier), uint8(a.AttestsFrom)}
}

// release has a sound n hear that its witness has resigned, which that may have done in an earlier run. A resignation
// of which n never hears only takes an attestation away, as a restart of the witness does.
func (m *Model) release(n, peer Node) bool {
	r, noted := &m.replicas[n], &m.replicas[peer].askers[n]
	if !r.witness.node.has(peer) || r.presence != present || r.level != trust.Sound || m.rejoinOf(n).Status() != rejoin.Asking {
		return false
	}
	if real := noted.real(); r.witness.boot == m.boots[peer] && m.keeps(WitnessResigns) {
		real.Resign(ident.Boot(r.witness.namedBy))
		*noted = askersOf(real)
	}
	r.witness = witness{}
	m.start(n)
	return true
}
