package meta

import (
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
)

// importItemsMax bounds the work and the bytes of one entry.
const importItemsMax = 500

// Split cuts an import into commands of bounded size, to be applied in order.
func (c Import) Split() []Import {
	d := c.Definitions
	var parts []Import
	split(&parts, d.VHosts, func(v []string) Definitions { return Definitions{VHosts: v} })
	split(&parts, d.Users, func(v []User) Definitions { return Definitions{Users: v} })
	split(&parts, d.Permissions, func(v []Permission) Definitions { return Definitions{Permissions: v} })
	split(&parts, d.TopicPermissions, func(v []TopicPermission) Definitions { return Definitions{TopicPermissions: v} })
	split(&parts, d.VHostLabels, func(v []VHostLabel) Definitions { return Definitions{Labels: Labels{VHostLabels: v}} })
	split(&parts, d.GlobalParameters, func(v []GlobalParameter) Definitions { return Definitions{Labels: Labels{GlobalParameters: v}} })
	split(&parts, d.Policies, func(v []Policy) Definitions { return Definitions{Policies: v} })
	split(&parts, d.Exchanges, func(v []Exchange) Definitions { return Definitions{Exchanges: v} })
	split(&parts, d.Queues, func(v []*Queue) Definitions { return Definitions{Queues: v} })
	split(&parts, d.Bindings, func(v []Binding) Definitions { return Definitions{Bindings: v} })
	split(&parts, d.Limits, func(v []Limit) Definitions { return Definitions{Limits: v} }) // Last, lest they refuse a queue.
	for i := range parts {
		parts[i].By = c.By
	}
	return parts
}

func split[T any](parts *[]Import, items []T, wrap func([]T) Definitions) {
	for chunk := range slices.Chunk(items, importItemsMax) {
		*parts = append(*parts, Import{Definitions: wrap(chunk)})
	}
}

// Declaration returns the command that would declare a queue like q on its InitialMembers.
func (q *Queue) Declaration() DeclareQueue {
	return DeclareQueue{VHost: q.VHost, Name: q.Name, Durable: q.Durable, AutoDelete: q.AutoDelete, Args: q.Args, InitialMembers: q.InitialMembers}
}

func (c Import) apply(s *State) (total Result, _ *Error) {
	try := func(what string, cmd Command) {
		r, err := cmd.apply(s)
		if err == nil {
			err = conflict(cmd, r)
		}
		if err != nil {
			total.Skipped = append(total.Skipped, what+": "+err.Text)
		}
		total.Changed = total.Changed || r.Changed
	}
	in := func(kind, name, vhost string) string { return fmt.Sprintf("%s '%s' in vhost '%s'", kind, name, vhost) }
	d := c.Definitions
	for _, name := range d.VHosts {
		try("vhost '"+name+"'", PutVHost{name, c.By})
	}
	for _, u := range d.Users {
		try("user '"+u.Name+"'", PutUser{u, c.By})
	}
	for _, p := range d.Permissions {
		try(in("permission of", p.User, p.VHost), PutPermission{p, c.By})
	}
	for _, p := range d.TopicPermissions {
		try(in("topic permission of", p.User, p.VHost), PutTopicPermission{p, c.By})
	}
	for _, l := range d.VHostLabels {
		try("the description of vhost '"+l.Name+"'", LabelVHost{l})
	}
	for _, p := range d.GlobalParameters {
		try("global parameter '"+p.Name+"'", SetGlobalParameter{p, c.By})
	}
	for _, p := range d.Policies {
		try(in("policy", p.Name, p.VHost), PutPolicy{p, c.By})
	}
	for _, x := range d.Exchanges {
		try(in("exchange", x.Name, x.VHost), DeclareExchange{x})
	}
	for _, q := range d.Queues {
		if q != nil {
			try(in("queue", q.Name, q.VHost), q.Declaration())
		}
	}
	for _, b := range d.Bindings {
		try(in("binding from '"+b.Source+"' to", b.Destination, b.VHost), Bind{b})
	}
	for _, l := range d.Limits {
		try(fmt.Sprintf("limit %s of %v", l.Kind, l.Tenant), SetLimit{Limit: l, By: c.By})
	}
	return total, nil
}

// conflict says how a declaration differs from what it found in its place.
func conflict(cmd Command, r Result) *Error {
	switch c := cmd.(type) {
	case DeclareQueue:
		if err := declaration(new(c.record())).Equivalent(declaration(r.Queue)); err != nil {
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

// Definitions returns the catalog, with queues and bindings in the order they
// were made. It shares only immutable parts with the state.
func (s *State) Definitions(withQueues bool) *Definitions {
	d, bindings := s.catalog()
	d.Bindings = copyBindings(bindings)
	if withQueues && s.queues.Len() > 0 {
		d.Queues = s.Records()[1:]
	}
	return d
}

// catalog leaves out the queues, and gives the bindings apart, without copying them.
func (s *State) catalog() (d *Definitions, bindings []*Binding) {
	d = &Definitions{VHosts: s.access.VHosts, Users: s.access.Users, Permissions: s.access.Permissions, Limits: s.access.Limits}
	d.Labels, d.TopicPermissions = s.labels, s.access.TopicPermissions
	for _, name := range d.VHosts {
		v := s.vhosts[name]
		d.Policies = append(d.Policies, v.policies...)
		for _, name := range sortedKeys(v.exchanges) {
			x := v.exchanges[name]
			d.Exchanges = append(d.Exchanges, x.Exchange)
			bindings = slices.AppendSeq(slices.Grow(bindings, x.bindings.Len()), x.bindings.All())
		}
	}
	return d, bindings
}

func copyBindings(bindings []*Binding) (copies []Binding) {
	copies = slices.Grow(copies, len(bindings))
	for _, b := range bindings {
		copies = append(copies, *b)
	}
	return copies
}
