package meta

import (
	"iter"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/rows"
)

// The rows of Access.table. A key is its kind and then some fields, the first of which is the user's name. A value is further fields.
// Snapshots hold them from version.Sixth on.
const (
	limitRow      = 'l' // user, kind: value
	operatorRow   = 'o' // user: nothing. It spares a search for the few users who have a role.
	permissionRow = 'p' // user, vhost: configure, write, read
	topicRow      = 't' // user, vhost, exchange: write, read
	userRow       = 'u' // user: password hash, serial (and any closings, after a slash), and unless Tags is nil an empty field and each tag
)

// Each field ends in fieldEnd, and has its own zero bytes escaped. So keys sort as their fields do.
const (
	fieldEnd    = "\x00\x00"
	escapedZero = "\x00\x01"
)

func appendFields(b []byte, fields ...string) []byte {
	for _, f := range fields {
		b = append(append(b, strings.ReplaceAll(f, "\x00", escapedZero)...), fieldEnd...)
	}
	return b
}

func rowKey(kind byte, fields ...string) string {
	return string(appendFields(append(make([]byte, 0, 64), kind), fields...))
}

func newRow(key string, fields ...string) rows.Row {
	return rows.Row{Key: key, Value: string(appendFields(nil, fields...))}
}

// fields is what has yet to be read of a key or a value.
type fields string

func (f *fields) next() string {
	field, rest, _ := strings.Cut(string(*f), fieldEnd)
	*f = fields(rest)
	return strings.ReplaceAll(field, escapedZero, "\x00")
}

func fieldsOf(key, value string) (k, v fields) { return fields(key[min(1, len(key)):]), fields(value) }

func userOf(key string) string {
	k, _ := fieldsOf(key, "")
	return k.next()
}

// vhostOf is for the keys of permissions and topic permissions.
func vhostOf(key string) string {
	k, _ := fieldsOf(key, "")
	k.next()
	return k.next()
}

func (u User) rows() []rows.Row {
	value := []string{u.PasswordHash, strconv.FormatUint(u.Serial, 10)}
	if u.Closings > 0 {
		value[1] += "/" + strconv.FormatUint(u.Closings, 10)
	}
	if u.Tags != nil { // The snapshots of earlier versions tell an empty list from none.
		value = append(append(value, ""), u.Tags...)
	}
	return []rows.Row{
		newRow(rowKey(userRow, u.Name), value...),
		{Key: rowKey(operatorRow, u.Name), Deleted: auth.RoleOf(u.Tags) == auth.None},
	}
}

func readUser(key, value string) User {
	k, v := fieldsOf(key, value)
	u := User{Name: k.next(), PasswordHash: v.next()}
	serial, closings, hasClosings := strings.Cut(v.next(), "/")
	if u.Serial, _ = strconv.ParseUint(serial, 10, 64); hasClosings {
		u.Closings, _ = strconv.ParseUint(closings, 10, 64)
	}
	if v != "" {
		v.next()
		u.Tags = []string{}
	}
	for v != "" {
		u.Tags = append(u.Tags, v.next())
	}
	return u
}

func (p Permission) row() rows.Row {
	return newRow(rowKey(permissionRow, p.User, p.VHost), p.Configure, p.Write, p.Read)
}

func readPermission(key, value string) Permission {
	k, v := fieldsOf(key, value)
	return Permission{k.next(), k.next(), v.next(), v.next(), v.next()}
}

func (p TopicPermission) row() rows.Row {
	return newRow(rowKey(topicRow, p.User, p.VHost, p.Exchange), p.Write, p.Read)
}

func readTopicPermission(key, value string) TopicPermission {
	k, v := fieldsOf(key, value)
	return TopicPermission{k.next(), k.next(), k.next(), v.next(), v.next()}
}

// row is for the limit of a user.
func (l Limit) row() rows.Row {
	return newRow(rowKey(limitRow, l.Tenant.User, string(l.Kind)), strconv.FormatInt(l.Value, 10))
}

func readLimit(key, value string) Limit {
	k, v := fieldsOf(key, value)
	l := Limit{Tenant: Tenant{User: k.next()}, Kind: LimitKind(k.next())}
	l.Value, _ = strconv.ParseInt(v.next(), 10, 64)
	return l
}

func get[T any](a *Access, key string, read func(key, value string) T) (none T, ok bool) {
	value, ok := a.table.Get(key)
	if !ok {
		return none, false
	}
	return read(key, value), true
}

func under[T any](a *Access, prefix string, read func(key, value string) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		a.table.Under(prefix)(func(key, value string) bool { return yield(read(key, value)) })
	}
}

// deletions returns those of all rows that have one of some prefixes.
func (a *Access) deletions(prefixes ...string) (found []rows.Row) {
	for _, prefix := range prefixes {
		for key := range a.table.Under(prefix) {
			found = append(found, rows.Row{Key: key, Deleted: true})
		}
	}
	return found
}
