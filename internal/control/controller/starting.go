package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// startingNodes are the nodes that have restarted, and are still starting their copies one by one.
// A copy that awaits its turn starts as soon as a client needs it, so its queue is neither blocked nor unavailable.
type startingNodes map[ident.Node]bool

// startingNodes is empty once the queues without a leader have stopped getting fewer.
func (in *inspector) startingNodes() startingNodes {
	if in.progress.StandsStill(in.loop.Now()) {
		return nil
	}
	nodes := startingNodes{}
	for id, n := range in.roster.nodes {
		if n.vitals.Rejoining && !n.Down {
			nodes[id] = true
		}
	}
	return nodes
}

// explain reports whether they may be the only reason why a group has no leader.
func (s startingNodes) explain(v *view) bool {
	isUnexplained := v.leaderlessSince != 0 && !v.awaitsMajority()
	return len(s) > 0 && isUnexplained && slices.ContainsFunc(v.record.Holders(), func(n ident.Node) bool { return s[n] })
}
