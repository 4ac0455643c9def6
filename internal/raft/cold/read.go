package cold

import (
	"fmt"

	"github.com/drover-mq/drover/internal/base/disk"
)

// Read passes done the start of e: as much as the space holds without a gap or a
// damaged block, and at least one byte. What one Spill wrote is cut short only by
// damage. done never runs before Read returns.
func (s *Space) Read(e Extent, done func(data []byte, err error)) {
	p := s.unwrittenAt(e.From)
	if p == nil {
		s.readStored(e, done)
		return
	}
	e.To = min(e.To, p.blocks.To)
	s.gather(p.Spill, e, func(data []byte, err error) {
		if err != nil {
			s.markStuck(p)
		}
		done(data, err)
	})
}

// unwrittenAt returns the spill that the bytes at an address must be gathered from, or nil if they are to be read from a file.
func (s *Space) unwrittenAt(address uint64) *pendingSpill {
	p := s.pendingAt(address)
	if p != nil && p.stuck && s.stored.overlaps(Extent{address, address + 1}) {
		return nil
	}
	return p
}

// Readable returns the first run of blocks in e that Read is expected to succeed on.
func (s *Space) Readable(e Extent) (Extent, bool) {
	var pending []Extent
	for _, p := range s.pending {
		if !p.stuck {
			pending = append(pending, p.blocks)
		} else if p.blocks.From < e.To && e.From < p.blocks.To {
			pending = append(pending, s.soundBlocks(p).Minus(s.stored)...)
		}
	}
	found := Set{e}.Intersect(s.stored.Minus(s.damaged).Union(SetOf(pending...)))
	if len(found) == 0 {
		return Extent{}, false
	}
	return found[0], true
}

// ReadRemnants passes done what is left of the first few blocks in e that are known to be damaged.
func (s *Space) ReadRemnants(e Extent, most int, done func(addresses []uint64, remnants []disk.Remnant)) {
	var addresses []uint64
	for _, run := range s.damaged.Intersect(SetOf(e)) {
		for at := run.From; at < run.To && len(addresses) < most; at += BlockBytes {
			addresses = append(addresses, at)
		}
	}
	if len(addresses) == 0 {
		done(nil, nil)
		return
	}
	remnants := make([]disk.Remnant, len(addresses))
	s.store.loop.Go(func() {
		for i, at := range addresses {
			remnants[i] = s.store.files.readRemnant(s.name, at)
		}
	}, func() { done(addresses, remnants) })
}

func (s *Space) readStored(e Extent, done func(data []byte, err error)) {
	s.readWith(e, func(e Extent) reading { return s.store.files.read(s.name, e, anywhere) }, done)
}

// readWith calls read off the loop, for the start of e that is stored, and notes the damage that it finds.
func (s *Space) readWith(e Extent, read func(Extent) reading, done func(data []byte, err error)) {
	st := s.store
	run, stored := s.stored.find(e.From)
	if !stored || e.From >= e.To {
		st.loop.Defer(func() { done(nil, ErrGone) })
		return
	}
	e.To = min(e.To, run.To)
	var r reading
	ended := func() {}
	if st.options.OnRead != nil {
		ended = st.options.OnRead(int(e.Len()))
	}
	st.loop.Go(func() { r = read(e) }, func() {
		ended()
		st.stats.ReadBytes += uint64(diskBytes(e.Blocks().Len()))
		if len(s.damaged) > 0 { // An error can pass.
			s.damaged = s.damaged.Minus(Set{e.Blocks()}.Minus(r.damaged).Minus(s.repairing))
		}
		s.markDamaged(r.damaged, r.cause)
		switch {
		case len(r.data) > 0:
			done(r.data, nil)
		case !s.stored.overlaps(Extent{e.From, e.From + 1}):
			done(nil, ErrGone)
		default:
			done(nil, fmt.Errorf("%w: group %d at address %d: %w", ErrDamaged, s.name.Group, e.From, r.cause))
		}
	})
}

// gather puts a part of a pending spill together from its pieces.
func (s *Space) gather(spill *Spill, e Extent, done func([]byte, error)) {
	head, pieces := spill.slice(e)
	gather(s.store.loop, spillSources{s}, head, pieces, int(e.Len()), done)
}

// spillSources reads only what is stored, and nothing once the space is closed.
type spillSources struct{ *Space }

func (s spillSources) ReadCold(e Extent, done func([]byte, error)) {
	if s.owner == nil {
		s.store.loop.Defer(func() { done(nil, ErrGone) })
		return
	}
	s.readStored(e, done)
}

func (s spillSources) Fetch(indexes []uint64, maxBytes int, done func([][]byte, error)) {
	if s.owner == nil {
		s.store.loop.Defer(func() { done(nil, ErrGone) })
		return
	}
	s.owner.Fetch(indexes, maxBytes, done)
}
