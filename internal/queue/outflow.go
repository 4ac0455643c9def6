package queue

import (
	"bytes"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// An outflow is a line of messages that package deadletter passes on to other queues, and that is freed from its head.
// A queue has one for its dead letters and, from its first commit on, one for results. So neither kind waits or is kept for the other.
type outflow struct {
	line
	buried uint64 // the position of the first message
	outbox Outbox
	// hasCursors says that the outbox's plan came from an Amend, and so may name any message.
	hasCursors bool
	books      bookshelf // of results
}

// Outbox is how far a queue has got with passing on the messages of an outflow.
type Outbox struct {
	// Version counts the changes. A Bury applies only to the version that its
	// leader saw, so of two that were proposed in parallel only one does.
	Version uint64
	// Plan belongs to package deadletter. It is replaced or appended to, never changed.
	Plan []byte
}

// IsOutflow reports whether the line's messages are for other queues.
func (id LineID) IsOutflow() bool { return id == DeadLine || id == ResultLine }

// outflow returns an empty one, which is not kept, for results that the queue has never had.
func (q *Queue) outflow(id LineID) *outflow {
	switch {
	case id != ResultLine:
		return &q.dead
	case q.results != nil:
		return q.results
	}
	return new(outflow)
}

func (q *Queue) pushResult(m Message) {
	if q.results == nil {
		q.results = new(outflow)
	}
	q.results.push(m)
}

func (q *Queue) resultCount() int {
	if q.results == nil {
		return 0
	}
	return q.results.len()
}

// leaving counts the dead letters and the results.
func (q *Queue) leaving() int { return q.dead.len() + q.resultCount() }

// ResultBytes is the size of the results among them.
func (q *Queue) ResultBytes() int64 {
	o := q.outflow(ResultLine)
	bytes := o.middle.bytes + o.tailBytes
	for m := range o.head.all {
		bytes += int64(m.Length)
	}
	return bytes
}

// end is the position after the last message.
func (o *outflow) end() uint64 { return o.buried + uint64(o.len()) }

// span tells a gateway the positions of the messages.
func (o *outflow) span(code Code) Result {
	return Result{Code: code, Buried: o.buried, Messages: uint64(o.len())}
}

// replan applies a Bury or an Amend.
func (q *Queue) replan(op *Op) {
	o := q.outflow(op.Line)
	if op.Revision != o.outbox.Version {
		return
	}
	for ; o.buried < op.First && o.first() != nil; o.buried++ {
		q.bytes -= int64(o.pop().Length)
	}
	o.dropSpentBooks()
	o.outbox.Version++
	switch o.hasCursors = op.Kind == Amend && o.len() > 0; {
	case op.Kind == Amend && !o.hasCursors:
		o.outbox.Plan = nil
	case op.Heard > 0:
		o.outbox.Plan = append(o.outbox.Plan, op.Commands...)
	default:
		o.outbox.Plan = bytes.Clone(op.Commands)
	}
}

// voidPlan follows a salvage. A plan names letters by position, and the positions have changed. Its letters may have arrived.
func (q *Queue) voidPlan(o *outflow) {
	if len(o.outbox.Plan) > 0 {
		o.flagAll()
		q.rewoundTerm = max(q.rewoundTerm, 1) // So the flags are passed on. No session has heard a lower term.
	}
	o.outbox = Outbox{Version: o.outbox.Version + 1}
}

// frozen may be called on nil.
func (o *outflow) frozen() *outflow {
	if o == nil {
		return nil
	}
	return &outflow{o.freeze(), o.buried, o.outbox, o.hasCursors, slices.Clone(o.books)}
}

func (w *messageWriter) results(o *outflow) {
	w.b = wire.Bool(wire.Bytes(wire.Uint(wire.Uint(w.b, o.buried), o.outbox.Version), o.outbox.Plan), o.hasCursors)
	if w.isFourth {
		w.b = o.books.append(w.b)
	}
	w.line(&o.line)
}

func (r *messageReader) results(o *outflow, isFourth bool) {
	o.buried, o.outbox, o.hasCursors = r.Uint(), Outbox{r.Uint(), bytes.Clone(r.Bytes())}, r.Bool()
	if isFourth {
		o.books = readBookshelf(r.Reader)
	}
	r.line(&o.line)
}

// Outflow shows one of a queue's outflows, until the next Apply.
type Outflow struct {
	ID    LineID
	queue *Queue
	flow  *outflow
}

// Outflow takes DeadLine or ResultLine.
func (q *Queue) Outflow(id LineID) Outflow { return Outflow{id, q, q.outflow(id)} }

// resultsSourceBit is above every queue's group.
const resultsSourceBit = 1 << 62

// Source is for the stamps of its messages, given the queue's group. Each outflow numbers its own rounds, so a target keeps a receipt for each.
func (o Outflow) Source(g ident.Group) ident.Group {
	if o.ID == ResultLine {
		return g | resultsSourceBit
	}
	return g
}

// Line describes its line.
func (o Outflow) Line() LineStats { return o.flow.stats(o.flow.end()) }

// Outbox returns its outbox.
func (o Outflow) Outbox() Outbox { return o.flow.outbox }

// HasCursors reports whether the outbox's plan came from an Amend, and not from a Bury.
func (o Outflow) HasCursors() bool { return o.flow.hasCursors }

// IsFixed reports whether a plan may name the messages that are not at hand. It may not while
// their pages have messages that were given up, since the others change their positions as those are loaded.
func (o Outflow) IsFixed() bool {
	lost := o.queue.losses.bytes
	return o.flow.hasCursors && (len(lost) == 0 || !Holes{Bytes: lost}.Touch(cold.Piece{Extent: o.flow.middle.Extent}))
}

// At returns the message at a position, or nil if it is in a page, or behind pages and not fixed.
func (o Outflow) At(position uint64) *Message {
	l, i := &o.flow.line, position-o.flow.buried
	if i < uint64(l.head.len) {
		return l.head.at(int(i))
	}
	if i -= uint64(l.head.len + l.middle.count); i < uint64(l.tail.len) && (l.middle.count == 0 || o.IsFixed()) {
		return l.tail.at(int(i))
	}
	return nil
}

// ReadPage is the function of that name for one of its pages. It flags the messages as a Load would.
func (o Outflow) ReadPage(head []byte) (Page, []Message) { return o.flow.readPage(head) }
