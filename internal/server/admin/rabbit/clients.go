package rabbit

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/text"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Clients is what the live nodes have answered to a gateway.Query.
type Clients struct {
	Connections []gateway.Connection
	// Silent names the nodes that did not answer. Only a close asks those that are known to be down: the others are Unasked.
	Silent, Unasked []string
}

// leftOutHeader names the nodes whose clients an answer lacks.
const leftOutHeader = "Drover-Left-Out"

// answerHeaderKey finds, in a request's context, the http.Header of its answer.
type answerHeaderKey struct{}

// clientLists is the part of the API that serves connections, channels and consumers.
type clientLists struct{ api *API }

func (l clientLists) routes() []web.Route {
	a := l.api
	return []web.Route{
		a.look("/api/connections", l.listConnections),
		a.look("/api/vhosts/{vhost}/connections", l.listConnections),
		a.look("/api/connections/username/{user}", l.listConnections),
		a.look("/api/connections/{connection}", l.getConnection),
		a.manage("DELETE /api/connections/{connection}", l.closeConnections),
		a.manage("DELETE /api/connections/username/{user}", l.closeConnections),

		a.look("/api/channels", l.listChannels),
		a.look("/api/vhosts/{vhost}/channels", l.listChannels),
		a.look("/api/connections/{connection}/{what}", l.listChannels), // "channels" would conflict with "username"
		a.look("/api/channels/{name}", l.getChannel),

		a.look("/api/consumers", l.listConsumers),
		a.look("/api/consumers/{vhost}", l.listConsumers),
	}
}

// Connection is an AMQP client.
type Connection struct {
	Name          string            `json:"name"`
	Node          string            `json:"node"`
	User          string            `json:"user"`
	VHost         string            `json:"vhost"`
	State         string            `json:"state"`
	BlockedReason string            `json:"blocked_reason,omitempty"`
	Type          string            `json:"type"`
	Protocol      string            `json:"protocol"`
	Host          string            `json:"host"`
	Port          int               `json:"port"`
	PeerHost      string            `json:"peer_host"`
	PeerPort      int               `json:"peer_port"`
	SSL           bool              `json:"ssl"`
	Mechanism     string            `json:"auth_mechanism"`
	Channels      int               `json:"channels"`
	ChannelsMax   int               `json:"channel_max"`
	FrameMax      int               `json:"frame_max"`
	Timeout       int               `json:"timeout"`
	ConnectedAt   int64             `json:"connected_at"`
	GivenName     string            `json:"user_provided_name,omitempty"`
	Client        map[string]string `json:"client_properties"`
	Stats         object            `json:"message_stats,omitempty"`
}

func splitAddr(addr string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(digits)
	return host, port
}

func newConnection(c gateway.Connection) Connection {
	doc := Connection{
		Name: c.Name, Node: c.Node, User: c.User, VHost: c.VHost, State: "running", BlockedReason: c.Blocked,
		Type: "network", Protocol: cmp.Or(c.Protocol, "AMQP 0-9-1"), SSL: c.TLS, Mechanism: c.Mechanism,
		Channels: c.Channels, ChannelsMax: c.ChannelsMax, FrameMax: c.FrameBytesMax, Timeout: int(c.Heartbeat.Seconds()),
		ConnectedAt: c.ConnectedUnixMillis, GivenName: c.Client["connection_name"], Client: c.Client, Stats: clientStats(c.Traffic),
	}
	doc.Host, doc.Port = splitAddr(c.LocalAddr)
	doc.PeerHost, doc.PeerPort = splitAddr(c.PeerAddr)
	if c.Blocked != "" {
		doc.State = "blocked"
	}
	return doc
}

// pathClients selects by the path. Unless all is set, a user finds only its own connections.
func pathClients(r *http.Request, all bool) (gateway.Query, error) {
	q := gateway.Query{Name: part(r, "connection"), User: part(r, "user"), VHost: cmp.Or(part(r, "vhost"), r.URL.Query().Get("vhost"))}
	if all {
		return q, nil
	}
	token := web.User(r).Token
	if isOwn := q.User == by(r) || token != nil && q.User == token.Name; q.User != "" && !isOwn {
		return q, notAuthorised("User not authorised to access object")
	}
	q.User = by(r)
	return q, nil
}

var errTooManyDetails = badRequest("there are too many channels and consumers to list at once: ask for those of one vhost, connection or queue (%w)", health.ListBytes)

// clients runs a query. One for a connection by name fails if it finds none.
func (a *API) clients(r *http.Request, q gateway.Query) ([]gateway.Connection, error) {
	nodes := where(a.Metadata.Cluster().Nodes, func(n meta.Node) bool { return !n.Hidden() })
	q.DetailBytesMax = a.DetailBytesMax / int64(max(len(nodes), 1))
	found, err := a.Local.Clients(r.Context(), q)
	isMissing := q.Name != "" && len(found.Connections) == 0
	leftOpen := q.Name == "" && q.CloseBecause != ""
	switch {
	case err != nil:
		return nil, err
	case len(found.Silent) > 0 && leftOpen:
		return nil, meta.Errorf(meta.Incomplete, "%s did not answer, and may still have such connections; all others are closed. "+
			"Make sure that it is stopped, or repeat this when it is back or has been removed", strings.Join(found.Silent, ", "))
	case len(found.Silent) > 0 && isMissing:
		return nil, web.Errorf(http.StatusServiceUnavailable, "%s did not answer", strings.Join(found.Silent, ", "))
	case isMissing:
		return nil, notFound("connection", q.Name)
	case slices.ContainsFunc(found.Connections, func(c gateway.Connection) bool { return c.Cut }):
		return nil, errTooManyDetails
	}
	if header, ok := r.Context().Value(answerHeaderKey{}).(http.Header); ok && len(found.Silent)+len(found.Unasked) > 0 {
		names := slices.Sorted(slices.Values(append(found.Silent, found.Unasked...)))
		header.Set(leftOutHeader, strings.Join(slices.Compact(names), ", "))
	}
	return found.Connections, nil
}

// visibleClients returns the connections that the path selects and the user may see.
func (l clientLists) visibleClients(r *http.Request, details bool) ([]gateway.Connection, error) {
	q, refusal := pathClients(r, seesAll(r))
	_, missing := l.api.vhost(r)
	if err := cmp.Or(refusal, missing); err != nil {
		return nil, err
	}
	q.Details = details
	return l.withNamesakes(r, q, seesAll(r))
}

// withNamesakes runs a query. If all is set, a user's name also finds the holders of tokens of that name, as in RabbitMQ.
func (l clientLists) withNamesakes(r *http.Request, q gateway.Query, all bool) ([]gateway.Connection, error) {
	found, err := l.api.clients(r, q)
	if !all || q.User == "" || l.api.Verifier.Tokens == nil {
		return found, err
	}
	q.User = auth.TokenUserPrefix + q.User
	more, moreErr := l.api.clients(r, q)
	return append(found, more...), cmp.Or(err, moreErr)
}

func (l clientLists) listConnections(r *http.Request) (any, error) {
	found, err := l.visibleClients(r, false)
	if err != nil {
		return nil, err
	}
	search := r.URL.Query().Get("search")
	matches := func(c Connection) bool {
		return text.ContainsFold(c.Name, search) || text.ContainsFold(c.GivenName, search) || text.ContainsFold(c.Client["client_id"], search)
	}
	return listing(r, where(each(found, newConnection), matches), func(c Connection) string { return c.Name })
}

func (l clientLists) getConnection(r *http.Request) (any, error) {
	found, err := l.visibleClients(r, false)
	if err != nil {
		return nil, err
	}
	return newConnection(found[0]), nil
}

func (l clientLists) closeConnections(r *http.Request) (any, error) {
	q, err := pathClients(r, isAdministrator(r))
	if err != nil {
		return nil, err
	}
	q.CloseBecause = fmt.Sprintf("%.200s", cmp.Or(r.Header.Get("X-Reason"), r.URL.Query().Get("reason"), "Closed via management plugin"))
	if _, err = l.withNamesakes(r, q, isAdministrator(r)); meta.KindOf(err) == meta.Incomplete {
		err = l.saveClose(r, q, err)
	}
	return web.Empty(http.StatusNoContent), err
}

// saveClose reaches the silent nodes as a revocation does, if the query is for all connections of a local user. It returns incomplete if some may stay.
func (l clientLists) saveClose(r *http.Request, q gateway.Query, incomplete error) error {
	cluster := l.api.Metadata.Cluster()
	if _, exists := cluster.User(q.User); !exists || q.VHost != "" || web.User(r).Token != nil && !isAdministrator(r) || cluster.Upgrade.Active < version.Seventh {
		return incomplete
	}
	_, err := l.api.apply(r, meta.PutUser{User: meta.User{Name: q.User}, By: by(r), KeepsPassword: true, KeepsTags: true, ClosesConnections: true})
	if err != nil || l.api.Verifier.Tokens != nil { // The holders of tokens have no record.
		return incomplete
	}
	return nil
}

type channel struct {
	Name           string     `json:"name"`
	Number         uint16     `json:"number"`
	Node           string     `json:"node"`
	User           string     `json:"user"`
	VHost          string     `json:"vhost"`
	State          string     `json:"state"`
	Confirm        bool       `json:"confirm"`
	Transactional  bool       `json:"transactional"`
	Prefetch       int        `json:"prefetch_count"`
	GlobalPrefetch int        `json:"global_prefetch_count"`
	ConsumerCount  int        `json:"consumer_count"`
	Unacked        int        `json:"messages_unacknowledged"`
	Unconfirmed    int        `json:"messages_unconfirmed"`
	Connection     object     `json:"connection_details"`
	Consumers      []Consumer `json:"consumer_details"`
	Stats          object     `json:"message_stats,omitempty"`
}

// Consumer is a subscription to a queue.
type Consumer struct {
	Tag         string `json:"consumer_tag"`
	AckRequired bool   `json:"ack_required"`
	Exclusive   bool   `json:"exclusive"`
	Prefetch    int    `json:"prefetch_count"`
	Unacked     int    `json:"messages_unacknowledged"`
	Arguments   object `json:"arguments"`
	Queue       struct {
		Name  string `json:"name"`
		VHost string `json:"vhost"`
	} `json:"queue"`
	Channel ConsumerChannel `json:"channel_details"`
}

// ConsumerChannel says where a Consumer is.
type ConsumerChannel struct {
	Name           string `json:"name"`
	Number         uint16 `json:"number"`
	Node           string `json:"node"`
	User           string `json:"user"`
	ConnectionName string `json:"connection_name"`
	GivenName      string `json:"user_provided_name,omitempty"`
	PeerHost       string `json:"peer_host"`
	PeerPort       int    `json:"peer_port"`
}

func newChannel(c Connection, ch gateway.Channel) channel {
	doc := channel{
		Name: fmt.Sprintf("%s (%d)", c.Name, ch.Number), Number: ch.Number, Node: c.Node, User: c.User, VHost: c.VHost, State: c.State,
		Confirm: ch.Confirms, Transactional: ch.Transactional, Prefetch: ch.Prefetch, GlobalPrefetch: ch.GlobalPrefetch,
		ConsumerCount: len(ch.Consumers), Unacked: ch.Unacked, Unconfirmed: ch.Unconfirmed,
		Connection: object{"name": c.Name, "peer_host": c.PeerHost, "peer_port": c.PeerPort}, Consumers: []Consumer{}, Stats: clientStats(ch.Traffic),
	}
	for _, o := range ch.Consumers {
		consumer := Consumer{
			Tag: o.Tag, AckRequired: !o.NoAck, Exclusive: o.Exclusive, Prefetch: o.Prefetch, Unacked: o.Unacked, Arguments: object{},
			Channel: ConsumerChannel{doc.Name, ch.Number, c.Node, c.User, c.Name, c.GivenName, c.PeerHost, c.PeerPort},
		}
		consumer.Queue.Name, consumer.Queue.VHost = o.Queue, c.VHost
		if o.Priority != 0 {
			consumer.Arguments["x-priority"] = o.Priority
		}
		doc.Consumers = append(doc.Consumers, consumer)
	}
	return doc
}

func channelsOf(connections []gateway.Connection) (channels []channel) {
	for _, c := range connections {
		doc := newConnection(c)
		for _, ch := range c.Details {
			channels = append(channels, newChannel(doc, ch))
		}
	}
	return channels
}

func channelName(c channel) string { return c.Name }

func (l clientLists) listChannels(r *http.Request) (any, error) {
	if what := part(r, "what"); what != "" && what != "channels" {
		return nil, notFound("part of a connection", what)
	}
	found, err := l.visibleClients(r, true)
	if err != nil {
		return nil, err
	}
	return listing(r, channelsOf(found), channelName)
}

func (l clientLists) getChannel(r *http.Request) (any, error) {
	connection, _, _ := strings.Cut(part(r, "name"), " (")
	r.SetPathValue("connection", strings.ReplaceAll(connection, "%", "%25"))
	found, err := l.visibleClients(r, true)
	if err != nil {
		return nil, err
	}
	return one(r, "channel", channelsOf(found), channelName)
}

// consumers lists those of a queue, or of all if it is empty, in the vhosts that the user sees.
func (a *API) consumers(r *http.Request, vhost, queue string) ([]Consumer, error) {
	found, err := a.clients(r, gateway.Query{VHost: vhost, Queue: queue, Details: true})
	consumers := []Consumer{}
	for _, ch := range channelsOf(found) {
		if a.Sees(r, ch.VHost) {
			consumers = append(consumers, ch.Consumers...)
		}
	}
	return consumers, err
}

func (l clientLists) listConsumers(r *http.Request) (any, error) {
	vhost, err := l.api.vhost(r)
	if err != nil {
		return nil, err
	}
	consumers, err := l.api.consumers(r, vhost, r.URL.Query().Get("queue"))
	if err != nil {
		return nil, err
	}
	return listing(r, consumers, func(c Consumer) string { return c.Tag })
}
