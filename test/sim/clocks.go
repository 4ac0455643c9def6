package sim

import (
	"io"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// WrongClocks is Run on stock machines with long delays, while wall clocks jump, alone and together, and all machines stop at once.
func WrongClocks(seed uint64, w io.Writer) Result {
	return run(firstStockSeed+seed, w, func(c *cluster) {
		q, args := c.declareNow("timed", nil), toQueue("timed")
		q.entrance, q.delay = "timed-delay", 20*time.Second
		args["x-message-ttl"] = q.delay.Milliseconds()
		c.declareNow(q.entrance, args)
		p := c.newPublisher(q)
		p.key = q.entrance
		p.start()
		c.consumeQuickly(q)
		c.repeat(12*time.Second, c.restartWithWrongClocks)
	})
}

// restartWithWrongClocks gives most machines the same error, as a bad time server would, and stops all.
func (c *cluster) restartWithWrongClocks() {
	if c.calm {
		return
	}
	clockError, stop := c.anyClockError(), c.anyStop()
	c.counts["fault: restart with wrong clocks"]++
	for _, n := range c.machines() {
		if !c.oneIn(3) {
			c.tell("FAULT: the clock of %s is off by %v", n.name, clockError)
			n.setClock(clockError)
		}
		c.crash(n, stop)
	}
}

func (c *cluster) anyClockError() time.Duration {
	return pick(c, time.Second, time.Minute, 24*time.Hour) * time.Duration(pick(c, -1, 1))
}

func (h *host) setClock(clockError time.Duration) {
	h.clockError = clockError
	for _, cell := range h.cells {
		cell.loop.WallOffset = clockError
	}
}

// lease is a delivery's, with the loop by whose clock its node checks it.
type lease struct {
	broker.Lease
	loop loop.Loop
}

func (k *connection) leaseOf(d broker.Delivery) *lease { return &lease{d.Lease, k.process.loop} }

func (l *lease) lasts() bool { return l.loop.Now() < l.End() }

// clockGrain allows for a queue's time being in whole milliseconds.
const clockGrain = 2 * time.Millisecond

// coldStart follows a leader that was elected by copies which had all just started, until it has settled the queue's time.
type coldStart struct {
	coldTerm uint64
	// missed are the copies that have been out of its reach at some moment.
	missed map[ident.Replica]bool
	// misledBefore says which waits wrong clocks may have shortened: those that began before it.
	misledBefore time.Duration
}

func (s *coldStart) begin(term uint64) { s.coldTerm, s.missed = term, map[ident.Replica]bool{} }

// watchColdStart looks for the one case in which a wait may end early: every copy in the leader's reach has a wrong clock,
// and no uptime vouches for the outage. On stock machines that takes a reboot of each, and a version before the fourth.
func (w *watcher) watchColdStart() {
	c, a, g := w.c, w.account, w.group
	if a.coldTerm != g.Term() || a.state.Clock().Term >= g.Term() || w.node.clockError == 0 || c.isStock() && a.state.IsFourth() {
		return
	}
	allLostTimeAt := c.Now()
	for _, m := range g.Config().Members {
		d := c.disks[m.Node]
		if m.Replica != g.ID() && !c.isInReach(w.node, d, g.GroupID()) {
			a.missed[m.Replica] = true
		}
		switch {
		case a.missed[m.Replica]:
		case d.node.clockError == 0:
			return
		case c.isStock():
			allLostTimeAt = min(allLostTimeAt, d.node.bootedAt)
		default:
			allLostTimeAt = min(allLostTimeAt, d.node.startedAt) // It is not told its machine's uptime.
		}
	}
	a.misledBefore = max(a.misledBefore, allLostTimeAt)
}

// isInReach reports whether a disk's copy of a group would answer a node at once.
func (c *cluster) isInReach(from *node, d *identity, g ident.Group) bool {
	to := d.node
	here, there := from.first().addr, to.first().addr
	isClear := c.lossPercent == 0 && c.jitter == 0 && c.cuts[[2]string{here, there}]+c.cuts[[2]string{there, here}] == 0 &&
		c.Now() >= max(c.deafUntil[from.addr], c.deafUntil[to.addr]) && len(c.badLinks) == 0
	return isClear && !d.gone() && to.running() && !to.paused && from.Mesh.Alive(d.id) && to.Raft.Has(g)
}

// mayMisjudgeOutage reports whether wrong clocks may since have shortened a wait.
// Only wall clocks can tell how long all of a queue's copies in reach were down, and one alone is not believed.
func (c *cluster) mayMisjudgeOutage(q *queue, since time.Duration) bool {
	restarted, wrongClock := func(n *node) bool { return n.startedAt > since }, func(n *node) bool { return n.clockError != 0 }
	for _, a := range c.ledger.groups {
		if a.name == q.entrance && since < a.misledBefore {
			return c.countHolders(q.entrance, restarted) >= 2 && c.countHolders(q.entrance, wrongClock) >= 2
		}
	}
	return false
}

// countHolders counts the matching nodes that have ever had a copy of a queue.
func (c *cluster) countHolders(queue string, match func(*node) bool) int {
	found := map[*node]bool{}
	for _, a := range c.ledger.groups {
		for _, config := range a.configs {
			for _, m := range config.Members {
				if n := c.disks[m.Node].node; a.name == queue && match(n) {
					found[n] = true
				}
			}
		}
	}
	return len(found)
}
