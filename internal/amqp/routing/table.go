// Package routing finds the queues that a message goes to. It is pure.
//
// A Table indexes one exchange's bindings, and changes one binding at a time.
// A Walker follows a message through tables: along exchange-to-exchange
// bindings, and to an alternate exchange where nothing matches. It visits each
// exchange once, so cycles are harmless, and names each queue once, in an order
// that depends on nothing but the bindings.
//
// A walk runs on the loop, and its cost is the product of things that a client
// chooses: keys, words, bindings and exchanges. So it counts its steps, and stops
// at StepsMax.
//
// Tables and Walkers keep scratch space, so that routing by key allocates
// nothing. They are not safe for concurrent use.
package routing

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
)

// Target is where a binding leads.
type Target struct {
	Name  string
	Group ident.Group // of the queue; zero for an exchange
}

func (t Target) compare(u Target) int {
	if t.Group != u.Group {
		return cmp.Compare(t.Group, u.Group)
	}
	return cmp.Compare(t.Name, u.Name)
}

// Binding is one entry of a Table.
type Binding struct {
	Key  string
	Args amqp.Table
	To   Target
}

// Table holds the bindings of one exchange. Adding a binding that is there, or
// removing one that is not, changes nothing. Either costs the same however many there are.
type Table interface {
	Add(Binding)
	Remove(Binding)
	// match appends the targets that m matches, perhaps more than once. It stops
	// early if m runs out of steps.
	match(m *message, out []Target) []Target
}

// NewTable returns an empty table for an exchange of some type and arguments. A
// type that it does not know is direct.
func NewTable(exchangeType string, args amqp.Table) Table {
	switch exchangeType {
	case ConsistentHash:
		return newRendezvous(args)
	case ModulusHash:
		return newEvenRendezvous(hashKey)
	case LocalRandom:
		return newLocalRandom()
	case FederationUpstream:
		return newUpstream(args)
	case "fanout":
		return &fanout{positions: positions{}}
	case "topic":
		return &topic{edges: map[edge]*topicNode{}, positions: positions{}}
	case "headers":
		return &headers{fanout{positions: positions{}}}
	}
	return &direct{positions: positions{}, byKey: map[string]bindings{}}
}

// identity tells bindings apart by the bytes of their arguments, which the metadata never changes.
type identity struct {
	key, args string
	to        Target
}

func identify(b Binding) identity {
	args, _ := b.Args.MarshalBinary() // They were decoded, so they encode.
	return identity{b.Key, string(args), b.To}
}

// bindings is the part of a table that one key leads to, in no order.
type bindings []entry

type entry struct {
	identity
	table amqp.Table // args, decoded
}

func (s bindings) appendTargets(m *message, out []Target) []Target {
	if !m.spend(len(s) * targetSteps) {
		return out
	}
	for i := range s {
		out = append(out, s[i].to)
	}
	return out
}

// positions says where each of a table's bindings is in its list.
type positions map[identity]int

func (p positions) add(s bindings, b Binding) bindings {
	id := identify(b)
	if _, present := p[id]; present {
		return s
	}
	p[id] = len(s)
	return append(s, entry{id, b.Args})
}

func (p positions) remove(s bindings, b Binding) bindings {
	id := identify(b)
	i, present := p[id]
	if !present {
		return s
	}
	last := len(s) - 1
	s[i], p[s[last].identity] = s[last], i
	s[last] = entry{}
	delete(p, id)
	return s[:last]
}

// shortList is how many bindings of one key are searched, and not given positions. Most keys have one.
const shortList = 8

// addToKey is add for a table that has a list for each key.
func (p positions) addToKey(s bindings, b Binding) bindings {
	if len(s) > shortList {
		return p.add(s, b)
	}
	id := identify(b)
	if s.index(id) >= 0 {
		return s
	}
	s = append(s, entry{id, b.Args})
	if len(s) > shortList {
		for i := range s {
			p[s[i].identity] = i
		}
	}
	return s
}

// removeFromKey is remove for such a table.
func (p positions) removeFromKey(s bindings, b Binding) bindings {
	if len(s) <= shortList {
		if i := s.index(identify(b)); i >= 0 {
			s[i] = s[len(s)-1]
			return slices.Delete(s, len(s)-1, len(s))
		}
		return s
	}
	s = p.remove(s, b)
	if len(s) == shortList {
		for i := range s {
			delete(p, s[i].identity)
		}
	}
	return s
}

func (s bindings) index(id identity) int {
	return slices.IndexFunc(s, func(e entry) bool { return e.identity == id })
}

type fanout struct {
	positions positions
	all       bindings
}

func (f *fanout) Add(b Binding)    { f.all = f.positions.add(f.all, b) }
func (f *fanout) Remove(b Binding) { f.all = f.positions.remove(f.all, b) }

func (f *fanout) match(m *message, out []Target) []Target { return f.all.appendTargets(m, out) }

type direct struct {
	positions positions
	byKey     map[string]bindings
}

func (d *direct) Add(b Binding) { d.byKey[b.Key] = d.positions.addToKey(d.byKey[b.Key], b) }

func (d *direct) Remove(b Binding) {
	d.byKey[b.Key] = d.positions.removeFromKey(d.byKey[b.Key], b)
	if len(d.byKey[b.Key]) == 0 {
		delete(d.byKey, b.Key)
	}
}

func (d *direct) match(m *message, out []Target) []Target {
	if !m.spend(len(m.keys) * lookupSteps) {
		return out
	}
	for _, key := range m.keys {
		out = d.byKey[key].appendTargets(m, out)
	}
	return out
}
