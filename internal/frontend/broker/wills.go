package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/internal/queue"
)

// A will of MQTT is an ordinary publish of its author, through a connection that any node opens in that user's name.

// AsWill returns a will as the metadata is to keep it. It takes along the routing keys that a token allows, which no node could look up.
func (c *Conn) AsWill(m amqp.Message) amqp.Message {
	if c.bearer.token == nil || c.b.version() < version.Seventh {
		return m
	}
	return c.withKeyholder(m)
}

// ConnectAsAuthor opens a connection that has the rights of a will's author, and its client ID.
func (b *Broker) ConnectAsAuthor(p meta.Presence) (c *Conn, err *amqp.Error) {
	vhost := p.Client.VHost
	switch {
	case p.Author.Name == "": // It is a token's, from before version.Seventh.
		return b.ConnectTrusted(vhost), nil
	case p.Author.IsLocal():
		c, err = b.connect(p.Author.Name, bearer{}, vhost, nil)
	default:
		_, keyScopes, _ := form.Keyholder(p.Will.Header().FieldText(form.KeyholderHeader)).Token()
		c, err = b.connect(p.Author.Name, newBearer(auth.PublisherToken(p.Author.Name, keyScopes), vhost), vhost, nil)
	}
	if err == nil {
		c.account.Client = &traffic.Client{User: c.user, GivenName: p.Client.Name}
		c.SetClientID(p.Client.Name)
	}
	return c, err
}

// PublishWill is PublishUnconfirmed for a will. One that may repeat is delivered with the redelivered flag,
// unless it has QoS 0, since no client of MQTT would then get it.
func (ch *Channel) PublishWill(m amqp.Message, isRetained, mayRepeat bool) {
	if h := m.Header(); h.HasField(form.KeyholderHeader) {
		m = m.WithHeader(h.WithoutField(form.KeyholderHeader))
	}
	r := publisher.Request{Unconfirmed: true, IsRetained: isRetained}
	switch {
	case ch.b.version() < version.Seventh:
	case mayRepeat:
		r.Options = queue.IsLaterWill
	default:
		r.Options = queue.IsFirstWill
	}
	if mayRepeat && mqtt.QoSOf(m) == 1 {
		r.Options |= queue.MayRepeat
	}
	ch.publishInTurn(m, r)
}

// UrgeWill lets a will use the room that is kept for the results of workers, since some client's acks wait for it.
func (ch *Channel) UrgeWill(m amqp.Message) { ch.publisher.NoteJob(len(m)) }

// NoteRefusedWill counts a will that its author may no longer publish.
func (b *Broker) NoteRefusedWill(p meta.Presence) {
	outlet := traffic.Outlet{VHost: p.Client.VHost, Name: string(p.Will.Exchange()), User: p.Author.Name, Reason: traffic.ChannelError}
	b.opts.Traffic.Exits.NotePublish(outlet, traffic.Refused, &traffic.Client{User: p.Author.Name, GivenName: p.Client.Name}, string(p.Will.RoutingKey()))
}
