package placement

// leaveSlowNodes sends elsewhere the copies that are on their way to a slow node, and those that have stalled their queue's move.
// It does so only if a node that is not slow will do as well. The copies that a slow node has already stay where they are.
func (c *cluster) leaveSlowNodes() {
	for i := range c.queues {
		q := &c.queues[i]
		if !q.moving || q.pinned {
			continue
		}
		members := q.members
		for _, from := range members.all() {
			if !c.holdsUp(q, from) {
				continue
			}
			to := c.choose(q, from, q.members.without(from))
			if to != none && !c.nodes[to].Slow && c.keepsRacks(q, from, to) {
				c.replace(q, from, to)
			}
		}
	}
}

// holdsUp reports whether q's move would end sooner without one of its members.
func (c *cluster) holdsUp(q *queue, m index) bool {
	n, stalled := &c.nodes[m], c.input[q.number].Stalled
	if stalled != 0 && c.is(m, stalled) {
		return true
	}
	return n.Slow && !q.holders.has(m) && !(n.Loading && q.bulky())
}

// soundNodes counts the open nodes that are not slow.
func (c *cluster) soundNodes() (n int) {
	for _, i := range c.open {
		n += count(!c.nodes[i].Slow)
	}
	return n
}
