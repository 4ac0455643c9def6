package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// clientsPatience is how long a silent node holds up a list of connections.
const clientsPatience = 2 * time.Second

// clientsDesk asks other nodes about their clients, which only they know.
type clientsDesk = inquiry.Desk[gateway.Query, []gateway.Connection]

// openClientsDesk must be called on the loop.
func (n *node) openClientsDesk(server *gateway.Server) {
	n.clientsDesk = inquiry.New(n.loop, n.core.Mesh, peer.Clients, func(q gateway.Query, reply func([]gateway.Connection)) {
		reply(server.Connections(q))
	})
	n.openTrafficDesk(server)
}

func (n local) Clients(ctx context.Context, q gateway.Query) (rabbit.Clients, error) {
	found, err := loop.Await(ctx, n.loop, func(done func(rabbit.Clients, error)) {
		var found rabbit.Clients
		awaited := 1
		answered := func() {
			awaited--
			if awaited == 0 {
				done(found, nil)
			}
		}
		for _, other := range n.core.Feed.Cluster().Nodes {
			// A node that is down may only be paused, and keeps its clients. So a close must not pass it over.
			if other.Hidden() {
				continue
			} else if other.Down && other.ID != n.core.Mesh.Self() && q.CloseBecause == "" {
				found.Unasked = append(found.Unasked, other.Name)
				continue
			}
			awaited++
			n.clientsDesk.Ask(other.ID, q, clientsPatience, func(list []gateway.Connection, ok bool) {
				found.Connections = append(found.Connections, list...)
				if !ok && !slices.Contains(found.Silent, other.Name) {
					found.Silent = append(found.Silent, other.Name)
				}
				answered()
			})
		}
		answered()
	})
	slices.SortFunc(found.Connections, func(a, b gateway.Connection) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Node, b.Node))
	})
	return found, err
}

func (n local) Listeners() []rabbit.Listener {
	cfg, http := n.config, "http"
	var expires time.Time
	if certificate := n.certificate.Load(); certificate != nil {
		http, expires = "https", certificate.Leaf.NotAfter
	}
	all := []rabbit.Listener{
		{Protocol: "amqp", Addr: cfg.AMQP}, {Protocol: "amqp/ssl", Addr: cfg.AMQPTLS, Expires: expires},
		{Protocol: "mqtt", Addr: cfg.MQTT.TCP}, {Protocol: "mqtt/ssl", Addr: cfg.MQTT.TLS, Expires: expires},
		{Protocol: "http/web-mqtt", Addr: cfg.MQTT.WebSocket}, {Protocol: "https/web-mqtt", Addr: cfg.MQTT.SecureWebSocket, Expires: expires},
		{Protocol: http, Addr: cfg.HTTP, Expires: expires}, {Protocol: "clustering", Addr: cfg.Peer},
	}
	return slices.DeleteFunc(all, func(l rabbit.Listener) bool { return l.Addr == "" })
}
