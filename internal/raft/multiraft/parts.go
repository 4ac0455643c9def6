package multiraft

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// A large state is encoded, stored, sent and decoded in parts, which needs version.Seventh. The image then ends before
// the machine's state, and the parts are that state. Each stage works on one part while the next has the one before.
//
//	encode ─▶ log                           a checkpoint; here
//	encode ─▶ link ─▶ log and decode        an offer; outflow.go and inflow.go
//	log ────▶ link ─▶ log and decode        a checkpoint for a copy that has stopped; likewise
//	log ────▶ decode                        a restart; restart.go

// partsWindow is how many parts the first stage may be ahead of the last.
const partsWindow = 16

// windowOf is partsWindow for a transfer. A node has one copy of the metadata at most, and its leader's loop is at its busiest when that moves.
func windowOf(id ident.Group) uint64 {
	if id == ident.MetaGroup {
		return 4 * partsWindow
	}
	return partsWindow
}

// partsAtOnce returns how many are encoded or decoded before that work returns to the loop, once so many have been. A busy loop takes
// longer to hand a part on than it takes to code it. The first few go alone, so that the next stage need not wait to begin.
func partsAtOnce(id ident.Group, done uint64) int {
	return int(min(windowOf(id)/4, max(done, partsWindow/4)))
}

const defaultPartBytes = 256 << 10

// Encoder returns the next part of a frozen state, of about so many bytes. It may be called off the loop.
type Encoder = func(bytes int) (part []byte, isLast bool)

// Decoder takes the parts of a state in order, on any goroutine. It may keep them.
type Decoder interface {
	Add(part []byte)
	// State follows the last part, and returns what Options.Decode would.
	State() (any, error)
}

// PartEncoder is a Machine that need not encode all of its state at once. That state refers to no entry and no block.
// Only the metadata's can be one, since a queue's state is cut into parts after it has been encoded.
type PartEncoder interface {
	// SnapshotParts is Snapshot. If the first part is also the last, it goes to Options.Decode. next is nil if the state must stay whole.
	SnapshotParts() (roughBytes int, next Encoder)
}

// cut returns an Encoder of a state that has been encoded.
func cut(state []byte) Encoder {
	return func(bytes int) (part []byte, isLast bool) {
		bytes = min(bytes, len(state))
		part, state = state[:bytes], state[bytes:]
		return part, len(state) == 0
	}
}

// putBack returns next as it was before it gave first.
func putBack(first []byte, next Encoder) Encoder {
	return func(bytes int) (part []byte, isLast bool) {
		if first == nil {
			return next(bytes)
		}
		part, first = first, nil
		return part, false
	}
}

// allParts yields the parts that are left, of about so many bytes each.
func allParts(next Encoder, bytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			if part, isLast := next(bytes); !yield(part) || isLast {
				return
			}
		}
	}
}

// joiner is the Decoder of a state that was cut.
type joiner struct {
	state  []byte
	decode func(state []byte) (any, error)
}

func (j *joiner) Add(part []byte)     { j.state = append(j.state, part...) }
func (j *joiner) State() (any, error) { return j.decode(j.state) }

func (h *Host) newDecoder(id ident.Group) Decoder {
	if id == ident.MetaGroup {
		return h.opts.NewMetadataDecoder()
	}
	return &joiner{decode: func(state []byte) (any, error) { return h.opts.Decode(id, state) }}
}

// partWriter writes the parts of the checkpoint that a replica is saving, and then has that saved.
type partWriter struct {
	cp         *checkpointer
	state      *frozen
	unsynced   int
	isEncoding bool
}

func (cp *checkpointer) writeParts(f *frozen) {
	f.checkpoint.Parts = wal.NewParts(cp.r.host.log, cp.r.id, cp.r.replica)
	(&partWriter{cp: cp, state: f}).advance()
}

// isWanted lets go of the parts once the checkpoint has been saved or overtaken.
func (w *partWriter) isWanted() bool {
	if w.cp.saving != w.state || w.cp.r.stopped() {
		w.state.releaseParts()
	}
	return w.state.checkpoint.Parts != nil
}

func (w *partWriter) advance() {
	if !w.isWanted() || w.isEncoding || w.unsynced >= partsWindow {
		return
	}
	h, f := w.cp.r.host, w.state
	var part []byte
	var isLast bool
	w.isEncoding = true
	h.loop.Go(func() { part, isLast = f.next(f.partBytes) }, func() {
		if w.isEncoding = false; !w.isWanted() {
			return
		}
		if f.checkpoint.Parts.Add(part); isLast {
			w.cp.save(f, w.cp.keepFrom())
			return
		}
		w.unsynced++
		h.log.SyncSoon(func() {
			w.unsynced--
			w.advance()
		})
		w.advance()
	})
}

// writeAllParts is writeParts for a caller that cannot wait. All of them are in memory until the disk has taken them.
func (f *frozen) writeAllParts(r *Replica) {
	if f.next == nil {
		return
	}
	f.checkpoint.Parts = wal.NewParts(r.host.log, r.id, r.replica)
	for part := range allParts(f.next, f.partBytes) {
		f.checkpoint.Parts.Add(part)
	}
}

// releaseParts may be called on nil, and more than once.
func (f *frozen) releaseParts() {
	if f != nil && f.checkpoint.Parts != nil {
		f.checkpoint.Parts.Release()
		f.checkpoint.Parts = nil
	}
}

// loadedState returns the machine's state in a stream's checkpoint. It fails with wal.ErrNotLoaded unless that is in memory.
func loadedState(s *wal.Stream) ([]byte, error) {
	if parts := s.Parts(); parts != nil {
		return parts.Loaded()
	}
	c, err := s.LoadedCheckpoint()
	im, _ := decodeImage(c.State)
	return im.state, err
}

// loadState calls use once loadedState may succeed.
func loadState(s *wal.Stream, use func()) {
	if s.Parts() != nil {
		s.LoadParts(use)
	} else {
		s.LoadCheckpoint(use)
	}
}
