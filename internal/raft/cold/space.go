package cold

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
)

// Owner is the replica that a space belongs to.
type Owner interface {
	// Fetch reads the data of at least the first of some log entries.
	Fetch(indexes []uint64, maxBytes int, done func(data [][]byte, err error))
	// DamagedEntries lists, ascending, those that are known to be unreadable.
	DamagedEntries() []uint64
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
	branch                  uint64 // of what is staged
	pending                 []*pendingSpill
	received                []*received
	// lackingSince is when Lacking ceased to be empty. Store.Damaged sets it back to zero.
	lackingSince time.Duration

	// released are kept in the files too, each until the log has synced the record that let it go.
	released []Set
	// untidy may be in files, and is probably dead.
	untidy Set

	pins int
	// postponed is the part of stored that would have been released but for a pin.
	postponed Set

	// busy says that the space has a job, or waits for one.
	busy bool
	// Nothing is written until the log durably names the replica or its staging: files
	// that it knows nothing of are set aside. unrecorded counts the syncs that are awaited.
	unrecorded int
	hasSpilled bool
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

// PendingBytes is the size of the spills within e that are yet to be written.
func (s *Space) PendingBytes(within Extent) (n int64) {
	for _, p := range s.pending {
		if within.Covers(p.blocks) {
			n += diskBytes(p.blocks.Len())
		}
	}
	return n
}

// Open makes the space a replica's, as of a checkpoint or a snapshot that the log has,
// or gets in this turn. It adopts the staged blocks that m names, and frees the stored
// ones that it does not.
//
// The first call trusts m, since a restart must not read the files. After that, blocks
// that the space lacks count as damaged.
func (s *Space) Open(owner Owner, m Manifest) {
	var lacking Set
	if s.owner != nil {
		lacking = s.Missing(m)
	}
	s.release(s.stored.Minus(m.Stored))
	s.owner, s.stored, s.damaged, s.postponed = owner, m.Stored, s.damaged.Intersect(m.Stored), nil
	s.stopStaging(m.Stored)
	s.markDamaged(lacking, ErrGone)

	s.dropPending(func(*Spill) bool { return true })
	for _, spill := range m.Pending {
		s.pending = append(s.pending, &pendingSpill{Spill: spill, blocks: spill.Blocks()})
	}
	s.work()
}

// Erase deletes the files, once the log has synced the replica's tombstone.
func (s *Space) Erase() {
	s.Open(nil, Manifest{})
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

// release frees blocks, once the record that lets them go is durable.
func (s *Space) release(dead Set) {
	if len(dead) == 0 {
		return
	}
	s.released = append(s.released, dead)
	s.store.afterSync(func() {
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

// Missing returns the blocks that must be staged before m can be opened.
func (s *Space) Missing(m Manifest) Set { return m.Stored.Minus(s.stored).Minus(s.staged) }

// Stage writes whole blocks of a snapshot, and calls done when they are durable.
// Unstage cancels the calls in progress, whose done gets ErrGone.
func (s *Space) Stage(address uint64, data []byte, done func(error)) {
	st := s.store
	if !slices.Contains(st.staging, s) {
		st.staging = append(st.staging, s)
		st.recordStaging()
		s.awaitRecord()
	}
	s.received = append(s.received, &received{chunk: chunk{address, data}, done: done})
	s.work()
}

func (s *Space) awaitRecord() {
	s.unrecorded++
	s.store.afterSync(func() {
		s.unrecorded--
		s.work()
	})
}

// KeepStaged drops what was staged for an earlier snapshot, and m does not need. It drops
// all of it if that snapshot was from another branch of the group's history.
func (s *Space) KeepStaged(m Manifest, branch uint64) {
	dead := s.staged.Minus(m.Stored)
	if branch != s.branch {
		dead, s.branch = s.staged, branch
	}
	s.stopStaging(dead)
	s.release(dead)
}

// stopStaging takes blocks out of the log's record at once. That puts the change ahead
// of whichever record lets them be freed.
func (s *Space) stopStaging(blocks Set) {
	if len(s.staged.Intersect(blocks)) > 0 {
		s.staged = s.staged.Minus(blocks)
		s.store.recordStaging()
	}
}

// Unstage drops all that is still staged.
func (s *Space) Unstage() {
	for _, r := range s.received {
		r.cancelled = true
	}
	s.KeepStaged(Manifest{}, s.branch)
	s.claimed = s.owner != nil
	if s.claimed {
		s.store.endStaging(s)
	}
	s.work()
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
	if report := s.store.options.OnDamage; report != nil && cause != ErrGone {
		report(s.name, found, cause)
	}
	s.noteLack()
}

func (s *Space) noteLack() {
	s.lackingSince = cmp.Or(s.lackingSince, s.store.loop.Now())
	s.store.onLack(s)
}
