package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// stopLeases makes a verdict on a stop binding. A node with a stop lease may stop at any moment, so no
// later verdict relies on it. The lease is in the node's record, and ends when the node has restarted or its time is up.
//
// Invariant: a lease is granted only on a verdict that saw every earlier lease. So one change is
// proposed at a time, and a verdict that a change has overtaken is made again.
type stopLeases struct {
	*term
	proposer *proposer

	// ends is counted from the grant, or from the start of this term if that is later. So a lease is never cut short.
	ends     map[ident.Node]time.Duration
	changes  int // applied in this term
	changing bool
}

func newStopLeases(t *term, p *proposer) *stopLeases {
	l := &stopLeases{term: t, proposer: p, ends: map[ident.Node]time.Duration{}}
	for _, n := range t.state.Nodes.All() {
		if n.StopLease > 0 {
			l.ends[n.ID] = t.began + n.StopLease
		}
	}
	return l
}

// available reports whether every node can read a lease.
func (l *stopLeases) available() bool { return l.state.Upgrade.Active >= version.Third }

// set changes leases, and reports whether it has proposed that. It does not if any has changed since changes had the value asOf.
func (l *stopLeases) set(c meta.SetStopLease, asOf int, done func()) bool {
	if l.changing || l.changes != asOf {
		return false
	}
	l.changing = true
	l.proposer.propose(c, func(meta.Outcome) {
		l.changing = false
		l.changes++
		for _, id := range c.Nodes {
			l.ends[id] = l.loop.Now() + c.Lasts
		}
		done()
	})
	return true
}

// outlasting returns how long a new lease must last, if it is not to cut short one that these nodes have.
func (l *stopLeases) outlasting(asked time.Duration, nodes []ident.Node) time.Duration {
	for _, id := range nodes {
		if n, _ := l.state.Nodes.Get(id); n.StopLease > 0 {
			asked = max(asked, l.ends[id]-l.loop.Now())
		}
	}
	return asked
}

// expire ends the leases of nodes that have not stopped in time.
func (l *stopLeases) expire() {
	var over []ident.Node
	for _, n := range l.state.Nodes.All() {
		if n.StopLease > 0 && l.loop.Now() >= l.ends[n.ID] {
			over = append(over, n.ID)
		}
	}
	if len(over) > 0 {
		l.set(meta.SetStopLease{Nodes: over}, l.changes, func() {})
	}
}

// answerStop judges a stop, and sets the lease that was asked for.
func (a *answerer) answerStop(q asked) {
	var asOf int
	var change meta.SetStopLease
	judge := func() (func() any, *meta.Error) {
		nodes, err := a.state.Nodes.Select(q.request.Selection)
		if err != nil {
			return nil, err
		}
		asOf = a.stopLeases.changes
		for _, n := range nodes {
			change.Nodes = append(change.Nodes, n.ID)
		}
		return a.inspector.safeToStop(nodes)
	}
	a.startJob(q, judge, func(build func() any, done func()) {
		var verdict meta.StopVerdict
		a.offLoop(func() { verdict = build().(meta.StopVerdict) }, func() {
			defer done()
			lease := q.request.StopLease
			if lease == nil || !a.stopLeases.available() || !verdict.Safe && *lease > 0 {
				a.answer(q, verdict)
				return
			}
			if verdict.Leased = *lease > 0; verdict.Leased {
				change.Lasts = a.stopLeases.outlasting(*lease, change.Nodes)
			}
			if !a.stopLeases.set(change, asOf, func() { a.answer(q, verdict) }) {
				a.proposer.barrier(func() { a.answerStop(q) })
			}
		})
	})
}
