package controller

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

func TestDisksAreCalledOldOnlyIfACopySaysSo(t *testing.T) {
	s := scene{Cluster: meta.Cluster{Nodes: []meta.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}}}
	for reported, want := range map[reconcile.Reason]reconcile.Reason{
		0:                      reconcile.Unregistered,
		reconcile.Unregistered: reconcile.Unregistered,
		reconcile.Rejoining:    reconcile.Unregistered,
		reconcile.OldDisks:     reconcile.OldDisks,
	} {
		v := view{record: &meta.Queue{Name: "q"}, waits: []wait{{1, reported, []ident.Node{2}, 0}}}
		if got := s.blockedWaiting(&v).Reason; got != want.String() {
			t.Errorf("a copy reported %q, and status says %q", reported, got)
		}
	}
}
