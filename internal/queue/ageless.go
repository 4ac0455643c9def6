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
func (b *backlog) beginFourth(e *env) {
	if e.settings.Order.Delays || b.len()+b.held == b.fresh.len() {
		return
	}
	b.ageless = &ageless{through: b.published, ready: b.amount()}
	if b.diverted == 0 {
		inOrder := b.fresh.sum()
		b.ageless = &ageless{ready: b.amount().minus(amount{int64(inOrder.count), inOrder.bodyBytes})}
	}
}

func (a *ageless) count(m *Message, sign int64) {
	if m.ordinal() <= a.through {
		a.ready = a.ready.plus(amount{sign, sign * int64(m.bodyBytes)})
	}
}

// sparesAgeless reports whether the length limits may leave room for the newest ageless message, whichever that is.
func (b *backlog) sparesAgeless(e *env) bool {
	a := b.ageless
	return a != nil && a.ready.messages > 1 && b.dropsByAge(e) && !e.settings.isOverLimit(b.amount().minus(a.ready).plus(amount{messages: 1}))
}

// noteEldest takes an ordinal below which no message is ready. It may be called on nil.
func (a *ageless) noteEldest(ordinal uint64) {
	if a != nil && ordinal > a.through {
		a.ready = amount{}
	}
}

// append may be called on nil.
func (a *ageless) append(b []byte) []byte {
	b = wire.Bool(b, a != nil)
	if a == nil {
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
