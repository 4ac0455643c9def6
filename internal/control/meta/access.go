package meta

import (
	"cmp"
	"slices"
)

// User is a login.
type User struct {
	Name string
	// PasswordHash is in the form that package auth reads. Empty allows no login.
	PasswordHash string
	Tags         []string
	// Serial tells it from earlier users of the same name. Commands need not set it.
	Serial uint64 `cbor:",omitempty"`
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

// Access says who may do what. It is immutable, and each list is sorted.
type Access struct {
	// Version grows with each change. Revoked is that of the last one which may have taken a right away.
	Version, Revoked uint64
	VHosts           []string
	Users            []User
	Permissions      []Permission
	Limits           []Limit
	TopicPermissions []TopicPermission
	// Closing lists, in order, the vhosts whose deletion has begun. It needs version.Third.
	Closing []string `cbor:",omitempty"`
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

// User returns the user with the given name.
func (a *Access) User(name string) (User, bool) {
	return find(a.Users, User{Name: name}, compareUsers)
}

// Permission returns what a user may do in a virtual host.
func (a *Access) Permission(user, vhost string) (Permission, bool) {
	return find(a.Permissions, Permission{User: user, VHost: vhost}, comparePermissions)
}

func compareUsers(a, b User) int { return cmp.Compare(a.Name, b.Name) }

func comparePermissions(a, b Permission) int {
	return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.VHost, b.VHost))
}

// Current returns the present record of a user, unless it has been deleted. A later user of the same name is another user.
func (a *Access) Current(u User) (User, bool) {
	if now, exists := a.User(u.Name); exists && now.Serial == u.Serial {
		return now, true
	}
	return User{}, false
}

// Limit returns a tenant's bound of one kind, if it has one.
func (a *Access) Limit(t Tenant, kind LimitKind) (value int64, bounded bool) {
	if a == nil {
		return 0, false
	}
	l, ok := find(a.Limits, Limit{Tenant: t, Kind: kind}, compareLimits)
	return l.Value, ok && l.Value >= 0
}

// TopicPermissionsOf returns those of a user in a vhost.
func (a *Access) TopicPermissionsOf(user, vhost string) []TopicPermission {
	all := a.TopicPermissions
	first, _ := slices.BinarySearchFunc(all, TopicPermission{User: user, VHost: vhost}, compareTopicPermissions)
	end := first
	for end < len(all) && all[end].User == user && all[end].VHost == vhost {
		end++
	}
	return all[first:end]
}

func compareTopicPermissions(a, b TopicPermission) int {
	return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.VHost, b.VHost), cmp.Compare(a.Exchange, b.Exchange))
}
