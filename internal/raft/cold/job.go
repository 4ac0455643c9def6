package cold

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/sched"
)

// A space changes its files in jobs, one at a time, so that freeing never overlaps a
// write. A job first frees what is dead, then writes all that waits, and syncs once.
// Spaces take turns, so one large fill does not hold up the others' spills.

const (
	// jobBytesMax bounds a job's memory. Fills reach it only when their pace allows, and then gain by syncing less often.
	jobBytesMax = 12 << 20
	// A slow fill gathers jobAnswersMin answers for each sync, but for no longer than answerWaitMax.
	jobAnswersMin = 8
	answerWaitMax = 250 * time.Millisecond
	// jobSpillBytesMax is lower, since the scheduler can space out only whole jobs.
	jobSpillBytesMax = 4 << 20
	// jobFilesMax bounds the files that one job frees. It takes no more once jobBytesMax in them are dead.
	jobFilesMax = 16
)

// work starts a job if there is anything to do.
func (s *Space) work() {
	st := s.store
	s.countDue()
	if len(s.pending)+len(s.received) > 0 && !s.hasWritten {
		s.hasWritten = true
		s.awaitRecord()
	}
	if s.busy || s.unrecorded > 0 {
		return
	}
	hasOwnWork := len(s.pending)+len(s.untidy) > 0 && !s.pause.Pending()
	if len(s.received) == 0 && !hasOwnWork {
		st.forgetIfUnused(s)
		return
	}
	if !hasOwnWork && s.awaitsMore() {
		return
	}
	// What was received has been through the scheduler already. And a replica with holes learns
	// only by trying a spill that it must fetch that too.
	mayWait := len(s.received) == 0 && (s.owner == nil || !s.owner.HasHoles())
	if mayWait && st.lane != nil {
		if !s.hasChore {
			s.hasChore, st.chores = true, append(st.chores, s)
			st.lane.Wake()
		}
		return
	}
	s.busy = true
	st.waiting = append(st.waiting, s)
	// At the end of the turn, since more work may come, and the caller may be in the
	// middle of a change.
	st.loop.Defer(st.startJobs)
}

// awaitsMore reports whether what was received should wait, to share its sync with blocks that are still missing.
func (s *Space) awaitsMore() bool {
	var bytes uint64
	for _, r := range s.received {
		bytes += uint64(len(r.data))
	}
	first := s.received[0]
	if len(s.received) >= jobAnswersMin || bytes >= s.missing.Len() {
		return false
	}
	if first.patience == nil {
		first.patience = s.store.loop.After(answerWaitMax, s.work)
	}
	return first.patience.Pending()
}

func (st *Store) startJobs() {
	for len(st.waiting) > 0 && st.jobs < jobsMax {
		j := &job{space: st.waiting[0]}
		st.waiting = slices.Delete(st.waiting, 0, 1)
		st.jobs++
		j.start()
	}
}

// Backlog implements sched.Source.
func (st *Store) Backlog() (b sched.Backlog) {
	var bytes, hurried, dead int64
	for _, s := range st.chores {
		dead += diskBytes(s.untidy.Len())
		for _, p := range s.pending {
			size := diskBytes(p.blocks.Len())
			if bytes += size; p.Hurried {
				hurried += size
			}
		}
	}
	if c := st.options.Class(bytes, hurried); c != st.class {
		st.class = c
		st.lane.Wake()
	}
	b[st.class] = sched.Steps(len(st.chores)) + sched.Bytes(bytes) + sched.Freed(dead)
	return b
}

// Start implements sched.Source.
func (st *Store) Start(c sched.Class) (sched.Cost, bool) {
	for c == st.class && len(st.chores) > 0 && st.jobs < jobsMax {
		s := st.chores[0]
		if st.chores, s.hasChore = st.chores[1:], false; s.busy {
			continue // It looks for more work when that job ends.
		}
		if c == sched.Drain {
			st.options.Scheduler.Attend() // That is how a departing node learns that the cluster is idle.
		}
		j := &job{space: s}
		s.busy = true
		st.jobs++
		j.start()
		return sched.Steps(1) + sched.Bytes(j.spillBytes) + sched.Freed(j.deadBytes), true
	}
	return 0, false
}

type job struct {
	space *Space

	spills     []*pendingSpill
	spillBytes int64
	release    func() // ends the booking of those
	gathering  int    // how many of spills are not yet in chunks
	received   []*received
	chunks     []chunk
	// Of the whole files in tidy, all but keep is to be freed.
	tidy, keep Set
	deadBytes  int64 // about how much that is
}

func (j *job) start() {
	s, budget := j.space, int64(jobBytesMax)
	if s.unrecorded > 0 { // That has come up while it waited for its turn.
		j.finish(nil, nil)
		return
	}
	if !s.pause.Pending() {
		j.chooseFiles()
		j.chooseSpills()
		budget -= j.spillBytes
	}
	for _, r := range s.received {
		if budget <= 0 && len(j.received) > 0 {
			break
		}
		j.received, budget = append(j.received, r), budget-int64(len(r.data))
		if s.owner != nil {
			j.chunks = append(j.chunks, r.chunk)
		}
	}
	j.gathering = len(j.spills)
	if j.gathering == 0 {
		j.write()
	}
	for _, p := range slices.Clone(j.spills) {
		s.gather(p.Spill, p.blocks, func(data []byte, err error) { j.gathered(p, data, err) })
	}
}

func (j *job) chooseFiles() {
	s := j.space
	for i := 0; i < jobFilesMax && len(s.untidy) > 0 && j.deadBytes < jobBytesMax; i++ {
		file := Set{s.store.files.file(s.untidy[0].From)}
		j.deadBytes += diskBytes(file.Intersect(s.untidy).Len())
		j.tidy, s.untidy = j.tidy.Union(file), s.untidy.Minus(file)
	}
	if len(j.tidy) == 0 {
		return
	}
	keep := slices.Concat(s.stored, s.replaced.blocks(), slices.Concat(s.released...))
	for _, p := range s.pending {
		keep = append(keep, p.blocks)
	}
	j.keep = SetOf(keep...)
}

func (j *job) chooseSpills() {
	s, st := j.space, j.space.store
	hasRoom := st.options.HasRoom
	for _, p := range s.pending {
		size := diskBytes(p.blocks.Len())
		if j.spillBytes >= jobSpillBytesMax || hasRoom != nil && !hasRoom(j.spillBytes+size) {
			break
		}
		j.spills = append(j.spills, p)
		j.spillBytes += size
	}
	j.release = st.log.Book(j.spillBytes)
	// Freeing must not wait, least of all now.
	if len(j.spills)+len(j.tidy) == 0 && len(s.pending) > 0 {
		s.pauseWork()
		s.markStuckByDamage()
	}
}

// markStuckByDamage is for spills that wait for room, and so are not being read. Other
// replicas may have let go of their entries, and then only the spill can be repaired.
func (s *Space) markStuckByDamage() {
	isDamaged := func(p Piece) bool { return s.owner.IsHole(p.Entry) }
	for _, p := range slices.Clone(s.pending) {
		if !p.stuck && p.Pieces.contains(isDamaged) {
			s.markStuck(p)
		}
	}
}

func (s *Space) pauseWork() {
	if !s.pause.Pending() {
		s.pause = s.store.loop.After(retryAfter, s.work)
	}
}

func (j *job) gathered(p *pendingSpill, data []byte, err error) {
	if err == nil {
		j.chunks = append(j.chunks, chunk{p.Address, data})
	} else {
		j.spills = slices.DeleteFunc(j.spills, func(o *pendingSpill) bool { return o == p })
		j.space.markStuck(p)
	}
	j.gathering--
	if j.gathering == 0 {
		j.write()
	}
}

// markStuck puts a spill that cannot be read at the back, so that it holds up no other.
func (s *Space) markStuck(p *pendingSpill) {
	i := slices.Index(s.pending, p)
	if i < 0 {
		return // It was dropped, and its entries with it.
	}
	p.stuck = true
	s.pending = append(slices.Delete(s.pending, i, i+1), p)
	s.pauseWork()
	s.owner.Holed()
}

func (j *job) write() {
	s, st, name := j.space, j.space.store, j.space.name
	for _, c := range j.chunks {
		s.repairing = s.repairing.Union(Set{c.extent()}.Intersect(s.damaged))
	}
	// Spills that have fallen behind must keep up with a log that writes large batches. What is fetched is seldom read soon.
	m := manner{atOnce: len(j.spills) > 0 && st.class == sched.Relief || st.lane != nil && st.options.Scheduler.Idle(), uncached: len(j.spills) == 0}
	var freeErr, writeErr error
	st.loop.Go(func() {
		freeErr = st.files.free(name, j.tidy, j.keep)
		if len(j.chunks) > 0 {
			writeErr = st.files.write(name, j.chunks, m)
		}
	}, func() { j.finish(freeErr, writeErr) })
}

func (j *job) finish(freeErr, writeErr error) {
	s, st := j.space, j.space.store
	if freeErr != nil {
		s.untidy = s.untidy.Union(j.tidy)
		s.pauseWork()
		st.writeFailed(freeErr)
	}
	s.received = slices.Delete(s.received, 0, len(j.received))
	if j.release != nil {
		j.release()
	}
	holes := s.Holes()
	if len(j.chunks) > 0 {
		s.isFailing = writeErr != nil
	}
	if writeErr == nil {
		j.account(holes)
	} else {
		s.pauseWork()
		st.writeFailed(writeErr)
	}
	// What was written in vain must not stay: its replica may have been erased meanwhile.
	var written []Extent
	for _, c := range j.chunks {
		written = append(written, c.extent())
	}
	s.untidy = s.untidy.Union(SetOf(written...).Minus(s.stored))

	for _, r := range j.received {
		r.done(writeErr == nil && holes.overlaps(r.extent()))
	}
	if writeErr == nil {
		j.spend() // Only now have all the bookings for those bytes been released.
	}
	s.busy = false
	st.jobs--
	s.work()
	if st.startJobs(); len(st.chores) > 0 {
		st.lane.Wake()
	}
}

func (j *job) spend() {
	st := j.space.store
	var bytes int64
	for _, c := range j.chunks {
		bytes += diskBytes(c.extent().Len())
	}
	st.stats.WrittenBytes += uint64(bytes)
	if st.options.OnWritten != nil {
		st.options.OnWritten(bytes)
	}
}

// account notes that the job's chunks are durable.
func (j *job) account(holes Set) {
	s, st := j.space, j.space.store
	var sound Set
	for _, p := range j.spills {
		if slices.Contains(s.pending, p) {
			sound = sound.Union(Set{p.blocks})
		}
	}
	var filled Set
	for _, r := range j.received {
		filled = filled.Union(Set{r.extent()}.Intersect(holes))
	}
	st.stats.RepairedBytes += uint64(diskBytes(filled.Minus(s.missing).Len()))
	if sound = sound.Union(filled); len(sound) > 0 {
		s.noteStored(sound)
		s.owner.Filled(diskBytes(filled.Len()))
	}
}

func (s *Space) noteStored(blocks Set) {
	s.setStored(s.stored.Union(blocks))
	s.missing, s.damaged = s.missing.Minus(blocks), s.damaged.Minus(blocks)
	s.repairing = s.repairing.Intersect(s.damaged)
	s.finishSpills(func(p *pendingSpill) bool { return blocks.overlaps(p.blocks) })
}

// finishSpills is done with those of some spills that have all their blocks.
func (s *Space) finishSpills(among func(*pendingSpill) bool) {
	before := s.PendingBytes(Extent{0, AddressMax})
	s.pending = slices.DeleteFunc(s.pending, func(p *pendingSpill) bool {
		isWritten := among(p) && len(p.wanted().Minus(s.stored)) == 0
		if isWritten {
			s.remember(p.Spill)
			s.untidy = s.untidy.Union(p.dead) // They were kept in the files for as long as it was pending.
		}
		return isWritten
	})
	if written := before - s.PendingBytes(Extent{0, AddressMax}); written > 0 {
		s.owner.Spilled(written)
	}
}
