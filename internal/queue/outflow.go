package queue

import (
	"bytes"
	"cmp"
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

// outflows are a queue's two outflows, and what it knows of the dead letters' route.
type outflows struct {
	dead    outflow
	results *outflow // nil until the first commit
	// formerSettings, if set, are the last that had a dead-letter exchange.
	formerSettings *Settings
	// hadRouteThrough is the ordinal of the last message that was stored before the queue lost its dead-letter exchange, or zero.
	hadRouteThrough uint64
}

// of returns an empty one, which is not kept, for results that the queue has never had.
func (os *outflows) of(id LineID) *outflow {
	switch {
	case id != ResultLine:
		return &os.dead
	case os.results != nil:
		return os.results
	}
	return new(outflow)
}

func (os *outflows) resultCount() int {
	if os.results == nil {
		return 0
	}
	return os.results.len()
}

// len counts the dead letters and the results.
func (os *outflows) len() int { return os.dead.len() + os.resultCount() }

// add takes a dead letter or a result. It lets no letter take a former route that all earlier ones have finished with.
func (os *outflows) add(m Message, why Reason) {
	m.place, m.tag = 0, 0
	m.setOrdinal(0)
	m.setDeath(why)
	if why == Committed {
		if os.results == nil {
			os.results = new(outflow)
		}
		os.results.push(m)
		return
	}
	if os.dead.len() == 0 {
		os.formerSettings = nil
	}
	os.dead.push(m)
}

// letterSettings returns those that say where the dead letters go.
func (os *outflows) letterSettings(e *env) *Settings { return cmp.Or(os.formerSettings, &e.settings) }

// reroute precedes a change of settings. Letters that wait keep their route if the new settings have none.
//
// A message keeps the TTL that it got when it arrived. If its queue then loses its dead-letter exchange, as when one policy
// gave both and is deleted, no setting has ever said that the message may be dropped. So it is kept as a brought one is.
// To take away only the route, and keep the TTL, does ask for the drop.
func (os *outflows) reroute(e *env, next *Settings, published uint64) {
	if next.DeadLetter || os.dead.len() == 0 {
		os.formerSettings = nil
	} else {
		os.formerSettings = new(*os.letterSettings(e))
	}
	keepsTTL := next.MessageTTLMillis.Set && next.MessageTTLMillis == e.settings.MessageTTLMillis
	if e.isFifth && e.settings.DeadLetter && !next.DeadLetter && !keepsTTL {
		os.hadRouteThrough = published
	}
}

// hasLostItsRoute reports whether a message that dies had a dead-letter exchange while it waited for that.
func (os *outflows) hasLostItsRoute(e *env, m *Message, why Reason) bool {
	return why == Expired && !e.settings.DeadLetter && os.hadRouteThrough > 0 && m.ordinal() <= os.hadRouteThrough
}

// seal drops all but the positions and versions.
func (os *outflows) seal() {
	os.dead.line, os.dead.outbox.Plan = line{}, nil
	if os.results != nil {
		os.results.line, os.results.outbox.Plan = line{}, nil
	}
}

// replan applies a Bury or an Amend, and returns the size of the messages that it frees.
func (o *outflow) replan(op *Op) (freedBytes int64) {
	if op.Revision != o.outbox.Version {
		return 0
	}
	for ; o.buried < op.First && o.first() != nil; o.buried++ {
		freedBytes += int64(o.pop().Length)
	}
	o.dropSpentBooks()
	o.outbox.Version++
	o.hasCursors = op.Kind == Amend && o.len() > 0
	switch {
	case op.Kind == Amend && !o.hasCursors:
		o.outbox.Plan = nil
	case op.Heard > 0:
		o.outbox.Plan = append(o.outbox.Plan, op.Commands...)
	default:
		o.outbox.Plan = bytes.Clone(op.Commands)
	}
	return freedBytes
}

// voidPlan follows a salvage. A plan names letters by position, and the positions have changed.
// Its letters may have arrived, so if there was one, all are flagged.
func (o *outflow) voidPlan() (hasFlagged bool) {
	hasFlagged = len(o.outbox.Plan) > 0
	if hasFlagged {
		o.flagAll()
	}
	o.outbox = Outbox{Version: o.outbox.Version + 1}
	return hasFlagged
}

// frozen may be called on nil.
func (o *outflow) frozen() *outflow {
	if o == nil {
		return nil
	}
	return &outflow{o.freeze(), o.buried, o.outbox, o.hasCursors, slices.Clone(o.books)}
}

// end is the position after the last message.
func (o *outflow) end() uint64 { return o.buried + uint64(o.len()) }

// span tells a gateway the positions of the messages.
func (o *outflow) span(code Code) Result {
	return Result{Code: code, Buried: o.buried, Messages: uint64(o.len())}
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
	ID     LineID
	flow   *outflow
	losses *losses
}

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
	return o.flow.hasCursors && !o.losses.holes().Touch(cold.Piece{Extent: o.flow.middle.Extent})
}

// At returns the message at a position, or nil if it is in a page, or behind pages and not fixed.
func (o Outflow) At(position uint64) *Message {
	l, i := &o.flow.line, position-o.flow.buried
	if i < uint64(l.head.len) {
		return l.head.at(int(i))
	}
	i -= uint64(l.head.len + l.middle.count)
	if i < uint64(l.tail.len) && (l.middle.count == 0 || o.IsFixed()) {
		return l.tail.at(int(i))
	}
	return nil
}

// ReadPage is the function of that name for one of its pages. It flags the messages as a Load would.
func (o Outflow) ReadPage(head []byte) (Page, []Message) { return o.flow.readPage(head) }
