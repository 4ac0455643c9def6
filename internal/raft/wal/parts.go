package wal

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A large state is written as parts, a record each, and then a checkpoint that names them. So no write is larger than a part.
//
// Invariant: a checkpoint's record follows all of its parts in the log, and only that record releases the earlier checkpoint.
// So a crash leaves the old one or the new one. Parts that no checkpoint names are dead after a restart.
//
// A part is stored as an entry of a type and at an index that no Raft log has. A release from before parts can thus
// read the log far enough to find that it must not start. The catalogs repeat parts in full, as they do checkpoints.

const (
	entryPart raftpb.EntryType = 0x7e
	// The index of a part has partBit, then random bits that it shares with the rest of its state, and then its number.
	partBit  = 1 << 63
	partsMax = 1 << 24
	// continued begins the stored form of a state that goes on in parts, and of one that would otherwise begin with it.
	continued = 0xff
)

// Parts is what follows the State of a checkpoint. It stays in the log for as long as somebody holds it.
type Parts struct {
	log *Log
	streamID
	first     uint64 // the index of its first record
	places    []place
	bytes     int64
	holders   int
	isDamaged bool
}

// NewParts begins a state for a copy that need not have a stream yet. The caller holds it.
func NewParts(l *Log, g ident.Group, r ident.Replica) *Parts {
	p := &Parts{log: l, streamID: streamID{g, r}, holders: 1}
	for p.first == 0 || l.parts[p.first] != nil {
		p.first = partBit | l.loop.Rand().Uint64()&^(partsMax-1)
	}
	l.parts[p.first] = p
	return p
}

// Parts returns those of the stream's checkpoint, or nil if that is one record.
func (s *Stream) Parts() *Parts { return s.parts }

// ID tells the parts from those of any other state.
func (p *Parts) ID() uint64 { return p.first }

// Len counts the parts.
func (p *Parts) Len() int { return len(p.places) }

// Add writes the next part. It copies the data.
func (p *Parts) Add(data []byte) {
	l, s := p.log, p.reader()
	if p.holders == 0 || p.Len() == partsMax {
		s.bug("part %d of a state that has %d holders", p.Len(), p.holders)
	}
	l.reserve(recordOverheadBytes + len(data))
	at := s.writeEntry(&raftpb.Entry{Index: p.first + uint64(p.Len()), Type: entryPart, Data: data})
	l.open.coldBytes += int(at.size)
	p.push(at)
}

func (p *Parts) push(at place) {
	p.log.retain(at)
	p.places, p.bytes = append(p.places, at), p.bytes+int64(at.size)
}

// Hold keeps the parts in the log until a Release, even if a later checkpoint replaces theirs.
func (p *Parts) Hold() { p.holders++ }

// Release undoes NewParts or Hold.
func (p *Parts) Release() {
	if p.holders--; p.holders > 0 {
		return
	}
	for _, at := range p.places {
		p.log.release(at)
	}
	delete(p.log.parts, p.first)
}

// setParts makes p, which may be nil, those of the stream's checkpoint.
func (s *Stream) setParts(p *Parts) {
	l := s.log
	if p != nil {
		if p.holders == 0 || p.streamID != (streamID{s.group, s.replica}) {
			s.bug("a checkpoint has the parts of %v, with %d holders", p.streamID, p.holders)
		}
		p.Hold()
		l.reclaimer.checkpointBytes += p.bytes
		if p.isDamaged {
			s.reportDamage()
		}
	}
	if old := s.parts; old != nil {
		l.reclaimer.checkpointBytes -= old.bytes
		old.Release()
	}
	s.parts = p
}

// reader returns a stream that reads and writes records in the name of the parts' copy.
func (p *Parts) reader() *Stream {
	if s := p.log.streams[p.group]; s != nil && s.replica == p.replica {
		return s
	}
	return &Stream{log: p.log, group: p.group, replica: p.replica}
}

func (p *Parts) want(number int) wanted {
	return p.log.want(p.first+uint64(number), p.places[number])
}

// dataOf takes the outcome of reading one part.
func (p *Parts) dataOf(list []wanted) ([]byte, error) {
	p.reader().noteDamage(list)
	if list[0].raw == nil {
		return nil, unreadableCheckpoint(p.group, list[0].fault)
	}
	return list[0].entry().Data, nil
}

// Fetch reads one part off the loop. done never runs before Fetch returns.
func (p *Parts) Fetch(number int, done func(data []byte, err error)) {
	s, list := p.reader(), []wanted{p.want(number)}
	p.log.readOffLoop(list, func() { s.read(list) }, func() { done(p.dataOf(list)) })
}

// Read blocks to pass each part to use, in order. It fails as ReadCheckpoint does.
func (p *Parts) Read(use func(data []byte)) error {
	for number := range p.places {
		list := []wanted{p.want(number)}
		p.reader().read(list)
		data, err := p.dataOf(list)
		if err != nil {
			return err
		}
		use(data)
	}
	return nil
}

// Whole blocks to read the parts, and returns the checkpoint with them at the end of its State.
func (c Checkpoint) Whole() (Checkpoint, error) {
	p := c.Parts
	if p == nil {
		return c, nil
	}
	c.State, c.Parts = append(make([]byte, 0, len(c.State)+int(p.bytes)), c.State...), nil
	if err := p.Read(func(data []byte) { c.State = append(c.State, data...) }); err != nil {
		return Checkpoint{}, err
	}
	return c, nil
}

// Loaded returns all parts as one. It fails with ErrNotLoaded if they are not in memory.
func (p *Parts) Loaded() (all []byte, err error) {
	for number, at := range p.places {
		w, isKnown := p.log.recall(p.first+uint64(number), at)
		if !isKnown {
			return nil, ErrNotLoaded
		}
		list := []wanted{w}
		p.reader().identify(list)
		data, err := p.dataOf(list)
		if err != nil {
			return nil, err
		}
		all = append(all, data...)
	}
	return all, nil
}

// LoadParts is Load for Parts.Loaded.
func (s *Stream) LoadParts(use func()) {
	s.enqueue(func() (list []wanted) {
		for number := range s.partPlaces() {
			list = append(list, s.parts.want(number))
		}
		return list
	}, use)
}

func (s *Stream) partPlaces() []place {
	if s.parts == nil {
		return nil
	}
	return s.parts.places
}

// partTable has all Parts that somebody holds, by ID.
type partTable map[uint64]*Parts

// find returns the parts that have the record at a place, and where they say so. Both are nil if it is dead.
func (t partTable) find(index uint64, at place) (*Parts, *place) {
	p, number := t[index&^(partsMax-1)], int(index%partsMax)
	if p == nil || number >= p.Len() || p.places[number] != at {
		return nil, nil
	}
	return p, &p.places[number]
}

// markDamaged is Stream.markDamaged for a part.
func (t partTable) markDamaged(index uint64, at place) (isNews bool) {
	p, _ := t.find(index, at)
	if p == nil || p.isDamaged {
		return false
	}
	p.isDamaged = true
	return p.reader().parts == p
}

// in returns the live parts in a segment.
func (t partTable) in(segment uint32) (found []stranded) {
	for _, first := range slices.Sorted(maps.Keys(t)) {
		p := t[first]
		for number, at := range p.places {
			if at.segment == segment {
				found = append(found, stranded{p.reader(), first + uint64(number), at})
			}
		}
	}
	return found
}

// partsName is what the record of a checkpoint says of its parts. It is zero if there are none.
type partsName struct{ first, count uint64 }

func (p *Parts) name() partsName {
	if p == nil {
		return partsName{}
	}
	return partsName{p.first, uint64(p.Len())}
}

// claimParts gives a stream the parts that its checkpoint names.
func (d *draft) claimParts(s *Stream, name partsName) error {
	if name == (partsName{}) {
		return nil
	}
	l := s.log
	if name.first&partBit == 0 || name.first%partsMax != 0 || name.count > partsMax || l.parts[name.first] != nil {
		return corrupt("group %d has a malformed checkpoint", s.group)
	}
	p := &Parts{log: l, streamID: streamID{s.group, s.replica}, first: name.first, holders: 1}
	l.parts[p.first] = p
	defer p.Release()
	d.parts.sort()
	for number := range name.count {
		v := d.parts.latest(name.first + number)
		if v == nil {
			return corrupt("group %d lacks part %d of its checkpoint", s.group, number)
		}
		p.push(v.at)
	}
	s.setParts(p)
	return nil
}

// continuation returns what goes before a state: two numbers that name its parts, unless there are none.
func continuation(state []byte, id, size uint64) []byte {
	if id == 0 && (len(state) == 0 || state[0] != continued) {
		return nil
	}
	return wire.Uint(wire.Uint([]byte{continued}, id), size)
}

// cutContinuation reverses continuation.
func cutContinuation(b []byte) (state []byte, id, size uint64, ok bool) {
	if len(b) == 0 || b[0] != continued {
		return b, 0, 0, true
	}
	r := wire.NewReader(b[1:])
	id, size = r.Uint(), r.Uint()
	return r.Take(r.Len()), id, size, r.Err() == nil
}

// unreadableCheckpoint is the error for a checkpoint of which some record could not be had.
func unreadableCheckpoint(g ident.Group, fault error) error {
	if disk.IsFailure(fault) {
		return fmt.Errorf("group %d cannot read its checkpoint: %w", g, fault)
	}
	return corrupt("group %d cannot read its checkpoint", g)
}
