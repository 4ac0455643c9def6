package gateway

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// Connection describes a client that has logged in.
type Connection struct {
	Name, Node, User, VHost string
	PeerAddr, LocalAddr     string // host:port
	TLS                     bool
	ConnectedUnixMillis     int64
	Mechanism               string
	// Protocol is ProtocolV1, ProtocolMQTT or its like, or empty for AMQP 0-9-1.
	Protocol string `cbor:",omitempty"`
	// Client holds what the client has said of itself: see shownProperties.
	Client map[string]string

	Heartbeat                  time.Duration
	ChannelsMax, FrameBytesMax int
	// Blocked is why its publishes are held back, if it has been told so.
	Blocked  string
	Channels int
	// Traffic is nil before its first message.
	Traffic *traffic.Figures `cbor:",omitempty"`
	// Details are there only if the Query asks for them.
	Details []Channel
	// Cut marks the connection at which the Details passed the Query's bound. It lacks its own,
	// and the node's later connections are missing.
	Cut bool
}

// Channel describes a channel of a Connection.
type Channel struct {
	Number                  uint16
	Confirms, Transactional bool
	broker.ChannelState
}

// Query selects connections. An empty string selects all.
type Query struct {
	Name, User, VHost string
	// Details asks for their channels. Queue leaves only the consumers of that queue.
	Details bool
	Queue   string
	// DetailBytesMax, unless it is zero, bounds what one node's Details may cost the asker.
	DetailBytesMax int64
	// CloseBecause, if not empty, starts to close them as Evict would.
	CloseBecause string
}

// shownProperties keeps the usual texts of a client's properties, at a bounded length.
func shownProperties(property func(key string) any) map[string]string {
	shown := map[string]string{}
	for _, key := range []string{"connection_name", "product", "version", "platform"} {
		if text, ok := amqp1.Text(property(key)); ok {
			shown[key] = shownText(text)
		}
	}
	return shown
}

func shownText(text string) string { return strings.Clone(text[:min(len(text), amqp.ShortStringMax)]) }

// Connections answers a query, in order of name. It must be called on the loop.
func (s *Server) Connections(q Query) []Connection {
	matches := func(wanted, have string) bool { return wanted == "" || wanted == have }
	var list []Connection
	var detailBytes int64
	for _, c := range s.all() {
		if !c.loggedIn.Load() || !matches(q.Name, c.info.Name) || !matches(q.User, c.info.User) || !matches(q.VHost, c.info.VHost) {
			continue
		}
		info := c.describe(q)
		if q.Queue != "" && len(info.Details) == 0 {
			continue
		}
		detailBytes += info.detailBytes()
		if q.DetailBytesMax > 0 && detailBytes > q.DetailBytesMax {
			info.Details, info.Cut = nil, true
			list = append(list, info)
			break
		}
		list = append(list, info)
		if q.CloseBecause != "" {
			c.force(q.CloseBecause)
		}
	}
	slices.SortFunc(list, func(a, b Connection) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

// detailBytes is roughly the memory that it takes to show the Details. Each channel and
// consumer becomes a document that repeats names, whose bytes JSON may write as six.
func (c *Connection) detailBytes() (total int64) {
	const documentBytes, perNameByte = 1 << 10, 16
	each := documentBytes + perNameByte*(len(c.User)+len(c.VHost)+len(c.Client["connection_name"]))
	for _, ch := range c.Details {
		total += int64(each)
		for _, o := range ch.Consumers {
			total += int64(each + perNameByte*(len(o.Tag)+len(o.Queue)))
		}
	}
	return total
}

func (c *conn) describe(q Query) Connection {
	info := c.info
	info.Node, info.Channels = c.server.opts.Node, len(c.channels)
	info.Heartbeat, info.ChannelsMax, info.FrameBytesMax = c.terms.heartbeat, int(c.terms.channelsMax), c.terms.frameBytesMax
	if c.device != nil {
		info.Heartbeat = c.terms.silenceMax / 3 * 2
	}
	if reason := c.blockedReason(); reason != nil && c.toldBlocked {
		info.Blocked = *reason
	}
	if c.broker != nil {
		figures, _ := c.broker.Traffic()
		info.Traffic = figures.IfUsed()
	}
	if !q.Details {
		return info
	}
	for _, number := range slices.Sorted(maps.Keys(c.channels)) {
		ch := c.channels[number]
		if ch.broker == nil {
			continue
		}
		state := ch.broker.Describe()
		if q.Queue != "" {
			state.Consumers = slices.DeleteFunc(state.Consumers, func(o broker.ConsumerState) bool { return o.Queue != q.Queue })
		}
		if q.Queue == "" || len(state.Consumers) > 0 {
			info.Details = append(info.Details, Channel{number, ch.confirmMode, ch.txMode, state})
		}
	}
	return info
}
