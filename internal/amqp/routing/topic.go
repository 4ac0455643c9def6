package routing

import (
	"math"
	"strings"
)

// topic is a trie of binding keys, one word to an edge. "*" stands for one
// word and "#" for any number. The empty key has no words.
//
// Matching keeps the set of nodes that the words so far can reach, rather than
// trying one path after another. So a key costs at most its words times the
// nodes, however many "#" a client has strung together.
type topic struct {
	root      topicNode
	positions positions

	step          uint64 // counts the sets built
	current, next []*topicNode
}

type topicNode struct {
	children map[string]*topicNode
	bindings bindings
	repeats  bool   // the edge to it is "#"
	step     uint64 // the last set that it was put in
}

func words(key string) []string {
	if key == "" {
		return nil
	}
	return strings.Split(key, ".")
}

func (t *topic) Add(b Binding) {
	n := &t.root
	for _, word := range words(b.Key) {
		if n.children == nil {
			n.children = make(map[string]*topicNode)
		}
		if n.children[word] == nil {
			n.children[word] = &topicNode{repeats: word == "#"}
		}
		n = n.children[word]
	}
	n.bindings = t.positions.add(n.bindings, b)
}

func (t *topic) Remove(b Binding) { t.remove(&t.root, words(b.Key), b) }

// remove also prunes the nodes that only b needed.
func (t *topic) remove(n *topicNode, path []string, b Binding) {
	if len(path) == 0 {
		n.bindings = t.positions.remove(n.bindings, b)
	} else if child := n.children[path[0]]; child != nil {
		t.remove(child, path[1:], b)
		if len(child.bindings) == 0 && len(child.children) == 0 {
			delete(n.children, path[0])
		}
	}
}

func (t *topic) match(m *message, out []Target) []Target {
	for _, key := range m.keys {
		t.beginStep()
		t.reach(&t.root)
		for more := key != ""; more && len(t.next) > 0; {
			if !m.spend(len(t.next) * 3 * lookupSteps) {
				return out
			}
			var word string
			word, key, more = strings.Cut(key, ".")
			t.consume(word)
		}
		if !m.spend(len(t.next) * lookupSteps) {
			return out
		}
		for _, n := range t.next {
			out = n.bindings.appendTargets(m, out)
		}
	}
	return out
}

// TopicKeys is a set of binding keys. Its zero value is empty.
type TopicKeys struct{ table Table }

// Add enters a binding key.
func (k *TopicKeys) Add(key string) {
	if k.table == nil {
		k.table = NewTable("topic", nil)
	}
	k.table.Add(Binding{Key: key, To: Target{Name: key}})
}

// Matching returns those that a routing key matches, however many steps that takes.
func (k *TopicKeys) Matching(key string) (keys []string) {
	if k.table == nil {
		return nil
	}
	for _, to := range k.table.match(&message{keys: []string{key}, steps: math.MinInt}, nil) {
		keys = append(keys, to.Name)
	}
	return keys
}

func (t *topic) beginStep() {
	t.step++
	t.current, t.next = t.next, t.current[:0]
}

func (t *topic) consume(word string) {
	t.beginStep()
	for _, n := range t.current {
		if n.repeats {
			t.reach(n)
		}
		t.reach(n.children[word])
		t.reach(n.children["*"])
	}
}

// reach puts n in the next set, and what follows it by a "#" of no words.
func (t *topic) reach(n *topicNode) {
	for ; n != nil && n.step != t.step; n = n.children["#"] {
		n.step = t.step
		t.next = append(t.next, n)
	}
}
