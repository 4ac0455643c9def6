package deadletter

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A target that is down or full gets a siding: a line in the source queue, to which its letters are copied, or shunted.
// The dead line then counts them as taken, in the same entry, and goes on. The siding has a Forwarder of its own.
//
// The target's order holds because the dead line sends it nothing while it has a siding, and shunts its letters in order.
// Its letters arrive once because a parcel without a verdict goes to the siding whole, with its round and its numbers.
//
// While a target has a siding, its next letters wait in the dead line until they are in the way. So a siding
// runs empty once its target keeps up, and the dead line takes over again.
//
// A siding routes its letters again. If the route still leads to its target, a letter goes there alone. If not,
// it goes to the queues that are bound in that one's place. Of a letter's copies only one, the heir, may do that.

const (
	// shuntAfter is how long a target may hold up the others. It is enough for an election.
	shuntAfter = 3 * time.Second
	// heldMax is how many letters may wait in the dead line for targets that have sidings. Every round routes them again.
	heldMax = 128
)

// mark is what a letter takes with it to a siding.
type mark struct {
	// targets counts the queues that it was routed to.
	targets       int
	heir, inDoubt bool
}

const (
	markHeir = 1 << iota
	markInDoubt
	markTargetsShift = iota
	markTargetsMax   = 1<<(16-markTargetsShift) - 1
)

func (m mark) encode() uint16 {
	bits := uint16(min(m.targets, markTargetsMax)) << markTargetsShift
	if m.heir {
		bits |= markHeir
	}
	if m.inDoubt {
		bits |= markInDoubt
	}
	return bits
}

func (f *Forwarder) isSiding() bool { return f.line != queue.DeadLine }

func (f *Forwarder) markOf(m *queue.Message) mark {
	if !f.isSiding() {
		return mark{}
	}
	return mark{int(m.Mark() >> markTargetsShift), m.Mark()&markHeir != 0, m.Mark()&markInDoubt != 0}
}

// stillOwed returns the targets on a letter's route that it has yet to reach from this line.
func (f *Forwarder) stillOwed(l letter, route []Target) []Target {
	isDone := func(t Target) bool { return slices.Contains(l.takenBy, t.Name) }
	if siding, ok := f.source.State().Siding(f.line); ok {
		if i := slices.IndexFunc(route, func(t Target) bool { return t.Name == siding.Target || t.LastResort }); i >= 0 {
			route = route[i : i+1]
		} else {
			mark := f.messages[l.position].mark
			route = slices.DeleteFunc(slices.Clone(route), func(t Target) bool { return !mark.mayGoInsteadTo(t, siding) })
		}
	}
	if len(l.takenBy) == 0 {
		return route
	}
	return slices.DeleteFunc(slices.Clone(route), isDone)
}

// mayGoInsteadTo reports whether it is certain that a queue gets the letter from nowhere else.
func (m mark) mayGoInsteadTo(t Target, s queue.Siding) bool {
	_, shares := slices.BinarySearch(s.Sharers, t.Name)
	return m.heir && (m.targets <= 1 || !shares && len(s.Sharers) < queue.SharersMax)
}

// mayShunt is false for a queue whose letters all have the same one target, since they hold up no other.
func (f *Forwarder) mayShunt() bool {
	s := f.source.State().LetterSettings()
	hasOneTarget := s.DeadLetterExchange == "" && s.ReplacesKey
	return !f.isSiding() && !hasOneTarget && f.source.MayShunt()
}

// A yard collects the shunts that are committed with one plan. The zero value has no sidings, and shunts nothing.
type yard struct {
	// lines has the siding of each target that has one.
	lines map[string]queue.LineID
	free  []queue.LineID
	// wanted reports whether a target's letters should be shunted. It is nil if none should.
	wanted func(Target) bool
	// passed has the targets of which a letter was not shunted. No later one may be.
	passed map[string]bool
	// copied is told of each letter that will take room once more.
	copied func(position uint64)
	shunts []queue.Shunt
}

func (f *Forwarder) newYard() *yard {
	y := &yard{lines: map[string]queue.LineID{}, passed: map[string]bool{}}
	y.copied = func(position uint64) { f.courier.NoteCopy(f.messages[position]) }
	for i := range queue.SidingsMax {
		if s, inUse := f.source.State().Siding(queue.SidingLine(i)); inUse {
			y.lines[s.Target] = queue.SidingLine(i)
		} else {
			y.free = append(y.free, queue.SidingLine(i))
		}
	}
	return y
}

// yardFor decides whose letters are shunted in the round that a draft leads to.
func (f *Forwarder) yardFor(d *draft, now time.Duration) *yard {
	line := f.source.State().Line(f.line)
	sidingsAreEmpty := uint64(f.source.State().Stats().Dead) == line.End-line.HeadFrom
	if f.isSiding() || sidingsAreEmpty && len(f.fullSince) == 0 {
		return new(yard)
	}
	y, held := f.newYard(), 0
	for _, route := range d.routes {
		if slices.ContainsFunc(route, y.holdsBack) {
			held++
		}
	}
	inTheWay := d.leavesSomeOut || len(d.routes) < len(d.letters)
	if f.mayShunt() && (inTheWay || held >= heldMax) {
		y.wanted = func(t Target) bool {
			since, isFull := f.fullSince[t.Group]
			return y.holdsBack(t) || inTheWay && isFull && now-since >= shuntAfter
		}
	}
	return y
}

// holdsBack reports whether a target has a siding, so that the dead line must send it nothing.
func (y *yard) holdsBack(t Target) bool {
	_, has := y.lines[t.Name]
	return has
}

// shunt finishes a letter by giving it to the sidings of all the targets that lack it. It reports false, and gives it to none, if it cannot.
func (y *yard) shunt(l letter, targets []Target) bool {
	if y.wanted == nil || len(targets) == 0 {
		return false
	}
	possible, newSidings := true, 0
	for _, t := range targets {
		if possible = possible && y.wanted(t) && !y.passed[t.Name]; !y.holdsBack(t) {
			newSidings++
		}
	}
	if !possible || newSidings > len(y.free) {
		for _, t := range targets {
			y.passed[t.Name] = true
		}
		return false
	}
	l.takenBy = slices.Clone(l.takenBy)
	for _, t := range targets {
		l.takenBy = append(l.takenBy, t.Name)
	}
	for i, t := range targets {
		if y.add(t.Name, l, mark{len(l.takenBy), i == 0, l.inDoubt}); i > 0 {
			y.copied(l.position)
		}
	}
	return true
}

// add puts a letter in a target's siding, and returns that shunt. For an heir, takenBy must name every queue that gets the letter.
func (y *yard) add(target string, l letter, m mark) *queue.Shunt {
	if _, has := y.lines[target]; !has {
		y.lines[target], y.free = y.free[0], y.free[1:]
	}
	i := slices.IndexFunc(y.shunts, func(s queue.Shunt) bool { return s.Line == y.lines[target] })
	if i < 0 {
		i, y.shunts = len(y.shunts), append(y.shunts, queue.Shunt{Line: y.lines[target], Siding: queue.Siding{Target: target}})
	}
	s := &y.shunts[i]
	s.Letters = append(s.Letters, queue.Shunted{Position: l.position, Mark: m.encode()})
	for n := 0; m.heir && n < len(l.takenBy) && len(s.Sharers) < queue.SharersMax; n++ {
		if at, known := slices.BinarySearch(s.Sharers, l.takenBy[n]); !known && l.takenBy[n] != target {
			s.Sharers = slices.Insert(s.Sharers, at, l.takenBy[n])
		}
	}
	return s
}

// mayLeaveBehind reports whether other letters wait for the round to end, and there are sidings for its parcels that have no verdict.
func (f *Forwarder) mayLeaveBehind() bool {
	state := f.source.State()
	unanswered, othersWait := 0, state.Line(f.line).End > f.plan.next
	for _, s := range f.shipments {
		if !s.final {
			unanswered++
		}
		othersWait = othersWait || s.final && s.taken < len(s.letters)
	}
	othersWait = othersWait || slices.ContainsFunc(f.plan.letters, func(l letter) bool { return l.stays })
	return othersWait && f.mayShunt() && unanswered <= len(f.newYard().free)
}

// leaveBehind gives each parcel that has no verdict to a new siding, and counts it as taken.
func (f *Forwarder) leaveBehind() []queue.Shunt {
	var left []*shipment
	for _, s := range f.shipments {
		if !s.final {
			left = append(left, s)
			s.outcome, s.refusal = outcome{taken: len(s.letters)}, Answer{}
		}
	}
	if len(left) == 0 {
		return nil
	}
	y, letters := f.newYard(), f.plan.lettersAfter(f.outcomes())
	hasHeir := make([]bool, len(letters))
	for _, s := range left {
		var shunt *queue.Shunt
		for _, index := range s.letters {
			l := letters[index]
			m := mark{f.targets[index] + len(f.plan.letters[index].takenBy), !l.stays && !hasHeir[index], f.plan.letters[index].inDoubt}
			shunt, hasHeir[index] = y.add(s.Name, l, m), true
		}
		shunt.Plan = f.planOfSiding(s.parcel, f.source.State().Line(shunt.Line).End).encode()
	}
	return y.shunts
}

// planOfSiding returns the plan with which a siding repeats a parcel, whose letters it has from some position on.
func (f *Forwarder) planOfSiding(c parcel, from uint64) *plan {
	p := &plan{round: f.plan.round, next: from + uint64(len(c.letters)), parcels: []parcel{{Target: c.Target, ticket: c.ticket}}}
	for n, index := range c.letters {
		p.letters = append(p.letters, letter{position: from + uint64(n), inDoubt: f.plan.letters[index].inDoubt})
		p.parcels[0].letters = append(p.parcels[0].letters, uint64(n))
	}
	return p
}
