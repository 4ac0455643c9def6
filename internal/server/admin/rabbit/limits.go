package rabbit

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) limitRoutes() []web.Route {
	return []web.Route{
		a.look("/api/vhost-limits", a.fromCatalog(listVHostLimits)),
		a.look("/api/vhost-limits/{vhost}", a.fromCatalog(listVHostLimits)),
		web.Admin("PUT /api/vhost-limits/{vhost}/{limit}", a.putLimit),
		web.Admin("DELETE /api/vhost-limits/{vhost}/{limit}", a.deleteLimit),

		web.Admin("GET /api/user-limits", a.fromCatalog(listUserLimits)),
		web.Admin("GET /api/user-limits/{name}", a.fromCatalog(listUserLimits)),
		web.Admin("PUT /api/user-limits/{name}/{limit}", a.putLimit),
		web.Admin("DELETE /api/user-limits/{name}/{limit}", a.deleteLimit),
	}
}

// Limits are those of one vhost or one user.
type Limits struct {
	VHost string      `json:"vhost,omitempty"`
	User  string      `json:"user,omitempty"`
	Value limitValues `json:"value"`
}

type limitValues map[meta.LimitKind]int64

// UnmarshalJSON also reads the list of pairs that rabbitmqctl writes.
func (v *limitValues) UnmarshalJSON(b []byte) error {
	var list []any
	if json.Unmarshal(b, &list) == nil && len(list) == 0 {
		return nil
	}
	var given map[meta.LimitKind]*int64
	if err := json.Unmarshal(unpaired(b), &given); err != nil || given == nil {
		return err
	}
	*v = limitValues{}
	for _, kind := range slices.Sorted(maps.Keys(given)) {
		if given[kind] == nil { // As zero it would shut everybody out.
			return fmt.Errorf("the limit %s is null. Give it a number, or -1 for none", kind)
		}
		(*v)[kind] = *given[kind]
	}
	return nil
}

func (v limitValues) records(t meta.Tenant) (limits []meta.Limit) {
	for _, kind := range slices.Sorted(maps.Keys(v)) {
		limits = append(limits, meta.Limit{Tenant: t, Kind: kind, Value: v[kind]})
	}
	return limits
}

// groupLimits gathers the limits of each tenant that keep accepts. They come in order of tenant.
func groupLimits(limits []meta.Limit, keep func(meta.Tenant) bool) []Limits {
	docs := []Limits{}
	for i, l := range limits {
		if !keep(l.Tenant) {
			continue
		}
		if i == 0 || limits[i-1].Tenant != l.Tenant {
			docs = append(docs, Limits{VHost: l.Tenant.VHost, User: l.Tenant.User, Value: limitValues{}})
		}
		docs[len(docs)-1].Value[l.Kind] = l.Value
	}
	return docs
}

func isVHost(t meta.Tenant) bool { return t.User == "" }

func listVHostLimits(_ *http.Request, d *meta.Definitions) (any, error) {
	return groupLimits(d.Limits, isVHost), nil
}

func listUserLimits(r *http.Request, d *meta.Definitions) (any, error) {
	name := part(r, "name")
	if _, exists := d.Access.User(name); name != "" && !exists {
		return nil, notFound("user", name)
	}
	return groupLimits(slices.Collect(d.Access.UserLimits(userInPath(r)...)), func(meta.Tenant) bool { return true }), nil
}

func limitInPath(r *http.Request) meta.Limit {
	return meta.Limit{Tenant: meta.Tenant{VHost: part(r, "vhost"), User: part(r, "name")}, Kind: meta.LimitKind(part(r, "limit"))}
}

func (a *API) putLimit(r *http.Request) (any, error) {
	var body struct {
		Value *int64 `json:"value"`
	}
	if err := read(r, &body); err != nil {
		return nil, err
	}
	if body.Value == nil {
		return nil, badRequest(`the body must be like {"value": 100}`)
	}
	l := limitInPath(r)
	l.Value = *body.Value
	return a.put(r, meta.SetLimit{Limit: l, By: by(r)}, true)
}

func (a *API) deleteLimit(r *http.Request) (any, error) {
	return a.delete(r, meta.SetLimit{Limit: limitInPath(r), Clear: true, By: by(r)})
}

const vhostLimitsComponent = "vhost-limits"

func limitParameters(limits []meta.Limit) []parameter {
	return each(groupLimits(limits, isVHost), func(l Limits) parameter {
		value, _ := json.Marshal(l.Value) // It holds nothing that could fail.
		return parameter{vhostLimitsComponent, l.VHost, "limits", value}
	})
}

// usersWithLimits is how a file of definitions holds users.
func usersWithLimits(d *meta.Definitions) []User {
	limits := map[string]limitValues{}
	for _, l := range groupLimits(d.Limits, func(t meta.Tenant) bool { return !isVHost(t) }) {
		limits[l.User] = l.Value
	}
	return each(d.Users, func(u meta.User) User {
		doc := newUser(u)
		doc.Limits = limits[u.Name]
		return doc
	})
}
