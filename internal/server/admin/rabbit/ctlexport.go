package rabbit

import (
	"encoding/json"
	"strings"

	"github.com/drover-mq/drover/internal/control/meta"
)

// `rabbitmqctl export_definitions` writes another file than RabbitMQ's HTTP API does.

// unpaired turns a list of keys and values, as rabbitmqctl writes some objects, into an object. Anything else stays as it is.
func unpaired(raw json.RawMessage) json.RawMessage {
	var pairs [][]json.RawMessage
	if json.Unmarshal(raw, &pairs) != nil || len(pairs) == 0 {
		return raw
	}
	values := map[string]json.RawMessage{}
	for _, pair := range pairs {
		var key string
		if len(pair) != 2 || json.Unmarshal(pair[0], &key) != nil || values[key] != nil {
			return raw
		}
		values[key] = pair[1]
	}
	raw, _ = json.Marshal(values) // It was JSON before.
	return raw
}

// unpairedPolicy is unpaired for an operator policy, and for its definition.
func unpairedPolicy(raw json.RawMessage) json.RawMessage {
	var fields map[string]json.RawMessage
	if raw = unpaired(raw); json.Unmarshal(raw, &fields) == nil && fields["definition"] != nil {
		fields["definition"] = unpaired(fields["definition"])
		raw, _ = json.Marshal(fields) // It was JSON before.
	}
	return raw
}

// isRabbitMQsOwn matches the exchanges for its log, traces and events. A binding from one of them is listed, so nothing is lost unseen.
func isRabbitMQsOwn(exchange string) bool { return strings.HasPrefix(exchange, "amq.rabbitmq.") }

// isExclusiveQueues matches a binding to a queue that ends with its connection. rabbitmqctl exports the binding without the queue.
// Only a generated name tells that from a misspelt one.
func (in *importer) isExclusiveQueues(b meta.Binding, queues func() map[meta.Name]bool) bool {
	isGenerated := strings.HasPrefix(b.Destination, "amq.gen-") || strings.HasPrefix(b.Destination, "spring.gen-")
	return in.file.isFromCtl && isGenerated && !b.ToExchange && !queues()[meta.Name{VHost: b.VHost, Name: b.Destination}]
}

// noteOrigin says what the file's items do not show.
func (in *importer) noteOrigin(d meta.Definitions) {
	if in.file.isFromCtl && len(in.Skipped) > 0 {
		in.noteMissingEnds(d)
	}
	notes := vhostNotes{}
	noted := map[string]bool{}
	for _, q := range d.Queues {
		if in.origin.IsRabbitMQ && q.Args["x-message-deduplication"] == true && !noted[q.VHost] {
			noted[q.VHost] = true
			notes.addIf(true, q.VHost, "a queue with x-message-deduplication drops a repeated ID for a while, even after the first message has left. RabbitMQ does not")
		}
	}
	in.Notes = append(in.Notes, notes.lines()...)
}

func (in *importer) noteMissingEnds(d meta.Definitions) {
	queues, exchanges := queueNames(d), map[meta.Name]bool{}
	for _, x := range d.Exchanges {
		exchanges[meta.Name{VHost: x.VHost, Name: x.Name}] = true
	}
	for _, b := range d.Bindings {
		lacks := func(names map[meta.Name]bool, name string) bool {
			return !names[meta.Name{VHost: b.VHost, Name: name}] && !strings.HasPrefix(name, "amq.")
		}
		if lacks(exchanges, b.Source) || lacks(exchanges, b.Destination) && lacks(queues, b.Destination) {
			in.Notes = append(in.Notes, "rabbitmqctl exports the bindings of internal exchanges and exclusive queues without those. A file from RabbitMQ's GET /api/definitions is whole")
			return
		}
	}
}

func queueNames(d meta.Definitions) map[meta.Name]bool {
	names := make(map[meta.Name]bool, len(d.Queues))
	for _, q := range d.Queues {
		names[meta.Name{VHost: q.VHost, Name: q.Name}] = true
	}
	return names
}
