package amqp

// MoveField names a header that goes with OriginField when `drover migrate` or `drover republish` sends a message, and holds MoveFlags.
// De-duplication never drops such a message, and a full queue never makes room for it. It refuses it, and for a mandatory one a return with WasRefused
// precedes the nack. That tells the mover that the message was certainly not saved.
//
// As an argument of basic.consume it is a boolean, and says that nothing which the channel gives back has had a delivery attempt.
// As a capability it says that a broker knows that argument, and lets an administrator restore a message with another's user ID.
const MoveField = "x-drover-move"

// AsStoredField names a boolean argument of basic.consume, by which an administrator gets messages with the headers that Drover hides.
const AsStoredField = "x-drover-as-stored"

// VerbatimProduct is the product of a client that must get every header byte for byte, whatever its library.
const VerbatimProduct = "drover"

// RepeatField marks a moved message that its source had delivered before, or that the mover has sent
// before. It stands in for the redelivered flag, which a publisher cannot set.
const RepeatField = "x-migrate-redelivered"

// MovingSectionsField stands for SectionsField on the way through a mover, since no reader is sent that one.
// Without AsStoredField it is only true, which tells the mover that it has not been given the whole message.
const MovingSectionsField = "x-drover-1-0"

// OutlivesField marks a delivery to a mover, if the message needs OutlivesTTL. Its value says whether the message has a table of headers.
const OutlivesField = "x-drover-outlives-ttl"

// TTLLeftField goes with OutlivesField and with OutlivesTTL if the message has a longer TTL than its queue. It has the seconds that are left.
const TTLLeftField = "x-drover-ttl-left"

// WithTTLLeft adds that field, unless seconds is zero.
func (h Header) WithTTLLeft(seconds uint32) Header {
	if seconds == 0 {
		return h
	}
	return h.WithField(TTLLeftField, int64(seconds))
}

// TTLLeft returns what WithTTLLeft was given.
func (h Header) TTLLeft() (seconds uint32) {
	field, _ := h.Field(TTLLeftField)
	if n, _ := field.(int64); n == int64(uint32(n)) {
		return uint32(n)
	}
	return 0
}

// WithOutlivesMark adds OutlivesField.
func (h Header) WithOutlivesMark() Header { return h.WithField(OutlivesField, h.HasTable()) }

// CutOutlivesMark undoes WithOutlivesMark, and a WithTTLLeft after that.
func (h Header) CutOutlivesMark() (_ Header, isMarked bool) {
	hadTable, isMarked := h.Field(OutlivesField)
	if !isMarked {
		return h, false
	}
	if h = h.WithoutField(OutlivesField).WithoutField(TTLLeftField); hadTable == false {
		h = h.WithoutEmptyTable()
	}
	return h, true
}

// MoveFlags say how a queue is to take a moved message.
type MoveFlags int32

// The flags.
const (
	// FollowsLast has the queue refuse the message if it has refused the moved one before, so that none passes another.
	FollowsLast MoveFlags = 1 << iota
	// RanksFirst gives the message the queue's highest priority, whatever its properties say.
	RanksFirst
	// HadNoTable says that the message had no table of headers until the mover added its own.
	HadNoTable
	// WasRefused is the only flag of the empty message that is returned in place of one that a full queue has refused.
	WasRefused
	// OutlivesTTL keeps the queue's TTL from the message, which is older than that.
	OutlivesTTL
	// MayOutliveTTL is OutlivesTTL for a message whose queue may have got a shorter TTL since it was read.
	// A cluster that cannot honour it takes the message all the same.
	MayOutliveTTL
)

// Move returns what MoveField holds, and whether the header has it.
func (h Header) Move() (MoveFlags, bool) {
	field, _ := h.Field(MoveField)
	flags, ok := field.(int32)
	return MoveFlags(flags), ok
}

// AsMoved returns the header with which a message is put back into a queue, by that queue's name. The queue stores
// AsFirstPublished of it, with the given exchange and routing key.
func (h Header) AsMoved(exchange, key string, flags MoveFlags) Header {
	if !h.HasTable() {
		flags |= HadNoTable
	}
	return h.WithField(OriginField, []any{exchange, key}).WithField(MoveField, int32(flags))
}

// AsFirstPublished returns the header without the fields that name its origin and say how it is moved.
func (h Header) AsFirstPublished() Header {
	flags, _ := h.Move()
	h = h.WithoutField(OriginField).WithoutField(RestoreField).WithoutField(MoveField).WithoutField(DiedInField).withRenamed(MovingSectionsField, SectionsField)
	if flags&(OutlivesTTL|MayOutliveTTL) != 0 {
		h = h.WithoutField(TTLLeftField)
	}
	if flags&HadNoTable != 0 {
		return h.WithoutEmptyTable()
	}
	return h
}

// ShowingSections returns the header in the form that AsStoredField asks for. AsFirstPublished undoes that.
func (h Header) ShowingSections() Header { return h.withRenamed(SectionsField, MovingSectionsField) }

func (h Header) withRenamed(from, to string) Header {
	if value, has := h.Field(from); has {
		return h.WithoutField(from).WithField(to, value)
	}
	return h
}

// HasTable reports whether the header has a table of headers, even an empty one.
func (h Header) HasTable() bool { return len(h) >= 2 && be.Uint16(h)&propFlag(propHeaders) != 0 }

// WithoutEmptyTable returns the header without its table, if that has no field.
func (h Header) WithoutEmptyTable() Header {
	d, present := h.seek(propHeaders)
	before := h[:len(h)-len(d.rest)]
	if !present || len(d.long()) > 0 || d.err != nil {
		return h
	}
	b := append(append(make([]byte, 0, len(h)), before...), d.rest...)
	be.PutUint16(b, be.Uint16(b)&^propFlag(propHeaders))
	return b
}
