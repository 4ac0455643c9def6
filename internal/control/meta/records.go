package meta

import (
	"bytes"
	"hash/maphash"
	"iter"

	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Records holds the records of queues. A member of a placement group is kept as its ID, its name and the keys of two parts
// that it shares with others, and is decoded when it is asked for. So it takes some 20 bytes beside its name, and has no pointer.
// Any other record is kept whole, since it is in use. See journal/flat-catalog.md. The zero value is empty.
type Records struct {
	slots flat.Map[ident.Group, slot] // with the name as its bytes
	whole Ordered[ident.Group, Queue]
	// A profile is a record's arguments and what appendProfile encodes. A placing is the rest.
	profiles, placings pool
	last               *likeness
}

// slot is zero for a record that is kept whole.
type slot struct{ profile, placing poolKey }

// likeness is the last answer of Like.
type likeness struct {
	slot
	placing placing
	record  Queue
}

// placing is the part of a record that says where it is, and how often it has changed.
type placing struct {
	revision, generation, settled, deleters uint64
	owner                                   Owner
	desired, initialMembers, leaving        []ident.Node
	initialRuns                             []ident.Boot
	shared                                  Shared
}

func placingOf(q *Queue) placing {
	return placing{q.Revision, q.Generation, q.Settled, q.Deleters, q.Owner, q.Desired, q.InitialMembers, q.Leaving, q.InitialRuns, q.Shared}
}

// fill makes q a record without an ID or a name.
func (p *placing) fill(q, profile *Queue) *Queue {
	*q = *profile
	q.Revision, q.Generation, q.Settled, q.Deleters, q.Owner = p.revision, p.generation, p.settled, p.deleters, p.owner
	q.Desired, q.InitialMembers, q.Leaving, q.InitialRuns, q.Shared = p.desired, p.initialMembers, p.leaving, p.initialRuns, p.shared
	return q
}

// isOfMember reports whether the placing can be pooled. It then has no owner.
func (p *placing) isOfMember(id ident.Group) bool {
	return p.shared.Group != 0 && p.shared.Group != id && p.owner == Owner{}
}

func (p *placing) appendPooled(b []byte) []byte {
	for _, n := range [...]uint64{p.revision, p.generation, p.settled, p.deleters, uint64(p.shared.Group), p.shared.Revision, p.shared.Generation} {
		b = wire.Uint(b, n)
	}
	return wire.List(wire.List(wire.List(wire.List(b, p.desired), p.initialMembers), p.leaving), p.initialRuns)
}

func readPooledPlacing(b []byte) placing {
	r := wire.NewReader(b)
	return placing{
		revision: r.Uint(), generation: r.Uint(), settled: r.Uint(), deleters: r.Uint(), shared: Shared{ident.Group(r.Uint()), r.Uint(), r.Uint()},
		desired: wire.ReadList[ident.Node](r), initialMembers: wire.ReadList[ident.Node](r), leaving: wire.ReadList[ident.Node](r), initialRuns: wire.ReadList[ident.Boot](r),
	}
}

// hasSmallArguments reports whether the arguments are quick enough to decode for each use.
func (q *Queue) hasSmallArguments() bool { return q.Args.EncodedBytesMax() <= sharedBytesMax }

func appendPooledProfile(b []byte, q *Queue) []byte {
	return appendProfile(wire.Bytes(b, must(q.Args.MarshalBinary())), q)
}

// profile returns a record that must not be changed.
func (rs *Records) profile(key poolKey) *Queue {
	return must(lookUp(&decodedProfiles, rs.profiles.get(key), func(b []byte) (*Queue, error) {
		r := wire.NewReader(b)
		args, err := decodeArguments(r.Bytes())
		q := readProfile(r)
		q.Args = args
		return q, err
	}))
}

// Len counts the records.
func (rs *Records) Len() int { return rs.slots.Len() }

// Has reports whether there is a record.
func (rs *Records) Has(id ident.Group) bool { return rs.slots.Has(id) }

// IDs returns the IDs in order.
func (rs *Records) IDs() []ident.Group { return rs.slots.Keys() }

// Get returns a record, or nil.
func (rs *Records) Get(id ident.Group) *Queue {
	item, found := rs.slots.Get(id)
	if !found {
		return nil
	}
	return rs.decode(id, item)
}

func (rs *Records) decode(id ident.Group, item flat.Item[slot]) *Queue {
	if item.Value == (slot{}) {
		return rs.whole.Get(id)
	}
	p := readPooledPlacing(rs.placings.get(item.Value.placing))
	q := p.fill(new(Queue), rs.profile(item.Value.profile))
	q.Group, q.Name = id, string(item.Bytes)
	return q
}

// Like is Get for a caller that needs neither the ID nor the name. It decodes nothing for a run of similar queues.
// The result lasts only until the next call, so two goroutines may not call it.
func (rs *Records) Like(id ident.Group) *Queue {
	s := rs.slots.Value(id)
	if s == (slot{}) {
		return rs.whole.Get(id)
	}
	return rs.likeSlot(s)
}

func (rs *Records) likeSlot(s slot) *Queue {
	if rs.last == nil {
		rs.last = new(likeness)
	}
	l := rs.last
	if l.slot.placing != s.placing {
		l.placing = readPooledPlacing(rs.placings.get(s.placing))
	}
	if l.slot != s {
		l.slot = s
		l.placing.fill(&l.record, rs.profile(s.profile))
	}
	return &l.record
}

// Brief returns a queue's name, which lasts until the Records are changed. Of the record, only the declaration and the settings may be read.
func (rs *Records) Brief(id ident.Group) (name []byte, profile *Queue) {
	item, _ := rs.slots.Get(id)
	if item.Value == (slot{}) {
		return item.Bytes, rs.whole.Get(id)
	}
	return item.Bytes, rs.profile(item.Value.profile)
}

// name returns bytes that last until the Records are changed.
func (rs *Records) name(id ident.Group) (name []byte, found bool) {
	item, found := rs.slots.Get(id)
	return item.Bytes, found
}

// Put adds or replaces a record.
func (rs *Records) Put(q *Queue) {
	var s slot
	if p := placingOf(q); p.isOfMember(q.Group) && q.hasSmallArguments() {
		var scratch [256]byte
		s = slot{rs.profiles.acquire(appendPooledProfile(scratch[:0], q), 1), rs.placings.acquire(p.appendPooled(scratch[:0]), 1)}
	}
	rs.release(q.Group, s == slot{})
	if rs.slots.Put(q.Group, s, []byte(q.Name)); s == (slot{}) {
		rs.whole.Put(q.Group, q)
	}
}

// Delete removes a record, if there is one.
func (rs *Records) Delete(id ident.Group) {
	rs.release(id, false)
	rs.slots.Delete(id)
}

func (rs *Records) release(id ident.Group, keepsWhole bool) {
	switch old := rs.slots.Value(id); {
	case old != slot{}:
		rs.profiles.release(old.profile)
		rs.placings.release(old.placing)
		if rs.last != nil {
			rs.last.slot = slot{} // Its keys may come to mean something else.
		}
	case !keepsWhole:
		rs.whole.Delete(id)
	}
}

// All yields the records in order.
func (rs *Records) All() iter.Seq[*Queue] {
	return func(yield func(*Queue) bool) {
		for id, item := range rs.slots.All() {
			if !yield(rs.decode(id, item)) {
				return
			}
		}
	}
}

// Freeze returns a copy that other goroutines may read.
func (rs *Records) Freeze() *Records {
	return &Records{slots: rs.slots.Freeze(), whole: *rs.whole.Freeze(), profiles: pool{rs.profiles.users.Freeze()}, placings: pool{rs.placings.users.Freeze()}}
}

// pool keeps each of some byte strings once, for as long as it has users.
type pool struct{ users flat.Map[poolKey, int] }

// poolKey is a string's hash, or else the next that is free. It is never zero, and differs from process to process.
type poolKey uint32

func (p *pool) acquire(b []byte, users int) poolKey {
	for key := poolKey(maphash.Bytes(memoSeed, b)); ; key++ {
		if item, isTaken := p.users.Get(key); key != 0 && (!isTaken || bytes.Equal(item.Bytes, b)) {
			p.users.Put(key, item.Value+users, b)
			return key
		}
	}
}

func (p *pool) addUsers(key poolKey, users int) {
	item, _ := p.users.Get(key)
	if item.Value+users == 0 {
		p.users.Delete(key)
	} else {
		p.users.Put(key, item.Value+users, item.Bytes)
	}
}

func (p *pool) release(key poolKey) { p.addUsers(key, -1) }

func (p *pool) get(key poolKey) []byte {
	item, _ := p.users.Get(key)
	return item.Bytes
}
