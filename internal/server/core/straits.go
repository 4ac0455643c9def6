package core

import (
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/verdict"
)

const (
	// Clients are kept waiting if their commands take waitMax on average, or the slowest hundredth of their confirms does.
	waitMax = 1500 * time.Millisecond
	// They are let go after waitedMax of that. Time counts only between two checks that both find it, so a single pause, however long, lets nobody go.
	waitedMax = 4 * time.Second
	// For slowNetworkMemory after the whole network was slow, the busiest nodes' links are the likeliest to be full. Their clients would only fill the next.
	slowNetworkMemory = time.Minute
	// pauseChecks is for how many checks a standstill counts.
	pauseChecks = 10
)

// straits finds out whether a node is in touch with its cluster, but too sick to serve its clients. It is, if they keep waiting while its
// verdict gets new evidence. The verdict compares it with its peers, so nodes that are slow together let nobody go. Its clients
// stay away for as long as it is sick, because a node without clients seems to serve them well.
type straits struct {
	// marks has the checks of the last waitMax, and the one before.
	marks     []commandMark
	waitedFor time.Duration
	isWaiting bool // at the last check
	// hasPaused says that the process has lately stood still for waitMax. Its clients then waited in their sockets, where no session saw them.
	hasPaused        bool
	checksSincePause int
	// networkSlowUntil is slowNetworkMemory after most peers last found their links slow.
	networkSlowUntil time.Duration
	isTooSick        atomic.Bool
}

// commandMark says how many commands had been given to sessions at some time.
type commandMark struct {
	at    time.Duration
	given uint64
}

// plight is what a check sees.
type plight struct {
	verdict verdict.Verdict
	// isAcute is Judge.IsAcute, and mostAreWell says that most peers could take the clients.
	isAcute, mostAreWell bool
	// These are running totals of commands, and those that are waiting.
	answered, unanswered uint64
	// slowest is the 99th percentile of the confirms, or the links' lag if that is more.
	slowest time.Duration
}

func (s *straits) check(now time.Duration, p plight) {
	var elapsed time.Duration
	if len(s.marks) > 0 {
		elapsed = now - s.marks[len(s.marks)-1].at
	}
	if s.checksSincePause++; elapsed >= waitMax {
		s.hasPaused, s.checksSincePause = true, 0
	}
	s.hasPaused = s.hasPaused && s.checksSincePause < pauseChecks
	s.marks = append(s.marks, commandMark{now, p.answered + p.unanswered})
	for len(s.marks) > 1 && now-s.marks[1].at >= waitMax {
		s.marks = s.marks[1:]
	}
	oldest := s.marks[0]
	isBehind := now-oldest.at >= waitMax && p.answered < oldest.given && p.unanswered > 0
	wasWaiting := s.isWaiting
	if s.isWaiting = p.isAcute && (isBehind || s.hasPaused || p.slowest >= waitMax); s.isWaiting && wasWaiting {
		s.waitedFor = min(s.waitedFor+elapsed, waitedMax)
	} else {
		s.waitedFor = max(s.waitedFor-elapsed/forgivenOver, 0)
	}
	s.isTooSick.Store(p.verdict.Sick && p.mostAreWell && (s.waitedFor >= waitedMax || s.isTooSick.Load()))
}

// TooSick reports whether the node keeps its clients waiting, where others would not. Any goroutine may ask.
func (c *Core) TooSick() bool { return c.straits.isTooSick.Load() }

// checkStraits runs every tidyPeriod.
func (c *Core) checkStraits() {
	now, was := c.loop.Now(), c.TooSick()
	p := plight{verdict: c.Verdict(), isAcute: c.examiner.judge.IsAcute(now)}
	if c.Mesh.Sickness.NetworkIsSlow() {
		c.straits.networkSlowUntil = now + slowNetworkMemory
	}
	if p.answered, p.unanswered = c.Sessions.Commands(); p.verdict.Part != verdict.None {
		p.slowest, p.mostAreWell = max(c.Sessions.Stats().ConfirmP99, c.Mesh.Lag()), c.mostPeersAreWell() && (was || now >= c.straits.networkSlowUntil)
	}
	switch c.straits.check(now, p); {
	case c.TooSick() && !was:
		c.config.Log.Warn("this node is sick and keeps its clients waiting; letting them go", "part", p.verdict.Part.String())
	case was && !c.TooSick():
		c.config.Log.Info("taking clients again")
	}
}

// mostPeersAreWell reports whether most of the other machines that are meant to take clients do. It goes by the
// metadata's view of who is down, since all may seem so from behind a full link.
func (c *Core) mostPeersAreWell() bool {
	others, well := 0, 0
	if cluster := c.Feed.Cluster(); cluster != nil {
		for _, n := range cluster.Nodes {
			if !n.IsFirst() || n.Unwanted() || n.ID.Machine() == c.Mesh.Self().Machine() {
				continue
			}
			if others++; !n.Down && !n.Sick && !n.Maintenance && !c.Mesh.Sick(n.ID) {
				well++
			}
		}
	}
	return 2*well > others
}
