package meta

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// bindingSet has the bindings that start at one exchange, by the serial that each got when it was made.
// They are kept as bytes, and decoded when they are asked for.
type bindingSet struct {
	source Name
	items  flat.Set[uint64]
}

// storedBinding is a binding whose parts are still in some buffer.
type storedBinding struct {
	toExchange                  bool
	group                       ident.Group
	askedForAt, stage           uint64
	destination, key, arguments []byte
}

func storedOf(b *Binding) storedBinding {
	return storedBinding{b.ToExchange, b.Group, b.AskedForAt, b.Stage, []byte(b.Destination), []byte(b.Key), must(b.Args.MarshalBinary())}
}

func readStoredBinding(b []byte) storedBinding {
	r := wire.NewReader(b)
	return storedBinding{r.Bool(), ident.Group(r.Uint()), r.Uint(), r.Uint(), r.Bytes(), r.Bytes(), r.Take(r.Len())}
}

func (b *storedBinding) decode(source Name) Binding {
	return Binding{
		VHost: source.VHost, Source: source.Name, Destination: string(b.destination), ToExchange: b.toExchange, Group: b.group,
		Key: string(b.key), Args: must(decodeArguments(b.arguments)), AskedForAt: b.askedForAt, Stage: b.stage,
	}
}

func (s *bindingSet) Len() int { return s.items.Len() }

func (s *bindingSet) Put(serial uint64, b *Binding) { s.putStored(serial, new(storedOf(b))) }

func (s *bindingSet) putStored(serial uint64, b *storedBinding) {
	var scratch [256]byte
	head := wire.Uint(wire.Uint(wire.Uint(wire.Bool(scratch[:0], b.toExchange), b.group), b.askedForAt), b.stage)
	s.items.Put(serial, struct{}{}, append(wire.Bytes(wire.Bytes(head, b.destination), b.key), b.arguments...))
}

// stored takes the serial of a binding that exists. The result lasts until the set is changed.
func (s *bindingSet) stored(serial uint64) storedBinding {
	item, _ := s.items.Get(serial)
	return readStoredBinding(item.Bytes)
}

// Get takes the serial of a binding that exists.
func (s *bindingSet) Get(serial uint64) *Binding { return new(new(s.stored(serial)).decode(s.source)) }

func (s *bindingSet) Delete(serial uint64) { s.items.Delete(serial) }

// Freeze returns a copy that other goroutines may read.
func (s *bindingSet) Freeze() *bindingSet { return &bindingSet{s.source, s.items.Freeze()} }

// allStored yields the bindings, oldest first.
func (s *bindingSet) allStored(yield func(storedBinding) bool) {
	for _, item := range s.items.All() {
		if !yield(readStoredBinding(item.Bytes)) {
			return
		}
	}
}

// From yields the bindings from a serial on.
func (s *bindingSet) From(serial uint64) iter.Seq2[uint64, Binding] {
	return func(yield func(uint64, Binding) bool) {
		for serial, item := range s.items.From(serial) {
			if !yield(serial, new(readStoredBinding(item.Bytes)).decode(s.source)) {
				return
			}
		}
	}
}

// Values returns the bindings, oldest first.
func (s *bindingSet) Values() []*Binding {
	all, pointers := make([]Binding, 0, s.Len()), make([]*Binding, 0, s.Len())
	for _, b := range s.From(0) {
		all = append(all, b)
		pointers = append(pointers, &all[len(all)-1])
	}
	return pointers
}
