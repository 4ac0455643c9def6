package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/test/model"
	"github.com/drover-mq/drover/test/model/group"
)

// Each trace here does harm in the model once a rule is taken out. Real replicas have all
// the rules, so they must refuse some step of it, and recover afterwards. Package planted
// takes the rules out of the real code, and requires these tests to fail.
func TestCounterExamplesDoNoHarm(t *testing.T) {
	for _, c := range slices.Concat(model.CounterExamples, model.Findings) {
		t.Run(c.Name, func(t *testing.T) {
			trace, err := group.ParseTrace(c.Scene.Prologue + "\n" + c.Trace)
			if err != nil {
				t.Fatal(err)
			}
			p := newReplay(t, c.Scene)
			for _, step := range trace {
				p.take(step)
				t.Logf("%-26v %v", step, p)
			}
			p.heal()
		})
	}
}

// replay takes a model's steps on real replicas. The nodes hear each other throughout, but
// a replica's messages arrive, and it campaigns, only when a step says so.
type replay struct {
	*testCluster
	scene group.Scene
	// base is the index at which the model's log begins.
	base   uint64
	extras map[*testNode]*replayed
	// sent is what has been sent since a step last looked, and late what a step held back.
	sent, late []frame
	healed     bool

	committed map[uint64]uint64 // the term of each entry that anybody has applied
	leaders   map[uint64]*Replica
	waived    bool
}

// replayed is what a replay keeps about a node.
type replayed struct {
	replica      *Replica          // as last seen
	reached      uint64            // the highest term that it has been in
	held         map[uint64]uint64 // the terms of its entries, when last seen in this run
	voteRequests []frame
	hurried      bool
	takesOffers  bool
	emptied      bool
	standIn      *testNode // runs at its address while its disk is away
	copy         *testNode // holds a copy of its disk
}

func newReplay(t *testing.T, scene group.Scene) *replay {
	p := &replay{
		testCluster: newNodes(t, 1, scene.Nodes()), scene: scene, healed: true,
		extras: map[*testNode]*replayed{}, committed: map[uint64]uint64{}, leaders: map[uint64]*Replica{},
	}
	for _, n := range p.nodes[:scene.Voters] {
		p.holders = append(p.holders, n.id())
	}
	for i, n := range p.nodes {
		unborn := slices.Contains(scene.Unborn, group.Node(i))
		p.extras[n] = &replayed{takesOffers: !unborn}
		p.intercept(n)
		if !unborn {
			p.must(n.Bootstrap(testGroup, Label{VHost: "/", Name: "q"}, member.Initial(p.holders), nil))
		}
	}
	for _, n := range p.nodes[scene.Voters:][:scene.Learners] {
		p.addLearner(n)
	}
	p.commit(1, 10) // It stores the commit index, so every disk knows of the learners.
	p.RunFor(3 * time.Second)
	p.base, p.healed = p.nodes[0].group().LastIndex(), false
	for _, x := range p.extras {
		x.takesOffers = false
	}
	p.settle()
	return p
}

// intercept takes over the messages for a node that has just started.
func (p *replay) intercept(n *testNode) {
	x := p.extras[n]
	x.replica, x.held, x.voteRequests, x.hurried = nil, map[uint64]uint64{}, nil, false
	n.mesh.Handle(peer.Raft, func(from ident.Node, msg []byte) {
		sender := slices.IndexFunc(p.nodes, func(o *testNode) bool { return o.id() == from })
		isOffer, isStandIn := kind(msg[0]) == kindSnapshot, sender < 0
		if isOffer && !x.takesOffers {
			return
		}
		if p.healed || isOffer || isStandIn {
			n.receive(from, msg)
			return
		}
		p.sent = append(p.sent, frame{p.nodes[sender], n, slices.Clone(msg)})
	})
}

// settle lets writes and frames complete.
func (p *replay) settle() { p.run(10*time.Millisecond, func() bool { return false }) }

func (p *replay) run(limit time.Duration, done func() bool) bool {
	p.Helper()
	return p.RunUntil(limit, func() bool {
		for _, n := range p.nodes {
			if r := n.group(); r != nil && !n.down {
				p.holdTimers(n, r)
				p.observe(n, r)
			} else if !n.down {
				p.observeErased(p.extras[n])
			}
		}
		return done()
	})
}

func (p *replay) holdTimers(n *testNode, r *Replica) {
	if p.healed {
		return
	}
	r.election.queued = true
	r.rejoin.beganAt = p.Now()
	if p.extras[n].hurried {
		r.rejoin.beganAt -= askPeriod
	}
}

// observe checks the model's invariants.
func (p *replay) observe(n *testNode, r *Replica) {
	x := p.extras[n]
	x.replica, x.reached = r, max(x.reached, r.Term())
	if r.lead != nil {
		if other := p.leaders[r.Term()]; other != nil && other != r {
			p.Fatalf("harm: term %d has two leaders", r.Term())
		}
		p.leaders[r.Term()] = r
	}
	if r.stopped() && !p.waived {
		p.Fatalf("harm: %s has stopped, since its history is not its leader's", n.addr)
	}
	setAside := r.lineage.keptTail.Index != 0
	for i := p.base + 1; i <= r.LastIndex(); i++ {
		term, err := r.stream.Term(i)
		switch committed := p.committed[i]; {
		case err != nil:
			continue
		case committed != 0 && term != committed && (x.held[i] == committed && !setAside || i <= r.applied && !p.waived):
			p.Fatalf("harm: %s has another entry in place of committed entry %d", n.addr, i-p.base)
		case committed == 0 && i <= r.applied:
			p.committed[i] = term
		}
		x.held[i] = term
	}
}

// observeErased notes what a replica applied in the turn that erased it.
func (p *replay) observeErased(x *replayed) {
	for i, term := range x.held {
		if i <= x.replica.applied && p.committed[i] == 0 {
			p.committed[i] = term
		}
	}
}

// heal ends the faults, and expects a leader that has every committed entry.
func (p *replay) heal() {
	p.healed = true
	clear(p.cut)
	for _, n := range p.nodes {
		if p.extras[n].standIn != nil {
			p.fault(group.PutBack, n)
		}
	}
	for _, n := range p.nodes {
		p.resumeWrites(n)
		p.extras[n].takesOffers = true
		for _, o := range p.nodes {
			n.evidence.Resume(o.id())
		}
		if r := n.group(); r != nil {
			r.election.queued = false
			r.election.restart()
		}
	}
	p.run(10*time.Second, p.recovered)
	p.waiveEmptied()
	if recovered := p.run(2*time.Minute, p.recovered); !recovered {
		p.Fatalf("harm: the group does not recover from %v", p)
	}
	l := p.findLeader().group()
	for index, term := range p.committed {
		if held, err := l.stream.Term(index); !p.waived && (index > l.LastIndex() || err == nil && held != term) {
			p.Fatalf("harm: the leader lacks committed entry %d", index-p.base)
		}
	}
}

// waiveEmptied is the operator, who gives up each disk that is gone for good. Nothing may be lost by that.
func (p *replay) waiveEmptied() {
	for _, gone := range p.nodes {
		for _, n := range p.nodes {
			if p.extras[gone].emptied && !n.down {
				n.evidence.Waive(gone.id())
			}
		}
	}
}

func (p *replay) recovered() bool {
	l := p.findLeader()
	return l != nil && !slices.ContainsFunc(p.nodes, func(n *testNode) bool {
		r := n.group()
		if r == nil || n.down || r.Diverged() || l.group().Config().Removed(r.replica) {
			return false
		}
		return r.Status() != rejoin.Active || r.Term() != l.group().Term() || r.applied != l.group().LastIndex()
	})
}
