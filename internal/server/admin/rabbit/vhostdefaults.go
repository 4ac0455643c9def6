package rabbit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

// An import gives each vhost of a file the defaults that its queues had at their origin. RabbitMQ has some that no export mentions.

// implied returns those defaults.
func implied(o imports.Origin) (l meta.VHostLabel) {
	if !o.IsRabbitMQ {
		return l
	}
	l.DefaultQueueType = "classic"
	if !o.IsBefore(3, 9) {
		l.Defaults.ConsumerTimeoutMillis = new((30 * time.Minute).Milliseconds())
	}
	if !o.IsBefore(4, 0) {
		l.Defaults.DeliveryLimit = new(int64(20))
	}
	return l
}

// fileVHosts is what a file says about its vhosts and the types of its queues.
type fileVHosts struct {
	labels map[string]meta.VHostLabel
	// namesRelease says that a broker has written the file. Any other file is taken as a client's declarations are.
	namesRelease bool
	// listsVHosts says that it has a section for them. A vhost that is not listed there gets no settings.
	listsVHosts bool
	// isFromCtl says that rabbitmqctl has written it.
	isFromCtl bool
	// only is the vhost that gets the settings of a file which was exported from one.
	only string
	// untyped are the queues that are to take the default type of their vhost here.
	untyped []*meta.Queue
}

// readVHosts must come before the sections are read.
func (in *importer) readVHosts() {
	in.file.namesRelease = in.sections["rabbit_version"] != nil || in.sections["rabbitmq_version"] != nil
	in.file.isFromCtl = in.origin.IsRabbitMQ && in.sections["rabbitmq_version"] != nil && in.sections["product_name"] == nil
	var vhosts []json.RawMessage
	_ = json.Unmarshal(in.sections["vhosts"], &vhosts) // The section's own turn reports what cannot be read.
	in.file.labels, in.file.listsVHosts = map[string]meta.VHostLabel{}, in.sections["vhosts"] != nil
	for _, raw := range vhosts {
		if v := new(VHost); json.Unmarshal(raw, v) == nil {
			in.file.labels[v.Name] = v.label()
		}
	}
}

// readOnlyVHost reads the keys in which the export of one vhost has that vhost's settings.
func (in *importer) readOnlyVHost(d *meta.Definitions) {
	given := map[string]json.RawMessage{}
	for _, key := range []string{"metadata", "description", "limits"} {
		if raw := in.sections[key]; raw != nil {
			given[key] = raw
			delete(in.sections, key)
		}
	}
	if len(given) == 0 {
		return
	}
	what := strings.Join(slices.Sorted(maps.Keys(given)), ", ")
	only := VHost{Name: in.vhost}
	if named := namedVHosts(in.sections); only.Name == "" && len(named) == 1 {
		only.Name = named[0]
	}
	isPlaced := only.Name != "" && in.sections["vhosts"] == nil
	if what == "description" && !isPlaced { // It describes the file.
		in.noteComment()
		return
	}
	raw, _ := json.Marshal(given) // It was JSON before.
	switch err := readItem(raw, &only); {
	case err != nil:
		in.skip("%s: %v", what, err)
	case !isPlaced:
		in.skip("%s: these are one vhost's settings, and the file does not say whose. Import that vhost's export with --only-vhost", what)
	default:
		in.listUnusedKeys(func() string { return what }, unusedKeys(raw, &only, nil))
		in.file.only, in.file.labels[only.Name] = only.Name, only.label()
		d.Limits = append(d.Limits, only.Limits.records(meta.Tenant{VHost: only.Name})...)
	}
}

// queueOf gives a queue the type that it had at its origin. Older releases of RabbitMQ export a classic queue without any.
func (in *importer) queueOf(d declaredQueue) *meta.Queue {
	if in.file.namesRelease {
		d.Type = cmp.Or(d.Type, in.file.labels[d.VHost].DefaultQueueType, "classic")
	}
	q := d.record()
	switch {
	case d.Type == "":
		in.file.untyped = append(in.file.untyped, q)
	case in.origin.IsRabbitMQ: // Drover calls an untyped queue a quorum queue, and that one stays untyped.
		q.Args = q.Governed().WithType(d.Type).Args
	}
	return q
}

// adoptDefaults completes the labels and the types in d, and notes the defaults that follow.
func (in *importer) adoptDefaults(d *meta.Definitions, catalog func() (*meta.Definitions, error)) error {
	if !in.origin.IsRabbitMQ && len(in.file.labels)+len(in.file.untyped) == 0 {
		return nil
	}
	existing, err := catalog()
	if err != nil {
		return err
	}
	labels, shared, notes := in.labelsFor(d, existing), sharedVHosts(d, existing), vhostNotes{}
	d.VHostLabels = nil
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		labels[name] = in.completed(labels[name], existing.LabelOf(name), shared[name], notes)
		d.VHostLabels = append(d.VHostLabels, labels[name])
	}
	for _, q := range in.file.untyped {
		q.Args = q.Governed().WithType(cmp.Or(labels[q.VHost].DefaultQueueType, existing.LabelOf(q.VHost).DefaultQueueType)).Args
	}
	in.Notes = append(in.Notes, notes.lines()...)
	return nil
}

// labelsFor returns a label for each vhost that the file makes or fills. One that it only fills keeps its description and tags, if it has any.
func (in *importer) labelsFor(d, existing *meta.Definitions) map[string]meta.VHostLabel {
	labels := map[string]meta.VHostLabel{}
	for _, l := range d.VHostLabels {
		labels[l.Name] = l
	}
	fills := func(vhost string) {
		_, done := labels[vhost]
		l, stated := in.file.labels[vhost]
		if _, exists := slices.BinarySearch(existing.VHosts, vhost); !done && exists && (stated || in.origin.IsRabbitMQ && !in.file.listsVHosts) {
			present := existing.LabelOf(vhost)
			if l.Name = vhost; present.Description != "" || len(present.Tags) > 0 {
				if (l.Description != "" || len(l.Tags) > 0) && (l.Description != present.Description || !slices.Equal(l.Tags, present.Tags)) {
					in.Notes = append(in.Notes, fmt.Sprintf("vhost '%s' keeps its own description and tags", vhost))
				}
				l.Description, l.Tags = present.Description, present.Tags
			}
			labels[vhost] = l
		}
	}
	fills(cmp.Or(in.vhost, in.file.only))
	for _, q := range d.Queues {
		fills(q.VHost)
	}
	return labels
}

// sharedVHosts finds those that have lasting queues which the file lacks.
func sharedVHosts(d, existing *meta.Definitions) map[string]bool {
	if len(existing.Queues) == 0 {
		return nil
	}
	inFile, shared := queueNames(*d), map[string]bool{}
	for _, q := range existing.Queues {
		isDrovers := q.Delays() || q.Name == meta.QuarantineQueue
		if !q.Temporary() && !isDrovers && !inFile[meta.Name{VHost: q.VHost, Name: q.Name}] {
			shared[q.VHost] = true
		}
	}
	return shared
}

// completed adds to a label what its origin implies, where neither the file nor the vhost's present label has a value.
// It adds nothing in a shared vhost, since a delivery limit would drop messages of queues that have never had one.
func (in *importer) completed(l, present meta.VHostLabel, isShared bool, notes vhostNotes) meta.VHostLabel {
	if !l.IsProtected() {
		l.Protected = nil // An import removes nothing.
	}
	if l.Description = cmp.Or(l.Description, present.Description); len(l.Tags) == 0 {
		l.Tags = present.Tags
	}
	implied, stated := implied(in.origin), l.Defaults.Or(present.Defaults)
	wanted, isMentioned := stated.Or(implied.Defaults), l.Defaults.Or(implied.Defaults) != policy.Defaults{}
	if l.Check() != nil {
		return l // The metadata refuses it, and says why.
	}
	const left = "at RabbitMQ %s %v. That was not taken over, since there are other queues here: see `drover vhost set`"
	if isShared && !wanted.Equal(stated) {
		notes.addIf(true, l.Name, left, "the queues had, by default,", implied.Defaults)
		wanted = stated
	}
	if isMentioned && wanted != (policy.Defaults{}) {
		l.Defaults = wanted
		notes.addIf(true, l.Name, "queues have, by default, %v. Arguments and policies override that, and a delivery limit is only for quorum queues", wanted)
	}
	if l.DefaultQueueType == "" && implied.DefaultQueueType != "" {
		if present.DefaultQueueType == "" && isShared {
			notes.addIf(true, l.Name, left, "the default queue type was", implied.DefaultQueueType)
		} else {
			l.DefaultQueueType = cmp.Or(present.DefaultQueueType, implied.DefaultQueueType)
			notes.addIf(true, l.Name, "the default queue type is %s", l.DefaultQueueType)
		}
	}
	notes.addIf(l.IsProtected(), l.Name, "protected from deletion")
	return l
}

// vhostNotes has the vhosts that each note is about, so that a thousand alike take one line.
type vhostNotes map[string][]string

func (n vhostNotes) addIf(holds bool, vhost, format string, args ...any) {
	if holds {
		text := fmt.Sprintf(format, args...)
		n[text] = append(n[text], "'"+vhost+"'")
	}
}

func (n vhostNotes) lines() (lines []string) {
	const namesMax = 10
	for _, text := range slices.Sorted(maps.Keys(n)) {
		names, noun := n[text], "vhosts"
		if len(names) == 1 {
			noun = "vhost"
		} else if len(names) > namesMax {
			names = append(names[:namesMax], fmt.Sprintf("and %d more", len(names)-namesMax))
		}
		lines = append(lines, fmt.Sprintf("%s %s: %s", noun, strings.Join(names, ", "), text))
	}
	return lines
}
