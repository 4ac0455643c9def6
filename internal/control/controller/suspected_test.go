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
