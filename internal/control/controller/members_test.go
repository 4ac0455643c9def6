package controller

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

// packingScene has the leader's own node owed all placement groups, and the first batch of them being packed.
func packingScene(t *testing.T) (d *desk, self *node, got map[ident.Group]*protocol.GroupMembers) {
	d, got = newDesk(t), map[ident.Group]*protocol.GroupMembers{}
	d.placements, d.unbound = 8, true
	d.declare(4000)
	d.lead()
	l := d.m.leader
	l.mesh.Handle(peer.ToFeed, func(_ ident.Node, msg []byte) {
		if m := new(protocol.ToFeed); meta.Decode(msg, m) == nil && m.Update != nil && m.Update.Members != nil {
			got[m.Update.Members.Group] = m.Update.Members
		}
	})
	self = l.roster.nodes[d.nodes[0]]
	l.publisher.openStream(self)
	for _, id := range l.tracker.groups.IDs() {
		l.tracker.oweMembers(self, id)
	}
	if !d.world.RunUntil(time.Second, func() bool { return l.tracker.isPacking }) {
		t.Fatal("the members are packed on the loop")
	}
	return d, self, got
}

// A node takes a group's members in the place of all that it had, and no later update repeats what came before them.
func TestMembersThatChangeWhileTheyArePackedAreSentAsTheyAreNow(t *testing.T) {
	d, _, got := packingScene(t)
	queues, ids := &d.m.state.Queues, d.m.leader.tracker.groups.IDs()
	d.apply(meta.DeleteQueue{Group: queues.PlacementGroup(ids[0]).MemberIDs()[0]})
	d.apply(meta.Place{Placements: []meta.Placement{{Group: ids[1], Generation: 1, Desired: d.nodes[:3]}}})
	d.apply(meta.UngroupQueues{Queues: queues.PlacementGroup(ids[2]).MemberIDs()})
	d.world.RunFor(50 * time.Millisecond)
	for _, id := range ids {
		members, err := meta.UnpackMembers(got[id].Packed)
		sent := protocol.GroupSummary{Group: id, Checksum: members.Checksum()}
		if got[id].Record != nil {
			sent.Revision = got[id].Record.Revision
		}
		if want := protocol.Summarize(id, queues.PlacementGroup(id)); err != nil || sent != want {
			t.Errorf("the node was sent %+v, and the metadata has %+v (%v)", sent, want, err)
		}
	}
}

func TestMembersAreNotSentToALaterSubscription(t *testing.T) {
	d, self, got := packingScene(t)
	d.m.leader.publisher.openStream(self)
	if d.world.RunFor(50 * time.Millisecond); len(got) > 0 {
		t.Errorf("the node was sent %d groups that it may have", len(got))
	}
}
