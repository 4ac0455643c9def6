package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Its successor would be sent the same flood, and every node's reports as well.
func TestTheMetadatasLeaderKeepsItsTermThroughALongTurnButNotAnEndlessOne(t *testing.T) {
	for length, keeps := range map[time.Duration]bool{4 * time.Second: true, 8 * time.Second: false} {
		for seed := range uint64(6) {
			var cpu time.Duration
			r := newRig(t, seed, 5, func(c *Config) { c.CPUTime = func() time.Duration { return cpu } })
			r.RunFor(20 * time.Second) // The links fall idle.
			leads := func(n *machine) bool { g := n.Raft.Replica(ident.MetaGroup); return g != nil && g.Leading() }
			leader := r.nodes[slices.IndexFunc(r.nodes, leads)]
			term := leader.Raft.Replica(ident.MetaGroup).Term()
			leader.loop.Swamp(length, 100*ms)
			cpu += length // Otherwise it would take itself for sick, and hand over.
			r.RunFor(length + 2*time.Second)
			if kept := leads(leader) && leader.Raft.Replica(ident.MetaGroup).Term() == term; kept != keeps {
				t.Errorf("seed %d: after a turn of %v, it has kept its term: %t", seed, length, kept)
			}
		}
	}
}

func TestABurstOfDeclarationsWaitsInLineForAsLongAsTheLineMoves(t *testing.T) {
	const count = 10_000
	r := newRig(t, 1, 3, func(c *Config) { c.SegmentBytes = 16 << 20 })
	for _, n := range r.nodes {
		slowDisk(r, n, rhythm{length: 1000 * ms})
	}
	asker, answered, began := r.nodes[1], 0, r.Now()
	asker.loop.Post(func() {
		for i := range count {
			asker.Feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true}, func(_ meta.Result, err error) {
				r.must(err)
				answered++
			})
		}
	})
	if !r.RunUntil(10*time.Minute, func() bool { return answered == count }) || r.Now()-began < 25*time.Second {
		t.Fatalf("%d were answered in %v", answered, r.Now()-began)
	}
}
