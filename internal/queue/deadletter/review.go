package deadletter

import "time"

// lapLetters is how many kept letters, beyond the oldest, are routed again after each pause.
const lapLetters = 4096

// review decides which of the letters that wait are routed again. It also keeps a queue that is bound in another's
// place, its heir, from getting new letters before the older ones that it takes over.
//
// To route every letter again at each change of bindings would cost too much. So the first letters of each cursor, and the oldest
// of those that are kept, stand for the rest. Once one has a new route, all that wait behind it are routed again.
type review struct {
	// epoch counts the changes of bindings. A cursor that was given a letter in some epoch sends nothing until check has been
	// routed in that epoch or a later one. needed is the last such epoch, checking that of check, and checked the last that is done.
	epoch, needed, checking, checked uint64
	// due are routed when they have their turn. Meanwhile heirs send only the letters below barrier.
	check, due positions
	barrier    uint64
	// The next look for new routes is at lookAt, and takes in the kept letters from lapFrom on. looks counts those in vain.
	lookAt  time.Duration
	lapFrom uint64
	looks   int
}

func (r *review) lets(c *cursor, position uint64) bool {
	return c.epoch <= r.checked && (!c.isHeir || position < r.barrier)
}

func (f *Forwarder) stepReview() {
	r, oldest := &f.review, f.source.Outflow().Line().HeadFrom
	r.check.RemoveRange(0, oldest)
	r.due.RemoveRange(0, oldest)
	for r.check.IsEmpty() && r.checked < r.needed {
		r.checked = r.checking
		if r.checked < r.needed {
			r.checking = r.needed
			f.addOldest(&r.check, true)
		}
	}
	f.setBarrier()
	isWaiting := !f.plan.kept.IsEmpty() || f.hasParcels
	if isWaiting && f.now >= r.lookAt && r.due.IsEmpty() {
		f.addOldest(&r.due, false)
		lapFrom := r.lapFrom
		r.lapFrom = 0
		for position := range f.plan.kept.from(lapFrom, lapLetters) {
			r.due.Add(position)
			r.lapFrom = position + 1
		}
		r.lookAt = f.now + pauses.Pause(r.looks)
		r.looks++
	}
	if isWaiting && f.now < r.lookAt {
		f.source.StepBy(r.lookAt)
	}
}

// addOldest adds the letters that stand for the rest. A cursor that is not stalled has its own routed whenever it reads them.
func (f *Forwarder) addOldest(to *positions, ofAllCursors bool) {
	for position := range f.plan.kept.from(0, f.loader.lettersAtHand) {
		to.Add(position)
	}
	for _, c := range f.plan.cursors {
		if ofAllCursors || c.stalled {
			to.AddMany([]uint64{c.first(), c.owed.first()})
		}
	}
	to.Remove(none)
}

// noteRouted follows a batch. Some sets have lost letters, from the given positions on.
func (f *Forwarder) noteRouted(routed []uint64, shrunk map[*set]uint64) {
	r := &f.review
	for from, position := range shrunk {
		r.due.addRest(from, position)
		r.looks = 0
	}
	for _, position := range routed {
		r.check.Remove(position)
		r.due.Remove(position)
	}
	f.setBarrier()
}

// setBarrier has heirs wait for the parcel of a target that was unbound, but not for long if that may be down.
func (f *Forwarder) setBarrier() {
	r := &f.review
	r.barrier = r.due.first()
	for _, c := range f.plan.cursors {
		if c.unboundAt != 0 && (f.now < c.unboundAt+refusalLasts || c.isFinal() || c.isRedeclared) {
			r.barrier = min(r.barrier, c.parcel[0])
		}
	}
	for _, c := range f.plan.cursors {
		c.isHeir = c.isHeir && r.barrier != none
	}
}
