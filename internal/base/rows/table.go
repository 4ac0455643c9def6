// Package rows has an immutable, ordered map from strings to strings.
//
// It is a B-tree whose leaves are strings of about 4 KiB, so the collector visits two objects for some fifty rows.
// A change returns a new Table that shares all but one path with the old. Any goroutine may read any Table.
package rows

import (
	"iter"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	leafBytes = 4 << 10
	fanout    = 64
)

// Table is the map. The zero value is empty. The strings that it returns keep their leaf in memory.
type Table struct{ root *node }

// node is a leaf with rows, or else has children. None is empty.
type node struct {
	firstKey string
	rows     Batch
	children []*node
	bytes    int
	sum      uint64
}

func newLeaf(rows Batch) *node {
	first, _ := rows.first()
	n := &node{firstKey: first.Key, rows: rows, bytes: len(rows)}
	for rows != "" {
		_, size := rows.first()
		n.sum, rows = n.sum+xxhash.Sum64String(string(rows[:size])), rows[size:]
	}
	return n
}

// newParents spreads some nodes evenly over as few parents as can hold them.
func newParents(nodes []*node) (parents []*node) {
	for left := (len(nodes) + fanout - 1) / fanout; left > 0; left-- {
		count := len(nodes) / left
		p := &node{firstKey: nodes[0].firstKey, children: append(make([]*node, 0, count), nodes[:count]...)}
		for _, child := range p.children {
			p.bytes, p.sum = p.bytes+child.bytes, p.sum+child.sum
		}
		parents, nodes = append(parents, p), nodes[count:]
	}
	return parents
}

// newLeaves copies some rows into leaves of about equal size.
func newLeaves(rows Batch) (leaves []*node) {
	share := len(rows)/(len(rows)/leafBytes+1) + 1
	for rows != "" {
		end := 0
		for end < min(share, len(rows)) {
			_, size := rows[end:].first()
			end += size
		}
		leaves, rows = append(leaves, newLeaf(Batch(strings.Clone(string(rows[:end]))))), rows[end:]
	}
	return leaves
}

// childFor returns the place of the child that has a key, or would get it.
func (n *node) childFor(key string) int {
	return max(0, sort.Search(len(n.children), func(i int) bool { return n.children[i].firstKey > key })-1)
}

// Bytes is the size of all rows as a Batch.
func (t Table) Bytes() int {
	if t.root == nil {
		return 0
	}
	return t.root.bytes
}

// Sum is a checksum of the rows. It does not depend on the order in which they were put.
func (t Table) Sum() uint64 {
	if t.root == nil {
		return 0
	}
	return t.root.sum
}

// Get returns the value of a key.
func (t Table) Get(key string) (value string, ok bool) {
	n := t.root
	if n == nil {
		return "", false
	}
	for n.children != nil {
		n = n.children[n.childFor(key)]
	}
	if _, rest := n.rows.cut(key); rest != "" {
		if r, _ := rest.first(); r.Key == key {
			return r.Value, true
		}
	}
	return "", false
}

// walk yields, a leaf at a time, the rows from a key on.
func (n *node) walk(from string, yield func(Batch) bool) bool {
	if n == nil {
		return true
	}
	if n.children == nil {
		_, rest := n.rows.cut(from)
		return rest == "" || yield(rest)
	}
	for _, child := range n.children[n.childFor(from):] {
		if !child.walk(from, yield) {
			return false
		}
	}
	return true
}

// Under yields, in order, the keys that have a prefix, and their values.
func (t Table) Under(prefix string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		t.root.walk(prefix, func(leaf Batch) bool {
			for r := range leaf.All() {
				if !strings.HasPrefix(r.Key, prefix) || !yield(r.Key, r.Value) {
					return false
				}
			}
			return true
		})
	}
}

// Page returns the rows from a key on, up to the end of the leaf that takes them to some size.
// Next is the key at which the following page begins, or is empty if there is none.
func (t Table) Page(from string, bytes int) (page Batch, next string) {
	var b strings.Builder
	b.Grow(min(t.Bytes(), bytes+2*leafBytes))
	t.root.walk(from, func(leaf Batch) bool {
		if b.Len() > 0 && b.Len() >= bytes {
			r, _ := leaf.first()
			next = r.Key
			return false
		}
		b.WriteString(string(leaf))
		return true
	})
	return Batch(b.String()), next
}

// With returns the table after some changes.
func (t Table) With(changes Batch) Table {
	if t.root == nil {
		return tableOf((&node{}).with(nil, changes))
	}
	return tableOf(t.root.with(nil, changes))
}

func tableOf(nodes []*node) Table {
	for len(nodes) > 1 {
		nodes = newParents(nodes)
	}
	for len(nodes) == 1 && len(nodes[0].children) == 1 {
		nodes = nodes[0].children
	}
	if len(nodes) == 0 {
		return Table{}
	}
	return Table{nodes[0]}
}

// with appends the nodes that take the place of n.
func (n *node) with(nodes []*node, changes Batch) []*node {
	if n.children == nil {
		return append(nodes, newLeaves(merge(n.rows, changes))...)
	}
	children, done := make([]*node, 0, len(n.children)+1), 0
	for changes != "" {
		r, _ := changes.first()
		i, own := n.childFor(r.Key), changes
		if changes = ""; i+1 < len(n.children) {
			own, changes = own.cut(n.children[i+1].firstKey)
		}
		children, done = n.children[i].with(append(children, n.children[done:i]...), own), i+1
	}
	return append(nodes, newParents(append(children, n.children[done:]...))...)
}

func merge(rows, changes Batch) Batch {
	var b strings.Builder
	b.Grow(len(rows) + len(changes))
	for changes != "" {
		change, size := changes.first()
		below, rest := rows.cut(change.Key)
		b.WriteString(string(below))
		if old, oldSize := rest.first(); old.Key == change.Key {
			rest = rest[oldSize:]
		}
		if !change.Deleted {
			b.WriteString(string(changes[:size]))
		}
		rows, changes = rest, changes[size:]
	}
	b.WriteString(string(rows))
	return Batch(b.String())
}

// Without returns the table without those keys that have a prefix and match. It visits all that have the prefix.
func (t Table) Without(prefix string, matches func(key string) bool) Table {
	var deletions []byte
	for key := range t.Under(prefix) {
		if matches(key) {
			deletions = Row{Key: key, Deleted: true}.appendTo(deletions)
		}
	}
	if deletions == nil {
		return t
	}
	return t.With(Batch(deletions))
}
