package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
)

// A follower trusts its leader for as long as the leader's node is alive, and
// meanwhile ignores pre-votes. It stops when the node fails or restarts, or when
// the leader itself shows that it no longer leads.

const (
	// campaignGap separates the first campaigns of a group's followers.
	campaignGap     = 100 * time.Millisecond
	campaignWaitMax = 2 * time.Second
	// campaignBurst campaigns may start every campaignPace.
	campaignBurst = 64
	campaignPace  = 10 * time.Millisecond
	// busyWindow is how lately a group must have applied an entry to go first.
	busyWindow = 5 * time.Second

	// The audit visits each group about twice a minute, if it can do so
	// without checking more than auditGroupsMax at a time.
	auditPeriod    = 2 * time.Second
	auditRounds    = 15
	auditGroupsMax = 200
)

type candidacy struct {
	failures    int // campaigns since there was a leader
	queued      bool
	courted     time.Duration // when we last ignored a pre-vote
	lastApplied time.Duration
	lastPoke    time.Duration
	heardLeader bool // since the last audit
	muted       bool // see stepQuietly
}

// elections paces the campaigns of a host.
type elections struct {
	busy, idle  []*Replica
	started     int // in this burst
	pacer       *loop.Timer
	audited     int
	auditCredit int // in groups per auditRounds
}

// entryID names an entry; two logs that share one agree up to it.
type entryID struct{ index, term uint64 }

func (e entryID) append(b []byte) []byte { return wire.Uint(wire.Uint(b, e.index), e.term) }

func readEntryID(r *wire.Reader) entryID { return entryID{r.Uint(), r.Uint()} }

func (g *Replica) appendCommitted(b []byte) []byte {
	return entryID{g.applied, g.appliedTerm}.append(b)
}

// learnCommit lets leaderless copies tell each other what is committed.
// Without it, the copy with the longest log might never learn that it has been
// promoted: it would refuse every candidate, and never stand itself.
func (g *Replica) learnCommit(senderTerm uint64, known entryID) {
	if known.index <= g.hard.Commit {
		return
	}
	// Raft learns it only as a follower, which would throw a candidate's votes away.
	if g.process(); g.soft.RaftState == raft.StateCandidate {
		return
	}
	if term, err := g.stream.Term(known.index); g.halted || g.isRaftLeader() || g.liveLeader() != 0 || err != nil || term != known.term {
		return
	}
	// Take the sender's term too. A leader from before the commit must be told
	// that it is stale, not that we have all that it sent.
	g.stepQuietly(raftpb.Message{Type: raftpb.MsgHeartbeat, From: raft.None, Term: max(g.hard.Term, senderTerm), Commit: known.index})
}

func (g *Replica) liveLeader() ident.Node {
	if n := g.nodeOf(ident.Replica(g.soft.Lead)); n != 0 && g.host.mesh.Alive(n) {
		return n
	}
	return 0
}

func (g *Replica) isVoter() bool {
	m, _ := g.config.Find(g.replica)
	return m.Voter || g.calledUp
}

func (g *Replica) present(f *remote) bool { return g.reachable(f) && !f.halted }

func (g *Replica) majorityAlive() bool {
	alive := 1
	for _, f := range g.remotes {
		if (f.Voter || f.Reserve && g.calledUp) && g.present(f) {
			alive++
		}
	}
	return alive > g.electorate().Voters()/2
}

func (g *Replica) reviewCandidacy(hasLeader bool) {
	switch {
	case hasLeader:
		g.failures = 0
		g.timer.Stop()
	case !g.timer.Pending() && !g.queued:
		g.campaignIn(g.campaignDelay())
	}
}

// campaignDelay lets one voter stand at once, and the others in turn.
func (g *Replica) campaignDelay() time.Duration {
	l := g.host.loop
	if g.failures > 0 {
		wait := min(campaignGap<<min(g.failures-1, 8), campaignWaitMax)
		return wait + time.Duration(l.Rand().Int64N(int64(wait)))
	}
	if g.soft.Lead == raft.None {
		return campaignGap + time.Duration(g.rank())*campaignGap // An election may be under way.
	}
	if g.courted != 0 && l.Now()-g.courted < campaignWaitMax {
		return 0 // Another saw the failure first, and only waits for us.
	}
	return time.Duration(g.rank()) * campaignGap
}

// rank is this copy's turn among the live voters. It differs between groups,
// so that a dead node's leaders are shared out.
func (g *Replica) rank() int {
	before, voters := 0, 1
	for _, f := range g.remotes {
		if f.Voter && g.host.mesh.Alive(f.Node) {
			if voters++; f.Replica < g.replica {
				before++
			}
		}
	}
	if g.hard.Term == 1 {
		return before // The first founder is the one meant to lead.
	}
	return (before + int(g.id)) % voters
}

func (g *Replica) campaignIn(d time.Duration) {
	g.timer.Stop()
	g.timer = g.host.loop.After(d, func() {
		h := g.host
		if g.queued {
			return
		}
		if g.queued = true; g.lastApplied != 0 && h.loop.Now()-g.lastApplied < busyWindow || g.id == ident.MetaGroup {
			h.busy = append(h.busy, g)
		} else {
			h.idle = append(h.idle, g)
		}
		h.runCampaigns()
	})
}

func (h *Host) runCampaigns() {
	for _, list := range []*[]*Replica{&h.busy, &h.idle} {
		for ; len(*list) > 0 && h.started < campaignBurst; h.started++ {
			g := (*list)[0]
			*list = (*list)[1:]
			g.campaign()
		}
	}
	if h.started > 0 && !h.pacer.Pending() {
		h.pacer = h.loop.After(campaignPace, func() {
			h.started = 0
			h.runCampaigns()
		})
	}
}

func (g *Replica) campaign() {
	defer g.surviveCorruption()
	g.process()
	g.queued = false
	if g.halted || !g.cleared || g.isRaftLeader() || g.liveLeader() != 0 {
		return
	}
	g.failures++
	g.touch()
	outranked := !g.maySupport(g.lastEntry())
	if g.isVoter() && (outranked || g.failures > borrowAfter) {
		g.borrow()
	}
	if !g.isVoter() || outranked {
		g.pokeAll()
		return
	}
	g.host.stats.Campaigns++
	_ = g.raft.Campaign()
}

// admitVoting says whether Raft should see a vote, a pre-vote or their answer.
func (g *Replica) admitVoting(e envelope, m *raftpb.Message) bool {
	theirs := entryID{m.Index, m.LogTerm}
	if m.Type != raftpb.MsgPreVote {
		return m.Type != raftpb.MsgVote || g.maySupport(theirs) && !g.mayHaveVoted(m.Term)
	}
	g.notLeader(e, entryID{})
	g.process()
	switch {
	case g.halted || !g.host.mesh.Alive(e.node):
		return false
	case g.isRaftLeader():
		g.wake()
		return !g.majorityAlive()
	case g.liveLeader() != 0:
		g.courted = g.host.loop.Now()
		g.Poke()
		return false
	}
	ours := g.lastEntry()
	if theirs.behind(ours) {
		if g.soft.RaftState != raft.StateCandidate {
			g.campaignIn(0) // We must refuse, so it falls to us.
		}
		return true
	}
	if !g.maySupport(theirs) {
		return false
	}
	// Two that stand at once would each grant the other's pre-vote, and then
	// split the vote. The lower ID goes first.
	if ours == theirs && g.soft.RaftState == raft.StatePreCandidate && g.replica < e.from && m.Term == g.hard.Term+1 && g.failures < 4 {
		g.campaignIn(0)
		return false
	}
	g.campaignIn(2*campaignGap + g.campaignDelay())
	return true
}

// notLeader takes word that a member does not lead.
func (g *Replica) notLeader(e envelope, known entryID) {
	if g.soft.Lead == uint64(e.from) && e.term >= g.hard.Term {
		g.forgetLeader()
	}
	g.learnCommit(e.term, known)
}

func (g *Replica) forgetLeader() {
	_ = g.raft.ForgetLeader()
	g.touch()
}

// Poke checks on the leader, because somebody doubts that it is there.
func (g *Replica) Poke() {
	now := g.host.loop.Now()
	if g.halted || !g.cleared || g.lastPoke != 0 && now-g.lastPoke < roundPeriod {
		return
	}
	g.lastPoke = now
	if g.isRaftLeader() {
		g.wake()
	} else if g.liveLeader() != 0 {
		g.poke(ident.Replica(g.soft.Lead))
	}
}

func (g *Replica) pokeAll() {
	for _, f := range g.remotes {
		g.poke(f.Replica)
	}
}

func (g *Replica) poke(to ident.Replica) {
	e := g.envelope(kindPoke, to)
	g.host.send(e, wire.Bool(g.appendCommitted(g.host.begin(e)), g.leader != 0), false)
}

func (g *Replica) receivePoke(e envelope, f *remote, r *wire.Reader) {
	known, follows := readEntryID(r), r.Bool()
	if !g.isRaftLeader() {
		g.notLeader(e, known)
		g.disclaim(e.reply(kindNotLeader, g.hard.Term))
		return
	}
	last := g.stream.LastIndex()
	if f != nil && (!follows || e.term != g.hard.Term || known.index != last || f.match != last || !f.caughtUp) {
		g.wake()
	}
}

// disclaim tells a member that this copy does not lead.
func (g *Replica) disclaim(e envelope) { g.host.send(e, g.appendCommitted(g.host.begin(e)), false) }

func (g *Replica) remoteChanged(f *remote, e peer.Event) {
	g.touch()
	switch {
	case e == peer.Vouched:
		g.askAfresh(f.Node)
	case !g.cleared:
	case g.isRaftLeader():
		g.followerChanged(f, e)
	case e == peer.Down:
		g.changed()
	case e == peer.Rebooted && g.soft.Lead == uint64(f.Replica):
		g.forgetLeader()
	case g.soft.Lead == uint64(f.Replica):
		g.poke(f.Replica)
	case g.leader == 0 && e == peer.Up:
		g.failures = 0
		g.timer.Stop()
		g.poke(f.Replica)
	}
}

// audit catches whatever a lost message has left stuck.
func (h *Host) audit() {
	h.auditCredit += min(len(h.sorted), auditGroupsMax*auditRounds)
	for ; h.auditCredit >= auditRounds && len(h.sorted) > 0; h.auditCredit -= auditRounds {
		h.audited = (h.audited + 1) % len(h.sorted)
		g := h.sorted[h.audited]
		if g.isRaftLeader() && g.followerSilent() || !g.isRaftLeader() && !g.heardLeader {
			g.Poke()
		}
		g.heardLeader = false
	}
	h.ExpireArrivals(resumeWindow)
}
