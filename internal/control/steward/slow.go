package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// A move waits for a slow copy only briefly. Then its leader names that copy as the one that has stalled it, and the planner
// replaces the copy if another node will do. A copy that trails the log, and is still wanted, counts as ready once it holds all
// that was committed when the move last changed. So a move ends beside a slow voter, and on a slow target if there is no other.
// See journal/slow-copies-in-a-move.md.

const (
	// holdUpMax is how long a copy may hold up a move before it is named.
	holdUpMax = 4 * time.Second
	// replanWait is how long the planner is given to replace a learner that has been named.
	replanWait = 2 * time.Second
	// reloadBytesPerSecond lengthens holdUpMax by the time that another node would need for the queue's messages.
	reloadBytesPerSecond = 32 << 20
	// promptLagMax is the most by which a copy may lag, and be handed the leadership while a quicker one could take it.
	promptLagMax = 500 * time.Millisecond
	// staleMax is how old an entry may be that a copy lacks when it is promoted. A voter that is further behind would leave no copy to spare.
	staleMax = 3 * time.Second
	// slowerFactor is by how much a copy must be slower than the quickest voter. Otherwise all are slow together.
	slowerFactor = 4
)

// holdUp is the copy that a move is waiting for.
type holdUp struct {
	replica ident.Replica
	since   time.Duration
	lacked  uint64 // entries, at that time
	// named says that the wait has been too long, and accepted that the move goes on all the same, until it next changes.
	named, accepted bool
	// marks say what the leader had applied at some moments of the last staleMax, in order.
	marks []mark
}

type mark struct {
	at      time.Duration
	applied uint64
}

// owed returns an entry that is no earlier than any which was applied staleMax ago.
func (up *holdUp) owed(now time.Duration, applied uint64) uint64 {
	if i := slices.IndexFunc(up.marks, func(m mark) bool { return now-m.at <= staleMax }); i >= 0 {
		return up.marks[i].applied
	}
	return applied
}

func (up *holdUp) noteApplied(now time.Duration, applied uint64) {
	up.marks = slices.DeleteFunc(up.marks, func(m mark) bool { return now-m.at > staleMax })
	if last := len(up.marks) - 1; last < 0 || now-up.marks[last].at >= staleMax/30 {
		up.marks = append(up.marks, mark{now, applied})
	}
}

// isReady reports whether a live member can be counted on in the next step.
func (w *group) isReady(g *multiraft.Replica, m member.Member, h multiraft.Health, now time.Duration) bool {
	switch {
	case h.CaughtUp:
		return true
	case !h.Trailing || h.Match < w.changedIndex, !m.Voter && h.Match < w.holdUp.owed(now, g.Applied()):
		return false
	}
	return m.MayVote() || w.holdUp.accepted || !isSlower(g, m, h)
}

// overlookSickVoter lets a voter that stays on a sick node count as ready in the latest view, if the other desired nodes are
// a ready majority without it. No commit will need that voter, so to wait for its syncs would show only how slow they are.
func (seen *viewed) overlookSickVoter(v reconcile.View, node func(ident.Node) *meta.Node) {
	sound, sick := 0, -1
	for i, m := range v.Config.Members {
		switch h := seen.members[i]; {
		case !m.Voter || !slices.Contains(v.Desired, m.Node):
		case !node(m.Node).Sick && v.Health[i].Ready:
			sound++
		case node(m.Node).Sick && v.Health[i].Live && !h.Lost && !h.Filling && !h.Offered:
			sick = i
		}
	}
	if sick >= 0 && 2*sound > len(v.Desired) {
		v.Health[sick].Ready = true
	}
}

func isSlower(g *multiraft.Replica, m member.Member, h multiraft.Health) bool {
	return h.Lag > slowerFactor*quickestLag(g, m)
}

// quickestLag is the least lag among the live followers that vote, apart from one. It is zero if there are none.
func quickestLag(g *multiraft.Replica, except member.Member) (least time.Duration) {
	found := false
	for _, m := range g.Config().Members {
		h := g.Health(m.Replica)
		if m.MayVote() && m.Replica != g.ID() && m != except && h.Live && !h.Lost && (!found || h.Lag < least) {
			least, found = h.Lag, true
		}
	}
	return least
}

// reviewHoldUp times the wait for a wanted copy, given the latest view. A copy that fetches its messages is left to its own
// node, which knows whether it waits behind others: see fill.Service.Progress.
func (s *Steward) reviewHoldUp(w *group, g *multiraft.Replica, v reconcile.View, isSettled bool) {
	w.holdUp.named = false
	for i, m := range v.Config.Members {
		h := s.viewed.members[i]
		isSickVoter := m.Voter && s.isSick(m.Node)
		switch {
		case h.CaughtUp && m.Replica == w.holdUp.replica && isSettled && !w.isMoving():
			w.holdUp = holdUp{}
		case h.CaughtUp || !v.Health[i].Live || h.Lost || !slices.Contains(v.Desired, m.Node):
		case w.queued || s.mesh.Windows.Full(m.Node) || (h.Filling || h.Offered) && !isSickVoter:
			w.holdUp.replica = 0
		case isSettled && !w.isMoving():
			if s.node(m.Node).Sick { // It keeps the cluster from converging. One that is sound is only catching up.
				w.holdUp.named = s.waitedFor(w, g, m) >= holdUpMax
				return
			}
		case !v.Health[i].Ready:
			s.waitFor(w, g, m, isSettled)
			return
		}
	}
}

// waitedFor returns how long a group has waited for a member, and has the group looked at again.
func (s *Steward) waitedFor(w *group, g *multiraft.Replica, m member.Member) time.Duration {
	if w.holdUp.replica != m.Replica {
		w.holdUp.replica, w.holdUp.since, w.holdUp.lacked = m.Replica, s.loop.Now(), lackedBy(g, m)
	}
	s.agenda.trouble(w)
	return s.loop.Now() - w.holdUp.since
}

func lackedBy(g *multiraft.Replica, m member.Member) uint64 {
	return g.LastIndex() - g.Health(m.Replica).Match
}

func (s *Steward) waitFor(w *group, g *multiraft.Replica, m member.Member, isSettled bool) {
	up, waited := &w.holdUp, s.waitedFor(w, g, m)
	up.noteApplied(s.loop.Now(), g.Applied())
	if isSettled {
		up.accepted = up.accepted || waited >= holdUpMax || s.node(m.Node).Sick
		return
	}
	patience := holdUpMax
	if isLosingGround := lackedBy(g, m) > up.lacked; !isLosingGround { // One that is will never be ready, whatever it has fetched.
		patience += time.Duration(g.Bytes()/reloadBytesPerSecond) * time.Second
	}
	isSlowest := waited >= patience+slowerFactor*quickestLag(g, m)
	up.named = isSlowest && !s.mesh.Sick(s.mesh.Self()) // From a sick node, every other may seem slow.
	up.accepted = up.accepted || waited >= patience+replanWait
	if up.named {
		w.blamedIn = w.record.Generation
	}
}

// mayBeToBlame reports whether a move goes on after a copy that this node named has been replaced. The slow end of their link may be this one.
func (w *group) mayBeToBlame() bool {
	return w.record.Settled < w.blamedIn && w.blamedIn < w.record.Generation
}

// hasEnded reports whether the metadata may take a group's move for done, given the latest view, in which it is settled.
// A voter that is up and far behind was no less so before the move, so the move ends without it.
func (s *Steward) hasEnded(w *group, v reconcile.View) bool {
	behind := 0
	for i, h := range v.Health {
		switch {
		case !h.Live || !w.isMoving() && !s.viewed.members[i].CaughtUp:
			return false
		case !h.Ready:
			behind++
		}
	}
	return behind == 0 || w.holdUp.accepted && 2*behind < len(v.Health)
}

// isMoving reports whether the metadata waits to hear that the group has settled.
func (w *group) isMoving() bool { return w.record.Settled != w.record.Generation }

// stalledBy returns why a group that this node leads gets nowhere, and on which node. The reason is zero if it does not.
func (w *group) stalledBy(c member.Config) (reconcile.Reason, ident.Node) {
	if p := w.progress; p.stalled != 0 && p.position.version == c.Version {
		return p.stalled, p.stalledNode
	}
	if m, found := c.Find(w.holdUp.replica); found && w.holdUp.named && !w.reason.Blocked() {
		return reconcile.Stalled, m.Node
	}
	return 0, 0
}
