package gateway

import (
	"cmp"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/traffic"
)

// GivenName is what the client calls its connection, if anything.
func (c *Connection) GivenName() string {
	return cmp.Or(c.Client["connection_name"], c.Client["client_id"], c.Client["container_id"])
}

// Traffic answers a query for the busiest connections or channels. It must be called on the loop.
func (s *Server) Traffic(q traffic.Query) (a traffic.Answer) {
	for _, c := range s.all() {
		if c.broker == nil || !q.Covers(c.info.VHost) || q.User != "" && q.User != c.info.User {
			continue
		}
		row := traffic.Row{Name: traffic.Name{VHost: c.info.VHost, Name: c.info.Name}, Node: s.opts.Node, Protocol: c.info.Protocol}
		if row.Figures, row.Client = c.broker.Traffic(); q.Measure.Of(&row.Figures) == 0 {
			continue
		}
		if q.Subject == traffic.OfConnections {
			a.Rows = append(a.Rows, row)
			continue
		}
		for number, ch := range c.channels {
			if ch.broker != nil {
				row.Channel, row.Figures = number, ch.broker.Traffic()
				a.Rows = append(a.Rows, row)
			}
		}
	}
	a.Cut(q)
	return a
}

// An unreadPublish is the address of a publish whose content was refused.
type unreadPublish struct{ exchange, routingKey string }

// noteUnread counts a refusal by the reader, if that is of a publish over AMQP 0-9-1 or MQTT.
func (c *conn) noteUnread(e *event) {
	if to, isPublish := e.performative.(unreadPublish); isPublish && c.broker != nil {
		c.broker.NoteUnread(to.exchange, to.routingKey, e.err)
	}
}

// unknownName stands for a part of an address that was in the message.
const unknownName = "(not read)"

// noteUnread counts a transfer that has no message. Without a reason, there was no room for it.
func (l *link) noteUnread(why *amqp.Error) {
	to := cmp.Or(l.address, &amqp1.Address{Exchange: unknownName, Key: unknownName})
	l.session.conn.broker.NoteUnread(to.Exchange, to.Key, why)
}
