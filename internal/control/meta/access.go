package meta

import (
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/rows"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
)

// User is a login.
type User struct {
	Name string
	// PasswordHash is in the form that package auth reads. Empty allows no login.
	PasswordHash string
	Tags         []string
	// Serial tells it from earlier users of the same name. Commands need not set it.
	Serial uint64 `cbor:",omitempty"`
	// Closings counts the orders to close its connections that have been saved. Commands need not set it.
	Closings uint64 `cbor:",omitempty"`
}

// HasTags reports whether the user has all of some tags.
func (u User) HasTags(tags []string) bool {
	return !slices.ContainsFunc(tags, func(tag string) bool { return !slices.Contains(u.Tags, tag) })
}

// Permission holds the patterns of the names that a user may touch in a virtual host.
type Permission struct {
	User, VHost            string
	Configure, Write, Read string
}

// TopicPermission holds the patterns of the routing keys with which a user may publish
// to a topic exchange, and bind to it. An exchange without one takes any key.
type TopicPermission struct {
	User, VHost, Exchange string
	Write, Read           string
}

// Compile returns the keys that one client may use. The client ID is empty but over MQTT, where
// from version.Seventh on a name is spelled as it is in the key of a topic.
func (p TopicPermission) Compile(patterns *auth.Cache, clientID string, active version.Number) (*auth.Permission, error) {
	names := auth.Names{User: p.User, VHost: p.VHost, ClientID: clientID}
	if clientID != "" && active >= version.Seventh {
		names = auth.Names{User: mqtt.KeyOf(p.User), VHost: mqtt.KeyOf(p.VHost), ClientID: mqtt.KeyOf(clientID)}
	}
	return patterns.TopicPermission(p.Write, p.Read, names)
}

// Access says who may do what. It is immutable. Every machine has all of it, so that
// logins need no metadata leader: see journal/half-a-million-users.md.
type Access struct {
	// Version grows with each change. Revoked is that of the last one which may have taken a right away.
	Version, Revoked uint64
	VHostLists
	// table has all that belongs to users, as in accessrows.go.
	table   rows.Table
	history history
}

// VHostLists is the part of Access that does not grow with the users. Each list is sorted.
type VHostLists struct {
	VHosts []string
	// Closing lists the vhosts whose deletion has begun. It needs version.Third.
	Closing     []string
	VHostLimits []Limit
}

// IsClosing reports whether the holders of tokens are shut out of a vhost. They have no permissions that could be deleted.
func (a *Access) IsClosing(vhost string) bool {
	_, ok := slices.BinarySearch(a.Closing, vhost)
	return ok
}

// HasVHost reports whether a virtual host exists.
func (a *Access) HasVHost(name string) bool {
	_, ok := slices.BinarySearch(a.VHosts, name)
	return ok
}

// HasUsers is false only until a node has had them from the metadata.
func (a *Access) HasUsers() bool { return a.table.Bytes() > 0 }

// User returns the user with the given name.
func (a *Access) User(name string) (User, bool) { return get(a, rowKey(userRow, name), readUser) }

// Current returns the present record of a user, unless it has been deleted. A later user of the same name is another user.
func (a *Access) Current(u User) (User, bool) {
	if now, exists := a.User(u.Name); exists && now.Serial == u.Serial {
		return now, true
	}
	return User{}, false
}

// Permission returns what a user may do in a virtual host.
func (a *Access) Permission(user, vhost string) (Permission, bool) {
	return get(a, rowKey(permissionRow, user, vhost), readPermission)
}

// Limit returns a tenant's bound of one kind, if it has one.
func (a *Access) Limit(t Tenant, kind LimitKind) (value int64, bounded bool) {
	if a == nil {
		return 0, false
	}
	l, ok := a.limit(t, kind)
	return l.Value, ok && l.Value >= 0
}

func (a *Access) limit(t Tenant, kind LimitKind) (Limit, bool) {
	if t.User == "" {
		return find(a.VHostLimits, Limit{Tenant: t, Kind: kind}, compareLimits)
	}
	return get(a, rowKey(limitRow, t.User, string(kind)), readLimit)
}

// HasLimits reports whether any vhost or user has one.
func (a *Access) HasLimits() bool {
	for range a.UserLimits() {
		return true
	}
	return len(a.VHostLimits) > 0
}

// Users yields all users, or only the one that is named, in order.
func (a *Access) Users(name ...string) iter.Seq[User] {
	return under(a, rowKey(userRow, name...), readUser)
}

// Operators yields the users that have a role, in order.
func (a *Access) Operators() iter.Seq[User] {
	return under(a, rowKey(operatorRow), func(key, _ string) User {
		u, _ := a.User(userOf(key))
		return u
	})
}

// Permissions yields all permissions, or those of a user, in order of user and vhost.
func (a *Access) Permissions(user ...string) iter.Seq[Permission] {
	return under(a, rowKey(permissionRow, user...), readPermission)
}

// TopicPermissions yields all of them, those of a user, or those of a user in a vhost, in order of user, vhost and exchange.
func (a *Access) TopicPermissions(userAndVHost ...string) iter.Seq[TopicPermission] {
	return under(a, rowKey(topicRow, userAndVHost...), readTopicPermission)
}

// UserLimits yields the limits of all users, or those of one, in order.
func (a *Access) UserLimits(user ...string) iter.Seq[Limit] {
	return under(a, rowKey(limitRow, user...), readLimit)
}

// ListedAccess is an Access as plain lists, each of them sorted. That is how a node stores its
// operators, and how all of it was stored and sent before version.Sixth.
type ListedAccess struct {
	Version, Revoked uint64
	VHosts           []string
	Users            []User
	Permissions      []Permission
	Limits           []Limit
	TopicPermissions []TopicPermission
	Closing          []string `cbor:",omitempty"`
}

// Listed copies all of an Access.
func (a *Access) Listed() *ListedAccess {
	return &ListedAccess{
		a.Version, a.Revoked, a.VHosts, slices.Collect(a.Users()), slices.Collect(a.Permissions()),
		slices.AppendSeq(slices.Clone(a.VHostLimits), a.UserLimits()), slices.Collect(a.TopicPermissions()), a.Closing,
	}
}

// Access reverses Listed.
func (l ListedAccess) Access() *Access {
	a := &Access{Version: l.Version, Revoked: l.Revoked, VHostLists: VHostLists{VHosts: l.VHosts, Closing: l.Closing}}
	var all []rows.Row
	for _, u := range l.Users {
		all = append(all, u.rows()...)
	}
	for _, p := range l.Permissions {
		all = append(all, p.row())
	}
	for _, p := range l.TopicPermissions {
		all = append(all, p.row())
	}
	for _, limit := range l.Limits {
		if limit.Tenant.User == "" {
			a.VHostLimits = append(a.VHostLimits, limit)
		} else {
			all = append(all, limit.row())
		}
	}
	a.table = a.table.With(rows.NewBatch(all...))
	return a
}
