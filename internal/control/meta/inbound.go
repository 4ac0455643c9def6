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
