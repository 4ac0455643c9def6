package rabbit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// DefinitionsBytesMax bounds an import. It has room for 250,000 queues with a binding each.
const DefinitionsBytesMax = 128 << 20

func (a *API) definitionRoutes() []web.Route {
	return []web.Route{
		web.Admin("GET /api/definitions", a.export),
		web.Admin("GET /api/definitions/{vhost}", a.export),
		web.Admin("POST /api/definitions", a.importFile),
		web.Admin("POST /api/definitions/{vhost}", a.importFile),
	}
}

// export leaves out exclusive and server-named queues, which belong to their clients, and the
// exchanges that every vhost has.
func (a *API) export(r *http.Request) (any, error) {
	d, err := a.definitionsIn(r, true)
	if err != nil {
		return nil, err
	}
	queues := where(d.Queues, func(q *meta.Queue) bool { return !q.Exclusive() && !strings.HasPrefix(q.Name, "amq.") })
	exported := map[meta.Name]bool{}
	for _, q := range queues {
		exported[meta.Name{VHost: q.VHost, Name: q.Name}] = true
	}
	bindings := where(d.Bindings, func(b meta.Binding) bool {
		return b.ToExchange || exported[meta.Name{VHost: b.VHost, Name: b.Destination}]
	})
	doc := object{
		"rabbit_version": apiVersion, "product_name": "Drover", "product_version": a.Version,
		"parameters": limitParameters(d.Limits),
		"policies":   each(d.Policies, newPolicy),
		"exchanges":  each(where(d.Exchanges, func(x meta.Exchange) bool { return !strings.HasPrefix(x.Name, "amq.") }), newExchange),
		"queues":     each(queues, newDeclaredQueue),
		"bindings": each(bindings, func(b meta.Binding) binding {
			doc := newBinding(b)
			doc.PropertiesKey = ""
			return doc
		}),
	}
	if part(r, "vhost") == "" {
		doc["vhosts"], doc["users"], doc["permissions"] = each(d.VHosts, newVHost), usersWithLimits(d), each(d.Permissions, newPermission)
	}
	return doc, nil
}

// Imported is the answer to POST /api/definitions. RabbitMQ gives none.
type Imported struct {
	// Read counts the items in each section that Drover knows.
	Read map[string]int `json:"read"`
	// Skipped says what was not taken over, and why.
	Skipped []string `json:"skipped"`
}

// importFile adds to what exists. It is not atomic, but safe to repeat.
func (a *API) importFile(r *http.Request) (any, error) {
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	var sections map[string]json.RawMessage
	if err := web.Read(r, cmp.Or(a.ImportBytesMax, DefinitionsBytesMax), &sections); err != nil {
		return nil, err
	}
	in := importer{sections: sections, vhost: vhost, Imported: Imported{map[string]int{}, []string{}}}
	defs := in.definitions()
	if len(in.Read) == 0 {
		return nil, badRequest("this is not a definitions file. Make one with `rabbitmqctl export_definitions FILE`")
	}
	for _, batch := range (meta.Import{Definitions: defs, By: by(r)}).Split() {
		result, err := a.Metadata.Do(r.Context(), batch)
		if err != nil {
			return nil, fmt.Errorf("the import stopped part of the way, and is safe to repeat: %w", err)
		}
		in.Skipped = append(in.Skipped, result.Skipped...)
	}
	return in.Imported, nil
}

// importer reads a definitions file, and notes whatever it leaves behind.
type importer struct {
	Imported
	sections map[string]json.RawMessage // those not yet read
	// vhost, if set, is where everything goes, whatever the file says.
	vhost string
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
	var items []json.RawMessage
	if json.Unmarshal(raw, &items) != nil {
		in.skip("%s: this should be a list", name)
		return
	}
	in.Read[name] = len(items)
	for i, raw := range items {
		var item T
		err := json.Unmarshal(raw, &item)
		if err == nil {
			err = take(item)
		}
		if err != nil {
			in.skip("%s, %s: %v", name, label(raw, i), err)
		}
	}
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
	if in.vhost == "" {
		in.access(&d)
	}
	section(in, "policies", func(p policyDoc) error {
		p.VHost = cmp.Or(in.vhost, p.VHost)
		d.Policies = append(d.Policies, meta.Policy(p))
		return nil
	})
	section(in, "exchanges", func(x exchange) error {
		x.VHost = cmp.Or(in.vhost, x.VHost)
		return keep(&d.Exchanges, x.record(), checkName(x.Name))
	})
	section(in, "queues", func(q declaredQueue) error {
		q.VHost = cmp.Or(in.vhost, q.VHost)
		return keep(&d.Queues, q.record(), checkName(q.Name))
	})
	section(in, "bindings", func(b binding) error {
		b.VHost = cmp.Or(in.vhost, b.VHost)
		record, err := b.record()
		return keep(&d.Bindings, record, err)
	})
	section(in, "parameters", func(p parameter) error {
		if p.Component != vhostLimitsComponent {
			return fmt.Errorf("the component %q is not supported", p.Component)
		}
		var values limitValues
		err := json.Unmarshal(p.Value, &values)
		d.Limits = append(d.Limits, values.records(meta.Tenant{VHost: cmp.Or(in.vhost, p.VHost)})...)
		return err
	})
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
		return keep(&d.VHosts, v.Name, nil)
	})
	section(in, "users", func(u User) error {
		d.Limits = append(d.Limits, u.Limits.records(meta.Tenant{User: u.Name})...)
		if auth.RoleOf(u.Tags) == auth.None && (slices.Contains(u.Tags, "management") || slices.Contains(u.Tags, "policymaker")) {
			in.skip("users, '%s': its access over HTTP, which here takes the tag 'monitoring' or 'administrator'; AMQP works", u.Name)
		}
		record, err := u.record(meta.User{})
		return keep(&d.Users, record, err)
	})
	section(in, "permissions", func(p Permission) error { return keep(&d.Permissions, meta.Permission(p), nil) })
}

// skipRest lists every item of the sections that remain. What is not a list only describes the file.
func (in *importer) skipRest() {
	reasons := map[string]string{
		"topic_permissions": "Drover has no topic permissions, so this user is NOT restricted by routing key",
		"global_parameters": "Drover has no global parameters",
		"vhosts":            "this is an import into one vhost",
		"users":             "this is an import into one vhost",
		"permissions":       "this is an import into one vhost",
	}
	for _, name := range slices.Sorted(maps.Keys(in.sections)) {
		var items []json.RawMessage
		_ = json.Unmarshal(in.sections[name], &items)
		for i, raw := range items {
			if name == "global_parameters" && label(raw, i) == "'internal_cluster_id'" {
				continue // Every RabbitMQ makes one up for itself, so nothing is lost with it.
			}
			in.skip("%s, %s: %s", name, label(raw, i), cmp.Or(reasons[name], "Drover does not know this section"))
		}
	}
}
