package deadletter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// resendPause follows an attempt that brought no final verdict.
const resendPause = 100 * time.Millisecond

// Verdict is what became of one sending of one letter.
type Verdict uint8

// The verdicts. All but Unknown are final for the round.
const (
	Unknown  Verdict = iota // the target may have it, or get it later
	Taken                   // it has been saved, now or before
	Refused                 // the target was full
	Gone                    // the target was deleted before this sending
	Outdated                // the target does not know the round any more
)

// Answer is a verdict and, with Outdated, the ticket that the next round needs.
type Answer struct {
	Verdict Verdict
	Ticket  uint64
	// NoRoom says, with Unknown, that the target has answered that its disks are full.
	NoRoom bool
}

// AnswerOf reads the result of a queue.Forward.
func AnswerOf(r queue.Result) Answer {
	switch r.Code {
	case queue.OK:
		return Answer{Verdict: Taken}
	case queue.Full:
		return Answer{Verdict: Refused}
	case queue.Outdated:
		return Answer{Verdict: Outdated, Ticket: r.Messages}
	}
	return Answer{Verdict: Unknown}
}

// shipment is the sending of one parcel, until its target has given an outcome.
type shipment struct {
	parcel
	// sentBefore says that there may have been an attempt before the latest.
	sentBefore bool
	answers    []Answer // to the latest attempt; nil between attempts
	awaited    int
	resendAt   time.Duration
	// stalled says that the last attempt brought no verdict. The next waits until a knock has had one.
	stalled, knocking bool

	outcome
	final bool
	// endAt is the earliest time at which its letters may be routed again.
	endAt time.Duration
	// refusal is the answer to the first letter that was not taken.
	refusal Answer
}

// ship sends what needs sending, and ends the round once every outcome is final. While it only
// waits for stalled targets, it gives back its memory, which all of the node's queues share.
func (f *Forwarder) ship(now time.Duration) {
	sending, stalled := false, false
	for _, s := range f.shipments {
		if s.answers != nil && s.awaited == 0 {
			s.judge(now)
		}
		switch {
		case s.final || s.answers != nil || s.knocking:
		case now < s.resendAt:
			f.source.StepBy(s.resendAt)
		case s.stalled || f.courier.Stalled(s.Target):
			f.knock(s, now)
		default:
			f.send(s, now)
		}
		sending, stalled = sending || !s.final && !s.stalled, stalled || !s.final && s.stalled
	}
	if stalled && !sending {
		f.unload()
	}
	var endAt time.Duration
	for _, s := range f.shipments {
		if !s.final {
			return
		}
		endAt = max(endAt, s.endAt)
	}
	if now < endAt {
		f.source.StepBy(endAt)
		return
	}
	f.endRound(now)
}

func (f *Forwarder) knock(s *shipment, now time.Duration) {
	s.stalled, s.knocking = true, true
	f.courier.Knock(s.Target, queue.Stamp{Source: f.group, Round: f.plan.round, Ticket: s.ticket}, func(a Answer) {
		f.noteRoom(a, now)
		if s.knocking, s.stalled = false, a.Verdict == Unknown; s.stalled {
			s.resendAt = now + resendPause
		}
		f.source.StepSoon()
	})
}

func (f *Forwarder) noteRoom(a Answer, askedAt time.Duration) {
	if a.NoRoom {
		f.refusedAt = max(f.refusedAt, askedAt)
	}
}

// send makes an attempt with the whole parcel, once its letters are in memory.
func (f *Forwarder) send(s *shipment, now time.Duration) {
	// That the last is in memory says nothing of the others: they may have been freed while it was being readdressed.
	isMissing := func(index uint64) bool {
		_, loaded := f.messages[f.plan.letters[index].position]
		return !loaded
	}
	if slices.ContainsFunc(s.letters, isMissing) {
		if f.reserve() == 0 {
			return
		}
		isInParcel := func(position uint64) bool {
			_, found := slices.BinarySearchFunc(s.letters, position, func(index, position uint64) int { return cmp.Compare(f.plan.letters[index].position, position) })
			return found
		}
		if _, ok := f.load(isInParcel, math.MaxInt); !ok {
			return
		}
	}
	s.answers, s.awaited = make([]Answer, len(s.letters)), len(s.letters)
	for n, index := range s.letters {
		l := &f.plan.letters[index]
		stamp := queue.Stamp{Source: f.group, Round: f.plan.round, Number: uint64(n + 1), Ticket: s.ticket, Redelivered: l.inDoubt}
		f.courier.Send(s.Target, f.message(index), stamp, func(a Answer) {
			f.noteRoom(a, now)
			s.answers[n] = a
			s.awaited--
			if s.awaited == 0 {
				f.source.StepSoon()
			}
		})
	}
}

// message returns one of the plan's letters, as every target gets it.
func (f *Forwarder) message(index uint64) Message {
	l := &f.plan.letters[index]
	targets := f.targets[index] + len(l.takenBy)
	if targets <= 1 {
		return f.messages[l.position]
	}
	if _, done := f.multiplied[l.position]; !done {
		f.multiplied[l.position] = f.courier.Multiply(f.messages[l.position], targets)
	}
	return f.multiplied[l.position]
}

// judge reads the answers to an attempt. A target that has a letter has all before it.
func (s *shipment) judge(now time.Duration) {
	for n, a := range s.answers {
		if a.Verdict == Taken {
			s.taken = max(s.taken, n+1)
		}
	}
	if s.taken < len(s.answers) {
		s.refusal = s.answers[s.taken]
	}
	s.final = s.taken == len(s.answers) || s.refusal.Verdict != Unknown
	s.stalled = !s.final
	// Gone and Outdated say nothing of earlier attempts. A later leader's need no
	// thought: if there is one, our outcome is never committed.
	s.inDoubt = s.sentBefore && (s.refusal.Verdict == Gone || s.refusal.Verdict == Outdated)
	if s.inDoubt && s.refusal.Verdict == Gone { // A gateway may still be about to write the deleted queue's copy, unflagged.
		s.endAt = now + queue.LeaseMax
	}
	s.answers, s.sentBefore, s.resendAt = nil, true, now+resendPause
}

func (f *Forwarder) endRound(now time.Duration) {
	tickets, quotas := make(map[ident.Group]uint64), make(map[ident.Group]int)
	for g := range f.rereads.barred {
		if quota, limited := f.quotas[g]; limited {
			quotas[g] = quota
		}
	}
	outcomes := make([]outcome, len(f.shipments))
	progressed, refused := false, false
	for i, s := range f.shipments {
		outcomes[i], progressed = s.outcome, progressed || s.taken > 0
		refused = refused || s.refusal.Verdict == Refused
		// What a full queue refuses still goes through its log. So it is offered
		// one letter, and twice as many each time that it takes them all.
		if s.refusal.Verdict == Refused || len(s.letters) == f.quotas[s.Group] {
			quotas[s.Group] = max(2*s.taken, 1)
		}
		switch s.refusal.Verdict {
		case Outdated:
			tickets[s.Group] = s.refusal.Ticket
		case Gone:
			f.courier.Forget(s.Target)
		}
	}
	f.plan, f.shipments, f.tickets, f.quotas = f.plan.settled(outcomes), nil, tickets, quotas
	f.reviewOutlines(&f.plan)
	f.unloadFinished()
	f.pace(now, progressed, refused)
}
