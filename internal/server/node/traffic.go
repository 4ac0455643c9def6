package node

import (
	"context"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
)

// trafficPatience is how long a silent node holds up a sum of counts.
const trafficPatience = time.Second

// trafficDesk asks other cells for their counts, which only they have.
type trafficDesk = inquiry.Desk[traffic.Query, traffic.Answer]

// openTrafficDesk must be called on the loop.
func (n *node) openTrafficDesk(server *gateway.Server) {
	n.trafficDesk = inquiry.New(n.loop, n.core.Mesh, peer.Traffic, func(q traffic.Query, reply func(traffic.Answer)) {
		if q.Subject >= traffic.OfConnections {
			reply(server.Traffic(q))
		} else {
			reply(n.core.Traffic.Answer(q))
		}
	})
	n.trafficDesk.Bulky = true
}

// Traffic leaves out the nodes that are down, are silent or run a release that counts nothing, and names them.
func (n local) Traffic(ctx context.Context, q traffic.Query) (parts []traffic.Answer, leftOut []string, _ error) {
	type found struct {
		parts   []traffic.Answer
		leftOut []string
	}
	all, err := loop.Await(ctx, n.loop, func(done func(found, error)) {
		var all found
		awaited := 1
		answered := func() {
			if awaited--; awaited == 0 {
				done(all, nil)
			}
		}
		for _, other := range n.core.Feed.Cluster().Nodes {
			isSelf := other.ID == n.core.Mesh.Self()
			switch {
			case other.Hidden():
			case !isSelf && (other.Down || other.Versions.Newest < version.Sixth):
				all.leftOut = append(all.leftOut, other.Name)
			default:
				awaited++
				n.trafficDesk.Ask(other.ID, q, trafficPatience, func(part traffic.Answer, isAnswered bool) {
					if isAnswered {
						all.parts = append(all.parts, part)
					} else {
						all.leftOut = append(all.leftOut, other.Name)
					}
					answered()
				})
			}
		}
		answered()
	})
	slices.Sort(all.leftOut)
	return all.parts, slices.Compact(all.leftOut), err
}

// Totals has one item for each of this machine's cells.
func (n local) Totals(ctx context.Context) ([]traffic.Totals, error) {
	return fromEveryCell(n.node, func(cell *node) ([]traffic.Totals, error) {
		return onLoop(ctx, cell, func() []traffic.Totals { return []traffic.Totals{cell.core.Traffic.Totals()} })
	})
}
