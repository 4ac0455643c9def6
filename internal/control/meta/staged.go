package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
)

// This file applies the commands of an import that holds its vhosts: see hold.go.

// staging is the policies that an import will set when it commits.
type staging struct {
	policies *policy.Set
	// merged caches the vhost's policies as they would then be. It was made from base.
	merged, base *policy.Set
}

// stage checks a policy as PutPolicy does, and keeps it for the commit. It takes its room in the catalog at once.
func (s *State) stage(p Policy) *Error {
	v, compiled, err := s.VHosts.compile(p)
	if err != nil {
		return err
	}
	staged := v.staged.policies.Get(p.Name, p.Operator)
	if isSamePolicy(compiled, staged) || staged == nil && isSamePolicy(compiled, v.policies.Get(p.Name, p.Operator)) {
		return nil
	}
	if err := s.checkRoomForPolicy(v, p.VHost, compiled); err != nil {
		return err
	}
	if staged != nil { // The file has two of one name.
		s.VHosts.weighPolicy(v, staged, -1)
	}
	s.reopen(p.VHost)
	s.VHosts.addStaged(v, compiled)
	s.HadPolicies = true
	return nil
}

func isSamePolicy(p, other *policy.Compiled) bool {
	return other != nil && p.Pattern == other.Pattern && p.ApplyTo == other.ApplyTo && p.Priority == other.Priority && p.Definition.Equal(other.Definition)
}

func (t *VHostTable) addStaged(v *vhost, p *policy.Compiled) {
	v.staged = staging{policies: v.staged.policies.With(p)}
	t.weighPolicy(v, p, +1)
}

// unstage takes out the staged policies, and returns them.
func (t *VHostTable) unstage(v *vhost) *policy.Set {
	staged := v.staged.policies
	for p := range staged.All {
		t.weighPolicy(v, p, -1)
	}
	v.staged = staging{}
	return staged
}

// stagedPolicies lists those of all vhosts.
func (s *State) stagedPolicies() (all []Policy) {
	for _, vhost := range s.HeldVHosts() {
		for p := range s.VHosts.vhosts[vhost].staged.policies.All {
			all = append(all, policyRecord(vhost, p))
		}
	}
	return all
}

// PoliciesAfterImport is Policies with the staged ones in place of their namesakes.
func (t *VHostTable) PoliciesAfterImport(vhost string) *policy.Set {
	v := t.vhosts[vhost]
	if v == nil || v.staged.policies.Len() == 0 {
		return t.Policies(vhost)
	}
	if st := &v.staged; st.merged == nil || st.base != v.policies {
		st.merged, st.base = v.policies, v.policies
		for p := range st.policies.All {
			st.merged = st.merged.With(p)
		}
	}
	return v.staged.merged
}

// stagedPolicy is a PutPolicy of such an import.
type stagedPolicy struct{ PutPolicy }

func (c stagedPolicy) apply(s *State) (Result, *Error) { return Result{}, s.stage(c.Policy) }

// heldQueue is a DeclareQueue of such an import. The queue starts under its final policies: a retry queue
// that took one message without its TTL would keep that, and all that follow, for ever.
type heldQueue struct{ DeclareQueue }

func (c heldQueue) apply(s *State) (Result, *Error) {
	if v := s.VHosts.vhosts[c.VHost]; v != nil {
		defer func(own *policy.Set) { v.policies = own }(v.policies)
		v.policies = s.VHosts.PoliciesAfterImport(c.VHost)
	}
	return c.DeclareQueue.apply(s)
}

// heldExchange is a DeclareExchange of such an import. A new exchange starts closed.
type heldExchange struct{ DeclareExchange }

func (c heldExchange) apply(s *State) (Result, *Error) {
	r, err := c.DeclareExchange.apply(s)
	if r.Changed {
		x := s.VHosts.exchange(Name{c.Exchange.VHost, c.Exchange.Name})
		s.reopen(x.VHost)
		s.VHosts.mark(x, x.Unfinished, true)
	}
	return r, err
}

// heldBinding is a Bind of such an import.
type heldBinding struct{ Bind }

func (c heldBinding) apply(s *State) (Result, *Error) { return s.bind(c.Binding, true) }

// under returns the form that one of the import's items takes.
func (c Import) under(cmd Command) Command {
	if put, ok := cmd.(PutPolicy); ok && c.Admitted {
		return admittedPolicy{put}
	}
	if c.Ticket == 0 {
		return cmd
	}
	switch cmd := cmd.(type) {
	case PutPolicy:
		return stagedPolicy{cmd}
	case DeclareQueue:
		return heldQueue{cmd}
	case DeclareExchange:
		return heldExchange{cmd}
	case Bind:
		return heldBinding{cmd}
	}
	return cmd
}

// admit checks the command's ticket, if it has one, and notes where it builds.
func (c Import) admit(s *State) *Error {
	if c.Ticket == 0 {
		return nil
	}
	built := c.Definitions.routedVHosts()
	vhosts := slices.Concat(built, c.Holds, c.PausesLetters)
	for _, p := range c.Definitions.Policies {
		vhosts = append(vhosts, p.VHost)
	}
	for _, x := range c.Adopts {
		vhosts = append(vhosts, x.VHost)
	}
	if err := s.checkTicket(c.Ticket, vhosts); err != nil {
		return err
	}
	for _, name := range c.Adopts {
		if x := s.VHosts.exchange(name); x != nil && x.isAbandoned() {
			s.reopen(x.VHost)
			s.VHosts.mark(x, true, true)
			built = append(built, x.VHost)
		}
	}
	for _, vhost := range built {
		if h, exists := s.Holds[vhost]; exists {
			h.Built = true
			s.Holds[vhost] = h
		}
	}
	for _, vhost := range c.PausesLetters {
		if h, exists := s.Holds[vhost]; exists {
			h.PausesLetters = true
			s.Holds[vhost], s.changes.Cluster = h, true
		}
	}
	return nil
}

// routedVHosts names, in order, the vhosts of the queues, exchanges and bindings.
func (d *Definitions) routedVHosts() (vhosts []string) {
	for _, q := range d.Queues {
		if q != nil {
			vhosts = append(vhosts, q.VHost)
		}
	}
	for _, x := range d.Exchanges {
		vhosts = append(vhosts, x.VHost)
	}
	for _, b := range d.Bindings {
		vhosts = append(vhosts, b.VHost)
	}
	slices.Sort(vhosts)
	return slices.Compact(vhosts)
}

// witnessesMax bounds the vhosts whose release stops a command that concerns none of them, such as one with users.
const witnessesMax = 100

// concerned returns the first of some sorted vhosts, and the others whose access, limits or labels d sets.
func (d *Definitions) concerned(held []string) []string {
	named := map[string]bool{}
	for _, p := range d.Permissions {
		named[p.VHost] = true
	}
	for _, p := range d.TopicPermissions {
		named[p.VHost] = true
	}
	for _, l := range d.Limits {
		named[l.Tenant.VHost] = true
	}
	for _, l := range d.VHostLabels {
		named[l.Name] = true
	}
	vhosts := slices.Clone(held[:min(len(held), witnessesMax)])
	for _, vhost := range sortedKeys(named) {
		if i, isHeld := slices.BinarySearch(held, vhost); isHeld && i >= witnessesMax {
			vhosts = append(vhosts, vhost)
		}
	}
	return vhosts
}
