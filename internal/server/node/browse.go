package node

import (
	"context"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// browsePatience leaves time for a thousand reads of a slow disk.
const browsePatience = 10 * time.Second

// browseReview is how often the asker looks whether the leader is down.
const browseReview = 100 * time.Millisecond

// browseDesk asks a queue's leader for its first messages.
type browseDesk = inquiry.Desk[queuehost.BrowseQuery, queuehost.Browsed]

// openBrowseDesk must be called on the loop.
func (n *node) openBrowseDesk() {
	n.browseDesk = inquiry.New(n.loop, n.core.Mesh, peer.Browse, n.core.Queues.Browse)
}

func (n local) Browse(ctx context.Context, leader ident.Node, q queuehost.BrowseQuery) (queuehost.Browsed, error) {
	return loop.Await(ctx, n.loop, func(done func(queuehost.Browsed, error)) {
		var review *loop.Timer
		var watch func()
		watch = func() { // The caller goes on to the successor of a leader that has died.
			if record, _ := n.core.Feed.Cluster().Node(leader); record.Down {
				done(queuehost.Browsed{}, nil)
			} else {
				review = n.loop.After(browseReview, watch)
			}
		}
		review = n.loop.After(browseReview, watch)
		n.browseDesk.Ask(leader, q, browsePatience, func(found queuehost.Browsed, _ bool) {
			if review.Pending() {
				review.Stop()
				done(found, nil)
			}
		})
	})
}
