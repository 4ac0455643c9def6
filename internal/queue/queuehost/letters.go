package queuehost

import (
	"iter"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// letters is the deadletter.Source through which a Forwarder sees its leader.
type letters struct {
	leader           *leader
	forwarder        *deadletter.Forwarder
	bodies           bodies
	memory, outlines fair.Holder
}

func (l *leader) passLetters() {
	if l.deposed() {
		return
	}
	if l.state().Stats().Dead == 0 {
		l.letters.close()
		l.letters = nil
		return
	}
	if l.letters == nil {
		courier := l.host.options.Courier(l.id)
		if courier == nil {
			l.wakeBy(l.now() + retryAfter/4)
			return
		}
		l.letters = &letters{leader: l, memory: l.host.letters.Holder(courier.Tenant()), outlines: l.host.outlines.Holder(courier.Tenant())}
		l.letters.forwarder = deadletter.NewForwarder(l.id, l.term, l.letters, courier)
	}
	l.letters.forwarder.Step(l.now())
}

func (t *letters) State() *queue.Queue { return t.leader.state() }
func (t *letters) Propose(op queue.Op) { t.leader.add(op, true) }
func (t *letters) StepSoon()           { t.leader.stepSoon() }

func (t *letters) StepBy(at time.Duration) { t.leader.wakeBy(at) }

func (t *letters) Payload(m *queue.Message) ([]byte, bool) { return t.leader.payload(&t.bodies, m) }

func (t *letters) Fetch(messages iter.Seq[*queue.Message]) {
	t.leader.fetch(&t.bodies, messages, t.leader.stepSoon)
}

func (t *letters) Reserve(bytes int) int {
	if t.memory.Held() == 0 && !t.memory.Waiting() && !t.memory.Take(int64(bytes)) {
		t.memory.Wait(int64(bytes), t.leader.stepSoon)
	}
	return int(t.memory.Held())
}

func (t *letters) Borrow(bytes int) bool { return t.outlines.Take(int64(bytes)) }
func (t *letters) GiveBack(bytes int)    { t.outlines.Give(int64(bytes)) }

// close may be called on nil.
func (t *letters) close() {
	if t != nil {
		t.Release()
		t.outlines.Reset()
	}
}

func (t *letters) Release() {
	if t.leader.host.letters.Spent() {
		t.bodies.drop()
	}
	t.memory.Reset()
}
