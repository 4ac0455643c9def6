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
	"github.com/drover-mq/drover/internal/base/version"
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
	// untyped are the queues that are to take the default type of their vhost here.
	untyped []*meta.Queue
}

// readVHosts must come before the sections are read.
func (in *importer) readVHosts() {
	in.file.namesRelease = in.sections["rabbit_version"] != nil || in.sections["rabbitmq_version"] != nil
	var vhosts []VHost
	_ = json.Unmarshal(in.sections["vhosts"], &vhosts)                // The section's own turn reports that.
	if raw := in.sections["metadata"]; raw != nil && in.vhost != "" { // The file was exported from one vhost.
		only := VHost{Name: in.vhost}
		if err := json.Unmarshal(raw, &only.Metadata); err != nil {
			in.skip("metadata: %v", err)
		} else {
			vhosts = append(vhosts, only)
		}
	}
	in.file.labels = map[string]meta.VHostLabel{}
	for _, v := range vhosts {
		in.file.labels[v.Name] = v.label()
	}
}

// queueOf gives a queue the type that it had at its origin. Older releases of RabbitMQ export a classic queue without any.
func (in *importer) queueOf(d declaredQueue) *meta.Queue {
	if in.file.namesRelease {
		d.Type = cmp.Or(d.Type, in.file.labels[d.VHost].DefaultQueueType, "classic")
	}
	q := d.record()
	switch {
	case in.version < version.Third:
	case d.Type == "":
		in.file.untyped = append(in.file.untyped, q)
	case in.origin.IsRabbitMQ: // Drover calls an untyped queue a quorum queue, and that one stays untyped.
		q.Args = declarationOf(q).WithType(d.Type).Args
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
		q.Args = declarationOf(q).WithType(cmp.Or(labels[q.VHost].DefaultQueueType, existing.LabelOf(q.VHost).DefaultQueueType)).Args
	}
	in.Notes = append(in.Notes, notes.lines()...)
	return nil
}

// labelsFor returns a label for each vhost that the file makes or fills. One that it only fills keeps its description.
func (in *importer) labelsFor(d, existing *meta.Definitions) map[string]meta.VHostLabel {
	labels := map[string]meta.VHostLabel{}
	for _, l := range d.VHostLabels {
		labels[l.Name] = l
	}
	fills := func(vhost string) {
		_, done := labels[vhost]
		l, stated := in.file.labels[vhost]
		if _, exists := slices.BinarySearch(existing.VHosts, vhost); !done && exists && (stated || in.origin.IsRabbitMQ) {
			present := existing.LabelOf(vhost)
			l.Name, l.Description, l.Tags = vhost, present.Description, present.Tags
			labels[vhost] = l
		}
	}
	fills(in.vhost)
	for _, q := range d.Queues {
		fills(q.VHost)
	}
	return labels
}

// sharedVHosts finds those that have lasting queues which the file lacks.
func sharedVHosts(d, existing *meta.Definitions) map[string]bool {
	inFile, shared := map[meta.Name]bool{}, map[string]bool{}
	for _, q := range d.Queues {
		inFile[meta.Name{VHost: q.VHost, Name: q.Name}] = true
	}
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
	implied, stated := implied(in.origin), l.Defaults.Or(present.Defaults)
	wanted, isMentioned := stated.Or(implied.Defaults), l.Defaults.Or(implied.Defaults) != policy.Defaults{}
	if in.version < version.Third {
		const needs = "cluster version 3 is needed for %v. Run `drover upgrade finalize`, and repeat the import"
		notes.addIf(isMentioned, l.Name, needs, wanted)
		notes.addIf(l.IsProtected(), l.Name, needs, "protection from deletion")
		return l.WithoutThird()
	}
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
