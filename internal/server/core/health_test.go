package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

// awaitWarnings waits until the status, asked at a node, has exactly these codes, and returns its warnings.
func (r *rig) awaitWarnings(at *machine, codes ...health.Code) []health.Warning {
	r.Helper()
	var got []health.Warning
	for range 60 {
		r.RunFor(time.Second)
		status := call(r, at, at.Feed.Status)
		got = status.Warnings
		if status.Health != health.Worst(got) {
			r.Fatalf("health is %s with %v", status.Health, got)
		}
		if slices.EqualFunc(got, codes, func(w health.Warning, c health.Code) bool { return w.Code == c }) {
			return got
		}
	}
	r.Fatalf("the warnings are %v, want %v", got, codes)
	return nil
}

func TestANodesWarningShowsAtEveryOtherUntilItIsCleared(t *testing.T) {
	r := newRig(t, 1, 3)
	r.awaitWarnings(r.nodes[0])
	r.nodes[2].Health.Raise(health.PublishersBlocked, "test", "publishers are blocked")
	if got := r.awaitWarnings(r.nodes[1], health.PublishersBlocked); got[0].Message != "n2: publishers are blocked" {
		t.Errorf("the message is %q", got[0].Message)
	}
	r.nodes[2].Health.Clear(health.PublishersBlocked, "test")
	r.awaitWarnings(r.nodes[1])
}

func TestStatusNamesASkewedClock(t *testing.T) {
	for skewed := range 3 { // The metadata leader's own is one of them.
		r := newRig(t, 1, 3)
		r.nodes[skewed].loop.WallOffset = -time.Hour
		if got := r.awaitWarnings(r.nodes[0], health.ClockSkew); !strings.HasSuffix(got[0].Message, ": "+r.nodes[skewed].name+" by -3600 s") {
			t.Errorf("the message is %q", got[0].Message)
		}
		r.nodes[skewed].loop.WallOffset = 0
		r.awaitWarnings(r.nodes[0])
	}
}

func TestAFrozenNodeShowsDuringAndAfterTheFreeze(t *testing.T) {
	r := newRig(t, 1, 3)
	r.nodes[2].loop.Pause()
	r.awaitWarnings(r.nodes[0], health.NodeDown)
	r.RunFor(5 * time.Second)
	r.nodes[2].loop.Resume()
	r.awaitWarnings(r.nodes[0], health.NodeFrozen)
	r.awaitWarnings(r.nodes[0])
}

func TestANodeKnowsByItselfThatTheMetadataIsGone(t *testing.T) {
	r := newRig(t, 1, 3)
	r.crash(r.nodes[1], r.nodes[2])
	r.await("the warning", func() bool {
		return slices.ContainsFunc(r.nodes[0].Health.Warnings(), func(w health.Warning) bool { return w.Code == health.NoMetadata })
	})
	if said := r.nodes[0].Health.Message(health.NoMetadata, ""); !strings.HasSuffix(said, meta.NoLeaderLastResort) {
		t.Errorf("without most of its voters it says: %s", said)
	}
}

func TestStatusSaysThatNoNodeTakesClients(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via := r.nodes[0]
		for i, n := range r.nodes {
			r.do(via, meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{n.name}}, On: true})
			r.RunFor(5 * time.Second)
			warnings := call(r, via, via.Feed.Status).Warnings
			if warns := slices.ContainsFunc(warnings, func(w health.Warning) bool { return w.Code == health.NoNodeOpen }); warns != (i == len(r.nodes)-1) {
				r.Errorf("with %d nodes in maintenance, the warnings are %v", i+1, warnings)
			}
		}
	})
}

func TestStatusSaysThatAnImportHasLeftAnExchangeUnbound(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via, x := r.nodes[0], meta.Exchange{VHost: "/", Name: "x", Type: "direct", Durable: true}
		unfinished := x
		unfinished.Unfinished = true
		for _, end := range []meta.Command{meta.DeleteExchange{VHost: "/", Name: "x"}, meta.Import{Definitions: meta.Definitions{Exchanges: []meta.Exchange{x}}}} {
			for i, cmd := range []meta.Command{meta.Import{Definitions: meta.Definitions{Exchanges: []meta.Exchange{unfinished}}}, end} {
				r.do(via, cmd)
				warnings := call(r, via, via.Feed.Status).Warnings
				if warns := slices.ContainsFunc(warnings, func(w health.Warning) bool { return w.Code == health.ImportUnfinished }); warns != (i == 0) {
					r.Errorf("after %+v the warnings are %v", cmd, warnings)
				}
			}
		}
	})
}
