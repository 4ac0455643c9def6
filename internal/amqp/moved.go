package amqp

// MoveField names a header that goes with OriginField when `drover migrate` sends a message, and holds MoveFlags.
// A full queue never makes room for such a message. It refuses it, and for a mandatory one a return with WasRefused
// precedes the nack. That tells the mover that the message was certainly not saved.
const MoveField = "x-drover-move"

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
)

// Move returns what MoveField holds, and whether the header has it.
func (h Header) Move() (MoveFlags, bool) {
	field, _ := h.Field(MoveField)
	flags, ok := field.(int32)
	return MoveFlags(flags), ok
}

// AsFirstPublished returns the header without the fields that name its origin and say how it is moved.
func (h Header) AsFirstPublished() Header {
	flags, _ := h.Move()
	h = h.WithoutField(OriginField).WithoutField(RestoreField).WithoutField(MoveField)
	if flags&HadNoTable != 0 {
		return h.WithoutEmptyTable()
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
