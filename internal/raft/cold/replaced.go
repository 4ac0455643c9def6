package cold

import (
	"path"
	"slices"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A snapshot may call for blocks that hold messages which the replica had elsewhere, and those
// blocks may be damaged on every other member. So the replica keeps what the snapshot replaces.
//
// Invariant: it does so for as long as some block is missing that no other member has just read.

// Replaced is what a replica held before a snapshot. It is never changed.
type Replaced struct {
	Entries []uint64 // ascending
	// Blocks is empty unless messages may have gone from one page to another. State is then the
	// machine's as of an earlier checkpoint, and says which messages they hold.
	Blocks Set
	State  []byte
	// Recipes make some of the missing blocks out of Entries.
	Recipes []*Spill
}

func (r *Replaced) blocks() Set {
	if r == nil {
		return nil
	}
	return r.Blocks
}

func (r *Replaced) has(entry uint64) bool {
	_, found := slices.BinarySearch(r.Entries, entry)
	return found
}

// neededFor returns what is still worth keeping while some blocks are missing, or nil.
func (r *Replaced) neededFor(missing Set) *Replaced {
	if r == nil || len(missing) == 0 || len(r.Entries)+len(r.Blocks) == 0 {
		return nil
	}
	needed, seen := *r, map[uint64]bool{}
	needed.Recipes = nil
	for _, spill := range r.Recipes {
		isUseful := missing.overlaps(spill.Blocks()) && spill.Pieces.contains(func(p Piece) bool { return r.has(p.Entry) })
		if isUseful && !seen[spill.Address] {
			needed.Recipes, seen[spill.Address] = append(needed.Recipes, spill), true
		}
	}
	return &needed
}

func (r *Replaced) append(b []byte) []byte {
	if b = wire.Bool(b, r != nil); r == nil {
		return b
	}
	return appendSpills(wire.Bytes(r.Blocks.append(wire.Ascending(b, r.Entries)), r.State), r.Recipes)
}

func readReplaced(r *wire.Reader) *Replaced {
	if !r.Bool() {
		return nil
	}
	return &Replaced{Entries: r.Ascending(1, 1<<63), Blocks: readSet(r), State: slices.Clone(r.Bytes()), Recipes: readSpills(r)}
}

// Replace returns what the replica must keep if it takes a manifest that Localize has returned, or nil.
// held is what it has now, apart from the blocks that it keeps for an earlier snapshot.
func (s *Space) Replace(m Manifest, held Replaced) *Replaced {
	held.Recipes = slices.Concat(m.Recipes, s.Manifest().Pending)
	if earlier := s.replaced; earlier != nil {
		held.Blocks, held.Recipes = held.Blocks.Union(earlier.Blocks), append(held.Recipes, earlier.Recipes...)
		if len(earlier.State) > 0 {
			held.State = earlier.State
		}
	}
	return held.neededFor(m.Missing)
}

// setReplaced frees the blocks that are kept no longer, once the checkpoint that says so is durable.
func (s *Space) setReplaced(r *Replaced) {
	s.release(s.replaced.blocks().Minus(r.blocks()))
	if s.replaced, s.vouched = r, s.vouched.Intersect(s.missing); r == nil {
		s.vouched = nil
	}
}

// KeepsReplaced reports whether the replica still has what a snapshot replaced.
func (s *Space) KeepsReplaced() bool { return s.replaced != nil }

// Unvouched returns the missing blocks for whose sake it does.
func (s *Space) Unvouched() Set {
	if s.replaced == nil {
		return nil
	}
	return s.missing.Minus(s.vouched)
}

// Vouch takes word that another member has just read some blocks, and found them sound.
func (s *Space) Vouch(blocks Set) {
	if s.replaced != nil {
		s.vouched = s.vouched.Union(blocks)
		s.owner.Filled(0)
	}
}

// Remakable returns the first run of missing blocks in e that Remake is expected to succeed on.
func (s *Space) Remakable(e Extent) (run Extent, found bool) {
	if s.replaced == nil {
		return run, false
	}
	has := func(entry uint64) bool { return s.replaced.has(entry) && !s.owner.IsHole(entry) }
	wanted := s.missing.Intersect(Set{e})
	for _, spill := range s.replaced.Recipes {
		if !wanted.overlaps(spill.Blocks()) {
			continue
		}
		if blocks := spill.blocksFrom(has).Intersect(wanted); len(blocks) > 0 && (!found || blocks[0].From < run.From) {
			run, found = blocks[0], true
		}
	}
	return run, found
}

// Remake passes done a run that Remakable has returned, as ReadSealed would, which it makes from the entries that a snapshot replaced.
func (s *Space) Remake(run Extent, done func(sealed []byte, err error)) {
	if s.replaced != nil {
		if i := slices.IndexFunc(s.replaced.Recipes, func(r *Spill) bool { return r.Blocks().Covers(run) }); i >= 0 {
			s.gather(s.replaced.Recipes[i], run, func(data []byte, err error) { done(s.Seal(run.From, data), err) })
			return
		}
	}
	s.store.loop.Defer(func() { done(nil, ErrGone) })
}

// SetReplacedAside copies the blocks that a snapshot replaced into a directory that the log has set aside.
// A second name for the files would not do, since the replica runs on, and will punch holes in them.
func (s *Space) SetReplacedAside(dir string, done func(error)) {
	st, blocks := s.store, s.replaced.blocks()
	aside := &files{fs: st.files.fs, dir: path.Join(dir, path.Base(Directory)), span: st.files.span}
	var err error
	st.loop.Go(func() { err = st.files.copyTo(aside, s.name, blocks) }, func() { done(err) })
}

// copyTo leaves out the blocks that are damaged, but fails if the device does.
func (f *files) copyTo(to *files, n Name, blocks Set) error {
	for len(blocks) > 0 {
		e := Extent{blocks[0].From, min(blocks[0].To, blocks[0].From+writeBlocksMax*BlockBytes)}
		r := f.read(n, e, anywhere)
		if disk.IsFailure(r.cause) {
			return r.cause
		}
		if len(r.damaged) > 0 {
			blocks = blocks.Minus(r.damaged)
			continue
		}
		if err := to.write(n, []chunk{{address: e.From, data: r.data}}, manner{uncached: true}); err != nil {
			return err
		}
		blocks = blocks.Minus(Set{e})
	}
	return nil
}
