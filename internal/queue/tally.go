package queue

import "github.com/drover-mq/drover/internal/base/wire"

// tally counts acks and redeliveries. Only a snapshot in thirdFormat has room for it, so only entries in
// that format are counted, and all copies begin at the same one. See journal/counts-of-acks.md.
type tally struct{ acks, redeliveries uint64 }

func (t tally) append(b []byte) []byte { return wire.Uint(wire.Uint(b, t.acks), t.redeliveries) }

func readTally(r *wire.Reader) tally { return tally{r.Uint(), r.Uint()} }

func (t *tally) noteDelivery(e *env, m *Message) {
	if e.isTallying && m.Redelivered {
		t.redeliveries++
	}
}

func (t *tally) noteAck(e *env) {
	if e.isTallying {
		t.acks++
	}
}
