package queue

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// plainTurns is the order of turns as a list. Copies that run v0.3.0 keep it so, and all copies must agree.
type plainTurns []*consumer

func (p *plainTurns) add(c *consumer, single bool) {
	at := len(*p)
	for at > 0 && (*p)[at-1].priority < c.priority {
		at--
	}
	if single && len(*p) > 0 {
		at = max(at, 1)
	}
	*p = slices.Insert(*p, at, c)
}

func (p plainTurns) take(single bool) *consumer {
	if single {
		p = p[:min(len(p), 1)]
	}
	i := slices.IndexFunc(p, (*consumer).hasCredit)
	if i < 0 {
		return nil
	}
	c, last := p[i], len(p)-1
	for p[last].priority < c.priority {
		last--
	}
	copy(p[i:last], p[i+1:])
	p[last] = c
	return c
}

func TestConsumersTakeTurnsAsInAPlainList(t *testing.T) {
	for seed := range uint64(30) {
		q, rnd := new(Queue), rand.New(rand.NewPCG(seed, 1))
		sessions := []*Session{q.open(1, Epoch{}), q.open(2, Epoch{})}
		var list plainTurns
		for step := range 3000 {
			s, id, single := sessions[rnd.IntN(2)], rnd.Uint64N(1+2*seed), q.settings.SingleActiveConsumer
			switch c, choice := s.consumer(id), rnd.IntN(100); {
			case c == nil:
				q.subscribe(s, &Command{Consumer: id, N: 1 + rnd.Uint64N(3), Priority: rnd.Int32N(1+int32(seed%4)) - 1})
				list.add(s.consumer(id), single)
			case choice < 1:
				q.settings.SingleActiveConsumer = rnd.IntN(3) == 0
			case choice < 6:
				s.setCongested(rnd.IntN(3) == 0)
			case choice < 16:
				q.unsubscribe(c)
				list = slices.DeleteFunc(list, func(o *consumer) bool { return o == c })
			case choice < 36:
				q.command(s, &Command{Verb: Throttle, Consumer: id, N: max(c.unacked+rnd.Uint64N(4), 1)}, &origin{})
			default:
				got, want := q.sessions.takeTurn(&q.env), list.take(single)
				if got != want {
					t.Fatalf("seed %d, step %d: the turn went to %+v, and not to %+v", seed, step, got, want)
				} else if got != nil {
					got.unacked++
				}
			}
			if !slices.Equal(slices.Collect(q.sessions.consumers.all), list) || q.sessions.consumers.count != len(list) {
				t.Fatalf("seed %d, step %d: the order differs", seed, step)
			}
		}
	}
}

// depth and unstarved bound the consumers that one step looks at.
func (c *consumer) depth() int {
	if c == nil {
		return 0
	}
	return 1 + max(c.child[earlier].depth(), c.child[later].depth())
}

func (c *consumer) unstarved() int {
	if c.isStarved() {
		return 0
	}
	return 1 + c.child[earlier].unstarved() + c.child[later].unstarved()
}

func TestAMessageLooksAtFewOfACrowdOfConsumers(t *testing.T) {
	const consumers, few = 8000, 50
	q, s := crowd(consumers, 2)
	for range 3 * consumers {
		q.store.ready.fresh.push(Message{})
	}
	q.dispatch()
	for number := uint64(2 * consumers); number > 0; number -= 100 {
		q.settle(s, s.held.find(number), Ack)
		if root := q.sessions.consumers.root; root.depth() > few || root.unstarved() > few {
			t.Fatalf("the tree is %d deep, and a search may look at %d", root.depth(), root.unstarved())
		}
		if q.dispatch(); q.store.ready.held != 2*consumers {
			t.Fatalf("%d messages are delivered", q.store.ready.held)
		}
	}
}
