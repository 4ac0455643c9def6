package rabbit

import (
	"cmp"
	"net"
	"net/http"
	"strconv"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// apiVersion is the RabbitMQ version whose API this follows. Tools read it to
// choose between formats. product_name and product_version say what really runs.
const apiVersion = "4.0.0"

type object = map[string]any

func (a *API) clusterRoutes() []web.Route {
	return []web.Route{
		web.Get("/api/overview", a.overview),
		web.Get("/api/cluster-name", func(*http.Request) (any, error) { return object{"name": a.clusterName()}, nil }),
		web.Get("/api/nodes", a.nodes),
		web.Get("/api/nodes/{name}", a.nodes),
		web.Get("/api/connections", a.connections),
		web.Get("/api/vhosts/{vhost}/connections", a.connections),
		web.Get("/api/connections/{name}", func(r *http.Request) (any, error) {
			return one(r, "connection", a.clients(""), connectionName)
		}),
		web.Admin("DELETE /api/connections/{name}", a.closeConnection),
	}
}

func (a *API) clusterName() string { return "drover-" + a.Metadata.Cluster().ID.String() }

func (a *API) overview(r *http.Request) (any, error) {
	s, err := a.Metadata.Status(r.Context())
	if err != nil {
		return nil, err
	}
	clients := 0
	for _, n := range s.Nodes {
		if n.Live {
			clients += n.Clients
		}
	}
	return object{
		"product_name": "Drover", "product_version": a.Version,
		"rabbitmq_version": apiVersion, "management_version": apiVersion,
		"cluster_name": a.clusterName(), "node": a.Node,
		"exchange_types": each([]string{"direct", "fanout", "headers", "topic"}, func(name string) object {
			return object{"name": name, "enabled": true}
		}),
		"object_totals": object{"queues": s.Queues, "exchanges": s.Totals.Exchanges, "consumers": s.Totals.Consumers, "connections": clients},
		"queue_totals": object{
			"messages": s.Totals.Ready + s.Totals.Unacked, "messages_ready": s.Totals.Ready, "messages_unacknowledged": s.Totals.Unacked,
		},
	}, nil
}

type node struct {
	Name          string   `json:"name"`
	Type          string   `json:"type"`
	Running       bool     `json:"running"`
	BeingDrained  bool     `json:"being_drained"`
	DiskFreeAlarm bool     `json:"disk_free_alarm"`
	Partitions    []string `json:"partitions"`
}

func (a *API) nodes(r *http.Request) (any, error) {
	s, err := a.Metadata.Status(r.Context())
	if err != nil {
		return nil, err
	}
	nodes := each(s.Nodes, func(n meta.NodeStatus) node {
		return node{n.Name, "disc", n.Live, n.Maintenance || n.State != meta.Active.String(), n.Full, []string{}}
	})
	if part(r, "name") == "" {
		return nodes, nil
	}
	return one(r, "node", nodes, func(n node) string { return n.Name })
}

type connection struct {
	Name        string `json:"name"`
	Node        string `json:"node"`
	User        string `json:"user"`
	VHost       string `json:"vhost"`
	State       string `json:"state"`
	Protocol    string `json:"protocol"`
	PeerHost    string `json:"peer_host"`
	PeerPort    int    `json:"peer_port"`
	SSL         bool   `json:"ssl"`
	Channels    int    `json:"channels"`
	ConnectedAt int64  `json:"connected_at"`

	Client clientProperties `json:"client_properties"`
}

type clientProperties struct {
	Name string `json:"connection_name,omitempty"`
}

func connectionName(c connection) string { return c.Name }

// clients lists only this node's, since no node knows the others'. An empty vhost is all.
func (a *API) clients(vhost string) []connection {
	open := where(a.Connections.Connections(), func(c gateway.Connection) bool { return vhost == "" || c.VHost == vhost })
	return each(open, func(c gateway.Connection) connection {
		host, portText, _ := net.SplitHostPort(c.PeerAddr)
		port, _ := strconv.Atoi(portText)
		return connection{
			c.Name, a.Node, c.User, c.VHost, "running", "AMQP 0-9-1", host, port, c.TLS, c.Channels,
			c.ConnectedAt.UnixMilli(), clientProperties{c.ClientName},
		}
	})
}

func (a *API) connections(r *http.Request) (any, error) {
	return listing(r, a.clients(part(r, "vhost")), connectionName)
}

func (a *API) closeConnection(r *http.Request) (any, error) {
	name := part(r, "name")
	if !a.Connections.CloseConnection(name, cmp.Or(r.Header.Get("X-Reason"), "Closed via management plugin")) {
		return nil, notFound("connection", name)
	}
	return web.Empty(http.StatusNoContent), nil
}
