package controller

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

func TestQueuesThatOnlyAwaitAPlanCostStatusNothing(t *testing.T) {
	tr := &tracker{
		term:   &term{loop: virtual.NewWorld(1).NewLoop()},
		roster: &roster{nodes: map[ident.Node]*node{1: {Node: meta.Node{ID: 1, State: meta.Draining}}}},
	}
	add := func(g ident.Group, reason reconcile.Reason) {
		tr.setView(&track{}, view{record: &meta.Queue{Group: g, Durable: true, Desired: []ident.Node{1}}, leader: 1, reason: reason})
	}
	for g := range ident.Group(100) {
		add(100+g, 0)
	}
	add(200, reconcile.Halted)
	in := &inspector{tracker: tr, planner: &planner{tracker: tr, wanted: true}}
	if got := len(slices.Collect(in.suspected)); got != 1 {
		t.Errorf("while a plan is under way, status looks at %d queues, of which one is blocked", got)
	}
	in.planner.wanted = false
	if got := len(slices.Collect(in.suspected)); got != 101 {
		t.Errorf("after a plan that has placed none of 101 queues, status looks at %d", got)
	}
}

func TestStatusVisitsOnlyThePlacementGroupsThatAreInTrouble(t *testing.T) {
	d := newDesk(t)
	d.placements, d.shelved = 200, true
	d.declare(1000)
	d.lead()
	l := d.m.leader
	d.reportAll()
	led, queues := 0, 0
	for g := range l.tracker.groups.All() {
		if g.isLedBy(d.nodes[7]) {
			led, queues = led+1, queues+g.size
		}
	}
	d.apply(meta.SetHealth{Node: d.nodes[7], Down: true})
	d.finishParts()
	for a := range l.inspector.suspected {
		if a.group != nil {
			queues -= a.queues
		}
	}
	if visited := l.tracker.troubled.Len(); led == 0 || visited != led || queues != 0 {
		t.Errorf("%d groups have lost their leaders, status visits %d, and it misses %d queues", led, visited, queues)
	}
	d.apply(meta.Join{Node: claimOf(l.roster.nodes[d.nodes[7]].Node)})
	if d.reportAll(); len(l.tracker.troubledGroups()) > 0 || l.tracker.troubled.Len() > 0 {
		t.Errorf("once all are led again, status still visits %d groups", l.tracker.troubled.Len())
	}
}
