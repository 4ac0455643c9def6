package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Restarted copies hold out for the longest log (standing.go), but its owner may be
// unable to stand: it was just demoted, or has yet to hear that it was promoted.
// So it lends the end of its log to a voter.
//
// A loan only ever lengthens a log. The result is still the start of some leader's
// log, as if one of that leader's messages had come late, and nothing that the voter
// has acknowledged is replaced. Nobody is told, so it counts towards no commit.

const (
	loanBytesMax = 1 << 20
	// borrowAfter failed campaigns, a voter supposes that others are holding out.
	borrowAfter = 3
)

func (g *Replica) borrow() {
	last := g.lastEntry()
	for _, f := range g.remotes {
		if g.present(f) {
			e := g.envelope(kindBorrow, f.Replica)
			g.host.send(e, last.append(g.host.begin(e)), false)
		}
	}
}

// lend needs no clearance, for the reason that tellStanding needs none.
func (g *Replica) lend(e envelope, r *wire.Reader) {
	theirs, last := readEntryID(r), g.stream.LastIndex()
	if r.Err() != nil || g.halted || g.isVoter() || g.config.Removed(e.from) || theirs.index >= last {
		return
	}
	if term, err := g.stream.Term(theirs.index); err != nil || term != theirs.term {
		return
	}
	if entries, err := (storage{g}).Entries(theirs.index+1, last+1, loanBytesMax); err == nil {
		g.transmit(e.reply(kindLoan, g.hard.Term), &raftpb.Message{
			Type: raftpb.MsgApp, Term: g.hard.Term, Index: theirs.index, LogTerm: theirs.term, Entries: entries, Commit: g.hard.Commit,
		})
	}
}

func (g *Replica) takeLoan(e envelope, r *wire.Reader) {
	m, _ := readRaft(e, r)
	if r.Err() != nil || len(m.Entries) == 0 {
		return
	}
	g.process()
	if g.halted || g.isRaftLeader() || g.soft.RaftState == raft.StateCandidate || g.liveLeader() != 0 ||
		g.lastEntry() != (entryID{m.Index, m.LogTerm}) {
		return
	}
	// With the commit index comes the lender's term, as in learnCommit.
	m.From, m.Term = raft.None, max(m.Term, g.hard.Term)
	g.step(m)
	g.failures = 0
	g.campaignIn(0)
}
