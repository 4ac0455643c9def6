// Package salvage reads the messages out of a stopped node's files, however damaged,
// and publishes them again. docs/internals/operating-rules.md describes the file between the two.
package salvage

import (
	"github.com/drover-mq/drover/internal/amqp"
)

// State says what a copy knew of a message.
type State string

const (
	// Queued messages were waiting for a consumer, or for its ack.
	Queued State = "queued"
	// Dead messages were waiting to be dead-lettered.
	Dead State = "dead"
	// Unknown messages are not known to be committed, or follow damage. They may have been
	// settled or refused, or may be repeats.
	Unknown State = "unknown"
	// Replaced messages are what a copy held before a snapshot. It keeps them until it has caught up,
	// in case the others have lost one. Most have been settled since, or are repeats.
	Replaced State = "replaced"
)

// Message is one line of a salvage file.
type Message struct {
	// VHost and Queue are empty if the copy's name was lost. Group then tells queues apart.
	// Queue is also empty for a transaction's result whose queues are not known.
	VHost string `json:"vhost"`
	Queue string `json:"queue"`
	Group uint64 `json:"group"`
	State State  `json:"state"`
	// DiedIn is the queue that a letter in quarantine came from.
	DiedIn string `json:"died_in,omitempty"`
	// OutlivesTTL is as in queue.Queue.Outlives.
	OutlivesTTL bool `json:"outlives_ttl,omitempty"`
	// TTLSecondsLeft goes with that, if the message has a TTL.
	TTLSecondsLeft uint32 `json:"ttl_seconds_left,omitempty"`
	// HasNoTTL and OwnTTLSeconds describe another message, for a queue whose TTL has been set or lowered since. The second is rounded down.
	HasNoTTL      bool   `json:"has_no_ttl,omitempty"`
	OwnTTLSeconds uint32 `json:"own_ttl_seconds,omitempty"`

	Exchange   string `json:"exchange"`
	RoutingKey string `json:"routing_key"`
	// These are set if the two above are not UTF-8.
	RawExchange   []byte `json:"exchange_base64,omitempty"`
	RawRoutingKey []byte `json:"routing_key_base64,omitempty"`
	// Header is the properties as AMQP 0-9-1 encodes them, from the flags on. Headers and
	// MessageID repeat parts of it, for people and for jq.
	Header    []byte     `json:"properties_base64"`
	Headers   amqp.Table `json:"headers,omitempty"`
	MessageID string     `json:"message_id,omitempty"`
	Body      []byte     `json:"body_base64"`
}

// fill sets the fields that come from a stored message, and reports whether it is one.
func (m *Message) fill(stored amqp.Message) bool {
	exchange, key, header, body := stored.Parts()
	p, err := amqp.ParseProperties(header)
	m.Exchange, m.RoutingKey, m.Header, m.Body = string(exchange), string(key), header, append([]byte{}, body...)
	m.RawExchange, m.RawRoutingKey = amqp.BytesIfNotUTF8(m.Exchange), amqp.BytesIfNotUTF8(m.RoutingKey)
	m.Headers, m.MessageID = p.Headers, p.MessageID
	_, letter := stored.CutEnvelope()
	diedIn, _ := letter.CutQuarantine()
	m.DiedIn = string(diedIn)
	return header != nil && err == nil
}

// restoreAddress follows the reading of a line.
func (m *Message) restoreAddress() {
	m.Exchange, m.RoutingKey = amqp.ExactText(m.Exchange, m.RawExchange), amqp.ExactText(m.RoutingKey, m.RawRoutingKey)
}
