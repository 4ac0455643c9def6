package imports

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A policy is misplaced if it drops messages, and would govern a queue at the target that it does not govern at the source.
// That happens where the target has the queue with another type, refuses the policy that the queue has at the source, or applies
// a policy that the source does not (see applicable.go). Such a one is also misplaced if it displaces a policy that saves messages,
// or changes the key of a queue's dead letters.

// droppingKeys are those by which a policy makes a queue drop messages that were confirmed.
var droppingKeys = []string{"max-length", "max-length-bytes", "message-ttl", "expires", "delivery-limit"}

func drops(p meta.Policy) bool {
	return slices.ContainsFunc(droppingKeys, func(key string) bool { return p.Definition[key] != nil })
}

// hasLimit is drops for the arguments of a queue.
func hasLimit(args amqp.Table) bool {
	return slices.ContainsFunc(droppingKeys, func(key string) bool { return args["x-"+key] != nil })
}

// saves reports whether a policy can keep a queue from dropping messages.
func saves(p meta.Policy) bool {
	return p.Definition["dead-letter-exchange"] != nil || p.Definition["overflow"] != nil
}

func givesKey(p meta.Policy) bool { return p.Definition["dead-letter-routing-key"] != nil }

func isRefused(p meta.Policy) bool {
	_, err := p.Compile()
	return err != nil
}

// mayMisplace spares most imports the matching of every queue.
func (in *importer) mayMisplace(policies []meta.Policy) bool {
	isDoubtful := func(p meta.Policy) bool {
		return p.ApplyTo == "classic_queues" || p.ApplyTo == "quorum_queues" || in.Origin.applyTo(p) != p.ApplyTo
	}
	mayTie := in.Origin.IsRabbitMQ && len(policies) > 1
	matters := slices.ContainsFunc(policies, drops) || slices.ContainsFunc(policies, saves) || slices.ContainsFunc(policies, givesKey)
	return len(in.Unread)+len(in.harmful) > 0 || slices.ContainsFunc(policies, isRefused) || matters && (mayTie || slices.ContainsFunc(policies, isDoubtful))
}

// side is the policies and the queues of a source or a target.
type side struct {
	origin   Origin
	policies map[string]*policy.Set // by vhost
	dropping map[policyName]bool
	saving   map[policyName]bool
	keys     map[policyName]any
	queues   map[meta.Name]policy.Queue
}

func newSide(o Origin, policies []meta.Policy, queues []*meta.Queue) side {
	s := side{o, map[string]*policy.Set{}, map[policyName]bool{}, map[policyName]bool{}, map[policyName]any{}, map[meta.Name]policy.Queue{}}
	for _, p := range policies {
		p.ApplyTo, s.saving[nameOfPolicy(p)] = o.applyTo(p), saves(p)
		if key, isText := p.Definition["dead-letter-routing-key"].(string); isText {
			s.keys[nameOfPolicy(p)] = key
		}
		if compiled := standIn(p); compiled != nil {
			s.policies[p.VHost], s.dropping[nameOfPolicy(p)] = s.policies[p.VHost].With(compiled), drops(p)
		}
	}
	for _, q := range queues {
		s.queues[meta.Name{VHost: q.VHost, Name: q.Name}] = q.Governed()
	}
	return s
}

// standIn matches what p does, even if Drover refuses p. If Drover cannot read its pattern, it matches every name.
// It is nil for a policy that no broker would take.
func standIn(p meta.Policy) *policy.Compiled {
	p.Definition = amqp.Table{"max-length": int64(0)}
	compiled, err := p.Compile()
	if err != nil {
		p.Pattern = ""
		compiled, _ = p.Compile()
	}
	return compiled
}

// governors returns the policy and the operator policy of a queue. Either name may be empty.
func (s side) governors(q policy.Queue) [2]policyName {
	m, _ := s.policies[q.VHost].MatchQueue(q)
	return [2]policyName{{q.VHost, m.Policy, false}, {q.VHost, m.OperatorPolicy, true}}
}

// keyUnder returns the routing key that a policy gives to the letters of a queue whose arguments name only their exchange, or nil.
func (s side) keyUnder(p policyName, q policy.Queue) any {
	if q.Args["x-dead-letter-exchange"] == nil || q.Args["x-dead-letter-routing-key"] != nil {
		return nil
	}
	return s.keys[p]
}

// passesOver reports whether a policy would not govern a queue even if there were no other.
func (s side) passesOver(p policyName, q policy.Queue) bool {
	var alone *policy.Set
	if compiled := s.policies[p.vhost].Get(p.name, p.operator); compiled != nil {
		alone = alone.With(compiled)
	}
	m, _ := alone.MatchQueue(q)
	return m == policy.Match{}
}

// rivals returns the other policies that RabbitMQ might apply to a queue in place of its governor. Among equal priorities it takes any.
func (s side) rivals(governor policyName, q policy.Queue) (found []policyName) {
	rest := s.policies[q.VHost]
	own := rest.Get(governor.name, governor.operator)
	for p := governor; s.origin.IsRabbitMQ && own != nil; found = append(found, p) {
		rest = rest.Without(p.name, p.operator)
		m, _ := rest.MatchQueue(q)
		if p.name = m.Policy; p.operator {
			p.name = m.OperatorPolicy
		}
		if next := rest.Get(p.name, p.operator); next == nil || next.Priority != own.Priority {
			break
		}
	}
	return found
}

// tie says why it matters that either side may apply another policy of the same priority, if it does.
func tie(source, target side, p policyName, meant, actual policy.Queue) (harmful policyName, why string) {
	for _, rival := range source.rivals(p, meant) {
		if target.dropping[p] || source.saving[rival] {
			return p, fmt.Sprintf("the source may apply '%s' in its place, which has the same priority", rival.name)
		}
	}
	for _, rival := range target.rivals(p, actual) {
		if source.dropping[rival] || source.saving[p] {
			return rival, fmt.Sprintf("the target may apply it in place of '%s', which has the same priority", p.name)
		}
	}
	return p, ""
}

// misplacement is one of the source's policies, and a queue that it wrongly governs at the target.
type misplacement struct {
	policy policyName
	queue  meta.Name
	why    string
}

// sources returns the ways in which a file's policies may govern its queues. Our knowledge of RabbitMQ's rule may be wrong for
// a release, so a policy must also be in its place if the source applies all that Drover would.
func sources(o Origin, policies []meta.Policy, queues []*meta.Queue) []side {
	all := []side{newSide(o, policies, queues)}
	if slices.ContainsFunc(policies, func(p meta.Policy) bool { return o.applyTo(p) != p.ApplyTo }) {
		all = append(all, newSide(Origin{}, policies, queues))
	}
	return all
}

func misplacements(sources []side, target side) (found []misplacement) {
	for _, source := range sources {
		found = append(found, misplacementsFrom(source, target)...)
	}
	return found
}

func misplacementsFrom(source, target side) (found []misplacement) {
	for name, meant := range source.queues {
		actual, exists := target.queues[name]
		if !exists {
			continue
		}
		wanted, governors := source.governors(meant), target.governors(actual)
		if source.saving[wanted[0]] && governors[0] != wanted[0] && target.dropping[governors[1]] {
			found = append(found, misplacement{governors[1], name, fmt.Sprintf("at the target it is not under its own policy '%s', which saves them", wanted[0].name)})
		}
		for i, got := range governors {
			if _, isSources := source.dropping[got]; !isSources {
				continue
			}
			if got == wanted[i] {
				if p, why := tie(source, target, got, meant, actual); why != "" {
					found = append(found, misplacement{p, name, why})
				}
				continue
			}
			why, harms := fmt.Sprintf("the target lacks its own policy '%s'", wanted[i].name), target.dropping[got]
			if meant.Type() != actual.Type() {
				why = fmt.Sprintf("it is a %s queue at the source, and a %s queue at the target", meant.Type(), actual.Type())
			} else if source.passesOver(got, meant) {
				reroutes := source.keyUnder(wanted[i], meant) != target.keyUnder(got, actual)
				why, harms = fmt.Sprintf("the source does not apply it to a %s queue", meant.Type()), harms || source.saving[wanted[i]] || reroutes
			}
			if harms {
				found = append(found, misplacement{got, name, why})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b misplacement) int {
		return cmp.Or(cmp.Compare(a.queue.VHost, b.queue.VHost), cmp.Compare(a.queue.Name, b.queue.Name))
	})
	return found
}

// skipMisplaced takes the stranded policies out of d, and then the misplaced and the uncovering ones. The queues that exist keep their types.
func (in *importer) skipMisplaced(d *meta.Definitions, existing *meta.Definitions, stranded map[policyName]string) {
	source := sources(in.Origin, slices.Concat(d.Policies, in.Unread), slices.Concat(existing.Queues, d.Queues))
	target := newSide(Origin{}, slices.DeleteFunc(slices.Clone(d.Policies), isRefused), slices.Concat(d.Queues, existing.Queues))
	skipped, old := map[policyName]bool{}, policiesByName(existing.Policies)
	leaveOut := func(p policyName, victim, why string) {
		if !skipped[p] {
			skipped[p], target.policies[p.vhost] = true, target.policies[p.vhost].Without(p.name, p.operator)
			if _, exists := old[p]; exists {
				why += ". The cluster's own policy of that name stays in force"
			}
			in.skip("policy '%s' in vhost '%s': it could drop messages of %s, since %s", p.name, p.vhost, victim, why)
		}
	}
	for _, p := range d.Policies {
		if queue, ok := stranded[nameOfPolicy(p)]; ok && !isRefused(p) {
			leaveOut(nameOfPolicy(p), "queue '"+queue+"'", "a part of the route of its dead letters was not taken over")
		} else if h, ok := in.harmful[nameOfPolicy(p)]; ok {
			leaveOut(nameOfPolicy(p), "queue '"+h.queue+"'", h.why)
		}
	}
	// The queues of a policy that is left out fall to the next, which may drop messages too.
	for before := -1; len(skipped) > before; {
		before = len(skipped)
		for _, m := range misplacements(source, target) {
			leaveOut(m.policy, "queue '"+m.queue.Name+"'", m.why)
		}
		if kept := where(d.Policies, func(p meta.Policy) bool { return !skipped[nameOfPolicy(p)] && !isRefused(p) }); len(skipped) == before {
			eachUncovering(existing, slices.Concat(d.Policies, in.Unread), kept, leaveOut)
		}
	}
	d.Policies = slices.DeleteFunc(d.Policies, func(p meta.Policy) bool { return skipped[nameOfPolicy(p)] })
	in.Origin.narrow(d.Policies, existing.Policies)
}

// eachUncovering visits those of a file's kept policies that would harm a queue or an exchange which exists, for want of the others.
// To leave a policy out does not take it from the cluster, so a queue can fall to a limit that is there already, or lose its safeguard.
func eachUncovering(existing *meta.Definitions, all, kept []meta.Policy, visit func(p policyName, victim, why string)) {
	if len(all) == len(kept) || len(existing.Policies) == 0 {
		return
	}
	now, meant, final := newRules(existing.Policies), newRules(existing.Policies, all), newRules(existing.Policies, kept)
	for _, s := range subjectsOf(existing) {
		terms := func(r rules, s subject) meta.Policy { return meta.Policy{Definition: s.terms(r.of(s))} }
		isAmiss := func(s subject) bool { return !isSame(terms(final, s), terms(meant, s)) }
		had, has, other := terms(now, s), terms(final, s), s
		other.operator = !s.operator
		lacking := s
		switch {
		case isSame(had, has):
			continue
		case isAmiss(s) && (drops(has) || changesSafeguard(had, has)):
		case !s.isExchange && isAmiss(other) && (drops(terms(final, other)) && changesSafeguard(had, has) || drops(has) && saves(terms(meant, other))):
			lacking = other
		default:
			continue
		}
		// Either its old policy has let it go, or another has been set above that.
		cause := now.of(s)
		if isSame(cause, final.byName[nameOfPolicy(cause)]) {
			cause = final.of(s)
		}
		visit(nameOfPolicy(cause), s.kind()+" '"+s.Name+"'", fmt.Sprintf("the target lacks its own policy '%s'", meant.of(lacking).Name))
	}
}

// Governing returns a function that gives the definitions of the policies that may govern a queue of an export, operator policies included.
// There are more than two if priorities tie. named is the queue's policy, if the broker says which that is.
func Governing(d File) func(vhost, queue, named string) []amqp.Table {
	s, byName := newSide(d.Origin, d.Policies, d.Queues), policiesByName(d.Policies)
	return func(vhost, queue, named string) (found []amqp.Table) {
		q, exists := s.queues[meta.Name{VHost: vhost, Name: queue}]
		if !exists { // It is newer than the export.
			q = policy.Queue{VHost: vhost, Name: queue, Durable: true}
		}
		for _, governor := range s.governors(q) {
			names := append(s.rivals(governor, q), governor)
			if named != "" && !governor.operator {
				names = []policyName{{vhost, named, false}}
			}
			for _, name := range names {
				if p, exists := byName[name]; exists {
					found = append(found, p.Definition)
				}
			}
		}
		return found
	}
}
