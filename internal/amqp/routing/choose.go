package routing

import (
	"github.com/drover-mq/drover/internal/base/ident"
)

// These types of exchange send each message along one of their bindings. They ignore the bindings' keys.
const (
	// ModulusHash chooses by the routing key.
	ModulusHash = "x-modulus-hash"
	// LocalRandom chooses at random, among the queues on the publisher's node if it has any.
	LocalRandom = "x-local-random"
)

// ChoosesOne reports whether a type of exchange sends each message along only one of its bindings.
func ChoosesOne(kind string) bool {
	return kind == ConsistentHash || kind == ModulusHash || kind == LocalRandom
}

// A chooser is a Table that sends each message along only one of its bindings.
type chooser interface{ choosesOne() }

func (*rendezvous) choosesOne() {}

// newEvenRendezvous gives every binding the same weight.
func newEvenRendezvous(hash func(*message) uint64) *rendezvous {
	return &rendezvous{fanout: fanout{positions: positions{}}, hash: hash, even: true}
}

// A Locator is a Finder that routes each message once, on its publisher's node.
type Locator interface {
	// IsLocal reports whether this node has a copy of a queue.
	IsLocal(ident.Group) bool
	// IntN returns a random number from 0 to n-1.
	IntN(n int) int
}

// A Repeater is a Finder that may route one message many times, on any node, as happens to a dead letter.
type Repeater interface {
	// Position tells the message from others. Its headers cannot, since the time in x-death differs between walks.
	Position() uint64
}

// localRandom chooses by a hash unless its Finder is a Locator. A Repeater's message would reach a second queue if the choice changed.
type localRandom struct{ *rendezvous }

func newLocalRandom() localRandom {
	return localRandom{newEvenRendezvous(func(m *message) uint64 {
		hash := hashKey(m)
		if r, repeats := m.finder.(Repeater); repeats {
			hash += r.Position()
		}
		return hash
	})}
}

func (r localRandom) match(m *message, out []Target) []Target {
	node, locates := m.finder.(Locator)
	if !locates {
		return r.rendezvous.match(m, out)
	}
	if len(r.all) == 0 || !m.spend(len(r.all)*lookupSteps+targetSteps) {
		return out
	}
	before := len(out)
	for i := range r.all {
		if to := r.all[i].to; to.Group != 0 && node.IsLocal(to.Group) && m.unattended.lacks(to) {
			out = append(out, to)
		}
	}
	if len(out) == before && len(m.unattended) > 0 {
		for i := range r.all {
			if to := r.all[i].to; m.unattended.lacks(to) {
				out = append(out, to)
			}
		}
	}
	if best := out[before:]; len(best) > 0 {
		return append(out[:before], best[node.IntN(len(best))])
	}
	return append(out, r.all[node.IntN(len(r.all))].to)
}
