package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/pattern"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/internal/queue"
)

// The state machine never matches a name against a pattern. That can take any time, and a bound
// on time would not be the same on every copy. The controller matches off the loop, and commands
// carry the names of the policies that it found, with their digest.

// PolicyChange says that some of a vhost's names must be matched again: All of them, those that Pattern
// matches or else the queue and the exchange of that Name.
type PolicyChange struct {
	VHost, Name string
	Pattern     *pattern.Pattern
	All         bool
}

// Compile says why a policy cannot be accepted, if it cannot.
func (p Policy) Compile() (*policy.Compiled, error) { return p.CompileUnder(version.Third) }

// CompileUnder is Compile for a cluster of some version.
func (p Policy) CompileUnder(active version.Number) (*policy.Compiled, error) {
	return policy.Policy{Name: p.Name, Pattern: p.Pattern, ApplyTo: p.ApplyTo, Priority: p.Priority, Definition: p.Definition, Operator: p.Operator}.CompileUnder(active)
}

func kindOfPolicy(operator bool) string {
	if operator {
		return "operator policy"
	}
	return "policy"
}

func outgrows(p, old *policy.Compiled) bool {
	return p.Matcher.MemoryBytes() > old.Matcher.MemoryBytes() || policyWeight(p).encodedBytes > policyWeight(old).encodedBytes
}

func (c PutPolicy) apply(s *State) (Result, *Error) {
	v, compiled, err := s.VHosts.compile(c.Policy)
	if err == nil {
		err = s.checkRoomForPolicy(v, c.Policy.VHost, compiled)
	}
	if err != nil {
		return Result{}, err
	}
	return s.setPolicy(v, c.Policy.VHost, compiled, c.By), nil
}

func (t *VHostTable) compile(p Policy) (*vhost, *policy.Compiled, *Error) {
	v, err := t.vhost(p.VHost)
	if err != nil {
		return nil, nil, err
	}
	compiled, wrong := p.CompileUnder(t.step.upgrade.Active)
	if wrong != nil {
		return nil, nil, Errorf(Invalid, "%w", wrong)
	}
	return v, compiled, nil
}

// checkRoomForPolicy lets even a full catalog replace a policy by one that is no larger.
func (s *State) checkRoomForPolicy(v *vhost, vhost string, p *policy.Compiled) *Error {
	old := v.policies.Get(p.Name, p.Operator)
	imprinted := v.weight.subjects * max(imprintBytes(p)-v.imprints.largest, 0)
	if old != nil && imprinted == 0 && !outgrows(p, old) {
		return nil
	}
	return s.checkRoomFor(v, vhost, weight{encodedBytes: imprinted}, weight{})
}

func (s *State) setPolicy(v *vhost, vhost string, p *policy.Compiled, by string) Result {
	old := v.policies.Get(p.Name, p.Operator)
	if old != nil {
		s.VHosts.removePolicy(v, old)
		s.notePattern(vhost, old.Matcher)
	}
	s.VHosts.addPolicy(v, p)
	s.notePattern(vhost, p.Matcher)
	s.HadPolicies = true
	s.Audit.note(by, fmt.Sprintf("set %s %.255q in vhost %q: pattern %.200q, priority %d, %v",
		kindOfPolicy(p.Operator), p.Name, vhost, p.Pattern, p.Priority, p.Definition), nil)
	return Result{Changed: true, Replaced: old != nil}
}

func (c DeletePolicy) apply(s *State) (Result, *Error) {
	v, err := s.VHosts.vhost(c.VHost)
	if err != nil {
		return Result{}, err
	}
	old := v.policies.Get(c.Name, c.Operator)
	if old == nil {
		return Result{}, Errorf(NotFound, "no %s '%s' in vhost '%s'", kindOfPolicy(c.Operator), c.Name, c.VHost)
	}
	s.VHosts.removePolicy(v, old)
	s.notePattern(c.VHost, old.Matcher)
	s.Audit.note(c.By, fmt.Sprintf("delete %s %.255q in vhost %q", kindOfPolicy(c.Operator), c.Name, c.VHost), nil)
	return Result{Changed: true}, nil
}

func (t *VHostTable) addPolicy(v *vhost, p *policy.Compiled) {
	v.policies = v.policies.With(p)
	t.weighPolicy(v, p, +1)
}

func (t *VHostTable) removePolicy(v *vhost, p *policy.Compiled) {
	v.policies = v.policies.Without(p.Name, p.Operator)
	t.weighPolicy(v, p, -1)
}

func (s *State) notePattern(vhost string, p *pattern.Pattern) {
	change := PolicyChange{VHost: vhost, Pattern: p}
	if name, ok := p.Only(); ok && !mqtt.MayNameASession(name) { // A clean session has another name too.
		change = PolicyChange{VHost: vhost, Name: name}
	}
	s.changes.Policies = append(s.changes.Policies, change)
}

// noteNewName has a new queue or exchange matched again. An import does not match its exchanges, and
// the policies may have changed since a declaration's was.
func (s *State) noteNewName(v *vhost, vhost, name string) {
	if v.policies.Len() > 0 {
		s.changes.Policies = append(s.changes.Policies, PolicyChange{VHost: vhost, Name: name})
	}
}

// checkMatch refuses a match whose policies have been replaced or deleted since it was made, since a new
// definition must never govern what only an old pattern matched. A declaration is then sent, and matched, again.
func (t *VHostTable) checkMatch(vhost string, m policy.Match, digest policy.Digest) *Error {
	if digest != 0 && digest != t.Policies(vhost).Digest(m) {
		return Errorf(Unavailable, "a policy of vhost '%s' changed meanwhile: try again", vhost)
	}
	return nil
}

func (c ApplyPolicies) apply(s *State) (r Result, _ *Error) {
	v, err := s.VHosts.vhost(c.VHost)
	if err != nil {
		return r, err
	}
	phase := s.Holds[c.VHost].Phase
	for _, m := range c.Matches {
		if s.VHosts.checkMatch(c.VHost, m.Match, m.Digest) != nil {
			continue // That change has another sweep go over the names of its old pattern.
		}
		if v.queues.Has(m.Group) {
			old := s.Queues.records.Get(m.Group)
			q := *old
			if changed, _ := q.follow(v.policies.Resolve(declaration(old), m.Match).Under(s.Upgrade.Active), phase); changed {
				s.putQueue(q)
				r.Changed = true
			}
		} else if x := v.exchanges[m.Exchange]; x != nil {
			if changed, _ := x.follow(v.policies, m.Match, phase); changed {
				s.VHosts.rerouted(x, nil, false)
				r.Changed = true
			}
		}
	}
	return r, nil
}

// takeUp sets what follows from a queue's arguments and policies, and reports whether that changed it.
func (q *Queue) takeUp(r policy.Resolved) (changed bool) {
	if q.Closed { // Its letters keep their route, although no policy was written for its present name.
		return false
	}
	if q.Name == QuarantineQueue {
		// A policy for all queues was not written with this one in mind, and must not drop or turn away its letters.
		r.Settings = queue.Settings{ConsumerTimeout: r.Settings.ConsumerTimeout}
	}
	if q.Renamed { // Its messages wait for an operator, and its policies were written for other names.
		r.Settings = r.Settings.LoosenedTo(queue.Settings{KeepUnroutable: true})
	}
	r.Settings = r.Settings.BornAs(q.Settings)
	r.Settings.Order.IsLevel = r.Settings.Order.IsLevel || r.IgnoresPriorities && r.Settings.Order.MaxPriority > 0
	r.Settings.ActiveYields = r.Settings.ActiveYields && r.Settings.SingleActiveConsumer
	if q.Delays() {
		r.Settings, r.Match = q.delaySettings(), policy.Match{}
	}
	r.Settings.Still = q.Settings.Still
	if q.Settings.Expires > 0 && r.Settings.Expires == 0 {
		q.Deleters++
	}
	changed = q.Settings != r.Settings || q.Copies != r.Copies || q.Match != r.Match
	q.Settings, q.Copies, q.Match = r.Settings, r.Copies, r.Match
	return changed
}

// takeUp is Queue.takeUp for an exchange.
func (e *Exchange) takeUp(policies *policy.Set, m policy.Match) (changed bool) {
	alternate, ok := policies.Alternate(e.Args, m)
	changed = e.Alternate != alternate || e.HasAlternate != ok
	e.Alternate, e.HasAlternate = alternate, ok
	return changed
}

// Policies returns a vhost's policies as they are now. Any goroutine may use them.
func (t *VHostTable) Policies(vhost string) *policy.Set {
	if v := t.vhosts[vhost]; v != nil {
		return v.policies
	}
	return nil
}

// PolicySets holds the policies of the vhosts that have any. Any goroutine may use it.
type PolicySets map[string]*policy.Set

// PolicySets returns the policies as they are now.
func (t *VHostTable) PolicySets() PolicySets {
	sets := PolicySets{}
	for name, v := range t.vhosts {
		if v.policies.Len() > 0 {
			sets[name] = v.policies
		}
	}
	return sets
}

// Apply says what the policies make of a queue.
func (sets PolicySets) Apply(q *Queue) policy.Applied {
	return sets[q.VHost].ApplyTo(declaration(q), q.Match)
}

// Sweep is a pass that matches some of a vhost's queues and exchanges again. It shares nothing
// that changes with the State, so any goroutine may run it.
type Sweep struct {
	// queues has the next to be matched. Those of later are decoded when their turn comes.
	queues    []*Queue
	later     flat.Set[ident.Group]
	records   *Records
	from      ident.Group
	exchanges []Exchange
	sorted    bool
	// A name is passed over unless one of these matches it, or there are none.
	filters []*pattern.Pattern
	phase   HoldPhase
	active  version.Number
	// Differed has the names that were found short of their final settings. Under a hold they may still be so.
	Differed []string
}

// SweepNames returns a Sweep over the queues and exchanges that have one of these names.
func (s *State) SweepNames(vhost string, names []string) *Sweep {
	w := &Sweep{phase: s.Holds[vhost].Phase, active: s.Upgrade.Active}
	for _, name := range names {
		if q := s.Queues.Lookup(Name{vhost, name}); q != nil {
			w.queues = append(w.queues, q)
		}
		if x := s.VHosts.exchange(Name{vhost, name}); x != nil {
			w.exchanges = append(w.exchanges, x.Exchange)
		}
	}
	return w
}

// SweepVHost returns a Sweep over the names that any of the patterns matches or, without patterns, over all.
func (s *State) SweepVHost(vhost string, patterns ...*pattern.Pattern) *Sweep {
	w := &Sweep{filters: patterns, phase: s.Holds[vhost].Phase, active: s.Upgrade.Active}
	if v := s.VHosts.vhosts[vhost]; v != nil {
		w.later, w.records, w.exchanges = v.queues.Freeze(), s.Queues.records.Freeze(), make([]Exchange, 0, len(v.exchanges))
		w.decodeSome()
		for _, x := range v.exchanges {
			w.exchanges = append(w.exchanges, x.Exchange)
		}
	}
	return w
}

// decodeSome refills queues, if that is empty.
func (w *Sweep) decodeSome() {
	const queuesMax = 64
	if len(w.queues) > 0 {
		return
	}
	for id := range w.later.From(w.from) {
		if w.queues, w.from = append(w.queues, w.records.Get(id)), id+1; len(w.queues) == queuesMax {
			return
		}
	}
}

// Done reports whether every name has been matched.
func (w *Sweep) Done() bool { return w == nil || len(w.queues)+len(w.exchanges) == 0 }

// Next goes on until it has found matchesMax that need a change, or roundBytes of their arguments, or has taken stepsMax.
func (w *Sweep) Next(policies *policy.Set, matchesMax, stepsMax int) (found []Matched) {
	if !w.sorted { // The exchanges may be in the order of a map.
		slices.SortFunc(w.exchanges, func(a, b Exchange) int { return cmp.Compare(a.Name, b.Name) })
		w.sorted = true
	}
	steps, bytes := 0, int64(0)
	wanted := func(name string) bool {
		return len(w.filters) == 0 || slices.ContainsFunc(w.filters, func(p *pattern.Pattern) bool {
			steps += p.Size() * len(name)
			return p.Matches(name)
		})
	}
	hasRoom := func() bool { return len(found) < matchesMax && bytes < roundBytes && steps < stepsMax }
	for ; len(w.exchanges) > 0 && hasRoom(); w.exchanges = w.exchanges[1:] {
		if x := w.exchanges[0]; wanted(x.Name) {
			m, took := policies.MatchExchange(x.Name)
			steps += took
			changed, differed := x.follow(policies, m, w.phase)
			if differed {
				w.Differed = append(w.Differed, x.Name)
			}
			if changed {
				found = append(found, Matched{Exchange: x.Name, Match: m, Digest: policies.Digest(m)})
			}
		}
	}
	for ; len(w.queues) > 0 && hasRoom(); w.decodeSome() {
		q := *w.queues[0]
		if w.queues = w.queues[1:]; slices.ContainsFunc(declaration(&q).Names(), wanted) {
			r, took := policies.Govern(declaration(&q), w.active)
			steps += took
			changed, differed := q.follow(r, w.phase)
			if differed {
				w.Differed = append(w.Differed, q.Name)
			}
			if changed {
				found = append(found, Matched{Group: q.Group, Match: r.Match, Digest: policies.Digest(r.Match)})
				bytes += q.Args.MemoryBytes()
			}
		}
	}
	return found
}
