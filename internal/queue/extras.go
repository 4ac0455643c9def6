package queue

import "github.com/drover-mq/drover/internal/base/wire"

// An extra is a part of Settings that most queues lack. It needs thirdFormat, and is encoded only if it is set.
type extra interface {
	IsSet() bool
	append([]byte) []byte
	read(*wire.Reader)
}

// extras lists them, the lowest bit first. Only ever append to it.
func (s *Settings) extras() []extra { return []extra{&s.Dedup, &s.Work, &s.Still} }

// HasExtras reports whether any extra is set. It does not call extras, which would move the settings to the heap.
func (s *Settings) HasExtras() bool { return s.Dedup.IsSet() || s.Work.IsSet() || s.Still.IsSet() }

// AppendExtras encodes a bit for each extra, and then those that are set.
func (s *Settings) AppendExtras(b []byte) []byte {
	if !s.HasExtras() {
		return append(b, 0)
	}
	var bits uint64
	var parts []byte
	for i, e := range new(*s).extras() {
		if e.IsSet() {
			bits, parts = bits|1<<i, e.append(parts)
		}
	}
	return append(wire.Uint(b, bits), parts...)
}

// ReadExtras decodes what AppendExtras wrote.
func (s *Settings) ReadExtras(r *wire.Reader) {
	bits := r.Uint()
	if bits == 0 {
		return
	}
	with, in := *s, *r // Only these copies move to the heap.
	for _, e := range with.extras() {
		if bits&1 != 0 {
			e.read(&in)
		}
		bits >>= 1
	}
	*s, *r = with, in
	if bits != 0 {
		r.Fail()
	}
}

// ExtraStats are the figures that need version.Third.
type ExtraStats struct {
	// RememberedIDs and DroppedRepeats are those of de-duplication.
	RememberedIDs, DroppedRepeats uint64 `cbor:",omitempty"`
	// Paused and Parked count the ready messages that wait for a retry and for their key. BlockedKeys have parked ones.
	Paused, Parked, BlockedKeys uint64 `cbor:",omitempty"`
	// Acks and Redeliveries are counted by every queue. Acks include the deliveries that needed none.
	Acks, Redeliveries uint64 `cbor:",omitempty"`
}

// All lists the figures in the order of their encoding. Only ever append to it.
func (e *ExtraStats) All() []*uint64 {
	return []*uint64{&e.RememberedIDs, &e.DroppedRepeats, &e.Paused, &e.Parked, &e.BlockedKeys, &e.Acks, &e.Redeliveries}
}
