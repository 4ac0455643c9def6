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

// A lead is this node's leading of a queue: by a leader, or else by the shelf that the queue is aboard. It is valid for one turn.
type lead struct {
	site   *site
	term   uint64 // zero if this node does not lead
	leader *leader
	shelf  *Shelf
	seat   int
}

// leadOf wakes nothing.
func (h *Host) leadOf(g ident.Group) lead {
	if m := h.machines[g]; m != nil && m.leader != nil {
		return lead{site: &m.site, term: m.leader.term, leader: m.leader}
	}
	if s, seat := h.shelves.find(g); s != nil && s.lead != nil {
		return lead{site: &s.site, term: s.seats.SeatTerm(seat), shelf: s, seat: seat}
	}
	return lead{}
}

// isReady reports whether the node leads, and has finished taking over.
func (l lead) isReady() bool {
	return l.leader != nil && !l.leader.isTakingOver() || l.shelf != nil && l.shelf.lead.takeover.done
}

// A leadCheck shows that this node had not been deposed as a queue's leader when the check began, so that its state has all that was confirmed by then.
// This is Raft's ReadIndex: a majority says that it still follows, which wakes no copy. An entry that is proposed
// later, and commits, shows the same.
type leadCheck struct {
	host    *Host
	group   ident.Group
	term    uint64
	serial  uint64 // of its rolls
	present []ident.Node
	// writer, unless it is nil, must yet apply so many entries.
	writer  *leader
	entries int
	passed  func()
}

// checkLeads passes done the term in which this node leads each group, or zero if it cannot show that in time.
func (h *Host) checkLeads(groups []ident.Group, done func(terms []uint64)) {
	terms, checks, open := make([]uint64, len(groups)), make([]*leadCheck, len(groups)), 1
	eachOpen := func(f func(*leadCheck)) {
		for i, c := range checks {
			if c != nil && terms[i] == 0 {
				f(c)
			}
		}
	}
	late := h.loop.After(rollPatience, func() { eachOpen((*leadCheck).useLog) })
	end := h.loop.After(checkPatience, func() {
		eachOpen((*leadCheck).drop)
		done(terms)
	})
	closeOne := func() {
		if open--; open == 0 {
			late.Stop()
			end.Stop()
			h.loop.Defer(func() { done(terms) })
		}
	}
	h.probes++
	for i, g := range groups {
		if l := h.leadOf(g); l.shelf != nil || l.leader != nil && !l.leader.isGivenUp() {
			c := &leadCheck{host: h, group: g, term: l.term, serial: h.probes}
			c.passed = func() { terms[i] = c.term; closeOne() }
			checks[i], open = c, open+1
			c.begin(l)
		}
	}
	closeOne()
}

func (c *leadCheck) begin(l lead) {
	all := &c.host.backups
	if all.checks == nil {
		all.checks = map[ident.Group][]*leadCheck{}
	}
	all.checks[c.group] = append(all.checks[c.group], c)
	// What is on its way through the log must be in the snapshot if it frees messages under a hold or follows a crash, and the clock must be set.
	if !l.isReady() || l.leader != nil && l.leader.mayFreeUnderHold() {
		c.useLog()
		return
	}
	for _, n := range l.site.electors() {
		c.host.sendRoll(n, c.group, protocol.Roll{Term: c.term, Serial: c.serial})
	}
	c.notePresent(c.host.mesh.Self(), l)
}

func (l *leader) mayFreeUnderHold() bool {
	return (l.letters != nil || l.results != nil || l.log.inFlight > 0) && l.lettersAreHeld()
}

func (l *leader) isTakingOver() bool {
	return !l.takeover.done || l.rewoundTerm != 0 && l.state().Store().RewoundTerm() < l.rewoundTerm
}

func (c *leadCheck) useLog() {
	if c.writer != nil || c.host.leadOf(c.group).term != c.term {
		return
	}
	if m := c.host.awake(c.group); m != nil && m.leader != nil {
		l := m.leader
		c.writer, c.entries, l.log.urgent = l, l.log.inFlight+1, true
		l.stepSoon()
	}
}

func (c *leadCheck) notePresent(n ident.Node, l lead) {
	c.present = append(c.present, n)
	if l.site.members.Config().Majority(func(m member.Member) bool { return slices.Contains(c.present, m.Node) }) {
		c.drop()
		c.passed()
	}
}

func (c *leadCheck) drop() {
	all, g := c.host.backups.checks, c.group
	if all[g] = slices.DeleteFunc(slices.Clone(all[g]), func(o *leadCheck) bool { return o == c }); len(all[g]) == 0 {
		delete(all, g)
	}
}

// checkPresent notes that a queue's copy followed this node after the checks through serial began.
func (h *Host) checkPresent(g ident.Group, n ident.Node, serial uint64) {
	for _, c := range h.backups.checks[g] {
		if l, hasRolled := h.leadOf(g), len(c.present) > 0; l.term == c.term && c.serial <= serial && hasRolled {
			c.notePresent(n, l)
		}
	}
}

// roll is Machine.roll for a seat.
func (s *Shelf) roll(from ident.Node, g ident.Group, seat int, r protocol.Roll) {
	switch {
	case r.Term != s.seats.SeatTerm(seat):
	case r.Present:
		s.host.checkPresent(g, from, r.Serial)
	case s.seats.Leader() == from:
		r.Present = true
		s.host.sendRoll(from, g, r)
	}
}

func (l *leader) checkApplied() {
	for _, c := range l.host.backups.checks[l.id] {
		if c.writer != l {
			continue
		}
		if c.entries--; c.entries == 0 {
			c.drop()
			c.passed()
		}
	}
}
