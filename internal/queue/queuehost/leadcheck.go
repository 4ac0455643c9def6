package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

const (
	// rollPatience is how long a check waits for the followers before it goes through the log.
	rollPatience = 500 * time.Millisecond
	// checkPatience is when it gives up.
	checkPatience = 2 * time.Second
)

// A leadCheck shows that a leader had not been deposed when the check began, so that its state has all that was confirmed by then.
// This is Raft's ReadIndex: a majority says that it still follows, which wakes no dormant copy. An entry that is proposed
// later, and commits, shows the same.
type leadCheck struct {
	leader  *leader
	serial  uint64 // of its rolls
	present []ident.Node
	// entries, unless it is zero, is how many must yet be applied.
	entries int
	passed  func()
}

// checkLeads passes done the leader of each group, or nil if this node cannot show in time that it leads.
func (h *Host) checkLeads(groups []ident.Group, done func([]*leader)) {
	leaders, checks, open := make([]*leader, len(groups)), make([]*leadCheck, len(groups)), 1
	eachOpen := func(f func(*leadCheck)) {
		for i, c := range checks {
			if c != nil && leaders[i] == nil {
				f(c)
			}
		}
	}
	late := h.loop.After(rollPatience, func() { eachOpen((*leadCheck).useLog) })
	end := h.loop.After(checkPatience, func() {
		eachOpen((*leadCheck).drop)
		done(leaders)
	})
	closeOne := func() {
		if open--; open == 0 {
			late.Stop()
			end.Stop()
			h.loop.Defer(func() { done(leaders) })
		}
	}
	h.probes++
	for i, g := range groups {
		if m := h.awake(g); m != nil && m.leader != nil && !m.isGivenUp() {
			c := &leadCheck{leader: m.leader, serial: h.probes}
			c.passed = func() { leaders[i] = c.leader; closeOne() }
			checks[i], open = c, open+1
			c.begin()
		}
	}
	closeOne()
}

func (c *leadCheck) begin() {
	l, all := c.leader, &c.leader.host.backups
	if all.checks == nil {
		all.checks = map[ident.Group][]*leadCheck{}
	}
	all.checks[l.id] = append(all.checks[l.id], c)
	// What is on its way through the log must be in the snapshot if it frees messages under a hold or follows a crash, and the clock must be set.
	if l.mayFreeUnderHold() || l.isTakingOver() {
		c.useLog()
		return
	}
	for _, n := range l.electors() {
		l.sendRoll(n, protocol.Roll{Term: l.term, Serial: c.serial})
	}
	c.notePresent(l.host.mesh.Self())
}

func (l *leader) mayFreeUnderHold() bool {
	return (l.letters != nil || l.results != nil || l.inFlight > 0) && l.lettersAreHeld()
}

func (l *leader) isTakingOver() bool {
	return !l.takeover.done || l.rewoundTerm != 0 && l.state().Store().RewoundTerm() < l.rewoundTerm
}

func (c *leadCheck) useLog() {
	if l := c.leader; !l.deposed() && c.entries == 0 {
		c.entries, l.urgent = l.inFlight+1, true
		l.stepSoon()
	}
}

func (c *leadCheck) notePresent(n ident.Node) {
	c.present = append(c.present, n)
	if c.leader.group.Config().Majority(func(m member.Member) bool { return slices.Contains(c.present, m.Node) }) {
		c.drop()
		c.passed()
	}
}

func (c *leadCheck) drop() {
	all, g := c.leader.host.backups.checks, c.leader.id
	if all[g] = slices.DeleteFunc(slices.Clone(all[g]), func(o *leadCheck) bool { return o == c }); len(all[g]) == 0 {
		delete(all, g)
	}
}

// checkPresent notes that a copy followed this leader after the checks through serial began.
func (l *leader) checkPresent(n ident.Node, serial uint64) {
	for _, c := range l.host.backups.checks[l.id] {
		if hasRolled := len(c.present) > 0; c.leader == l && c.serial <= serial && hasRolled {
			c.notePresent(n)
		}
	}
}

func (l *leader) checkApplied() {
	for _, c := range l.host.backups.checks[l.id] {
		if c.leader != l || c.entries == 0 {
			continue
		}
		if c.entries--; c.entries == 0 {
			c.drop()
			c.passed()
		}
	}
}
