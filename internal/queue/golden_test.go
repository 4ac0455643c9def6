package queue

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/cold"
)

const (
	goldenFile  = "testdata/streams.sum"
	goldenSeeds = 300
)

var (
	printStreams = flag.Uint64("print-streams", 0, "print the hashes of so many streams, to compare two commits")
	tellStream   = flag.Int64("tell-stream", -1, "print all that goes into the hash of one stream")
)

// The hashes were recorded with the state machine of v0.6.0. If one changes, copies of a queue would differ during an upgrade.
func TestEntriesOfReleasedVersionsApplyAsTheyDid(t *testing.T) {
	if *tellStream >= 0 {
		playStream(t, uint64(*tellStream), os.Stdout)
		return
	}
	hashOf := func(seed uint64) string {
		h := sha256.New()
		playStream(t, seed, h)
		return fmt.Sprintf("%x", h.Sum(nil)[:6])
	}
	if *printStreams > 0 {
		for seed := range *printStreams {
			fmt.Println(hashOf(seed))
		}
		return
	}
	recorded, err := os.ReadFile(goldenFile)
	sums := strings.Fields(string(recorded))
	if err != nil || len(sums) != goldenSeeds {
		t.Fatalf("%d hashes: %v", len(sums), err)
	}
	for seed, want := range sums {
		if got := hashOf(uint64(seed)); got != want {
			t.Errorf("stream %d has the hash %s, not %s: compare -tell-stream=%[1]d with the parent commit's", seed, got, want)
		}
	}
}

// A stream sends one queue every kind of op, command and option at random, including what no gateway would send.
type stream struct {
	*pagedQueue
	rnd      *rand.Rand
	out      io.Writer
	now      int64
	revision uint64
	term     uint64
	gateways [3]struct {
		epoch Epoch
		sent  uint64
	}
	rounds [3]Stamp
	order  Order
	// These give each stream a character of its own.
	endsOneIn, optionsOneIn, burst, keys int
}

func playStream(t *testing.T, seed uint64, out io.Writer) {
	r := rand.New(rand.NewPCG(seed, 80))
	s := &stream{pagedQueue: newPagedQueue(t), rnd: r, out: out, now: 1, term: 1}
	s.endsOneIn, s.optionsOneIn = pick(r, 1, 2, 4, 1000, 1000), pick(r, 3, 8, 50)
	s.burst, s.keys = pick(r, 2, 4, 4, 12, 12, 150), pick(r, 2, 5, 30)
	s.order = pick(r, Order{}, Order{}, Order{}, Order{MaxPriority: 3, DefaultPriority: 1}, Order{MaxPriority: 3}, Order{Delays: true})
	s.active = pick(r, version.Second, version.Third, version.Fourth, version.Fourth, version.Fifth, version.Fifth)
	upgradesOneIn, spilled := pick(r, 40, 150, 1000), s.Spilled
	s.Watcher = &Watcher{Touched: func(g ident.Node) { s.tell("touched", g) }}
	s.Revoked = func() { s.tell("revoked") }
	s.Spilled = func(page *cold.Spill) {
		s.tell("spilled", page.Address, page.Hurried, sha256.Sum256(page.Head))
		spilled(page)
	}
	s.enter(s.configure())
	for step := 0; step < 300 && !s.Sealed() && len(s.log) < 400; step++ {
		if s.oneIn(upgradesOneIn) {
			s.active = min(s.active+1, version.Fifth)
		}
		s.step()
	}
	s.tellContents()
}

func pick[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }

func (s *stream) oneIn(n int) bool { return s.rnd.IntN(n) == 0 }
func (s *stream) tell(what ...any) { fmt.Fprintln(s.out, what...) }

func (s *stream) limit(oneIn int, below int64) Limit {
	if s.oneIn(oneIn) {
		return LimitOf(s.rnd.Int64N(below))
	}
	return Limit{}
}

// enter applies an entry, unless the active version cannot have it.
func (s *stream) enter(ops ...Op) {
	entry := EncodeEntry(s.now, ops)
	if VersionOf(entry) > s.active {
		return
	}
	PutUnder(s.active, entry)
	s.log = append(s.log, entry)
	s.tell("entry", len(s.log), s.Apply(uint64(len(s.log)), entry))
	state, live, blocks := s.Freeze().Encode()
	s.tell(fmt.Sprintf("%x", sha256.Sum256(state)), live, blocks)
	s.tellAnswers()
	if s.oneIn(30) {
		restored, err := Restore(state)
		if err != nil {
			s.t.Fatalf("entry %d: %v", len(s.log), err)
		}
		restored.Watcher, restored.Revoked, restored.Spilled = s.Watcher, s.Revoked, s.Spilled
		s.Queue = *restored
	}
}

// tellAnswers asks all that a leader may ask between entries.
func (s *stream) tellAnswers() {
	q := &s.Queue
	items, isHeeded := q.Allowance()
	page, culls := q.PageToCull()
	s.tell(q.Stats(), q.Length(), q.HasExcess(), q.Deadline(), q.UnusedDeadline(), q.UnattendedFromMillis(), q.OldestUnixMillis(), q.Timed(), q.MayDrop())
	s.tell(q.State(), q.Ending(), q.EndedLate(), q.HasPassedAll(), q.KeepsUnroutable() && !q.WasDeleted(), q.Store().InGap(), q.Store().LossRevision(), q.Store().RewoundTerm(), q.StillSinceMillis())
	s.tell(items, isHeeded, page, culls, q.IsConfined(), q.IsStowable(2), q.Store().IsScattered(), q.OrdersByKey(), q.HasRepeats(), q.Store().LastSerial())
	s.tell(q.Memory().FurtherBytes, q.Memory().WaitingBytes, q.Memory().IDBytes, q.Memory().IDsMayGrow, q.ClaimedAgainst(1), q.WouldDisown(new(Settings)))
	s.tell(q.Store().Died(), q.Departed(), q.Store().HasResults(), q.Store().ResultBytes(), q.LetterSettings().DeadLetter, q.Count(Queued), q.Count(Leaving))
	s.tell(q.Inbox().ExpectsResults(), slices.Collect(q.Inbox().Expected()), q.Inbox().Receipt(1), q.Inbox().HasRefused(1), q.Inbox().LatestParcels(), q.Store().Outflow(DeadLine).IsFixed())
	for id, stats := range q.Store().LinesToPage(2, 100) {
		s.tell(id, stats, q.Store().Spent(id))
	}
}

// tellContents asks all that a tool may ask.
func (s *stream) tellContents() {
	for _, part := range []Part{Queued, Leaving} {
		for e := range s.Export(part, s.now+7, s.read) {
			s.tell(e.Payload, (&Command{Terms: e.Terms(Priority{})}).Append(nil), e.WaitedMillis, e.IsGivenUp)
		}
	}
	for m, payload := range s.Messages(s.read, nil) {
		s.tell(m.Serial(), m.Attempts, m.Redelivered, len(payload), s.Outlives(&m), s.TTLSecondsLeft(&m))
	}
	for c := s.Cursor(); ; {
		if m, ok := c.Next(); ok {
			s.tell(m.Piece(), m.Redelivered)
		} else if address, ok := c.NextPage(); !ok || !c.Load(s.pages[address]) {
			return
		}
	}
}

func (s *stream) step() {
	r := s.rnd
	s.now += pick(r, 0, 0, r.Int64N(20), r.Int64N(400))
	switch n := r.IntN(100); {
	case n < 62:
		s.batch()
	case n < 66:
		s.enter(s.configure())
	case n < 84:
		s.page()
	case n < 90:
		s.passOn()
	case n < 96:
		s.judgeGateway()
	case n < 99:
		s.upset()
	default:
		s.tellContents()
	}
}

func (s *stream) configure() Op {
	r := s.rnd
	set := Settings{
		MessageTTLMillis: s.limit(4, 2000), MaxLength: s.limit(3, 10*int64(s.burst)), MaxBytes: s.limit(6, 500), DeliveryLimit: s.limit(3, 3),
		Overflow: Overflow(r.IntN(3) * r.IntN(2)), DeadLetter: s.oneIn(2), KeepUnroutable: s.oneIn(3), SingleActiveConsumer: s.oneIn(5),
		AutoDelete: s.oneIn(s.endsOneIn), Transient: s.oneIn(8), Order: s.order, ConsumerTimeout: pick(r, 0, 0, 300*time.Millisecond),
	}
	if s.oneIn(s.endsOneIn) {
		set.Expires = time.Duration(500+r.IntN(3000)) * time.Millisecond
	}
	if s.active >= version.Third {
		set.ActiveYields, set.Still = s.oneIn(2), Still(s.active >= version.Fourth && s.oneIn(8))
		if s.oneIn(4) {
			set.Dedup = Dedup{WindowMillis: 1500, IDsMax: pick[uint32](r, 5, 1000), ByMessageID: s.oneIn(2)}
		}
		if s.oneIn(2) && !s.order.Delays {
			rules := WorkRules{Retry{RetryType(r.IntN(4)), 1 + r.Int64N(600), 2000, uint8(r.IntN(3))}, s.oneIn(3), s.oneIn(2), pick(r, "", "key"), uint16(r.IntN(2) * r.IntN(5))}
			set.Work = WorkOf(rules)
		}
	}
	s.revision++
	return Op{Kind: Configure, Revision: s.revision - uint64(r.IntN(20)/19), Settings: &set}
}

func (s *stream) batch() {
	i := s.rnd.IntN(len(s.gateways))
	g := &s.gateways[i]
	if s.oneIn(60) {
		g.epoch, g.sent = Epoch{g.epoch.Boot + ident.Boot(s.rnd.IntN(2)), g.epoch.Counter + 1}, 0
	}
	op := Op{Kind: Batch, Gateway: ident.Node(i + 1), Epoch: g.epoch, First: g.sent + 1, Heard: g.sent - min(g.sent, s.rnd.Uint64N(2))}
	for _, c := range s.commands(op.Gateway) {
		if formatVersions[c.Format()] <= s.active {
			op.Commands, op.Format = c.Append(op.Commands), max(op.Format, c.Format())
			g.sent++
		}
	}
	if s.oneIn(10) {
		early := op
		early.Kind = GiveBack
		s.enter(early)
	}
	s.enter(op)
	if s.oneIn(20) {
		s.enter(op)
	}
}

// options draws some of those given.
func (s *stream) options(of ...Options) (o Options) {
	for _, one := range of {
		c := Command{Terms: Terms{Options: one}}
		if s.oneIn(s.optionsOneIn) && formatVersions[c.Format()] <= s.active {
			o |= one
		}
	}
	return o
}

func (s *stream) payload() (amqp.Message, uint64) {
	r := s.rnd
	key, body := pick(r, "", "a", "a", fmt.Sprint(r.IntN(s.keys))), make([]byte, r.IntN(20))
	p := amqp.Properties{MessageID: fmt.Sprint(r.IntN(200)), Headers: amqp.Table{"key": key, DedupHeader: int32(r.IntN(200))}, Expiration: pick(r, "", "700")}
	return amqp.NewMessage("", key, p.Encode(), body), uint64(len(body))
}

func (s *stream) publish() Command {
	r, c := s.rnd, Command{Verb: Publish}
	c.Data, c.N = s.payload()
	c.TTLMillis, c.RefuseIfFull = s.limit(8, pick[int64](r, 1, 2000)), s.oneIn(3*s.optionsOneIn)
	c.MessagePriority = pick(r, Priority{}, Priority{Implied: 2}, Priority{Set: true, Value: uint8(r.IntN(5))})
	delay := pick(r, 0, -1, r.Int64N(3000), r.Int64N(3000))
	c.DelayMillis, c.WasDelayed = max(delay, 0), delay < 0
	c.Options = s.options(StartsRun, ContinuesRun, IsRestored, MayRepeat, IsBroadcast, OutlivesTTL, KeepIfStranded, KeepIfStranded, WasStranded, IsBrought)
	return c
}

func (s *stream) commitID() CommitID {
	i := s.rnd.IntN(2)
	return CommitID{Source: 9, Gateway: ident.Node(i + 1), Epoch: s.gateways[i].epoch, Delivery: s.rnd.Uint64N(3)}
}

func (s *stream) stamp() *Stamp {
	i := s.rnd.IntN(len(s.rounds))
	last := &s.rounds[i]
	if s.oneIn(5) {
		*last = Stamp{Round: Round{last.Round.Term + s.rnd.Uint64N(2), last.Round.Count + 1}}
	}
	last.Number++
	next := Stamp{Source: ident.Group(i + 1), Round: last.Round, Number: last.Number, Redelivered: s.oneIn(15), Commit: s.commitID(), WaitedMillis: s.rnd.Int64N(500)}
	if s.oneIn(10) {
		next.Round.Count, next.Number = next.Round.Count-min(next.Round.Count, s.rnd.Uint64N(2)), s.rnd.Uint64N(4)
	}
	return &next
}

func (s *stream) forward() Command {
	c := s.publish()
	c.Verb, c.Stamp = Forward, s.stamp()
	c.Options |= s.options(IsResult, IsResult, NeverDied)
	if s.active >= version.Third && s.oneIn(4) {
		died := pick(s.rnd, nil, nil, new(Rejected), new(DeliveryLimit), new(WornOut), new(Stranded), new(Waiting))
		saved := Exported{Died: died, WasHeld: s.oneIn(3), DelayMillis: c.DelayMillis, WaitedMillis: s.rnd.Int64N(2)}
		c.Terms = saved.Terms(c.MessagePriority)
		c.Options = c.Options&^IsBrought | s.options(IsBrought, WasOverLimit, WasOverLimit)
	}
	return c
}

// deliveries lists some of those that a session holds, and now and then one that it does not.
func (s *stream) deliveries(gateway ident.Node) (list []byte) {
	var last uint64
	if session := s.Session(gateway); session != nil {
		oneIn := pick(s.rnd, 1, 2, 5)
		for d := range session.Deliveries(0) {
			if s.oneIn(oneIn) {
				list, last = AppendDelivery(list, last, d.Number), d.Number
			}
		}
	}
	if s.oneIn(20) {
		list = AppendDelivery(list, last, s.rnd.Uint64N(50))
	}
	return list
}

func (s *stream) commit(gateway ident.Node) Command {
	t := Transaction{Acks: s.deliveries(gateway)}
	if s.oneIn(3) {
		t.Acks, t.Rejects = nil, t.Acks
	}
	address := Address{To: []Addressee{{Name: fmt.Sprint(s.rnd.IntN(3)), Group: 7}}}
	if s.oneIn(3) {
		var draft BookDraft
		route := draft.Add([]int32{0})
		t.Book, address.Book = draft.Encode(address.To)
		address.To, address.Route = nil, route
	}
	for range s.rnd.IntN(4) {
		m, bodyBytes := s.payload()
		t.Results = AppendResult(t.Results, amqp.AppendEnvelope(nil, address.Append(nil)), m, int(bodyBytes))
	}
	return pick(s.rnd, t.Command(), t.Command(), t.Command(), Command{Verb: Commit})
}

func (s *stream) commands(gateway ident.Node) (cs []Command) {
	r := s.rnd
	consumer, outcome := 1+r.Uint64N(2), pick(r, Ack, Ack, Requeue, Return, Outcome(r.IntN(int(FailUnseen)+1)))
	var seen uint64
	if session := s.Session(gateway); session != nil {
		seen = session.LastDelivery() - min(session.LastDelivery(), r.Uint64N(2)*r.Uint64N(5))
	}
	one := func(c Command, options ...Options) []Command {
		c.Options |= s.options(options...)
		return []Command{c}
	}
	switch n := r.IntN(100); {
	case n < 30:
		draw := pick(r, s.publish, s.publish, s.forward)
		for range 1 + r.IntN(s.burst) {
			cs = append(cs, draw())
		}
		return cs
	case n < 48:
		return one(Command{Verb: Settle, Outcome: outcome, Data: s.deliveries(gateway)})
	case n < 56:
		return one(Command{Verb: Consume, Consumer: consumer, N: r.Uint64N(3) * r.Uint64N(8), Priority: r.Int32N(2), Exclusive: s.oneIn(20)})
	case n < 68:
		return one(Command{Verb: pick(r, Cancel, Release), Consumer: consumer, N: seen, Outcome: outcome}, NeverStarted, LeftEarlier, LeftEarlier, CameLate, ClientFailed)
	case n < 72:
		return one(Command{Verb: Get, Consumer: 9})
	case n < 79:
		return one(Command{Verb: pick(r, Credit, Throttle, Withhold, Keep, Owed, Owed, Stay), Consumer: consumer, N: pick(r, seen, r.Uint64N(9), Paused)})
	case n < 81:
		return one(Command{Verb: KeepHeld, Data: s.deliveries(gateway)}, ClientFailed)
	case n < 85:
		return one(s.commit(gateway))
	case n < 89:
		m, _ := s.payload()
		vet := pick(r, VetAll(s.commitID(), r.IntN(4), r.IntN(50)), VetOneMore(s.commitID(), m))
		vet.RefuseIfFull = s.oneIn(5)
		return one(vet, IsLastChance, IsBroadcast, KeepIfStranded)
	case n < 92:
		return one(Command{Verb: pick(r, Withdraw, Withdraw, Inquire, EndRound), Stamp: s.stamp()})
	case n < 95:
		return one(Command{Verb: Inspect, Declares: s.oneIn(2)})
	case n < 97:
		return one(Command{Verb: pick(r, Defer, Resume, Resume, Resume, Skip)})
	case n < 98:
		return one(Command{Verb: Claim, N: r.Uint64N(500)}, SparesResults)
	}
	claim := pick(r, 0, s.gateways[gateway-1].sent)
	if !s.oneIn(s.endsOneIn) {
		return one(Command{Verb: Purge, N: claim}, MindsTransit)
	}
	return one(Command{Verb: Seal, N: claim, IfUnused: s.oneIn(3), IfEmpty: s.oneIn(3), KeepsLetters: s.oneIn(2)}, IgnoreUnacked, SparesResults, MindsTransit, Erases)
}

func (s *stream) page() {
	r, lines := s.rnd, slices.Collect(s.Store().Lines)
	switch n := r.IntN(10); {
	case n < 3:
		for _, id := range lines {
			if stats := s.Store().Line(id); stats.TailFrom < stats.End && !s.oneIn(4) {
				s.enter(Op{Kind: Spill, Line: id, First: stats.TailFrom + r.Uint64N(3)}, Op{Kind: Spill, Line: id, First: stats.TailFrom + r.Uint64N(9)}, Op{Kind: Spill, Line: id, First: stats.End})
			}
		}
	case n < 7:
		for _, id := range lines {
			if middle := s.Store().Line(id).Middle; middle.Len() > 0 && !s.oneIn(4) {
				s.enter(Op{Kind: Load, Line: id, Commands: s.pages[middle.From]})
			}
		}
		if address, ok := s.PageToCull(); ok {
			s.enter(Op{Kind: Cull, Commands: s.pages[address]})
		}
	case n < 9:
		s.enter(Op{Kind: Stow, First: r.Uint64N(3)})
	default:
		s.enter(Op{Kind: Confine, First: r.Uint64N(2) * r.Uint64N(6)})
	}
}

func (s *stream) passOn() {
	o := s.Store().Outflow(pick(s.rnd, DeadLine, DeadLine, ResultLine))
	op := Op{Kind: pick(s.rnd, Bury, Amend, Amend), Line: o.ID, First: o.Line().End - min(o.Line().End, s.rnd.Uint64N(3)), Revision: o.Outbox().Version, Commands: []byte{1}}
	op.Heard = s.rnd.Uint64N(2)
	s.enter(op)
}

func (s *stream) judgeGateway() {
	i := s.rnd.IntN(len(s.gateways))
	op := Op{Kind: pick(s.rnd, Fence, Fence, Fence, Dismiss, Dismiss, Dismiss, Congest, Decongest, Decongest, Written), Gateway: ident.Node(i + 1), Epoch: s.gateways[i].epoch, First: s.rnd.Uint64N(200)}
	if s.active < version.Fourth && s.oneIn(3) {
		op.Kind, op.Commands = pick(s.rnd, TimeOut, TimeOut, Postpone), pick(s.rnd, nil, []byte{1, 3})
	}
	s.enter(op)
}

func (s *stream) upset() {
	s.term++
	switch n := s.rnd.IntN(10); {
	case s.Store().InGap() || n < 1:
		s.enter(Op{Kind: Rewind, First: s.term * s.rnd.Uint64N(2)})
	case n < 2:
		s.enter(Op{Kind: Gap, First: s.term})
		for range 5 {
			s.batch()
		}
		s.term++
		s.enter(Op{Kind: Rewind, First: s.term})
	case n < 4:
		s.enter(Op{Kind: SetClock, Clock: Clock{Term: s.term, WallAheadMillis: s.rnd.Int64N(5000), LeaseMillis: s.rnd.Int64N(500)}}, Op{Kind: Reopen}, s.configure())
	case n < 5 && s.oneIn(s.endsOneIn):
		s.enter(Op{Kind: Close})
	default:
		s.giveUp()
	}
}

// giveUp loses some payloads, and perhaps the first page of a line.
func (s *stream) giveUp() {
	var loss Loss
	for m, payload := range s.Messages(s.read, nil) {
		if e, isCold := m.Cold(); payload != nil && s.oneIn(12) && isCold {
			loss.Bytes = loss.Bytes.Union(cold.SetOf(e))
		} else if !isCold && s.oneIn(25) {
			loss.Entries = append(loss.Entries, m.Index())
		}
	}
	slices.Sort(loss.Entries)
	loss.Entries = slices.Compact(loss.Entries)
	exposure := s.Exposure(loss.Holes)
	s.tell(exposure)
	for id := range s.Store().Lines {
		if middle := s.Store().Line(id).Middle; middle.Len() > 0 && s.oneIn(3) {
			page, messages := ReadPage(s.pages[middle.From])
			var sum Pages
			for _, m := range exposure.Culled.Left(page.From, messages) {
				sum.Subtract(&m)
			}
			*loss.PagesOf(id), loss.Bytes = Pages{page.From, -sum.Messages, -sum.Bytes, -sum.BodyBytes}, loss.Bytes.Union(cold.SetOf(page.Extent))
		}
	}
	s.enter(Op{Kind: GiveUp, Revision: s.Store().LossRevision(), Loss: &loss})
}
