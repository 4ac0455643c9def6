package rabbit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// apiVersion is the RabbitMQ version whose API this follows, and that AMQP clients are told.
// Tools read it to choose between formats. product_name and product_version say what really runs.
const apiVersion = "4.3.0"

type object = map[string]any

func (a *API) clusterRoutes() []web.Route {
	none := func(*http.Request) (any, error) { return []object{}, nil }
	return []web.Route{
		a.look("/api/overview", a.overview),
		a.look("/api/version", func(*http.Request) (any, error) { return apiVersion, nil }),
		a.look("/api/cluster-name", a.getClusterName),
		web.Admin("PUT /api/cluster-name", a.putClusterName),
		web.Get("/api/nodes", a.nodes),
		web.Get("/api/nodes/{name}", a.nodes),
		a.look("/api/feature-flags", func(*http.Request) (any, error) { return featureFlags, nil }),
		web.Admin("PUT /api/feature-flags/{name}/enable", withoutBody(func(r *http.Request) (any, error) {
			_, err := one(r, "feature flag", featureFlags, func(f featureFlag) string { return f.Name })
			return web.Empty(http.StatusNoContent), err
		})),
		a.look("/api/deprecated-features", none),
		a.look("/api/deprecated-features/used", none),
		a.look("/api/extensions", none),
	}
}

type featureFlag struct {
	Name        string `json:"name"`
	Description string `json:"desc"`
	State       string `json:"state"`
	Stability   string `json:"stability"`
	ProvidedBy  string `json:"provided_by"`
	DocURL      string `json:"doc_url"` // It is empty, but rabbitmqadmin needs the key.
}

// featureFlags are those that tools look for. In RabbitMQ 4 they are always on.
var featureFlags = each([][2]string{
	{"quorum_queue", "Replicated queues"},
	{"stream_queue", "At-least-once dead-lettering, for which NServiceBus checks this flag. Drover has no streams"},
	{"implicit_default_bindings", "The default exchange reaches every queue"},
	{"virtual_host_metadata", "A vhost has a description and tags"},
	{"user_limits", "Limits for each user"},
}, func(f [2]string) featureFlag { return featureFlag{f[0], f[1], "enabled", "required", "drover", ""} })

func (a *API) clusterName(s *meta.Status) (name string) {
	_ = json.Unmarshal([]byte(s.ClusterName), &name) // Anything but a string is no name.
	return cmp.Or(name, "drover-"+a.Metadata.Cluster().ID.String())
}

func (a *API) getClusterName(r *http.Request) (any, error) {
	s, err := a.Metadata.Status(r.Context())
	if err != nil {
		return nil, err
	}
	return object{"name": a.clusterName(s)}, nil
}

func (a *API) putClusterName(r *http.Request) (any, error) {
	var body struct {
		Name json.RawMessage `json:"name"`
	}
	if err := read(r, &body); err != nil {
		return nil, err
	}
	record, err := globalParameter{meta.ClusterNameParameter, body.Name}.record()
	if err != nil {
		return nil, err
	}
	return a.put(r, meta.SetGlobalParameter{Parameter: record, By: by(r)}, true)
}

// totals are the counts in an overview that do not come from the queues.
type totals struct{ exchanges, connections int }

// overviewOf is the subject of an overview's samples. It lists the vhosts, unless all are seen.
type overviewOf string

func (a *API) overview(r *http.Request) (any, error) {
	s, err := a.Metadata.Status(r.Context())
	if err != nil {
		return nil, err
	}
	t, subject := totals{exchanges: s.Totals.Exchanges}, overviewOf("")
	for _, n := range s.Nodes {
		if n.Live {
			t.connections += n.Clients
		}
	}
	if !seesAll(r) {
		subject = overviewOf(fmt.Sprintf("%q", a.ownVHosts(r)))
		if t, err = a.ownTotals(r); err != nil {
			return nil, err
		}
	}
	sums, err := a.sums(r, "")
	if err != nil {
		return nil, err
	}
	var all meta.Sum
	for _, sum := range sums {
		all = all.Plus(sum)
	}
	meters, err := a.Counter().ofVHosts(r)
	if err != nil {
		return nil, err
	}
	shown, err := a.sampled(r, meters.subject(subject), meters.recount(all, ""))
	if err != nil {
		return nil, err
	}
	shown = meters.addTo(shown, "")
	counts, stats := object{"queues": all.Queues, "exchanges": t.exchanges, "connections": t.connections}, any(object{})
	if !all.Partial {
		counts["consumers"] = all.Stats.Consumers
	}
	if shown.Stats != nil {
		stats = shown.Stats
	}
	return columns[object](r)(object{
		"product_name": "Drover", "product_version": a.Version,
		"rabbitmq_version": apiVersion, "management_version": apiVersion,
		"cluster_name": a.clusterName(s), "node": a.Node,
		"disable_stats": false, "enable_queue_totals": true, "rates_mode": "basic",
		"default_queue_type": "quorum", "is_op_policy_updating_enabled": true,
		"exchange_types": each(policy.ExchangeTypes, func(name string) object {
			return object{"name": name, "enabled": true}
		}),
		"listeners": each(a.Local.Listeners(), func(l Listener) object {
			host, port := splitAddr(l.Addr)
			return object{"node": a.Node, "protocol": l.Protocol, "ip_address": cmp.Or(host, "::"), "port": port}
		}),
		"contexts": each(where(a.Local.Listeners(), func(l Listener) bool { return l.Protocol == "http" || l.Protocol == "https" }), func(l Listener) object {
			_, port := splitAddr(l.Addr)
			return object{"node": a.Node, "description": "Drover's HTTP API", "path": "/", "port": strconv.Itoa(port)}
		}),
		"object_totals": counts, "churn_rates": meters.churn(),
		"queue_totals": struct{ *Lengths }{shown.Lengths}, "message_stats": stats,
	}), nil
}

// ownTotals counts only what a user of some vhosts may see.
func (a *API) ownTotals(r *http.Request) (t totals, _ error) {
	for _, err := range a.eachExchange(r, a.ownVHosts(r), "") {
		if err != nil {
			return t, err
		}
		t.exchanges++
	}
	own, err := a.clients(r, gateway.Query{User: by(r)})
	t.connections = len(own)
	return t, err
}

type node struct {
	Name          string   `json:"name"`
	Type          string   `json:"type"`
	Running       bool     `json:"running"`
	BeingDrained  bool     `json:"being_drained"`
	DiskFree      *int64   `json:"disk_free,omitempty"` // left out until the node has reported it
	DiskFreeAlarm bool     `json:"disk_free_alarm"`
	Partitions    []string `json:"partitions"`
	// DiskFreeLimit is the free space at which the disk's alarm starts.
	DiskFreeLimit int64 `json:"disk_free_limit,omitempty"`
	// These are left out for a node that is down, or does not report them. As in RabbitMQ, the limit is where the alarm starts.
	MemoryUsed  *int64 `json:"mem_used,omitempty"`
	MemoryLimit *int64 `json:"mem_limit,omitempty"`
	MemoryAlarm *bool  `json:"mem_alarm,omitempty"`
}

func (a *API) nodes(r *http.Request) (any, error) {
	s, err := a.Metadata.Status(r.Context())
	if err != nil {
		return nil, err
	}
	nodes := each(s.Nodes, func(n meta.NodeStatus) node {
		doc := node{
			Name: n.Name, Type: "disc", Running: n.Live, BeingDrained: n.Maintenance || n.State != meta.Active.String(),
			DiskFreeAlarm: n.Full, DiskFreeLimit: n.DiskReserveBytes, Partitions: []string{},
		}
		if m := n.Memory; m != (meta.Memory{}) {
			doc.MemoryUsed, doc.MemoryLimit, doc.MemoryAlarm = &m.UsedBytes, &m.AlarmBytes, &m.Alarm
		}
		if n.DiskBytes > 0 {
			doc.DiskFree = &n.DiskFreeBytes
		}
		return doc
	})
	nameOf := func(n node) string { return n.Name }
	if part(r, "name") == "" {
		return listing(r, nodes, nameOf)
	}
	a.dropNodePrefix(r)
	return one(r, "node", nodes, nameOf)
}

// dropNodePrefix serves the tools that ask for rabbit@HOST, unless a node has that very name.
func (a *API) dropNodePrefix(r *http.Request) {
	if name := part(r, "name"); !slices.ContainsFunc(a.Metadata.Cluster().Nodes, func(n meta.Node) bool { return n.Name == name }) {
		r.SetPathValue("name", url.PathEscape(strings.TrimPrefix(name, "rabbit@")))
	}
}
