// Package seat is the stored form of a shelf's seats. It is pure.
//
// A [Table] never changes once it is built. It has no pointer for each seat, so the collector does not visit them.
// A [Set] says which of its seats are still taken on some node. See docs/internals/shelves.md.
package seat

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Max is the most seats on a shelf.
const Max = 512

// Set has a bit for each seat. The zero value is empty.
type Set [Max / 64]uint64

// Only returns the set of one seat.
func Only(i int) (s Set) {
	s.Add(i)
	return s
}

// Has reports whether a seat is in the set.
func (s *Set) Has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }

// Add puts a seat in the set.
func (s *Set) Add(i int) { s[i/64] |= 1 << (i % 64) }

// Minus returns the seats of s that are not in o.
func (s Set) Minus(o Set) Set {
	for i := range s {
		s[i] &^= o[i]
	}
	return s
}

// Plus returns the seats that are in either.
func (s Set) Plus(o Set) Set {
	for i := range s {
		s[i] |= o[i]
	}
	return s
}

// IsEmpty reports whether the set has no seat.
func (s Set) IsEmpty() bool { return s == Set{} }

// Len counts the seats.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All yields the seats in order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// First returns the set of the first n seats of s.
func (s Set) First(n int) (first Set) {
	for i := range s.All() {
		if n == 0 {
			break
		}
		first.Add(i)
		n--
	}
	return first
}

// Append encodes s, without the bytes after its last seat.
func (s Set) Append(b []byte) []byte {
	var raw [Max / 8]byte
	for i, word := range s {
		binary.LittleEndian.PutUint64(raw[8*i:], word)
	}
	return wire.Bytes(b, bytes.TrimRight(raw[:], "\x00"))
}

// ReadSet reverses Set.Append.
func ReadSet(in *wire.Reader) (s Set) {
	var raw [Max / 8]byte
	if given := in.Bytes(); copy(raw[:], given) < len(given) {
		in.Fail()
	}
	for i := range s {
		s[i] = binary.LittleEndian.Uint64(raw[8*i:])
	}
	return s
}

// Tag is what the owner of the groups requires to be the same for all seats of a shelf.
type Tag struct {
	// Placement is their placement group. GenerationOffset is a queue's generation less that group's, and may have wrapped.
	Placement        ident.Group
	GenerationOffset uint64
}

// Seat is a copy as it was when its shelf was formed. Its slices must not be changed.
type Seat struct {
	Group ident.Group
	// Index and Term are those of its last entry, and Hash is the checksum of its history up to there.
	Index, Term uint64
	Hash        uint32
	// RespilledAt is as in a checkpoint.
	RespilledAt uint64
	// Figures are the owner's, and Note and State the machine's.
	Figures, Note, State []byte
	VHost, Declaration   string
	Name                 []byte
	// Bodies lists the entries whose data the state refers to, as wire.Ascending does. It is empty if there are none.
	// BodyBytes is roughly their size.
	Bodies    []byte
	BodyBytes int64
	// Blocks are the cold ones that it refers to, as cold.Set encodes them, and BlockBytes is their size.
	Blocks     []byte
	BlockBytes int64
}

// Live returns the list that Bodies encodes.
func (s *Seat) Live() []uint64 {
	if len(s.Bodies) == 0 {
		return nil
	}
	return wire.NewReader(s.Bodies).Ascending(1, s.Index)
}

// profile is the part of a label that many queues share.
type profile struct{ vhost, declaration string }

// Table has the seats of one shelf, in the order of their groups.
type Table struct {
	Tag           Tag
	encoded       []byte
	groups        []uint64
	offsets       []uint32 // in encoded
	profiles      []profile
	bodied, filed Set
}

// Encode returns the table of some seats, which are in order and no more than Max.
func Encode(tag Tag, seats []Seat) []byte {
	var profiles []profile
	groups, rows := make([]uint64, len(seats)), make([]byte, 0, 160*len(seats))
	for i := range seats {
		s := &seats[i]
		p := profile{s.VHost, s.Declaration}
		at := slices.Index(profiles, p)
		if at < 0 {
			at, profiles = len(profiles), append(profiles, p)
		}
		groups[i] = uint64(s.Group)
		rows = wire.Bytes(wire.Uint(wire.Uint(rows, s.Index), s.Term), s.Figures)
		rows = wire.Int(wire.Bytes(wire.Uint(wire.Uint(rows, s.Hash), s.RespilledAt), s.Bodies), s.BodyBytes)
		if rows = wire.Bytes(rows, s.Blocks); len(s.Blocks) > 0 {
			rows = wire.Int(rows, s.BlockBytes)
		}
		rows = wire.Bytes(wire.Bytes(wire.Bytes(wire.Count(rows, at), s.Name), s.Note), s.State)
	}
	b := wire.Ascending(wire.Uint(wire.Uint(nil, tag.Placement), tag.GenerationOffset), groups)
	b = wire.Count(b, len(profiles))
	for _, p := range profiles {
		b = wire.Bytes(wire.Bytes(b, p.vhost), p.declaration)
	}
	return append(b, rows...)
}

// Decode reverses Encode. The table keeps a copy of the bytes.
func Decode(encoded []byte) (*Table, error) {
	t := &Table{encoded: bytes.Clone(encoded)}
	in := wire.NewReader(t.encoded)
	t.Tag = Tag{ident.Group(in.Uint()), in.Uint()}
	t.groups = in.Ascending(1, uint64(ident.FirstShelf-1))
	for range in.Count() {
		t.profiles = append(t.profiles, profile{in.Text(), in.Text()})
	}
	if len(t.groups) == 0 || len(t.groups) > Max || t.groups[0] <= uint64(ident.MetaGroup) {
		return nil, wire.ErrMalformed
	}
	t.offsets = make([]uint32, len(t.groups))
	for i := range t.groups {
		t.offsets[i] = uint32(len(t.encoded) - in.Len())
		var s Seat
		if t.read(in, &s); len(s.Bodies)+len(s.Blocks) > 0 {
			t.bodied.Add(i)
		}
		if len(s.Blocks) > 0 {
			t.filed.Add(i)
		}
	}
	return t, in.Err()
}

// counterMax keeps a seat's index and term far from overflow.
const counterMax = 1 << 61

func (t *Table) read(in *wire.Reader, s *Seat) {
	s.Index, s.Term, s.Figures = in.Uint(), in.Uint(), in.Bytes()
	s.Hash, s.RespilledAt, s.Bodies, s.BodyBytes = uint32(in.Uint()), in.Uint(), in.Bytes(), in.Int()
	if s.Blocks = in.Bytes(); len(s.Blocks) > 0 {
		s.BlockBytes = in.Int()
	}
	at := in.Uint()
	if at >= uint64(len(t.profiles)) || min(s.Index, s.Term) == 0 || max(s.Index, s.Term) >= counterMax {
		in.Fail()
		return
	}
	s.VHost, s.Declaration = t.profiles[at].vhost, t.profiles[at].declaration
	s.Name, s.Note, s.State = in.Bytes(), in.Bytes(), in.Bytes()
}

// Encoded returns the bytes that the table was decoded from.
func (t *Table) Encoded() []byte { return t.encoded }

// Len counts the seats, whether or not they are taken.
func (t *Table) Len() int { return len(t.groups) }

// All returns the set of them.
func (t *Table) All() (all Set) {
	for i := range t.groups {
		all.Add(i)
	}
	return all
}

// Bodied returns the seats that refer to bodies, in the log or in cold blocks.
func (t *Table) Bodied() Set { return t.bodied }

// Filed returns those that refer to cold blocks.
func (t *Table) Filed() Set { return t.filed }

// Group returns a seat's.
func (t *Table) Group(i int) ident.Group { return ident.Group(t.groups[i]) }

// Groups returns those of all seats. The slice is the table's own.
func (t *Table) Groups() []uint64 { return t.groups }

// Find returns the seat of a group.
func (t *Table) Find(g ident.Group) (i int, found bool) {
	return slices.BinarySearch(t.groups, uint64(g))
}

// Seat decodes one, and allocates nothing.
func (t *Table) Seat(i int) (s Seat) {
	t.read(wire.NewReader(t.encoded[t.offsets[i]:]), &s)
	s.Group = t.Group(i)
	return s
}

// Head is the quick part of Seat.
func (t *Table) Head(i int) (index, term uint64, figures []byte) {
	in := wire.NewReader(t.encoded[t.offsets[i]:])
	return in.Uint(), in.Uint(), in.Bytes()
}
