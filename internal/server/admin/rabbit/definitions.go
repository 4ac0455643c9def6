package rabbit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// ImportShare is how many times the size of a file of definitions a node's memory limit must be.
const ImportShare = 32

// DefinitionsBytesMax bounds an import on a node without a memory limit. It has room for 250,000 queues with a binding each.
const DefinitionsBytesMax = 128 << 20

func (a *API) definitionRoutes() []web.Route {
	return []web.Route{
		web.Admin("GET /api/definitions", a.export),
		web.Admin("GET /api/definitions/{vhost}", a.export),
		web.Admin("POST /api/definitions", a.importFile),
		web.Admin("POST /api/definitions/{vhost}", a.importFile),
		web.Admin("DELETE /api/definitions/{vhost}/hold", a.release),
	}
}

// export leaves out exclusive and server-named queues, which belong to their clients, and the
// exchanges that every vhost has. It says if an import has not finished. A backup asks for the lasting server-named ones too.
func (a *API) export(r *http.Request) (any, error) {
	d, err := a.definitionsIn(r, true)
	if err != nil {
		return nil, err
	}
	doc := exportOf(d, a.clusterVersion(), part(r, "vhost") == "", r.URL.Query().Get("server_named") == "true")
	doc["product_version"] = a.Version
	return doc, nil
}

func exportOf(d *meta.Definitions, active version.Number, isWholeCluster, withServerNamed bool) object {
	doc := object{"rabbit_version": apiVersion, "product_name": "Drover"}
	noteUnfinished(doc, d)
	d = imports.WithoutInterims(d)
	queues := where(d.Queues, func(q *meta.Queue) bool {
		return !q.Exclusive() && !strings.HasPrefix(q.Name, "amq.") || withServerNamed && q.IsServerNamedAndLasts()
	})
	doc[policy.RulesKey] = policy.RulesOf(active, each(queues, (*meta.Queue).Governed))
	exported := map[meta.Name]bool{}
	for _, q := range queues {
		exported[meta.Name{VHost: q.VHost, Name: q.Name}] = true
	}
	bindings := where(d.Bindings, func(b meta.Binding) bool {
		return b.ToExchange || exported[meta.Name{VHost: b.VHost, Name: b.Destination}]
	})
	doc["parameters"], doc["policies"] = parametersOf(d), policiesIn(d, false)
	doc["exchanges"] = each(where(d.Exchanges, func(x meta.Exchange) bool { return !strings.HasPrefix(x.Name, "amq.") }), newExportedExchange)
	doc["queues"], doc["bindings"] = each(queues, newExportedQueue), each(bindings, newExportedBinding)
	if isWholeCluster {
		doc["vhosts"], doc["users"], doc["permissions"] = vhostsOf(d), usersWithLimits(d), each(d.Permissions, newPermission)
		doc["topic_permissions"] = each(d.TopicPermissions, newTopicPermission)
		doc["global_parameters"] = each(d.GlobalParameters, newGlobalParameter)
	} else {
		doc["metadata"] = vhostsOf(d)[0].Metadata
	}
	return doc
}

// Imported is the answer to POST /api/definitions. RabbitMQ gives none.
type Imported struct {
	// Read counts the items in each section that Drover knows.
	Read map[string]int `json:"read"`
	// Skipped says what was not taken over, and why.
	Skipped []string `json:"skipped"`
	// Notes say what the import has made of the vhosts' defaults, and which keys it did not need.
	Notes []string `json:"notes,omitempty"`
}

// importFile adds to what exists. It is not atomic, but safe to repeat.
func (a *API) importFile(r *http.Request) (any, error) {
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	sections, err := web.ReadMembers(r, cmp.Or(a.ImportBytesMax, DefinitionsBytesMax))
	if err != nil {
		if refusal, ok := errors.AsType[*web.Error](err); ok && refusal.Status == http.StatusRequestEntityTooLarge {
			refusal.Reason += fmt.Sprintf(". Import it with `drover definitions import`, which sends it in parts, or through a node whose --memory-limit is at least %d times its size", ImportShare)
		}
		return nil, err
	}
	return Import(r.Context(), sections, vhost, Target{
		Version: a.clusterVersion(), By: by(r),
		Catalog:   func() (*meta.Definitions, error) { return a.Metadata.Definitions(r.Context(), true) },
		Do:        func(cmd meta.Command) (meta.Result, error) { return a.apply(r, cmd) },
		Redeclare: func(q *meta.Queue) error { return a.Redeclare(r.Context(), q) },
	})
}

// Target is the cluster of an import. The first four are as in imports.Cluster.
type Target struct {
	Version   version.Number
	By        string
	Catalog   func() (*meta.Definitions, error)
	Do        func(meta.Command) (meta.Result, error)
	Redeclare func(*meta.Queue) error
}

// Import adds the sections of a file to a cluster, or to one vhost that exists. It takes much memory for a large file,
// and sends only small commands. So a node runs it for a small file, and the `drover` command for a large one.
func Import(ctx context.Context, sections map[string]json.RawMessage, vhost string, to Target) (Imported, error) {
	in := importer{sections: sections, vhost: vhost, version: to.Version, Imported: Imported{Read: map[string]int{}, Skipped: []string{}}}
	defs := in.definitions()
	if len(in.Read) == 0 {
		return Imported{}, badRequest("this is not a definitions file. Make one with `rabbitmqctl export_definitions FILE`")
	}
	if err := in.redeclareAutoDelete(to, defs.Queues); err != nil {
		return Imported{}, err
	}
	pause := func() error {
		time.Sleep(turnPoll)
		return ctx.Err()
	}
	if err := in.run(defs, imports.Cluster{Version: to.Version, By: to.By, Catalog: to.Catalog, Do: to.Do, Pause: pause}); err != nil {
		return Imported{}, err
	}
	return in.Imported, nil
}

// turnPoll is how often an import asks for a vhost that another file's import holds.
const turnPoll = 100 * time.Millisecond

// run imports what has been read.
func (in *importer) run(d meta.Definitions, c imports.Cluster) (err error) {
	if err := in.refuseUndefined(c.Catalog); err != nil {
		return err
	}
	if err := in.adoptDefaults(&d, c.Catalog); err != nil {
		return err
	}
	d.Permissions = in.confined(d)
	in.Skipped, err = imports.Run(c, imports.File{Definitions: d, Origin: in.origin, IsExport: in.file.namesRelease, Unread: in.unread, Gaps: in.gaps, Skipped: in.Skipped})
	in.noteOrigin(d)
	return err
}

// confined returns the permissions of d, without those that lack a topic permission. A user who has none for an exchange may use every key.
func (in *importer) confined(d meta.Definitions) []meta.Permission {
	lacks := map[[2]string]bool{}
	for _, p := range in.unreadTopics {
		lacks[[2]string{p.User, p.VHost}] = true
	}
	for _, p := range d.TopicPermissions {
		if _, err := auth.Compile("", p.Write, p.Read); err != nil {
			lacks[[2]string{p.User, p.VHost}] = true
		}
	}
	return where(d.Permissions, func(p meta.Permission) bool {
		isLoose := lacks[[2]string{p.User, p.VHost}] || lacks[[2]string{p.User, ""}] || lacks[[2]string{"", p.VHost}] || lacks[[2]string{}]
		if isLoose {
			in.skip("permission of '%s' in vhost '%s': a topic permission that narrows it was not taken over. Any permission that the user has already stays", p.User, p.VHost)
		}
		return !isLoose
	})
}

// importer reads a definitions file, and notes whatever it leaves behind.
type importer struct {
	Imported
	sections map[string]json.RawMessage // those not yet read
	// vhost, if set, is the only one that is imported into: see place.
	vhost string
	// spansVHosts says that the file is of a whole cluster, or of several vhosts.
	spansVHosts bool
	version     version.Number
	origin      imports.Origin
	file        fileVHosts
	// unread stand for the policies that could not be read.
	unread []meta.Policy
	// gaps are as in imports.File.
	gaps []imports.Gap
	// unreadTopics are what could be read of malformed topic permissions. An empty user or vhost may be any.
	unreadTopics []topicPermission
	// ambiguous are the bindings that it leaves to refuseUndefined.
	ambiguous   []meta.Binding
	hasComments bool
}

var errOtherVHost = errors.New("this is an import into one vhost")

// place decides the vhost of an item. In an import into one vhost, a file that was exported from one goes there whole,
// as in RabbitMQ. Of any other file only that vhost's items go there, since a stranger's policy could drop its messages.
func (in *importer) place(vhost *string) error {
	if in.spansVHosts && *vhost != "" && *vhost != in.vhost {
		return errOtherVHost
	}
	*vhost = cmp.Or(in.vhost, *vhost)
	return nil
}

func spansVHosts(sections map[string]json.RawMessage) bool {
	return len(namedVHosts(sections)) > 1 || sections["vhosts"] != nil
}

func namedVHosts(sections map[string]json.RawMessage) []string {
	named := map[string]bool{}
	for _, raw := range sections {
		var items []struct{ VHost string }
		_ = json.Unmarshal(raw, &items) // What cannot be read is not imported either.
		for _, item := range items {
			named[item.VHost] = true
		}
	}
	delete(named, "")
	return slices.Collect(maps.Keys(named))
}

func (in *importer) skip(format string, args ...any) {
	in.Skipped = append(in.Skipped, fmt.Sprintf(format, args...))
}

// section passes each item of a list to take. One bad item does not spoil the rest.
func section[T any](in *importer, name string, take func(T) error) {
	raw, present := in.sections[name]
	if !present {
		return
	}
	delete(in.sections, name)
	items := slices.Collect(amqp.JSONItems(raw))
	if len(items) == 0 && json.Unmarshal(raw, &items) != nil {
		in.skip("%s: this should be a list", name)
		in.noteGap(name, nil, false)
		return
	}
	in.Read[name] = len(items)
	in.skipNamesakes(name, items)
	for i, read := range readItems[T](items) {
		raw, err := items[i], read.err
		if err == nil {
			err = take(read.item)
		}
		if err != nil {
			in.skip("%s, %s: %v", name, label(raw, i), err)
		} else {
			in.listUnusedKeys(func() string { return name + ", " + label(raw, i) }, read.unused)
		}
		if err != nil || !isFullyNamed(read.item) {
			in.noteGap(name, raw, err == nil)
		}
	}
}

// isFullyNamed reports whether an item that was read is sure to leave no gap.
func isFullyNamed(item any) bool {
	switch item := item.(type) {
	case exportedQueue:
		return item.VHost != "" && item.Name != ""
	case exportedBinding:
		return item.VHost != "" && item.Source != ""
	}
	return false
}

type itemRead[T any] struct {
	item   T
	unused []unusedKey
	err    error
}

// readItems decodes a list on half of the cores, and yields its items in order.
func readItems[T any](items []json.RawMessage) iter.Seq2[int, *itemRead[T]] {
	const itemsPerCore = 2048
	return func(yield func(int, *itemRead[T]) bool) {
		for done, step := 0, itemsPerCore*max(runtime.GOMAXPROCS(0)/2, 1); done < len(items); done += step {
			read := make([]itemRead[T], min(step, len(items)-done))
			var readers sync.WaitGroup
			for first := 0; first < len(read); first += itemsPerCore {
				readers.Go(func() {
					end := min(first+itemsPerCore, len(read))
					readRun(items[done+first:done+end], read[first:end])
				})
			}
			readers.Wait()
			for i := range read {
				if !yield(done+i, &read[i]) {
					return
				}
			}
		}
	}
}

func readRun[T any](items []json.RawMessage, read []itemRead[T]) {
	var last mould[T]
	for i, raw := range items {
		r := &read[i]
		if isAlike := last.fill(&r.item, raw); isAlike {
			continue
		}
		if r.err = readItem(raw, &r.item); r.err == nil {
			r.unused = unusedKeys(raw, &r.item, nil)
		}
		if r.err == nil && len(r.unused) == 0 {
			last = mouldOf(raw, &r.item)
		}
	}
}

func readItem(raw json.RawMessage, item any) error {
	err := cmp.Or(json.Unmarshal(raw, item), amqp.CheckJSONIntegers(raw))
	if _, isPolicy := item.(*Policy); isPolicy && err == nil {
		return checkKeys(item, unusedKeys(raw, item, nil))
	}
	return err
}

// label names an item without quoting it, since it may hold a password.
func label(raw json.RawMessage, index int) string {
	var item struct{ Name, User, Source, VHost string }
	_ = json.Unmarshal(raw, &item)
	name := cmp.Or(item.Name, item.User, item.Source)
	switch {
	case name == "":
		return fmt.Sprintf("item %d", index+1)
	case item.VHost != "":
		return fmt.Sprintf("'%s' in vhost '%s'", name, item.VHost)
	}
	return "'" + name + "'"
}

func (in *importer) definitions() (d meta.Definitions) {
	in.origin = imports.OriginOf(in.sections)
	in.readVHosts()
	in.readOnlyVHost(&d)
	in.findUnreadPolicies()
	if in.vhost == "" {
		in.access(&d)
	} else {
		in.spansVHosts = spansVHosts(in.sections)
	}
	section(in, "policies", func(p Policy) error {
		err := in.place(&p.VHost)
		return keep(&d.Policies, meta.Policy(p), err)
	})
	section(in, "exchanges", func(x exportedExchange) error {
		if in.origin.IsRabbitMQ && isRabbitMQsOwn(x.Name) {
			return nil
		}
		err := in.place(&x.VHost)
		return keep(&d.Exchanges, x.exact().record(), cmp.Or(err, checkName(x.exact().Name)))
	})
	section(in, "queues", func(q exportedQueue) error {
		err := in.place(&q.VHost)
		record := in.queueOf(q.exact())
		if record.Args["x-dead-letter-exchange"] != nil {
			record.Declarer = q.Declarer
		}
		return keep(&d.Queues, record, cmp.Or(err, q.check(in.sections[policy.RulesKey] != nil)))
	})
	ignoresArguments := map[meta.Name]bool{}
	for _, x := range d.Exchanges {
		ignoresArguments[meta.Name{VHost: x.VHost, Name: x.Name}] = x.Type == "direct" || x.Type == "topic" || x.Type == "fanout"
	}
	queues := sync.OnceValue(func() map[meta.Name]bool { return queueNames(d) })
	section(in, "bindings", func(b exportedBinding) error {
		if err := in.place(&b.VHost); err != nil {
			return err
		}
		record, err := b.exact().record()
		if in.isExclusiveQueues(record, queues) {
			return nil
		}
		record.Args = in.argumentsOf(b)
		if ignoresArguments[meta.Name{VHost: b.VHost, Name: b.Source}] {
			return keep(&d.Bindings, record, err)
		}
		if refusal := routing.CheckArgs(record.Args); refusal != nil {
			return errors.New(refusal.Text)
		}
		if err == nil && in.isAmbiguous(b) && !slices.Contains([]string{"amq.direct", "amq.topic", "amq.fanout"}, b.Source) {
			return keep(&in.ambiguous, record, nil)
		}
		return keep(&d.Bindings, record, err)
	})
	in.leaveOutSessions(&d)
	section(in, "parameters", func(p parameter) error {
		if err := in.place(&p.VHost); err != nil {
			return err
		}
		return p.addTo(&d)
	})
	for _, p := range where(d.Policies, imports.IsInterim) {
		in.skip("policy '%s' in vhost '%s': such names are for the interim policies of an import", p.Name, p.VHost)
		in.unread = append(in.unread, p)
	}
	d.Policies = slices.DeleteFunc(d.Policies, imports.IsInterim)
	in.skipRest()
	return d
}

func keep[T any](list *[]T, item T, err error) error {
	if err == nil {
		*list = append(*list, item)
	}
	return err
}

func (in *importer) access(d *meta.Definitions) {
	section(in, "vhosts", func(v VHost) error {
		d.Limits = append(d.Limits, v.Limits.records(meta.Tenant{VHost: v.Name})...)
		d.VHostLabels = append(d.VHostLabels, v.label())
		return keep(&d.VHosts, v.Name, nil)
	})
	section(in, "users", func(u User) error {
		d.Limits = append(d.Limits, u.Limits.records(meta.Tenant{User: u.Name})...)
		record, err := u.record(false)
		return keep(&d.Users, record, err)
	})
	section(in, "permissions", func(p Permission) error { return keep(&d.Permissions, meta.Permission(p), nil) })
	var topics []json.RawMessage
	if raw := in.sections["topic_permissions"]; raw != nil && json.Unmarshal(raw, &topics) != nil {
		in.unreadTopics = []topicPermission{{}}
	}
	for _, raw := range topics {
		if p := (topicPermission{}); readItem(raw, &p) != nil {
			in.unreadTopics = append(in.unreadTopics, p)
		}
	}
	section(in, "topic_permissions", func(p topicPermission) error { return keep(&d.TopicPermissions, meta.TopicPermission(p), nil) })
	section(in, "global_parameters", func(p globalParameter) error {
		if p.Name == "internal_cluster_id" {
			return nil // Every RabbitMQ makes one up for itself, so nothing is lost with it.
		}
		if in.file.isFromCtl {
			p.Value = unpaired(p.Value)
		}
		record, err := p.record()
		return keep(&d.GlobalParameters, record, err)
	})
}
