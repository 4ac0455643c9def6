package queue

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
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

// asideLines yields the return lines, the pause lines and the key lines.
func (q *Queue) asideLines(yield func(*furtherLine) bool) {
	for _, l := range q.stowed.all() {
		if !yield(l) {
			return
		}
	}
	q.work.lines(yield)
}

// Lines yields every line that the queue has.
func (q *Queue) Lines(yield func(LineID) bool) {
	for l := range q.asideLines {
		if !yield(l.id) {
			return
		}
	}
	if !yield(FreshLine) || !yield(DeadLine) || q.results != nil && !yield(ResultLine) {
		return
	}
	for i := 0; i < len(q.others) && yield(q.others[i].id); i++ {
	}
}

// DeadAtHand is how many dead messages a Spill leaves at hand. One that Dead has
// yielded among the first so many is therefore never hidden again.
//
// It bounds a parcel of package deadletter, which takes two commits however few it carries.
// A queue of delays passes on all its traffic that way, so it keeps more.
func (q *Queue) DeadAtHand() int {
	if q.settings.Order.Delays {
		return 8192
	}
	return 1024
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
	if m.From, m.ages = address, m.ages[passed:]; len(m.ages) == 0 {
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

func (l *line) len() int { return l.head.len + l.middle.count + l.tail.len }

func (l *line) sum() totals {
	t := l.middle.totals
	for _, f := range [...]*fifo{&l.head, &l.tail} {
		for m := range f.all {
			t.add(&m, +1)
		}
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

// atHand yields, from some position on, the messages that are ahead of the middle.
func (l *line) atHand(from int) iter.Seq2[int, *Message] {
	return func(yield func(int, *Message) bool) {
		for i := from; i < l.head.len; i++ {
			if !yield(i, l.head.at(i)) {
				return
			}
		}
		for i := max(from, l.head.len); l.middle.count == 0 && i < l.len(); i++ {
			if !yield(i, l.tail.at(i-l.head.len)) {
				return
			}
		}
	}
}

// clear empties the line, and returns what it held. It reads no page.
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
	if messages = l.middle.ages.Left(page.From, messages); len(messages) > l.middle.count {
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

// line returns an empty one, which is not kept, for a line that the queue does not have.
func (q *Queue) line(id LineID) *line {
	switch id {
	case FreshLine:
		return &q.fresh
	case DeadLine, ResultLine:
		return &q.outflow(id).line
	}
	if l := q.further(id); l != nil {
		return &l.line
	}
	return new(line)
}

// spill moves a line's tail, up to a position, into pages. The first of them are
// loaded at once, so that a consumer who has nearly kept up need not wait.
func (q *Queue) spill(id LineID, below uint64) {
	if q.work.withholdsSpills(id) {
		return
	}
	l, stats := q.line(id), q.Line(id)
	if l.middle.To == 0 {
		l.middle.Extent = cold.Extent{From: id.start(), To: id.start()}
	}
	atHand := 1
	if id.IsOutflow() {
		atHand = q.DeadAtHand()
	}
	for left := int(min(max(below, stats.TailFrom)-stats.TailFrom, uint64(l.tail.len))); left > 0; {
		page, count, eldest := l.spillPage(left)
		if q.isFourth && !id.isSortedByAge() {
			l.middle.ages = append(l.middle.ages, PageAge{From: page.Address, Eldest: eldest})
		}
		left, page.Hurried = left-count, q.settings.Order.Delays || id >= firstPauseLine
		if l.head.len < atHand {
			l.load(page.Head)
		}
		if q.Spilled != nil {
			q.Spilled(page)
		}
	}
	l.tail.shrink()
	q.countOthers()
}

// LineStats is what a leader needs to know to propose a Spill or a Load. A position
// counts the messages that joined the line before.
type LineStats struct {
	// The positions at which each part starts, and the one after the last message.
	HeadFrom, MiddleFrom, TailFrom, End uint64
	Middle                              cold.Extent
	TailBytes                           int64
}

// Line describes one of the queue's lines.
func (q *Queue) Line(id LineID) LineStats {
	switch id {
	case FreshLine:
		return q.fresh.stats(q.published - q.diverted)
	case DeadLine, ResultLine:
		return q.Outflow(id).Line()
	}
	if l := q.further(id); l != nil && l.len() > 0 {
		return l.stats(l.pushed)
	}
	return q.line(id).stats(0)
}

// LinesToPage yields FreshLine, the outflows, and the further lines that have a middle, or a tail of at least
// so many messages or bytes. A leader asks at every step, and a queue may have hundreds that need nothing.
func (q *Queue) LinesToPage(tailMessages int, tailBytes int64) iter.Seq2[LineID, LineStats] {
	return func(yield func(LineID, LineStats) bool) {
		if !yield(FreshLine, q.Line(FreshLine)) || !yield(DeadLine, q.Line(DeadLine)) || q.results != nil && !yield(ResultLine, q.Line(ResultLine)) {
			return
		}
		offer := func(l *furtherLine) bool {
			worthALook := l.middle.From < l.middle.To || l.tail.len >= tailMessages || l.tailBytes >= tailBytes
			return !worthALook || yield(l.id, l.stats(l.pushed))
		}
		for _, l := range q.othersUnlessEmpty() {
			if !offer(l) {
				return
			}
		}
		if q.work.len()+q.stowed.len() > 0 {
			q.asideLines(offer)
		}
	}
}

// stats takes the position after the line's last message.
func (l *line) stats(end uint64) LineStats {
	s := LineStats{Middle: l.middle.Extent, TailBytes: l.tailBytes, End: end}
	s.TailFrom = s.End - uint64(l.tail.len)
	s.MiddleFrom = s.TailFrom - uint64(l.middle.count)
	s.HeadFrom = s.MiddleFrom - uint64(l.head.len)
	return s
}

// A page starts a block. Its head says all about its messages, whose payloads follow:
//
//	page  "page" address count payload-bytes size-of-details details... checksum:4  payload...
//
// The first two fields let pages be found in files for which no state is left. The checksum
// is for salvage alone: the head shares a block with the first payloads, and may outlive them.
const pageMagic = "page"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendPageHead(address uint64, page totals, details []byte) []byte {
	b := wire.Uint(append(make([]byte, 0, 32+len(details)), pageMagic...), address)
	return append(wire.Bytes(wire.Int(wire.Count(b, page.count), page.bytes), details), make([]byte, crc32.Size)...)
}

// SumHead fills in the checksum of a head that Spilled was given. It covers the group, since a
// write that landed in the wrong file may have left another queue's head at the same address.
func SumHead(g ident.Group, head []byte) {
	binary.LittleEndian.PutUint32(head[len(head)-crc32.Size:], headChecksum(g, head))
}

func headChecksum(g ident.Group, head []byte) uint32 {
	return crc32.Update(uint32(g), castagnoli, head[:len(head)-crc32.Size])
}

// IntactHead returns the head of a group's page at an address, if there is one and it passes its
// checksum. read gives all of some whole blocks, which may be damaged.
func IntactHead(g ident.Group, address uint64, read func(blocks cold.Extent) []byte) []byte {
	head := read(cold.Extent{From: address, To: address + cold.BlockBytes})
	p, ok := PeekPage(head)
	if !ok || p.From != address {
		return nil
	}
	if len(head) < p.HeadBytes {
		head = read(cold.Extent{From: address, To: address + uint64(p.HeadBytes)}.Blocks())
	}
	if head = head[:p.HeadBytes]; binary.LittleEndian.Uint32(head[len(head)-crc32.Size:]) != headChecksum(g, head) {
		return nil
	}
	return head
}

// Page is what the start of a page's head says.
type Page struct {
	cold.Extent // its blocks
	Messages    int
	HeadBytes   int

	detailsBytes int
}

// PeekPage reads the start of a page. A block of it is enough.
func PeekPage(data []byte) (p Page, ok bool) {
	r := wire.NewReader(data)
	magic, address, count, payloadBytes, detailsBytes := r.Take(len(pageMagic)), r.Uint(), r.Uint(), uint64(r.Int()), r.Uint()
	if r.Err() != nil || !bytes.Equal(magic, []byte(pageMagic)) || count == 0 || count > pageMessages ||
		detailsBytes > count*detailsBytesMax || max(address, payloadBytes) > cold.AddressMax/2 {
		return Page{}, false
	}
	p = Page{Messages: int(count), HeadBytes: len(data) - r.Len() + int(detailsBytes) + crc32.Size, detailsBytes: int(detailsBytes)}
	p.Extent = cold.Extent{From: address, To: address + uint64(p.HeadBytes) + payloadBytes}.Blocks()
	return p, p.From == address
}

// ReadPage decodes the whole head of a page. It returns no messages if it is malformed.
func ReadPage(head []byte) (Page, []Message) {
	p, ok := PeekPage(head)
	if !ok || len(head) < p.HeadBytes {
		return p, nil
	}
	end := p.HeadBytes - crc32.Size
	r := messageReader{Reader: wire.NewReader(head[end-p.detailsBytes : end])}
	messages := slices.Grow([]Message(nil), p.Messages)
	address := p.From + uint64(p.HeadBytes)
	for range p.Messages {
		m := r.details()
		m.source, address = address, address+uint64(m.Length)
		messages = append(messages, m)
	}
	if r.Err() != nil || address > p.To {
		return p, nil
	}
	return p, messages
}
