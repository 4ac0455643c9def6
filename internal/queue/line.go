package queue

import (
	"slices"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// A line of any length takes little memory, since its middle is only a range of
// addresses in the replica's cold files:
//
//	head                 middle                      tail
//	details in memory    pages, details and all,     details in memory,
//	bodies cold          in cold files               bodies where they were
//	          ◀── Load ──                 ◀── Spill ──
//
// Applying an entry may not wait for the disk, and must do the same on every copy.
// So only the leader reads a page, and it proposes what it read as a Load. While the
// head is empty and the middle is not, the line has no first message to give.
//
// A Spill needs no disk either. Every copy works out the same pages at the same
// addresses, and hands them to its own files to be written some time later.

// LineID names one of a queue's lines.
type LineID uint16

// The lines. Each has its own addresses, so that its middle is always one range.
const (
	FreshLine LineID = iota // ready messages that were never delivered
	DeadLine
	firstFurtherLine                              // see priority.go
	firstPauseLine   = firstFurtherLine + 256     // see retry.go
	firstKeyLine     = firstPauseLine + 239       // see keys.go
	ResultLine       = firstKeyLine + keyLinesMax // see commit.go
	firstReturnLine  = ResultLine + 1             // see stow.go
	linesMax         = firstReturnLine + returnLinesMax

	lineAddresses        = cold.BlockBytes << 42
	furtherLineAddresses = cold.BlockBytes << 40
	workLineAddresses    = cold.BlockBytes << 39
	// The return lines share the upper half of ResultLine's addresses.
	returnLineAddresses = workLineAddresses / 2 / returnLinesMax
)

func (id LineID) isPauseLine() bool  { return firstPauseLine <= id && id < firstKeyLine }
func (id LineID) isKeyLine() bool    { return firstKeyLine <= id && id < ResultLine }
func (id LineID) isReturnLine() bool { return id >= firstReturnLine }

// start is the line's first address.
func (id LineID) start() uint64 {
	if id < firstFurtherLine {
		return uint64(id) * lineAddresses
	}
	if id.isReturnLine() {
		return ResultLine.start() + workLineAddresses/2 + uint64(id-firstReturnLine)*returnLineAddresses
	}
	further := min(id, firstPauseLine)
	return uint64(firstFurtherLine)*lineAddresses + uint64(further-firstFurtherLine)*furtherLineAddresses + uint64(id-further)*workLineAddresses
}

// WorkAddresses are those of the lines in which messages wait for a retry or for their key.
func WorkAddresses() cold.Extent {
	return cold.Extent{From: firstPauseLine.start(), To: ResultLine.start()}
}

// ReturnAddresses are those of the lines of returned messages.
func ReturnAddresses() cold.Extent {
	return cold.Extent{From: firstReturnLine.start(), To: linesMax.start()}
}

// A page takes no more messages once it has reached one of these.
const (
	pageMessages = 1024
	pageBytes    = 1 << 20
)

type line struct {
	head      fifo
	middle    middle
	tail      fifo
	tailBytes int64
}

// middle is whole pages, one after the other.
type middle struct {
	// Extent is empty if there are none. Then To still says where the next will start.
	cold.Extent
	totals
	// flaggedBelow is the address below which every message counts as redelivered.
	flaggedBelow uint64
	// ages is empty in a line that is sorted by age.
	ages PageAges
}

// passTo forgets the pages below an address.
func (m *middle) passTo(address uint64) {
	passed, _ := m.ages.find(address)
	m.From, m.ages = address, m.ages[passed:]
	if len(m.ages) == 0 {
		m.ages = nil
	}
}

// totals sum up some messages.
type totals struct {
	count            int
	bytes, bodyBytes int64
}

func (t *totals) add(m *Message, sign int) {
	t.count += sign
	t.bytes += int64(sign) * int64(m.Length)
	t.bodyBytes += int64(sign) * int64(m.bodyBytes)
}

func (t totals) plus(o totals) totals {
	return totals{t.count + o.count, t.bytes + o.bytes, t.bodyBytes + o.bodyBytes}
}

func (t totals) minus(o totals) totals { return t.plus(totals{-o.count, -o.bytes, -o.bodyBytes}) }

// inMemory yields the messages of the head and the tail.
func (l *line) inMemory(yield func(Message) bool) {
	for _, f := range [...]*fifo{&l.head, &l.tail} {
		for m := range f.all {
			if !yield(m) {
				return
			}
		}
	}
}

func (l *line) len() int { return l.head.len + l.middle.count + l.tail.len }

func (l *line) sum() totals {
	t := l.middle.totals
	for m := range l.inMemory {
		t.add(&m, +1)
	}
	return t
}

// first returns nil if the line is empty, or waits for a Load.
func (l *line) first() *Message {
	switch {
	case l.head.len > 0:
		return l.head.first()
	case l.middle.count == 0 && l.tail.len > 0:
		return l.tail.first()
	}
	return nil
}

func (l *line) awaitsLoad() bool { return l.head.len == 0 && l.middle.count > 0 }

func (l *line) push(m Message) {
	l.tail.push(m)
	l.tailBytes += int64(m.Length)
}

// pop removes what first returned.
func (l *line) pop() Message {
	if l.head.len > 0 {
		return l.head.pop()
	}
	return l.popTail()
}

func (l *line) popTail() Message {
	m := l.tail.pop()
	l.tailBytes -= int64(m.Length)
	return m
}

// remove takes any message out of the head or the tail.
func (l *line) remove(f *fifo, at slot) Message {
	m := f.remove(at)
	if f == &l.tail {
		l.tailBytes -= int64(m.Length)
	}
	return m
}

// clear empties the line, and returns what it had. It reads no page.
func (l *line) clear() totals {
	dropped := l.middle.totals
	l.middle.totals = totals{}
	l.middle.passTo(l.middle.To)
	for l.len() > 0 {
		m := l.pop()
		dropped.add(&m, +1)
	}
	return dropped
}

func (l *line) flagAll() {
	l.middle.flaggedBelow = l.middle.To
	for _, f := range []*fifo{&l.head, &l.tail} {
		var flagged fifo
		for f.len > 0 {
			m := f.pop()
			m.Redelivered = true
			flagged.push(m)
		}
		*f = flagged
	}
}

// freeze returns a line that later changes leave alone.
func (l *line) freeze() line {
	frozen := line{l.head.freeze(), l.middle, l.tail.freeze(), l.tailBytes}
	frozen.middle.ages = slices.Clone(l.middle.ages)
	return frozen
}

// spillPage moves up to limit messages from the tail into a new page, and returns
// the page, how many it took, and their least ordinal.
func (l *line) spillPage(limit int) (s *cold.Spill, count int, eldest uint64) {
	s, eldest = &cold.Spill{Address: l.middle.To}, ordinalMax
	var w messageWriter
	var page totals
	for page.count < min(limit, pageMessages) && page.bytes < pageBytes {
		m := l.popTail()
		eldest = min(eldest, m.ordinal())
		w.details(&m)
		s.Add(m.Piece())
		page.add(&m, +1)
		l.middle.add(&m, +1)
	}
	s.Head = appendPageHead(s.Address, page, w.b)
	l.middle.To = s.Blocks().To
	return s, page.count, eldest
}

// load moves the middle's first page to the head. It ignores any other, which a
// purge has dropped or an earlier leader has loaded.
func (l *line) load(head []byte) {
	page, messages := l.readPage(head)
	if len(messages) == 0 || page.From != l.middle.From || page.To > l.middle.To {
		return
	}
	messages = l.middle.ages.Left(page.From, messages)
	if len(messages) > l.middle.count {
		return
	}
	for _, m := range messages {
		l.head.push(m)
		l.middle.add(&m, -1)
	}
	l.middle.passTo(page.To)
}

func (l *line) readPage(head []byte) (Page, []Message) {
	page, messages := ReadPage(head)
	for i := range messages {
		messages[i].Redelivered = messages[i].Redelivered || page.From < l.middle.flaggedBelow
	}
	return page, messages
}

// spill moves the messages of the tail below a position into pages. The first of them are
// loaded at once, so that a consumer who has nearly kept up need not wait.
func (l *line) spill(e *env, id LineID, stats LineStats, below uint64) {
	if l.middle.To == 0 {
		l.middle.Extent = cold.Extent{From: id.start(), To: id.start()}
	}
	atHand := 1
	if id.IsOutflow() {
		atHand = e.DeadAtHand()
	}
	for left := int(min(max(below, stats.TailFrom)-stats.TailFrom, uint64(l.tail.len))); left > 0; {
		page, count, eldest := l.spillPage(left)
		if e.isFourth && !id.isSortedByAge() {
			l.middle.ages = append(l.middle.ages, PageAge{From: page.Address, Eldest: eldest})
		}
		left, page.Hurried = left-count, e.settings.Order.Delays || id >= firstPauseLine
		if l.head.len < atHand {
			l.load(page.Head)
		}
		if e.Spilled != nil {
			e.Spilled(page)
		}
	}
	l.tail.shrink()
}

// LineStats is what a leader needs to know to propose a Spill or a Load. A position
// counts the messages that joined the line before.
type LineStats struct {
	// The positions at which each part starts, and the one after the last message.
	HeadFrom, MiddleFrom, TailFrom, End uint64
	Middle                              cold.Extent
	TailBytes                           int64
}

// stats takes the position after the line's last message.
func (l *line) stats(end uint64) LineStats {
	s := LineStats{Middle: l.middle.Extent, TailBytes: l.tailBytes, End: end}
	s.TailFrom = s.End - uint64(l.tail.len)
	s.MiddleFrom = s.TailFrom - uint64(l.middle.count)
	s.HeadFrom = s.MiddleFrom - uint64(l.head.len)
	return s
}
