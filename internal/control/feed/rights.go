package feed

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

// A revocation is reported as done without a few silent nodes, since they will find themselves cut off (package
// controller). But one of them may find other company first, and serve on without the feed. That company knows
// of the revocation, so such a node asks those that it hears, in turn.
//
// A node whose disk has stalled gets no feed either. The leader sends it the rights unasked, and waits for its answer.

// compareAfterTicks outlasts an election, after which the feed brings the rights anyway.
const compareAfterTicks = 5

// tickRights asks one node whether it knows of a revocation that this one has missed.
func (c *Client) tickRights() {
	if c.Connected() || !c.synced {
		c.unfedTicks = 0
		return
	}
	if c.unfedTicks++; c.unfedTicks < compareAfterTicks {
		return
	}
	cl := c.Cluster()
	company := slices.DeleteFunc(slices.Clone(cl.Nodes), func(n meta.Node) bool { return n.ID == c.mesh.Self() || !c.mesh.Reaches(n.ID) })
	if len(company) > 0 {
		held := protocol.Rights{Version: cl.Version}
		c.mesh.Send(company[c.unfedTicks%len(company)].ID, peer.ToFeed, meta.Encode(protocol.ToFeed{Rights: &held}))
	}
}

// onRights answers that question, or takes the answer. Versions grow across a recovery of the metadata too.
func (c *Client) onRights(from ident.Node, theirs *protocol.Rights) {
	cl := c.Cluster()
	switch {
	case !c.synced:
	case theirs.Version < cl.Revoked && theirs.Access == nil:
		later := protocol.Rights{Version: cl.Version, Access: cl.Access}
		c.mesh.Send(from, peer.ToFeed, meta.Encode(protocol.ToFeed{Rights: &later}))
	case theirs.Access == nil:
	case theirs.FromLeader:
		if theirs.Version > cl.Version {
			c.seq = 0 // No update of an earlier leader may bring the old rights back.
			c.takeRights(theirs.Access)
		}
		c.send(from, protocol.ToController{Enforces: c.Cluster().Version})
	case theirs.Version > cl.Version && !c.Connected():
		c.takeRights(theirs.Access)
	}
}

func (c *Client) takeRights(access *meta.Access) {
	next := *c.Cluster()
	next.Access = access
	c.cluster.Store(&next)
	c.save()
	c.announce(&next)
}
