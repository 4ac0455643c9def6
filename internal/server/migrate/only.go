package migrate

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// Config.Only names queues, and it names a vhost if it matches VHOST/ and every queue there.
// A run with it changes nothing else at the target. It replaces no user, and it adds only what the named things need.

// namedVHosts returns those of the source that Config.Only names.
func (j *Job) namedVHosts() map[string]bool {
	named := map[string]bool{}
	for _, v := range j.source.items("vhosts") {
		named[v.text("name")] = j.Only.MatchString(listed{VHost: v.text("name")}.path())
	}
	for _, q := range slices.Concat(j.source.items("queues"), j.existing.items("queues")) {
		if r := q.as("queue"); !j.Only.MatchString(r.path()) {
			named[r.vhost] = false
		}
	}
	return named
}

// named returns the part of an export that the run is about: the named vhosts, and the named queues with the bindings
// and exchanges that lead to them, and the bare vhosts. Of the users it has those with a permission in a named vhost.
func (j *Job) named(all definitions) definitions {
	if j.Only == nil {
		return all
	}
	d, isWhole := maps.Clone(all), j.namedVHosts()
	isNamed := func(r resource) bool { return isWhole[r.vhost] || r.kind == "queue" && j.Only.MatchString(r.path()) }
	neededExchanges, neededVHosts, neededUsers := all.leadingTo(isNamed), maps.Clone(isWhole), map[string]bool{}
	d.filter("queues", func(q item) bool { return isNamed(q.as("queue")) })
	d.filter("bindings", func(b item) bool {
		_, to := b.ends()
		return isNamed(to) || neededExchanges[to]
	})
	for _, section := range []string{"permissions", "topic_permissions", "policies", "parameters"} {
		d.filter(section, func(i item) bool { return isWhole[i.text("vhost")] })
	}
	for _, q := range d.items("queues") {
		neededVHosts[q.text("vhost")] = true
	}
	for _, p := range slices.Concat(d.items("permissions"), d.items("topic_permissions")) {
		neededUsers[p.text("user")] = true
	}
	d.filter("exchanges", func(x item) bool { return isNamed(x.as("exchange")) || neededExchanges[x.as("exchange")] })
	d.filter("vhosts", func(v item) bool { return neededVHosts[v.text("name")] })
	d.filter("users", func(u item) bool { return neededUsers[u.text("name")] })
	delete(d, "global_parameters")
	return d
}

// leadingTo returns the exchanges from which one or more bindings lead to some resources.
func (d definitions) leadingTo(isEnd func(resource) bool) map[resource]bool {
	found, sources := map[resource]bool{}, map[resource][]resource{}
	var reached []resource
	for _, b := range d.items("bindings") {
		from, to := b.ends()
		if sources[to] = append(sources[to], from); isEnd(to) {
			reached = append(reached, from)
		}
	}
	for n := 0; n < len(reached); n++ {
		if x := reached[n]; !found[x] {
			found[x], reached = true, append(reached, sources[x]...)
		}
	}
	return found
}

// leaveSharedRoutes lists, and does not add, a binding between exchanges that would also feed other queues of the target.
func (j *Job) leaveSharedRoutes(isWhole map[string]bool) {
	alternating, exists := map[resource]bool{}, map[string]bool{}
	for _, x := range j.existing.items("exchanges") {
		alternating[x.as("exchange")] = x.argument("alternate-exchange") != nil
	}
	for _, b := range j.existing.items("bindings") {
		exists[b.describeBinding()] = true
	}
	isShared := j.existing.leadingTo(func(r resource) bool {
		return alternating[r] || r.kind == "queue" && !j.Only.MatchString(r.path())
	})
	j.definitions.filter("bindings", func(b item) bool {
		_, to := b.ends()
		if isWhole[to.vhost] || !isShared[to] && !alternating[to] || exists[b.describeBinding()] {
			return true
		}
		j.leftOut = append(j.leftOut, b.describeBinding()+": it would also feed queues that --only does not name, so add it yourself")
		return false
	})
}

// keepLettersOfNamed sees to the queues whose dead-letter routes Config.Only leaves behind. The target is a Drover.
func (j *Job) keepLettersOfNamed() error {
	if j.Only == nil {
		return nil
	}
	losing, err := j.losingLetters()
	if err != nil || len(losing) == 0 {
		return err
	}
	existing := j.existing.resources()
	j.definitions.filter("queues", func(q item) bool {
		if r := q.as("queue"); slices.Contains(losing, r) && existing[r] == nil && q.argument("x-dead-letter-exchange") != nil {
			q.setArgument(policy.KeepLettersArgument, []byte("true"))
		}
		return true
	})
	stillLosing, err := j.losingLetters()
	var waiting []string
	for _, r := range losing {
		if !slices.Contains(stillLosing, r) {
			waiting = append(waiting, r.path())
			continue
		}
		j.leftOut = append(j.leftOut, fmt.Sprintf("the dead-letter route of %v: --only does not name its policy or its queues, "+
			"so later letters are dropped until you add it", r))
	}
	j.noteQueues(waiting, "--only leaves out the dead-letter routes of these queues, so their letters wait in them until you add those")
	return err
}

// losingLetters returns the queues of the definitions whose letters would be kept only at the source.
func (j *Job) losingLetters() (losing []resource, _ error) {
	target, err := j.predictTarget()
	if err != nil {
		return nil, err
	}
	differences := rabbit.Compare(j.source, target)
	for _, q := range j.definitions.items("queues") {
		if r := q.as("queue"); differences[[2]string{r.vhost, r.name}].LosesLetters {
			losing = append(losing, r)
		}
	}
	return losing, nil
}

// argument returns nil if the item has none of that name.
func (i item) argument(name string) json.RawMessage { return i.object("arguments")[name] }

// setArgument is for an item that has some.
func (i item) setArgument(name string, value json.RawMessage) {
	arguments := i.object("arguments")
	arguments[name] = value
	i["arguments"], _ = json.Marshal(arguments) // It was JSON before.
}

// leaveWhatIsNotNamed keeps the definitions of a run with Config.Only from replacing the target's users, or its other vhosts.
func (j *Job) leaveWhatIsNotNamed() {
	isWhole, hasVHost, hasUser := j.namedVHosts(), j.existing.names("vhosts"), j.existing.names("users")
	j.definitions.filter("vhosts", func(v item) bool { return isWhole[v.text("name")] || !hasVHost[v.text("name")] })
	j.leaveSharedRoutes(isWhole)
	var kept, added []string
	j.definitions.filter("users", func(u item) bool {
		if hasUser[u.text("name")] {
			kept = append(kept, u.text("name"))
			return false
		}
		u["tags"], added = []byte(`[]`), append(added, u.text("name")) // A tag counts in every vhost.
		return true
	})
	j.noteQueues(kept, "With --only, these users keep the passwords and tags that they have at the target")
	j.noteQueues(added, "With --only, these users are added without their tags")
	j.note("With --only, a vhost's policies, permissions, limits and other exchanges are copied only if the pattern names all of it, as ^VHOST/ does. " +
		"To copy all definitions and move no message, run this with --skip . instead.")
}

// noteReplacedUsers names those whose logins at the target change.
func (j *Job) noteReplacedUsers() {
	hashes := map[string]string{}
	for _, u := range j.existing.items("users") {
		hashes[u.text("name")] = u.text("password_hash")
	}
	var replaced []string
	for _, u := range j.definitions.items("users") {
		if hash, exists := hashes[u.text("name")]; exists && hash != u.text("password_hash") {
			replaced = append(replaced, fmt.Sprintf("'%s'", u.text("name")))
		}
	}
	if len(replaced) > 0 {
		j.note("These users get the source's passwords in place of those that they have at the target: %s.", strings.Join(replaced, ", "))
	}
}

// names returns those of a section's items.
func (d definitions) names(section string) map[string]bool {
	found := map[string]bool{}
	for _, i := range d.items(section) {
		found[i.text("name")] = true
	}
	return found
}
