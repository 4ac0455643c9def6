package meta

import (
	"cmp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/ident"
)

// vhost is the content of one virtual host.
type vhost struct {
	queues    map[string]ident.Group
	exchanges map[string]*exchange
	inbound   map[destination]map[bindingID]struct{}
	policies  []Policy // in order of name
	compiled  *policy.Set
}

func newVHost() *vhost {
	return &vhost{
		queues:    map[string]ident.Group{},
		exchanges: map[string]*exchange{},
		inbound:   map[destination]map[bindingID]struct{}{},
	}
}

var standardExchanges = []Exchange{
	{Name: "amq.direct", Type: "direct"}, {Name: "amq.fanout", Type: "fanout"}, {Name: "amq.topic", Type: "topic"},
	{Name: "amq.headers", Type: "headers"}, {Name: "amq.match", Type: "headers"},
}

func (s *State) vhost(name string) (*vhost, *Error) {
	if v := s.vhosts[name]; v != nil {
		return v, nil
	}
	return nil, Errorf(NotFound, "no vhost '%s'", name)
}

func (s *State) editAccess(edit func(*Access)) {
	a := *s.access
	a.Version++
	edit(&a)
	s.access, s.changes.Cluster = &a, true
}

func (c PutVHost) apply(s *State) (Result, *Error) {
	if c.Name == "" || len(c.Name) > 255 {
		return Result{}, Errorf(Invalid, "a vhost needs a name of 1 to 255 bytes")
	}
	if s.vhosts[c.Name] != nil {
		return Result{}, nil
	}
	s.addVHost(c.Name)
	return Result{Changed: true}, nil
}

func (s *State) addVHost(name string) {
	v := newVHost()
	s.vhosts[name] = v
	for _, e := range standardExchanges {
		e.VHost, e.Durable = name, true
		s.addExchange(v, e)
	}
	s.editAccess(func(a *Access) { a.VHosts = with(a.VHosts, name, strings.Compare) })
}

func (c DeleteVHost) apply(s *State) (Result, *Error) {
	v, err := s.vhost(c.Name)
	if err != nil {
		return Result{}, err
	}
	for _, name := range sortedKeys(v.exchanges) {
		if x := v.exchanges[name]; x != nil { // one may take an auto-delete exchange with it
			s.deleteExchange(v, x)
		}
	}
	for _, name := range sortedKeys(v.queues) {
		s.deleteQueue(v.queues[name])
	}
	delete(s.vhosts, c.Name)
	s.editAccess(func(a *Access) {
		a.VHosts = without(a.VHosts, func(name string) bool { return name == c.Name })
		a.Permissions = without(a.Permissions, func(p Permission) bool { return p.VHost == c.Name })
	})
	return Result{Changed: true}, nil
}

func isAdministrator(u User) bool { return auth.RoleOf(u.Tags) == auth.Administrator }

// keepAdministrator refuses to take the role from the last user who has it:
// nobody could ever give it back.
func (s *State) keepAdministrator(name string) *Error {
	if slices.ContainsFunc(s.access.Users, func(u User) bool { return u.Name != name && isAdministrator(u) }) {
		return nil
	}
	return Errorf(Unsafe, "user '%s' is the last administrator: add another first", name)
}

func (c PutUser) apply(s *State) (Result, *Error) {
	if c.User.Name == "" {
		return Result{}, Errorf(Invalid, "a user needs a name")
	}
	if err := s.keepAdministrator(c.User.Name); err != nil && !isAdministrator(c.User) {
		return Result{}, err
	}
	if old, ok := s.access.User(c.User.Name); ok && old.PasswordHash == c.User.PasswordHash && slices.Equal(old.Tags, c.User.Tags) {
		return Result{}, nil
	}
	s.editAccess(func(a *Access) { a.Users = with(a.Users, c.User, compareUsers) })
	return Result{Changed: true}, nil
}

func (c DeleteUser) apply(s *State) (Result, *Error) {
	if _, ok := s.access.User(c.Name); !ok {
		return Result{}, Errorf(NotFound, "no user '%s'", c.Name)
	}
	if err := s.keepAdministrator(c.Name); err != nil {
		return Result{}, err
	}
	s.editAccess(func(a *Access) {
		a.Users = without(a.Users, func(u User) bool { return u.Name == c.Name })
		a.Permissions = without(a.Permissions, func(p Permission) bool { return p.User == c.Name })
	})
	return Result{Changed: true}, nil
}

func (c PutPermission) apply(s *State) (Result, *Error) {
	p := c.Permission
	if _, err := s.vhost(p.VHost); err != nil {
		return Result{}, err
	}
	if _, ok := s.access.User(p.User); !ok {
		return Result{}, Errorf(NotFound, "no user '%s'", p.User)
	}
	if _, err := auth.Compile(p.Configure, p.Write, p.Read); err != nil {
		return Result{}, Errorf(Invalid, "%v", err)
	}
	if old, _ := s.access.Permission(p.User, p.VHost); old == p {
		return Result{}, nil
	}
	s.editAccess(func(a *Access) { a.Permissions = with(a.Permissions, p, comparePermissions) })
	return Result{Changed: true}, nil
}

func (c DeletePermission) apply(s *State) (Result, *Error) {
	old, ok := s.access.Permission(c.User, c.VHost)
	if !ok {
		return Result{}, Errorf(NotFound, "user '%s' has no permission in vhost '%s'", c.User, c.VHost)
	}
	s.editAccess(func(a *Access) { a.Permissions = without(a.Permissions, func(p Permission) bool { return p == old }) })
	return Result{Changed: true}, nil
}

func (p Policy) rule() policy.Policy {
	return policy.Policy{Name: p.Name, Pattern: p.Pattern, ApplyTo: p.ApplyTo, Priority: p.Priority, Definition: p.Definition}
}

func comparePolicies(a, b Policy) int { return cmp.Compare(a.Name, b.Name) }

func (c PutPolicy) apply(s *State) (Result, *Error) {
	v, err := s.vhost(c.Policy.VHost)
	if err != nil {
		return Result{}, err
	}
	if err := c.Policy.rule().Check(); err != nil {
		return Result{}, Errorf(Invalid, "%v", err)
	}
	v.setPolicies(with(v.policies, c.Policy, comparePolicies))
	s.resolveAll(v)
	return Result{Changed: true}, nil
}

func (c DeletePolicy) apply(s *State) (Result, *Error) {
	v, err := s.vhost(c.VHost)
	if err != nil {
		return Result{}, err
	}
	if _, ok := find(v.policies, Policy{Name: c.Name}, comparePolicies); !ok {
		return Result{}, Errorf(NotFound, "no policy '%s' in vhost '%s'", c.Name, c.VHost)
	}
	v.setPolicies(without(v.policies, func(p Policy) bool { return p.Name == c.Name }))
	s.resolveAll(v)
	return Result{Changed: true}, nil
}

func (v *vhost) setPolicies(policies []Policy) {
	rules := make([]policy.Policy, len(policies))
	for i, p := range policies {
		rules[i] = p.rule()
	}
	v.policies, v.compiled = policies, policy.NewSet(rules)
}

// resolveAll brings a virtual host's queues and exchanges in line with its policies.
func (s *State) resolveAll(v *vhost) {
	for old := range s.queues.All() {
		if s.vhosts[old.VHost] != v {
			continue
		}
		if r := v.compiled.Resolve(declaration(old)); r.Settings != old.Settings || r.Copies != old.Copies || r.Policy != old.Policy {
			q := *old
			q.Settings, q.Copies, q.Policy = r.Settings, r.Copies, r.Policy
			s.putQueue(q)
		}
	}
	for _, name := range sortedKeys(v.exchanges) {
		x := v.exchanges[name]
		if alternate, ok := v.compiled.Alternate(name, x.Args); alternate != x.Alternate || ok != x.HasAlternate {
			x.Alternate, x.HasAlternate = alternate, ok
			s.rerouted(x, nil, false)
		}
	}
}
