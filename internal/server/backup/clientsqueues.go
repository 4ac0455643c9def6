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

// harmsPlainQueues returns the vhosts in which a policy of d could harm one of the existing plainQueues. Those count as in use,
// so that all their policies and defaults stay out together: one may be a limit whose route is in another.
func (d *definitions) harmsPlainQueues(existing *definitions) map[string]bool {
	harmed := map[string]bool{}
	for section, items := range d.filter(isPolicy).lists {
		for _, it := range where(items, func(it item) bool { return len(existing.plainQueues[it.VHost]) > 0 }) {
			if p, err := compilePolicy(it, section == "parameters"); p == nil || err != nil || couldHarm(p, existing.plainQueues[it.VHost]) {
				harmed[it.VHost] = true
			}
		}
	}
	return harmed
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
