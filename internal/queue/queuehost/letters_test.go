package queuehost

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// targets are the queues that the world's queue dead-letters to: real state
// machines, behind a network that delays, loses and repeats.
type targets struct {
	bound []deadletter.Target
	all   map[ident.Group]*target
	// delayMax bounds how late a letter arrives, and lostOneIn how often it or its answer never does.
	delayMax  time.Duration
	lostOneIn int
	sendings  int
	// fickle has letters wait to be readdressed, and targets seem stalled now and then.
	fickle bool
	// noRoomOneIn is how often a letter finds its target's disks full.
	noRoomOneIn int
	// matches, if set, says whether a bound target gets a letter.
	matches func(t *target, id int) bool
}

type target struct {
	deadletter.Target
	state   queue.Queue
	log     [][]byte
	deleted bool
	down    bool
	got     []string // its messages, with * if flagged
}

func (ts *targets) add(name string, s queue.Settings) *target {
	if ts.all == nil {
		ts.all = make(map[ident.Group]*target)
	}
	t := &target{Target: deadletter.Target{Name: name, Group: ident.Group(100 + len(ts.all))}}
	ts.all[t.Group], ts.bound = t, append(ts.bound, t.Target)
	t.apply(queue.Op{Kind: queue.Configure, Settings: &s})
	return t
}

func (t *target) apply(op queue.Op) {
	t.log = append(t.log, queue.EncodeEntry(1, []queue.Op{op}))
	if err := t.state.Apply(uint64(len(t.log)), t.log[len(t.log)-1]); err != nil {
		panic(err)
	}
}

func (t *target) do(c queue.Command) (result queue.Result) {
	var applied uint64
	if s := t.state.Session(1); s != nil {
		applied = s.Applied
	}
	t.apply(queue.Op{Kind: queue.Batch, Gateway: 1, First: applied + 1, Heard: applied, Commands: c.Append(nil)})
	if results := t.state.Session(1).Results; len(results) > 0 {
		return results[0]
	}
	return result
}

// consume takes all that is ready.
func (t *target) consume() {
	for t.do(queue.Command{Verb: queue.Get}).Code == queue.OK {
		var number uint64
		for d := range t.state.Session(1).Deliveries(0) {
			payload, _ := d.Payload(t.log[d.Index()-1])
			t.got, number = append(t.got, fmt.Sprint(idOf(payload), map[bool]string{true: "*"}[d.Redelivered])), d.Number
		}
		t.do(queue.Command{Verb: queue.Settle, Data: queue.AppendDelivery(nil, 0, number)})
	}
}

type courier struct {
	*node
	// bindings describes those of the last Route.
	bindings *string
}

func (c courier) Readdress(_ queue.Settings, _ queue.Reason, payload []byte, done func(deadletter.Message)) {
	m := deadletter.Message{Payload: payload, BodyBytes: max(len(payload)-8, 0)} // It is routed by its number.
	if c.w.targets.fickle {
		c.loop.After(time.Duration(c.w.Rand().IntN(5))*ms, func() { done(m) })
		return
	}
	done(m)
}

func (c courier) Charge(*deadletter.Message) int64 { return 0 }

func (c courier) Refund(int64) {}

func (c courier) Readmit(letters []deadletter.Resend, done func(int)) { done(len(letters)) }

func (c courier) Tenant() string { return "" }

func (c courier) Multiply(m deadletter.Message, _ int) deadletter.Message { return m }

func (c courier) Stalled(deadletter.Target) bool {
	return c.w.targets.fickle && c.w.Rand().IntN(4) == 0
}

func (c courier) Knock(to deadletter.Target, stamp queue.Stamp, done func(deadletter.Answer)) {
	c.Send(to, deadletter.Message{}, stamp, done)
}

func (c courier) EndRound(to deadletter.Target, stamp queue.Stamp, done func(deadletter.Answer, int)) {
	r := c.w.targets.all[to.Group].do(queue.Command{Verb: queue.EndRound, Stamp: &stamp})
	var answer deadletter.Answer
	if r.Code == queue.OK && c.w.Rand().IntN(4) > 0 { // Some answers are lost.
		answer.Verdict = deadletter.Refused
	}
	c.loop.After(2*ms, func() { done(answer, int(r.Messages)) })
}

func (c courier) Forget(deadletter.Target, queue.LineStats) {}

func (c courier) Inquire(_ queue.CommitID, _ func() bool, done func()) { done() }

func (c courier) Route(messages []deadletter.Message, _ int, done func(deadletter.Routes)) {
	ts, routes := &c.w.targets, make([][]deadletter.Target, len(messages))
	for i, m := range messages {
		routes[i] = slices.DeleteFunc(slices.Clone(ts.bound), func(t deadletter.Target) bool {
			return ts.matches != nil && !ts.matches(ts.all[t.Group], idOf(m.Payload))
		})
	}
	before := *c.bindings
	*c.bindings = fmt.Sprintf("%v %p", ts.bound, ts.matches)
	done(deadletter.Routes{Targets: routes, Changed: before != "" && before != *c.bindings})
}

func (c courier) Send(to deadletter.Target, m deadletter.Message, stamp queue.Stamp, done func(deadletter.Answer)) {
	w, ts := c.w, &c.w.targets
	ts.sendings++
	if stamp.Number != 0 && len(m.Payload) == 0 {
		w.t.Fatalf("letter %d of a round is empty", stamp.Number)
	}
	lost := func() bool { return ts.lostOneIn > 0 && w.Rand().IntN(ts.lostOneIn) == 0 }
	arrive := func() deadletter.Answer {
		if ts.all[to.Group].deleted {
			return deadletter.Answer{Verdict: deadletter.Gone}
		}
		return deadletter.AnswerOf(ts.all[to.Group].do(queue.Command{Verb: queue.Forward, Data: m.Payload, N: uint64(m.BodyBytes), Stamp: &stamp}))
	}
	if ts.all[to.Group].down {
		c.loop.After(500*ms, func() { done(deadletter.Answer{}) })
		return
	}
	if ts.noRoomOneIn > 0 && w.Rand().IntN(ts.noRoomOneIn) == 0 {
		c.loop.After(ms, func() { done(deadletter.Answer{NoRoom: true}) })
		return
	}
	if lost() {
		w.After(time.Duration(w.Rand().Int64N(int64(ts.delayMax)+1)), func() { arrive() })
		c.loop.After(ms, func() { done(deadletter.Answer{}) })
		return
	}
	answer := arrive()
	c.loop.After(2*ms, func() { done(answer) })
}

func newDelayQueue(t *testing.T, seed uint64) *world {
	return newWorld(t, seed, queue.Settings{MessageTTLMillis: queue.LimitOf(100), DeadLetter: true, KeepUnroutable: true})
}

func (w *world) awaitEmpty(p *publisher) {
	w.t.Helper()
	w.await("an empty queue", time.Minute, func() bool { return p.answered() && w.stats().Bytes == 0 })
}

func numbers(count int) string {
	all := make([]int, count)
	for i := range all {
		all[i] = i
	}
	return fmt.Sprint(all)
}

// A source frees its letters when their target stalls, perhaps while the last of them is being readdressed.
func TestLettersThatWereFreedAreAllReadAgain(t *testing.T) {
	for seed := range uint64(3) {
		w := newDelayQueue(t, seed)
		w.targets.fickle = true
		target := w.targets.add("target", queue.Settings{})
		var p publisher
		for range 100 {
			p.send(w.nodes[3], 3, 0)
			for range 200 { // Whatever happens to a queue has its forwarder look at the targets.
				w.leader.loop.Post(func() { w.leader.machine.leader.stepSoon() })
				w.RunFor(ms)
			}
			w.awaitEmpty(&p)
		}
		target.consume()
		want(t, target.got, numbers(300))
	}
}

// A salvage gives up the first letter, later each time, and so the others change their positions.
func TestASalvageLetsNoLetterTakeAnothersPlace(t *testing.T) {
	for seed := range uint64(20) {
		w := newDelayQueue(t, seed)
		w.targets.fickle = true
		var p publisher
		p.send(w.nodes[3], 1, 0)
		w.await("the confirm", time.Second, p.answered)
		p.send(w.nodes[3], 30, 0)
		w.await("their deaths", time.Second, func() bool { return w.leader.machine.state().Stats().Dead == p.sent })
		letters := w.leader.machine.state().Store().Outflow(queue.DeadLine)
		m := letters.At(letters.Line().HeadFrom)
		loss := queue.Loss{Holes: queue.Holes{Entries: []uint64{m.Index()}, Bytes: cold.SetOf(m.Piece().Extent)}}
		w.leader.loop.After(time.Duration(seed)*ms/2, func() { w.leader.host.GiveUp(group, 0, &loss, func(bool) {}) })
		w.await("the salvage", time.Second, func() bool { return w.leader.machine.state().Stats().Dead == p.sent-1 })
		w.targets.fickle = false
		target := w.targets.add("target", queue.Settings{})
		w.awaitEmpty(&p)
		target.consume()
		for id := 1; id < p.sent; id++ {
			if !slices.Contains(target.got, fmt.Sprint(id)) && !slices.Contains(target.got, fmt.Sprint(id, "*")) {
				t.Errorf("seed %d: letter %d is not among %v", seed, id, target.got)
			}
		}
	}
}

func TestDeadLettersArriveOnceAndInOrder(t *testing.T) {
	wantLettersOnceAndInOrder(t, 0)
}

func TestLettersArriveOnceAndInOrderWhenRoundsEndForLackOfRoom(t *testing.T) {
	wantLettersOnceAndInOrder(t, 100)
}

func wantLettersOnceAndInOrder(t *testing.T, noRoomOneIn int) {
	for seed := range uint64(30) {
		w := newDelayQueue(t, seed)
		w.targets.noRoomOneIn = noRoomOneIn
		w.targets.lostOneIn, w.targets.delayMax = 50, time.Second
		wide := w.targets.add("wide", queue.Settings{})
		narrow := w.targets.add("narrow", queue.Settings{MaxLength: queue.LimitOf(7), Overflow: queue.RejectPublish})
		var p publisher
		for i := range 2000 {
			if i < 200 {
				p.send(w.nodes[3], 1, 0)
			}
			if w.RunFor(3 * ms); i%13 == 0 {
				w.elect(w.nodes[w.Rand().IntN(3)])
				narrow.consume()
			}
		}
		w.awaitEmpty(&p)
		wide.consume()
		want(t, wide.got, numbers(200))
		want(t, narrow.got, numbers(200))
	}
}

// interruptRound has a letter reach its target, and the leader die before it hears so.
func interruptRound(w *world, p *publisher, to *target) {
	p.send(w.nodes[3], 1, 0)
	w.await("the letter", time.Second, func() bool { return to.state.Stats().Ready == 1 })
	w.nodes[0].kill()
	to.consume()
}

func TestANewLeaderDoesNotRouteALetterAgain(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	before := w.targets.add("before", queue.Settings{})
	interruptRound(w, p, before)
	w.targets.bound = nil
	after := w.targets.add("after", queue.Settings{})
	w.elect(w.nodes[1])
	p.send(w.nodes[3], 1, 0)
	w.awaitEmpty(p)
	before.consume()
	after.consume()
	want(t, []any{before.got, after.got}, "[[0] [1]]")
}

func TestALetterIsFlaggedIfADeletedTargetMayHaveHadIt(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	first := w.targets.add("q", queue.Settings{})
	interruptRound(w, p, first)
	first.deleted, w.targets.bound = true, nil
	second := w.targets.add("q", queue.Settings{})
	w.elect(w.nodes[1])
	p.send(w.nodes[3], 1, 0)
	w.awaitEmpty(p)
	second.consume()
	want(t, second.got, "[0* 1]")
}

func TestLettersThatAFullTargetRefusedFollowItsBinding(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	other := w.targets.add("other", queue.Settings{})
	full := w.targets.add("full", queue.Settings{MaxLength: queue.LimitOf(2), Overflow: queue.RejectPublish})
	p.send(w.nodes[3], 500, 0)
	w.RunFor(time.Minute)
	if other.consume(); len(other.got) != 500 || w.targets.sendings > 1100 {
		t.Errorf("the other target has %d letters, after %d sendings", len(other.got), w.targets.sendings)
	}
	w.targets.bound = w.targets.bound[:1]
	spare := w.targets.add("spare", queue.Settings{})
	w.awaitEmpty(p)
	for _, t := range []*target{other, full, spare} {
		t.consume()
	}
	want(t, other.got, numbers(500))
	want(t, append(full.got, spare.got...), numbers(500))
}

func TestATargetThatHasForgottenSourcesTakesNewOnesAndNoRepeats(t *testing.T) {
	w, p := newDelayQueue(t, 1), new(publisher)
	q := w.targets.add("q", queue.Settings{})
	from := func(source int) queue.Code {
		stamp := &queue.Stamp{Source: ident.Group(1000 + source), Number: 1}
		return q.do(queue.Command{Verb: queue.Forward, Stamp: stamp}).Code
	}
	for source := range 100_000 {
		from(source)
	}
	q.do(queue.Command{Verb: queue.Purge})
	if state, _, _ := q.state.Freeze().Encode(); len(state) > 256<<10 || from(0) != queue.Outdated {
		t.Errorf("the state takes %d bytes, and a repeat gets code %d", len(state), from(0))
	}
	p.send(w.nodes[3], 3, 0)
	w.awaitEmpty(p)
	q.consume()
	want(t, q.got, "[0 1 2]")
}
