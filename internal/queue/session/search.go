package session

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
)

const (
	// retryAfter is how long a silent leader is trusted, and the longest pause
	// in a search. It exceeds the time for which a leader holds back acks.
	retryAfter = time.Second
	// guessPatience is how long the preferred leader may be silent towards a new
	// session. It is only a guess, and in a drain often one that does not lead yet.
	guessPatience = 20 * time.Millisecond
	// searchPause is the first pause in a search. It can be long, because a
	// copy that was asked speaks up by itself.
	searchPause = 250 * time.Millisecond
	// bootstrapPause is the first pause when nobody has a copy to speak up:
	// the queue is about to be bootstrapped, or has moved or been deleted.
	bootstrapPause = 2 * time.Millisecond
	// locatePatience is how long the Directory gets to answer.
	locatePatience = 5 * time.Second
)

// search is what a session knows about where its queue is.
type search struct {
	members []ident.Node // according to a copy
	located []ident.Node // according to the Directory

	// leader is the last node taken for the leader, and is watched. Commands
	// go to it while found holds.
	leader ident.Node
	term   uint64 // the greatest in which a leader has spoken

	// The rest starts afresh with each search.
	tries             int
	triedAt, locateAt time.Duration
	rumour            rumour
	found             bool
	doubt             bool // whether the leader fell silent, rather than refused
	metCopy, metNone  bool
	saidWaits         bool // in the last try
}

// rumour is the last leader that a copy named. Each is asked once a try, so
// two copies that name each other cannot keep a session running in circles.
type rumour struct {
	leader ident.Node
	term   uint64
}

func (s *session) needsLeader() bool {
	return s.pending.len > 0 || s.consumers.Len() > 0 || s.hold.count() > 0
}

func (s *session) knows(n ident.Node) bool {
	return slices.Contains(s.members, n) || slices.Contains(s.located, n)
}

// hasLostItsOnlyNode reports whether the queue was last known to have one copy, whose node is down, or has come back without it.
func (s *session) hasLostItsOnlyNode() bool {
	nodes := s.members
	if len(nodes) == 0 {
		nodes = s.located
	}
	return len(nodes) == 1 && (s.metNone || !s.client.mesh.Alive(nodes[0]))
}

func (s *session) watch(n ident.Node) {
	if n != s.leader {
		s.client.swapLeader(s.leader, n)
		s.leader = n
	}
}

func (s *session) follow(n ident.Node) {
	s.watch(n)
	s.found = true
	s.resend()
}

// lose starts a search.
func (s *session) lose() {
	s.search = search{leader: s.leader, term: s.term, members: s.members, located: s.located}
	s.owed = owed{}
	s.resend()
}

// heardFromLeader reports whether an update is from the newest leader.
func (s *session) heardFromLeader(from ident.Node, u *protocol.Update) bool {
	if u.Term < s.term {
		return false
	}
	if !s.found || from != s.leader || s.term != 0 && u.Term > s.term {
		s.owed = owed{}
		s.follow(from)
	}
	s.term = u.Term
	if len(u.Members) > 0 {
		s.members = u.Members
	}
	return true
}

func (s *session) redirected(from ident.Node, d *protocol.Redirect) {
	if s.isResting() { // It answers a search that has ended.
		return
	}
	for i := max(d.First, s.applied+1) - s.applied - 1; i < uint64(s.numbered) && s.applied+1+i-d.First < d.Count; i++ {
		s.pending.at(int(i)).sends--
	}
	refused := s.found && from == s.leader
	if refused {
		s.lose()
	}
	if len(d.Members) == 0 {
		s.metNone = true
		s.flushSoon() // The next try may now be due sooner.
		return
	}
	s.metCopy = true
	if d.Term >= s.term {
		s.members = d.Members
	}
	heard := rumour{d.Leader, d.Term}
	isRepeated := heard == s.rumour && from != d.Leader // A shelf's leader may have been asked a moment before it led.
	if d.Leader == 0 || isRepeated || d.Term < max(s.term, s.rumour.term) ||
		s.found && d.Leader == s.leader || !s.needsLeader() || !s.client.mesh.Alive(d.Leader) {
		return
	}
	s.rumour = heard
	s.hello(d.Leader, false)
	if refused {
		s.triedAt = s.client.loop.Now() // That is likely to be enough.
	}
}

// hearNews starts a search if the leader has gone down, and repeats what may have been lost.
func (s *session) hearNews(news sweep.News) sweep.Cost {
	change := news[s.leader]
	switch {
	case s.found && change.WentDown:
		s.lose()
		s.doubt = true
	case !s.needsLeader(), s.found && !change.MayHaveLost:
		return sweep.Passed
	case s.found:
		// The answer shows which commands are missing, if any.
		s.owed.hello, s.owed.rewind = true, true
		s.flushSoon()
	default:
		for _, n := range s.candidates(s.leader) {
			if news[n].MayHaveLost {
				s.hello(n, false)
			}
		}
	}
	return sweep.Served
}

// candidates lists the nodes that may have a copy, in order. It adds one more, unless that is zero.
func (s *session) candidates(also ident.Node) []ident.Node {
	nodes := slices.Concat(s.members, s.located)
	if also != 0 {
		nodes = append(nodes, also)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// seek asks around for the leader, if it is time to.
func (s *session) seek() {
	now := s.client.loop.Now()
	if !s.needsLeader() || s.isResting() {
		return
	}
	if s.triedAt == 0 || now >= s.triedAt+s.pause() || s.metCopy && s.waits() && !s.saidWaits {
		s.askAround(now, s.doubt || s.tries > 0 && s.metCopy)
	}
	s.wakeBy(s.triedAt + s.pause())
}

func (s *session) pause() time.Duration {
	policy := backoff.Policy{First: searchPause, Most: retryAfter}
	if s.metNone && !s.metCopy {
		policy.First = bootstrapPause
	}
	return s.client.mesh.Strain().Stretch(policy.Pause(s.tries - 1))
}

// chase asks around when the leader has not answered for a while. Commands
// keep going to it: it may only be busy.
func (s *session) chase(now time.Duration) {
	switch {
	case now < s.chaseAt():
	case s.guessing():
		s.askAround(now, false)
	default:
		if s.triedAt < s.progressAt {
			s.tries = 0
		}
		s.askAround(now, true)
	}
	s.wakeBy(s.chaseAt())
}

func (s *session) chaseAt() time.Duration {
	if s.guessing() {
		return s.progressAt + max(guessPatience, s.client.mesh.Lag())
	}
	patience := retryAfter
	if s.client.mesh.Sick(s.leader) { // Its successor may not know of this session.
		patience = backoff.Policy{First: searchPause, Most: retryAfter}.Pause(s.tries - 1)
	}
	return max(s.progressAt, s.triedAt) + s.client.mesh.Strain().Stretch(patience) + s.client.mesh.Slack(s.leader)
}

// guessing reports whether the session has only its hint to go by, and has asked nobody.
func (s *session) guessing() bool { return s.found && s.term == 0 && s.tries == 0 }

func (s *session) askAround(now time.Duration, doubt bool) {
	var leader ident.Node
	if s.found {
		leader = s.leader
	}
	nodes := s.candidates(leader)
	for _, n := range nodes {
		s.hello(n, doubt)
	}
	s.tries++
	s.triedAt, s.rumour, s.saidWaits = now, rumour{}, s.waits()
	if s.tries > 1 || len(nodes) == 0 {
		s.locate()
	}
}

func (s *session) locate() {
	if now := s.client.loop.Now(); now >= s.locateAt {
		s.locateAt = now + locatePatience
		s.client.dir.Locate(s.group, s.relocate)
	}
}

func (s *session) relocate(nodes []ident.Node, gone bool) {
	s.locateAt = 0
	switch {
	case s.closed, s.isResting() && !gone:
	case gone && (s.awaitsAnswer() || s.checkingEnd):
		// To close now would leave in doubt what the old leader is about to refuse.
		// Its refusal, or its silence, leads to the Directory again.
	case gone:
		s.close(false)
	case len(nodes) > 0:
		for _, n := range nodes {
			if !s.knows(n) {
				s.hello(n, false)
			}
		}
		s.located = nodes
	}
}

// awaitsAnswer reports whether commands are with a leader that is still trusted.
func (s *session) awaitsAnswer() bool {
	return s.sent > 0 && s.client.loop.Now() < s.progressAt+retryAfter
}

// hello carries no commands, so asking a wrong node costs little, and leaves
// no doubt about what may have applied.
func (s *session) hello(n ident.Node, doubt bool) {
	s.client.mesh.Doubt(n)
	s.send(n, protocol.Request{First: s.nextNumber(), Hello: true, Doubt: doubt, Waits: s.waits()}, s.client.scratch[:0], nil)
}

// waits reports whether to tell the copies that more than idle consumers wait for a leader. They then elect one sooner.
func (s *session) waits() bool { return s.pending.len > 0 }
