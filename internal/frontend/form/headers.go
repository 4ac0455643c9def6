package form

import (
	"bytes"
	"math"
	"unsafe"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/queue"
)

// TrailHeader lists the queues that a message has died in since a client last
// published or rejected it. To send it to one of those would start a cycle that
// nobody can stop. x-death cannot serve for this: clients copy it into the
// messages that they retry. They never see the trail.
const TrailHeader = "x-drover-trail"

// KeepMark stands in the trail of a letter that must be kept, so that a retry queue does not drop it as a cycle.
const KeepMark = true

// MandatoryHeader marks a mandatory message that has a delay. If it is due without a route, it is too late to return it.
const MandatoryHeader = TrailHeader + "-mandatory"

// CopiesHeader counts the messages that one has become in that time: it is the product of the
// number of queues that each death sent it to. The trail alone bounds nothing, since twelve
// queues that dead-letter to each other have 12! paths that visit none twice.
const CopiesHeader = TrailHeader + "-copies"

// BccHeader keeps the keys of BCC, by which a message is routed again if it dies or is delayed. Clients never see it either.
const BccHeader = routing.KeptBCC

// LatestHeader has the address that a letter had at its last death, if x-death has another. That keeps
// the address of the first death in each queue, as RabbitMQ 3 does. Clients never see it either.
const LatestHeader = TrailHeader + "-latest"

// UndoneHeader is in the letters that v0.5.0 has moved back. Nothing reads it, and clients never see it.
const UndoneHeader = TrailHeader + "-undone"

// RejectionsHeader keeps the count of rejections. Clients never see it.
const RejectionsHeader = TrailHeader + "-rejections"

// KeyholderHeader has the keyholder who chose a message's routing keys. Clients never see it.
const KeyholderHeader = TrailHeader + "-by"

// NoTableHeader says that a message had no table of headers before it got KeyholderHeader.
const NoTableHeader = TrailHeader + "-bare"

// TakersHeader names the queues that had taken a restored letter before its backup. Clients never see it.
const TakersHeader = TrailHeader + "-takers"

// AddressFields are those of a death that say how its message had come to the queue.
var AddressFields = []string{"exchange", "routing-keys", "original-expiration"}

// WithoutTrail returns a message without the hidden headers.
func WithoutTrail(m amqp.Message) amqp.Message {
	if h := m.Header(); bytes.Contains(h, []byte(TrailHeader)) {
		for _, name := range [...]string{TrailHeader, CopiesHeader, BccHeader, LatestHeader, UndoneHeader, TakersHeader, RejectionsHeader, KeyholderHeader, MandatoryHeader} {
			h = h.WithoutField(name)
		}
		if h.HasField(NoTableHeader) {
			h = h.WithoutField(NoTableHeader).WithoutEmptyTable()
		}
		return m.WithHeader(h)
	}
	return m
}

// CountOfRejections reads the value of RejectionsHeader, which a client of an older release may have written.
func CountOfRejections(v any) int64 {
	count, _ := amqp.Int(v)
	return min(max(count, 0), math.MaxInt32)
}

// ShortString reads a value of x-death, which a client may have written.
func ShortString(v any) string {
	if s, ok := v.(string); ok && len(s) <= amqp.ShortStringMax {
		return s
	}
	return ""
}

// TermsOf reads what a message asks of its queues. An expiration that is not valid is none.
func TermsOf(h amqp.Header) (t queue.Terms) {
	if ttl, ok := h.TTL(); ok {
		t.TTLMillis = queue.LimitOf(ttl.Milliseconds())
	}
	priority, hasPriority := h.Priority()
	t.MessagePriority, t.DelayMillis = queue.Priority{Set: hasPriority, Value: priority}, routing.DelayMillis(h)
	if !hasPriority && h.HasField(amqp.SectionsField) {
		t.MessagePriority.Implied = amqp1.DefaultPriority
	}
	return t
}

// View returns part of a message as a string, without the allocation that would
// otherwise be a publish's only one. Messages never change, so this is safe; but
// the string pins the message, so what outlives the publish must be a clone.
func View(part []byte) string { return unsafe.String(unsafe.SliceData(part), len(part)) }
