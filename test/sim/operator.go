package sim

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// order gives a command through any node. It may well be refused.
func (c *cluster) order(cmd meta.Command) {
	if n := c.any(c.serving); n != nil {
		c.orderThrough(n, cmd)
	}
}

func (c *cluster) orderThrough(n *node, cmd meta.Command) {
	c.tell("OPERATOR, through %s: %T%+v", n.name, cmd, cmd)
	n.loop.Post(func() {
		n.Feed.Do(cmd, func(_ meta.Result, err error) {
			if err != nil {
				c.tell("the operator's %T is answered: %v", cmd, err)
			}
		})
	})
}

func named(nodes ...*node) (s meta.Selection) {
	for _, n := range nodes {
		s.Nodes = append(s.Nodes, n.claim)
	}
	return s
}

// record is what the metadata says of the disk that holds a machine's name, or a further cell's number.
func (c *cluster) record(n *node) (meta.Node, bool) {
	if !n.isFirst() {
		if n.isSpare() && n.identity != nil { // It may have given up its number, and still run for its set-aside files.
			return c.metadata.Nodes.Get(n.identity.id)
		}
		first, _ := c.record(n.first())
		return c.metadata.Nodes.Incumbent(meta.Node{ID: first.ID, Cell: n.cell})
	}
	if holder, held := c.metadata.Nodes.Holder(n.claim); held {
		return holder, true // A removed disk may have had the name before.
	}
	i := slices.IndexFunc(c.metadata.Nodes.All(), func(m meta.Node) bool { return m.Name == n.claim && m.IsFirst() && !m.Superseded })
	if i < 0 {
		return meta.Node{}, false
	}
	return c.metadata.Nodes.All()[i], true
}

func (c *cluster) departing(n *node) bool {
	m, _ := c.record(n)
	return m.Departing() || c.nameless(n) || n.isAbsent()
}

// retired reports whether n is the first cell of a machine that is departing.
func (c *cluster) retired(n *node) bool { return n.isFirst() && c.departing(n) }

// nameless reports whether another machine holds the name that n claims.
func (c *cluster) nameless(n *node) bool {
	m, held := c.record(n.first())
	return held && c.disks[m.ID].node != n.first()
}

func (c *cluster) operate() {
	if c.calm {
		return
	}
	c.counts["operator's commands"]++
	n := pick(c, c.nodes...)
	switch c.rand.IntN(10) {
	case 0, 1, 2:
		c.order(meta.Drain{Selection: named(n)})
	case 3, 4:
		c.order(meta.Drain{Selection: meta.Selection{Racks: []string{n.rack}}})
	case 5, 6:
		if n = c.any(c.retired); n != nil {
			c.order(meta.Undrain{Selection: named(n)})
		}
	case 7, 8:
		if len(c.machines()) < c.shape.nodes+3 {
			c.tell("OPERATOR: adds %s", c.addNode().name)
		}
	default:
		c.order(meta.SetMaintenance{Selection: named(n), On: true})
		c.mendLater(func() { c.order(meta.SetMaintenance{Selection: named(n)}) })
	}
}

// lookAfter does, after the heal, the few things that are the operator's to do:
// it ends maintenance, retires machines that were scrapped together, deletes what retired or full nodes have set aside,
// and those on which status asks for room, and sees that there are machines enough for three copies.
func (c *cluster) lookAfter() {
	if len(c.staying()) < 3 {
		c.tell("OPERATOR: adds %s", c.addNode().name)
	}
	for _, n := range c.nodes {
		if m, _ := c.record(n); m.Maintenance {
			c.order(meta.SetMaintenance{Selection: named(n)})
		}
		// When several are down at once, none is replaced unasked.
		if m, joined := c.record(n); n.scrapped && joined && !c.nameless(n) && !m.Unwanted() && len(c.where(func(n *node) bool { return n.isFirst() && n.scrapped })) > 1 {
			c.order(meta.Drain{Selection: named(n)})
		}
		if n.running() && (c.departing(n) || n.DiskFull() || slices.Contains(c.crowded, n.claim)) && c.mayHaveSetAside() {
			c.deleteSetAside(n)
		}
	}
	c.readStatus()
	c.After(2*time.Second, c.lookAfter)
}

// mayHaveSetAside reports whether the run has given any node cause to. If not, such files count as data left behind.
func (c *cluster) mayHaveSetAside() bool {
	for _, d := range c.disks {
		if d.damaged {
			return true
		}
	}
	return c.counts[waiverCount] > 0 || c.counts["fault: failing reads"] > 0
}

func (c *cluster) deleteSetAside(n *node) {
	order := meta.DeleteSetAside{Node: n.claim}
	for _, a := range wal.ListAside(n.disk) {
		if c.nameless(n) && !n.Joined() {
			c.must(wal.DropAside(n.disk, a.Name)) // It was refused, so no command reaches it.
		} else {
			order.Names = append(order.Names, a.Name)
		}
	}
	for _, unsaved := range n.Raft.Unsaved() {
		order.Names = append(order.Names, unsaved.Name)
	}
	if len(order.Names) > 0 {
		c.order(order)
	}
}
