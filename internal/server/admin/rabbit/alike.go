package rabbit

import (
	"bytes"
	"encoding/json"
	"maps"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
)

// Most queues and bindings of a large file differ from the one before only in their names. To copy that one takes a fifth as long as to decode them.

// A renamable is an item of a file that can be made from another.
type renamable interface {
	// nameField returns the field that a key of the JSON fills, if that is a name. Otherwise it returns nil.
	nameField(key []byte) *string
	// unshare follows a copy of the item.
	unshare()
}

func (q *exportedQueue) nameField(key []byte) *string {
	if string(key) == "name" {
		return &q.Name
	}
	return nil
}

func (b *exportedBinding) nameField(key []byte) *string {
	switch string(key) {
	case "source":
		return &b.Source
	case "destination":
		return &b.Destination
	case "routing_key":
		return &b.RoutingKey
	case "properties_key":
		return &b.PropertiesKey
	}
	return nil
}

func (q *exportedQueue) unshare()   { q.Arguments = maps.Clone(q.Arguments) }
func (b *exportedBinding) unshare() { b.Arguments = maps.Clone(b.Arguments) }

type member struct{ key, value []byte }

// A mould is an item that was decoded, and had no key but those that count. The zero value matches nothing.
type mould[T any] struct {
	item    *T
	members []member
}

func mouldOf[T any](raw json.RawMessage, item *T) (p mould[T]) {
	if _, isRenamable := any(item).(renamable); isRenamable {
		p.item = item
		for key, value := range amqp.JSONMembers(raw) {
			p.members = append(p.members, member{key, value})
		}
	}
	return p
}

// fill sets item to what raw would be decoded to, and reports whether it could. If not, item is zero.
func (p *mould[T]) fill(item *T, raw json.RawMessage) bool {
	if len(p.members) == 0 {
		return false
	}
	*item = *p.item
	copied, matched := any(item).(renamable), 0
	for key, value := range amqp.JSONMembers(raw) {
		if matched == len(p.members) || !p.members[matched].take(copied, key, value) {
			matched = -1
			break
		}
		matched++
	}
	if matched != len(p.members) {
		*item = *new(T)
		return false
	}
	copied.unshare()
	return true
}

// take reports whether another item's member is the same as m, or else is a plain name, which it gives to item.
func (m member) take(item renamable, key, value []byte) bool {
	if !bytes.Equal(key, m.key) {
		return false
	}
	if bytes.Equal(value, m.value) {
		return true
	}
	field := item.nameField(key)
	if field == nil || value[0] != '"' || bytes.IndexByte(value, '\\') >= 0 || !utf8.Valid(value) {
		return false
	}
	*field = string(value[1 : len(value)-1])
	return true
}
