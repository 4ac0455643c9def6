package meta

import "iter"

// inbound finds the bindings that lead to one destination, and gives the serial that each has in its exchange.
// Most destinations have a single binding, for which a map would take several times the memory of the binding itself.
type inbound struct {
	only   *Binding
	serial uint64               // of only
	many   map[bindingID]uint64 // takes the place of only from the second binding on
}

func (in inbound) len() int {
	if in.only != nil {
		return 1
	}
	return len(in.many)
}

// ids yields in no fixed order.
func (in inbound) ids() iter.Seq[bindingID] {
	return func(yield func(bindingID) bool) {
		if in.only != nil {
			yield(in.only.id())
		}
		for id := range in.many {
			if !yield(id) {
				return
			}
		}
	}
}

// serial returns that of a binding, or zero if there is no such binding.
func (v *vhost) serial(id bindingID) uint64 {
	in := v.inbound[id.to]
	if in.only != nil && in.only.id() == id {
		return in.serial
	}
	return in.many[id]
}

// sourcesOf returns copies of the exchanges that lead to a destination, with only the bindings that do.
func (v *vhost) sourcesOf(to destination) map[string]*exchange {
	sources := map[string]*exchange{}
	for id := range v.inbound[to].ids() {
		x, serial := v.exchanges[id.source], v.serial(id)
		if sources[x.Name] == nil {
			sources[x.Name] = &exchange{Exchange: x.Exchange}
		}
		sources[x.Name].bindings.Put(serial, x.bindings.Get(serial))
	}
	return sources
}

func (v *vhost) addInbound(b *Binding, serial uint64) {
	to := destination{b.Destination, b.ToExchange}
	switch in := v.inbound[to]; {
	case in.only != nil:
		v.inbound[to] = inbound{many: map[bindingID]uint64{in.only.id(): in.serial, b.id(): serial}}
	case in.many != nil:
		in.many[b.id()] = serial
	default:
		v.inbound[to] = inbound{only: b, serial: serial}
	}
}

// dropInbound takes the ID of a binding that exists.
func (v *vhost) dropInbound(id bindingID) {
	in := v.inbound[id.to]
	if delete(in.many, id); len(in.many) == 0 {
		delete(v.inbound, id.to)
	}
}
