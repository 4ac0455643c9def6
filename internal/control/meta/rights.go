package meta

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/rows"
	"github.com/drover-mq/drover/internal/base/version"
)

// rights is the part of the State that has the names of the vhosts, the users, their permissions and the limits.
// Each change publishes a new Access. The methods for commands return what the audit list is to say, or "" if nothing has changed.
type rights struct {
	step    *step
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

// ConcernsSessions reports whether a grant, which has been applied, can matter to a client whose login succeeds without it: to an open
// connection, or to an operator over HTTP. The users and first permissions of applications and devices cannot, and may come by the thousand.
func (a *Access) ConcernsSessions(cmd Command) bool {
	switch c := cmd.(type) {
	case DeleteTopicPermissions:
		return true
	case PutUser:
		user, _ := a.User(c.User.Name)
		isNew := user.Serial+1 == a.Version
		return !isNew && (auth.MayImpersonate(user.Tags) || auth.RoleOf(user.Tags) != auth.None)
	case PutPermission:
		user, _ := a.User(c.Permission.User)
		return auth.RoleOf(user.Tags) != auth.None
	}
	return false
}

func (c PutUser) apply(s *State) (Result, *Error) {
	return s.Audit.audited(c.By, true)(s.rights.putUser(c, s.Upgrade.Active))
}

func (c DeleteUser) apply(s *State) (Result, *Error) {
	return s.Audit.audited(c.By, true)(s.rights.deleteUser(c.Name, s.Upgrade.Active))
}

func (c PutPermission) apply(s *State) (Result, *Error) {
	return s.Audit.audited(c.By, true)(s.rights.putPermission(c.Permission, s.Upgrade.Active))
}

func (c DeletePermission) apply(s *State) (Result, *Error) {
	return s.Audit.audited(c.By, true)(s.rights.deletePermission(c.User, c.VHost))
}

func (c PutTopicPermission) apply(s *State) (Result, *Error) {
	return s.Audit.audited(c.By, true)(s.rights.putTopicPermission(c.Permission, s.Upgrade.Active))
}

func (c DeleteTopicPermissions) apply(s *State) (Result, *Error) {
	return s.Audit.audited(c.By, true)(s.rights.deleteTopicPermissions(c))
}

// apply keeps a user's limits for administrators, as the API does.
func (c SetLimit) apply(s *State) (Result, *Error) {
	return s.Audit.audited(c.By, c.Limit.Tenant.User != "")(s.rights.setLimit(c))
}

// audited returns a function that turns the outcome of a method of rights into that of its command.
func (l *AuditLog) audited(by string, ofAccess bool) func(action string, err *Error) (Result, *Error) {
	return func(action string, err *Error) (Result, *Error) {
		if action != "" {
			l.record(AuditEntry{Time: l.step.now, By: by, Action: action, OfAccess: ofAccess})
		}
		return Result{Changed: action != ""}, err
	}
}

// change publishes the next version. Revokes says that the change may take a right away from somebody.
func (r *rights) change(revokes bool, c AccessChange) {
	version, revoked := r.current.Version+1, r.current.Revoked
	if revokes {
		revoked = version
	}
	r.current = r.current.changed(c, version, revoked)
}

func (r *rights) put(revokes bool, changed ...rows.Row) {
	r.change(revokes, AccessChange{Rows: rows.NewBatch(changed...)})
}

func (r *rights) editLists(revokes bool, edit func(*VHostLists), drops ...VHostDrop) {
	lists := r.current.VHostLists
	edit(&lists)
	if len(lists.VHostLimits) == 0 {
		lists.VHostLimits = nil // As after a restore, so that equal states give equal snapshots.
	}
	r.change(revokes, AccessChange{Lists: &lists, Drops: drops})
}

func (r *rights) bootstrap(admin User) {
	if !isAdministrator(admin) {
		admin.Tags = append(slices.Clone(admin.Tags), "administrator")
	}
	r.put(false, append(admin.rows(), Permission{User: admin.Name, VHost: "/", Configure: ".*", Write: ".*", Read: ".*"}.row())...)
}

// store puts the users into a snapshot's head, on any goroutine.
func (a *Access) store(head *snapshotHead) {
	if head.Counters.Upgrade.Active >= version.Sixth {
		head.AccessRows, _ = a.table.Page("", a.table.Bytes())
	} else {
		head.Catalog.ListUsers()
	}
}

func (r *rights) restore(head *snapshotHead) bool {
	d := &head.Catalog
	r.current = ListedAccess{head.AccessVersion, head.AccessRevoked, d.VHosts, d.Users, d.Permissions, d.Limits, d.TopicPermissions, head.ClosingVHosts}.Access()
	return r.restoreRows(head.AccessRows)
}

func (r *rights) restoreRows(page rows.Batch) bool {
	if !page.IsValid() {
		return false
	}
	r.current.table = r.current.table.With(page)
	return true
}

// rewind moves the version past all that lost entries can have reached. No history leads there from those.
func (r *rights) rewind(eraStart uint64) {
	a := r.current
	r.current = &Access{eraStart, a.Revoked, a.VHostLists, a.table, history{}}
}

// ListUsers copies all that belongs to users from Access into the lists. It leaves out what is in a vhost that d does not have.
func (d *Definitions) ListUsers() {
	hasVHost := func(vhost string) bool {
		_, has := slices.BinarySearch(d.VHosts, vhost)
		return has
	}
	d.Users, d.Limits = slices.Collect(d.Access.Users()), slices.AppendSeq(slices.Clone(d.Limits), d.Access.UserLimits())
	for p := range d.Access.Permissions() {
		if hasVHost(p.VHost) {
			d.Permissions = append(d.Permissions, p)
		}
	}
	for p := range d.Access.TopicPermissions() {
		if hasVHost(p.VHost) {
			d.TopicPermissions = append(d.TopicPermissions, p)
		}
	}
	d.Access = nil
}

// accessBytesMax bounds the users' part of a snapshot. Every node holds all of that.
const accessBytesMax = 192 << 20

// checkRoom refuses a new user or permission. A change of one is never refused, since it may revoke something.
func (r *rights) checkRoom(exists bool, active version.Number) *Error {
	if exists || active < version.Sixth || int64(r.current.table.Bytes()) < accessBytesMax+r.step.allowance(accessBytesMax) {
		return nil
	}
	return Errorf(Precondition, "the cluster has no room for more users or permissions: they take %d MiB (%w)", accessBytesMax>>20, health.CatalogMemory)
}

func (r *rights) checkCondition(cmd Command) *Error {
	switch c := cmd.(type) {
	case PutUser:
		return c.If.CheckUser(r.current, c.User.Name)
	case DeleteUser:
		return c.If.CheckUser(r.current, c.Name)
	case PutPermission:
		return c.If.CheckPermission(r.current, c.Permission.User, c.Permission.VHost)
	case DeletePermission:
		return c.If.CheckPermission(r.current, c.User, c.VHost)
	}
	return nil
}

func (r *rights) addVHost(name string) {
	r.editLists(false, func(a *VHostLists) { a.VHosts = with(a.VHosts, name, strings.Compare) })
}

func (r *rights) closeVHost(name string) {
	if !r.current.IsClosing(name) {
		r.editLists(false, func(a *VHostLists) { a.Closing = with(a.Closing, name, strings.Compare) })
	}
}

func (r *rights) reopenVHost(name string) {
	r.editLists(false, func(a *VHostLists) { a.Closing = without(a.Closing, func(other string) bool { return other == name }) })
}

func (r *rights) deletePermissionsIn(vhost string) (hadAny bool) {
	for key := range r.current.table.Under(rowKey(permissionRow)) {
		if vhostOf(key) == vhost {
			r.change(true, AccessChange{Drops: []VHostDrop{{VHost: vhost}}})
			return true
		}
	}
	return false
}

func (r *rights) deleteVHost(name string) {
	r.editLists(true, func(a *VHostLists) {
		a.VHosts = without(a.VHosts, func(other string) bool { return other == name })
		a.Closing = without(a.Closing, func(other string) bool { return other == name })
		a.VHostLimits = without(a.VHostLimits, func(l Limit) bool { return l.Tenant.VHost == name })
	}, VHostDrop{VHost: name}, VHostDrop{VHost: name, Topics: true})
}

func isAdministrator(u User) bool { return auth.RoleOf(u.Tags) == auth.Administrator }

// mayAdminister reports whether a user could undo any change of access. That takes HTTP, where a local user has no login but its password.
func mayAdminister(u User, active version.Number) bool {
	return isAdministrator(u) && (auth.HasPassword(u.PasswordHash) || active < version.Fourth)
}

// keepAdministrator refuses to take the role or the password from the last user who has both:
// nobody could ever give it back.
func (r *rights) keepAdministrator(name string, active version.Number) *Error {
	for u := range r.current.Operators() {
		if u.Name != name && mayAdminister(u, active) {
			return nil
		}
	}
	switch user, _ := r.current.User(name); {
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
	if err := r.checkRoom(existed, active); err != nil {
		return "", err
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
	u.Closings = old.Closings
	switch {
	case existed && c.ClosesConnections && active >= version.Seventh:
		action = "close the connections of user %q, with the tags %q"
		u.Closings++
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
	revokes := existed && (old.PasswordHash != u.PasswordHash || !u.HasTags(old.Tags) || u.Closings != old.Closings)
	r.put(revokes, u.rows()...)
	return fmt.Sprintf(action, u.Name, u.Tags), nil
}

func (r *rights) deleteUser(name string, active version.Number) (action string, _ *Error) {
	if err := r.checkUser(name); err != nil {
		return "", err
	}
	if err := r.keepAdministrator(name, active); err != nil {
		return "", err
	}
	r.put(true, r.current.deletions(rowKey(userRow, name), rowKey(operatorRow, name), rowKey(permissionRow, name), rowKey(topicRow, name), rowKey(limitRow, name))...)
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

func (r *rights) putPermission(p Permission, active version.Number) (action string, _ *Error) {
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
	if err := r.checkRoom(replaces, active); err != nil {
		return "", err
	}
	r.put(replaces, p.row())
	return fmt.Sprintf("set the permissions of user %q in vhost %q: configure %.200q, write %.200q, read %.200q", p.User, p.VHost, p.Configure, p.Write, p.Read), nil
}

func (r *rights) deletePermission(user, vhost string) (action string, _ *Error) {
	found := r.current.deletions(rowKey(permissionRow, user, vhost))
	if len(found) == 0 {
		return "", Errorf(NotFound, "user '%s' has no permission in vhost '%s'", user, vhost)
	}
	r.put(true, found...)
	return fmt.Sprintf("delete the permissions of user %q in vhost %q", user, vhost), nil
}

func (r *rights) putTopicPermission(p TopicPermission, active version.Number) (action string, _ *Error) {
	if err := cmp.Or(r.checkVHost(p.VHost), r.checkUser(p.User)); err != nil {
		return "", err
	}
	if _, err := auth.Compile("", p.Write, p.Read); err != nil {
		return "", Errorf(Invalid, "%w", err)
	}
	old, replaces := get(r.current, p.row().Key, readTopicPermission)
	switch {
	case old == p:
		return "", nil
	case len(p.Exchange) > 255:
		return "", Errorf(Invalid, "an exchange's name has at most 255 bytes")
	}
	if err := r.checkRoom(replaces, active); err != nil {
		return "", err
	}
	r.put(true, p.row())
	return fmt.Sprintf("set the topic permission of user %q for exchange %q in vhost %q: write %.200q, read %.200q", p.User, p.Exchange, p.VHost, p.Write, p.Read), nil
}

func (r *rights) deleteTopicPermissions(c DeleteTopicPermissions) (action string, _ *Error) {
	prefix := rowKey(topicRow, c.User, c.VHost)
	if c.Exchange != nil {
		prefix = rowKey(topicRow, c.User, c.VHost, *c.Exchange)
	}
	found := r.current.deletions(prefix)
	if len(found) == 0 {
		return "", Errorf(NotFound, "user '%s' has no such topic permission in vhost '%s'", c.User, c.VHost)
	}
	r.put(false, found...)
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
	old, existed := r.current.limit(l.Tenant, l.Kind)
	switch {
	case c.Clear && !existed, !c.Clear && old == l:
		return "", nil
	case l.Tenant.User != "":
		row := l.row()
		row.Deleted = c.Clear
		r.put(false, row)
	case c.Clear:
		r.editLists(false, func(a *VHostLists) { a.VHostLimits = without(a.VHostLimits, func(l Limit) bool { return l == old }) })
	default:
		r.editLists(false, func(a *VHostLists) { a.VHostLimits = with(a.VHostLimits, l, compareLimits) })
	}
	if c.Clear {
		return fmt.Sprintf("clear limit %s of %v", l.Kind, l.Tenant), nil
	}
	return fmt.Sprintf("set limit %s of %v to %d", l.Kind, l.Tenant, l.Value), nil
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
