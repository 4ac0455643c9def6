package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A leader is quiesced or awake. Quiesced, it sends only entries, and commit notices
// ride on them. Anything unusual wakes it: it then holds nothing back, and sends
// rounds of heartbeats, which drive Raft's retries, until every live follower
// has answered and caught up.

const (
	roundPeriod    = 100 * time.Millisecond
	roundPeriodMax = time.Second
	// lagMax is how far behind, in time, a caught-up follower may be.
	lagMax = time.Second
	// freshMax is the age at which an acknowledgement no longer counts.
	freshMax = 1500 * time.Millisecond
	// noticeDelay is how long a commit notice waits for an entry to ride on.
	noticeDelay = 500 * time.Millisecond
	// handoverLimit is how long a leader stays idle for its transferee.
	handoverLimit = 400 * time.Millisecond
)

type leadership struct {
	wokeAt     time.Duration // zero while quiesced
	lastRound  time.Duration
	lastAppend time.Duration
	owes       bool // it is in Host.owing

	transferee ident.Replica
	handoverAt time.Duration

	changing    bool   // a membership change is proposed
	changeIndex uint64 // and is at or below this

	sampledAt    time.Duration
	sampledIndex uint64
}

// remote is another member. All but Member and halted is kept only by a leader.
type remote struct {
	member.Member
	progress
}

type progress struct {
	match    uint64
	told     uint64 // the commit index that it was sent
	answered time.Duration
	// It is caught up if it reaches target, the end of our log at targetSet,
	// within lagMax.
	target    uint64
	targetSet time.Duration
	caughtUp  bool
	missing   bool // it has yet to be created
	lost      bool
	halted    bool // by its own word, and until it answers again
	offer     *offer
}

func (g *Replica) remote(r ident.Replica) *remote {
	for _, f := range g.remotes {
		if f.Replica == r {
			return f
		}
	}
	return nil
}

func (g *Replica) reachable(f *remote) bool { return !f.lost && g.host.mesh.Alive(f.Node) }

func (g *Replica) startLeading() {
	g.failures = 0
	// Raft is about to probe everybody, which serves as the first round.
	g.lastRound = g.host.loop.Now()
	g.wake()
}

func (g *Replica) stopLeading() {
	for _, f := range g.remotes {
		f.withdraw()
		f.progress = progress{}
	}
	g.leadership = leadership{owes: g.owes}
}

func (g *Replica) wake() {
	now := g.host.loop.Now()
	g.wokeAt = now
	for _, f := range g.remotes {
		if f.match >= f.target {
			g.setTarget(f)
		}
	}
	if now-g.lastRound >= roundPeriod {
		g.timer.Stop()
		g.timer = g.host.loop.After(0, g.round)
	} else if !g.timer.Pending() {
		g.timer = g.host.loop.After(roundPeriod, g.round)
	}
}

func (g *Replica) setTarget(f *remote) {
	f.target, f.targetSet = g.stream.LastIndex(), g.host.loop.Now()
}

func (g *Replica) round() {
	if g.process(); g.halted || !g.isRaftLeader() {
		return
	}
	now := g.host.loop.Now()
	if g.transferee != 0 && now-g.handoverAt > handoverLimit {
		g.cancelHandover()
	}
	quiesced := g.transferee == 0 && !g.changing
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		f := g.remote(ident.Replica(id))
		if f == nil || !g.reachable(f) {
			return
		}
		if f.match < f.target && now-f.targetSet > lagMax {
			g.setCaughtUp(f, false)
		}
		if f.missing || p.Next < g.stream.FirstIndex() && f.answered != 0 {
			g.makeOffer(f)
		}
		if !f.caughtUp || f.match < f.target || f.answered < g.wokeAt || p.State != tracker.StateReplicate {
			quiesced = false
			g.heartbeat(f)
		}
	})
	if quiesced {
		g.wokeAt = 0
		return
	}
	g.lastRound = now
	g.timer.Stop()
	g.timer = g.host.loop.After(min(roundPeriod+(now-g.wokeAt)/8, roundPeriodMax), g.round)
}

func (g *Replica) heartbeat(f *remote) {
	commit := min(f.match, g.hard.Commit)
	f.told = max(f.told, commit)
	g.sendRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat, To: uint64(f.Replica), Term: g.hard.Term, Commit: commit})
}

// acknowledged notes a follower's answer, and says whether Raft should see it.
func (g *Replica) acknowledged(f *remote, m *raftpb.Message) bool {
	if m.Index > g.stream.LastIndex() {
		return false
	}
	now := g.host.loop.Now()
	if g.wokeAt != 0 && (f.answered <= g.wokeAt || now-f.answered > freshMax) {
		g.changed()
	}
	f.answered, f.missing = now, false
	g.setHalted(f, false)
	if m.Reject {
		g.wake()
		return true
	}
	f.match = max(f.match, m.Index)
	if f.offer != nil && f.match >= f.offer.Index {
		f.withdraw()
	}
	if !f.caughtUp && f.match > 0 && f.match >= f.target {
		if f.match >= g.hard.Commit || now-f.targetSet <= lagMax {
			g.setCaughtUp(f, true)
		} else {
			g.setTarget(f)
		}
	}
	return true
}

func (g *Replica) setCaughtUp(f *remote, caughtUp bool) {
	if f.caughtUp != caughtUp {
		f.caughtUp = caughtUp
		g.changed()
	}
}

// setHalted counts a quarantined copy as down. It is not lost: its data is
// sound, and a restart of its node may bring it back when the group needs it.
func (g *Replica) setHalted(f *remote, halted bool) {
	if f.halted != halted {
		f.halted, f.caughtUp = halted, false
		g.changed()
		g.touch()
	}
}

func (g *Replica) followerChanged(f *remote, e peer.Event) {
	if e != peer.Reset {
		g.setCaughtUp(f, false)
		g.raft.ReportUnreachable(uint64(f.Replica))
		g.changed()
	}
	f.withdraw()
	if e != peer.Down {
		g.setTarget(f)
		g.wake()
	} else if g.transferee == f.Replica {
		g.cancelHandover()
	}
}

// remoteAbsent takes a node's word that it does not hold a member.
func (g *Replica) remoteAbsent(f *remote, gone bool) {
	if gone || f.match > 0 {
		f.lost, f.caughtUp = true, false
		f.withdraw()
		g.changed()
		g.touch()
	} else if !f.missing {
		f.missing = true
		g.makeOffer(f)
		g.wake()
	} else if f.offer != nil && g.host.loop.Now() > f.offer.arrivesBy {
		// A node that has only just joined drops what comes before its welcome.
		f.withdraw()
		g.makeOffer(f)
	}
}

// followerSilent reports whether a live follower is behind and has gone quiet.
func (g *Replica) followerSilent() bool {
	for _, f := range g.remotes {
		if g.reachable(f) && f.match < g.stream.LastIndex() && g.host.loop.Now()-f.answered > freshMax {
			return true
		}
	}
	return false
}

// worthSending says whether an append should leave now.
func (g *Replica) worthSending(m *raftpb.Message) bool {
	f := g.remote(ident.Replica(m.To))
	switch {
	case f == nil || f.missing || !g.reachable(f):
		return false
	case len(m.Entries) == 0 && g.wokeAt == 0 && f.caughtUp:
		return false
	}
	f.told = max(f.told, min(m.Commit, m.Index+uint64(len(m.Entries))))
	return true
}

// appended follows a write to the log.
func (g *Replica) appended() {
	if !g.isRaftLeader() {
		return
	}
	g.lastAppend = g.host.loop.Now()
	if g.sampledAt != 0 && g.sampledIndex == 0 {
		g.sampledIndex = g.stream.LastIndex()
	}
	if g.changing && g.changeIndex == 0 {
		g.changeIndex = g.stream.LastIndex()
	}
}

// committed follows the application of entries.
func (g *Replica) committed() {
	if !g.isRaftLeader() {
		return
	}
	g.sampleCommit(g.lastApplied)
	if g.changeIndex != 0 && g.applied >= g.changeIndex {
		g.changing, g.changeIndex = false, 0
		g.changed()
	}
	if h := g.host; !g.owes {
		g.owes = true
		if h.owing = append(h.owing, g); len(h.owing) == 1 {
			h.loop.After(noticeDelay, h.sendNotices)
		}
	}
}

// sendNotices tells the followers of groups that have gone quiet what is committed.
func (h *Host) sendNotices() {
	still := h.owing[:0]
	for _, g := range h.owing {
		if g.owes = g.isRaftLeader() && !g.halted && h.loop.Now()-g.lastAppend < noticeDelay; g.owes {
			still = append(still, g)
		} else if g.isRaftLeader() && !g.halted {
			g.sendNotices()
		}
	}
	clear(h.owing[len(still):])
	if h.owing = still; len(still) > 0 {
		h.loop.After(noticeDelay, h.sendNotices)
	}
}

func (g *Replica) sendNotices() {
	for _, f := range g.remotes {
		if commit := min(f.match, g.hard.Commit); commit > f.told && g.reachable(f) {
			e := g.envelope(kindNotice, f.Replica)
			g.host.send(e, wire.Uint(g.host.begin(e), commit), false)
			f.told = commit
		}
	}
}

// neededFrom is the first applied entry that a follower may still ask for.
func (g *Replica) neededFrom() uint64 {
	last := g.applied
	for _, f := range g.remotes {
		if f.offer != nil {
			last = min(last, f.offer.Index)
		} else if f.match > 0 && g.reachable(f) {
			last = min(last, f.match)
		}
	}
	return last + 1
}

// HandOver passes leadership to another voter. Proposals stop until that has
// happened, or has been given up.
func (g *Replica) HandOver(to ident.Replica) {
	defer g.surviveCorruption()
	f := g.remote(to)
	if !g.leading || f == nil || !f.Voter {
		return
	}
	g.transferee, g.handoverAt = to, g.host.loop.Now()
	g.sendNotices()
	g.raft.TransferLeader(uint64(to))
	g.wake()
	g.process()
}

func (g *Replica) cancelHandover() {
	g.transferee = 0
	g.raft.TransferLeader(uint64(g.replica))
	g.touch()
}
