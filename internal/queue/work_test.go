package queue

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// workQueue publishes numbered messages, whose key is their routing key.
type workQueue struct {
	*pagedQueue
	now       int64
	published uint32
	told      uint64 // the last delivery that news has returned
}

func newWorkQueue(t testing.TB, s Settings, rules WorkRules) *workQueue {
	q := &workQueue{pagedQueue: newPagedQueue(t), now: 1}
	q.reconfigure(s, rules)
	return q
}

func (q *workQueue) reconfigure(s Settings, rules WorkRules) {
	s.Work = WorkOf(rules)
	q.apply(q.now, Op{Kind: Configure, Revision: q.revision + 1, Settings: &s})
}

func (q *workQueue) do(commands ...Command) {
	op := Op{Kind: Batch, Gateway: 1, First: q.sent + 1, Heard: q.sent, Format: thirdFormat}
	for _, c := range commands {
		op.Commands = c.Append(op.Commands)
		q.sent++
	}
	q.apply(q.now, op)
}

func (q *workQueue) message(key string, terms Terms) Command {
	q.published++
	return Command{Verb: Publish, Data: amqp.NewMessage("", key, nil, binary.BigEndian.AppendUint32(nil, q.published)), N: 4, Terms: terms}
}

func (q *workQueue) publish(keys ...string) {
	var commands []Command
	for _, key := range keys {
		commands = append(commands, q.message(key, Terms{}))
	}
	q.do(commands...)
}

func (q *workQueue) identify(m *Message) (key string, number uint32) {
	payload := amqp.Message(q.read(m.Piece()))
	return string(payload.RoutingKey()), binary.BigEndian.Uint32(payload.Body())
}

func (q *workQueue) name(m *Message) string {
	key, number := q.identify(m)
	return fmt.Sprint(key, number)
}

// expect requires that exactly these messages have been delivered since the last call.
func (q *workQueue) expect(want ...string) {
	q.t.Helper()
	var got []string
	for d := range q.Session(1).Deliveries(q.told) {
		got, q.told = append(got, q.name(&d.Message)), d.Number
	}
	if !slices.Equal(got, want) {
		q.t.Fatalf("at %d ms, %v were delivered, and not %v", q.now, got, want)
	}
}

func (q *workQueue) expectDead(want ...string) {
	q.t.Helper()
	var got []string
	for _, m := range q.deadAtHand {
		got = append(got, q.name(m)+" "+m.Reason.String())
	}
	if !slices.Equal(got, want) {
		q.t.Fatalf("at %d ms, %v are dead, and not %v", q.now, got, want)
	}
}

func (q *workQueue) settle(o Outcome, name string) {
	for d := range q.Session(1).Deliveries(0) {
		if q.name(&d.Message) == name {
			q.do(Command{Verb: Settle, Outcome: o, Data: AppendDelivery(nil, 0, d.Number)})
			return
		}
	}
	q.t.Fatalf("%s is not held", name)
}

func (q *workQueue) pass(millis int64) {
	q.now += millis
	q.apply(q.now)
}

var (
	subscribe   = Command{Verb: Consume, Consumer: 1}
	oneSecond   = Retry{Type: RetryAll, MinMillis: 1000, MaxMillis: 1000}
	keyAndRetry = WorkRules{Retry: oneSecond, KeyIsRoutingKey: true}
)

func TestPausesGrow(t *testing.T) {
	for _, c := range []struct {
		Retry
		Outcome
		want []int64
	}{
		{Retry{RetryAll, 100, 350, 0}, Requeue, []int64{100, 200, 300, 350, 350}},
		{Retry{RetryAll, 100, 1000, 3}, Crash, []int64{100, 300, 900, 1000, 1000}},
		{Retry{RetryAll, 100, 1000, 1}, Fail, []int64{100, 100, 100, 100, 100}},
		{Retry{RetryAll, 1, DelayMillisMax, 100}, Fail, []int64{1, 100, 10_000, 1_000_000, DelayMillisMax}},
		{Retry{RetryFailed, 100, 100, 0}, Requeue, []int64{0, 0, 0, 0, 0}},
		{Retry{RetryReturned, 100, 100, 0}, Fail, []int64{0, 0, 0, 0, 0}},
	} {
		for i, attempt := range []uint32{1, 2, 3, 4, 65535} {
			if got := c.PauseMillis(c.Outcome, attempt); got != c.want[i] {
				t.Errorf("%+v, attempt %d: %d ms", c, attempt, got)
			}
		}
	}
}

func TestPausesThatShareALineAreAlike(t *testing.T) {
	shortest := map[LineID]int64{}
	for millis := int64(1); millis < DelayMillisMax/3; millis += 1 + millis/500 {
		id := pauseLine(millis)
		if shortest[id] == 0 {
			shortest[id] = millis
		}
		if millis-shortest[id] > max(shortest[id]/8, 32) {
			t.Fatalf("pauses of %d and %d ms share a line", shortest[id], millis)
		}
	}
	if pauseLine(DelayMillisMax) >= firstKeyLine || linesMax.start() > cold.AddressMax/2 {
		t.Error("the lines do not fit their addresses")
	}
}

func TestAFailingKeyBlocksOnlyItself(t *testing.T) {
	q := newWorkQueue(t, Settings{DeliveryLimit: LimitOf(1), DeadLetter: true}, keyAndRetry)
	q.do(subscribe)
	q.publish("a", "a", "b", "", "", "b")
	q.expect("a1", "b3", "4", "5")
	q.settle(Requeue, "a1")
	q.settle(Ack, "b3")
	q.publish("a", "c")
	q.pass(1000)
	q.expect("b6", "c8")
	if s := q.Stats(); s.Ready != 3 || s.Extra != (ExtraStats{Paused: 1, Parked: 2, BlockedKeys: 1, Acks: 1}) {
		t.Errorf("the figures are %+v", s)
	}
	if r := q.command(Command{Verb: Get, Consumer: 2}, 1); r.Code != Empty {
		t.Errorf("a get gave %+v", r)
	}
	var shown []string
	for c := q.Cursor(); len(shown) < 3; {
		m, _ := c.Next()
		shown = append(shown, q.name(&m))
	}
	if !slices.Equal(shown, []string{"a1", "a2", "a7"}) {
		t.Errorf("a cursor shows %v", shown)
	}
	q.pass(1)
	q.expect("a1")
	q.settle(Fail, "a1")
	q.expectDead("a1 delivery_limit")
	q.expect("a2")
}

func TestAPriorityOutlastsAPauseAndYieldsToAKey(t *testing.T) {
	q := newWorkQueue(t, Settings{Order: Order{MaxPriority: 31, DefaultPriority: 4}}, keyAndRetry)
	ranked := func(key string, p uint8) Command {
		return q.message(key, Terms{MessagePriority: Priority{Set: true, Value: p}})
	}
	q.do(ranked("", 1), Command{Verb: Get}, ranked("", 9), Command{Verb: Get})
	q.expect("1", "2")
	q.settle(Requeue, "1")
	q.settle(Requeue, "2")
	q.spill(pauseLine(1000))
	q.do(ranked("a", 0), ranked("a", 31), ranked("", 8))
	q.pass(2000)
	q.do(subscribe)
	q.expect("2", "5", "a3", "1")
}

func TestMessagesExpireWhileTheyAreSetAside(t *testing.T) {
	q := newWorkQueue(t, Settings{DeadLetter: true}, keyAndRetry)
	mortal := Terms{TTLMillis: LimitOf(300)}
	q.do(subscribe, q.message("a", mortal), q.message("a", Terms{}), q.message("b", Terms{}), q.message("b", mortal))
	q.expect("a1", "b3")
	q.settle(Requeue, "a1")
	q.pass(q.Deadline() - q.now)
	q.expectDead("a1 expired")
	q.expect("a2")
	if q.pass(q.Deadline() - q.now); q.now > 301+sweepGrainMillis {
		t.Errorf("the parked message waited until %d ms", q.now)
	}
	q.expectDead("a1 expired", "b4 expired")
}

func TestALengthLimitDropsWhatIsSetAsideFirst(t *testing.T) {
	q := newWorkQueue(t, Settings{MaxLength: LimitOf(2), DeadLetter: true}, keyAndRetry)
	q.publish("a", "b")
	q.do(Command{Verb: Get}, Command{Verb: Get})
	q.settle(Requeue, "b2")
	q.publish("a", "c", "d")
	q.expectDead("b2 maxlen", "a3 maxlen")
}

func TestAPurgeLeavesTheKeysOfHeldMessagesBusy(t *testing.T) {
	q := newWorkQueue(t, Settings{}, keyAndRetry)
	q.do(subscribe)
	q.publish("a", "a", "b", "b")
	q.expect("a1", "b3")
	q.settle(Requeue, "b3")
	q.do(Command{Verb: Purge})
	q.publish("a", "b")
	q.expect("b6")
	q.settle(Ack, "a1")
	q.expect("a5")
}

func TestTurningRetriesOffEndsEveryPause(t *testing.T) {
	q := newWorkQueue(t, Settings{}, keyAndRetry)
	q.do(subscribe)
	q.publish("a", "a")
	q.settle(Requeue, "a1")
	q.reconfigure(Settings{}, WorkRules{})
	q.expect("a1")
}

// The worker starts all that it has prefetched at once, and the fifth message kills it before it has acked any.
func TestACrashKillsOnlyTheMessageThatCausesIt(t *testing.T) {
	q := newWorkQueue(t, Settings{DeliveryLimit: LimitOf(1), DeadLetter: true}, WorkRules{BlamesOldest: true})
	q.publish(make([]string, 20)...)
	for q.Stats().Ready+q.Stats().Unacked > 0 {
		q.do(Command{Verb: Consume, Consumer: 1, N: 10})
		var held []string
		for d := range q.Session(1).Deliveries(0) {
			held = append(held, q.name(&d.Message))
		}
		if slices.Contains(held, "5") {
			q.do(Command{Verb: Release, Consumer: 1, N: q.Session(1).lastDelivery, Outcome: Crash})
		} else {
			q.settle(Ack, held[0])
		}
	}
	q.expectDead("5 delivery_limit")
}

// The worker takes its jobs in turn, and the fifth kills it.
func TestByDefaultACrashWearsOutNoMessageBehindTheFirst(t *testing.T) {
	for _, c := range []struct {
		active      version.Number
		limit       int64
		dead, tries int
	}{{version.Seventh, 2, 1, 3}, {version.Seventh, 0, 10, 1}, {version.Sixth, 2, 10, 3}} {
		q := newWorkQueue(t, Settings{DeliveryLimit: LimitOf(c.limit), DeadLetter: true}, WorkRules{})
		q.active = c.active
		q.publish(make([]string, 14)...)
		tries := 0
		for q.Stats().Ready+q.Stats().Unacked > 0 {
			q.do(Command{Verb: Consume, Consumer: 1, N: 10})
			for d := range q.Session(1).Deliveries(0) {
				if name := q.name(&d.Message); name != "5" {
					q.settle(Ack, name)
				} else {
					q.do(Command{Verb: Release, Consumer: 1, N: q.Session(1).lastDelivery, Outcome: Crash})
					tries++
				}
				break
			}
		}
		if dead := int(q.Stats().Dead); dead != c.dead || tries != c.tries {
			t.Errorf("%+v: %d messages are dead after %d crashes", c, dead, tries)
		}
	}
}

func TestARunComesBackInOrderAfterOnePause(t *testing.T) {
	q := newWorkQueue(t, Settings{}, WorkRules{Retry: oneSecond, KeyIsRoutingKey: true, KeyPrefetch: 4})
	q.do(subscribe, Command{Verb: Consume, Consumer: 2})
	q.publish("a", "a", "a", "a", "a", "a", "a")
	q.settle(Ack, "a1")
	q.expect("a2", "a3", "a4", "a5")
	q.settle(Requeue, "a5")
	q.settle(Requeue, "a3")
	q.settle(Requeue, "a4")
	q.pass(5000)
	q.settle(Ack, "a2")
	q.pass(1000)
	q.expect()
	q.pass(1)
	for _, name := range []string{"a3", "a4", "a5"} {
		q.expect(name)
		q.settle(Ack, name)
	}
	q.expect("a6", "a7")
}

// randomWorkOp is randomOp with keys, with every outcome, and now and then with a burst that needs a key line.
func (q *workQueue) randomWorkOp(rnd *rand.Rand, rules WorkRules) Op {
	op := randomOp(rnd, &q.Queue, uint64(len(q.log)))
	if op.Kind == Configure {
		if op.Settings.Work = WorkOf(rules); rnd.IntN(4) > 0 {
			op.Settings.MaxLength, op.Settings.MaxBytes, op.Settings.MessageTTLMillis = Limit{}, Limit{}, Limit{}
		}
	}
	var c Command
	r := wire.NewReader(op.Commands)
	for op.Commands = nil; r.Len() > 0; op.Commands = c.Append(op.Commands) {
		switch c.Read(r); {
		case c.Verb == Publish:
			key := []string{"", "a", "a", "b", "c", "d"}[rnd.IntN(6)]
			for range lineAfter * (rnd.IntN(60) / 59) {
				op.Commands = new(q.message(key, Terms{})).Append(op.Commands)
			}
			c = q.message(key, c.Terms)
		case c.Verb == Forward, c.Verb == Purge && rnd.IntN(20) > 0:
			c = Command{Verb: Skip}
		default:
			c.Outcome = Outcome(rnd.IntN(int(Crash) + 1))
		}
	}
	return op
}

// checkKeys requires that one consumer at most holds messages of a key, no more than it may, and none out of turn.
func (q *workQueue) checkKeys() {
	type holder struct {
		*Session
		consumer uint64
	}
	holders, held := map[string]holder{}, map[string][]uint32{}
	for _, s := range q.sessions.all {
		for d := range s.Deliveries(0) {
			key, number := q.identify(&d.Message)
			if key == "" {
				continue
			}
			if other, isHeld := holders[key]; isHeld && other != (holder{s, d.Consumer}) {
				q.t.Fatalf("entry %d: two consumers hold %s", len(q.log), key)
			}
			holders[key], held[key] = holder{s, d.Consumer}, append(held[key], number)
		}
	}
	remaining := q.exportInOrder()
	for key, numbers := range held {
		passed := slices.Index(remaining[key], slices.Max(numbers))
		if passed >= max(int(q.settings.Work.Rules().KeyPrefetch), 1) || !slices.IsSorted(numbers) {
			q.t.Fatalf("entry %d: of %s %v, a consumer holds %v", len(q.log), key, remaining[key], numbers)
		}
	}
}

func (q *workQueue) giveUpAtRandom(rnd *rand.Rand) {
	pieces := q.pieces()
	if len(pieces) == 0 {
		return
	}
	var loss Loss
	if victim := pieces[rnd.IntN(len(pieces))]; victim.Entry != 0 {
		loss.Entries = []uint64{victim.Entry}
	} else {
		loss.Bytes = cold.SetOf(victim.Extent)
	}
	if q.apply(q.now, Op{Kind: GiveUp, Revision: q.Store().LossRevision(), Loss: &loss}); slices.ContainsFunc(q.pieces(), loss.Touch) {
		q.t.Fatalf("entry %d: a message that was given up is still there", len(q.log))
	}
}

// Each entry is also applied to a restored copy. At the end no key may be left blocked.
func TestKeysKeepTheirOrderThroughAnyHistory(t *testing.T) {
	for seed := range uint64(30) {
		rnd := rand.New(rand.NewPCG(seed, 1))
		rules := WorkRules{Retry: Retry{RetryType(seed % 4), 20, 200, uint8(seed % 3)}, BlamesOldest: seed%2 == 0, KeyIsRoutingKey: true, KeyPrefetch: uint16(seed % 5)}
		q := newWorkQueue(t, Settings{Order: Order{MaxPriority: 3, DefaultPriority: 1}}, rules)
		for frozen := (&freezer{T: t}); q.now < 400; q.now++ {
			q.apply(q.now, q.randomWorkOp(rnd, rules))
			q.checkKeys()
			lines := slices.Collect(q.Store().Lines)
			switch id := lines[rnd.IntN(len(lines))]; rnd.IntN(20) {
			case 0:
				q.giveUpAtRandom(rnd)
			case 1:
				frozen.freeze(&q.Queue)
				q.apply(q.now, Op{Kind: Rewind})
			default:
				q.apply(q.now, Op{Kind: Spill, Line: id, First: q.Store().Line(id).TailFrom + rnd.Uint64N(3)})
				q.load(lines[rnd.IntN(len(lines))])
				q.load(FreshLine)
			}
		}
		if got, want := len(slices.Concat(slices.Collect(maps.Values(q.exportInOrder()))...)), len(q.pieces())-q.store.out.len(); got != want {
			t.Fatalf("seed %d: %d of %d messages are exported", seed, got, want)
		}
		q.reconfigure(Settings{}, rules)
		for _, s := range q.sessions.all {
			q.apply(q.now, Op{Kind: Fence, Gateway: s.Gateway, Epoch: s.Epoch})
		}
		q.drain()
		if s := q.Stats(); s.Ready > 0 || q.store.ready.bodyBytes != 0 || q.store.ready.work.keys.table.lanes.Len() > 0 {
			t.Fatalf("seed %d: %d keys stay busy: %+v", seed, q.store.ready.work.keys.table.lanes.Len(), s)
		}
	}
}

// exportInOrder returns the numbers of the messages that are not dead, by key. A backup must yield each key's in order.
func (q *workQueue) exportInOrder() map[string][]uint32 {
	numbers := map[string][]uint32{}
	for e := range q.Export(Queued, q.now, q.read) {
		if m := amqp.Message(e.Payload); m != nil { // Otherwise it was given up.
			numbers[string(m.RoutingKey())] = append(numbers[string(m.RoutingKey())], binary.BigEndian.Uint32(m.Body()))
		}
	}
	for key := range numbers {
		if key != "" && !slices.IsSorted(numbers[key]) {
			q.t.Fatalf("entry %d: %s is exported as %v", len(q.log), key, numbers[key])
		}
	}
	return numbers
}

func (q *workQueue) drain() {
	q.pass(1000)
	for n := uint64(1); ; n += 2 {
		for q.loadAll() {
		}
		if q.apply(q.now, Op{Kind: Batch, Gateway: 9, First: n, Heard: n, Commands: new(Command{Verb: Get}).Append(nil)}); q.store.ready.held == 0 {
			return
		}
		q.checkKeys()
		ack := Command{Verb: Settle, Data: AppendDelivery(nil, 0, q.Session(9).lastDelivery)}
		q.apply(q.now, Op{Kind: Batch, Gateway: 9, First: n + 1, Commands: ack.Append(nil)})
	}
}

func TestAKeyIsPassedOnWhenItsPausedHolderIsGivenUp(t *testing.T) {
	q := newWorkQueue(t, Settings{}, keyAndRetry)
	q.do(subscribe)
	q.publish("a", "b", "c", "b", "c")
	q.expect("a1", "b2", "c3")
	id := pauseLine(1000)
	var loss Loss
	for _, name := range []string{"a1", "b2", "c3"} {
		q.settle(Requeue, name)
		if q.spill(id); name == "b2" { // The head of its page is lost, and so is its key.
			loss.Bytes, *loss.PagesOf(id) = cold.SetOf(q.Store().Line(id).Middle), q.Exposure(Holes{}).Middles[id]
		}
	}
	q.apply(q.now, Op{Kind: GiveUp, Loss: &loss})
	q.expect()
	q.loadAll()
	q.expect("b4")
}

func TestPastTheBoundOnParkedMessagesTheQueueWaitsAndThenGoesOn(t *testing.T) {
	q, s := new(Queue), new(Session)
	q.configure(1, &Settings{Work: WorkOf(keyAndRetry)})
	q.subscribe(s, &Command{Consumer: 1})
	const keys = listedMax / 128
	for i := range keys + listedMax + 1 {
		q.store.ready.fresh.push(Message{tag: tag(1+i%keys) << 8})
	}
	q.store.ready.fresh.push(Message{tag: (keys + 1) << 8})
	if q.dispatch(); q.store.ready.held != keys || q.store.ready.fresh.len() != 2 {
		t.Fatalf("%d messages are delivered, and %d are fresh", q.store.ready.held, q.store.ready.fresh.len())
	}
	q.settle(s, s.held.oldest(), Ack)
	if q.dispatch(); q.store.ready.held != keys+1 {
		t.Fatalf("after an ack, %d messages are delivered", q.store.ready.held)
	}
	for q.store.ready.held > 0 {
		q.settle(s, s.held.oldest(), Ack)
		q.sessions.consumers.first().windowUsed = 0
		q.dispatch()
	}
	if table := &q.store.ready.work.keys.table; q.store.ready.len() > 0 || table.nodes.Cap()+table.peak > 8192 {
		t.Errorf("%d messages are left, and room for %d", q.store.ready.len(), table.nodes.Cap())
	}
}

func TestABacklogThatComesDueWithoutConsumersStaysOnDisk(t *testing.T) {
	const messages = 3 * resumedMax
	q, id := newWorkQueue(t, Settings{}, WorkRules{Retry: oneSecond}), pauseLine(1000)
	q.do(subscribe)
	q.publish(make([]string, messages)...)
	q.do(Command{Verb: Release, Consumer: 1, N: messages, Outcome: Crash})
	q.spill(id)
	for q.pass(2000); q.store.line(id).first() == nil && q.load(id); {
	}
	if paged := q.store.line(id).middle.count; paged < resumedMax || q.Stats().Ready != messages {
		t.Errorf("%d of %d messages are in pages", paged, q.Stats().Ready)
	}
}
