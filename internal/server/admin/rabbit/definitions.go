package rabbit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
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
	}
}

// export leaves out exclusive and server-named queues, which belong to their clients, and the
// exchanges that every vhost has. It lists the interim policies of imports apart.
func (a *API) export(r *http.Request) (any, error) {
	d, err := a.definitionsIn(r, true)
	if err != nil {
		return nil, err
	}
	interims := where(d.Policies, isInterim)
	d = withoutInterims(d)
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
		"parameters": parametersOf(d),
		"policies":   policiesIn(d, false),
		"exchanges":  each(where(d.Exchanges, func(x meta.Exchange) bool { return !strings.HasPrefix(x.Name, "amq.") }), newExchange),
		"queues":     each(queues, newDeclaredQueue),
		"bindings":   each(bindings, newExportedBinding),
	}
	if len(interims) > 0 {
		doc[InterimSection] = each(interims, newInterimNote)
	}
	if unfinished := where(d.Exchanges, func(x meta.Exchange) bool { return x.Unfinished }); len(unfinished) > 0 {
		doc[UnboundSection] = each(unfinished, func(x meta.Exchange) object { return object{"vhost": x.VHost, "name": x.Name} })
	}
	if part(r, "vhost") == "" {
		doc["vhosts"], doc["users"], doc["permissions"] = vhostsOf(d), usersWithLimits(d), each(d.Permissions, newPermission)
		doc["topic_permissions"] = each(d.TopicPermissions, newTopicPermission)
		doc["global_parameters"] = each(d.GlobalParameters, newGlobalParameter)
	} else {
		doc["metadata"] = vhostsOf(d)[0].Metadata
	}
	return doc, nil
}

// Imported is the answer to POST /api/definitions. RabbitMQ gives none.
type Imported struct {
	// Read counts the items in each section that Drover knows.
	Read map[string]int `json:"read"`
	// Skipped says what was not taken over, and why.
	Skipped []string `json:"skipped"`
	// Notes say what the import has made of the vhosts' defaults.
	Notes []string `json:"notes,omitempty"`
}

// importFile adds to what exists. It is not atomic, but safe to repeat.
func (a *API) importFile(r *http.Request) (any, error) {
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	var sections map[string]json.RawMessage
	if err := web.Read(r, cmp.Or(a.ImportBytesMax, DefinitionsBytesMax), &sections); err != nil {
		if refusal, ok := errors.AsType[*web.Error](err); ok && refusal.Status == http.StatusRequestEntityTooLarge {
			refusal.Reason += fmt.Sprintf(". Import it through a node whose --memory-limit is at least %d times its size", ImportShare)
		}
		return nil, err
	}
	in := importer{sections: sections, vhost: vhost, version: a.clusterVersion(), Imported: Imported{Read: map[string]int{}, Skipped: []string{}}}
	defs := in.definitions()
	if len(in.Read) == 0 {
		return nil, badRequest("this is not a definitions file. Make one with `rabbitmqctl export_definitions FILE`")
	}
	if err := in.adoptDefaults(&defs, func() (*meta.Definitions, error) { return a.Metadata.Definitions(r.Context(), true) }); err != nil {
		return nil, err
	}
	var incomplete error
	err = in.run(defs, func() (*meta.Definitions, error) { return a.Metadata.Definitions(r.Context(), true) }, func(batch meta.Import) (meta.Result, error) {
		batch.By = by(r)
		result, err := a.Metadata.Do(r.Context(), batch)
		if meta.KindOf(err) == meta.Incomplete {
			// Such an answer does not say what was skipped, so the policies that follow must allow for anything.
			result.Skipped = append(result.Skipped, perhapsMore)
			incomplete, err = err, nil
		}
		return result, err
	})
	if refused, ok := err.(refusal); ok {
		return nil, refused.error
	}
	if errors.Is(err, errUnconfirmed) {
		return nil, meta.Errorf(meta.Incomplete, "%v. The import has %v. %s", incomplete, err, in.skippedSoFar())
	}
	if err != nil {
		return nil, fmt.Errorf("the import stopped part of the way, and is safe to repeat: %w", err)
	}
	if incomplete != nil {
		return nil, meta.Errorf(meta.Incomplete, "%v. %s", incomplete, in.skippedSoFar())
	}
	return in.Imported, nil
}

// perhapsMore stands for what a batch has skipped, if its answer does not say.
const perhapsMore = "perhaps more"

// skippedSoFar is for an error, which takes the place of the list.
func (in *importer) skippedSoFar() string {
	const shownMax, advice = 20, "Repeat the import then, for the whole list of what was not taken over"
	known := where(in.Skipped, func(line string) bool { return line != perhapsMore })
	if len(known) == 0 {
		return advice
	}
	return fmt.Sprintf("%s. It has at least %d, beginning with: %s", advice, len(known), strings.Join(known[:min(len(known), shownMax)], "; "))
}

// sender gives an import's commands to do, and lists what they skip.
type sender struct {
	in     *importer
	do     func(meta.Import) (meta.Result, error)
	listed map[string]bool // A policy may be sent, and refused, in several stages.
	// unconfirmed says that some queue may not yet follow a policy that it was sent.
	unconfirmed bool
	// needs go with the first command, which changes nothing unless they fit. No policy is refused for want of room after that.
	needs []meta.Need
	plan  *meta.ImportPlan
	// hasSetPolicies says that other imports may be waiting for its end.
	hasSetPolicies bool
}

func (s *sender) send(stages ...meta.Import) error {
	for _, stage := range stages {
		for _, batch := range stage.Split() {
			batch.Admitted, batch.Plan, batch.Needs, s.needs = true, s.plan, s.needs, nil
			result, err := s.do(batch)
			if len(batch.Needs) > 0 && meta.KindOf(err) == meta.Precondition {
				return refusal{err}
			}
			s.hasSetPolicies = s.hasSetPolicies || len(batch.Definitions.Policies)+len(batch.Withdrawn) > 0
			if err != nil {
				return err
			}
			d := batch.Definitions
			for _, line := range slices.DeleteFunc(slices.Clone(result.Skipped), skippedMarker.MatchString) {
				s.unconfirmed = s.unconfirmed || line == perhapsMore && len(d.Policies)+len(d.Exchanges)+len(d.Queues) > 0
				if len(d.Policies) == 0 || !s.listed[line] {
					s.listed[line], s.in.Skipped = true, append(s.in.Skipped, line)
				}
			}
		}
	}
	return nil
}

// end lets imports of other policies in, given how this one has ended. If it has been cut off, they wait a little longer.
func (s *sender) end(err error) {
	isCutOff := err != nil && meta.KindOf(err) != meta.Precondition && !errors.Is(err, errUnconfirmed)
	if s.hasSetPolicies && !isCutOff {
		_, _ = s.do(meta.Import{Plan: &meta.ImportPlan{Policies: s.plan.Policies, Ends: true}})
	}
}

func settingOf(policies ...[]meta.Policy) meta.Import {
	return meta.Import{Definitions: meta.Definitions{Policies: slices.Concat(policies...)}}
}

var errUnconfirmed = errors.New("stopped before its limits and its remaining queues, since a limit could drop messages until then")

// run imports d in stages, by the commands that it gives to do. It reads the catalog only for the sake of policies.
func (in *importer) run(d meta.Definitions, catalog func() (*meta.Definitions, error), do func(meta.Import) (meta.Result, error)) (err error) {
	out, existing := sender{in: in, do: do, listed: map[string]bool{}}, new(meta.Definitions)
	if len(d.Policies) > 0 {
		if existing, err = catalog(); err != nil {
			return err
		}
	}
	t, err := newTransition(&d, existing)
	if err != nil {
		return err
	}
	out.plan = &meta.ImportPlan{Policies: t.fingerprint(), AsOf: existing.ImportsAsOf}
	defer func() { out.end(err) }()
	existing = withoutInterims(existing)
	first, rest := stages(d, existing)
	var early, interims []meta.Policy
	if len(d.Policies) > 0 {
		kept := in.likelyKept(d, existing)
		if len(first.Queues)+len(first.Exchanges) > 0 {
			early, interims = t.beforeRoutes(kept, &first)
		}
		if out.needs, err = t.foresee(kept, existing.Policies); err != nil {
			return refusal{meta.Errorf(meta.Precondition, "nothing was imported: %v", err)}
		}
	}
	first.Policies = slices.Concat(t.markers(early, d.Policies), interims, early)
	if err := out.send(meta.Import{Definitions: first}); err != nil {
		return err
	}
	if err := in.leaveOutUnsafe(&d, &first, rest, existing, catalog); err != nil {
		return err
	}
	disarmed := in.noteHalfSet(early, d.Policies)
	interims, keepTTL := t.afterRoutes(d.Policies)
	if err := checkInterims(interims); err != nil {
		return meta.Errorf(meta.Precondition, "%v", err)
	}
	safeguards, limits := safeguardsFirst(d.Policies, existing.Policies, keepTTL, t.isShared)
	if err := out.send(settingOf(t.markers(safeguards, limits), interims, disarmed, safeguards)); err != nil {
		return err
	}
	old := policiesByName(existing.Policies)
	isNewLimit := func(p meta.Policy) bool { return drops(p) && !isRefused(p) && !isSame(p, old[nameOfPolicy(p)]) }
	if out.unconfirmed && (len(t.interims) > 0 || slices.ContainsFunc(limits, isNewLimit)) {
		return errUnconfirmed
	}
	rest.Policies, rest.Permissions = nil, in.confined(d)
	return out.send(settingOf(limits), meta.Import{Withdrawn: t.withdrawals()}, meta.Import{Definitions: rest})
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

// leaveOutUnsafe takes the stranded and the misplaced policies out of d, once the first stage has shown what is refused.
func (in *importer) leaveOutUnsafe(d, first *meta.Definitions, rest meta.Definitions, existing *meta.Definitions, catalog func() (*meta.Definitions, error)) error {
	var stranded map[policyName]string
	if slices.ContainsFunc(d.Policies, drops) && (len(in.Skipped) > 0 || slices.ContainsFunc(d.Policies, isRefused) || in.mayMisplace(d.Policies)) {
		made, err := catalog()
		if err != nil {
			return err
		}
		stranded = in.findStranded(*d, first, rest, existing, withoutInterims(made))
	}
	if len(stranded) > 0 || in.mayMisplace(d.Policies) {
		in.skipMisplaced(d, existing, stranded)
	}
	return nil
}

// Rehearse returns what an import of file would skip, in a cluster of some version that has exported existing.
// It runs the real import on metadata of its own, and so changes nothing.
func Rehearse(existing, file map[string]json.RawMessage, active version.Number) (skipped []string, _ error) {
	const node = 1
	state := meta.Bootstrap(1, meta.Node{ID: node, Versions: version.Range{Oldest: active, Newest: active}}, meta.User{Name: "rehearsal"})
	existing = maps.Clone(existing)
	left := interimsIn(existing)
	delete(existing, InterimSection)
	delete(existing, UnboundSection)
	for turn, sections := range []map[string]json.RawMessage{existing, file} {
		catalog := func() (*meta.Definitions, error) {
			d := state.Definitions(true)
			if turn > 0 {
				d.Policies = append(d.Policies, left...)
			}
			return d, nil
		}
		in := importer{sections: maps.Clone(sections), version: active, Imported: Imported{Read: map[string]int{}}}
		defs := in.definitions()
		if err := in.adoptDefaults(&defs, catalog); err != nil {
			return nil, err
		}
		for _, q := range defs.Queues {
			q.InitialMembers = []ident.Node{node}
		}
		for i := range defs.Exchanges {
			defs.Exchanges[i].InitialMembers = []ident.Node{node}
		}
		err := in.run(defs, catalog, func(batch meta.Import) (meta.Result, error) {
			command, err := meta.EncodeCommand(batch)
			if err != nil {
				return meta.Result{}, err
			}
			outcomes, err := state.Apply(meta.Entry{Requests: []meta.Request{{Command: command}}})
			if err != nil {
				return meta.Result{}, err
			}
			if refusal := outcomes[0].Err; refusal != nil {
				return meta.Result{}, refusal
			}
			return outcomes[0].Result, nil
		})
		if err != nil {
			return nil, err
		}
		skipped = in.Skipped
	}
	return skipped, nil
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
	origin      origin
	file        fileVHosts
	// unread stand for the policies that could not be read.
	unread []meta.Policy
	// unreadTopics are what could be read of malformed topic permissions. An empty user or vhost may be any.
	unreadTopics []topicPermission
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
	named := map[string]bool{}
	for _, raw := range sections {
		var items []struct{ VHost string }
		_ = json.Unmarshal(raw, &items) // What cannot be read is not imported either.
		for _, item := range items {
			named[item.VHost] = true
		}
	}
	delete(named, "")
	return len(named) > 1 || sections["vhosts"] != nil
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
	in.readVHosts()
	in.origin = originOf(in.sections)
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
	section(in, "exchanges", func(x Exchange) error {
		err := in.place(&x.VHost)
		return keep(&d.Exchanges, x.record(), cmp.Or(err, checkName(x.Name)))
	})
	section(in, "queues", func(q declaredQueue) error {
		err := in.place(&q.VHost)
		return keep(&d.Queues, in.queueOf(q), cmp.Or(err, checkName(q.Name)))
	})
	ignoresArguments := map[meta.Name]bool{}
	for _, x := range d.Exchanges {
		ignoresArguments[meta.Name{VHost: x.VHost, Name: x.Name}] = x.Type == "direct" || x.Type == "topic" || x.Type == "fanout"
	}
	section(in, "bindings", func(b exportedBinding) error {
		if err := in.place(&b.VHost); err != nil {
			return err
		}
		record, err := b.exact().record()
		record.Args = in.argumentsOf(b)
		if refusal := routing.CheckArgs(record.Args); refusal != nil && !ignoresArguments[meta.Name{VHost: b.VHost, Name: b.Source}] {
			err = errors.New(refusal.Text)
		}
		return keep(&d.Bindings, record, err)
	})
	section(in, "parameters", func(p parameter) error {
		if err := in.place(&p.VHost); err != nil {
			return err
		}
		return p.addTo(&d)
	})
	for _, p := range where(d.Policies, isInterim) {
		in.skip("policy '%s' in vhost '%s': such names are for the interim policies of an import", p.Name, p.VHost)
		in.unread = append(in.unread, p)
	}
	d.Policies = slices.DeleteFunc(d.Policies, isInterim)
	slices.SortStableFunc(d.Policies, byRank)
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
		if p := (topicPermission{}); json.Unmarshal(raw, &p) != nil {
			in.unreadTopics = append(in.unreadTopics, p)
		}
	}
	section(in, "topic_permissions", func(p topicPermission) error { return keep(&d.TopicPermissions, meta.TopicPermission(p), nil) })
	section(in, "global_parameters", func(p globalParameter) error {
		if p.Name == "internal_cluster_id" {
			return nil // Every RabbitMQ makes one up for itself, so nothing is lost with it.
		}
		record, err := p.record()
		return keep(&d.GlobalParameters, record, err)
	})
}

// skipRest lists every item of the sections that remain. What is not a list only describes the file.
func (in *importer) skipRest() {
	for _, name := range slices.Sorted(maps.Keys(in.sections)) {
		reason := "Drover does not know this section"
		if slices.Contains([]string{"vhosts", "users", "permissions", "topic_permissions", "global_parameters"}, name) {
			reason = errOtherVHost.Error()
		} else if name == InterimSection {
			reason = "the file was exported in the middle of an import, and may lack the policy that this one stood for"
		} else if name == UnboundSection {
			reason = "the file was exported in the middle of an import, and lacks some bindings of this exchange"
		}
		var items []json.RawMessage
		_ = json.Unmarshal(in.sections[name], &items)
		for i, raw := range items {
			in.skip("%s, %s: %s", name, label(raw, i), reason)
		}
	}
}
