// Package routing finds the queues that a message goes to. It is pure.
//
// A Table indexes one exchange's bindings, and changes one binding at a time.
// A Walker follows a message through tables: along exchange-to-exchange
// bindings, and to an alternate exchange where nothing matches. It visits each
// exchange once, so cycles are harmless, and names each queue once, in an order
// that depends on nothing but the bindings.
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
// removing one that is not, changes nothing.
type Table interface {
	Add(Binding)
	Remove(Binding)
	// match appends the targets that m matches, perhaps more than once.
	match(m *message, out []Target) []Target
}

// NewTable returns an empty table for a type of exchange. Any type but fanout,
// topic and headers is direct.
func NewTable(exchangeType string) Table {
	switch exchangeType {
	case "fanout":
		return new(fanout)
	case "topic":
		return new(topic)
	case "headers":
		return new(headers)
	}
	return direct{}
}

// bindings is a set, in order of target.
type bindings []Binding

// find returns where b is, or where it belongs.
func (s bindings) find(b Binding) (int, bool) {
	order := func(x, y Binding) int { return cmp.Or(x.To.compare(y.To), cmp.Compare(x.Key, y.Key)) }
	i, _ := slices.BinarySearchFunc(s, b, order)
	for ; i < len(s) && order(s[i], b) == 0; i++ {
		if s[i].Args.Equal(b.Args) {
			return i, true
		}
	}
	return i, false
}

func (s *bindings) Add(b Binding) {
	if i, found := s.find(b); !found {
		*s = slices.Insert(*s, i, b)
	}
}

func (s *bindings) Remove(b Binding) {
	if i, found := s.find(b); found {
		*s = slices.Delete(*s, i, i+1)
	}
}

func (s bindings) appendTargets(out []Target) []Target {
	for i := range s {
		out = append(out, s[i].To)
	}
	return out
}

type fanout struct{ bindings }

func (f *fanout) match(_ *message, out []Target) []Target { return f.appendTargets(out) }

type direct map[string]bindings

func (d direct) Add(b Binding) {
	s := d[b.Key]
	s.Add(b)
	d[b.Key] = s
}

func (d direct) Remove(b Binding) {
	s := d[b.Key]
	if s.Remove(b); len(s) == 0 {
		delete(d, b.Key)
	} else {
		d[b.Key] = s
	}
}

func (d direct) match(m *message, out []Target) []Target {
	for _, key := range m.keys {
		out = d[key].appendTargets(out)
	}
	return out
}
