package deadletter

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

const (
	// resendPause follows an attempt that brought no final verdict.
	resendPause = 100 * time.Millisecond
	// lagAfter is how long letters stay in memory for a cursor that cannot send them, and so the longest that it holds up the others.
	lagAfter = 500 * time.Millisecond
)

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

// cursor is one target's way through the letters.
type cursor struct {
	// These fields are in the plan.
	Target
	// parcel has the letters that are being sent, in the given round. owed has those that follow.
	parcel []uint64
	round  queue.Round
	ticket uint64
	owed   set
	// takenBelow is the position after the latest letter that the target has. One below it is late.
	takenBelow uint64

	isChanged bool
	shipment
	// loaded has the first few of owed, if the cursor keepsUp. readyAt is when it was last free to make a parcel.
	loaded  copies
	keepsUp bool
	readyAt time.Duration
	// quota, unless it is zero, bounds the parcels of a target that has been full.
	quota int
	// Nothing is sent before resumeAt. failures counts the parcels in a row of which nothing was taken.
	resumeAt time.Duration
	failures int
	// epoch is the review's when the cursor was last given a letter, and isHeir says that it takes over older ones.
	epoch  uint64
	isHeir bool
	// routed is the last letter whose route led here.
	routed *letter
}

// shipment is the sending of one parcel, until its target has given a final verdict.
type shipment struct {
	isCommitted bool
	// sentBefore says that there may have been an attempt which brought no verdict.
	sentBefore bool
	// packed has the letters of the latest or the next attempt, which begins at the index from of the parcel.
	packed  copies
	from    int
	answers []Answer // nil between attempts
	awaited int
	// stalled says that the last attempt brought no verdict. The next waits until a knock has had one.
	stalled, knocking bool
	// askedAt is when the last attempt or knock began.
	askedAt time.Duration
	// mayBeShared says that the target may have some of the letters, and lacksRoom that it has found no room for one.
	mayBeShared, lacksRoom bool
	// taken is how many of the first letters the target has. refusal, unless it is Unknown, is its final answer to the next.
	taken   int
	refusal Answer
	// unboundAt, unless it is zero, is when one of the letters was found to lead here no more.
	unboundAt time.Duration
	// isRedeclared says that it led to another queue of this name. So this one is deleted, and the metadata will give that verdict.
	isRedeclared bool
}

func (c *cursor) first() uint64 {
	if len(c.parcel) > 0 {
		return min(c.parcel[0], c.owed.first())
	}
	return c.owed.first()
}

// mayPack reports whether a cursor could put the letter at a position in a new parcel.
func (f *Forwarder) mayPack(c *cursor, position uint64) bool {
	return len(c.parcel) == 0 && f.now >= c.resumeAt && f.review.lets(c, position)
}

// watchPace frees the letters of a cursor that has fallen behind. It reads them again once it can send them.
func (f *Forwarder) watchPace(c *cursor) {
	if f.mayPack(c, c.owed.first()) {
		c.readyAt = f.now
	}
	c.keepsUp = f.now < c.readyAt+lagAfter && f.now >= c.resumeAt && !c.stalled
	switch {
	case !c.keepsUp:
		f.release(&c.loaded)
	case len(c.loaded.all) > 0:
		f.source.StepBy(c.readyAt + lagAfter)
	}
}

// room is how many more letters a cursor wants in memory.
func (f *Forwarder) room(c *cursor) int {
	if !c.keepsUp || c.loaded.weight >= batchBytes {
		return 0
	}
	return max(cmp.Or(c.quota, f.loader.lettersAtHand)-len(c.loaded.all), 0)
}

// pack makes a parcel of the letters that a cursor has in memory, if it may.
func (f *Forwarder) pack(c *cursor, round queue.Round) {
	var parcel []uint64
	for _, l := range c.loaded.all {
		if !f.mayPack(c, l.Position) {
			break
		}
		parcel = append(parcel, l.Position)
	}
	if len(parcel) == 0 {
		return
	}
	for _, position := range slices.Backward(parcel) { // A set loses its last position most cheaply.
		c.owed.put(position, false)
	}
	c.parcel, c.round, c.shipment = parcel, round, shipment{packed: c.loaded.cut(len(parcel))}
	c.readyAt, c.isChanged, f.plan.isChanged = f.now, true, true
}

// ship takes the next step with a cursor's parcel.
func (f *Forwarder) ship(c *cursor) {
	if c.answers != nil && c.awaited == 0 {
		c.judge(f.now)
		f.release(&c.packed)
	}
	switch {
	case f.now < c.resumeAt || len(c.parcel) == 0 || !c.isCommitted || c.answers != nil || c.knocking:
	case c.isFinal():
		f.settle(c)
	case f.window.isShut():
	case c.lacksRoom && c.mayBeShared:
		f.endRound(c)
	case c.stalled || f.courier.Stalled(c.Target):
		f.knock(c)
	case len(c.packed.all) > 0:
		f.send(c)
	}
	if f.now < c.resumeAt {
		f.source.StepBy(c.resumeAt)
	}
}

func (c *cursor) isFinal() bool { return c.taken == len(c.parcel) || c.refusal.Verdict != Unknown }

// mustReadParcel reports whether the next attempt waits for its letters.
func (c *cursor) mustReadParcel() bool { return !c.isFinal() && !c.stalled && len(c.packed.all) == 0 }

// knock asks a stalled target for a verdict. Meanwhile its letters take no memory, which all of the node's queues share.
func (f *Forwarder) knock(c *cursor) {
	f.release(&c.packed)
	c.stalled, c.knocking = true, true
	askedAt := f.now
	f.courier.Knock(c.Target, f.stampOf(c), func(a Answer) {
		c.lacksRoom = c.lacksRoom || a.NoRoom
		c.knocking, c.stalled = false, a.Verdict == Unknown
		if c.stalled {
			c.resumeAt = askedAt + resendPause
		}
		f.source.StepSoon()
	})
}

// stampOf names a cursor's round, and no letter of it.
func (f *Forwarder) stampOf(c *cursor) queue.Stamp {
	return queue.Stamp{Source: f.source.Outflow().Source(f.group), Round: c.round, Ticket: c.ticket}
}

// endRound gets a final verdict from a target that ran out of room in the middle of a parcel.
// Until then the letters that it has taken are stored twice, and may fill the room for which the rest wait.
func (f *Forwarder) endRound(c *cursor) {
	f.release(&c.packed)
	c.knocking = true
	f.courier.EndRound(c.Target, f.stampOf(c), func(a Answer, taken int) {
		c.knocking, c.lacksRoom = false, false
		if a.Verdict == Refused {
			if taken < c.taken { // The target has lost entries, and its consumers may have seen those letters.
				a.Verdict = Outdated
			}
			c.taken, c.refusal = min(taken, len(c.parcel)), a
		}
		f.source.StepSoon()
	})
}

func (f *Forwarder) send(c *cursor) {
	c.answers, c.awaited = make([]Answer, len(c.packed.all)), len(c.packed.all)
	source := f.source.Outflow().Source(f.group)
	for i, l := range c.packed.all {
		isFlagged := l.Position < c.takenBelow || f.plan.doubt.Contains(l.Position)
		stamp := queue.Stamp{Source: source, Round: c.round, Number: uint64(c.from + i + 1), Ticket: c.ticket, Redelivered: isFlagged}
		f.courier.Send(c.Target, l.copyFor(c.Target), stamp, func(a Answer) {
			c.lacksRoom = c.lacksRoom || a.NoRoom
			c.answers[i], c.mayBeShared = a, c.mayBeShared || !a.NoRoom
			c.awaited--
			if c.awaited == 0 {
				f.source.StepSoon()
			}
		})
	}
}

// judge reads the answers to an attempt. A target that has a letter has all before it.
func (c *cursor) judge(now time.Duration) {
	answers, count := c.answers, 0
	for i, a := range answers {
		if a.Verdict == Taken {
			count = i + 1
		}
	}
	c.answers, c.from = nil, c.from+count
	c.taken = max(c.taken, c.from)
	if count == len(answers) {
		return
	}
	c.refusal = answers[count]
	switch {
	case c.refusal.Verdict == Unknown: // The next attempt starts over, since the target may have lost entries.
		c.from, c.sentBefore, c.stalled, c.resumeAt = 0, true, true, now+resendPause
	case c.refusal.Verdict == Gone && c.sentBefore: // A gateway may still be about to write the deleted queue's copy, unflagged.
		c.resumeAt = now + queue.LeaseMax
	}
}

// settle ends a parcel. The letters that the target has not taken are owed again.
func (f *Forwarder) settle(c *cursor) {
	// Gone and Outdated say nothing of earlier attempts. A later leader's need no
	// thought: if there is one, this outcome is never committed.
	verdict, had := c.refusal.Verdict, f.plan.hadBy(c.Name)
	inDoubt := c.sentBefore && (verdict == Gone || verdict == Outdated)
	for _, position := range c.parcel[:c.taken] {
		had.put(position, true)
		c.takenBelow, c.failures = max(c.takenBelow, position+1), 0
	}
	for _, position := range c.parcel[c.taken:] {
		f.release(&c.loaded)
		c.owed.put(position, true)
		if inDoubt {
			f.plan.doubt.put(position, true)
		}
	}
	if c.taken == 0 {
		c.resumeAt = f.now + pauses.Pause(c.failures)
		c.failures++
	}
	// What a full queue refuses still goes through its log. So it is offered
	// one letter, and twice as many each time that it takes them all.
	if verdict == Refused || len(c.parcel) == c.quota {
		c.quota = max(2*c.taken, 1)
	}
	if c.quota > f.loader.lettersAtHand {
		c.quota = 0
	}
	if verdict == Gone {
		f.courier.Forget(c.Target, f.source.Outflow().Line())
	}
	if verdict == Gone || c.unboundAt != 0 {
		f.review.due.AddMany(c.parcel)
	}
	c.parcel, c.ticket, c.shipment = nil, c.refusal.Ticket, shipment{}
	c.isChanged, f.plan.isChanged = true, true
}
