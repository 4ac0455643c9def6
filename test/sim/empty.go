package sim

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	machine "github.com/drover-mq/drover/internal/queue"
)

// tally is what a queue had committed when a get was asked. By it an empty answer can be
// judged whoever else reads the queue, and wherever its messages come from.
type tally struct {
	account *account // nil if the ledger has no state of the queue
	stats   machine.Stats
	// stranded are the sessions that held messages for runs that had ended.
	stranded []strandedSession
}

type strandedSession struct {
	gateway ident.Node
	epoch   machine.Epoch
	through uint64 // its last delivery
}

func (c *cluster) takeTally(name string) (s tally) {
	record := c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: name})
	if record == nil || c.groups[record.Group] == nil || record.Temporary() {
		return s
	}
	s.account = c.groups[record.Group]
	s.stats = s.account.state.Stats()
	for _, session := range s.account.state.Sessions() {
		n := c.disks[session.Gateway].node
		runs := n.running() && n.Mesh.Self() == session.Gateway && n.Mesh.Boot() == session.Epoch.Boot
		if !runs && session.Unsettled() > 0 {
			s.stranded = append(s.stranded, strandedSession{session.Gateway, session.Epoch, session.LastDelivery()})
		}
	}
	return s
}

// checkEmpty follows an empty answer. All that was ready must have left, unless it waits for a retry or a key.
// No dead node may still hold anything.
func (s tally) checkEmpty(c *cluster) {
	if s.account == nil || s.account.forked {
		return
	}
	c.counts["empty gets judged"]++
	state := s.account.state
	now := state.Stats()
	arrived, mayHaveReturned := int(now.Published-s.stats.Published), s.stats.Unacked+int(now.Delivered-s.stats.Delivered)
	setAside, resumed := int(now.Extra.Paused+now.Extra.Parked), max(int(s.stats.Extra.Paused)-int(now.Extra.Paused), 0)
	if now.Ready-setAside > arrived+mayHaveReturned+resumed {
		c.failf("%s: a get found it empty, between %+v and %+v", s.account.name, s.stats, now)
	}
	for _, was := range s.stranded {
		session := state.Session(was.gateway)
		for d := range session.Deliveries(0) {
			if session.Epoch == was.epoch && d.Number <= was.through {
				c.failf("%s: a get found it empty, while a run of %s that has ended held messages", s.account.name, c.name(was.gateway))
				break
			}
		}
	}
}
