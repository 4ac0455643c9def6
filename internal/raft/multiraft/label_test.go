package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

type labelReader struct {
	keeper
	read func()
}

func (m *labelReader) Restore(state any) {
	m.read()
	m.keeper.Restore(state)
}

// A queue charges its memory and its room on disk to its vhost as soon as it has a state.
func TestAMachineKnowsItsLabelWhileItIsRestored(t *testing.T) {
	c := newCluster(t, 1, 3)
	n, want := c.nodes[0], Label{VHost: "shop", Name: "orders"}
	var got Label
	n.opts.NewMachine = func(r *Replica) Machine { return &labelReader{read: func() { got = r.Label() }} }
	c.must(n.Bootstrap(testGroup+1, want, member.Initial([]ident.Node{n.id()}), nil))
	if c.RunFor(time.Second); got != want {
		t.Errorf("the label was %v", got)
	}
}
