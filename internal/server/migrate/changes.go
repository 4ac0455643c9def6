package migrate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// resource names a queue or an exchange. Its kind is a binding's destination_type.
type resource struct{ kind, vhost, name string }

func (r resource) String() string { return fmt.Sprintf("%s %q in vhost %q", r.kind, r.name, r.vhost) }

func (r resource) path() string { return listed{VHost: r.vhost, Name: r.name}.path() }

func (i item) as(kind string) resource { return resource{kind, i.text("vhost"), i.text("name")} }

// ends returns a binding's source and destination.
func (i item) ends() (from, to resource) {
	vhost := i.text("vhost")
	return resource{"exchange", vhost, i.text("source")}, resource{i.text("destination_type"), vhost, i.text("destination")}
}

func (i item) describeBinding() string {
	from, to := i.ends()
	terms := item{"routing_key": i["routing_key"], "arguments": i["arguments"]}
	return fmt.Sprintf("the binding from %q to %v with %s", from.name, to, terms.canonical())
}

// canonical is the same for two items that differ only in the order of their keys, at any depth.
func (i item) canonical() string {
	text, _ := json.Marshal(i) // It was JSON before, so no step fails.
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	_ = decoder.Decode(&value)
	text, _ = json.Marshal(value)
	return string(text)
}

func (d definitions) resources() map[resource]item {
	all := map[resource]item{}
	for _, q := range d.items("queues") {
		delete(q, "type")     // export adds it.
		delete(q, "declarer") // It changes with a token's scopes.
		all[q.as("queue")] = q
	}
	for _, x := range d.items("exchanges") {
		all[x.as("exchange")] = x
	}
	return all
}

// describeBoth describes two exports. It leaves out what subscribers declare for themselves:
// whatever is auto-delete, and whatever comes or goes and is either not durable or a queue that matches skip.
func describeBoth(before, after definitions, skip *regexp.Regexp) (old, latest map[string]string) {
	had, has := before.resources(), after.resources()
	lasts := func(r resource, i item) bool {
		isSkipped := r.kind == "queue" && skip != nil && skip.MatchString(r.path())
		return string(i["auto_delete"]) != "true" && (had[r] != nil && has[r] != nil || string(i["durable"]) != "false" && !isSkipped)
	}
	return before.describe(had, lasts), after.describe(has, lasts)
}

// changesBetween lists what differs between two exports of one broker.
func changesBetween(before, after definitions, skip *regexp.Regexp) (changes []string) {
	old, latest := describeBoth(before, after, skip)
	for name, value := range latest {
		if was, existed := old[name]; !existed {
			changes = append(changes, name+" is new")
		} else if was != value {
			changes = append(changes, name+" has changed")
		}
		delete(old, name)
	}
	for name := range old {
		changes = append(changes, name+" was deleted, so delete it at the target too")
	}
	slices.Sort(changes)
	return changes
}

// describe returns the vhosts, the policies, the resources that last and the bindings that lead to those, by the words that name them.
func (d definitions) describe(resources map[resource]item, lasts func(resource, item) bool) map[string]string {
	described := map[string]string{}
	for _, v := range d.items("vhosts") {
		described[fmt.Sprintf("vhost %q", v.text("name"))] = ""
	}
	for _, p := range d.items("policies") {
		described[p.as("policy").String()] = p.canonical()
	}
	for _, p := range d.items("parameters") {
		if p.text("component") == "operator_policy" && p.text("name") != ownName { // See liftLimit.
			described[p.as("operator policy").String()] = p.canonical()
		}
	}
	var reached []resource
	for r, i := range resources {
		if lasts(r, i) {
			described[r.String()], reached = i.canonical(), append(reached, r)
		}
	}
	leadingTo := map[resource][]item{}
	for _, b := range d.items("bindings") {
		_, to := b.ends()
		leadingTo[to] = append(leadingTo[to], b)
	}
	for n := 0; n < len(reached); n++ {
		for _, b := range leadingTo[reached[n]] {
			from, _ := b.ends()
			described[b.describeBinding()] = ""
			reached = append(reached, from)
		}
		delete(leadingTo, reached[n])
	}
	return described
}

// missingQueues lists the queues that were copied, and that the source no longer has.
func missingQueues(copied, latest definitions) (paths []string) {
	has := latest.resources()
	for _, q := range copied.items("queues") {
		if r := q.as("queue"); has[r] == nil {
			paths = append(paths, r.path())
		}
	}
	slices.Sort(paths)
	return paths
}

// onlyAtTarget lists what may have been deleted at the source since an earlier run copied it. It names a vhost without its contents.
func (j *Job) onlyAtTarget() (names []string) {
	source, target := j.named(j.source), maps.Clone(j.named(j.existing))
	vhosts, users := source.names("vhosts"), j.source.names("users")
	for _, section := range []string{"queues", "exchanges", "bindings", "policies", "parameters"} {
		target.filter(section, func(i item) bool {
			return vhosts[i.text("vhost")] && !strings.HasPrefix(cmp.Or(i.text("name"), i.text("source")), ownName+".")
		})
	}
	atSource, atTarget := describeBoth(source, target, j.Skip)
	for name := range atTarget {
		asExported := name
		if !j.fromProduct.isDrover { // RabbitMQ writes this for a binding's argument without a value.
			asExported = strings.ReplaceAll(name, `":null`, `":"undefined"`)
		}
		if _, exists := atSource[asExported]; !exists {
			names = append(names, name)
		}
	}
	for _, u := range target.items("users") {
		if name := u.text("name"); !users[name] && name != ownName && name != j.To.APIUser {
			names = append(names, fmt.Sprintf("user %q", name))
		}
	}
	slices.Sort(names)
	return names
}

// noteLeftovers cannot tell what was deleted at the source from what was made at the target, so it fails nothing.
func (j *Job) noteLeftovers(context.Context) error {
	if names := j.onlyAtTarget(); len(names) > 0 {
		j.note("Only the target has these: %s. Keep those that you made there. If you deleted one at the source, delete it at the target too, where it stays in force or goes on filling.", strings.Join(names, "; "))
	}
	return nil
}
