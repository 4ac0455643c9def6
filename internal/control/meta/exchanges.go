package meta

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
)

// exchange is an Exchange with the bindings that start at it.
type exchange struct {
	Exchange
	// version changes with anything that affects routing. No two states of
	// exchanges of one name ever share a version.
	version  uint64
	bindings bindingSet
	// bindingsWeight is the sum of their weights.
	bindingsWeight weight
}

func newExchange(e Exchange, version uint64) *exchange {
	return &exchange{Exchange: e, version: version, bindings: bindingSet{source: Name{e.VHost, e.Name}}}
}

type destination struct {
	name     string
	exchange bool
}

// bindingID tells the bindings of one virtual host apart. It ignores the types that routing does, since RabbitMQ's export does not tell them.
type bindingID struct {
	source    string
	to        destination
	key, args string
}

func (b *Binding) id() bindingID {
	return bindingID{b.Source, destination{b.Destination, b.ToExchange}, b.Key, string(must(routing.PlainArgs(b.Args).MarshalBinary()))}
}

// Lacks returns those of some bindings that d does not have.
func (d *Definitions) Lacks(bindings []Binding) []Binding {
	type inVHost struct {
		vhost string
		bindingID
	}
	has := make(map[inVHost]bool, len(d.Bindings))
	for _, b := range d.Bindings {
		has[inVHost{b.VHost, b.id()}] = true
	}
	return without(bindings, func(b Binding) bool { return has[inVHost{b.VHost, b.id()}] })
}

// RouteChange takes an exchange from one version to the next. Without a
// Binding it says only that whatever was known of the exchange is void.
type RouteChange struct {
	Exchange Name     `cbor:"1,keyasint"`
	From     uint64   `cbor:"2,keyasint"`
	To       uint64   `cbor:"3,keyasint"`
	Binding  *Binding `cbor:"4,keyasint,omitempty"`
	Removed  bool     `cbor:"5,keyasint,omitempty"`
}

func (t *VHostTable) exchange(name Name) *exchange {
	if v := t.vhosts[name.VHost]; v != nil {
		return v.exchanges[name.Name]
	}
	return nil
}

// Exchange returns an exchange and its version, which is 0 if there is none.
func (t *VHostTable) Exchange(name Name) (Exchange, uint64) {
	if x := t.exchange(name); x != nil {
		return x.Exchange, x.version
	}
	return Exchange{}, 0
}

// Bindings returns the bindings that start at an exchange, oldest first.
func (t *VHostTable) Bindings(name Name) []*Binding {
	if x := t.exchange(name); x != nil {
		return x.bindings.Values()
	}
	return nil
}

// ExchangeCount counts the exchanges of all virtual hosts.
func (t *VHostTable) ExchangeCount() (n int) {
	for _, v := range t.vhosts {
		n += len(v.exchanges)
	}
	return n
}

func (t *VHostTable) rerouted(x *exchange, b *Binding, removed bool) {
	if b != nil && x.stages(b) { // No holder of a lease has it.
		return
	}
	t.Routes++
	t.step.changes.Routes = append(t.step.changes.Routes, RouteChange{Name{x.VHost, x.Name}, x.version, t.Routes, b, removed})
	x.version = t.Routes
}

func (t *VHostTable) addExchange(v *vhost, e Exchange) *exchange {
	t.Routes++
	x := newExchange(e, t.Routes)
	v.exchanges[e.Name] = x
	v.countIfClosed(x, 1)
	t.weigh(v, e.weight(), +1)
	return x
}

func (c DeclareExchange) apply(s *State) (r Result, _ *Error) {
	e := c.Exchange
	v, err := s.VHosts.vhost(e.VHost)
	if err != nil {
		return r, err
	}
	if e.Name == "" {
		return r, Errorf(Refused, "operation not permitted on the default exchange")
	}
	x := v.exchanges[e.Name]
	if x == nil {
		if err := e.declaration().Check(s.Upgrade.Active); err != nil {
			return r, invalid(err)
		}
		if err := s.VHosts.checkMatch(e.VHost, c.Match, c.Digest); err != nil {
			return r, err
		}
		if err := s.checkRoom(v, e.VHost); err != nil {
			return r, err
		}
		if err := s.addDelayQueue(v, &e); err != nil {
			return r, err
		}
		e.Alternate, e.HasAlternate = v.policies.Alternate(e.Args, c.Match)
		x, r.Changed = s.VHosts.addExchange(v, e), true
		s.noteNewName(v, e.VHost, e.Name)
	}
	s.VHosts.Routes++
	x.AskedForAt, x.Redeclared = s.VHosts.Routes, x.AutoDelete && x.bindings.Len() > 0
	x.SparedAt = 0
	s.VHosts.setDoomed(x, false)
	s.setEnding(x, false)
	r.Exchange = new(x.Exchange)
	return r, nil
}

func (c DeleteExchange) apply(s *State) (Result, *Error) {
	x := s.VHosts.exchange(Name{c.VHost, c.Name})
	switch {
	case x == nil:
		return Result{}, nil
	case c.AfterGrace:
		return Result{Changed: x.endGrace(s, c.AsOf)}, nil
	case slices.ContainsFunc(standardExchanges, func(e Exchange) bool { return e.Name == c.Name }):
		return Result{}, Errorf(Refused, "deletion of system exchange '%s' in vhost '%s' not allowed", c.Name, c.VHost)
	case c.IfUnused && x.bindings.Len() > 0:
		return Result{}, Errorf(Precondition, "exchange '%s' in vhost '%s' in use", c.Name, c.VHost)
	case overtaken(c.AsOf, x.AskedForAt):
		s.VHosts.setDoomed(x, true)
		return Result{OvertakenAt: s.VHosts.Routes}, nil
	}
	s.deleteExchange(s.VHosts.vhosts[c.VHost], x)
	return Result{Changed: true}, nil
}

func (s *State) deleteExchange(v *vhost, x *exchange) {
	s.dropExchange(v, x)
	s.unbindAll(v, destination{x.Name, true}, false)
}

// dropExchange leaves the bindings that lead to x for the caller to remove.
func (s *State) dropExchange(v *vhost, x *exchange) {
	delete(v.exchanges, x.Name)
	v.countIfClosed(x, -1)
	s.deleteQueue(x.DelayQueue, false)
	s.VHosts.weigh(v, x.weight(), -1)
	s.VHosts.weigh(v, x.bindingsWeight, -1)
	v.inbound.removeAll(&x.bindings)
	s.VHosts.rerouted(x, nil, true)
}

func (c Bind) apply(s *State) (Result, *Error) {
	r, err := s.bind(c.Binding, false)
	if c.ByKey && err == nil {
		r.Changed = s.unbindKey(&c.Binding, c.Binding.id()) || r.Changed
	}
	r.Exchange = s.VHosts.ifEndsWithItsQueue(s.VHosts.exchange(Name{c.Binding.VHost, c.Binding.Source}))
	return r, err
}

// bind stages a new binding if it is imported. Anyone else who asks for a staged binding puts it in force.
func (s *State) bind(b Binding, isImported bool) (Result, *Error) {
	b.Stage = 0
	v, err := s.VHosts.vhost(b.VHost)
	if err != nil {
		return Result{}, err
	}
	if err := v.resolveEnds(&b, &s.Queues); err != nil {
		return Result{}, err
	}
	if b.Group != 0 && s.Queues.Like(b.Group).Delays() {
		return Result{}, NoQueue(Name{b.VHost, b.Destination})
	}
	if err := amqp.CheckArguments(b.Args); err != nil {
		return Result{}, invalid(err)
	}
	x := v.exchanges[b.Source]
	if x.declaration().RoutingType() == routing.ConsistentHash {
		if _, err := routing.Weight(b.Key); err != nil {
			return Result{}, invalid(err)
		}
	}
	if x.declaration().RoutingType() == "headers" { // An import may have taken it for another type.
		if err := routing.CheckArgs(b.Args); err != nil {
			return Result{}, invalid(err)
		}
	}
	if serial := v.inbound.serial(b.id()); serial != 0 {
		old := x.bindings.Get(serial)
		b.Args = old.Args // Routing tables know it by those bytes.
		s.VHosts.askFor(v, &b)
		if x.stages(old) && isImported {
			b.Stage = old.Stage
		} else if x.stages(old) {
			s.VHosts.rerouted(x, &b, false)
		}
		x.bindings.Put(serial, &b)
		return Result{}, nil
	}
	if err := s.checkNewBinding(v, x, &b); err != nil {
		return Result{}, err
	}
	if isImported {
		b.Stage = s.stageOf(x)
	}
	s.VHosts.askFor(v, &b)
	s.VHosts.link(v, x, &b)
	x.Redeclared = false
	s.setEnding(x, false)
	s.VHosts.rerouted(x, &b, false)
	if s.Queues.isUnattended(b.Group) {
		s.VHosts.noteAttendance(x)
	}
	return Result{Changed: true}, nil
}

// resolveEnds checks that both ends of a binding exist, and fills in its Group.
func (v *vhost) resolveEnds(b *Binding, queues *QueueTable) *Error {
	if v.exchanges[b.Source] == nil {
		return NoExchange(Name{b.VHost, b.Source})
	}
	if b.ToExchange {
		if b.Group = 0; v.exchanges[b.Destination] == nil {
			return NoExchange(Name{b.VHost, b.Destination})
		}
	} else if b.Group = queues.named(b.VHost, b.Destination); b.Group == 0 || queues.Like(b.Group).Closed {
		return NoQueue(Name{b.VHost, b.Destination})
	}
	return nil
}

// NoQueue is the error for a queue that does not exist, in RabbitMQ's words.
func NoQueue(n Name) *Error { return Errorf(NotFound, "no queue '%s' in vhost '%s'", n.Name, n.VHost) }

// NoExchange is the error for an exchange that does not exist, in RabbitMQ's words.
func NoExchange(n Name) *Error {
	return Errorf(NotFound, "no exchange '%s' in vhost '%s'", n.Name, n.VHost)
}

// link stores a new binding.
func (t *VHostTable) link(v *vhost, x *exchange, b *Binding) {
	w := b.weight(x)
	t.weigh(v, w, +1)
	x.bindingsWeight.add(w, +1)
	t.nextBinding++
	x.bindings.Put(t.nextBinding, b)
	v.inbound.add(b, t.nextBinding)
}

// unbindKey removes the bindings from an exchange that is never auto-delete, which are like b but for their arguments.
func (s *State) unbindKey(b *Binding, spared bindingID) (hasRemoved bool) {
	v, like := s.VHosts.vhosts[b.VHost], b.id()
	if v == nil {
		return false
	}
	var ids []bindingID
	for id := range v.inbound.all(like.to) {
		if id.source == like.source && id.key == like.key && id != spared {
			ids = append(ids, id)
		}
	}
	if len(ids) > 0 {
		s.VHosts.unlinkAll(v, v.exchanges[like.source], ids)
	}
	return len(ids) > 0
}

func (c Unbind) apply(s *State) (Result, *Error) {
	if c.ByKey {
		return Result{Changed: s.unbindKey(&c.Binding, bindingID{})}, nil
	}
	v, id := s.VHosts.vhosts[c.Binding.VHost], c.Binding.id()
	x := s.VHosts.exchange(Name{c.Binding.VHost, id.source})
	if x == nil || v.inbound.serial(id) == 0 {
		return Result{}, nil
	}
	if overtaken(c.AsOf, x.bindings.Get(v.inbound.serial(id)).AskedForAt) {
		return Result{OvertakenAt: s.VHosts.Routes}, nil
	}
	s.VHosts.rerouted(x, s.VHosts.unlink(v, x, id), true)
	if s.dropIfDeserted(v, x) {
		s.unbindAll(v, destination{x.Name, true}, false)
	}
	return Result{Changed: true, Exchange: s.VHosts.ifEndsWithItsQueue(x)}, nil
}

// RemovalsPerEntry is about the most bindings that one entry removes, unless one command names more. An entry is applied
// in one turn on every voter. It bounds the commands that share an entry, and apart from them what follows by auto-delete.
const RemovalsPerEntry = 5000

// Removals counts the bindings that go with what a command deletes, apart from those that follow by auto-delete.
func (s *State) Removals(cmd Command) int {
	switch c := cmd.(type) {
	case DeleteQueue:
		if q := s.Queues.Record(c.Group); q != nil && s.VHosts.vhosts[q.VHost] != nil {
			return s.VHosts.vhosts[q.VHost].inbound.count(destination{name: q.Name})
		}
	case DeleteExchange:
		if x := s.VHosts.exchange(Name{c.VHost, c.Name}); x != nil {
			return x.bindings.Len() + s.VHosts.vhosts[c.VHost].inbound.count(destination{c.Name, true})
		}
	}
	return 0
}

// dropIfDeserted drops an auto-delete exchange that has just lost its last binding, and reports whether it did.
// If the bindings that lead to it are too many for this entry, it leaves it to a later command.
func (s *State) dropIfDeserted(v *vhost, x *exchange) bool {
	if !x.AutoDelete || x.bindings.Len() > 0 {
		return false
	}
	if s.VHosts.endsWithItsQueue(x) {
		s.setEnding(x, true)
		s.VHosts.setDoomed(x, true)
		return false
	}
	inbound := v.inbound.count(destination{x.Name, true})
	if s.cascaded+inbound > RemovalsPerEntry {
		x.DesertedAt = s.VHosts.Routes
		s.changes.Deserted = append(s.changes.Deserted, x.desertion())
		return false
	}
	s.cascaded += inbound
	s.dropExchange(v, x)
	return true
}

func (x *exchange) desertion() DeleteExchange {
	return DeleteExchange{VHost: x.VHost, Name: x.Name, IfUnused: true, AsOf: x.DesertedAt}
}

// Deserted returns what is still to be done of all Changes.Deserted, for a new leader.
func (t *VHostTable) Deserted() (due []DeleteExchange) {
	for _, v := range t.vhosts {
		for _, x := range v.exchanges {
			if x.DesertedAt != 0 && !overtaken(x.DesertedAt, x.AskedForAt) {
				due = append(due, x.desertion())
			} else if x.isInGrace() {
				due = append(due, x.endOfGrace())
			}
		}
	}
	slices.SortFunc(due, func(a, b DeleteExchange) int {
		return cmp.Or(cmp.Compare(a.VHost, b.VHost), cmp.Compare(a.Name, b.Name))
	})
	return due
}

// unlink undoes link, and returns the binding.
func (t *VHostTable) unlink(v *vhost, x *exchange, id bindingID) *Binding {
	serial := v.inbound.serial(id)
	b := x.bindings.Get(serial)
	w := b.weight(x)
	t.weigh(v, w, -1)
	x.bindingsWeight.add(w, -1)
	x.bindings.Delete(serial)
	v.inbound.remove(b, serial)
	return b
}

// unbindAll removes the bindings that lead to a queue or an exchange, and the auto-delete
// exchanges that this leaves without any. It does not recurse: a client can make a chain of
// those that would overflow the stack, on every voter and again at each replay. Late is as in removal.go.
func (s *State) unbindAll(v *vhost, to destination, late bool) {
	for gone := []destination{to}; len(gone) > 0; gone = gone[1:] {
		bySource := map[string][]bindingID{}
		for id := range v.inbound.all(gone[0]) {
			bySource[id.source] = append(bySource[id.source], id)
		}
		for _, source := range sortedKeys(bySource) {
			x := v.exchanges[source]
			s.VHosts.unlinkAll(v, x, bySource[source])
			if late && x.Redeclared {
				x.spare(s)
			} else if s.dropIfDeserted(v, x) {
				gone = append(gone, destination{x.Name, true})
			}
		}
	}
}

// removalsMax is the number of bindings beyond which an exchange's holders are not told of each
// removal, which takes their loop and ours several microseconds. They fetch the exchange again.
const removalsMax = 1000

// unlinkAll removes bindings from one exchange to one destination. They may come in any order.
func (t *VHostTable) unlinkAll(v *vhost, x *exchange, ids []bindingID) {
	if len(ids) > removalsMax {
		for _, id := range ids {
			t.unlink(v, x, id)
		}
		t.rerouted(x, nil, false)
		return
	}
	slices.SortFunc(ids, func(a, b bindingID) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.args, b.args)) })
	for _, id := range ids {
		t.rerouted(x, t.unlink(v, x, id), true)
	}
}
