package imports

import (
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
)

// readBack judges what the cluster has at the end of an import.
func (in *importer) readBack(wanted *meta.Definitions) error {
	made, err := in.catalog()
	if err != nil {
		return err
	}
	if len(in.Skipped) == 0 { // Otherwise it reports no success, and what it has listed is missing.
		for _, what := range slices.Concat(missingSettings(wanted, made), in.missingRoutes(wanted, made)) {
			in.skip("%s: it was deleted or changed during the import", what)
		}
	}
	in.listUnrouted(made)
	return nil
}

// missing names the wanted items that were not made as they should be. Of two with one name, the later counts.
func missing[T any](wanted, made []T, name func(T) string, isSame func(a, b T) bool) (names []string) {
	has, seen := map[string]T{}, map[string]bool{}
	for _, item := range made {
		has[name(item)] = item
	}
	for _, item := range slices.Backward(wanted) {
		n := name(item)
		if found, exists := has[n]; !seen[n] && !(exists && isSame(item, found)) {
			names = append(names, n)
		}
		seen[n] = true
	}
	slices.Reverse(names)
	return names
}

func anyWillDo[T any](_, _ T) bool      { return true }
func isEqual[T comparable](a, b T) bool { return a == b }

func inVHost(kind, name, vhost string) string {
	return fmt.Sprintf("%s '%s' in vhost '%s'", kind, name, vhost)
}

func missingSettings(wanted, made *meta.Definitions) []string {
	policyName := func(p meta.Policy) string {
		if p.Operator {
			return inVHost("operator policy", p.Name, p.VHost)
		}
		return inVHost("policy", p.Name, p.VHost)
	}
	topicName := func(p meta.TopicPermission) string {
		return inVHost("topic permission for '"+p.Exchange+"' of", p.User, p.VHost)
	}
	limitName := func(l meta.Limit) string { return fmt.Sprintf("limit %s of %v", l.Kind, l.Tenant) }
	lifted := where(wanted.Limits, func(l meta.Limit) bool { return l.Value < 0 }) // The catalog does not list these.
	return slices.Concat(
		missing(wanted.VHosts, made.VHosts, func(name string) string { return "vhost '" + name + "'" }, anyWillDo),
		missing(wanted.Users, made.Users, func(u meta.User) string { return "user '" + u.Name + "'" }, anyWillDo),
		missing(wanted.Permissions, made.Permissions, func(p meta.Permission) string { return inVHost("permission of", p.User, p.VHost) }, isEqual),
		missing(wanted.TopicPermissions, made.TopicPermissions, topicName, isEqual),
		missing(wanted.Limits, slices.Concat(lifted, made.Limits), limitName, isEqual),
		missing(wanted.Policies, made.Policies, policyName, isSame))
}

// missingRoutes passes over the queues and exchanges that end by themselves, and over their bindings.
func (in *importer) missingRoutes(wanted, made *meta.Definitions) (names []string) {
	sets, has, mayEnd := setsOf(Origin{}, made.Policies), make(map[stop]bool, len(made.Queues)), map[stop]bool{}
	lacked := make(chan []meta.Binding, 1)
	go func() { lacked <- made.Lacks(wanted.Bindings) }()
	for _, q := range made.Queues {
		has[stopOfQueue(q)] = true
	}
	for _, x := range made.Exchanges {
		has[stopOfExchange(x)] = true
	}
	note := func(kind string, s stop, endsByItself bool) {
		if mayEnd[s] = endsByItself; !endsByItself {
			names = append(names, inVHost(kind, s.name, s.vhost))
		}
	}
	for _, q := range wanted.Queues {
		if s := stopOfQueue(q); !has[s] {
			note("queue", s, q.AutoDelete || resolve(sets, q.Governed(), in.cluster.Version).Settings.Expires > 0)
		}
	}
	for _, x := range wanted.Exchanges {
		if s := stopOfExchange(x); !has[s] {
			note("exchange", s, x.AutoDelete)
		}
	}
	for _, b := range <-lacked {
		if !mayEnd[sourceOf(b)] && !mayEnd[destinationOf(b)] {
			names = append(names, inVHost("binding from '"+b.Source+"' to", b.Destination, b.VHost))
		}
	}
	return names
}
