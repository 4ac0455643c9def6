// Package sweep visits tens of thousands of sessions or copies, a few in each turn of the loop.
package sweep

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
)

// A Cost is the time that a visit takes or causes, in tenths of a microsecond.
type Cost int

const (
	// Passed is the cost of an item that needed nothing, and Served of one that then sends a message.
	Passed Cost = 1
	Served Cost = 40
	// turnCost is when a sweep goes on in a later turn.
	turnCost Cost = 4000
)

// A Slot is an item's place in a Set. The zero value is in none.
type Slot int32

// Set has items in an order that depends only on the calls made.
type Set[T any] struct {
	loop  loop.Loop
	slot  func(*T) *Slot
	items []*T
}

// NewSet returns an empty set. Each item keeps a Slot for it.
func NewSet[T any](l loop.Loop, slot func(*T) *Slot) *Set[T] { return &Set[T]{loop: l, slot: slot} }

// Len counts the items.
func (s *Set[T]) Len() int { return len(s.items) }

// Add does nothing if the set has the item.
func (s *Set[T]) Add(item *T) {
	if slot := s.slot(item); *slot == 0 {
		s.items = append(s.items, item)
		*slot = Slot(len(s.items))
	}
}

// Remove does nothing unless it has.
func (s *Set[T]) Remove(item *T) {
	slot, last := *s.slot(item), len(s.items)-1
	if slot == 0 {
		return
	}
	moved := s.items[last]
	s.items[slot-1], *s.slot(moved) = moved, slot
	s.items[last], s.items, *s.slot(item) = nil, s.items[:last], 0
}

// Sweep visits each item that is in the set until its turn, the first few at once, and then calls done, which may be nil.
// If items are removed meanwhile, some may be visited twice.
func (s *Set[T]) Sweep(visit func(*T) Cost, done func()) { s.sweepBelow(len(s.items), visit, done) }

// sweepBelow goes backwards, since a removal moves an item only towards the start.
func (s *Set[T]) sweepBelow(end int, visit func(*T) Cost, done func()) {
	end = min(end, len(s.items))
	for left := turnCost; left > 0 && end > 0; end = min(end-1, len(s.items)) {
		left -= visit(s.items[end-1])
	}
	switch {
	case end > 0:
		s.loop.Post(func() { s.sweepBelow(end, visit, done) })
	case done != nil:
		done()
	}
}

// News is what has happened to some peers' links.
type News map[ident.Node]Change

// Has reports whether there is any of n.
func (news News) Has(n ident.Node) bool { return news[n] != Change{} }

// A Change sums up the events of one link.
type Change struct {
	// WentDown says that the peer stopped answering, and has not come up since.
	WentDown bool
	// MayHaveLost says that it came up or restarted, or that messages to or from it may have been lost.
	MayHaveLost bool
}

// Tell gives the mesh's events to every item. Those that come during a sweep share the next, so a storm of them makes no more work.
func (s *Set[T]) Tell(mesh *peer.Mesh, visit func(*T, News) Cost) {
	h := &herald[T]{set: s, visit: visit}
	mesh.Subscribe(h.note)
}

type herald[T any] struct {
	set        *Set[T]
	visit      func(*T, News) Cost
	untold     News
	isSweeping bool
}

func (h *herald[T]) note(n ident.Node, e peer.Event) {
	if !e.OfLink() {
		return
	}
	if h.untold == nil {
		h.untold = News{}
	}
	was := h.untold[n]
	h.untold[n] = Change{WentDown: e == peer.Down || was.WentDown && e != peer.Up, MayHaveLost: was.MayHaveLost || e != peer.Down}
	if !h.isSweeping {
		h.tell()
	}
}

func (h *herald[T]) tell() {
	news := h.untold
	h.untold, h.isSweeping = nil, news != nil
	if h.isSweeping {
		h.set.Sweep(func(item *T) Cost { return h.visit(item, news) }, h.tell)
	}
}
