package cold

import (
	"cmp"
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/base/wire"
)

const (
	// BlockBytes is how many addresses a block covers. It is part of the format,
	// and of the replicated state of whoever assigns addresses.
	BlockBytes = 4092
	// AddressMax bounds addresses, so that sums of them cannot overflow.
	AddressMax = BlockBytes << 50
)

// Extent is the addresses from From up to, but not including, To.
type Extent struct{ From, To uint64 }

// Len is the number of addresses.
func (e Extent) Len() uint64 { return e.To - e.From }

// Blocks widens e to whole blocks.
func (e Extent) Blocks() Extent {
	return Extent{e.From / BlockBytes * BlockBytes, (e.To + BlockBytes - 1) / BlockBytes * BlockBytes}
}

// Covers reports whether all of o lies within e.
func (e Extent) Covers(o Extent) bool { return e.From <= o.From && o.To <= e.To }

func (e Extent) contains(address uint64) bool { return e.From <= address && address < e.To }

// Set is a set of addresses: extents in ascending order, of which none is empty
// and no two touch. A Set is never changed, so any goroutine may share it.
type Set []Extent

// SetOf returns the union of some extents. It reorders and reuses the slice.
func SetOf(extents ...Extent) Set {
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.From, b.From) })
	set := extents[:0]
	for _, e := range extents {
		switch last := len(set) - 1; {
		case e.From >= e.To:
		case last >= 0 && e.From <= set[last].To:
			set[last].To = max(set[last].To, e.To)
		default:
			set = append(set, e)
		}
	}
	if len(set) == 0 {
		return nil
	}
	return set
}

// Union returns the addresses that are in either set.
func (s Set) Union(o Set) Set {
	if len(o) == 0 {
		return s
	}
	return SetOf(slices.Concat(s, o)...)
}

// Minus returns the addresses of s that are not in o.
func (s Set) Minus(o Set) (rest Set) {
	for _, e := range s {
		for o = o.from(e.From); len(o) > 0 && o[0].From < e.To && e.From < e.To; o = o.from(e.From) {
			if e.From < o[0].From {
				rest = append(rest, Extent{e.From, o[0].From})
			}
			e.From = min(o[0].To, e.To)
		}
		if e.From < e.To {
			rest = append(rest, e)
		}
	}
	return rest
}

// Intersect returns the addresses that are in both sets.
func (s Set) Intersect(o Set) Set { return s.Minus(s.Minus(o)) }

// Len is the number of addresses.
func (s Set) Len() (n uint64) {
	for _, e := range s {
		n += e.Len()
	}
	return n
}

// from returns the extents that end after an address.
func (s Set) from(address uint64) Set {
	return s[sort.Search(len(s), func(i int) bool { return s[i].To > address }):]
}

// find returns the extent that contains an address.
func (s Set) find(address uint64) (Extent, bool) {
	if rest := s.from(address); len(rest) > 0 && rest[0].contains(address) {
		return rest[0], true
	}
	return Extent{}, false
}

func (s Set) overlaps(e Extent) bool {
	rest := s.from(e.From)
	return len(rest) > 0 && rest[0].From < e.To
}

// append encodes a set of whole blocks.
func (s Set) append(b []byte) []byte {
	b = wire.Count(b, len(s))
	var previous uint64
	for _, e := range s {
		b = wire.Uint(wire.Uint(b, (e.From-previous)/BlockBytes), e.Len()/BlockBytes)
		previous = e.To
	}
	return b
}

// Encode is for a set of whole blocks. An empty one takes no bytes.
func (s Set) Encode() []byte {
	if len(s) == 0 {
		return nil
	}
	return s.append(nil)
}

// DecodeSet reverses Encode.
func DecodeSet(b []byte) Set { return readSet(wire.NewReader(b)) }

// DiskBytes is the size on disk of a set of whole blocks.
func (s Set) DiskBytes() int64 { return diskBytes(s.Len()) }

func readSet(r *wire.Reader) Set {
	var extents []Extent
	var previous uint64
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		from := previous + readBlocks(r)
		previous = from + readBlocks(r)
		if previous > AddressMax {
			r.Fail()
		}
		extents = append(extents, Extent{from, previous})
	}
	return SetOf(extents...)
}

// readBlocks reads a number of blocks, and returns it in bytes.
func readBlocks(r *wire.Reader) uint64 {
	blocks := r.Uint()
	if blocks > AddressMax/BlockBytes {
		r.Fail()
		return 0
	}
	return blocks * BlockBytes
}
