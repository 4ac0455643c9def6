package rabbit

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) accessRoutes() []web.Route {
	return []web.Route{
		{Pattern: "GET /api/whoami", Role: auth.None, Handler: web.Func(func(r *http.Request) (any, error) {
			return object{"name": web.User(r).Name, "tags": web.List(web.User(r).Tags)}, nil
		})},

		web.Get("/api/vhosts", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			return listing(r, each(d.VHosts, newVHost), func(v VHost) string { return v.Name })
		})),
		web.Get("/api/vhosts/{vhost}", a.fromCatalog(func(_ *http.Request, d *meta.Definitions) (any, error) {
			return newVHost(d.VHosts[0]), nil
		})),
		web.Admin("PUT /api/vhosts/{vhost}", func(r *http.Request) (any, error) {
			return a.put(r, meta.PutVHost{Name: part(r, "vhost"), By: by(r)}, false)
		}),
		web.Admin("DELETE /api/vhosts/{vhost}", func(r *http.Request) (any, error) {
			return a.delete(r, meta.DeleteVHost{Name: part(r, "vhost"), By: by(r)})
		}),

		web.Admin("GET /api/users", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			return listing(r, each(d.Users, newUser), userName)
		})),
		web.Admin("GET /api/users/{name}", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			return one(r, "user", each(d.Users, newUser), userName)
		})),
		web.Admin("PUT /api/users/{name}", a.fromCatalog(a.putUser)),
		web.Admin("DELETE /api/users/{name}", func(r *http.Request) (any, error) {
			return a.delete(r, meta.DeleteUser{Name: part(r, "name"), By: by(r)})
		}),

		web.Admin("GET /api/permissions", a.fromCatalog(listPermissions)),
		web.Admin("GET /api/vhosts/{vhost}/permissions", a.fromCatalog(listPermissions)),
		web.Admin("GET /api/users/{name}/permissions", a.fromCatalog(listPermissions)),
		web.Admin("GET /api/permissions/{vhost}/{name}", a.fromCatalog(getPermission)),
		web.Admin("PUT /api/permissions/{vhost}/{name}", a.fromCatalog(a.putPermission)),
		web.Admin("DELETE /api/permissions/{vhost}/{name}", func(r *http.Request) (any, error) {
			return a.delete(r, meta.DeletePermission{User: part(r, "name"), VHost: part(r, "vhost"), By: by(r)})
		}),

		web.Get("/api/policies", a.fromCatalog(listPolicies)),
		web.Get("/api/policies/{vhost}", a.fromCatalog(listPolicies)),
		web.Get("/api/policies/{vhost}/{name}", a.fromCatalog(getPolicy)),
		web.Admin("PUT /api/policies/{vhost}/{name}", a.fromCatalog(a.putPolicy)),
		web.Admin("DELETE /api/policies/{vhost}/{name}", func(r *http.Request) (any, error) {
			return a.delete(r, meta.DeletePolicy{VHost: part(r, "vhost"), Name: part(r, "name"), By: by(r)})
		}),
	}
}

// VHost is a virtual host.
type VHost struct {
	Name   string      `json:"name"`
	Limits limitValues `json:"limits,omitempty"` // only in a file of definitions
}

func newVHost(name string) VHost { return VHost{Name: name} }

// User is a login. A request gives a Password or a PasswordHash, or neither to
// keep the present one. Without Tags, too, the present ones stay.
type User struct {
	Name             string      `json:"name"`
	Password         string      `json:"password,omitempty"`
	PasswordHash     *string     `json:"password_hash,omitempty"`
	HashingAlgorithm string      `json:"hashing_algorithm,omitempty"`
	Tags             Tags        `json:"tags"`
	Limits           limitValues `json:"limits,omitempty"` // only in a file of definitions
}

// Tags reads both a list and the comma-separated string of older versions.
type Tags []string

// UnmarshalJSON implements json.Unmarshaler.
func (t *Tags) UnmarshalJSON(b []byte) error {
	var text string
	if string(b) == "null" || json.Unmarshal(b, &text) != nil {
		return json.Unmarshal(b, (*[]string)(t))
	}
	*t = web.List(strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' }))
	return nil
}

func newUser(u meta.User) User {
	algorithm, hash := auth.ExportHash(u.PasswordHash)
	return User{Name: u.Name, PasswordHash: &hash, HashingAlgorithm: algorithm, Tags: web.List(u.Tags)}
}

func userName(u User) string { return u.Name }

// record returns what u makes of the present user, which is zero if there is none.
func (u User) record(present meta.User) (record meta.User, err error) {
	record = meta.User{Name: u.Name, PasswordHash: present.PasswordHash, Tags: u.Tags}
	if u.Tags == nil {
		record.Tags = present.Tags
	}
	switch {
	case u.Password != "":
		record.PasswordHash, err = auth.HashPassword(u.Password)
	case u.PasswordHash != nil:
		record.PasswordHash, err = auth.ImportHash(u.HashingAlgorithm, *u.PasswordHash)
	case present.Name == "":
		return record, badRequest("a new user needs a password or a password_hash")
	}
	if err != nil {
		return record, badRequest("%v", err)
	}
	return record, nil
}

func (a *API) putUser(r *http.Request, d *meta.Definitions) (any, error) {
	var u User
	if err := web.Read(r, web.BodyBytesMax, &u); err != nil {
		return nil, err
	}
	u.Name = part(r, "name")
	present, missing := one(r, "user", d.Users, func(u meta.User) string { return u.Name })
	record, err := u.record(present)
	if err != nil {
		return nil, err
	}
	return a.put(r, meta.PutUser{User: record, By: by(r)}, missing == nil)
}

// Permission holds the patterns of the names that a user may touch in a vhost.
type Permission struct {
	User      string `json:"user"`
	VHost     string `json:"vhost"`
	Configure string `json:"configure"`
	Write     string `json:"write"`
	Read      string `json:"read"`
}

func newPermission(p meta.Permission) Permission { return Permission(p) }

func listPermissions(r *http.Request, d *meta.Definitions) (any, error) {
	user := part(r, "name")
	return each(where(d.Permissions, func(p meta.Permission) bool { return user == "" || p.User == user }), newPermission), nil
}

func getPermission(r *http.Request, d *meta.Definitions) (any, error) {
	return one(r, "permission for user", each(d.Permissions, newPermission), func(p Permission) string { return p.User })
}

func (a *API) putPermission(r *http.Request, d *meta.Definitions) (any, error) {
	var p Permission
	if err := web.Read(r, web.BodyBytesMax, &p); err != nil {
		return nil, err
	}
	p.User, p.VHost = part(r, "name"), part(r, "vhost")
	_, missing := getPermission(r, d)
	return a.put(r, meta.PutPermission{Permission: meta.Permission(p), By: by(r)}, missing == nil)
}

type policyDoc struct {
	VHost      string     `json:"vhost"`
	Name       string     `json:"name"`
	Pattern    string     `json:"pattern"`
	ApplyTo    string     `json:"apply-to"`
	Priority   int        `json:"priority"`
	Definition amqp.Table `json:"definition"`
}

func newPolicy(p meta.Policy) policyDoc {
	p.ApplyTo = cmp.Or(p.ApplyTo, "all")
	return policyDoc(p)
}

func listPolicies(_ *http.Request, d *meta.Definitions) (any, error) {
	return each(d.Policies, newPolicy), nil
}

func getPolicy(r *http.Request, d *meta.Definitions) (any, error) {
	return one(r, "policy", each(d.Policies, newPolicy), func(p policyDoc) string { return p.Name })
}

func (a *API) putPolicy(r *http.Request, d *meta.Definitions) (any, error) {
	var p policyDoc
	if err := web.Read(r, web.BodyBytesMax, &p); err != nil {
		return nil, err
	}
	p.VHost, p.Name = part(r, "vhost"), part(r, "name")
	_, missing := getPolicy(r, d)
	return a.put(r, meta.PutPolicy{Policy: meta.Policy(p), By: by(r)}, missing == nil)
}
