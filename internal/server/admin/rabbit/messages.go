package rabbit

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"net/http"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// A get returns no more messages once it has one of these.
const (
	getMessagesMax = 1000
	getBytesMax    = 4 << 20
)

func (a *API) messageRoutes() []web.Route {
	return []web.Route{
		a.manage("POST /api/exchanges/{vhost}/{name}/publish", a.publish),
		a.manage("POST /api/queues/{vhost}/{name}/get", a.get),
		a.manage("POST /api/queues/{vhost}/{name}/peek", a.peek),
		a.manage("POST /api/queues/{vhost}/{name}/move-back", a.moveBack),
	}
}

// properties are a message's. Its two fields hide those of plainProperties, which cannot tell 0 from none.
type properties struct {
	plainProperties
	DeliveryMode *uint8  `json:"delivery_mode,omitempty"`
	Timestamp    *uint64 `json:"timestamp,omitempty"`
}

func newProperties(h amqp.Header) properties {
	plain, _ := amqp.ParseProperties(h) // They were checked when the message came in.
	p := properties{plainProperties: plainProperties(plain)}
	if h.Presence().DeliveryMode {
		p.DeliveryMode = &plain.DeliveryMode
	}
	if h.Presence().Timestamp {
		p.Timestamp = &plain.Timestamp
	}
	return p
}

func (p properties) encode() amqp.Header {
	plain := amqp.Properties(p.plainProperties)
	plain.DeliveryMode, plain.Timestamp = *cmp.Or(p.DeliveryMode, new(uint8)), *cmp.Or(p.Timestamp, new(uint64))
	return plain.EncodeWith(amqp.Presence{DeliveryMode: p.DeliveryMode != nil, Timestamp: p.Timestamp != nil})
}

// plainProperties converts to and from amqp.Properties.
type plainProperties struct {
	ContentType     string     `json:"content_type,omitempty"`
	ContentEncoding string     `json:"content_encoding,omitempty"`
	Headers         amqp.Table `json:"headers,omitempty"`
	DeliveryMode    uint8      `json:"delivery_mode,omitempty"`
	Priority        *uint8     `json:"priority,omitempty"`
	CorrelationID   string     `json:"correlation_id,omitempty"`
	ReplyTo         string     `json:"reply_to,omitempty"`
	Expiration      string     `json:"expiration,omitempty"`
	MessageID       string     `json:"message_id,omitempty"`
	Timestamp       uint64     `json:"timestamp,omitempty"`
	Type            string     `json:"type,omitempty"`
	UserID          string     `json:"user_id,omitempty"`
	AppID           string     `json:"app_id,omitempty"`
	ClusterID       string     `json:"cluster_id,omitempty"`
}

// Message is one that is published over HTTP, or that a get or a peek shows.
type Message struct {
	Exchange        string     `json:"exchange" request:"-"`
	RoutingKey      string     `json:"routing_key"`
	Properties      properties `json:"properties"`
	Payload         string     `json:"payload"`
	PayloadEncoding string     `json:"payload_encoding"`
	PayloadBytes    int        `json:"payload_bytes" request:"-"`
	Redelivered     bool       `json:"redelivered" request:"-"`
	MessageCount    int        `json:"message_count" request:"-"`
}

// encode checks all that a client's frames could not have got wrong.
func (m Message) encode() (amqp.Message, error) {
	p := m.Properties
	for _, text := range []string{m.Exchange, m.RoutingKey, p.ContentType, p.ContentEncoding, p.CorrelationID,
		p.ReplyTo, p.Expiration, p.MessageID, p.Type, p.UserID, p.AppID, p.ClusterID} {
		if len(text) > nameBytesMax {
			return nil, badRequest("a name, a routing key or a property may have at most %d bytes", nameBytesMax)
		}
	}
	if _, err := p.Headers.MarshalBinary(); err != nil {
		return nil, badRequest("headers: %v", err)
	}
	header := p.encode()
	if _, err := amqp.ParseProperties(header); err != nil {
		return nil, badRequest("properties: %v", err)
	}
	body := []byte(m.Payload)
	switch m.PayloadEncoding {
	case "string":
	case "base64":
		var err error
		if body, err = base64.StdEncoding.DecodeString(m.Payload); err != nil {
			return nil, badRequest("payload: %v", err)
		}
	default:
		return nil, badRequest("payload_encoding is string or base64")
	}
	return amqp.NewMessage(m.Exchange, m.RoutingKey, header, body), nil
}

func (a *API) publish(r *http.Request) (any, error) {
	var body struct {
		Message
		Payload *string `json:"payload"`
	}
	if err := read(r, &body); err != nil {
		return nil, err
	}
	if body.Payload == nil {
		return nil, badRequest(`the body lacks "payload"; give "" for an empty message`)
	}
	doc := body.Message
	doc.Payload = *body.Payload
	if doc.Exchange = part(r, "name"); doc.Exchange == "amq.default" {
		doc.Exchange = ""
	}
	m, err := doc.encode()
	if err != nil {
		return nil, err
	}
	if a.hasTwoHistories() {
		return nil, &web.Error{Status: http.StatusServiceUnavailable, Code: web.CodeTryAgain, Reason: meta.TwoHistories}
	}
	var routed bool
	err = a.onChannel(r, func(ch *ask.Channel) (err error) {
		routed, err = ch.Publish(m)
		return err
	})
	return object{"routed": routed}, err
}

// GetRequest is the body of a get or, without AckMode, of a peek.
type GetRequest struct {
	Count    int    `json:"count"`
	AckMode  string `json:"ackmode,omitempty"`
	Encoding string `json:"encoding"`
	Truncate int    `json:"truncate"`
}

func (g GetRequest) overruledKeys() []string {
	if g.Encoding != "" && g.Encoding != "auto" && g.Encoding != "base64" {
		return []string{"encoding"}
	}
	return nil
}

// spellOutBinaries keeps the bytes that JSON would replace, since a get may be the last that anybody sees of a message.
func (m *Message) spellOutBinaries() {
	p := &m.Properties
	p.Headers = withBinariesSpelled(p.Headers).(amqp.Table)
	for _, text := range []*string{&m.Exchange, &m.RoutingKey, &p.ContentType, &p.ContentEncoding, &p.CorrelationID,
		&p.ReplyTo, &p.MessageID, &p.Type, &p.UserID, &p.AppID, &p.ClusterID} {
		*text = spelledIfBinary(*text).(string)
	}
}

// withBinariesSpelled also spells out the names of fields, which could otherwise collide, and the numbers that JSON lacks.
func withBinariesSpelled(v any) any {
	switch v := v.(type) {
	case amqp.Table:
		table := make(amqp.Table, len(v))
		for name, item := range v {
			table[spelledIfBinary(name).(string)] = withBinariesSpelled(item)
		}
		return table
	case []any:
		return each(v, withBinariesSpelled)
	case float32:
		return withBinariesSpelled(float64(v))
	case float64:
		if math.IsNaN(v) || math.IsInf(v, 0) {
			return fmt.Sprint(v)
		}
	}
	return spelledIfBinary(v)
}
