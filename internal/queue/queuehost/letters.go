package queuehost

import (
	"bytes"
	"iter"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// letters is the deadletter.Source through which a Forwarder sees its leader.
type letters struct {
	leader    *leader
	line      queue.LineID
	forwarder *deadletter.Forwarder
	bodies    bodies
	memory    fair.Holder
	// deletedAt is when it first saw that the queue was deleted, or zero.
	deletedAt time.Duration
	// mustMakeRoom says that the delete came on full disks, and has not freed most of the queue's room without its letters.
	mustMakeRoom bool
}

func (l *leader) passLetters() {
	if l.deposed() || l.lettersAreHeld() && l.stats().Dead > 0 {
		return
	}
	hasAny := l.state().Stats().Dead > 0
	if !l.state().IsStill() || !hasAny {
		l.passOn(&l.letters, queue.DeadLine, hasAny)
	}
	l.passOn(&l.results, queue.ResultLine, hasAny)
}

// passOn steps, replaces or ends the forwarder of one outflow.
func (l *leader) passOn(by **letters, id queue.LineID, mayHaveLetters bool) {
	hasLetters := mayHaveLetters && l.state().Store().Line(id).HeadFrom < l.state().Store().Line(id).End
	if hasLetters && *by != nil && (*by).forwarder.Step(l.now()) {
		return
	}
	(*by).close()
	if *by = nil; !hasLetters {
		return
	}
	courier := l.host.options.Courier(l.id)
	if courier == nil {
		l.wakeBy(l.now() + retryAfter/4)
		return
	}
	t := &letters{leader: l, line: id, memory: l.host.letters.Holder(courier.Tenant())}
	*by, t.forwarder = t, deadletter.NewForwarder(l.id, l.term, t, courier)
	t.forwarder.Step(l.now())
}

func (t *letters) Outflow() queue.Outflow { return t.State().Store().Outflow(t.line) }

func (t *letters) State() *queue.Queue { return t.leader.state() }
func (t *letters) Propose(op queue.Op) { t.leader.log.add(op, true) }
func (t *letters) StepSoon()           { t.leader.stepSoon() }

// routeWait is how long the letters of a deleted queue wait for a route, which may be being declared again.
const routeWait = time.Minute

// WithoutRoute lets a deleted queue end, since its client cannot reach it any more. It drops letters only if the delete
// could not free full disks otherwise. See journal/bugs/delete-on-full-disks-drops-letters.md.
func (t *letters) WithoutRoute() deadletter.Unroutable {
	l := t.leader
	if !t.State().KeepsUnroutable() {
		return deadletter.IsDropped
	}
	if !t.State().WasDeleted() {
		return deadletter.Waits
	}
	if t.deletedAt == 0 {
		t.deletedAt, t.mustMakeRoom = l.now(), l.bytesToFree > 0 && l.heldBytes() > l.bytesToFree/2
	}
	switch {
	case t.mustMakeRoom && l.lettersFillTheDisks():
		return deadletter.IsDropped
	case l.now() >= t.deletedAt+routeWait:
		return deadletter.IsQuarantined
	}
	return deadletter.Waits
}

func (t *letters) StepBy(at time.Duration) { t.leader.wakeBy(at) }

func (t *letters) Payload(m *queue.Message) ([]byte, bool) {
	data, isLent, ok := t.leader.payload(&t.bodies, m)
	if isLent {
		data = bytes.Clone(data)
	}
	return data, ok
}

func (t *letters) Fetch(messages iter.Seq[*queue.Message], areScattered bool) {
	t.bodies.areScattered = areScattered
	t.leader.fetch(&t.bodies, messages, t.leader.stepSoon)
}

func (t *letters) ReadPage(address uint64, done func(head []byte)) {
	t.leader.readPageHead(cold.Extent{From: address, To: address + cold.BlockBytes}, func(_ queue.Page, head []byte) { done(head) })
}

func (t *letters) Reserve(bytes int, granted func()) {
	if t.memory.Take(int64(bytes)) {
		granted()
	} else {
		t.memory.Wait(int64(bytes), granted)
	}
}

func (t *letters) GiveBack(bytes int) {
	if t.leader.host.letters.Spent() && int64(bytes) >= t.memory.Held() {
		t.bodies.drop()
	}
	t.memory.Give(int64(bytes))
}

func (t *letters) Release() { t.memory.Reset() }

// close may be called on nil.
func (t *letters) close() {
	if t != nil {
		t.forwarder.Close()
	}
}
