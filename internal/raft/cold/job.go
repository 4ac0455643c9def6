package cold

import "slices"

// A space changes its files in jobs, one at a time, so that freeing never overlaps a
// write. A job first frees what is dead, then writes all that waits, and syncs once.
// Spaces take turns, so one large transfer does not hold up the others' spills.

const (
	// jobBytesMax bounds a job's memory, and how long its sync keeps the disk from the log's.
	// Transfers reach it only when their pace allows, and then gain by syncing less often.
	jobBytesMax = 12 << 20
	// jobSpillBytesMax is lower, since nothing paces spills.
	jobSpillBytesMax = 4 << 20
	// jobFilesMax bounds the files that one job frees.
	jobFilesMax = 16
)

// work starts a job if there is anything to do.
func (s *Space) work() {
	st := s.store
	if len(s.pending) > 0 && !s.hasSpilled {
		s.hasSpilled = true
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
	s.busy = true
	st.waiting = append(st.waiting, s)
	// At the end of the turn, since more work may come, and the caller may be in the
	// middle of a change.
	st.loop.Defer(st.startJobs)
}

func (st *Store) startJobs() {
	for len(st.waiting) > 0 && st.jobs < jobsMax {
		j := &job{space: st.waiting[0]}
		st.waiting = slices.Delete(st.waiting, 0, 1)
		st.jobs++
		j.start()
	}
}

type job struct {
	space *Space

	spills     []*pendingSpill
	spillBytes int64
	gathering  int // how many of spills are not yet in chunks
	received   []*received
	chunks     []chunk
	// Of the whole files in tidy, all but keep is to be freed.
	tidy, keep Set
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
		if !r.cancelled {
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
	for i := 0; i < jobFilesMax && len(s.untidy) > 0; i++ {
		file := Set{s.store.files.file(s.untidy[0].From)}
		j.tidy, s.untidy = j.tidy.Union(file), s.untidy.Minus(file)
	}
	if len(j.tidy) == 0 {
		return
	}
	keep := slices.Concat(s.stored, s.staged, slices.Concat(s.released...))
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
		if j.spillBytes >= jobSpillBytesMax || hasRoom != nil && !hasRoom(st.spillingBytes+size) {
			break
		}
		j.spills = append(j.spills, p)
		j.spillBytes += size
		st.spillingBytes += size
	}
	// Freeing must not wait, least of all now.
	if len(j.spills)+len(j.tidy) == 0 && len(s.pending) > 0 {
		s.pauseWork()
		s.markStuckByDamage()
	}
}

// markStuckByDamage is for spills that wait for room, and so are not being read. Other
// replicas may have let go of their entries, and then only the spill can be repaired.
func (s *Space) markStuckByDamage() {
	damaged := s.owner.DamagedEntries()
	isDamaged := func(p Piece) bool {
		_, found := slices.BinarySearch(damaged, p.Entry)
		return found
	}
	for _, p := range slices.Clone(s.pending) {
		if len(damaged) > 0 && !p.stuck && slices.ContainsFunc(p.Pieces, isDamaged) {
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
	s.noteLack()
}

func (j *job) write() {
	st, name := j.space.store, j.space.name
	var freeErr, writeErr error
	st.loop.Go(func() {
		freeErr = st.files.free(name, j.tidy, j.keep)
		if len(j.chunks) > 0 {
			writeErr = st.files.write(name, j.chunks)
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
	st.spillingBytes -= j.spillBytes
	if writeErr == nil {
		j.account()
	} else {
		s.pauseWork()
		st.writeFailed(writeErr)
	}
	// What was written in vain must not stay: its replica may have been erased meanwhile.
	var written []Extent
	for _, c := range j.chunks {
		written = append(written, c.extent())
	}
	s.untidy = s.untidy.Union(SetOf(written...).Minus(s.stored).Minus(s.staged))

	// Decided first, since a call of done may install the snapshot.
	outcomes := make([]error, len(j.received))
	for i, r := range j.received {
		outcomes[i] = writeErr
		if r.cancelled {
			outcomes[i] = ErrGone
		}
	}
	for i, r := range j.received {
		r.done(outcomes[i])
	}
	s.busy = false
	st.jobs--
	s.work()
	st.startJobs()
}

// account notes that the job's chunks are durable.
func (j *job) account() {
	s, st := j.space, j.space.store
	var bytes int64
	for _, c := range j.chunks {
		bytes += diskBytes(c.extent().Len())
	}
	st.stats.WrittenBytes += uint64(bytes)
	if st.options.OnWritten != nil {
		st.options.OnWritten(bytes)
	}
	var sound Set
	for _, p := range j.spills {
		if slices.Contains(s.pending, p) {
			sound = sound.Union(Set{p.blocks})
		}
	}
	for _, r := range j.received {
		blocks := Set{r.extent()}
		switch {
		case r.cancelled:
		case r.repair:
			blocks = blocks.Intersect(s.Lacking())
			sound = sound.Union(blocks)
			st.stats.RepairedBytes += uint64(diskBytes(blocks.Len()))
		default:
			s.staged = s.staged.Union(blocks.Minus(s.stored))
			st.recordStagingSoon()
		}
	}
	if len(sound) > 0 {
		s.noteStored(sound)
	}
}

func (s *Space) noteStored(blocks Set) {
	s.stored, s.damaged = s.stored.Union(blocks), s.damaged.Minus(blocks)
	s.stopStaging(blocks)
	before := len(s.pending)
	s.pending = slices.DeleteFunc(s.pending, func(p *pendingSpill) bool {
		return blocks.overlaps(p.blocks) && len(Set{p.blocks}.Minus(s.stored)) == 0
	})
	if len(s.pending) < before {
		s.owner.Spilled()
	}
}
