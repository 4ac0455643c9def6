package policy

import (
	"cmp"
	"iter"
	"slices"

	iradix "github.com/hashicorp/go-immutable-radix/v2"
)

// Set is the policies of a vhost, and its defaults. It is immutable, and a changed Set shares most of its memory
// with the one before. Nil is the empty set.
type Set struct {
	byName *iradix.Tree[*Compiled]
	// byLiteral has each policy under one string that is in every name which it matches, or under "".
	// A name is tried only against those, so it costs little however many other policies there are.
	byLiteral *iradix.Tree[[]*Compiled]
	defaults  Defaults
}

var noPolicies = &Set{byName: iradix.New[*Compiled](), byLiteral: iradix.New[[]*Compiled]()}

// Match names the policy and the operator policy that apply to a name. Either may be empty.
type Match struct {
	Policy, OperatorPolicy string
	// Displaced is the policy that RabbitMQ would apply, if it would skip Policy for the queue's type. It needs version.Fourth: see Under.
	Displaced string `cbor:",omitempty" json:",omitempty"`
}

// Names returns all three.
func (m Match) Names() []string { return []string{m.Policy, m.OperatorPolicy, m.Displaced} }

// policiesOf returns nil in the place of each that is missing.
func (s *Set) policiesOf(m Match) [3]*Compiled {
	return [...]*Compiled{s.Get(m.Policy, false), s.Get(m.OperatorPolicy, true), s.Get(m.Displaced, false)}
}

func nameKey(name string, operator bool) []byte {
	if operator {
		return []byte(name + "\x00o")
	}
	return []byte(name + "\x00p")
}

// Len counts the policies.
func (s *Set) Len() int {
	if s == nil {
		return 0
	}
	return s.byName.Len()
}

// All yields the policies in order of name.
func (s *Set) All(yield func(*Compiled) bool) {
	if s != nil {
		s.byName.Root().Walk(func(_ []byte, c *Compiled) (stop bool) { return !yield(c) })
	}
}

// After yields the policies that All would yield after the given one, which need not exist.
func (s *Set) After(name string, operator bool) iter.Seq[*Compiled] {
	return func(yield func(*Compiled) bool) {
		if s == nil {
			return
		}
		rest := s.byName.Root().Iterator()
		rest.SeekLowerBound(append(nameKey(name, operator), 0))
		for _, c, more := rest.Next(); more && yield(c); _, c, more = rest.Next() {
		}
	}
}

// Get returns a policy, or nil.
func (s *Set) Get(name string, operator bool) *Compiled {
	if s == nil || name == "" {
		return nil
	}
	c, _ := s.byName.Get(nameKey(name, operator))
	return c
}

// Digest returns that of the policies which a Match names, as they are in this Set.
func (s *Set) Digest(m Match) (d Digest) {
	for _, c := range s.policiesOf(m) {
		if c != nil {
			d ^= c.digest
		}
	}
	return d
}

// Shares reports whether a later Set still has the very policies that a Match names. One that was set again does not count.
func (s *Set) Shares(later *Set, m Match) bool {
	return s.policiesOf(m) == later.policiesOf(m)
}

// named returns a policy, or the zero Policy.
func (s *Set) named(name string, operator bool) Policy {
	if c := s.Get(name, operator); c != nil {
		return c.Policy
	}
	return Policy{}
}

// With returns a Set that has a policy, in place of any of the same name.
func (s *Set) With(p *Compiled) *Set {
	next := *cmp.Or(s, noPolicies).Without(p.Name, p.Operator)
	c := *p
	if literals := c.Matcher.Literals(); len(literals) > 0 {
		// The rarest literal tells it from the others best: the last of ^app.orders.1234$, for example.
		c.literal = slices.MinFunc(literals, func(a, b string) int {
			return cmp.Or(cmp.Compare(len(next.under(a)), len(next.under(b))), cmp.Compare(len(b), len(a)))
		})
	}
	next.byName, _, _ = next.byName.Insert(nameKey(c.Name, c.Operator), &c)
	next.byLiteral, _, _ = next.byLiteral.Insert([]byte(c.literal), append(slices.Clip(next.under(c.literal)), &c))
	return &next
}

// Without returns a Set that lacks a policy.
func (s *Set) Without(name string, operator bool) *Set {
	gone := s.Get(name, operator)
	if gone == nil {
		return s
	}
	next := *s
	next.byName, _, _ = s.byName.Delete(nameKey(name, operator))
	if rest := slices.DeleteFunc(slices.Clone(s.under(gone.literal)), func(c *Compiled) bool { return c == gone }); len(rest) > 0 {
		next.byLiteral, _, _ = s.byLiteral.Insert([]byte(gone.literal), rest)
	} else {
		next.byLiteral, _, _ = s.byLiteral.Delete([]byte(gone.literal))
	}
	return &next
}

func (s *Set) under(literal string) []*Compiled {
	policies, _ := s.byLiteral.Get([]byte(literal))
	return policies
}

// MatchQueue finds a queue's policies, and says how many steps that may have taken. Nothing but
// the memory for patterns bounds those, so it must not be called on the loop.
func (s *Set) MatchQueue(q Queue) (m Match, steps int) {
	names := q.Names()
	m, steps = s.match(names, func(c *Compiled) bool { return c.reaches(q.Type()) })
	if !s.named(m.Policy, false).isForAnotherType(q) {
		return m, steps
	}
	next, more := s.match(names, func(c *Compiled) bool { return !c.Operator && c.reaches(q.Type()) && !c.isForAnotherType(q) })
	m.Displaced = next.Policy
	return m, steps + more
}

// MatchExchange is MatchQueue for an exchange.
func (s *Set) MatchExchange(name string) (m Match, steps int) {
	return s.match([]string{name}, func(c *Compiled) bool { return c.reaches(exchange) })
}

func (p Policy) reaches(kind string) bool { return slices.Contains(reach[p.ApplyTo], kind) }

func (s *Set) match(names []string, isEligible func(*Compiled) bool) (m Match, steps int) {
	var own, operators *Compiled
	for _, name := range names {
		for _, c := range slices.Concat(s.candidates(name)...) {
			best, bestName := &own, &m.Policy
			if c.Operator {
				best, bestName = &operators, &m.OperatorPolicy
			}
			if !isEligible(c) || *best != nil && !c.outranks(*best) {
				continue
			}
			if steps += c.Matcher.Size() * len(name); c.Matcher.Matches(name) {
				*best, *bestName = c, c.Name
			}
		}
	}
	return m, steps
}

// candidates returns the policies under each literal that is in a name.
func (s *Set) candidates(name string) (found [][]*Compiled) {
	if s == nil {
		return nil
	}
	seen, text := map[*Compiled]bool{}, []byte(name)
	for start := range text {
		s.byLiteral.Root().WalkPath(text[start:], func(_ []byte, policies []*Compiled) (stop bool) {
			if !seen[policies[0]] {
				seen[policies[0]], found = true, append(found, policies)
			}
			return false
		})
	}
	return found
}

func (c *Compiled) outranks(other *Compiled) bool {
	return cmp.Or(cmp.Compare(other.Priority, c.Priority), cmp.Compare(c.Name, other.Name)) < 0
}
