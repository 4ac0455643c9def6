package rawnode

import (
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// group is a few Nodes whose writes are instant, and whose messages arrive unless
// one end is cut off.
type group struct {
	*testing.T
	config member.Config
	nodes  map[uint64]*Node
	logs   map[uint64]*raft.MemoryStorage
	stored map[uint64]raftpb.HardState
	cut    map[uint64]bool
	sent   []raftpb.Message
}

// newGroup has voters 1, 2 and 3, and learners 4 and 5.
func newGroup(t *testing.T) *group {
	g := &group{
		T: t, config: member.Initial([]ident.Node{1, 2, 3, 4, 5}), nodes: map[uint64]*Node{},
		logs: map[uint64]*raft.MemoryStorage{}, stored: map[uint64]raftpb.HardState{}, cut: map[uint64]bool{},
	}
	g.config = g.withVoters(1, 2, 3)
	for id := uint64(1); id <= 5; id++ {
		g.logs[id] = raft.NewMemoryStorage()
		g.nodes[id] = New(Config{
			ID: ident.Replica(id), Log: &testLog{MemoryStorage: g.logs[id]}, HardState: raftpb.HardState{Term: 1}, Electorate: g.config, Logger: slog.New(slog.DiscardHandler),
		})
	}
	return g
}

func (g *group) withVoters(voters ...ident.Replica) member.Config {
	c := g.config
	c.Members = slices.Clone(c.Members)
	for i, m := range c.Members {
		c.Members[i].Voter = slices.Contains(voters, m.Replica)
	}
	return c
}

func (g *group) settle() {
	for busy := true; busy; {
		busy = false
		for id := uint64(1); id <= 5; id++ {
			for g.nodes[id].HasReady() {
				busy = true
				g.handle(id, g.nodes[id].Ready())
				if len(g.sent) > 10_000 {
					g.Fatal("the group never settles")
				}
			}
		}
	}
}

func (g *group) handle(id uint64, rd raft.Ready) {
	if !raft.IsEmptyHardState(rd.HardState) {
		g.stored[id] = rd.HardState
	}
	for _, m := range rd.Messages {
		out := []raftpb.Message{m}
		if m.Type == raftpb.MsgStorageAppend {
			_ = g.logs[id].Append(m.Entries)
		}
		if raft.IsLocalMsgTarget(m.To) {
			out = m.Responses
		}
		for _, m := range out {
			if m.To != id && !Spurious(&m) {
				g.sent = append(g.sent, m)
			}
			if m.To == id || !Spurious(&m) && !g.cut[id] && !g.cut[m.To] {
				g.nodes[m.To].Step(m)
			}
		}
	}
}

func (g *group) campaign(id uint64) (won bool) {
	g.nodes[id].Campaign()
	g.settle()
	return g.nodes[id].Status().RaftState == raft.StateLeader
}

// commits proposes an entry, and reports whether it was committed.
func (g *group) commits(leader uint64) bool {
	before := g.nodes[leader].Status().Commit
	_ = g.nodes[leader].Propose([]byte("x"))
	g.settle()
	return g.nodes[leader].Status().Commit > before
}

func (g *group) expect(ok bool, what string) {
	g.Helper()
	if !ok {
		g.Fatal("expected that " + what)
	}
}

func TestRaiseTermIsStoredAndToldToNobody(t *testing.T) {
	g := newGroup(t)
	g.campaign(1)
	g.sent = nil
	for _, id := range []uint64{1, 2, 4} {
		g.nodes[id].RaiseTerm(9)
		g.nodes[id].RaiseTerm(5)
		g.settle()
		status := g.nodes[id].Status()
		g.expect(status.RaftState == raft.StateFollower && status.Lead == raft.None, "it is a leaderless follower")
		g.expect(g.stored[id].Term == 9 && g.stored[id].Vote == raft.None, "it stored the term")
	}
	g.expect(len(g.sent) == 0, "nothing was sent")
}

func TestStepDown(t *testing.T) {
	g := newGroup(t)
	g.campaign(1)
	led := g.stored[1].Term
	g.nodes[1].StepDown()
	g.settle()
	g.expect(g.stored[1].Term == led+1 && g.nodes[1].Propose(nil) != nil, "a leader leaves its term")

	g.cut[1] = true
	g.campaign(1)
	g.nodes[1].StepDown()
	g.expect(g.nodes[1].Status().RaftState == raft.StateFollower && g.nodes[1].Status().Term == led+1, "a candidate stays in its term")
}

func TestAbstainSpendsOneVote(t *testing.T) {
	g := newGroup(t)
	g.nodes[2].Follow(3, 2, 0)
	g.nodes[2].Abstain()
	g.settle()
	g.expect(g.stored[2].Vote == 2 && len(g.sent) == 0, "the vote is stored, and told to nobody")

	g.nodes[2].Step(raftpb.Message{Type: raftpb.MsgVote, From: 1, Term: 2, LogTerm: 2, Index: 9})
	g.settle()
	g.expect(g.sent[0].Reject, "another candidate of that term is refused")
	g.cut[3] = true
	g.expect(g.campaign(1), "it votes in the next term")

	g.nodes[2].Abstain()
	g.settle()
	g.expect(g.stored[2].Vote == 1, "a vote that was cast stays")
}

func TestFollowCommitsWithoutAnAnswer(t *testing.T) {
	g := newGroup(t)
	_ = g.logs[2].Append([]raftpb.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}})
	g.nodes[2] = New(Config{ID: 2, Log: &testLog{MemoryStorage: g.logs[2]}, HardState: raftpb.HardState{Term: 1}, Electorate: g.config})
	g.nodes[2].Follow(3, 1, 2)
	g.settle()
	g.expect(g.stored[2].Commit == 2 && g.nodes[2].Status().Lead == 3 && len(g.sent) == 0, "it follows 3, quietly")
}

func TestCancelTransferTakesProposalsAgain(t *testing.T) {
	g := newGroup(t)
	g.campaign(1)
	g.cut[2] = true
	g.nodes[1].Transfer(2)
	g.expect(!g.commits(1), "a transfer holds proposals")
	g.nodes[1].CancelTransfer()
	g.expect(g.commits(1), "they are taken again")
}

// A leader of {1, 2} gains the voters 3 and 4, of which only 3 has its last entry.
func TestALeaderNeverCommitsUnderHalfOfAChange(t *testing.T) {
	g := newGroup(t)
	g.campaign(1)
	g.nodes[1].SetElectorate(g.withVoters(1, 2))
	g.cut[2], g.cut[4] = true, true
	g.expect(!g.commits(1), "the pair cannot commit")
	before := g.nodes[1].Status().Commit
	g.nodes[1].SetElectorate(g.withVoters(1, 2, 3, 4))
	g.expect(g.nodes[1].Status().Commit == before, "two of four do not commit")
}

func TestACaretakerNeedsAMajorityBesidesItself(t *testing.T) {
	g := newGroup(t)
	g.expect(!g.campaign(4), "a learner cannot stand")
	g.nodes[4].BeginCaretaking()
	g.cut[1], g.cut[2] = true, true
	g.expect(!g.campaign(4), "one voter and a learner do not elect it")
	g.cut[2] = false
	g.expect(g.campaign(4) && g.commits(4), "two voters do")
	g.cut[2] = true
	g.expect(!g.commits(4), "one voter does not commit")

	g.nodes[4].EndCaretaking()
	clear(g.cut)
	g.expect(!g.campaign(4) && g.campaign(3), "it is a learner again")
}

// regroup has every node apply a Regroup, and reports whether that deposed a leader.
func (g *group) regroup(voters ...ident.Replica) (deposed bool) {
	next, err := g.config.Apply(member.Change{
		Op: member.Regroup, Version: g.config.Version, Generation: 1,
		Voters: g.config.Select(func(m member.Member) bool { return slices.Contains(voters, m.Replica) }),
	})
	g.expect(err == nil, "the change is valid")
	g.config = next
	for _, n := range g.nodes {
		deposed = n.SetElectorate(next) || deposed
	}
	return deposed
}

func TestReservesNeedAMajorityOfEachSide(t *testing.T) {
	for down := range 1 << 4 {
		g := newGroup(t)
		g.regroup(1, 4, 5)
		for id := uint64(2); id <= 5; id++ {
			g.cut[id] = down>>(id-2)&1 == 1
		}
		isMajority := g.config.Majority(func(m member.Member) bool { return !g.cut[uint64(m.Replica)] })
		g.expect((g.campaign(1) && g.commits(1)) == isMajority, "the library counts as package member does")
	}
}

func TestALeaderThatGoesBackNeverCommitsByTheSideAfter(t *testing.T) {
	g := newGroup(t)
	g.campaign(1)
	g.expect(!g.regroup(1, 4, 5), "it goes on leading")
	g.cut[2], g.cut[3] = true, true
	g.expect(!g.commits(1), "the side after cannot commit alone")
	before := g.nodes[1].Status().Commit
	g.expect(g.regroup(1, 2, 3) && g.nodes[1].Status().Commit == before, "it steps down, and commits nothing")
	g.cut = map[uint64]bool{3: true, 4: true, 5: true}
	g.expect(g.campaign(1) && g.commits(1), "the side before can elect it")
}

func TestACaretakerAmongReservesNeedsAMajorityOfEachSide(t *testing.T) {
	for down := range 1 << 4 {
		g := newGroup(t)
		g.regroup(1, 2, 4)
		g.nodes[5].BeginCaretaking()
		for id := uint64(1); id <= 4; id++ {
			g.cut[id] = down>>(id-1)&1 == 1
		}
		isMajority := g.config.Majority(func(m member.Member) bool { return !g.cut[uint64(m.Replica)] })
		g.expect((g.campaign(5) && g.commits(5)) == isMajority, "it does not count itself")
		g.nodes[5].EndCaretaking()
		clear(g.cut)
		g.expect(!g.campaign(5), "it is a learner again")
	}
}

func TestAChangeEndsCaretaking(t *testing.T) {
	g := newGroup(t)
	g.nodes[4].BeginCaretaking()
	g.campaign(4)
	g.nodes[4].SetElectorate(g.withVoters(1, 2, 3, 4))
	g.expect(!g.nodes[4].Caretaking() && g.nodes[4].Status().RaftState == raft.StateFollower, "it steps down")
	g.expect(g.campaign(4), "it stands as a voter")
}

// These three are why multiraft holds back or filters messages. If one fails after an
// upgrade, that code may no longer be needed.

func TestTheLibraryAsksForVotesBeforeItsTermIsStored(t *testing.T) {
	g := newGroup(t)
	g.nodes[1].Step(raftpb.Message{Type: raftpb.MsgTimeoutNow, From: 2, Term: 1})
	g.expect(g.nodes[1].Ready().Messages[0].Type == raftpb.MsgVote, "the request does not wait for the write")
}

func TestTheLibraryCountsAPreVoteForAnEarlierTerm(t *testing.T) {
	g := newGroup(t)
	g.cut[1] = true
	g.campaign(1)
	g.nodes[1].Step(raftpb.Message{Type: raftpb.MsgPreVoteResp, From: 2, Term: 1})
	g.expect(g.nodes[1].Status().Term == 2, "it went on to the vote")
}

func TestTheLibraryCommitsWithoutTheLeadersOwnWrite(t *testing.T) {
	g := newGroup(t)
	g.campaign(1)
	leader := g.nodes[1]
	_ = leader.Propose([]byte("x"))
	last := leader.Status().Commit + 1
	for _, from := range []uint64{2, 3} {
		leader.Step(raftpb.Message{Type: raftpb.MsgAppResp, From: from, Term: leader.Status().Term, Index: last})
	}
	g.expect(leader.Status().Commit == last, "two followers are enough")
}
