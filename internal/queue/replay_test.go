package queue

import "testing"

// requeueScene is a queue with one message, which consumer 1 holds as delivery 1. Each step is followed by a snapshot.
type requeueScene struct {
	t               *testing.T
	q               *Queue
	index, commands uint64
}

func newRequeueScene(t *testing.T, limit int64) *requeueScene {
	s := &requeueScene{t: t, q: new(Queue)}
	s.apply(Op{Kind: Configure, Format: fourthFormat, Revision: 1, Settings: &Settings{DeliveryLimit: LimitOf(limit)}})
	s.publish()
	s.do(Command{Verb: Consume, Consumer: 1})
	return s
}

func (s *requeueScene) apply(op Op) {
	s.t.Helper()
	s.index++
	if err := s.q.Apply(s.index, EncodeEntry(1, []Op{op})); err != nil {
		s.t.Fatal(err)
	}
	state, _, _ := s.q.Freeze().Encode()
	restored, err := Restore(state)
	if err != nil || restored.Stats() != s.q.Stats() {
		s.t.Fatalf("the snapshot differs: %v", err)
	}
	s.q = restored
}

func (s *requeueScene) do(c Command) {
	s.t.Helper()
	s.commands++
	s.apply(Op{Kind: Batch, Gateway: 1, First: s.commands, Commands: c.Append(nil)})
}

func (s *requeueScene) publish() { s.do(Command{Verb: Publish, Data: []byte("body"), N: 4}) }

func (s *requeueScene) settle(delivery uint64, o Outcome) {
	s.do(Command{Verb: Settle, Outcome: o, Data: AppendDelivery(nil, 0, delivery)})
}

func (s *requeueScene) want(letters int, bytes int64) {
	s.t.Helper()
	if got := s.q.Stats(); got.Ready+got.Unacked != 0 || got.Dead != letters || got.Bytes != bytes {
		s.t.Errorf("the queue has %+v", got)
	}
}

func TestAMessageAtItsLimitIsKeptUnseenUntilItsConsumerGoesOnOrEnds(t *testing.T) {
	for name, c := range map[string]struct {
		next    func(*requeueScene)
		letters int
	}{
		"stay":        {func(s *requeueScene) { s.do(Command{Verb: Stay, Consumer: 1}) }, 0},
		"a later ack": {func(s *requeueScene) { s.publish(); s.settle(2, Ack) }, 0},
		"cancel":      {func(s *requeueScene) { s.do(Command{Verb: Cancel, Consumer: 1}) }, 1},
		"fence":       {func(s *requeueScene) { s.apply(Op{Kind: Fence, Gateway: 1}) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRequeueScene(t, 0)
			s.settle(1, Fail)
			s.want(0, 4)
			if _, live, _ := s.q.Freeze().Encode(); len(live) != 1 || s.q.Count(Queued) != 1 || len(s.q.Exposure(Holes{Entries: live}).AtHand) != 1 {
				t.Errorf("a snapshot, a backup or a salvage misses it: the live entries are %v", live)
			}
			c.next(s)
			if s.want(c.letters, 4*int64(c.letters)); s.q.store.requeues != nil {
				t.Errorf("it still has %+v", s.q.store.requeues)
			}
		})
	}
}

func TestADoubtReachesAMessageThatAnotherConsumerHasHadSince(t *testing.T) {
	leave := Command{Verb: Cancel, Consumer: 1, N: 1}
	for _, leavesFirst := range []bool{false, true} {
		s := newRequeueScene(t, 1)
		s.do(Command{Verb: Consume, Consumer: 2, Priority: 1})
		if s.settle(1, Fail); leavesFirst {
			s.do(leave)
		}
		s.settle(2, Requeue)
		s.do(Command{Verb: Stay, Consumer: 2})
		s.do(leave)
		s.want(1, 4)
	}
}

func TestTheAckOfAnEarlierDeliveryDecidesNoRequeue(t *testing.T) {
	s := newRequeueScene(t, 0)
	s.publish()
	s.settle(2, Fail)
	s.settle(1, Ack)
	s.do(Command{Verb: Cancel, Consumer: 1, N: 2})
	s.want(1, 4)
}

func TestALaterLimitKnowsOfRequeuesThatCameJustBeforeACancel(t *testing.T) {
	for letters, next := range []Command{{Verb: Stay, Consumer: 1}, {Verb: Cancel, Consumer: 1, N: 1}} {
		s := newRequeueScene(t, 0)
		s.apply(Op{Kind: Configure, Format: fourthFormat, Revision: 2, Settings: &Settings{}})
		s.do(Command{Verb: Consume, Consumer: 2, Priority: 1})
		s.settle(1, Fail)
		s.do(next)
		s.apply(Op{Kind: Configure, Format: fourthFormat, Revision: 3, Settings: &Settings{DeliveryLimit: LimitOf(1)}})
		s.settle(2, Fail)
		s.do(Command{Verb: Stay, Consumer: 2})
		s.want(letters, 4*int64(letters))
	}
}

func TestVersion5KeepsAMessageThatWasCondemnedBeforeIt(t *testing.T) {
	s := newRequeueScene(t, 0)
	s.settle(1, Fail)
	s.apply(Op{Kind: Configure, Format: fifthFormat, Revision: 2, Settings: &Settings{DeliveryLimit: LimitOf(0)}})
	s.want(1, 4)
	s.publish()
	s.settle(2, Requeue)
	s.do(Command{Verb: Stay, Consumer: 1}) // It was on its way from a node that had not heard of the version.
	s.want(2, 8)
}
