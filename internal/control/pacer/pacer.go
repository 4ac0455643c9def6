// Package pacer lets the nodes that lead moves learn each other's rates and backlogs, and how their clients fare.
//
// Each tells the metadata's leader, which answers with the sums. The leader decides nothing and
// stores nothing, so another can take over at any time. A node that gets no answer slows down.
package pacer

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
)

// lifePeriods is for how many of its periods a tally counts, unless its node replaces it.
const lifePeriods = 3

// patience is how long an answer is awaited. A busy leader's late answer still says how clients fare.
const patience = time.Second

type statement struct {
	From   ident.Node    `cbor:"1,keyasint"`
	Tally  sched.Tally   `cbor:"2,keyasint"`
	Period time.Duration `cbor:"3,keyasint"`

	heardAt time.Duration
}

// Pool implements sched.Pool. It is used only on the loop.
type Pool struct {
	loop    loop.Loop
	mesh    *peer.Mesh
	self    ident.Node
	cluster func() *meta.Cluster
	desk    *inquiry.Desk[statement, sched.Tally]
	heard   []statement
}

// New returns a pool. cluster may return nil.
func New(l loop.Loop, mesh *peer.Mesh, s *sched.Scheduler, cluster func() *meta.Cluster) *Pool {
	p := &Pool{loop: l, mesh: mesh, self: mesh.Self(), cluster: cluster}
	p.desk = inquiry.New(l, mesh, peer.Pace, func(said statement, reply func(sched.Tally)) {
		if said.From != p.self {
			s.Attend() // The metadata's leader may lead no moves, and its clients feel them most.
		}
		reply(p.add(said))
	})
	mesh.Handle(peer.Strain, func(from ident.Node, msg []byte) { hearStrain(s, from, msg) })
	return p
}

// add takes a node's statement in place of its last, and returns the sum of all.
func (p *Pool) add(said statement) (sum sched.Tally) {
	said.heardAt = p.loop.Now()
	p.heard = append(slices.DeleteFunc(p.heard, func(old statement) bool {
		return old.From == said.From || said.heardAt-old.heardAt > lifePeriods*old.Period
	}), said)
	for _, s := range p.heard {
		sum = sum.Plus(s.Tally)
	}
	return sum
}

// Nodes implements sched.Pool.
func (p *Pool) Nodes() int {
	if c := p.cluster(); c != nil {
		return max(len(c.Nodes), 1)
	}
	return 1
}

// Exchange implements sched.Pool.
func (p *Pool) Exchange(own sched.Tally, period time.Duration, done func(sum sched.Tally)) {
	c := p.cluster()
	if c == nil || c.Upgrade.Active < version.Third {
		done(own)
		return
	}
	silence := own
	if silence.Unanswered = true; c.Leader == 0 {
		done(silence)
		return
	}
	said := statement{From: p.self, Tally: own, Period: period}
	if c.Upgrade.Active < version.Sixth {
		said.Tally.Late, said.Tally.Spread = 0, 0
	}
	p.desk.Ask(c.Leader, said, patience, func(sum sched.Tally, answered bool) {
		if !answered {
			sum = silence
		}
		done(sum)
	})
}
