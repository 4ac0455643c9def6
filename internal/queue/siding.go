package queue

import (
	"bytes"
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// A siding is a line for the dead letters that one target is not taking, so that DeadLine can go on without that target.
// A Shunt copies letters from DeadLine into it. It pages like any line, and has an Outbox of its own. Once it is
// empty, it may be used for another target. Package deadletter decides all that.

const (
	// SidingsMax is how many targets can be passed at once.
	SidingsMax = 64
	// SharersMax is how many names a siding keeps in Sharers.
	SharersMax = 256
)

type siding struct {
	letterLine
	Siding
	namesBytes int
}

// Siding says whose letters a siding has.
type Siding struct {
	Target string
	// Sharers names, in order, the other queues that some of its letters were routed to.
	// With SharersMax names it may lack some. It is replaced, never changed.
	Sharers []string
}

// Shunt adds letters of DeadLine to a siding, which is empty or has the same Target.
type Shunt struct {
	Line LineID
	Siding
	Letters []Shunted
	// Plan, unless it is empty, becomes that of the siding.
	Plan []byte
}

// Shunted is a position in DeadLine, and the Mark that the letter gets.
type Shunted struct {
	Position uint64
	Mark     uint16
}

// Mark is what package deadletter noted about a letter when it was shunted.
func (m *Message) Mark() uint16 { return m.Attempts }

// SidingLine returns the line of one of the SidingsMax sidings.
func SidingLine(i int) LineID { return firstSiding + LineID(i) }

// Siding describes a line, and reports whether that is a siding with letters in it.
func (q *Queue) Siding(id LineID) (_ Siding, inUse bool) {
	if s := q.siding(id); s != nil && s.len() > 0 {
		return s.Siding, true
	}
	return Siding{}, false
}

func (q *Queue) siding(id LineID) *siding {
	if i := int(id) - int(firstSiding); 0 <= i && i < len(q.sidings) {
		return q.sidings[i]
	}
	return nil
}

func (q *Queue) cannotShunt(sh Shunt) bool {
	isNotAtHand := func(l Shunted) bool {
		return l.Position < q.dead.buried || l.Position >= q.dead.end() || q.dead.at(int(l.Position-q.dead.buried)) == nil
	}
	s, inUse := q.Siding(sh.Line)
	return sh.Line < firstSiding || inUse && (s.Target != sh.Target || len(sh.Plan) > 0) || slices.ContainsFunc(sh.Letters, isNotAtHand)
}

// shunt precedes the burial of the letters below some position. A letter has no use for Attempts and expiresMillis,
// so the copy keeps its mark in the one, and its origin in the other. An origin is at most the letter's position in DeadLine,
// and at most the origin of any letter that is shunted later.
func (q *Queue) shunt(sh *Shunt, buryBelow uint64) {
	for q.siding(sh.Line) == nil {
		q.sidings = append(q.sidings, new(siding))
	}
	s := q.siding(sh.Line)
	if s.len() == 0 {
		s.Sharers = nil
	}
	sharers := slices.Concat(s.Sharers, sh.Sharers)
	slices.Sort(sharers)
	sharers = slices.Compact(sharers)
	s.describe(Siding{sh.Target, slices.Clone(sharers[:min(len(sharers), SharersMax)])})
	for _, l := range sh.Letters {
		m := *q.dead.at(int(l.Position - q.dead.buried))
		m.Attempts, m.expiresMillis = l.Mark, int64(min(l.Position, buryBelow))
		s.push(m)
		q.bytes += int64(m.Length)
	}
	if len(sh.Plan) > 0 {
		s.replan(sh.Plan)
	}
}

func (s *siding) describe(d Siding) { s.Siding, s.namesBytes = d, d.size() }

// oldestOrigin is that of the first letter, or zero while that waits for a Load.
func (s *siding) oldestOrigin() uint64 {
	if m := s.first(); m != nil {
		return uint64(m.expiresMillis)
	}
	return 0
}

func (q *Queue) freezeSidings() (sidings []*siding) {
	for _, s := range q.sidings {
		sidings = append(sidings, &siding{letterLine: letterLine{s.freeze(), s.buried, s.outbox}, Siding: s.Siding})
	}
	return sidings
}

func (w *messageWriter) siding(s *siding) {
	w.b = wire.Bytes(wire.Uint(wire.Uint(s.Siding.append(w.b), s.buried), s.outbox.Version), s.outbox.Plan)
	w.line(&s.line)
}

func (r *messageReader) siding() {
	s := new(siding)
	s.describe(readSiding(r.Reader))
	s.buried, s.outbox = r.Uint(), Outbox{r.Uint(), bytes.Clone(r.Bytes())}
	r.line(&s.line)
	r.q.sidings = append(r.q.sidings, s)
	r.require(len(r.q.sidings) <= SidingsMax)
}

// size is about what the names take, in memory or encoded.
func (s Siding) size() int {
	size := len(s.Target)
	for _, name := range s.Sharers {
		size += 16 + len(name)
	}
	return size
}

func (s Siding) append(b []byte) []byte {
	b = wire.Count(wire.Bytes(b, s.Target), len(s.Sharers))
	for _, name := range s.Sharers {
		b = wire.Bytes(b, name)
	}
	return b
}

func readSiding(r *wire.Reader) Siding {
	s := Siding{Target: r.Text()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		s.Sharers = append(s.Sharers, r.Text())
	}
	return s
}

func (sh *Shunt) size() int { return 16 + sh.Siding.size() + 3*len(sh.Letters) + len(sh.Plan) }

func appendShunts(b []byte, shunts []Shunt) []byte {
	b = wire.Count(b, len(shunts))
	for _, sh := range shunts {
		b = wire.Count(wire.Bytes(sh.append(wire.Uint(b, sh.Line)), sh.Plan), len(sh.Letters))
		var last uint64
		for _, l := range sh.Letters {
			b, last = wire.Uint(wire.Uint(b, l.Position-last), l.Mark), l.Position
		}
	}
	return b
}

func readShunts(r *wire.Reader) (shunts []Shunt) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		sh := Shunt{Line: readLine(r), Siding: readSiding(r), Plan: r.Bytes()}
		var last uint64
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			last += r.Uint()
			sh.Letters = append(sh.Letters, Shunted{last, uint16(r.Uint())})
		}
		shunts = append(shunts, sh)
	}
	return shunts
}
