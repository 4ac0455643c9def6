package imports

import (
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// A change is some policies on top of those that a cluster has.
type change struct {
	active        version.Number
	before, after map[string]*policy.Set
	routes        *routes
	// news are those of the policies that the cluster lacks, or has in another form.
	news map[policyName]meta.Policy
}

// newChange takes the routes from both definitions. What exists is not replaced, but for policies.
func newChange(existing, d *meta.Definitions, active version.Number) change {
	valid := where(d.Policies, func(p meta.Policy) bool { return !isRefused(p) })
	policies, old := slices.Concat(existing.Policies, valid), policiesByName(existing.Policies)
	all := meta.Definitions{Exchanges: slices.Concat(d.Exchanges, existing.Exchanges), Queues: slices.Concat(d.Queues, existing.Queues), Bindings: slices.Concat(d.Bindings, existing.Bindings)}
	return change{active, setsOf(Origin{}, existing.Policies), setsOf(Origin{}, policies), newRoutes(&all, policies),
		policiesByName(where(valid, func(p meta.Policy) bool { return !isSame(withApplyTo(p), withApplyTo(old[nameOfPolicy(p)])) }))}
}

func withApplyTo(p meta.Policy) meta.Policy {
	if p.ApplyTo == "" {
		p.ApplyTo = "all"
	}
	return p
}

func resolve(sets map[string]*policy.Set, q policy.Queue, active version.Number) policy.Resolved {
	r, _ := sets[q.VHost].Govern(q, active)
	return r
}

// newGovernors returns those of the news that a queue has matched.
func (c change) newGovernors(vhost string, m policy.Match) (found []meta.Policy) {
	for _, name := range []policyName{{vhost, m.Policy, false}, {vhost, m.OperatorPolicy, true}} {
		if p, isNew := c.news[name]; isNew {
			found = append(found, p)
		}
	}
	return found
}

// latestRabbitMQ is the broker for which a policy of unknown origin may have been written.
var latestRabbitMQ = Origin{IsRabbitMQ: true, major: 4, minor: 2}

// rabbitMQSkips reports whether RabbitMQ would not apply a policy to a queue that it matches. An untyped queue could have either type there.
func rabbitMQSkips(p meta.Policy, q policy.Queue) bool {
	p.ApplyTo = q.Type() + "_queues"
	return !q.IsUntyped() && latestRabbitMQ.applyTo(p) != p.ApplyTo
}

// dropsMore reports whether new settings drop waiting messages that the old ones keep.
func dropsMore(before, after queue.Settings, keepsLetters bool) bool {
	loosest := before.LoosenedTo(after)
	return loosest.Expires != after.Expires || !keepsLetters && (evictsMore(before, after) || loosest.MessageTTLMillis != after.MessageTTLMillis)
}

func (c change) dropsMoreOf(q policy.Queue) bool {
	after := resolve(c.after, q, c.active).Settings
	return dropsMore(resolve(c.before, q, c.active).Settings, after, c.routes.keepLetters(q.VHost, after))
}

// dropsOnlyHere returns a new policy under which a queue would drop messages that RabbitMQ keeps, and why.
// That includes one whose limit the queue is spared, since its author would believe the limit to be in force.
func (c change) dropsOnlyHere(q policy.Queue) (_ meta.Policy, why string) {
	unspared := q
	unspared.IsSpared = false
	for _, p := range c.newGovernors(q.VHost, resolve(c.after, q, c.active).Match) {
		if rabbitMQSkips(p, q) && (c.dropsMoreOf(q) || c.dropsMoreOf(unspared)) {
			return p, fmt.Sprintf("RabbitMQ would not apply it to a %s queue, which lacks one of its keys, and Drover would. "+
				"Narrow its pattern or its apply-to, or give the %[1]s queues a policy without that key", q.Type())
		}
	}
	return meta.Policy{}, ""
}

// MayDropOnlyHere reports whether a policy needs Admit.
func MayDropOnlyHere(p meta.Policy) bool {
	return !isRefused(p) && dropsWaiting(p) && latestRabbitMQ.applyTo(p) != p.ApplyTo
}

// dropsWaiting is drops without the delivery limit, which only takes a message that has failed.
func dropsWaiting(p meta.Policy) bool {
	return slices.ContainsFunc(droppingKeys, func(key string) bool { return key != "delivery-limit" && p.Definition[key] != nil })
}

// Admit refuses a policy that is set by hand, if a queue would drop messages under it that RabbitMQ keeps. Otherwise it returns
// the policy, kept away from the classic queues that are yet to be declared if it would do that to them.
func Admit(p meta.Policy, existing *meta.Definitions, active version.Number) (meta.Policy, error) {
	c, governsClassic := newChange(existing, &meta.Definitions{Policies: []meta.Policy{p}}, active), false
	for _, record := range where(existing.Queues, func(q *meta.Queue) bool { return q.VHost == p.VHost && !isDrovers(q) }) {
		q := record.Governed()
		if _, why := c.dropsOnlyHere(q); why != "" {
			return p, fmt.Errorf("the policy could drop messages of queue '%s', since %s", q.Name, why)
		}
		m := resolve(c.after, q, c.active).Match
		governsClassic = governsClassic || q.Type() == "classic" && (m.Policy == p.Name || m.OperatorPolicy == p.Name)
	}
	alone := setsOf(Origin{}, []meta.Policy{p})[p.VHost].Resolve(policy.Queue{}, policy.Match{Policy: p.Name, OperatorPolicy: p.Name}).Settings
	admitted := []meta.Policy{p}
	if !governsClassic && latestRabbitMQ.applyTo(p) == "quorum_queues" && dropsMore(queue.Settings{}, alone, alone.DeadLetter) {
		latestRabbitMQ.narrow(admitted, existing.Policies)
	}
	return admitted[0], nil
}

// isDrovers reports whether no policy applies to a queue.
func isDrovers(q *meta.Queue) bool { return q.Delays() || q.Name == meta.QuarantineQueue }

// A harm is a queue whose messages a policy could drop, and the reason.
type harm struct{ queue, why string }

// findHarmful returns the policies of d that would shed messages into a dead-letter route which reaches no queue, or drop what RabbitMQ keeps.
// A broker's export shows what its own queues did there, so that is a harm only to a queue which is here already.
func (in *importer) findHarmful(d, existing *meta.Definitions) map[policyName]harm {
	if !slices.ContainsFunc(d.Policies, drops) {
		return nil
	}
	c, found, seen := newChange(existing, d, in.cluster.Version), map[policyName]harm{}, map[meta.Name]bool{}
	queues := existing.Queues
	if !in.IsExport {
		queues = slices.Concat(queues, d.Queues)
	}
	for _, record := range queues {
		q, name := record.Governed(), meta.Name{VHost: record.VHost, Name: record.Name}
		if seen[name] || isDrovers(record) || len(c.news) == 0 {
			continue
		}
		seen[name] = true
		if p, why := c.dropsOnlyHere(q); why != "" && !in.IsExport {
			found[nameOfPolicy(p)] = harm{q.Name, why}
		}
		r := resolve(c.after, q, c.active)
		for _, p := range c.newGovernors(q.VHost, r.Match) {
			if s := r.Settings; s.DeadLetter && sheds(p, s) && !c.routes.keepLetters(q.VHost, s) {
				found[nameOfPolicy(p)] = harm{q.Name, fmt.Sprintf("its dead letters would reach no queue through exchange '%s'. "+
					"Check the names on that route. If applications declare it later, set the policy with `drover policy set`", s.DeadLetterExchange)}
			}
		}
	}
	return found
}

// sheds reports whether a policy makes dead letters in a queue with these settings.
func sheds(p meta.Policy, s queue.Settings) bool {
	has := func(key string) bool { return p.Definition[key] != nil }
	return has("message-ttl") || has("delivery-limit") && s.DeliveryLimit.Set || (has("max-length") || has("max-length-bytes")) && s.Overflow != queue.RejectPublish
}
