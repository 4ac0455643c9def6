package rabbit

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A fallback route leads from a dead-letter exchange, or an alternate exchange, to its queues. A policy takes effect at once on
// the queues that exist, and what they shed is dropped if it has no route. So an import makes the fallback routes first.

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

// fallbackStops returns the stops of every fallback route that any of the definitions name.
func fallbackStops(all ...*meta.Definitions) map[stop]bool {
	var first []stop
	note := func(vhost string, args, policy amqp.Table) {
		if s, ok := letterStop(vhost, args, policy); ok {
			first = append(first, s)
		}
		if alternate, ok := policy["alternate-exchange"].(string); ok {
			first = append(first, stop{vhost, alternate, true})
		}
	}
	next := map[stop][]stop{}
	for _, d := range all {
		for _, p := range d.Policies {
			note(p.VHost, nil, p.Definition)
		}
		for _, q := range d.Queues {
			note(q.VHost, q.Args, nil)
		}
		eachLeg(d, func(from, to stop) { next[from] = append(next[from], to) })
	}
	return reach(first, next)
}

// stages divides a file. The first part has its vhosts, its users and the like, and its fallback routes.
// Permissions are in the second, so that nobody is let in to publish before the bindings exist.
func stages(d meta.Definitions, existing *meta.Definitions) (first, rest meta.Definitions) {
	isFallback := fallbackStops(&d, existing)
	first, rest = d, meta.Definitions{Policies: d.Policies, Limits: d.Limits, Permissions: d.Permissions}
	first.Policies, first.Limits, first.Permissions = nil, nil, nil
	first.Exchanges, rest.Exchanges = divide(d.Exchanges, stopOfExchange, isFallback)
	first.Queues, rest.Queues = divide(d.Queues, stopOfQueue, isFallback)
	first.Bindings, rest.Bindings = divide(d.Bindings, sourceOf, isFallback)
	first.Bindings = shedLast(first.Bindings, first.Queues, slices.Concat(existing.Policies, d.Policies))
	rest.Bindings = downstreamFirst(rest.Bindings, &d)
	return first, rest
}

// downstreamFirst puts the bindings of each exchange together, and behind those of the exchanges that it leads to. An exchange is made with its first binding.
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

// shedLast puts the bindings to queues that have a TTL or a limit behind the others, which their letters may need at once.
func shedLast(bindings []meta.Binding, queues []*meta.Queue, policies []meta.Policy) []meta.Binding {
	if len(bindings) == 0 {
		return nil
	}
	final, sheds := newSide(origin{}, policies, nil), map[stop]bool{}
	for _, q := range queues {
		governors := final.governors(declarationOf(q))
		sheds[stopOfQueue(q)] = hasLimit(q.Args) || final.dropping[governors[0]] || final.dropping[governors[1]]
	}
	last, others := divide(bindings, destinationOf, sheds)
	return append(others, last...)
}

func divide[T any](items []T, stopOf func(T) stop, chosen map[stop]bool) (in, out []T) {
	for _, item := range items {
		if chosen[stopOf(item)] {
			in = append(in, item)
		} else {
			out = append(out, item)
		}
	}
	return in, out
}

// brokenStops returns those from which a message could need an exchange, a queue or a binding that was wanted, and has not been made.
// An exchange is broken too if the policy that gives it an alternate is absent, and so is a limited queue without the policy that saves its messages,
// and a queue that keeps an old limit for want of its new policy.
func brokenStops(wanted, made *meta.Definitions, policies []meta.Policy, absent map[policyName]bool) map[stop]bool {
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
	byName, matching := map[policyName]meta.Policy{}, newSide(origin{}, givers, nil)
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
	byName, matching = policiesByName(all), newSide(origin{}, all, nil)
	now := newRules(made.Policies)
	for _, q := range made.Queues {
		governors := matching.governors(declarationOf(q))
		for _, meant := range governors {
			if has := now.of(subject{Queue: declarationOf(q), operator: meant.operator}); absent[meant] && drops(has) && !has.Definition.Equal(byName[meant].Definition) {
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
	return reach(broken, before)
}

// findStranded repeats stranding, since each policy that is left out may break another route.
func (in *importer) findStranded(d meta.Definitions, first *meta.Definitions, rest meta.Definitions, existing, made *meta.Definitions) (stranded map[policyName]string) {
	absent := map[policyName]bool{}
	for _, p := range slices.Concat(in.unread, where(d.Policies, isRefused)) {
		absent[nameOfPolicy(p)] = true
	}
	for before := -1; len(absent) > before; {
		before, stranded = len(absent), stranding(rest, made, brokenStops(first, made, slices.Concat(d.Policies, in.unread), absent))
		trial, kept := importer{origin: in.origin, unread: in.unread}, meta.Definitions{Policies: slices.Clone(d.Policies), Queues: d.Queues}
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
func stranding(d meta.Definitions, made *meta.Definitions, broken map[stop]bool) map[policyName]string {
	policies := slices.Concat(made.Policies, d.Policies)
	definitions := map[policyName]amqp.Table{}
	for _, p := range policies {
		definitions[nameOfPolicy(p)] = p.Definition
	}
	target, found := newSide(origin{}, policies, nil), map[policyName]string{}
	for _, q := range slices.Concat(made.Queues, d.Queues) {
		governors := target.governors(declarationOf(q))
		if s, ok := letterStop(q.VHost, q.Args, definitions[governors[0]]); !ok || !broken[s] {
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
