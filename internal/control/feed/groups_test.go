package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

// records is a Local that has no copies.
type records struct {
	Local
	latest map[ident.Group]*meta.Queue
}

func (r records) Placed(q *meta.Queue)                                     { r.latest[q.Group] = q }
func (records) Wants(ident.Group, *meta.Queue) bool                        { return true }
func (records) AppendAboard(to []ident.Group, _ ident.Group) []ident.Group { return to }
func (records) IsAboard(ident.Group) bool                                  { return false }
func (records) GroupPlaced(*meta.Queue)                                    {}
func (records) Report(ident.Group) (meta.Report, bool)                     { return meta.Report{}, false }

func TestNoPlacementIsDerivedForAQueueThatMayHaveLeftItsGroup(t *testing.T) {
	const groupID, stayer, leaver = 10, 11, 12
	world, store := virtual.NewWorld(1), memnet.NewStore()
	l := world.NewLoop()
	mesh, _ := memnet.New(world).Mesh(l, store, 0, peer.Options{Addr: "n0"})
	c, local := New(l, mesh, store, Options{}), records{latest: map[ident.Group]*meta.Queue{}}
	c.local = local
	member := func(id ident.Group) *meta.Queue {
		return &meta.Queue{Group: id, Revision: 1, Generation: 1, Settled: 1, Desired: []ident.Node{mesh.Self()}, Shared: meta.Shared{Group: groupID, Revision: 1, Generation: 1}}
	}
	c.takeRecord(member(stayer))
	c.takeRecord(member(leaver))

	// The node misses that one has left, and then the group moves.
	moved, stayers := &meta.Queue{Group: groupID, Revision: 2, Generation: 2, Settled: 1, Desired: []ident.Node{mesh.Self(), 7, 8}}, new(meta.Members)
	stayers.Put(member(stayer))
	c.takeGroup(moved, stayers.Checksum())
	world.RunFor(time.Second)
	asked := c.takeSummaries(false)
	c.takeMembers(&protocol.GroupMembers{Group: groupID, Record: moved, Packed: stayers.Pack()})
	if q := local.latest[leaver]; q.Generation != 1 {
		t.Fatalf("this placement was never committed: %+v", q)
	}
	if q := local.latest[stayer]; len(asked) != 1 || q.Generation != 2 || !slices.Equal(q.Desired, moved.Desired) {
		t.Errorf("the node asked about %v, and has %+v", asked, q)
	}
	if got := c.takeSummaries(true); !slices.Equal(got, []protocol.GroupSummary{{Group: groupID, Revision: 2, Checksum: stayers.Checksum()}}) {
		t.Errorf("its summaries are %v", got)
	}
}
