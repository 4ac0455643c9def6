package queue

import (
	"errors"
	"fmt"
	"iter"

	"github.com/drover-mq/drover/internal/base/invariant"
)

// auditedMessagesMax is the most messages that an audit counts one by one.
const auditedMessagesMax = 64

// audit checks that the parts agree.
func (q *Queue) audit(index uint64) {
	err := errors.Join(q.store.audit(q.sessions.deliveries), q.sessions.audit(q.store.ready.held), q.end.audit(&q.env, &q.sessions, &q.store))
	if err != nil {
		invariant.Broken("after entry %d: %v", index, err)
	}
}

func (x *ending) audit(e *env, ss *sessions, s *Store) error {
	switch {
	case e.isFifth && (x.lingering != lingering{} || s.requeues != nil):
		return fmt.Errorf("older rules are in force: %+v, %+v", x.lingering, s.requeues)
	case x.state == Open && (x.cause != 0 || x.owedNothing), x.state == Closed && (x.owedNothing || !e.isFifth):
		return fmt.Errorf("its end is %+v", *x)
	case x.state != Open && ss.inUse():
		return fmt.Errorf("it is %v, and in use", x.state)
	case x.state == Sealed && (!s.ready.isIdle() || s.out.len() > 0):
		return errors.New("it is sealed, and has messages")
	}
	return nil
}

func (ss *sessions) audit(lent int) error {
	consumers, held := 0, 0
	for _, s := range ss.all {
		consumers, held = consumers+s.consumers.Len(), held+s.held.live
	}
	if consumers != ss.consumers.count || held != lent {
		return fmt.Errorf("the sessions have %d of %d consumers, and hold %d of %d messages", consumers, ss.consumers.count, held, lent)
	}
	return nil
}

func (s *Store) audit(held iter.Seq[*Delivery]) error {
	b := &s.ready
	err := errors.Join(b.others.audit(), b.returns.audit())
	if err != nil || b.len()+b.held+s.out.len() > auditedMessagesMax {
		return err
	}
	var ready, rest totals
	for m := range b.outsideLines {
		ready.add(&m, +1)
	}
	for id := range s.Lines {
		if id.IsOutflow() {
			rest = rest.plus(s.line(id).sum())
		} else {
			ready = ready.plus(s.line(id).sum())
		}
	}
	for d := range held {
		rest.add(&d.Message, +1)
	}
	for _, m := range s.requeues.condemnedMessages() {
		rest.add(&m, +1)
	}
	if ready.count != b.len() || ready.bodyBytes != b.bodyBytes || ready.bytes+rest.bytes != s.bytes {
		return fmt.Errorf("%+v are ready and %+v are not, but it counts %+v, and %d bytes in all", ready, rest, b.amount(), s.bytes)
	}
	return b.auditKeys(held)
}

func (s *lineSet) audit() error {
	counted := *s
	counted.recount()
	if counted.atHand != s.atHand || counted.paged != s.paged {
		return fmt.Errorf("lines with %d messages at hand and %d in pages count %d and %d", counted.atHand, counted.paged, s.atHand, s.paged)
	}
	return nil
}

func (r *returns) audit() error {
	for _, l := range r.linesInUse() {
		if m := l.first(); m != nil && r.atHand.wouldLead(m) {
			return fmt.Errorf("the first of return line %d is ahead of all at hand", l.id)
		}
	}
	return nil
}

// auditKeys checks that a key has a lane exactly while some message owns it, or the lane awaits a Load.
func (b *backlog) auditKeys(held iter.Seq[*Delivery]) error {
	w, stowed := b.work, b.returns.stowed
	if w == nil || w.keys.mayHaveOrphans || w.pauses.paged > 0 || stowed != nil && stowed.paged > 0 {
		return nil
	}
	isOwned := b.ownedKeys(held)
	delete(isOwned, 0)
	for l := range w.keys.table.lanes.All {
		if isOwned[l.key] == l.awaitsLoad {
			return fmt.Errorf("lane %+v has an owner: %t", l, isOwned[l.key])
		}
		delete(isOwned, l.key)
	}
	if len(isOwned) > 0 {
		return fmt.Errorf("%d keys have an owner and no lane", len(isOwned))
	}
	return errors.Join(w.pauses.audit(), w.keys.audit())
}
