package queue

import "github.com/drover-mq/drover/internal/base/wire"

// ageless is about the messages from before version.Fourth whose order of publishing is not known. All are older than any other
// message, and no more can arise. A length limit cannot choose among them, so it drops none until it must drop all that are ready.
type ageless struct {
	// through is their highest ordinal. With priorities, those in FreshLine are ageless too, since newer ones may have passed them.
	through uint64
	// ready may be too high once damaged messages were given up. That only makes the limit wait longer.
	ready amount
}

// beginFourth is for the queue's first entry in fourthFormat.
func (q *Queue) beginFourth() {
	q.isFourth = true
	if q.settings.Order.Delays || q.ready()+q.unacked == q.fresh.len() {
		return
	}
	q.ageless = &ageless{through: q.published, ready: amount{int64(q.ready()), q.readyBodyBytes}}
	if q.diverted == 0 {
		inOrder := q.fresh.sum()
		q.ageless = &ageless{ready: amount{int64(q.ready() - inOrder.count), q.readyBodyBytes - inOrder.bodyBytes}}
	}
}

// countReady is for a message that has become ready, or with a sign of -1 has ceased to be.
func (q *Queue) countReady(m *Message, sign int64) {
	q.readyBodyBytes += sign * int64(m.bodyBytes)
	q.countArrived(m, whileReady, int(sign))
	if a := q.ageless; a != nil && m.ordinal() <= a.through {
		a.ready = amount{a.ready.messages + sign, a.ready.bodyBytes + sign*int64(m.bodyBytes)}
	}
}

// noteEldest takes an ordinal below which no message is ready. It may be called on nil.
func (a *ageless) noteEldest(ordinal uint64) {
	if a != nil && ordinal > a.through {
		a.ready = amount{}
	}
}

// sparesAgeless reports whether the length limits may leave room for the newest ageless message, whichever that is.
func (q *Queue) sparesAgeless() bool {
	a, s := q.ageless, &q.settings
	if a == nil || a.ready.messages <= 1 || !q.dropsByAge() {
		return false
	}
	return !s.MaxLength.exceededBy(int64(q.ready())-a.ready.messages+1) && !s.MaxBytes.exceededBy(q.readyBodyBytes-a.ready.bodyBytes)
}

// append may be called on nil.
func (a *ageless) append(b []byte) []byte {
	if b = wire.Bool(b, a != nil); a == nil {
		return b
	}
	return wire.Int(wire.Int(wire.Uint(b, a.through), a.ready.messages), a.ready.bodyBytes)
}

func readAgeless(r *wire.Reader) *ageless {
	if !r.Bool() {
		return nil
	}
	return &ageless{r.Uint(), amount{r.Int(), r.Int()}}
}
