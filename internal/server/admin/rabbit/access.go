package rabbit

import (
	"encoding/json"
	"net/http"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) accessRoutes() []web.Route {
	return []web.Route{
		{Pattern: "GET /api/whoami", Role: auth.None, Handler: web.Func(func(r *http.Request) (any, error) {
			if token := web.User(r).Token; token != nil {
				return object{"name": token.Name, "tags": web.List(token.Tags), "is_internal_user": false}, nil
			}
			return object{"name": web.User(r).Name, "tags": web.List(web.User(r).Tags)}, nil
		})},

		a.look("/api/vhosts", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			sums, err := a.sums(r, "")
			if err != nil {
				return nil, err
			}
			meters, err := a.Counter().ofVHosts(r)
			if err != nil {
				return nil, err
			}
			show := func(v VHost) shownVHost {
				return a.showVHost(v, meters.addTo(newFlow(meters.recount(sums[v.Name], v.Name), nil, nil), v.Name))
			}
			return streaming(r, converted(listOf(vhostsOf(d)), show), func(v shownVHost) string { return v.Name })
		})),
		a.look("/api/vhosts/{vhost}", a.fromCatalog(a.getVHost)),
		web.Admin("PUT /api/vhosts/{vhost}", a.putVHost),
		web.Admin("DELETE /api/vhosts/{vhost}", a.deleteVHost),
		web.Admin("POST /api/vhosts/{vhost}/deletion/protection", withoutBody(a.fromCatalog(a.protectVHost))),
		web.Admin("DELETE /api/vhosts/{vhost}/deletion/protection", a.fromCatalog(a.protectVHost)),

		web.Admin("GET /api/users", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			return listUsers(r, listFrom(d.Access.Users()))
		})),
		web.Admin("GET /api/users/"+withoutPermissions, a.fromCatalog(listUsersWithoutPermissions)),
		web.Admin("GET /api/users/{name}", a.fromCatalog(getUser)),
		web.Admin("PUT /api/users/{name}", a.fromCatalog(a.putUser)),
		web.Admin("DELETE /api/users/{name}", a.fromCatalog(a.deleteUser)),
		web.Admin("POST /api/users/bulk-delete", a.deleteUsers),

		web.Admin("GET /api/permissions", a.fromCatalog(listPermissions)),
		web.Admin("GET /api/vhosts/{vhost}/permissions", a.fromCatalog(listPermissions)),
		web.Admin("GET /api/users/{name}/permissions", a.fromCatalog(listPermissions)),
		web.Admin("GET /api/permissions/{vhost}/{name}", a.fromCatalog(getPermission)),
		web.Admin("PUT /api/permissions/{vhost}/{name}", a.fromCatalog(a.putPermission)),
		web.Admin("DELETE /api/permissions/{vhost}/{name}", a.fromCatalog(a.deletePermission)),
	}
}

// User is a login. A request gives a Password or a PasswordHash, or neither to
// keep the present one. Without Tags, too, the present ones stay.
type User struct {
	Name             string      `json:"name" request:"-"`
	Password         string      `json:"password,omitempty"`
	PasswordHash     *string     `json:"password_hash,omitempty"`
	HashingAlgorithm string      `json:"hashing_algorithm,omitempty"`
	Tags             Tags        `json:"tags"`
	Limits           limitValues `json:"limits,omitempty" request:"-"` // only in a file of definitions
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

func listUsers(r *http.Request, users list[meta.User]) (any, error) {
	return streaming(r, converted(users, newUser), func(u User) string { return u.Name })
}

// userInPath returns the path's user, or nothing if the route is for all.
func userInPath(r *http.Request) []string {
	if name := part(r, "name"); name != "" {
		return []string{name}
	}
	return nil
}

// inPathVHost reports whether the route is for a vhost, or for all.
func inPathVHost(r *http.Request, vhost string) bool {
	return r.PathValue("vhost") == "" || part(r, "vhost") == vhost
}

func (u User) keepsPassword() bool { return u.Password == "" && u.PasswordHash == nil }

func (u User) overruledKeys() (keys []string) {
	if u.Password != "" && u.PasswordHash != nil && *u.PasswordHash != "" {
		keys = append(keys, "password_hash")
	}
	if u.HashingAlgorithm != "" && (u.Password != "" || u.PasswordHash == nil) {
		keys = append(keys, "hashing_algorithm")
	}
	return keys
}

// Caveat says why u cannot log in as its tags suggest, or is empty. Such a user is saved all the same, as in RabbitMQ.
func (u User) Caveat() string {
	switch hasRole := auth.RoleOf(u.Tags) != auth.None; {
	case hasRole && strings.Contains(u.Name, ":"):
		return "a user whose name has a colon can log in only over AMQP, so its role has no effect"
	case hasRole && u.Password == "" && u.PasswordHash != nil && *u.PasswordHash == "":
		return "a user without a password cannot log in over HTTP, so its role has no effect"
	case !hasRole && len(u.Tags) > 0 && !auth.MayImpersonate(u.Tags):
		return "none of the user's tags is a role, so it can log in only over AMQP. The roles are management, policymaker, monitoring and administrator"
	}
	return ""
}

// record returns what u gives of a user. Only one that exists can do without a password.
func (u User) record(exists bool) (record meta.User, err error) {
	record = meta.User{Name: u.Name, Tags: u.Tags}
	switch {
	case u.Password != "":
		record.PasswordHash, err = auth.HashPassword(u.Password)
	case u.PasswordHash != nil:
		record.PasswordHash, err = auth.ImportHash(u.HashingAlgorithm, *u.PasswordHash)
	case !exists:
		return record, badRequest("a new user needs a password or a password_hash")
	}
	if err != nil {
		return record, badRequest("%v", err)
	}
	return record, nil
}

func pathUser(r *http.Request, d *meta.Definitions) (meta.User, error) {
	return first(listFrom(d.Access.Users(part(r, "name"))), notFound("user", part(r, "name")))
}

func getUser(r *http.Request, d *meta.Definitions) (any, error) {
	u, err := pathUser(r, d)
	return tagged(newUser(u), u.Fingerprint()), err
}

const withoutPermissions = "without-permissions"

// listUsersWithoutPermissions leaves its path to a user who has that name.
func listUsersWithoutPermissions(r *http.Request, d *meta.Definitions) (any, error) {
	if _, exists := d.Access.User(withoutPermissions); exists {
		r.SetPathValue("name", withoutPermissions)
		return getUser(r, d)
	}
	return listUsers(r, filtered(listFrom(d.Access.Users()), func(u meta.User) bool {
		for range d.Access.Permissions(u.Name) {
			return false
		}
		return true
	}))
}

func (a *API) putUser(r *http.Request, d *meta.Definitions) (any, error) {
	var u User
	if err := read(r, &u); err != nil {
		return nil, err
	}
	u.Name = part(r, "name")
	expected, err := conditionOf(r)
	if err != nil {
		return nil, err
	}
	_, missing := pathUser(r, d)
	record, err := u.record(missing == nil || expected != "") // The metadata's refusal of a condition says more.
	if err != nil {
		return nil, err
	}
	if u.Password != "" {
		a.Verifier.NotePassword(u.Name, record.PasswordHash, u.Password)
	}
	answer, err := a.put(r, meta.PutUser{User: record, By: by(r), KeepsPassword: u.keepsPassword(), KeepsTags: u.Tags == nil, If: expected}, missing == nil)
	if err == nil && u.Caveat() != "" {
		warn(r, u.Caveat())
	}
	return answer, err
}

func (a *API) deleteUser(r *http.Request, d *meta.Definitions) (any, error) {
	expected, err := conditionOf(r)
	if err != nil {
		return nil, err
	}
	return a.delete(r, meta.DeleteUser{Name: part(r, "name"), By: by(r), If: expected})
}

// deleteUsers passes over users that do not exist, and stops at any other refusal.
func (a *API) deleteUsers(r *http.Request) (any, error) {
	var body struct {
		Users []string `json:"users"`
	}
	if err := read(r, &body); err != nil {
		return nil, err
	}
	var incomplete error
	for _, name := range body.Users {
		switch _, err := a.delete(r, meta.DeleteUser{Name: name, By: by(r)}); {
		case meta.KindOf(err) == meta.Incomplete:
			incomplete = err
		case err != nil && meta.KindOf(err) != meta.NotFound:
			return nil, err
		}
	}
	return web.Empty(http.StatusNoContent), incomplete
}

// Permission holds the patterns of the names that a user may touch in a vhost.
type Permission struct {
	User      string `json:"user" request:"-"`
	VHost     string `json:"vhost" request:"-"`
	Configure string `json:"configure"`
	Write     string `json:"write"`
	Read      string `json:"read"`
}

func newPermission(p meta.Permission) Permission { return Permission(p) }

func permissionsIn(r *http.Request, d *meta.Definitions) list[meta.Permission] {
	return filtered(listFrom(d.Access.Permissions(userInPath(r)...)), func(p meta.Permission) bool { return inPathVHost(r, p.VHost) })
}

func listPermissions(r *http.Request, d *meta.Definitions) (any, error) {
	return streaming(r, converted(permissionsIn(r, d), newPermission), func(p Permission) string { return p.User })
}

func getPermission(r *http.Request, d *meta.Definitions) (any, error) {
	p, err := first(permissionsIn(r, d), notFound("permission for user", part(r, "name")))
	return tagged(newPermission(p), p.Fingerprint()), err
}

func (a *API) putPermission(r *http.Request, d *meta.Definitions) (any, error) {
	var p Permission
	if err := read(r, &p); err != nil {
		return nil, err
	}
	p.User, p.VHost = part(r, "name"), part(r, "vhost")
	expected, err := conditionOf(r)
	if err != nil {
		return nil, err
	}
	_, missing := getPermission(r, d)
	return a.put(r, meta.PutPermission{Permission: meta.Permission(p), By: by(r), If: expected}, missing == nil)
}

func (a *API) deletePermission(r *http.Request, d *meta.Definitions) (any, error) {
	expected, err := conditionOf(r)
	if err != nil {
		return nil, err
	}
	return a.delete(r, meta.DeletePermission{User: part(r, "name"), VHost: part(r, "vhost"), By: by(r), If: expected})
}
