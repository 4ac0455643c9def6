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
	root topicNode
	// edges has those of all nodes, but for the wildcards. A map in each node would take more than all the rest of it.
	edges     map[edge]*topicNode
	positions positions

	step          uint64 // counts the sets built
	current, next []*topicNode
}

type edge struct {
	from *topicNode
	word string
}

type topicNode struct {
	star, hash *topicNode // its children by "*" and by "#"
	bindings   bindings
	step       uint64 // the last set that it was put in
	words      int32  // how many of the edges start here
	repeats    bool   // the edge to it is "#"
}

func (n *topicNode) isUseless() bool {
	return len(n.bindings) == 0 && n.words == 0 && n.star == nil && n.hash == nil
}

func (t *topic) child(n *topicNode, word string) *topicNode {
	switch {
	case word == "*":
		return n.star
	case word == "#":
		return n.hash
	case n.words == 0:
		return nil
	}
	return t.edges[edge{n, word}]
}

// setChild adds a child that n does not have or, with nil, removes one that it has.
func (t *topic) setChild(n *topicNode, word string, child *topicNode) {
	switch {
	case word == "*":
		n.star = child
	case word == "#":
		n.hash = child
	case child != nil:
		t.edges[edge{n, word}] = child
		n.words++
	default:
		delete(t.edges, edge{n, word})
		n.words--
	}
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
		child := t.child(n, word)
		if child == nil {
			child = &topicNode{repeats: word == "#"}
			t.setChild(n, word, child)
		}
		n = child
	}
	n.bindings = t.positions.addToKey(n.bindings, b)
}

func (t *topic) Remove(b Binding) { t.remove(&t.root, words(b.Key), b) }

// remove also prunes the nodes that only b needed.
func (t *topic) remove(n *topicNode, path []string, b Binding) {
	if len(path) == 0 {
		n.bindings = t.positions.removeFromKey(n.bindings, b)
	} else if child := t.child(n, path[0]); child != nil {
		t.remove(child, path[1:], b)
		if child.isUseless() {
			t.setChild(n, path[0], nil)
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
		t.reach(t.child(n, word))
		t.reach(n.star)
	}
}

// reach puts n in the next set, and what follows it by a "#" of no words.
func (t *topic) reach(n *topicNode) {
	for ; n != nil && n.step != t.step; n = n.hash {
		n.step = t.step
		t.next = append(t.next, n)
	}
}
