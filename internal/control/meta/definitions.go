package meta

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
)

// These bound the work and the bytes of one entry.
const (
	importItemsMax = 500
	importBytesMax = 128 << 10
)

// Split cuts an import into commands of a bounded number of items, to be applied in order.
func (c Import) Split() []Import { return c.split(importItemsMax) }

// MayOverlap reports whether the next of those commands may be sent before this one is answered. Both then have only queues, or only bindings.
func (c Import) MayOverlap(next Import) bool {
	a, b := &c.Definitions, &next.Definitions
	hasQueues := len(a.Queues) > 0 && len(b.Queues) > 0
	return hasQueues || len(a.Bindings) > 0 && len(b.Bindings) > 0 && len(a.Exchanges)+len(b.Exchanges) == 0
}

// Refine cuts one of those again, if its items are large. It takes the size of its encoding.
func (c Import) Refine(encodedBytes int) []Import {
	if encodedBytes <= importBytesMax {
		return []Import{c}
	}
	return c.split(max(1, len(c.split(1))*importBytesMax/encodedBytes))
}

func (c Import) split(itemsMax int) []Import {
	d := c.Definitions
	var parts []Import
	for vhosts := range slices.Chunk(c.PausesLetters, itemsMax) {
		parts = append(parts, Import{PausesLetters: vhosts})
	}
	for exchanges := range slices.Chunk(c.Adopts, itemsMax) {
		parts = append(parts, Import{Adopts: exchanges})
	}
	split(&parts, itemsMax, d.VHosts, func(v []string) Definitions { return Definitions{VHosts: v} })
	split(&parts, itemsMax, d.Users, func(v []User) Definitions { return Definitions{Users: v} })
	split(&parts, itemsMax, d.TopicPermissions, func(v []TopicPermission) Definitions { return Definitions{TopicPermissions: v} })
	split(&parts, itemsMax, d.VHostLabels, func(v []VHostLabel) Definitions { return Definitions{Labels: Labels{VHostLabels: v}} })
	split(&parts, itemsMax, d.GlobalParameters, func(v []GlobalParameter) Definitions { return Definitions{Labels: Labels{GlobalParameters: v}} })
	split(&parts, itemsMax, d.Policies, func(v []Policy) Definitions { return Definitions{Policies: v} })
	split(&parts, itemsMax, d.Queues, func(v []*Queue) Definitions { return Definitions{Queues: v} })
	splitRoutes(&parts, itemsMax, d.Exchanges, d.Bindings)
	split(&parts, itemsMax, d.Limits, func(v []Limit) Definitions { return Definitions{Limits: v} }) // Late, lest they refuse a queue.
	split(&parts, itemsMax, d.Permissions, func(v []Permission) Definitions { return Definitions{Permissions: v} })
	for i := range parts {
		parts[i].By, parts[i].Ticket, parts[i].Holds = c.By, c.Ticket, parts[i].Definitions.concerned(c.Holds)
	}
	return parts
}

func split[T any](parts *[]Import, itemsMax int, items []T, wrap func([]T) Definitions) {
	for chunk := range slices.Chunk(items, itemsMax) {
		*parts = append(*parts, Import{Definitions: wrap(chunk)})
	}
}

// splitRoutes makes each exchange in the command that has its first binding, since until then it would confirm messages and drop them.
// It keeps the order of the bindings, and does not part a run of one source's that fits in a command.
func splitRoutes(parts *[]Import, itemsMax int, exchanges []Exchange, bindings []Binding) {
	source := func(b Binding) Name { return Name{VHost: b.VHost, Name: b.Source} }
	waiting := map[Name][]Exchange{}
	for _, x := range exchanges {
		name := Name{VHost: x.VHost, Name: x.Name}
		waiting[name] = append(waiting[name], x)
	}
	var part Definitions
	first := len(*parts)
	need := func(name Name) {
		part.Exchanges = append(part.Exchanges, waiting[name]...)
		delete(waiting, name)
	}
	makeRoom := func(items int) {
		if has := len(part.Exchanges) + len(part.Bindings); has > 0 && has+items > itemsMax {
			*parts, part = append(*parts, Import{Definitions: part}), Definitions{}
		}
	}
	for i, b := range bindings {
		items := 1
		if i == 0 || source(b) != source(bindings[i-1]) {
			for items < itemsMax && i+items < len(bindings) && source(bindings[i+items]) == source(b) {
				items++
			}
		}
		makeRoom(items + len(waiting[source(b)]))
		if need(source(b)); b.ToExchange {
			need(Name{VHost: b.VHost, Name: b.Destination})
		}
		part.Bindings = append(part.Bindings, b)
	}
	for _, x := range exchanges { // One without bindings may depend on its alternate's.
		if name := (Name{VHost: x.VHost, Name: x.Name}); waiting[name] != nil {
			makeRoom(1)
			need(name)
		}
	}
	makeRoom(itemsMax)
	markUnfinished((*parts)[first:])
}

// markUnfinished has an exchange whose bindings take further commands made as Unfinished. The last of those declares it again, as finished.
func markUnfinished(parts []Import) {
	last := map[Name]int{}
	for i, part := range parts {
		for _, b := range part.Definitions.Bindings {
			last[Name{b.VHost, b.Source}] = i
		}
	}
	for i, part := range parts {
		for j, x := range part.Definitions.Exchanges {
			if end := last[Name{x.VHost, x.Name}]; end > i && !x.Unfinished {
				parts[end].Definitions.Exchanges = append(parts[end].Definitions.Exchanges, x)
				part.Definitions.Exchanges[j].Unfinished = true
			}
		}
	}
}

// Declaration returns the command that would declare a queue like q on its InitialMembers.
func (q *Queue) Declaration() DeclareQueue {
	return DeclareQueue{VHost: q.VHost, Name: q.Name, Durable: q.Durable, AutoDelete: q.AutoDelete, Args: q.Args, InitialMembers: q.InitialMembers}
}

func (c Import) apply(s *State) (total Result, _ *Error) {
	if err := cmp.Or(c.admit(s), s.checkOtherImports(c), s.checkNeeds(c.Needs)); err != nil {
		return total, err
	}
	defer s.noteImport(c)
	defer s.asRestore()()
	try := func(what func() string, cmd Command) *Error {
		r, err := c.under(cmd).apply(s)
		if err == nil && !r.Changed {
			err = s.conflict(cmd, r)
		}
		if err != nil {
			total.Skipped = append(total.Skipped, what()+": "+err.Text)
		}
		total.Changed = total.Changed || r.Changed
		return err
	}
	in := func(kind, name, vhost string) func() string {
		return func() string { return fmt.Sprintf("%s '%s' in vhost '%s'", kind, name, vhost) }
	}
	named := func(kind, name string) func() string { return func() string { return kind + " '" + name + "'" } }
	d := c.Definitions
	for _, name := range d.VHosts {
		try(named("vhost", name), PutVHost{name, c.By})
	}
	for _, u := range d.Users {
		try(named("user", u.Name), PutUser{User: u, By: c.By})
	}
	for _, p := range d.Permissions {
		try(in("permission of", p.User, p.VHost), PutPermission{Permission: p, By: c.By})
	}
	for _, p := range d.TopicPermissions {
		try(in("topic permission of", p.User, p.VHost), PutTopicPermission{p, c.By})
	}
	for _, l := range d.VHostLabels {
		try(named("the description of vhost", l.Name), LabelVHost{l, c.By})
	}
	for _, p := range d.GlobalParameters {
		try(named("global parameter", p.Name), SetGlobalParameter{p, c.By})
	}
	for _, p := range d.Policies {
		// If this one finds no room, the policies that follow may be safe only with this one.
		if err := try(in("policy", p.Name, p.VHost), PutPolicy{Policy: p, By: c.By}); err != nil && err.Kind == Precondition {
			return total, err
		}
	}
	for _, x := range d.Exchanges {
		if x.Unfinished {
			r, _ := c.under(DeclareExchange{Exchange: x}).apply(s) // The command that finishes it reports any refusal.
			total.Changed = total.Changed || r.Changed
			continue
		}
		try(in("exchange", x.Name, x.VHost), DeclareExchange{Exchange: x})
		if made := s.VHosts.exchange(Name{x.VHost, x.Name}); made != nil && made.Unfinished && made.Held == (c.Ticket != 0) {
			s.VHosts.mark(made, false, made.Held)
			total.Changed = true
		}
	}
	for i, q := range d.Queues {
		if q == nil {
			continue
		}
		declare := q.Declaration()
		declare.restorer, declare.Declarer = s.restorerOf(q.VHost, q.Name), q.Declarer
		if i < len(c.Matches) {
			declare.Match, declare.Digest = c.Matches[i].Match, c.Matches[i].Digest
		}
		try(in("queue", q.Name, q.VHost), declare)
	}
	for _, b := range d.Bindings {
		try(in("binding from '"+b.Source+"' to", b.Destination, b.VHost), Bind{Binding: b})
	}
	for _, l := range d.Limits {
		try(func() string { return fmt.Sprintf("limit %s of %v", l.Kind, l.Tenant) }, SetLimit{Limit: l, By: c.By})
	}
	for _, p := range c.Withdrawn {
		p.By = c.By
		r, _ := p.apply(s)
		total.Changed = total.Changed || r.Changed
	}
	return total, nil
}

// conflict says how a declaration differs from what it found in its place.
func (s *State) conflict(cmd Command, r Result) *Error {
	switch c := cmd.(type) {
	case DeclareQueue:
		if err := c.Declaration().Equivalent(declaration(r.Queue), s.Upgrade.Active); err != nil {
			return Errorf(Precondition, "%s", err.Text)
		}
	case DeclareExchange:
		if err := c.Exchange.declaration().Equivalent(r.Exchange.declaration()); err != nil {
			return Errorf(Precondition, "%s", err.Text)
		}
	}
	return nil
}

func (e Exchange) declaration() policy.Exchange {
	return policy.Exchange{VHost: e.VHost, Name: e.Name, Type: e.Type, Durable: e.Durable, AutoDelete: e.AutoDelete, Internal: e.Internal, Args: e.Args}
}

// Definitions returns the catalog, with queues and bindings in the order they were made. Unless
// whole is set it leaves out what tenants make: queues, exchanges, bindings and policies. It shares only
// immutable parts with the state.
func (s *State) Definitions(whole bool) *Definitions {
	d := s.freezeDefinitions(whole, false)()
	if whole {
		d.ListUsers()
	}
	return d
}

// PackDefinitions is Definitions for another node, in two steps. The second does the copying, on any goroutine.
// The result is packed if snapshots are, so that it fits in a frame as they do.
func (s *State) PackDefinitions(whole bool) func() *Definitions {
	build, active := s.freezeDefinitions(whole, s.Upgrade.packs()), s.Upgrade.Active
	return func() *Definitions {
		d := build()
		if active >= version.Sixth {
			d.AccessVersion = d.Access.Version
		} else {
			d.ListUsers()
		}
		return d
	}
}

func (s *State) freezeDefinitions(whole, packed bool) func() *Definitions {
	if !whole {
		c := s.administered()
		c.VHostIDs = maps.Clone(s.VHostIDs)
		return c.complete
	}
	c, records := s.catalog(), s.Queues.records.Freeze()
	c.ImportsAsOf, c.Restores = s.Imports, cloneRestores(s.Restores)
	for _, vhost := range s.HeldVHosts() {
		c.Held = append(c.Held, s.Holds[vhost].Claim)
	}
	return func() *Definitions {
		if packed {
			c.Packed = c.appendPacked(nil, records)
			return c.withoutBindings()
		}
		if records.Len() > 0 {
			c.Queues = slices.Collect(records.All())[1:]
		}
		return c.complete()
	}
}

// catalog is Definitions with the bindings and policies apart, so that they need not be copied yet.
type catalog struct {
	Definitions
	bindings     []*bindingSet // for each of Exchanges
	bindingCount int
	policies     PolicySets
}

// administered leaves out what tenants make.
func (s *State) administered() *catalog {
	c := new(catalog)
	c.Access, c.VHosts, c.Limits = s.Access(), s.Access().VHosts, s.Access().VHostLimits
	c.Labels = s.labels
	return c
}

// catalog leaves out the queues.
func (s *State) catalog() *catalog {
	c := s.administered()
	c.policies = s.VHosts.PolicySets()
	for _, name := range c.VHosts {
		v := s.VHosts.vhosts[name]
		for _, name := range sortedKeys(v.exchanges) {
			x := v.exchanges[name]
			c.Exchanges = append(c.Exchanges, x.Exchange)
			c.bindings, c.bindingCount = append(c.bindings, x.bindings.Freeze()), c.bindingCount+x.bindings.Len()
		}
	}
	return c
}

func (c *catalog) complete() *Definitions {
	d := c.withoutBindings()
	d.Bindings = slices.Grow(d.Bindings, c.bindingCount)
	for _, bindings := range c.bindings {
		for _, b := range bindings.From(0) {
			d.Bindings = append(d.Bindings, b)
		}
	}
	return d
}

func (c *catalog) withoutBindings() *Definitions {
	d := c.Definitions
	for _, vhost := range d.VHosts {
		for p := range c.policies[vhost].All {
			d.Policies = append(d.Policies, policyRecord(vhost, p))
		}
	}
	return &d
}

func policyRecord(vhost string, p *policy.Compiled) Policy {
	return Policy{vhost, p.Name, p.Pattern, p.ApplyTo, p.Priority, p.Definition, p.Operator}
}
