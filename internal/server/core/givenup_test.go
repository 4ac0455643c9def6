package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/test/known"
)

func TestGivenUpVotersThatReturnTogetherDoNotLeadTheOldMetadata(t *testing.T) {
	known.Bug(t, "given-up-voters-serve-the-old-metadata", "a voter that was given up leads the old metadata")
	r := newRig(t, 1, 3)
	r.stop(r.nodes...)
	for _, n := range r.nodes { // With their marks they need not hear all voters, as after a power cut.
		n.anchor, n.flags = memnet.NewAnchor(), func(c *Config) { c.Memory = r.net.Memory(n.name) }
	}
	r.start(r.nodes...)
	r.converge(r.nodes[0])
	survivor, givenUp := r.nodes[0], r.nodes[1:]
	r.stop(givenUp...)
	r.RunFor(5 * time.Second)
	r.recover(survivor, r.assess(survivor, ident.MetaGroup, r.nodes))
	r.net.Delay = func(from, to string) time.Duration {
		if from == survivor.name || to == survivor.name {
			return 300 * ms
		}
		return ms
	}
	r.start(givenUp...)
	leadsOldMetadata := func(n *machine) bool {
		replica := n.Raft.Replica(ident.MetaGroup)
		return replica != nil && replica.Leading()
	}
	if r.RunUntil(3*time.Second, func() bool { return slices.ContainsFunc(givenUp, leadsOldMetadata) }) {
		t.Error("a voter that was given up leads the old metadata")
	}
}
