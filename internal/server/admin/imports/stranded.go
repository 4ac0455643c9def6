package imports

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A policy is stranded if it would make a queue shed messages into a route of which some part was refused.

// A stop is an exchange or a queue on a route. The exchange without a name leads to every queue of its vhost.
type stop struct {
	vhost, name string
	isExchange  bool
}

func stopOfQueue(q *meta.Queue) stop      { return stop{q.VHost, q.Name, false} }
func stopOfExchange(x meta.Exchange) stop { return stop{x.VHost, x.Name, true} }
func sourceOf(b meta.Binding) stop        { return stop{b.VHost, b.Source, true} }
func destinationOf(b meta.Binding) stop   { return stop{b.VHost, b.Destination, b.ToExchange} }

// letterStop returns where a queue's dead letters go first. An argument wins over a policy, and either table may be nil.
func letterStop(vhost string, args, policy amqp.Table) (_ stop, hasOne bool) {
	setting := func(key string) (string, bool) {
		if value, ok := args["x-"+key].(string); ok {
			return value, true
		}
		value, ok := policy[key].(string)
		return value, ok
	}
	exchange, hasOne := setting("dead-letter-exchange")
	if key, hasKey := setting("dead-letter-routing-key"); exchange == "" && hasKey {
		return stop{vhost, key, false}, true
	}
	return stop{vhost, exchange, true}, hasOne
}

// eachLeg calls visit for each way in which a message can go from one stop to another.
func eachLeg(d *meta.Definitions, visit func(from, to stop)) {
	for _, b := range d.Bindings {
		visit(sourceOf(b), destinationOf(b))
	}
	for _, x := range d.Exchanges {
		if alternate, ok := x.Args["alternate-exchange"].(string); ok {
			visit(stopOfExchange(x), stop{x.VHost, alternate, true})
		}
	}
	for _, q := range d.Queues {
		visit(stop{q.VHost, "", true}, stopOfQueue(q))
	}
}

// reach returns some stops, and all that they lead to.
func reach(pending []stop, next map[stop][]stop) map[stop]bool {
	reached := map[stop]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if s := pending[0]; !reached[s] {
			reached[s], pending = true, append(pending, next[s]...)
		}
	}
	return reached
}

// downstreamFirst puts the bindings of each exchange together, and behind those of the exchanges that it leads to.
// So the publishers of an exchange that exists do not reach a new one before that has all its bindings.
func downstreamFirst(bindings []meta.Binding, d *meta.Definitions) (ordered []meta.Binding) {
	next, from, seen := map[stop][]stop{}, map[stop][]meta.Binding{}, map[stop]bool{}
	eachLeg(d, func(from, to stop) {
		if to.isExchange {
			next[from] = append(next[from], to)
		}
	})
	for _, b := range bindings {
		from[sourceOf(b)] = append(from[sourceOf(b)], b)
	}
	var visit func(stop)
	visit = func(s stop) {
		if !seen[s] {
			seen[s] = true
			for _, to := range next[s] {
				visit(to)
			}
			ordered = append(ordered, from[s]...)
		}
	}
	for _, b := range bindings {
		visit(sourceOf(b))
	}
	return ordered
}

// brokenStops returns a test for the stops from which a message could need an exchange, a queue or a binding that was wanted, and has not been made.
// An exchange is broken too if the policy that gives it an alternate is absent, and so is a limited queue without the policy that saves its messages,
// and a queue that keeps an old limit for want of its new policy.
func (in *importer) brokenStops(wanted, made *meta.Definitions, policies []meta.Policy, absent map[policyName]bool) func(stop) bool {
	has, before := map[[2]stop]bool{}, map[stop][]stop{}
	eachLeg(made, func(from, to stop) { has[[2]stop{from, to}], before[to] = true, append(before[to], from) })
	var broken []stop
	eachLeg(wanted, func(from, to stop) {
		if has[[2]stop{from, to}] {
			return
		}
		if broken = append(broken, from); from.name == "" {
			broken = append(broken, to)
		}
	})
	for _, b := range made.Lacks(wanted.Bindings) { // Its ends may be joined under another key.
		broken = append(broken, sourceOf(b))
	}
	types := map[stop]string{}
	for _, x := range made.Exchanges {
		types[stopOfExchange(x)] = x.Type
	}
	for _, x := range wanted.Exchanges {
		if types[stopOfExchange(x)] != x.Type {
			broken = append(broken, stopOfExchange(x))
		}
	}
	givers := slices.DeleteFunc(slices.Concat(made.Policies, policies), func(p meta.Policy) bool { return p.Definition["alternate-exchange"] == nil })
	byName, matching := map[policyName]meta.Policy{}, newSide(Origin{}, givers, nil)
	for _, p := range givers {
		byName[nameOfPolicy(p)] = p
	}
	for _, x := range made.Exchanges {
		m, _ := matching.policies[x.VHost].MatchExchange(x.Name)
		if p, found := byName[policyName{x.VHost, m.Policy, false}]; found && absent[nameOfPolicy(p)] {
			broken = append(broken, stopOfExchange(x))
		} else if alternate, ok := p.Definition["alternate-exchange"].(string); ok {
			to := stop{x.VHost, alternate, true}
			before[to] = append(before[to], stopOfExchange(x))
		}
	}
	all := slices.Concat(made.Policies, policies)
	byName, matching = policiesByName(all), newSide(Origin{}, all, nil)
	now := newRules(made.Policies)
	for _, q := range made.Queues {
		governors := matching.governors(q.Governed())
		for _, meant := range governors {
			if has := now.of(subject{Queue: q.Governed(), operator: meant.operator}); absent[meant] && drops(has) && !has.Definition.Equal(byName[meant].Definition) {
				broken = append(broken, stopOfQueue(q))
			}
		}
		if !hasLimit(q.Args) { // A limit from a policy of the file is left out itself.
			continue
		}
		own := governors[0]
		if absent[own] && matching.saving[own] {
			broken = append(broken, stopOfQueue(q))
		} else if to, ok := letterStop(q.VHost, q.Args, byName[own].Definition); ok {
			before[to] = append(before[to], stopOfQueue(q))
		}
	}
	isGap := mayBeGap(in.Gaps)
	for s := range before {
		if isGap(s) {
			broken = append(broken, s)
		}
	}
	reached := reach(broken, before)
	return func(s stop) bool { return reached[s] || isGap(s) }
}

// findStranded repeats stranding, since each policy that is left out may break another route.
func (in *importer) findStranded(d meta.Definitions, existing, made *meta.Definitions) (stranded map[policyName]string) {
	absent := map[policyName]bool{}
	for _, p := range slices.Concat(in.Unread, where(d.Policies, isRefused)) {
		absent[nameOfPolicy(p)] = true
	}
	for before := -1; len(absent) > before; {
		before, stranded = len(absent), stranding(d, made, in.brokenStops(&d, made, slices.Concat(d.Policies, in.Unread), absent))
		trial, kept := in.trial(), meta.Definitions{Policies: slices.Clone(d.Policies), Queues: d.Queues}
		if len(stranded) > 0 || trial.mayMisplace(d.Policies) {
			trial.skipMisplaced(&kept, existing, stranded)
		}
		isKept := policiesByName(kept.Policies)
		for _, p := range d.Policies {
			if _, ok := isKept[nameOfPolicy(p)]; !ok {
				absent[nameOfPolicy(p)] = true
			}
		}
	}
	return stranded
}

// stranding returns the policies of d that would make a queue shed messages into a broken route, each with such a queue.
func stranding(d meta.Definitions, made *meta.Definitions, isBroken func(stop) bool) map[policyName]string {
	policies := slices.Concat(made.Policies, d.Policies)
	definitions := map[policyName]amqp.Table{}
	for _, p := range policies {
		definitions[nameOfPolicy(p)] = p.Definition
	}
	target, found := newSide(Origin{}, policies, nil), map[policyName]string{}
	for _, q := range slices.Concat(made.Queues, d.Queues) {
		governors := target.governors(q.Governed())
		if s, ok := letterStop(q.VHost, q.Args, definitions[governors[0]]); !ok || !isBroken(s) {
			continue
		}
		for _, p := range governors {
			if target.dropping[p] && found[p] == "" {
				found[p] = q.Name
			}
		}
	}
	return found
}
