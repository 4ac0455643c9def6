package meta

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/wire"
)

// bindingPageBytes take the leader about 1 ms to copy and encode.
const bindingPageBytes = 1 << 20

// FrozenBindings are those that were in force at one version of an exchange.
type FrozenBindings struct {
	set   *bindingSet
	stage uint64
}

// BindingPage is some bindings of one exchange, each as its length and the bytes that a bindingSet has. It needs version.Sixth.
type BindingPage []byte

// FreezeBindings takes the name of an exchange that exists. It copies no binding.
func FreezeBindings(s *State, name Name) *FrozenBindings {
	x := s.VHosts.exchange(name)
	return &FrozenBindings{x.bindings.Freeze(), x.Stage}
}

// Page returns the bindings from a serial on. Next is where the following page begins, or zero if there is none.
func (f *FrozenBindings) Page(from uint64) (page BindingPage, next uint64) {
	visited := 0
	for serial, item := range f.set.items.From(from) {
		if visited >= bindingPageBytes {
			return page, serial
		}
		visited += len(item.Bytes)
		if isStaged := f.stage != 0 && readStoredBinding(item.Bytes).stage == f.stage; !isStaged {
			page = wire.Bytes(page, item.Bytes)
		}
	}
	return page, 0
}

// Bindings yields those of a page, oldest first.
func (p BindingPage) Bindings(source Name) iter.Seq[Binding] {
	return func(yield func(Binding) bool) {
		for r := wire.NewReader(p); r.Len() > 0 && yield(new(readStoredBinding(r.Bytes())).decode(source)); {
		}
	}
}
