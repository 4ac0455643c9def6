// Package rabbit serves the part of RabbitMQ's management API that autoscalers,
// provisioning tools and a move from RabbitMQ need.
//
// Documents have RabbitMQ's keys, but only those that Drover can fill in
// truthfully. The tag "management" may see its own vhosts, and do there what its
// permissions allow; "policymaker" may also set their policies. "monitoring" may read
// everything except users, permissions and definitions; "administrator" may do
// anything, in any vhost. caller.go enforces this.
package rabbit

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/pattern"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/text"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// API is what the endpoints need of a node.
type API struct {
	Node, Version string
	Metadata      ask.Metadata
	Broker        ask.Broker
	Local         Local
	Health        *health.Monitor
	// Members asks a queue's copies how they are.
	Members func(context.Context, *meta.QueueStatus) ([]Member, error)
	// Verifier is told of new passwords.
	Verifier *auth.Verifier
	// ImportBytesMax bounds a file of definitions. Zero means DefinitionsBytesMax.
	ImportBytesMax int64
	// DetailBytesMax bounds the memory for one list that is held whole: channels, consumers, or any that is sorted. Zero is no bound.
	DetailBytesMax int64

	history history
}

// Local is what only the node itself knows, or can find out.
type Local interface {
	// Ready returns why the node should get no new clients, or nil.
	Ready() error
	Listeners() []Listener
	// Clients asks every live node about its AMQP connections.
	Clients(context.Context, gateway.Query) (Clients, error)
	// Traffic asks every cell for its counts, and names the nodes that gave none.
	Traffic(context.Context, traffic.Query) (parts []traffic.Answer, leftOut []string, _ error)
	// Browse asks a node for the first messages of a queue that it leads.
	Browse(context.Context, ident.Node, queuehost.BrowseQuery) (queuehost.Browsed, error)
}

// Routes lists all that is served under /api/.
func (a *API) Routes() []web.Route {
	return slices.Concat(
		a.clusterRoutes(), healthChecks{a}.routes(), clientLists{a}.routes(), a.queueRoutes(), a.messageRoutes(), a.exchangeRoutes(),
		a.accessRoutes(), a.topicRoutes(), a.policyRoutes(), a.limitRoutes(), a.definitionRoutes(), a.replicaRoutes(),
	)
}

// leftOut says what Drover lacks by design, for the first part of a path under /api/ or a parameter's component.
func leftOut(name string) string {
	switch name {
	case "shovel", "shovels":
		return "Drover has no shovels. A RabbitMQ can run one to or from Drover: see docs/shovels.md. To return dead letters to their queues, use `drover move-back`"
	case "federation-links", "federation-upstream", "federation-upstream-set":
		return "Drover has no federation, but can be a RabbitMQ's upstream: see docs/shovels.md"
	case "stream":
		return "Drover has no streams"
	case "stomp":
		return "Drover does not speak STOMP"
	case "traces", "trace-files":
		return "Drover does not trace messages. `drover drops` shows which were dropped, and why"
	}
	return ""
}

func notServed(w http.ResponseWriter, r *http.Request) {
	first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/api/"), "/")
	reason := cmp.Or(leftOut(first), "Drover does not serve "+r.Method+" "+r.URL.Path+" of RabbitMQ's management API")
	web.Fail(w, web.Errorf(http.StatusNotFound, "%s", reason))
}

// Handler serves /api/, behind the gate.
func (a *API) Handler(gate web.Gate) http.Handler {
	mux := http.NewServeMux()
	for _, route := range a.Routes() {
		handle := route.Handler.(web.Func)
		if route.Role == auth.Administrator { // Other routes read a body only after their own check of the user: see change.
			handle = answeringForDeletionBody(route.Pattern, handle)
		}
		mux.Handle(route.Pattern, gate.Require(route.Role, withRabbitsNotFound(refusingOtherConditions(route.Pattern, handle))))
	}
	mux.HandleFunc("/", notServed)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The usual vhost is "/". ServeMux would take that segment for a trailing
		// slash once unescaped, so it gets the path still escaped. See part.
		ctx := context.WithValue(r.Context(), listBytesKey{}, a.DetailBytesMax)
		r = r.Clone(context.WithValue(ctx, answerHeaderKey{}, w.Header()))
		r.URL.Path, r.URL.RawPath = strings.TrimSuffix(r.URL.EscapedPath(), "/"), ""
		mux.ServeHTTP(w, r)
	})
}

// NamingDefaultExchange lets a publish name the default exchange by an empty segment, as RabbitMQ does.
// It must come before any ServeMux, which would answer with a redirect, and some clients take that for success.
func NamingDefaultExchange(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const empty, named = "//publish", "/amq.default/publish"
		if start, found := strings.CutSuffix(r.URL.EscapedPath(), empty); found && strings.HasPrefix(start, "/api/exchanges/") {
			r = r.Clone(r.Context())
			r.URL.Path, r.URL.RawPath = strings.TrimSuffix(r.URL.Path, empty)+named, start+named
		}
		next.ServeHTTP(w, r)
	})
}

// CodeNotFound is the web.Error.Code for an object that is missing.
const CodeNotFound = "Object Not Found"

// withRabbitsNotFound gives a missing object the body that tools compare with.
func withRabbitsNotFound(f web.Func) web.Func {
	return func(r *http.Request) (any, error) {
		doc, err := f(r)
		if err == nil || web.AsError(err).Status != http.StatusNotFound {
			return doc, err
		}
		return web.Answer{
			Status: http.StatusNotFound, Body: web.Error{Code: CodeNotFound, Reason: "Not Found"},
			Header: map[string]string{web.ReasonHeader: strconv.QuoteToASCII(web.AsError(err).Reason)},
		}, nil
	}
}

// quotedKeys hold a number or a boolean, which rabbitmqadmin sends as a string.
var quotedKeys = []string{"durable", "auto_delete", "internal", "exclusive", "tracing", "priority", "count", "truncate"}

// read decodes a request's body into a struct, and leaves that as it is if there is none. See keys.go.
func read(r *http.Request, doc any) error {
	var fields map[string]json.RawMessage
	if err := web.Read(r, web.BodyBytesMax, &fields); err != nil || fields == nil {
		return err
	}
	if err := checkExact(fields); err != nil {
		return err
	}
	for _, key := range quotedKeys {
		if text, err := strconv.Unquote(string(fields[key])); err == nil && json.Valid([]byte(text)) {
			fields[key] = json.RawMessage(text)
		}
	}
	body, _ := json.Marshal(fields) // Every field is valid JSON.
	if err := json.Unmarshal(body, doc); err != nil {
		return badRequest("the body is not the expected JSON: %v", err)
	}
	return answerForKeys(r, body, doc)
}

// part returns a wildcard of the path, or "" if the route has no such wildcard.
func part(r *http.Request, name string) string {
	value, _ := url.PathUnescape(r.PathValue(name)) // The server has refused bad escapes.
	return value
}

// vhost returns the vhost in the path, which must exist. It is "" if the route is for all.
func (a *API) vhost(r *http.Request) (string, error) {
	name := part(r, "vhost")
	if name == "" || a.Metadata.Cluster().HasVHost(name) {
		return name, nil
	}
	// This node's copy may not yet have a vhost that was made a moment ago.
	d, err := a.Metadata.Definitions(r.Context(), false)
	if err == nil && !slices.Contains(d.VHosts, name) {
		err = notFound("vhost", name)
	}
	return name, err
}

// catalog returns current definitions without queues, exchanges, bindings and policies, narrowed to the path's
// vhost if it has one, and to those that the user may see.
func (a *API) catalog(r *http.Request) (*meta.Definitions, error) { return a.definitionsIn(r, false) }

func (a *API) definitionsIn(r *http.Request, whole bool) (*meta.Definitions, error) {
	d, err := a.Metadata.Definitions(r.Context(), whole)
	name := part(r, "vhost")
	switch {
	case err != nil || name == "" && seesAll(r):
		return d, err
	case name == "":
		return narrow(d, func(vhost string) bool { return vhost != "" && a.owns(r, vhost) }), nil
	case !slices.Contains(d.VHosts, name):
		return nil, notFound("vhost", name)
	}
	return narrow(d, func(vhost string) bool { return vhost == name }), nil
}

// narrow keeps the users, and what belongs to some vhosts.
func narrow(d *meta.Definitions, keep func(vhost string) bool) *meta.Definitions {
	return &meta.Definitions{
		VHosts:           where(d.VHosts, keep),
		Labels:           meta.Labels{VHostLabels: where(d.VHostLabels, func(l meta.VHostLabel) bool { return keep(l.Name) })},
		Users:            d.Users,
		Access:           d.Access,
		VHostIDs:         d.VHostIDs,
		Permissions:      where(d.Permissions, func(p meta.Permission) bool { return keep(p.VHost) }),
		TopicPermissions: where(d.TopicPermissions, func(p meta.TopicPermission) bool { return keep(p.VHost) }),
		Held:             where(d.Held, func(c meta.Claim) bool { return keep(c.VHost) }),
		Policies:         where(d.Policies, func(p meta.Policy) bool { return keep(p.VHost) }),
		Exchanges:        where(d.Exchanges, func(x meta.Exchange) bool { return keep(x.VHost) }),
		Queues:           where(d.Queues, func(q *meta.Queue) bool { return keep(q.VHost) }),
		Bindings:         where(d.Bindings, func(b meta.Binding) bool { return keep(b.VHost) }),
		Limits:           where(d.Limits, func(l meta.Limit) bool { return keep(l.Tenant.VHost) }),
	}
}

// fromCatalog makes a handler that only looks at the catalog.
func (a *API) fromCatalog(f func(*http.Request, *meta.Definitions) (any, error)) web.Func {
	return func(r *http.Request) (any, error) {
		d, err := a.catalog(r)
		if err != nil {
			return nil, err
		}
		return f(r, d)
	}
}

// put applies a command that makes or replaces something.
func (a *API) put(r *http.Request, cmd meta.Command, existed bool) (any, error) {
	result, err := a.apply(r, cmd)
	return created(result.Changed && !existed), err
}

// by names who made a request, for the audit list.
func by(r *http.Request) string { return web.User(r).Name }

func created(made bool) web.Empty {
	if made {
		return http.StatusCreated
	}
	return http.StatusNoContent
}

func (a *API) delete(r *http.Request, cmd meta.Command) (any, error) {
	_, err := a.apply(r, cmd)
	return web.Empty(http.StatusNoContent), err
}

// apply is for a command that may take a right away.
func (a *API) apply(r *http.Request, cmd meta.Command) (meta.Result, error) {
	result, err := a.Metadata.Do(r.Context(), cmd)
	warnOfUnaware(r, result)
	return result, err
}

func warnOfUnaware(r *http.Request, result meta.Result) {
	if len(result.Unaware) > 0 {
		warn(r, "these nodes are silent, and may serve clients by the old rights until they are back in touch, "+
			"or close their connections about 15 s after they lost touch: "+strings.Join(result.Unaware, ", "))
	}
}

func notFound(kind, name string) error {
	return web.Errorf(http.StatusNotFound, "no %s '%s'", kind, name)
}

func badRequest(format string, args ...any) error {
	return web.Errorf(http.StatusBadRequest, format, args...)
}

func where[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}

// each converts a list. It never returns nil, which JSON would show as null.
func each[T, U any](items []T, convert func(T) U) []U {
	out := make([]U, len(items))
	for i, item := range items {
		out[i] = convert(item)
	}
	return out
}

// one returns the first of items that has the name in the path.
func one[T any](r *http.Request, kind string, items []T, nameOf func(T) string) (found T, err error) {
	name := part(r, "name")
	if i := slices.IndexFunc(items, func(item T) bool { return nameOf(item) == name }); i >= 0 {
		return items[i], nil
	}
	return found, notFound(kind, name)
}

// pageSizeMax is RabbitMQ's.
const pageSizeMax = 500

// paging is how a client asks for part of a list. Without a page it gets a plain array.
type paging struct {
	page, size int
	// text is in every name that matches. pattern, if any, decides.
	text    string
	pattern *pattern.Pattern
}

type page[T any] struct {
	Items         []T `json:"items"`
	Page          int `json:"page"`
	PageSize      int `json:"page_size"`
	PageCount     int `json:"page_count"`
	ItemCount     int `json:"item_count"`
	FilteredCount int `json:"filtered_count"`
	TotalCount    int `json:"total_count"`
}

func readPaging(r *http.Request) (p paging, err error) {
	var pageErr, sizeErr error
	p.page, pageErr = web.Count(r, "page", 0)
	p.size, sizeErr = web.Count(r, "page_size", 100)
	if err := cmp.Or(pageErr, sizeErr); err != nil {
		return p, err
	}
	if p.size < 1 || p.size > pageSizeMax {
		return p, badRequest("page_size must be from 1 to %d", pageSizeMax)
	}
	if p.text = r.URL.Query().Get("name"); web.Flag(r, "use_regex") {
		if p.pattern, err = pattern.Compile(p.text); err != nil {
			return p, badRequest("name: %w", err)
		}
		p.text = cmp.Or(p.pattern.Literals()...)
	}
	return p, nil
}

func (p paging) matches(name string) bool {
	return text.ContainsFold(name, p.text) && (p.pattern == nil || p.pattern.Matches(name))
}

func (p paging) offset() int { return (p.page - 1) * p.size }

func newPage[T any](p paging, items []T, filtered, total int) page[T] {
	return page[T]{items, p.page, p.size, (filtered + p.size - 1) / p.size, len(items), filtered, total}
}
