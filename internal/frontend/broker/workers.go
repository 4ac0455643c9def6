package broker

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/quota"
)

// NoteJob follows a delivery that needs an ack.
func (ch *Channel) noteJob(bytes int) {
	ch.publisher.NoteJob(bytes)
	ch.conn.noteWorker()
	ch.blame.awaitExcuse(ch.conn)
}

// noteRequest follows a delivery that needs no ack. If it asks for a direct reply, a full vhost must not stop that on its way in.
func (c *Conn) noteRequest(m amqp.Message) {
	if c.tenants.VHost.LimitsBytes() && !c.hasWorker && publisher.IsReplyAddress(form.View(m.Header().ReplyTo())) {
		c.noteWorker()
	}
}

func (c *Conn) noteWorker() {
	if !c.hasWorker {
		c.hasWorker = true
		c.tellBlocked()
	}
}

// tellBlocked follows a change of why a vhost is blocked.
func (b *Broker) tellBlocked(vhost *quota.Tenant) {
	for _, id := range slices.Sorted(maps.Keys(b.conns)) {
		if c := b.conns[id]; c.tenants.VHost == vhost {
			c.hasBlockedPublish = false
			c.tellBlocked()
		}
	}
}

// tellBlocked leaves a worker's connection open until one of its own publishes has to wait.
func (c *Conn) tellBlocked() {
	ts := c.b.tenants
	switch {
	case c.blocked == nil:
	case c.hasWorker && !c.hasBlockedPublish && !ts.BlocksAll():
		c.blocked("")
	default:
		c.blocked(ts.WhyBlocked(c.tenants.VHost))
	}
}
