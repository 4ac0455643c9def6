package routing

import (
	"bytes"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// A step is about 20 ns of work. The weights say roughly what each part of a walk costs.
const (
	// StepsMax bounds one walk. It is enough to reach 200,000 queues, or to compare
	// a message with 50,000 ordinary bindings of a headers exchange.
	StepsMax = 1 << 20

	lookupSteps   = 1
	targetSteps   = 4
	exchangeSteps = 10
	bytesPerStep  = 4 // of a table that is compared; to parse one takes a step for each byte
)

// NamesMax bounds the keys in the headers CC and BCC of a message that is routed by the names of
// queues, since each unknown name is a question to the metadata.
const NamesMax = 2048

// Exchange is what a walk needs to know of an exchange. The zero value routes nothing.
type Exchange struct {
	Table Table
	// Alternate gets what matches no binding, if HasAlternate.
	Alternate    string
	HasAlternate bool
	// AlternateGetsAll has a walk reach the Alternate even if a binding matches, to find where a message might go.
	AlternateGetsAll bool
	// DelayQueue, if it has a Group, gets each message that asks for a delay, in place of the bindings.
	DelayQueue Target
	// AutoDelete says that the DelayQueue may end by itself, which it does only while it is empty.
	AutoDelete bool
	// IsMissing says that it is known not to exist.
	IsMissing bool
	// Unattended has those of its queues that are so.
	Unattended Unattended
}

// A Finder supplies exchanges. It is not asked for the default exchange.
type Finder interface {
	// Find returns false to abandon the walk.
	Find(name string) (Exchange, bool)
}

// Route is where a message goes.
type Route struct {
	// Queues is in order of group, and valid until the Walker is used again.
	Queues []Target
	// ByName says that the default exchange was reached: the message also goes
	// to the queues that its keys name.
	ByName bool
	// HasFallback says that with fewer bindings the message might have gone
	// somewhere else: to an alternate exchange, or along another binding of a hash exchange.
	HasFallback bool
	// Displacing are those Queues without which the message would have gone somewhere else, in the same order.
	Displacing []Target
	// IsBroadcast says that its Queues are subscribers: there are several, or a fanout, topic or headers exchange has led to them.
	IsBroadcast bool
	// DeadEnd is a missing exchange to which a binding has led. A binding goes with its exchange, so the Finder has given
	// an outdated source, whose alternate or other bindings may have the message by now. The walk is then abandoned.
	DeadEnd string
	// Steps is the work that the walk did, even if it was abandoned.
	Steps int
}

// TooCostly reports whether the walk stopped at StepsMax. It then names no queue.
func (r Route) TooCostly() bool { return r.Steps > StepsMax }

// IsDisplacing reports whether a queue is among those.
func (r *Route) IsDisplacing(t Target) bool {
	_, is := slices.BinarySearchFunc(r.Displacing, t, Target.compare)
	return is
}

// message is what tables match against.
type message struct {
	finder Finder
	keys   []string
	header amqp.Header
	table  amqp.Table
	parsed bool
	steps  int
	// unattended is that of the exchange which is being visited.
	unattended Unattended
}

// spend counts work that is about to be done, and reports whether it may be.
func (m *message) spend(steps int) bool {
	m.steps += steps
	return m.steps <= StepsMax
}

// headers parses the table when it is first needed. A malformed one is empty.
func (m *message) headers() amqp.Table {
	if !m.parsed {
		m.spend(len(m.header))
		p, _ := amqp.ParseProperties(m.header)
		m.table, m.parsed = p.Headers, true
	}
	return m.table
}

// Walker routes messages. The zero value is ready for use.
type Walker struct {
	message         message
	exchanges       []string        // reached, in order
	reached         map[string]bool // true for those to which a binding has led, and false for alternates
	missing         []string
	matched, queues []Target
	displacing      []Target
}

// Walk routes a message from an exchange. It reports false if the Finder abandoned
// the walk, or if it was too costly.
func (w *Walker) Walk(exchange string, keys []string, h amqp.Header, f Finder) (r Route, ok bool) {
	w.message.finder, w.message.keys, w.message.header = f, keys, h // The last walk has cleared the rest.
	w.exchanges = append(w.exchanges[:0], exchange)
	w.queues, w.displacing, w.missing = w.queues[:0], w.displacing[:0], w.missing[:0]
	defer w.reset()
	for i := 0; i < len(w.exchanges); i++ {
		if w.exchanges[i] == "" {
			r.ByName = true
			continue
		}
		x, ok := f.Find(w.exchanges[i])
		if !ok || !w.message.spend(exchangeSteps) {
			return Route{Steps: w.message.steps}, false
		}
		if x.IsMissing {
			w.missing = append(w.missing, w.exchanges[i])
		}
		if x.DelayQueue.Group != 0 && w.message.spend(len(h)) && DelayMillis(h) > 0 {
			w.queues = append(w.queues, x.DelayQueue)
			r.HasFallback = r.HasFallback || x.AutoDelete // Its end must not pass for a deletion that came after this message.
			continue
		}
		_, choosesOne := x.Table.(chooser)
		matched := w.visit(x)
		w.noteDisplacing(&x, matched, choosesOne)
		r.IsBroadcast = r.IsBroadcast || matched && Broadcasts(x.Table)
		switch {
		case !x.HasAlternate:
			r.HasFallback = r.HasFallback || matched && choosesOne && !x.AlternateGetsAll
		case !matched || x.AlternateGetsAll:
			w.reach(x.Alternate, false)
		default:
			r.HasFallback = true
		}
	}
	r.Steps = w.message.steps
	if r.TooCostly() {
		return Route{Steps: r.Steps}, false
	}
	for _, name := range w.missing {
		if w.reached[name] {
			return Route{DeadEnd: name, Steps: r.Steps}, false
		}
	}
	slices.SortFunc(w.queues, Target.compare)
	slices.SortFunc(w.displacing, Target.compare)
	r.Queues, r.Displacing = slices.Compact(w.queues), w.displacing
	r.IsBroadcast = r.IsBroadcast || len(r.Queues) > 1
	return r, true
}

// Broadcasts reports whether an exchange is of a type whose publishers address no queue in particular.
func Broadcasts(t Table) bool {
	switch t.(type) {
	case *fanout, *topic, *headers:
		return true
	}
	return false
}

// Reach counts the queues that a Walk would name. It reports false if that would be abandoned, or take more than some steps.
func (w *Walker) Reach(stepsMax int, exchange string, keys []string, h amqp.Header, f Finder) (queues int, ok bool) {
	w.message.steps = StepsMax - stepsMax
	r, ok := w.Walk(exchange, keys, h, f)
	return len(r.Queues), ok
}

// noteDisplacing follows the visit of x. A chooser takes an unattended queue only if it has no other.
func (w *Walker) noteDisplacing(x *Exchange, matched, choosesOne bool) {
	if !matched || !choosesOne && !x.HasAlternate {
		return
	}
	displaces := choosesOne || !slices.ContainsFunc(w.matched, func(t Target) bool { return t != w.matched[0] })
	if x.Unattended.hasAll(w.matched) {
		displaces = x.HasAlternate
	}
	for i := 0; displaces && i < len(w.matched); i++ {
		if t := w.matched[i]; t.Group != 0 {
			w.displacing = append(w.displacing, t)
		}
	}
}

// visit follows the bindings of x that match, and reports whether any did.
func (w *Walker) visit(x Exchange) bool {
	if x.Table == nil {
		return false
	}
	w.message.unattended = x.Unattended
	w.matched = x.Table.match(&w.message, w.matched[:0])
	for _, t := range w.matched {
		if t.Group == 0 {
			w.reach(t.Name, true)
		} else {
			w.queues = append(w.queues, t)
		}
	}
	return len(w.matched) > 0
}

func (w *Walker) reach(exchange string, isBound bool) {
	if exchange == w.exchanges[0] {
		return
	}
	if w.reached == nil {
		w.reached = make(map[string]bool)
	}
	wasBound, isKnown := w.reached[exchange]
	w.reached[exchange] = wasBound || isBound
	if !isKnown {
		w.exchanges = append(w.exchanges, exchange)
	}
}

// reset lets go of the message, which may be large.
func (w *Walker) reset() {
	w.message = message{}
	clear(w.exchanges)
	clear(w.missing)
	clear(w.reached)
}

// The headers in which a sender lists further routing keys. BCC must be taken
// out of the message before anyone receives it.
const (
	CC  = "CC"
	BCC = "BCC"
	// KeptBCC is where a stored message keeps the keys of BCC, out of its consumers' sight.
	KeptBCC = "x-drover-trail-" + BCC
)

// Copies returns the routing keys in the header CC or BCC, and whether that
// header is there. As in RabbitMQ it must be an array, of which only the
// strings count.
func Copies(h amqp.Header, name string) (keys []string, present bool, err *amqp.Error) {
	// Nearly every message has neither, and is not worth parsing.
	if !bytes.Contains(h, []byte(CC)) {
		return nil, false, nil
	}
	v, present := h.Field(name)
	list, isArray := v.([]any)
	if present && !isArray {
		return nil, true, amqp.Errorf(amqp.PreconditionFailed, "invalid message: the header %s must be an array", name)
	}
	for _, item := range list {
		if key, ok := item.(string); ok && len(key) <= amqp.ShortStringMax {
			keys = append(keys, key)
		}
	}
	return keys, present, nil
}
