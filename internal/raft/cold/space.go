package cold

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/loop"
)

// Owner is the replica that a space belongs to.
type Owner interface {
	// Fetch reads the data of at least the first of some log entries.
	Fetch(indexes []uint64, maxBytes int, done func(data [][]byte, err error))
	// Spilled says that a checkpoint would now release some entries.
	Spilled()
}

// Space is the cold data of one replica. All its sets are of whole blocks.
type Space struct {
	store   *Store
	name    Name
	owner   Owner // nil unless the space is open
	claimed bool  // by a replica, or by a snapshot on its way

	// stored is durable, and is part of the replica, or was until lately.
	// staged is durable, and came with a snapshot that is not yet installed.
	// Invariant: they are disjoint, and damaged is a subset of stored.
	stored, staged, damaged Set
	pending                 []*pendingSpill
	received                []*received

	// Files must keep all of the above, and also these.
	released []Set // each until the log has synced the record that let it go
	orphaned Set   // see Store.reviewFiles
	// untidy may be in files, and is probably dead.
	untidy Set

	pins int
	// postponed is the part of stored that would have been released but for a pin.
	postponed Set

	// busy says that the space has a job, or waits for one.
	busy bool
	// unrecorded counts the syncs that must end before anything staged is written.
	unrecorded int
	pause      *loop.Timer
}

// pendingSpill is a spill that is not yet durable.
type pendingSpill struct {
	*Spill
	blocks Extent
	// stuck says that its pieces could not be read. Other replicas may have written
	// it and freed the pieces by now, so it is asked for as a whole.
	stuck bool
}

// received is blocks from another replica that wait to be written.
type received struct {
	chunk
	repair    bool
	cancelled bool
	done      func(error)
}

// Name says whose the space is.
func (s *Space) Name() Name { return s.name }

// Bytes is the size on disk of what is stored or staged.
func (s *Space) Bytes() int64 { return diskBytes(s.stored.Len() + s.staged.Len()) }

// PendingBytes is the size of the spills that are yet to be written.
func (s *Space) PendingBytes() (n int64) {
	for _, p := range s.pending {
		n += diskBytes(p.blocks.Len())
	}
	return n
}

// Open makes the space a replica's, as of the checkpoint that the log holds for it.
func (s *Space) Open(owner Owner, m Manifest) {
	s.owner, s.stored, s.staged = owner, m.Stored, s.staged.Minus(m.Stored)
	s.damaged, s.postponed = s.damaged.Intersect(m.Stored), nil
	s.dropPending(func(*Spill) bool { return true })
	for _, spill := range m.Pending {
		s.pending = append(s.pending, &pendingSpill{Spill: spill, blocks: spill.Blocks()})
	}
	s.store.DropOrphans(func(n Name) bool { return n.Group == s.name.Group })
	s.work()
}

// Install is Open for a snapshot that has just been written to the log. It drops
// all else that the space held. Blocks that the space lacks count as damaged.
func (s *Space) Install(owner Owner, m Manifest) {
	held := s.stored.Union(s.staged)
	s.cancelReceived()
	s.staged = nil
	s.Open(owner, m)
	s.store.endStaging(s)
	s.release(held.Minus(m.Stored))
	s.markDamaged(m.Stored.Minus(held), ErrGone)
}

// Erase deletes the files, once the log has synced the replica's tombstone.
func (s *Space) Erase() {
	stored := s.stored
	s.Open(nil, Manifest{})
	s.release(stored)
	s.Unstage()
}

// Spill has some bytes written. Until they are, the replica's log must retain their
// entries, which Manifest.WithEntries sees to.
func (s *Space) Spill(spill *Spill) {
	if slices.ContainsFunc(spill.Pieces, func(p Piece) bool { return p.Entry == 0 }) {
		spill = s.bypassPending(spill)
	}
	s.pending = append(s.pending, &pendingSpill{Spill: spill, blocks: spill.Blocks()})
	s.work()
}

// bypassPending replaces the pieces that lie in pending spills by the sources of
// those. So no pending spill depends on another, which may be dropped unwritten.
func (s *Space) bypassPending(spill *Spill) *Spill {
	direct := &Spill{Address: spill.Address, Head: spill.Head}
	for _, piece := range spill.Pieces {
		sources := []Piece{piece}
		if p := s.pendingAt(piece.From); piece.Entry == 0 && p != nil {
			_, sources = p.slice(piece.Extent)
		}
		for _, source := range sources {
			direct.Add(source)
		}
	}
	return direct
}

func (s *Space) pendingAt(address uint64) *pendingSpill {
	for _, p := range s.pending {
		if p.blocks.contains(address) {
			return p
		}
	}
	return nil
}

// Manifest returns all that the space holds now. It is quick.
func (s *Space) Manifest() Manifest {
	m := Manifest{Stored: s.stored}
	for _, p := range s.pending {
		m.Pending = append(m.Pending, p.Spill)
	}
	return m
}

// Release follows the writing of a checkpoint with the manifest kept, which was
// trimmed from all. It frees the difference, once the checkpoint is durable.
func (s *Space) Release(all, kept Manifest) {
	dropped := map[*Spill]bool{}
	for _, spill := range all.Pending {
		dropped[spill] = true
	}
	for _, spill := range kept.Pending {
		dropped[spill] = false
	}
	s.dropPending(func(spill *Spill) bool { return dropped[spill] })
	s.postponed = s.postponed.Union(all.Stored.Minus(kept.Stored))
	s.releasePostponed()
	s.work()
}

func (s *Space) dropPending(unneeded func(*Spill) bool) {
	var written []Extent // perhaps, by an earlier run
	s.pending = slices.DeleteFunc(s.pending, func(p *pendingSpill) bool {
		if !unneeded(p.Spill) {
			return false
		}
		written = append(written, p.blocks)
		return true
	})
	s.untidy = s.untidy.Union(SetOf(written...))
}

func (s *Space) releasePostponed() {
	if s.pins == 0 {
		dead := s.postponed
		s.stored, s.damaged, s.postponed = s.stored.Minus(dead), s.damaged.Minus(dead), nil
		s.release(dead)
	}
}

// release frees blocks once all that was written to the log so far is durable.
func (s *Space) release(dead Set) {
	if len(dead) == 0 {
		return
	}
	s.released = append(s.released, dead)
	s.store.log.Sync(func() {
		s.untidy = s.untidy.Union(s.released[0])
		s.released = slices.Delete(s.released, 0, 1)
		s.work()
	})
}

// Pin postpones the effect of Release until every pin is gone, so that a transfer
// can go on reading what an earlier state referred to. Call unpin once.
func (s *Space) Pin() (unpin func()) {
	s.pins++
	return func() {
		s.pins--
		s.releasePostponed()
	}
}

// Missing returns the blocks that must be staged before m can be installed.
func (s *Space) Missing(m Manifest) Set { return m.Stored.Minus(s.stored).Minus(s.staged) }

// Stage writes whole blocks of a snapshot, and calls done when they are durable.
// Install and Unstage cancel the calls in progress, whose done gets ErrGone.
func (s *Space) Stage(address uint64, data []byte, done func(error)) {
	st := s.store
	if !slices.Contains(st.staging, s) {
		// Files that the log knows nothing of would be taken for orphans, and kept.
		st.staging = append(st.staging, s)
		st.recordStaging()
		s.unrecorded++
		st.log.Sync(func() {
			s.unrecorded--
			s.work()
		})
	}
	s.received = append(s.received, &received{chunk: chunk{address, data}, done: done})
	s.work()
}

// KeepStaged drops what was staged for an earlier snapshot, and m does not need.
func (s *Space) KeepStaged(m Manifest) {
	if dead := s.staged.Minus(m.Stored); len(dead) > 0 {
		s.staged = s.staged.Minus(dead)
		s.store.recordStaging()
		s.release(dead)
	}
}

// Unstage drops all that was staged.
func (s *Space) Unstage() {
	s.cancelReceived()
	s.KeepStaged(Manifest{})
	s.claimed = s.owner != nil
	if s.claimed {
		s.store.endStaging(s)
	}
	s.work()
}

func (s *Space) cancelReceived() {
	for _, r := range s.received {
		r.cancelled = true
	}
}

// Lacking returns the blocks that the replica needs, and can get only from another.
func (s *Space) Lacking() Set {
	var stuck []Extent
	for _, p := range s.pending {
		if p.stuck {
			stuck = append(stuck, p.blocks)
		}
	}
	return SetOf(stuck...).Minus(s.stored).Union(s.damaged)
}

// Repair is Stage for blocks that were Lacking. They count at once.
func (s *Space) Repair(address uint64, data []byte, done func(error)) {
	s.received = append(s.received, &received{chunk: chunk{address, data}, repair: true, done: done})
	s.work()
}

// markDamaged ignores blocks that are no longer needed: a read can overlap their freeing.
func (s *Space) markDamaged(blocks Set, cause error) {
	found := blocks.Intersect(s.stored).Minus(s.damaged)
	if len(found) == 0 {
		return
	}
	s.damaged = s.damaged.Union(found)
	if report := s.store.options.OnDamage; report != nil {
		report(s.name, found, cause)
	}
	s.store.onLack(s)
}
