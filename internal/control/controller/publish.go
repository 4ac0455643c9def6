package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// A change of the cluster goes to every node, so the larger the cluster the
// longer changes are gathered: 10 ms at 3 nodes, 200 ms at 1,000.
const (
	gatherBase    = 10 * time.Millisecond
	gatherPerNode = 200 * time.Microsecond
	// updateRecordsMax keeps the receiver's turns short.
	updateRecordsMax = 2000
)

// publisher sends the subscribers their updates.
type publisher struct {
	changedNodes   map[ident.Node]struct{}
	clusterTimer   *loop.Timer // pending while a change is unsent
	sentVoters     []ident.Node
	sentAccess     *meta.Access
	wholeCluster   []byte // cached for the subscribers that come between two changes
	nodesWithNews  []*node
	flushScheduled bool
}

// stream is one subscription of a node. The zero value is none.
type stream struct {
	id, seq uint64
	// acked is the last seq that the node has acted on, and lastGroupsSeq the
	// last that said anything about a group.
	acked, lastGroupsSeq uint64
	news                 protocol.Update
	// missing is, during a report of all groups, those not yet mentioned.
	missing  map[ident.Group]struct{}
	reported bool
}

func (s *stream) subscribed() bool { return s.id != 0 }

func (s *stream) hasNews() bool {
	return len(s.news.Records)+len(s.news.Removed)+len(s.news.Deleted)+len(s.news.Forgotten) > 0
}

func (r *leaderState) openStream(n *node) {
	r.c.lastStream++
	n.stream = stream{id: r.c.lastStream}
	r.checkVoters()
	if r.wholeCluster == nil {
		r.wholeCluster = r.encodeCluster(r.state.Nodes(), r.state.Access())
	}
	r.sendUpdate(n, protocol.Update{Cluster: r.wholeCluster})
}

func (r *leaderState) encodeCluster(nodes []meta.Node, access *meta.Access) []byte {
	return meta.Encode(protocol.ClusterChange{ID: r.state.Cluster, Nodes: nodes, Voters: r.sentVoters, Moves: r.state.Moves, Access: access})
}

func (r *leaderState) sendUpdate(n *node, u protocol.Update) {
	n.seq++
	u.Term, u.Stream, u.Seq = r.term, n.id, n.seq
	r.c.send(n.ID, protocol.ToFeed{Update: &u})
}

func (r *leaderState) broadcast(u protocol.Update) {
	for _, record := range r.state.Nodes() {
		if n := r.nodes[record.ID]; n.subscribed() {
			r.sendUpdate(n, u)
		}
	}
}

func (r *leaderState) checkVoters() {
	if voters := r.voters(); !slices.Equal(voters, r.sentVoters) {
		r.sentVoters = voters
		r.clusterChanged()
	}
}

func (r *leaderState) clusterChanged() {
	r.wholeCluster = nil
	if !r.clusterTimer.Pending() {
		r.clusterTimer = r.after(gatherBase+gatherPerNode*time.Duration(len(r.nodes)), r.publishCluster)
	}
}

func (r *leaderState) flushCluster() {
	if r.clusterTimer.Pending() {
		r.clusterTimer.Stop()
		r.publishCluster()
	}
}

func (r *leaderState) publishCluster() {
	var nodes []meta.Node
	for _, id := range slices.Sorted(maps.Keys(r.changedNodes)) {
		nodes = append(nodes, r.nodes[id].Node)
	}
	clear(r.changedNodes)
	var access *meta.Access
	if r.sentAccess != r.state.Access() {
		access, r.sentAccess = r.state.Access(), r.state.Access()
	}
	r.broadcast(protocol.Update{Cluster: r.encodeCluster(nodes, access)})
}

// tell lets add put something in a node's next update, if it is subscribed. If
// it is not, its next report of all groups will bring the same to light.
func (r *leaderState) tell(id ident.Node, add func(*protocol.Update)) {
	n := r.nodes[id]
	if n == nil || !n.subscribed() {
		return
	}
	if !n.hasNews() {
		r.nodesWithNews = append(r.nodesWithNews, n)
	}
	add(&n.news)
	if !r.flushScheduled {
		r.flushScheduled = true
		r.soon(r.flushNews)
	}
}

func (r *leaderState) tellRecord(id ident.Node, q *meta.Queue) {
	r.tell(id, func(u *protocol.Update) { u.Records = append(u.Records, q) })
}

func (r *leaderState) tellDeleted(id ident.Node, g ident.Group) {
	r.tell(id, func(u *protocol.Update) { u.Deleted = append(u.Deleted, g) })
}

func (r *leaderState) tellRemoved(id ident.Node, v *view) {
	r.tell(id, func(u *protocol.Update) {
		u.Removed = append(u.Removed, protocol.Removal{Group: v.record.Group, Config: v.config})
	})
}

func (r *leaderState) flushNews() {
	r.flushScheduled = false
	for _, n := range r.nodesWithNews {
		r.flushNode(n)
	}
	r.nodesWithNews = r.nodesWithNews[:0]
}

func (r *leaderState) flushNode(n *node) {
	if !n.hasNews() {
		return
	}
	r.flushCluster() // a record must not overtake the nodes that it names
	u := n.news
	n.news = protocol.Update{}
	for ; len(u.Records) > updateRecordsMax; u.Records = u.Records[updateRecordsMax:] {
		r.sendUpdate(n, protocol.Update{Records: u.Records[:updateRecordsMax]})
	}
	r.sendUpdate(n, u)
	n.lastGroupsSeq = n.seq
}
