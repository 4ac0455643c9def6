package meta

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/version"
)

// rights is the part of the State that has the names of the vhosts, the users, their permissions and the limits.
// Each change publishes a new Access. The methods for commands return what the audit list is to say, or "" if nothing has changed.
type rights struct {
	current *Access
}

// MayRevoke reports whether a command is of a kind that can take a right away.
func MayRevoke(cmd Command) bool {
	switch c := cmd.(type) {
	case PutUser, DeleteUser, PutPermission, DeletePermission, PutTopicPermission, DeleteVHost:
		return true
	case Import:
		return len(c.Definitions.Users)+len(c.Definitions.Permissions)+len(c.Definitions.TopicPermissions) > 0
	}
	return false
}

func (c PutUser) apply(s *State) (Result, *Error) {
	return s.audited(c.By, true)(s.rights.putUser(c, s.Upgrade.Active))
}

func (c DeleteUser) apply(s *State) (Result, *Error) {
	return s.audited(c.By, true)(s.rights.deleteUser(c.Name, s.Upgrade.Active))
}

func (c PutPermission) apply(s *State) (Result, *Error) {
	return s.audited(c.By, true)(s.rights.putPermission(c.Permission))
}

func (c DeletePermission) apply(s *State) (Result, *Error) {
	return s.audited(c.By, true)(s.rights.deletePermission(c.User, c.VHost))
}

func (c PutTopicPermission) apply(s *State) (Result, *Error) {
	return s.audited(c.By, true)(s.rights.putTopicPermission(c.Permission))
}

func (c DeleteTopicPermissions) apply(s *State) (Result, *Error) {
	return s.audited(c.By, true)(s.rights.deleteTopicPermissions(c))
}

// apply keeps a user's limits for administrators, as the API does.
func (c SetLimit) apply(s *State) (Result, *Error) {
	return s.audited(c.By, c.Limit.Tenant.User != "")(s.rights.setLimit(c))
}

// audited returns a function that turns the outcome of a method of rights into that of its command.
func (l *auditLog) audited(by string, ofAccess bool) func(action string, err *Error) (Result, *Error) {
	return func(action string, err *Error) (Result, *Error) {
		if action != "" {
			l.record(AuditEntry{Time: l.step.now, By: by, Action: action, OfAccess: ofAccess})
		}
		return Result{Changed: action != ""}, err
	}
}

// edit publishes the next version. Revokes says that the change may take a right away from somebody.
func (r *rights) edit(revokes bool, change func(*Access)) {
	a := *r.current
	a.Version++
	if revokes {
		a.Revoked = a.Version
	}
	change(&a)
	r.current = &a
}

func (r *rights) bootstrap(admin User) {
	if !isAdministrator(admin) {
		admin.Tags = append(slices.Clone(admin.Tags), "administrator")
	}
	r.edit(false, func(a *Access) {
		a.Users = []User{admin}
		a.Permissions = []Permission{{User: admin.Name, VHost: "/", Configure: ".*", Write: ".*", Read: ".*"}}
	})
}

func (r *rights) definitions() Definitions {
	a := r.current
	return Definitions{VHosts: a.VHosts, Users: a.Users, Permissions: a.Permissions, Limits: a.Limits, TopicPermissions: a.TopicPermissions}
}

func (r *rights) restore(head *snapshotHead) {
	d := &head.Catalog
	r.current = &Access{head.AccessVersion, head.AccessRevoked, d.VHosts, d.Users, d.Permissions, d.Limits, d.TopicPermissions, head.ClosingVHosts}
}

// rewind moves the version past all that lost entries can have reached.
func (r *rights) rewind(eraStart uint64) { r.edit(false, func(a *Access) { a.Version = eraStart }) }

func (r *rights) checkCondition(cmd Command) *Error {
	switch c := cmd.(type) {
	case PutUser:
		return c.If.CheckUser(r.current.Users, c.User.Name)
	case DeleteUser:
		return c.If.CheckUser(r.current.Users, c.Name)
	case PutPermission:
		return c.If.CheckPermission(r.current.Permissions, c.Permission.User, c.Permission.VHost)
	case DeletePermission:
		return c.If.CheckPermission(r.current.Permissions, c.User, c.VHost)
	}
	return nil
}

func (r *rights) addVHost(name string) {
	r.edit(false, func(a *Access) { a.VHosts = with(a.VHosts, name, strings.Compare) })
}

func (r *rights) closeVHost(name string) {
	if !r.current.IsClosing(name) {
		r.edit(false, func(a *Access) { a.Closing = with(a.Closing, name, strings.Compare) })
	}
}

func (r *rights) reopenVHost(name string) {
	r.edit(false, func(a *Access) { a.Closing = without(a.Closing, func(other string) bool { return other == name }) })
}

func (r *rights) deletePermissionsIn(vhost string) (hadAny bool) {
	isThere := func(p Permission) bool { return p.VHost == vhost }
	if !slices.ContainsFunc(r.current.Permissions, isThere) {
		return false
	}
	r.edit(true, func(a *Access) { a.Permissions = without(a.Permissions, isThere) })
	return true
}

func (r *rights) deleteVHost(name string) {
	r.edit(true, func(a *Access) {
		a.VHosts = without(a.VHosts, func(other string) bool { return other == name })
		a.Closing = without(a.Closing, func(other string) bool { return other == name })
		a.Permissions = without(a.Permissions, func(p Permission) bool { return p.VHost == name })
		a.Limits = without(a.Limits, func(l Limit) bool { return l.Tenant == Tenant{VHost: name} })
		a.TopicPermissions = without(a.TopicPermissions, func(p TopicPermission) bool { return p.VHost == name })
	})
}

func isAdministrator(u User) bool { return auth.RoleOf(u.Tags) == auth.Administrator }

// mayAdminister reports whether a user could undo any change of access. That takes HTTP, where a local user has no login but its password.
func mayAdminister(u User, active version.Number) bool {
	return isAdministrator(u) && (auth.HasPassword(u.PasswordHash) || active < version.Fourth)
}

// keepAdministrator refuses to take the role or the password from the last user who has both:
// nobody could ever give it back.
func (r *rights) keepAdministrator(name string, active version.Number) *Error {
	isOther := func(u User) bool { return u.Name != name && mayAdminister(u, active) }
	switch user, _ := r.current.User(name); {
	case slices.ContainsFunc(r.current.Users, isOther):
		return nil
	case active < version.Fourth:
		return Errorf(Unsafe, "user '%s' is the last administrator: add another first", name)
	case !isAdministrator(user): // An earlier version may have left none with a password.
		return nil
	}
	return Errorf(Unsafe, "user '%s' is the last administrator who can log in: add another with a password first", name)
}

func (r *rights) putUser(c PutUser, active version.Number) (action string, _ *Error) {
	u := c.User
	if u.Name == "" || len(u.Name) > 255 || len(strings.Join(u.Tags, ",")) > 1024 {
		return "", Errorf(Invalid, "a user needs a name of 1 to 255 bytes, and at most 1024 bytes of tags (%w)", health.NameBytes)
	}
	old, existed := r.current.User(u.Name)
	if c.KeepsPassword && !existed {
		return "", Errorf(Invalid, "a new user needs a password or a password_hash")
	}
	if c.KeepsPassword {
		u.PasswordHash = old.PasswordHash
	}
	if c.KeepsTags {
		u.Tags = old.Tags
	}
	if err := r.keepAdministrator(u.Name, active); err != nil && !mayAdminister(u, active) {
		return "", err
	}
	switch {
	case !existed:
		action = "add user %q, with the tags %q"
	case old.PasswordHash != u.PasswordHash:
		action = "change the password of user %q, with the tags %q"
	case !slices.Equal(old.Tags, u.Tags):
		action = "change the tags of user %q to %q"
	default:
		return "", nil
	}
	if u.Serial = old.Serial; !existed {
		u.Serial = r.current.Version
	}
	revokes := existed && (old.PasswordHash != u.PasswordHash || !u.HasTags(old.Tags))
	r.edit(revokes, func(a *Access) { a.Users = with(a.Users, u, compareUsers) })
	return fmt.Sprintf(action, u.Name, u.Tags), nil
}

func (r *rights) deleteUser(name string, active version.Number) (action string, _ *Error) {
	if err := r.checkUser(name); err != nil {
		return "", err
	}
	if err := r.keepAdministrator(name, active); err != nil {
		return "", err
	}
	r.edit(true, func(a *Access) {
		a.Users = without(a.Users, func(u User) bool { return u.Name == name })
		a.Permissions = without(a.Permissions, func(p Permission) bool { return p.User == name })
		a.Limits = without(a.Limits, func(l Limit) bool { return l.Tenant == Tenant{User: name} })
		a.TopicPermissions = without(a.TopicPermissions, func(p TopicPermission) bool { return p.User == name })
	})
	return fmt.Sprintf("delete user %q", name), nil
}

func (r *rights) checkUser(name string) *Error {
	if _, ok := r.current.User(name); !ok {
		return Errorf(NotFound, "no user '%s'", name)
	}
	return nil
}

func (r *rights) checkVHost(name string) *Error {
	if !r.current.HasVHost(name) {
		return noVHost(name)
	}
	return nil
}

func (r *rights) putPermission(p Permission) (action string, _ *Error) {
	if err := cmp.Or(r.checkVHost(p.VHost), r.checkUser(p.User)); err != nil {
		return "", err
	}
	if _, err := auth.Compile(p.Configure, p.Write, p.Read); err != nil {
		return "", Errorf(Invalid, "%w", err)
	}
	old, replaces := r.current.Permission(p.User, p.VHost)
	if old == p {
		return "", nil
	}
	r.edit(replaces, func(a *Access) { a.Permissions = with(a.Permissions, p, comparePermissions) })
	return fmt.Sprintf("set the permissions of user %q in vhost %q: configure %.200q, write %.200q, read %.200q", p.User, p.VHost, p.Configure, p.Write, p.Read), nil
}

func (r *rights) deletePermission(user, vhost string) (action string, _ *Error) {
	old, ok := r.current.Permission(user, vhost)
	if !ok {
		return "", Errorf(NotFound, "user '%s' has no permission in vhost '%s'", user, vhost)
	}
	r.edit(true, func(a *Access) { a.Permissions = without(a.Permissions, func(p Permission) bool { return p == old }) })
	return fmt.Sprintf("delete the permissions of user %q in vhost %q", user, vhost), nil
}

func (r *rights) putTopicPermission(p TopicPermission) (action string, _ *Error) {
	if err := cmp.Or(r.checkVHost(p.VHost), r.checkUser(p.User)); err != nil {
		return "", err
	}
	if _, err := auth.Compile("", p.Write, p.Read); err != nil {
		return "", Errorf(Invalid, "%w", err)
	}
	old, _ := find(r.current.TopicPermissions, p, compareTopicPermissions)
	switch {
	case old == p:
		return "", nil
	case len(p.Exchange) > 255:
		return "", Errorf(Invalid, "an exchange's name has at most 255 bytes")
	}
	r.edit(true, func(a *Access) { a.TopicPermissions = with(a.TopicPermissions, p, compareTopicPermissions) })
	return fmt.Sprintf("set the topic permission of user %q for exchange %q in vhost %q: write %.200q, read %.200q", p.User, p.Exchange, p.VHost, p.Write, p.Read), nil
}

func (r *rights) deleteTopicPermissions(c DeleteTopicPermissions) (action string, _ *Error) {
	isMeant := func(p TopicPermission) bool {
		return p.User == c.User && p.VHost == c.VHost && (c.Exchange == nil || p.Exchange == *c.Exchange)
	}
	if !slices.ContainsFunc(r.current.TopicPermissions, isMeant) {
		return "", Errorf(NotFound, "user '%s' has no such topic permission in vhost '%s'", c.User, c.VHost)
	}
	r.edit(false, func(a *Access) { a.TopicPermissions = without(a.TopicPermissions, isMeant) })
	return fmt.Sprintf("delete topic permissions of user %q in vhost %q", c.User, c.VHost), nil
}

func (r *rights) setLimit(c SetLimit) (action string, _ *Error) {
	l := c.Limit
	if err := r.checkTenant(l.Tenant); err != nil {
		return "", err
	}
	if !slices.Contains(l.Tenant.Kinds(), l.Kind) {
		return "", Errorf(Invalid, "%v cannot have the limit %q: choose from %v", l.Tenant, l.Kind, l.Tenant.Kinds())
	}
	switch old, existed := find(r.current.Limits, l, compareLimits); {
	case c.Clear && existed:
		r.edit(false, func(a *Access) { a.Limits = without(a.Limits, func(l Limit) bool { return l == old }) })
		return fmt.Sprintf("clear limit %s of %v", l.Kind, l.Tenant), nil
	case !c.Clear && old != l:
		r.edit(false, func(a *Access) { a.Limits = with(a.Limits, l, compareLimits) })
		return fmt.Sprintf("set limit %s of %v to %d", l.Kind, l.Tenant, l.Value), nil
	}
	return "", nil
}

func (r *rights) checkTenant(t Tenant) *Error {
	switch {
	case t.User == "":
		return r.checkVHost(t.VHost)
	case t.VHost != "":
		return Errorf(NotFound, "no user '%s'", t.User)
	}
	return r.checkUser(t.User)
}
