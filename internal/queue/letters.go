package queue

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// This file holds the replicated state that makes a dead letter arrive once:
// the Outbox of the queue that it leaves, and the inbox of each queue that it
// reaches. Package deadletter explains the protocol.

// Outbox is how far a line has got with passing on its dead messages.
type Outbox struct {
	// Version counts the changes. A Bury applies only to the version that its
	// leader saw, so of two that were proposed in parallel only one does.
	Version uint64
	// Plan belongs to package deadletter. It is replaced, never changed.
	Plan []byte
}

// letterLine is DeadLine or a siding. Each passes on its letters by itself.
type letterLine struct {
	line
	buried uint64 // the position of its first letter
	outbox Outbox
}

func (l *letterLine) end() uint64 { return l.buried + uint64(l.len()) }

// letterLine returns an empty one, which is not kept, for a line that the queue does not have.
func (q *Queue) letterLine(id LineID) *letterLine {
	if id == DeadLine {
		return &q.dead
	}
	if s := q.siding(id); s != nil {
		return &s.letterLine
	}
	return new(letterLine)
}

// LetterLines yields the lines in which letters wait.
func (q *Queue) LetterLines(yield func(LineID) bool) {
	if q.dead.len() > 0 && !yield(DeadLine) {
		return
	}
	for i, s := range q.sidings {
		if s.len() > 0 && !yield(firstSiding+LineID(i)) {
			return
		}
	}
}

// Letters yields the messages of a line that wait to be dead-lettered, each with its position. It stops at those that wait for a Load.
func (q *Queue) Letters(id LineID) iter.Seq2[uint64, *Message] {
	return func(yield func(uint64, *Message) bool) {
		l := q.letterLine(id)
		for i, m := range l.atHand(0) {
			if !yield(l.buried+uint64(i), m) {
				return
			}
		}
	}
}

// Outbox returns that of DeadLine, or of a siding.
func (q *Queue) Outbox(id LineID) Outbox { return q.letterLine(id).outbox }

func (q *Queue) letterCount() int {
	count := q.dead.len()
	for _, s := range q.sidings {
		count += s.len()
	}
	return count
}

// lettersLeftBelow is a position in DeadLine below which every letter has left the queue.
func (q *Queue) lettersLeftBelow() uint64 {
	below := q.dead.buried
	for _, s := range q.sidings {
		if s.len() > 0 {
			below = min(below, s.oldestOrigin())
		}
	}
	return below
}

// describeLetters gives the result of a Claim.
func (q *Queue) describeLetters() Result {
	r := Result{Code: Claimed, Buried: q.lettersLeftBelow()}
	if q.letterCount() > 0 {
		r.Messages = max(q.dead.end()-r.Buried, 1)
	}
	return r
}

// bury applies a Bury. One whose shunts cannot be made changes only the version, so that its leader plans again.
func (q *Queue) bury(op *Op) {
	l := q.letterLine(op.Line)
	switch {
	case op.Revision != l.outbox.Version:
	case slices.ContainsFunc(op.Shunts, q.cannotShunt):
		l.replan(l.outbox.Plan)
	default:
		for i := range op.Shunts {
			q.shunt(&op.Shunts[i], op.First)
		}
		for ; l.buried < op.First && l.first() != nil; l.buried++ {
			q.bytes -= int64(l.pop().Length)
		}
		l.replan(op.Commands)
	}
}

func (l *letterLine) replan(plan []byte) { l.outbox = Outbox{l.outbox.Version + 1, bytes.Clone(plan)} }

// keepLetterSettings precedes a change of settings. Letters that wait keep their route if the new settings have none.
func (q *Queue) keepLetterSettings(next *Settings) {
	if next.DeadLetter || q.letterCount() == 0 {
		q.formerSettings = nil
	} else {
		q.formerSettings = new(q.LetterSettings())
	}
}

// LetterSettings returns the settings that say where the dead messages go.
func (q *Queue) LetterSettings() Settings {
	if q.formerSettings != nil {
		return *q.formerSettings
	}
	return q.settings
}

// reviewDesertion reports whether an auto-delete queue ends now. Its messages may go with it, but not the
// letters that died before its last consumer left. If it is used or declared while those leave, it stays.
func (q *Queue) reviewDesertion(inUse bool) bool {
	deserted := q.deserted && q.settings.AutoDelete
	switch q.deserted = false; {
	case inUse:
		q.endsAtLetter = 0
		return false
	case deserted:
		q.endsAtLetter = q.dead.end()
	case !q.Ending():
		return false
	}
	return q.lettersLeftBelow() >= q.endsAtLetter || q.letterCount() == 0
}

// Ending reports whether an auto-delete queue has lost its last consumer, or an exclusive one its owner, and waits only for its dead letters to leave.
func (q *Queue) Ending() bool { return q.endsAtLetter != 0 }

// Round names one batch of a queue's dead letters. Count alone orders rounds,
// until a recovery from a minority sets it back. Term still grows then.
// Each line of letters has rounds of its own, and to a target is a source of its own.
type Round struct {
	Term, Count uint64
	Line        LineID
}

func (r Round) compare(o Round) int {
	return cmp.Or(cmp.Compare(r.Term, o.Term), cmp.Compare(r.Count, o.Count))
}

// Stamp identifies a dead letter to the queue that it is forwarded to.
type Stamp struct {
	Source ident.Group
	Round  Round
	// Number counts, from 1, the letters that the round has for this queue. Zero is no letter, and only asks for a verdict.
	Number uint64
	// Ticket is zero, or what an Outdated result gave before the round was planned.
	Ticket uint64
	// Redelivered says that a consumer may have seen the letter already.
	Redelivered bool
}

func (s *Stamp) append(b []byte) []byte {
	for _, v := range [...]uint64{uint64(s.Source), s.Round.Term, s.Round.Count, uint64(s.Round.Line), s.Number, s.Ticket} {
		b = wire.Uint(b, v)
	}
	return wire.Bool(b, s.Redelivered)
}

func readStamp(r *wire.Reader) *Stamp {
	return &Stamp{ident.Group(r.Uint()), Round{r.Uint(), r.Uint(), LineID(r.Uint())}, r.Uint(), r.Uint(), r.Bool()}
}

// receiptsMax is how many sources an inbox remembers. Past that it forgets the
// half whose latest rounds are oldest.
const receiptsMax = 1 << 14

// inbox remembers the latest round of each queue that sends dead letters here.
//
// It can forget a source at any time, without knowing whether a leader of that
// source may still repeat a round. A ticket is a value that rounds had before the
// round was planned, so it is less than the serial of that round's receipt.
// Invariant: every round that was forgotten has a ticket below horizon.
type inbox struct {
	receipts []receipt // by source and line
	rounds   uint64    // how many have begun
	horizon  uint64    // the greatest serial that was forgotten
}

// A receipt says that a queue took the first few letters of a round.
type receipt struct {
	source ident.Group
	round  Round
	serial uint64 // inbox.rounds, once this one had begun
	taken  uint64
	// refused says that the next letter found the queue full. That is final for
	// the round, so that the source may send the letter elsewhere.
	refused bool
	// flagged says that a letter of this source and term has had the queue flag all that it held.
	flagged bool
}

// forward publishes a dead letter if it is the next of its round. Asked again,
// it gives the same verdict, or Outdated.
func (q *Queue) forward(c *Command, index uint64, offset int) Result {
	r := q.inbox.open(c.Stamp)
	switch number := c.Stamp.Number; {
	case r == nil:
		return Result{Code: Outdated, Messages: q.inbox.rounds}
	case number <= r.taken:
		return Result{}
	case r.refused:
		return Result{Code: Full}
	case number > r.taken+1:
		return Result{Code: Early}
	}
	c.Stamp.Redelivered = c.Stamp.Redelivered || r.serial <= q.losses.doubtedRounds
	// The letter's first copy may be here, and must not be written unflagged after this one.
	// Any such copy came before the source's term began, so once in a term is enough.
	if c.Stamp.Redelivered && !r.flagged {
		r.flagged = true
		q.flagAll()
	}
	code := q.publish(c, index, offset)
	if code == OK {
		r.taken++
	} else {
		r.refused = true
	}
	return Result{Code: code}
}

// open returns the receipt of a letter's round, or nil if that round has been
// replaced, or may have been forgotten.
func (in *inbox) open(s *Stamp) *receipt {
	i, known := in.find(s)
	switch {
	case known && s.Round == in.receipts[i].round:
		return &in.receipts[i]
	case known && s.Round.compare(in.receipts[i].round) < 0, !known && s.Ticket < in.horizon:
		return nil
	case !known:
		in.makeRoom()
		i, _ = in.find(s)
		in.receipts = slices.Insert(in.receipts, i, receipt{})
	}
	in.rounds++
	flagged := in.receipts[i].flagged && in.receipts[i].round.Term == s.Round.Term
	in.receipts[i] = receipt{source: s.Source, round: s.Round, serial: in.rounds, flagged: flagged}
	return &in.receipts[i]
}

func (in *inbox) find(s *Stamp) (int, bool) {
	return slices.BinarySearchFunc(in.receipts, s, func(r receipt, s *Stamp) int {
		return cmp.Or(cmp.Compare(r.source, s.Source), cmp.Compare(r.round.Line, s.Round.Line))
	})
}

func (in *inbox) makeRoom() {
	if len(in.receipts) < receiptsMax {
		return
	}
	serials := make([]uint64, len(in.receipts))
	for i := range in.receipts {
		serials[i] = in.receipts[i].serial
	}
	slices.Sort(serials)
	in.horizon = serials[len(serials)/2]
	in.receipts = slices.DeleteFunc(in.receipts, func(r receipt) bool { return r.serial <= in.horizon })
}

func (q *Queue) appendLetterState(b []byte) []byte {
	if b = wire.Bool(wire.Uint(b, q.endsAtLetter), q.formerSettings != nil); q.formerSettings != nil {
		b = appendSettings(b, *q.formerSettings)
	}
	b = wire.Bytes(wire.Uint(b, q.dead.outbox.Version), q.dead.outbox.Plan)
	b = wire.Count(wire.Uint(wire.Uint(b, q.inbox.rounds), q.inbox.horizon), len(q.inbox.receipts))
	for _, r := range q.inbox.receipts {
		for _, v := range [...]uint64{uint64(r.source), r.round.Term, r.round.Count, uint64(r.round.Line), r.serial, r.taken} {
			b = wire.Uint(b, v)
		}
		b = wire.Bool(wire.Bool(b, r.refused), r.flagged)
	}
	return b
}

func (q *Queue) readLetterState(r *wire.Reader) {
	if q.endsAtLetter = r.Uint(); r.Bool() {
		q.formerSettings = new(readSettings(r))
	}
	q.dead.outbox = Outbox{r.Uint(), bytes.Clone(r.Bytes())}
	in := &q.inbox
	in.rounds, in.horizon = r.Uint(), r.Uint()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		in.receipts = append(in.receipts, receipt{ident.Group(r.Uint()), Round{r.Uint(), r.Uint(), LineID(r.Uint())}, r.Uint(), r.Uint(), r.Bool(), r.Bool()})
	}
}
