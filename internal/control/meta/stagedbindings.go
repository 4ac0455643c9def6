package meta

import (
	"maps"
)

// A binding that an import makes is staged: it is stored and listed, but routes nothing until its hold reaches Opening.
// Otherwise it could bring messages to a queue that still has its old limit, or to an exchange that still lacks its alternate.
// It is staged while it has the Stage of its exchange, so all of an exchange's take effect by one assignment.

func (e *Exchange) stages(b *Binding) bool { return e.Stage != 0 && b.Stage == e.Stage }

// AwaitsImport reports whether the exchange is closed, or has bindings that are not in force yet.
func (e *Exchange) AwaitsImport() bool { return e.Closed() || e.Stage != 0 }

// BindingsInForce is Bindings without those that are staged.
func (t *VHostTable) BindingsInForce(name Name) []*Binding {
	x := t.exchange(name)
	if x == nil || x.Stage == 0 {
		return t.Bindings(name)
	}
	return without(t.Bindings(name), x.stages)
}

// stageOf returns the Stage for a new binding of an import.
func (s *State) stageOf(x *exchange) uint64 {
	if s.reopen(x.VHost); x.Stage == 0 {
		x.Stage = s.Holds[x.VHost].Step
		s.VHosts.rerouted(x, nil, false)
	}
	return x.Stage
}

// endStages puts the staged bindings of the chosen exchanges in force, and removes those of the others.
func (t *VHostTable) endStages(v *vhost, keeps func(*exchange) bool) {
	staging := maps.Clone(v.exchanges)
	maps.DeleteFunc(staging, func(_ string, x *exchange) bool { return x.Stage == 0 })
	for _, name := range sortedKeys(staging) {
		x := staging[name]
		if !keeps(x) {
			for _, b := range x.bindings.Values() {
				if x.stages(b) {
					t.unlink(v, x, b.id())
				}
			}
		}
		x.Stage = 0
		t.rerouted(x, nil, false)
	}
}
