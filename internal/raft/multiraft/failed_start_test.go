package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

func TestNoCopyRunsAfterAStartThatFailed(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[0]
	c.must(n.Bootstrap(testGroup+1, Label{VHost: "/", Name: "unreadable"}, member.Initial([]ident.Node{n.id()}), nil))
	c.RunFor(time.Second)

	opts := n.opts
	opts.Decode = func(g ident.Group, state []byte) (any, error) {
		if g != testGroup {
			return nil, errors.New("it cannot be read")
		}
		return decodeKeeper(g, state)
	}
	again := New(n.loop, n.mesh, n.log, opts)
	if err := again.Start(ReadSaved(n.log, 0, nil)); err == nil || again.Replica(testGroup) == nil || len(again.dirty) > 0 {
		t.Errorf("the start ends with %v, and %d copies are about to run", err, len(again.dirty))
	}
}
