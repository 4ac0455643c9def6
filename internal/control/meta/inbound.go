package meta

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// inbound finds the bindings of a vhost that lead to one destination, and gives the serial that each has in its exchange.
type inbound struct {
	exchanges map[string]*exchange
	// queueNamed returns zero if the vhost has no such queue.
	queueNamed func(name string) ident.Group
	// few has, for each queue with at most fewBindings, the source and the serial of each. That is nearly every queue.
	few  flat.Set[ident.Group]
	many map[destination]map[bindingID]uint64
}

// fewBindings are quick to compare one by one.
const fewBindings = 16

// link is an item of such a list.
type link struct {
	source []byte
	serial uint64
}

func appendLink(b []byte, source string, serial uint64) []byte {
	return wire.Uint(wire.Bytes(b, source), serial)
}

func links(list []byte) iter.Seq[link] {
	return func(yield func(link) bool) {
		for r := wire.NewReader(list); r.Len() > 0 && yield(link{r.Bytes(), r.Uint()}); {
		}
	}
}

func countLinks(list []byte) (n int) {
	for range links(list) {
		n++
	}
	return n
}

func (in *inbound) listOf(to destination) []byte {
	if to.exchange {
		return nil
	}
	item, _ := in.few.Get(in.queueNamed(to.name))
	return item.Bytes
}

func (in *inbound) idOf(l link) bindingID {
	return in.exchanges[string(l.source)].bindings.Get(l.serial).id()
}

func (in *inbound) count(to destination) int { return len(in.many[to]) + countLinks(in.listOf(to)) }

// all yields in no fixed order. The caller must not add or remove any.
func (in *inbound) all(to destination) iter.Seq2[bindingID, uint64] {
	return func(yield func(bindingID, uint64) bool) {
		for l := range links(in.listOf(to)) {
			if !yield(in.idOf(l), l.serial) {
				return
			}
		}
		for id, serial := range in.many[to] {
			if !yield(id, serial) {
				return
			}
		}
	}
}

// serial returns that of a binding, or zero if there is no such binding.
func (in *inbound) serial(id bindingID) uint64 {
	for l := range links(in.listOf(id.to)) {
		if string(l.source) == id.source && string(in.exchanges[id.source].bindings.stored(l.serial).key) == id.key && in.idOf(l) == id {
			return l.serial
		}
	}
	return in.many[id.to][id]
}

// sourcesOf returns copies of the exchanges that lead to a destination, with only the bindings that do.
func (in *inbound) sourcesOf(to destination) map[string]*exchange {
	sources := map[string]*exchange{}
	for id, serial := range in.all(to) {
		x := in.exchanges[id.source]
		if sources[x.Name] == nil {
			sources[x.Name] = newExchange(x.Exchange, 0)
		}
		sources[x.Name].bindings.Put(serial, x.bindings.Get(serial))
	}
	return sources
}

// add takes a binding that its exchange has already.
func (in *inbound) add(b *Binding, serial uint64) {
	to := destination{b.Destination, b.ToExchange}
	list, _ := in.few.Get(b.Group)
	if !to.exchange && in.many[to] == nil && countLinks(list.Bytes) < fewBindings {
		var scratch [64]byte
		in.few.Put(b.Group, struct{}{}, appendLink(append(scratch[:0], list.Bytes...), b.Source, serial))
		return
	}
	if in.many[to] == nil {
		in.many[to] = map[bindingID]uint64{}
	}
	for l := range links(list.Bytes) {
		in.many[to][in.idOf(l)] = l.serial
	}
	in.few.Delete(b.Group)
	in.many[to][b.id()] = serial
}

// remove takes a binding that add was given.
func (in *inbound) remove(b *Binding, serial uint64) {
	list, isListed := in.few.Get(b.Group)
	if to := (destination{b.Destination, b.ToExchange}); !isListed {
		if delete(in.many[to], b.id()); len(in.many[to]) == 0 {
			delete(in.many, to)
		}
		return
	}
	var rest []byte
	for l := range links(list.Bytes) {
		if l.serial != serial {
			rest = appendLink(rest, string(l.source), l.serial)
		}
	}
	if len(rest) == 0 {
		in.few.Delete(b.Group)
	} else {
		in.few.Put(b.Group, struct{}{}, rest)
	}
}

// scanAbove is the number of bindings from which one pass over all destinations is quicker than to look each up.
const scanAbove = 50_000

// removeAll takes those of an exchange.
func (in *inbound) removeAll(from *bindingSet) {
	if from.Len() > scanAbove {
		in.removeByScan(from.source.Name)
		return
	}
	for serial, b := range from.From(0) {
		in.remove(&b, serial)
	}
}

func (in *inbound) removeByScan(source string) {
	var few flat.Set[ident.Group]
	var rest []byte
	for g, list := range in.few.All() {
		rest = rest[:0]
		for l := range links(list.Bytes) {
			if string(l.source) != source {
				rest = wire.Uint(wire.Bytes(rest, l.source), l.serial)
			}
		}
		if len(rest) > 0 {
			few.Put(g, struct{}{}, rest)
		}
	}
	in.few = few
	for to, serials := range in.many {
		kept := map[bindingID]uint64{}
		for id, serial := range serials {
			if id.source != source {
				kept[id] = serial
			}
		}
		in.many[to] = kept
		if len(kept) == 0 {
			delete(in.many, to)
		}
	}
}
