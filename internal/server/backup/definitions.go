package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// heldSection of an export lists the vhosts whose import has not finished.
const heldSection = "held_vhosts"

// probePrefix begins the queues that a monitor's calls of /api/aliveness-test make. They do not show that a vhost is in use.
const probePrefix = "aliveness-test"

// sections are the lists of an export that a restore takes.
var sections = []string{"vhosts", "users", "permissions", "topic_permissions", "global_parameters", "parameters", "policies", "exchanges", "queues", "bindings"}

// Selection is everything, a vhost, or one queue of a vhost.
type Selection struct{ VHost, Queue string }

func (s Selection) String() string {
	switch {
	case s.Queue != "":
		return fmt.Sprintf("queue %q in vhost %q", s.Queue, s.VHost)
	case s.VHost != "":
		return fmt.Sprintf("vhost %q", s.VHost)
	}
	return "everything"
}

func (s Selection) has(vhost, queue string) bool {
	return s.VHost == "" || s.VHost == vhost && (s.Queue == "" || queue == "" || s.Queue == queue)
}

// definitions is an export. Its items stay as the cluster wrote them, since only an import needs to understand them.
type definitions struct {
	lists map[string][]item
	rest  map[string]json.RawMessage
	// begun has the digests of the items that a restore may have left half made.
	begun map[uint64]bool
	// hasClientsQueues has vhosts with queues that the export leaves out, other than the plainQueues, which are as in Catalog.
	hasClientsQueues map[string]bool
	plainQueues      map[string][]string
}

type item struct {
	identity
	text json.RawMessage
}

// identity tells an item from the others of its section.
type identity struct {
	VHost, Name, User, Exchange, Component, Source, Destination string
	DestinationType                                             string `json:"destination_type"`
	// binding is the whole text of one, which has nothing that could change.
	binding string
}

func exportDefinitions(ctx context.Context, c Cluster) (*definitions, error) {
	text, err := c.Export(ctx)
	if err != nil {
		return nil, err
	}
	return readDefinitions(text)
}

func readDefinitions(text json.RawMessage) (*definitions, error) {
	d := &definitions{lists: map[string][]item{}}
	err := json.Unmarshal(text, &d.rest)
	for section, list := range d.rest {
		var texts []json.RawMessage
		if json.Unmarshal(list, &texts) != nil {
			continue // It only describes the file.
		}
		delete(d.rest, section)
		for _, text := range texts {
			it, itemErr := readItem(section, text)
			err = cmp.Or(err, itemErr)
			d.lists[section] = append(d.lists[section], it)
		}
	}
	return d, err
}

func readItem(section string, text json.RawMessage) (item, error) {
	var doc struct {
		identity
		RawName        []byte `json:"amqp_name"`
		RawSource      []byte `json:"amqp_source"`
		RawDestination []byte `json:"amqp_destination"`
	}
	err := json.Unmarshal(text, &doc)
	doc.Name, doc.Source, doc.Destination = amqp.ExactText(doc.Name, doc.RawName), amqp.ExactText(doc.Source, doc.RawSource), amqp.ExactText(doc.Destination, doc.RawDestination)
	if section == "bindings" {
		doc.binding = string(text)
	}
	return item{doc.identity, text}, err
}

func (d *definitions) encode() json.RawMessage {
	doc := map[string]any{}
	for key, value := range d.rest {
		doc[key] = value
	}
	for section, items := range d.lists {
		texts := make([]json.RawMessage, len(items))
		for i, it := range items {
			texts[i] = it.text
		}
		doc[section] = texts
	}
	text, _ := json.Marshal(doc) // All of it was read from JSON.
	return text
}

func (d *definitions) filter(keep func(section string, it item) bool) *definitions {
	kept := &definitions{lists: map[string][]item{}, rest: d.rest}
	for _, section := range slices.Sorted(maps.Keys(d.lists)) {
		kept.lists[section] = where(d.lists[section], func(it item) bool { return keep(section, it) })
	}
	return kept
}

func (d *definitions) byIdentity(section string) map[identity]json.RawMessage {
	texts := make(map[identity]json.RawMessage, len(d.lists[section]))
	for _, it := range d.lists[section] {
		texts[it.identity] = it.text
	}
	return texts
}

// addDeleted defines the queues that have been deleted since their capture. One may have passed its
// messages on first, to a queue that had been captured too, so the backup has them nowhere else.
func (d *definitions) addDeleted(captured []*tracked) error {
	vhosts, queues := d.byIdentity("vhosts"), d.byIdentity("queues")
	for _, q := range captured {
		if len(q.Definition) == 0 || vhosts[identity{Name: q.Name.VHost}] == nil || queues[identity{VHost: q.Name.VHost, Name: q.Name.Name}] != nil {
			continue
		}
		it, err := readItem("queues", q.Definition)
		if err != nil {
			return err
		}
		d.lists["queues"] = append(d.lists["queues"], it)
	}
	return nil
}

// mendArguments is for a backup of v0.4.0, whose definitions have changed a dead-letter exchange or key that is not UTF-8.
// The snapshot has it right.
func (d *definitions) mendArguments(queues []*savedQueue) {
	states := map[identity][]byte{}
	for _, q := range queues {
		states[identity{VHost: q.Name.VHost, Name: q.Name.Name}] = q.State
	}
	for i, it := range d.lists["queues"] {
		var doc map[string]json.RawMessage
		var args amqp.Table
		isSuspect := bytes.Contains(it.text, []byte(`\ufffd`)) || bytes.ContainsRune(it.text, utf8.RuneError)
		if !isSuspect || json.Unmarshal(it.text, &doc) != nil || doc["amqp_arguments"] != nil || json.Unmarshal(doc["arguments"], &args) != nil {
			continue
		}
		state, err := queue.Restore(states[it.identity])
		if err != nil {
			continue // The restore of its messages will say so.
		}
		s, _, _ := state.Settings()
		for name, exact := range map[string]string{"x-dead-letter-exchange": s.DeadLetterExchange, "x-dead-letter-routing-key": s.DeadLetterKey} {
			if args[name] != nil && !utf8.ValidString(exact) {
				args[name] = exact
			}
		}
		wire, _ := args.MarshalBinary() // All of it was read from JSON, so none of these fails.
		doc["amqp_arguments"], _ = json.Marshal(wire)
		d.lists["queues"][i].text, _ = json.Marshal(doc)
	}
}

// only returns what belongs to a selection. A vhost has no users. A queue has its vhost, its bindings and their exchanges,
// and the vhost's policies, which restorable leaves out if they could change another queue.
func (d *definitions) only(s Selection) (*definitions, error) {
	if s.VHost == "" {
		return d, nil
	}
	d = d.filter(func(section string, it item) bool {
		return it.VHost == s.VHost || (section == "vhosts" || section == heldSection) && it.Name == s.VHost
	})
	if len(d.lists["vhosts"]) == 0 {
		return nil, fmt.Errorf("there is no vhost %q", s.VHost)
	}
	if rules := policy.RulesIn(d.rest); len(rules.Unspared) > 0 {
		maps.DeleteFunc(rules.Unspared, func(vhost string, _ []string) bool { return vhost != s.VHost })
		d.rest = maps.Clone(d.rest)
		d.rest[policy.RulesKey], _ = json.Marshal(rules) // It was JSON before.
	}
	if s.Queue == "" {
		return d, nil
	}
	leadsThere := func(it item) bool { return it.DestinationType == "queue" && it.Destination == s.Queue }
	exchanges := map[string]bool{}
	if own := hopTo(s.VHost, s.Queue); !own.isQueue {
		exchanges[own.Name.Name] = true
	}
	for _, b := range where(d.lists["bindings"], leadsThere) {
		exchanges[b.Source] = true
	}
	d = d.filter(func(section string, it item) bool {
		return section == "vhosts" || isPolicy(section, it) || section == "queues" && it.Name == s.Queue || section == "exchanges" && exchanges[it.Name] || leadsThere(it)
	})
	if len(d.lists["queues"]) == 0 && !strings.HasPrefix(s.Queue, meta.DelayQueuePrefix) && s.Queue != meta.QuarantineQueue {
		return nil, fmt.Errorf("there is no %v", s)
	}
	return d, nil
}

func isPolicy(section string, it item) bool {
	return section == "policies" || section == "parameters" && it.Component == "operator_policy"
}

// changedPolicies returns the vhosts that have other policies in some later definitions.
func (d *definitions) changedPolicies(later *definitions) map[string]bool {
	changed := map[string]bool{}
	for _, pair := range [...][2]*definitions{{d, later}, {later, d}} {
		others := pair[1].byIdentity("policies")
		for _, it := range pair[0].lists["policies"] {
			changed[it.VHost] = changed[it.VHost] || !bytes.Equal(it.text, others[it.identity])
		}
	}
	return changed
}

// Changes says what a restore does to a cluster's definitions.
type Changes struct {
	// Added and Replaced count the items of each section.
	Added    map[string]int `json:"added"`
	Replaced map[string]int `json:"replaced"`
	// Notes name the items that differ from the cluster's and are not taken, and those that give access in a cluster which has users.
	Notes []string `json:"notes"`
	// LeftOut names the policies and the vhosts' settings that the cluster still lacks, because of the queues that are there.
	LeftOut []string `json:"left_out,omitempty"`
	// withheld has their items, by section.
	withheld map[string][]item
	// finishesImport says that an earlier import holds one of the vhosts.
	finishesImport bool
	// defines is for meta.RestoreRun. lacksPolicy has the vhosts of which a policy is not taken.
	defines     []uint64
	lacksPolicy map[string]bool
	// standIns are the cluster's own queues and exchanges, where the backup's differ. To import them changes nothing. But an import's
	// hold knows its file by their names, which must not depend on what applications have declared since an interruption.
	standIns map[string][]item
}

func (d *definitions) with(more map[string][]item) *definitions {
	joined := &definitions{lists: maps.Clone(d.lists), rest: d.rest}
	for section, items := range more {
		joined.lists[section] = slices.Concat(d.lists[section], items)
	}
	return joined
}

// overlaid returns d as it is after an import of more.
func (d *definitions) overlaid(more map[string][]item) *definitions {
	incoming, replaced := &definitions{lists: more}, map[string]map[identity]json.RawMessage{}
	for section := range more {
		replaced[section] = incoming.byIdentity(section)
	}
	return d.filter(func(section string, it item) bool { return replaced[section][it.identity] == nil }).with(more)
}

func (d *definitions) vhostsInUse() map[string]bool {
	inUse := map[string]bool{}
	maps.Copy(inUse, d.hasClientsQueues)
	for _, q := range d.lists["queues"] {
		inUse[q.VHost] = inUse[q.VHost] || !strings.HasPrefix(q.Name, probePrefix)
	}
	return inUse
}

// restorable returns the part of d to import into a cluster that has some definitions already. Items that are the same there
// stay in, so that an interrupted import is repeated with the same file, as its hold requires.
func (d *definitions) restorable(existing *definitions, overwrite bool) (*definitions, Changes) {
	c := Changes{Added: map[string]int{}, Replaced: map[string]int{}, Notes: []string{}, lacksPolicy: map[string]bool{}, standIns: map[string][]item{}, withheld: map[string][]item{}}
	has := map[string]map[identity]json.RawMessage{heldSection: existing.byIdentity(heldSection)}
	for _, section := range sections {
		has[section] = existing.byIdentity(section)
	}
	isHeld := func(vhost string) bool { return has[heldSection][identity{Name: vhost}] != nil }
	inUse, ownUsers := existing.vhostsInUse(), d.byIdentity("users")
	maps.Copy(inUse, d.harmsPlainQueues(existing))
	takes := func(section string, it item, overwrite bool) bool {
		note := func(text string) { c.Notes = append(c.Notes, it.describe(section)+": "+text) }
		c.finishesImport = c.finishesImport || section == "vhosts" && isHeld(it.Name)
		there, user := has[section][it.identity], identity{Name: it.User}
		switch {
		case !slices.Contains(sections, section):
			return false
		case bytes.Equal(there, it.text), there != nil && (section == "queues" || section == "exchanges") && it.declares(there):
		case there != nil && (overwrite && section != "queues" && section != "exchanges" || section == "vhosts" && !inUse[it.Name] && isBare(there)):
			c.Replaced[section]++
		case there != nil && section == "vhosts" && isBare(there) && !isBare(it.text),
			there == nil && isPolicy(section, it) && !overwrite && inUse[it.VHost]:
			note("left out, since it could drop messages of the queues that are there")
			c.withheld[section] = append(c.withheld[section], it)
			return false
		case there != nil:
			note("the cluster's differs, and is kept")
			if section == "queues" || section == "exchanges" {
				c.standIns[section] = append(c.standIns[section], item{it.identity, there})
			}
			return false
		case it.User != "" && ownUsers[user] == nil && has["users"][user] == nil:
			note("left out, since the user does not exist")
			return false
		default:
			if c.Added[section]++; (section == "users" || section == "permissions") && len(has["users"]) > 1 {
				note("the cluster lacks it, so it is added")
			}
		}
		return true
	}
	kept := d.filter(func(section string, it item) bool {
		// An import makes a user or a vhost in several steps, and its own queues can keep a policy out of its repeat.
		if section != "users" && section != "vhosts" && !isPolicy(section, it) && it.Component == "" {
			return takes(section, it, overwrite)
		}
		digest := checksum(fmt.Appendf(nil, "%q %q %q %q", section, it.VHost, it.Component, it.Name))
		isTaken := takes(section, it, overwrite || existing.begun[digest] && it.completes(section, has[section][it.identity]))
		if isTaken && !bytes.Equal(has[section][it.identity], it.text) {
			c.defines = append(c.defines, digest)
		}
		c.lacksPolicy[it.VHost] = c.lacksPolicy[it.VHost] || !isTaken && isPolicy(section, it)
		return isTaken
	})
	return kept, c
}

// declares reports whether the cluster's queue or exchange is this one. A backup of v0.4.0 has only the arguments that JSON shows.
func (it item) declares(there json.RawMessage) bool {
	var own, other map[string]any
	_, _ = json.Unmarshal(it.text, &own), json.Unmarshal(there, &other) // Both have been read once already.
	delete(own, "declarer")
	delete(other, "declarer")
	if own["amqp_arguments"] == nil {
		delete(other, "amqp_arguments")
	}
	return reflect.DeepEqual(own, other)
}

// completes reports whether the cluster's item, if it has one, is what an interrupted import of this one can leave.
// Any other difference is somebody's later change.
func (it item) completes(section string, there json.RawMessage) bool {
	if there == nil || isPolicy(section, it) {
		return there == nil
	}
	var part, whole map[string]any
	_, _ = json.Unmarshal(there, &part), json.Unmarshal(it.text, &whole) // Both have been read once already.
	if section != "users" {
		return isPartOf(part, whole)
	}
	lacksOnly := isPartOf(part["limits"], whole["limits"])
	part["limits"], whole["limits"] = nil, nil
	return lacksOnly && reflect.DeepEqual(part, whole)
}

func isPartOf(part, whole any) bool {
	fields, isObject := part.(map[string]any)
	others, _ := whole.(map[string]any)
	for name, field := range fields {
		if !isPartOf(field, others[name]) {
			return false
		}
	}
	return isObject || isEmpty(part) || reflect.DeepEqual(part, whole)
}

// isBare reports whether a vhost has nothing but its name, as the one that a new cluster is founded with.
func isBare(vhost json.RawMessage) bool {
	var fields map[string]any
	_ = json.Unmarshal(vhost, &fields) // It has been read once already.
	delete(fields, "name")
	return isEmpty(fields)
}

func isEmpty(v any) bool {
	switch v := v.(type) {
	case map[string]any:
		return !slices.ContainsFunc(slices.Collect(maps.Values(v)), func(v any) bool { return !isEmpty(v) })
	case []any:
		return len(v) == 0
	}
	return v == nil || v == "" || v == false || v == "undefined"
}

func (it item) describe(section string) string {
	text := fmt.Sprintf("%s, %q", section, cmp.Or(it.Name, it.User))
	if it.VHost != "" {
		text += fmt.Sprintf(" in vhost %q", it.VHost)
	}
	return text
}
