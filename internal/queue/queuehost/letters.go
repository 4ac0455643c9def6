package queuehost

import (
	"iter"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// letters is the deadletter.Source through which a Forwarder sees its leader.
type letters struct {
	leader    *leader
	line      queue.LineID
	forwarder *deadletter.Forwarder
	bodies    bodies
	memory    fair.Holder
}

func (l *leader) passLetters() {
	if l.deposed() {
		return
	}
	l.letters = slices.DeleteFunc(l.letters, (*letters).releaseIfDone)
	for line := range l.state.LetterLines {
		if !slices.ContainsFunc(l.letters, func(t *letters) bool { return t.line == line }) {
			l.beginLetters(line)
		}
	}
	for _, t := range l.letters {
		t.forwarder.Step(l.now())
	}
}

func (l *leader) beginLetters(line queue.LineID) {
	courier := l.host.options.Courier(l.id)
	if courier == nil {
		l.wakeBy(l.now() + retryAfter/4)
		return
	}
	t := &letters{leader: l, line: line, memory: l.host.letters.Holder(courier.Tenant())}
	t.forwarder = deadletter.NewForwarder(l.id, line, l.term, t, courier)
	l.letters = append(l.letters, t)
}

func (t *letters) releaseIfDone() (done bool) {
	line := t.State().Line(t.line)
	if done = line.HeadFrom == line.End; done {
		t.Release()
	}
	return done
}

func (t *letters) MayShunt() bool { return !t.leader.exceedsShareOfLines() }

func (t *letters) State() *queue.Queue { return t.leader.state }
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

func (t *letters) Release() {
	if t.leader.host.letters.Spent() {
		t.bodies.drop()
	}
	t.memory.Reset()
}
