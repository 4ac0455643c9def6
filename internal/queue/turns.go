package queue

import "math/rand/v2"

// turns has a queue's consumers in the order in which they get messages. A queue may have many thousands, and each
// message moves one, so they form a treap in which every step takes logarithmic time. Only the order is replicated
// state. The tree's shape is not. See journal/crowds-of-consumers.md.
type turns struct {
	root  *consumer
	count int
}

// treapNode is a consumer's node in that tree.
type treapNode struct {
	parent *consumer
	child  [2]*consumer // by side
	// weight is random, and no more than the parent's.
	weight uint32
	// topPriority is the highest in the subtree.
	topPriority int32
	// starved says that the whole subtree is known to lack credit.
	starved bool
}

const earlier, later = 0, 1

func (t *turns) all(yield func(*consumer) bool) { t.root.walk(yield) }

func (c *consumer) walk(yield func(*consumer) bool) bool {
	return c == nil || c.child[earlier].walk(yield) && yield(c) && c.child[later].walk(yield)
}

// first returns nil if there is no consumer.
func (t *turns) first() *consumer { return t.root.earliest() }

func (c *consumer) earliest() *consumer {
	for c != nil && c.child[earlier] != nil {
		c = c.child[earlier]
	}
	return c
}

// lastOfRank returns the last consumer that has at least some priority, or nil.
func (t *turns) lastOfRank(priority int32) *consumer {
	c := t.root
	for c != nil {
		if next := c.child[later]; next != nil && next.topPriority >= priority {
			c = next
		} else if c.priority < priority {
			c = c.child[earlier]
		} else {
			break
		}
	}
	return c
}

// withCredit is all for the consumers that have credit.
func (t *turns) withCredit(yield func(*consumer) bool) { t.root.walkCredit(yield) }

func (c *consumer) walkCredit(yield func(*consumer) bool) bool {
	if c.isStarved() {
		return true
	}
	if !c.child[earlier].walkCredit(yield) || c.hasCredit() && !yield(c) || !c.child[later].walkCredit(yield) {
		return false
	}
	c.starved = !c.hasCredit() && c.child[earlier].isStarved() && c.child[later].isStarved()
	return true
}

// firstWithCredit passes over except, which may be nil. It returns nil if it finds nobody.
func (t *turns) firstWithCredit(except *consumer) *consumer {
	for c := range t.withCredit {
		if c != except {
			return c
		}
	}
	return nil
}

func (c *consumer) isStarved() bool { return c == nil || c.starved }

// noteCredit follows a change that may have given the consumer credit.
func (c *consumer) noteCredit() {
	for ; c != nil && c.starved; c = c.parent {
		c.starved = false
	}
}

// insertAfter puts c at the front if ahead is nil.
func (t *turns) insertAfter(ahead, c *consumer) {
	if c.weight == 0 {
		c.weight = uint32(rand.NewPCG(c.id, uint64(c.session.Gateway)).Uint64())
	}
	switch {
	case ahead == nil:
		t.attach(t.first(), earlier, c)
	case ahead.child[later] == nil:
		t.attach(ahead, later, c)
	default:
		t.attach(ahead.child[later].earliest(), earlier, c)
	}
	for c.parent != nil && c.parent.weight < c.weight {
		t.raise(c)
	}
	c.summarizeToRoot()
	t.count++
}

func (t *turns) remove(c *consumer) {
	for next := c.heavierChild(); next != nil; next = c.heavierChild() {
		t.raise(next)
	}
	t.attach(c.parent, c.side(), nil)
	c.parent.summarizeToRoot()
	t.count--
}

func (c *consumer) heavierChild() *consumer {
	if a, b := c.child[earlier], c.child[later]; a == nil || b != nil && a.weight < b.weight {
		return b
	}
	return c.child[earlier]
}

func (c *consumer) side() int {
	if c.parent != nil && c.parent.child[later] == c {
		return later
	}
	return earlier
}

// attach makes c the root if parent is nil. c may be nil too.
func (t *turns) attach(parent *consumer, side int, c *consumer) {
	if parent == nil {
		t.root = c
	} else {
		parent.child[side] = c
	}
	if c != nil {
		c.parent = parent
	}
}

// raise rotates c above its parent. The caller must then summarize c.
func (t *turns) raise(c *consumer) {
	parent, side := c.parent, c.side()
	t.attach(parent.parent, parent.side(), c)
	t.attach(parent, side, c.child[1-side])
	t.attach(c, 1-side, parent)
	parent.summarize()
}

func (c *consumer) summarize() {
	c.topPriority, c.starved = c.priority, false
	for _, child := range c.child {
		if child != nil {
			c.topPriority = max(c.topPriority, child.topPriority)
		}
	}
}

func (c *consumer) summarizeToRoot() {
	for ; c != nil; c = c.parent {
		c.summarize()
	}
}
