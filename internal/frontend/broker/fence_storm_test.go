package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/frontend/transaction"
)

// A fenceStorm pauses and cuts the second node, in one direction or both, under consumers that settle in every way.
type fenceStorm struct {
	*rig
	random     *rand.Rand
	priorities int // message n has priority n % priorities
	// inOrder says that one consumer at a time is served, so that none may see a gap.
	inOrder, calm bool
	seen, acked   map[int]bool
	// committed has the messages whose acks have had commit-ok, and the client that sent each.
	committed map[int]*stormClient
}

// A stormClient is one consumer, and what it believes that it holds.
type stormClient struct {
	*app
	storm                 *fenceStorm
	prefetch              int
	isGlobal, isExclusive bool
	// fences is how often the queue had given up its node when it last subscribed.
	fences uint64
	// held is not yet settled, and pending is settled in a transaction that is still open.
	held, pending []stormDelivery
	inTx, busy    bool
}

type stormDelivery struct {
	tag     uint64
	message int
	outcome Outcome
}

func (c *stormClient) Deliver(d Delivery) {
	s := c.storm
	n, _ := strconv.Atoi(string(d.Message.Body()))
	if unflagged := !d.Redelivered && c.b.node.Loop.Now() < d.Lease.End(); unflagged && s.seen[n] {
		s.t.Errorf("message %d came again unflagged", n)
	}
	if before := n - s.priorities; s.inOrder && before >= 0 && !s.seen[before] {
		s.t.Errorf("message %d passed %d", n, before)
	}
	if slices.ContainsFunc(c.held, func(h stormDelivery) bool { return h.message == n }) {
		s.t.Errorf("message %d is held under two tags", n)
	}
	if s.committed[n] == c {
		s.t.Errorf("message %d came again after commit-ok", n)
	}
	s.seen[n], c.held = true, append(c.held, stormDelivery{tag: d.Tag, message: n})
	if holds := len(c.held) + len(c.pending); holds > c.prefetch {
		s.t.Errorf("%d are held under a prefetch of %d", holds, c.prefetch)
	}
	ch := c.Channel
	c.b.node.Loop.Post(func() { ch.Passed(d.Tag) })
}

func (c *stormClient) step() {
	s := c.storm
	c.b.node.Loop.After(time.Duration(s.random.IntN(400))*time.Millisecond, c.step)
	switch choice := s.random.IntN(12); {
	case c.busy:
	case len(c.pending) > 0 && choice == 0 && !s.calm:
		c.held, c.pending = append(c.held, c.pending...), nil
		c.call(c.TxRollback)
	case len(c.pending) > 0 && choice < 6:
		c.commitTransaction()
	case len(c.held) == 0:
	case choice == 6 && !s.calm:
		c.held = nil
		c.call(func(done func(*amqp.Error)) { c.Recover(true, done) })
	default:
		i := s.random.IntN(len(c.held))
		d := c.held[i]
		if d.outcome = Ack; choice == 7 && !s.calm {
			d.outcome = Requeue
		}
		c.held, c.pending = slices.Delete(c.held, i, i+1), append(c.pending, d)
		if !c.inTx {
			c.commit()
		}
		c.Settle(d.tag, false, d.outcome)
	}
}

func (c *stormClient) commit() {
	for _, d := range c.pending {
		c.storm.acked[d.message] = c.storm.acked[d.message] || d.outcome == Ack
	}
	c.pending = nil
}

// commitTransaction allows a refusal only after a fence. The client then opens another channel.
func (c *stormClient) commitTransaction() {
	s, pending := c.storm, c.pending
	c.busy, c.pending = true, nil
	c.TxCommit(func(err *amqp.Error) {
		if err == transaction.ErrTakenBack || err == transaction.ErrAcksUnsaved {
			if c.countFences() == c.fences {
				s.t.Errorf("a commit was refused without a fence: %v", err)
			}
		} else {
			c.ok(err)
		}
		for _, d := range pending {
			isAck := d.outcome == Ack
			if isAck && err == nil {
				s.committed[d.message] = c
			}
			s.acked[d.message] = s.acked[d.message] || isAck && err != transaction.ErrTakenBack
		}
		if c.busy = err != nil; c.busy {
			c.b.node.Loop.Defer(func() { c.Close(c.reopen) })
		}
	})
}

func (c *stormClient) countFences() uint64 { return c.storm.stateOf("q").Session(c.b.opts.Node).Fences }

func (c *stormClient) reopen() {
	c.Channel, c.held, c.fences = c.conn.OpenChannel(c), nil, c.countFences()
	c.Qos(c.prefetch, 0, c.isGlobal, c.ok)
	c.TxSelect(c.ok)
	c.Consume(Consume{Queue: "q", Exclusive: c.isExclusive}, func(_ string, err *amqp.Error) { c.busy = false; c.ok(err) })
}

func (c *stormClient) call(start func(done func(*amqp.Error))) {
	c.busy = true
	start(func(err *amqp.Error) { c.busy = false; c.ok(err) })
}

func (s *fenceStorm) consume(node int, exclusive bool) *stormClient {
	c := &stormClient{app: s.connect(node), storm: s, prefetch: 1 + s.random.IntN(6), inTx: s.random.IntN(2) == 0}
	c.sink, c.isGlobal, c.isExclusive = c, s.random.IntN(3) == 0, exclusive
	c.do(func(done func(*amqp.Error)) { c.Qos(c.prefetch, 0, c.isGlobal, done) })
	if c.inTx {
		c.do(c.TxSelect)
	}
	c.ok(c.app.consume(Consume{Queue: "q", Exclusive: exclusive}))
	c.b.node.Loop.Post(c.step)
	return c
}

func (s *fenceStorm) inflict() {
	l := s.nodes[1].loop.(*virtual.Loop)
	if mute := []string{"", "a", "b", "ab"}[s.random.IntN(4)]; mute == "" {
		l.Pause()
		defer l.Resume()
	} else {
		s.net.Lose = func(from, _ string) bool { return mute == from || mute == "ab" }
		defer func() { s.net.Lose = nil }()
	}
	s.world.RunFor(time.Duration(s.random.IntN(9000)) * time.Millisecond)
}

func TestConsumersOfEveryKindOutlastPausesAndOneWayCuts(t *testing.T) {
	for seed := range uint64(40) {
		kind := []string{"alone", "exclusive", "single active", "competing"}[seed%4]
		t.Run(fmt.Sprint(kind, " ", seed), func(t *testing.T) { playFenceStorm(t, seed, kind) })
	}
}

func playFenceStorm(t *testing.T, seed uint64, kind string) {
	s := &fenceStorm{
		rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), priorities: 1, inOrder: kind != "competing",
		seen: map[int]bool{}, acked: map[int]bool{}, committed: map[int]*stormClient{},
	}
	args := amqp.Table{"x-single-active-consumer": kind == "single active"}
	if s.random.IntN(2) == 0 {
		s.priorities, args["x-max-priority"] = 3, int64(3)
	}
	publisher := s.connect(0)
	publisher.durable("q", args)
	clients := []*stormClient{s.consume(1, kind == "exclusive")}
	if kind == "single active" || kind == "competing" {
		clients = append(clients, s.consume(s.random.IntN(2), false))
	}
	const faults, perFault = 6, 20
	for n := range faults * perFault {
		priority := uint8(n % s.priorities)
		publisher.sendWith("", "q", strconv.Itoa(n), amqp.Properties{Priority: &priority})
		if n%perFault == 0 {
			s.inflict()
			s.world.RunFor(time.Duration(s.random.IntN(3000)) * time.Millisecond)
		}
	}
	s.calm = true
	s.world.RunFor(2 * time.Minute)
	for _, c := range clients {
		if c.failed != nil || len(c.cancelled) > 0 {
			t.Errorf("a consumer ended: %v %v", c.failed, c.cancelled)
		}
	}
	for n := range faults * perFault {
		if !s.acked[n] {
			t.Fatalf("message %d was never acked", n)
		}
	}
	if left, _ := s.host.Stats(s.record("q").Group); left.Ready+left.Unacked > 0 {
		t.Errorf("the queue still has %+v", left)
	}
}
