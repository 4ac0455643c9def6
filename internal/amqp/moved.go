package amqp

// `drover migrate` and `drover republish` carry a message and its state in one envelope, which is an ordinary message
// of AMQP 0-9-1. Its only header is EnvelopeField, so the message's own headers may be as large as ever. Its body is:
//
//	flags:1  TTL left:4  length:1 queue of death  length:1 exchange  length:1 routing key  length:4 header  body
//
// A published envelope goes to its queue by name, or to the exchange in which its message waits for a delay.
// De-duplication never drops the message, and a full queue never makes room for it. The queue refuses it instead,
// and for a mandatory one a return of Refusal precedes the nack.

const (
	// EnvelopeField is the header of an envelope, and says how much of its body precedes the message's own.
	// As an argument of basic.consume it asks for envelopes, and gives the routing key by which its consumer will know them.
	// As a capability it says that a broker knows both.
	EnvelopeField = "x-drover-envelope"
	// MoveField is a boolean argument of basic.consume. Nothing that the channel gives back has then had a delivery attempt.
	// In a passive declare of the quarantine, it has that made if need be.
	MoveField = "x-drover-move"
	// AsStoredField is a boolean argument of basic.consume, by which an administrator's envelopes have the hidden headers.
	AsStoredField = "x-drover-as-stored"
	// RepeatField marks a moved message that its source had delivered before, or that the mover has sent before.
	RepeatField = "x-migrate-redelivered"
)

// VerbatimProduct is the product of a client that must get every header byte for byte, whatever its library.
const VerbatimProduct = "drover"

// envelopeBytesMax bounds what EnvelopeField can say.
const envelopeBytesMax = HeaderBytesMax + 1<<10

// MoveFlags say how a queue is to take a moved message.
type MoveFlags uint8

// The flags.
const (
	// FollowsLast has the queue refuse the message if it has refused the moved one before, so that none passes another.
	FollowsLast MoveFlags = 1 << iota
	// RanksFirst gives the message the queue's highest priority, whatever its properties say.
	RanksFirst
	// OutlivesTTL keeps the queue's TTL from the message, which has none or a longer one.
	OutlivesTTL
	// MayRepeat has it delivered with the redelivered flag.
	MayRepeat

	allMoveFlags = FollowsLast | RanksFirst | OutlivesTTL | MayRepeat
)

// Moved is the content of an envelope.
type Moved struct {
	Flags MoveFlags
	// TTLSecondsLeft goes with OutlivesTTL, and is zero for a message without a TTL.
	TTLSecondsLeft uint32
	// DiedIn is as in Message.Quarantined, or empty.
	DiedIn, Exchange, Key string
	Header                Header
	Body                  []byte
}

// Wrap returns the header and the body of the envelope. No name may be longer than ShortStringMax.
func (m *Moved) Wrap() (Header, []byte) {
	b := make([]byte, 0, 16+len(m.DiedIn)+len(m.Exchange)+len(m.Key)+len(m.Header)+len(m.Body))
	b = be.AppendUint32(append(b, byte(m.Flags)), m.TTLSecondsLeft)
	b = appendLong(appendShort(appendShort(appendShort(b, m.DiedIn), m.Exchange), m.Key), []byte(m.Header))
	return envelopeHeader(len(b)), append(b, m.Body...)
}

func envelopeHeader(bytes int) Header {
	return Properties{Headers: Table{EnvelopeField: int32(bytes)}}.Encode()
}

// Unwrap undoes Wrap, and reports whether the envelope is well formed. The header and the body are not copied.
func Unwrap(h Header, body []byte) (m Moved, ok bool) {
	d := decoder{data: body}
	m.Flags, m.TTLSecondsLeft = MoveFlags(d.u8()), d.u32()
	m.DiedIn, m.Exchange, m.Key = string(d.short()), string(d.short()), string(d.short())
	m.Header, m.Body = d.long(), d.rest()
	ok = d.err == nil && m.Flags&^allMoveFlags == 0 && h.EnvelopeBytes() == len(body)-len(m.Body)
	return m, ok && m.Header.Check() == nil
}

// EnvelopeBytes is how much of a body does not count towards the limit on its size. It is zero unless h is an envelope's.
func (h Header) EnvelopeBytes() int {
	field, _ := h.Field(EnvelopeField)
	n, _ := field.(int32)
	return int(min(max(n, 0), envelopeBytesMax))
}

// Refusal is the empty envelope that is returned in place of one that a full queue has refused.
func Refusal(queue string) Message { return NewMessage("", queue, envelopeHeader(0), nil) }

// HasTable reports whether the header has a table of headers, even an empty one.
func (h Header) HasTable() bool { return len(h) >= 2 && be.Uint16(h)&propFlag(propHeaders) != 0 }

// WithoutEmptyTable returns the header without its table, if that has no field.
func (h Header) WithoutEmptyTable() Header {
	d, present := h.seek(propHeaders)
	before := h[:len(h)-d.left()]
	if !present || len(d.long()) > 0 || d.err != nil {
		return h
	}
	b := append(append(make([]byte, 0, len(h)), before...), d.rest()...)
	be.PutUint16(b, be.Uint16(b)&^propFlag(propHeaders))
	return b
}
