package core

import (
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// counter connects a cell's traffic.Book to its queues and its feed.
type counter struct {
	book *traffic.Book
	// counting are the nodes whose counts were part of the cluster's sums at the last look. They are sorted.
	counting []ident.Node
	access   *meta.Access // at that look
}

// left counts some messages that have left a queue. A delayed exchange's own queue is shown as that exchange where it can be.
func (c *counter) left(g queuehost.Replica, why traffic.Reason, fate traffic.Fate, messages int) {
	label := g.(*multiraft.Replica).Label()
	outlet := traffic.Outlet{VHost: label.VHost, Name: label.Name, Reason: why}
	if exchange, isDelayed := strings.CutPrefix(label.Name, meta.DelayQueuePrefix); isDelayed && why == traffic.NoDeadLetterRoute {
		outlet.Name, outlet.Reason = exchange, traffic.Unroutable
	}
	c.book.Exits.Note(outlet, fate, uint64(messages))
}

// forfeited marks a queue that has gone with its node. Only that knew how many messages it had.
func (c *counter) forfeited(q meta.Name) {
	c.book.Exits.Note(traffic.Outlet{VHost: q.VHost, Name: q.Name, Reason: traffic.Uncounted}, traffic.Dropped, 0)
}

// noteDepartures tells the book of a node that has been removed or replaced.
func (c *counter) noteDepartures(cluster *meta.Cluster) {
	if cluster == nil {
		return
	}
	var now []ident.Node
	for _, n := range cluster.Nodes {
		if !n.Hidden() {
			now = append(now, n.ID)
		}
	}
	slices.Sort(now)
	hasLeft := func(n ident.Node) bool {
		_, stays := slices.BinarySearch(now, n)
		return !stays
	}
	if slices.ContainsFunc(c.counting, hasLeft) {
		c.book.NoteLoss()
	}
	c.counting = now
}

// noteVHosts has the book forget the vhosts that were deleted, also if their names are in use again. If it cannot tell which those are, it forgets all.
func (c *counter) noteVHosts(cluster *meta.Cluster) {
	if cluster == nil || cluster.Access == nil || cluster.Access == c.access {
		return
	}
	earlier := c.access
	c.access = cluster.Access
	if _, onlyUsers := c.access.UsersChangedSince(earlier); earlier == nil || onlyUsers {
		return
	}
	isKept, isSure := c.access.VHostsKeptSince(earlier)
	if !isSure {
		isKept = func(string) bool { return false }
		c.book.NoteLoss()
	}
	c.book.KeepVHosts(isKept)
}
