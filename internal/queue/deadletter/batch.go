package deadletter

import (
	"iter"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

const (
	// A batch takes no more letters once they fill batchBytes of memory, or their copies weigh as much, or number batchCopies.
	batchBytes  = 4 << 20
	batchCopies = 16 << 10
	// batchesUnderWay is more than lie between the lowest cursor and the next new letter, unless some letter is stuck.
	batchesUnderWay = 4
	// A body of largeBodyBytes is not read for a letter that is only routed.
	largeBodyBytes = 16 << 10
)

// loader reads letters into memory, one batch at a time.
type loader struct {
	batch *batch
	// lettersMax follows how many letters of a batch get routed, so that few are read in vain. It is at most lettersAtHand.
	lettersMax, lettersAtHand int
	// kind and lead say which kind of batch, and which cursor that is behind, had the last turn.
	kind, lead int
	// Nothing is routed before resumeAt. failures counts the batches in a row of which nothing was.
	resumeAt time.Duration
	failures int
	// No parcel is read before resendAt.
	resendAt time.Duration
}

type batch struct {
	purpose   purpose
	positions []uint64  // ascending
	letters   []*letter // for the first few of those
	// spareBytes is the memory that it has asked for, and has yet to give to letters.
	spareBytes int
	// isWaiting says that memory, a letter or the routes have been asked for.
	isWaiting bool
}

type purpose uint8

const (
	toSend   purpose = iota // new letters, or those of cursors that are behind
	toResend                // letters in parcels, which are not routed again
	toReview                // letters whose routes may have changed
)

// letter is a dead message in memory. The batch that read it and the cursors that will send it share it.
type letter struct {
	Message
	// weight is the size of all the copies that are about to be sent.
	memoryBytes, weight, users int
	// staysInLoop says that a brought letter is routed to a queue in which it has died before.
	staysInLoop bool
}

// copies are the letters that a cursor holds, in order.
type copies struct {
	all    []chargedLetter
	weight int
}

type chargedLetter struct {
	*letter
	charge int64
}

// end is the position after the last.
func (c *copies) end() uint64 {
	if len(c.all) == 0 {
		return 0
	}
	return c.all[len(c.all)-1].Position + 1
}

func (c *copies) cut(count int) (first copies) {
	first.all, c.all = c.all[:count:count], slices.Clone(c.all[count:])
	for _, l := range first.all {
		c.weight -= l.weight
	}
	return first
}

// hold takes the letters at some positions, up to the first that the batch does not have whole.
func (f *Forwarder) hold(c *copies, b *batch, wanted iter.Seq[uint64]) {
	for position := range wanted {
		i, ok := slices.BinarySearch(b.positions, position)
		if !ok || b.letters[i].omittedBytes > 0 {
			return
		}
		l := b.letters[i]
		l.users++
		c.all, c.weight = append(c.all, chargedLetter{l, f.courier.Charge(&l.Message)}), c.weight+l.weight
	}
}

func (f *Forwarder) release(c *copies) {
	for _, l := range c.all {
		f.courier.Refund(l.charge)
		f.drop(l.letter)
	}
	*c = copies{}
}

func (f *Forwarder) drop(l *letter) {
	l.users--
	if l.users == 0 {
		f.source.GiveBack(l.memoryBytes)
	}
}

func (f *Forwarder) stepLoader() {
	by := &f.loader
	if by.batch == nil {
		by.batch = f.nextBatch()
	}
	b := by.batch
	if b == nil || !f.load(b) {
		return
	}
	if b.purpose == toResend || len(b.letters) == 0 {
		f.readmit(b)
		return
	}
	messages, lowest := make([]Message, len(b.letters)), f.plan.finishedBelow()
	for i, l := range b.letters {
		if b.purpose == toSend && l.Position >= lowest+batchesUnderWay*uint64(f.loader.lettersAtHand) {
			l.FreedBytes = 0
		}
		messages[i] = l.Message
	}
	cannotWait := f.source.WithoutRoute() == IsQuarantined
	if cannotWait || slices.ContainsFunc(b.letters, func(l *letter) bool { return l.NeedsTarget }) {
		for i, s := range f.plan.standings(b) {
			messages[i].NeedsTarget = (messages[i].NeedsTarget || cannotWait) && s.takers == 0
		}
	}
	b.isWaiting = true
	f.courier.Route(messages, batchCopies, func(routes Routes) {
		if by.batch == b { // The copies are charged at once, before any other queue's are routed.
			for i := range routes.Targets {
				b.letters[i].Terms = messages[i].Terms
			}
			f.takeRoutes(b, routes)
			by.pace(len(b.positions), len(b.letters), f.now)
			f.endBatch()
		}
	})
}

func (f *Forwarder) endBatch() {
	b := f.loader.batch
	for _, l := range b.letters {
		f.drop(l)
	}
	f.loader.batch = nil
	f.source.GiveBack(b.spareBytes)
	f.source.StepSoon()
}

// nextBatch returns nil if no letter needs to be read. Parcels and the review's check come first. The other kinds take turns.
func (f *Forwarder) nextBatch() *batch {
	l := &f.loader
	if wanted := f.wanted(unsent); len(wanted) > 0 && f.now >= l.resendAt {
		return &batch{purpose: toResend, positions: wanted}
	} else if len(wanted) > 0 {
		f.source.StepBy(l.resendAt)
	}
	if f.now < l.resumeAt {
		f.source.StepBy(l.resumeAt)
		return nil
	}
	if !f.review.check.IsEmpty() {
		return &batch{purpose: toReview, positions: slices.Collect(f.review.check.from(0, l.lettersMax))}
	}
	const kinds = 3
	for range kinds {
		var b batch
		l.kind = (l.kind + 1) % kinds
		switch l.kind {
		case 0:
			b.positions = f.unrouted()
		case 1:
			b.positions = f.wanted(f.unread)
		default:
			b.purpose, b.positions = toReview, slices.Collect(f.review.due.from(0, l.lettersMax))
		}
		if len(b.positions) > 0 {
			return new(b)
		}
	}
	return nil
}

// unsent and unread return the letters that a cursor wants read, of its parcel and of those that it is owed. Nil is none.
func unsent(c *cursor) iter.Seq[uint64] {
	if !c.mustReadParcel() {
		return nil
	}
	return slices.Values(c.parcel[c.from:])
}

func (f *Forwarder) unread(c *cursor) iter.Seq[uint64] {
	if !c.isBehind() || f.room(c) == 0 {
		return nil
	}
	return c.owed.from(c.loaded.end(), f.room(c))
}

func (c *cursor) isBehind() bool { return !c.owed.IsEmpty() && c.owed.Maximum() >= c.loaded.end() }

// wanted returns letters for the cursor whose turn it is, and for the others that are a little further on.
func (f *Forwarder) wanted(by func(*cursor) iter.Seq[uint64]) []uint64 {
	l := &f.loader
	var all positions
	cursors, start, from := f.plan.cursors, l.lead+1, uint64(none)
	for i := range cursors {
		index, count := (start+i)%len(cursors), 0
		wanted := by(cursors[index])
		if wanted == nil {
			continue
		}
		for position := range wanted {
			if from == none {
				from, l.lead = position, index
			}
			if position-from >= uint64(l.lettersAtHand) || count == l.lettersMax {
				break
			}
			all.Add(position)
			count++
		}
	}
	return slices.Collect(all.from(0, l.lettersMax))
}

// unrouted returns the next new letters, unless a target that keeps up has enough for its next parcel. They would only be read twice.
func (f *Forwarder) unrouted() (next []uint64) {
	hasEnough := func(c *cursor) bool { return c.keepsUp && c.quota == 0 && f.room(c) == 0 && !c.isBehind() }
	if slices.ContainsFunc(f.plan.cursors, hasEnough) {
		return nil
	}
	for position, end := f.plan.next, f.routableEnd(); position < end; position++ {
		next = append(next, position)
	}
	return next
}

// routableEnd bounds the positions of the next new letters.
func (f *Forwarder) routableEnd() uint64 {
	flow := f.source.Outflow()
	end := min(flow.Line().End, f.plan.next+uint64(f.loader.lettersMax))
	switch {
	case f.plan.isFull():
		return 0
	case !flow.IsFixed():
		return min(end, flow.Line().HeadFrom+uint64(f.loader.lettersAtHand))
	}
	return end
}

// part returns as much of a message as a batch needs, or nil if the message's page is not in memory.
func (f *Forwarder) part(b *batch, position uint64) (_ *queue.Message, omittedBytes int) {
	m := f.pages.at(position)
	if m == nil || b.purpose != toReview || m.BodyBytes() < largeBodyBytes {
		return m, 0
	}
	head := *m
	head.Length -= uint32(m.BodyBytes())
	return &head, m.BodyBytes()
}

// remaining yields those parts for the letters that are still to be read, as far as their pages are in memory.
func (f *Forwarder) remaining(b *batch) iter.Seq[*queue.Message] {
	return func(yield func(*queue.Message) bool) {
		for _, position := range b.positions[len(b.letters):] {
			if m, _ := f.part(b, position); m == nil || !yield(m) {
				return
			}
		}
	}
}

// load reads a batch's letters, and may end the batch early. It reports false if it must be called again in a later step.
func (f *Forwarder) load(b *batch) bool {
	oldest := f.source.Outflow().Line().HeadFrom
	for !b.isWaiting && len(b.letters) < len(b.positions) {
		position := b.positions[len(b.letters)]
		switch m, omittedBytes := f.part(b, position); {
		case position < oldest || m == nil && len(b.letters) > 0:
			b.positions = b.positions[:len(b.letters)]
		case m == nil:
			f.pages.seek(position)
			return false
		case b.spareBytes == 0:
			f.reserve(b)
		default:
			payload, ok := f.source.Payload(m)
			if !ok {
				f.source.Fetch(f.remaining(b), omittedBytes > 0)
				return false
			}
			f.readdress(b, m, payload, omittedBytes)
		}
	}
	return !b.isWaiting
}

func (f *Forwarder) reserve(b *batch) {
	count := 0
	for m := range f.remaining(b) {
		count++
		b.spareBytes += memoryBytes(m)
		if b.spareBytes >= batchBytes {
			break
		}
	}
	b.positions, b.isWaiting = b.positions[:count], true
	f.source.Reserve(b.spareBytes, func() {
		b.isWaiting = false
		f.source.StepSoon()
	})
	if b.isWaiting && b.purpose == toReview {
		f.releaseUnreviewed()
	}
}

// releaseUnreviewed frees the letters that wait for a review. They may hold the memory that it waits for, and other queues with it.
func (f *Forwarder) releaseUnreviewed() {
	for _, c := range f.plan.cursors {
		if !f.review.lets(c, c.owed.first()) {
			f.release(&c.loaded)
		}
	}
}

// memoryBytes is roughly what a letter takes while it is passed on: it is read, readdressed
// with the record of its death, and listed in the plan.
func memoryBytes(m *queue.Message) int {
	if m.Reason == queue.Due || m.Reason == queue.Committed { // It gets no such record.
		return 2*int(m.Length) + 256
	}
	return 2*int(m.Length) + 1024
}

// readdress makes the batch's next letter.
func (f *Forwarder) readdress(b *batch, m *queue.Message, payload []byte, omittedBytes int) {
	state := f.source.State()
	l, position := &letter{memoryBytes: memoryBytes(m), users: 1}, b.positions[len(b.letters)]
	if m.Redelivered && state.Store().RewoundTerm() != 0 { // A crash may have taken the plan in which it was sent.
		f.plan.doubt.put(position, true)
	}
	b.isWaiting = true
	isRestored, isBrought, settings := m.IsDueAgain(), m.IsBrought(), state.LetterSettings()
	f.courier.Readdress(settings, m.Death(), payload, func(readdressed Message) {
		l.Message = readdressed
		if isRestored { // Its target may remember its ID, and yet have lost it.
			l.Terms.Options &^= queue.NeverDied
		}
		if isBrought {
			l.markBrought(settings)
		}
		l.Position, l.Book = position, state.Store().BookOf(l.Address)
		l.omittedBytes, l.BodyBytes, l.FreedBytes = omittedBytes, l.BodyBytes+omittedBytes, l.FreedBytes+omittedBytes
		b.letters, b.spareBytes, b.isWaiting = append(b.letters, l), b.spareBytes-l.memoryBytes, false
		f.source.StepSoon()
	})
}

// pace follows a batch, of whose letters some were routed.
func (l *loader) pace(routed, read int, now time.Duration) {
	if routed < read {
		l.lettersMax = max(routed, 1)
	} else {
		l.lettersMax = min(max(l.lettersMax, 2*routed), l.lettersAtHand)
	}
	if routed > 0 {
		l.failures = 0
		return
	}
	l.resumeAt = now + pauses.Pause(l.failures)
	l.failures++
}
