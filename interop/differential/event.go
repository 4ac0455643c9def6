package differential

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// An event is something that a broker has shown its client. Events of one stream are compared in order.
// Each channel is a stream, and so is each consumer, since deliveries from two queues may interleave in any way.
type event struct {
	stream, kind string
	// queue is where a delivery came from.
	queue  string
	fields amqp.Table
	// headers are a message's.
	headers amqp.Table
	// remark is shown, but not compared.
	remark string
}

func messageEvent(kind string, a arrival, exchange, key string) event {
	p, _ := amqp.ParseProperties(a.header) // The frame's parser has checked it.
	e := event{kind: kind, headers: p.Headers, fields: amqp.Table{"body": string(a.body), "exchange": exchange, "key": key}}
	for name, text := range textProperties(&p) {
		if *text != "" {
			e.fields[name] = *text
		}
	}
	if p.Headers != nil && len(p.Headers) == 0 {
		e.fields["headers"] = "empty"
	}
	if p.Priority != nil {
		e.fields["priority"] = int(*p.Priority)
	}
	if p.DeliveryMode != 0 {
		e.fields["delivery-mode"] = int(p.DeliveryMode)
	}
	if p.Timestamp != 0 {
		e.fields["timestamp"] = int(p.Timestamp)
	}
	return e
}

func textProperties(p *amqp.Properties) map[string]*string {
	return map[string]*string{
		"content-type": &p.ContentType, "content-encoding": &p.ContentEncoding, "correlation-id": &p.CorrelationID, "reply-to": &p.ReplyTo,
		"expiration": &p.Expiration, "message-id": &p.MessageID, "type": &p.Type, "user-id": &p.UserID, "app-id": &p.AppID, "cluster-id": &p.ClusterID,
	}
}

// headerOf encodes the properties that a table names as messageEvent does.
func headerOf(t amqp.Table) amqp.Header {
	var p amqp.Properties
	for name, text := range textProperties(&p) {
		*text, _ = t[name].(string)
	}
	if priority, has := t["priority"].(int); has {
		p.Priority = new(uint8(priority))
	}
	mode, _ := t["delivery-mode"].(int)
	timestamp, _ := t["timestamp"].(int)
	p.DeliveryMode, p.Timestamp = uint8(mode), uint64(timestamp)
	p.Headers, _ = t["headers"].(amqp.Table)
	return p.Encode()
}

// String has all that is compared.
func (e event) String() string {
	text := e.stream + ": " + e.kind
	for _, t := range []amqp.Table{e.fields, e.headers} {
		if len(t) > 0 {
			text += " " + show(t)
		}
	}
	return text
}

// show writes a value with its type, since clients in typed languages tell integers apart by width. It leaves out a time's value.
func show(v any) string {
	var parts []string
	switch v := v.(type) {
	case amqp.Table:
		for _, key := range slices.Sorted(maps.Keys(v)) {
			parts = append(parts, key+"="+show(v[key]))
		}
		return "{" + strings.Join(parts, " ") + "}"
	case []any:
		for _, item := range v {
			parts = append(parts, show(item))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case time.Time:
		return "time"
	case string, bool, int:
		return fmt.Sprintf("%#v", v)
	}
	return fmt.Sprintf("%T(%v)", v, v)
}
