package backup

import (
	"context"
	"reflect"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
)

// findClientsQueues adds to existing the exclusive and server-named queues of the wanted vhosts, which no export shows.
func (r *restoring) findClientsQueues(ctx context.Context, wanted, existing *definitions) error {
	exists, inUse := existing.byIdentity("vhosts"), existing.vhostsInUse()
	existing.hasClientsQueues, existing.plainQueues = map[string]bool{}, map[string][]string{}
	for _, v := range where(wanted.lists["vhosts"], func(v item) bool { return exists[v.identity] != nil && !inUse[v.Name] }) {
		catalog, err := r.Cluster.Queues(ctx, Query{VHost: v.Name})
		if err != nil {
			return err
		}
		existing.hasClientsQueues[v.Name], existing.plainQueues[v.Name] = catalog.LeftOut > len(catalog.Plain), catalog.Plain
	}
	return nil
}

// keptOutByPlainQueues returns the policies of d that could harm one of the existing plainQueues.
// It adds those that such a policy could outrank, since without it they would govern what they never did.
func (d *definitions) keptOutByPlainQueues(existing *definitions) map[identity]bool {
	isKeptOut := map[identity]bool{}
	for section, items := range d.filter(isPolicy).lists {
		compiled, harmful := map[identity]*policy.Compiled{}, map[string][]*policy.Compiled{}
		for _, it := range where(items, func(it item) bool { return len(existing.plainQueues[it.VHost]) > 0 }) {
			p, err := compilePolicy(it, section == "parameters")
			if p == nil || err != nil {
				isKeptOut[it.identity] = true
				continue
			}
			compiled[it.identity] = p
			if couldHarm(p, existing.plainQueues[it.VHost]) {
				harmful[it.VHost] = append(harmful[it.VHost], p)
			}
		}
		for id, p := range compiled {
			isKeptOut[id] = slices.ContainsFunc(harmful[id.VHost], func(h *policy.Compiled) bool {
				return p.Priority <= h.Priority && (p.ApplyTo != "exchanges" || h.ApplyTo == "all" || h.ApplyTo == "")
			})
		}
	}
	return isKeptOut
}

// couldHarm reports whether a policy would change more than the dead-letter route of one of some classic queues.
func couldHarm(p *policy.Compiled, queues []string) bool {
	var none *policy.Set
	only := none.With(p)
	return slices.ContainsFunc(queues, func(name string) bool {
		q := policy.Queue{Name: name, Exclusive: true}
		match, _ := only.MatchQueue(q)
		was, is := none.Resolve(q, policy.Match{}).Settings, only.Resolve(q, match).Settings
		is.DeadLetter, is.DeadLetterExchange, is.ReplacesKey, is.DeadLetterKey, is.KeepUnroutable = false, "", false, "", false
		return !reflect.DeepEqual(was, is)
	})
}
