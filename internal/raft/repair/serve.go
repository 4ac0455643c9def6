package repair

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// serve answers every request, with nothing if need be, so that the asker can turn to
// another member at once. A replica answers even if it is stopped or in doubt: an old
// disk may lack entries, but those that it has are true.
func (s *Service) serve(to ident.Node, q request) {
	a := answer{header: header{group: q.group, number: q.number}, through: ^uint64(0)}
	r := s.host.Replica(q.group)
	if r == nil || r.Forked() || r.Config().Removed(q.replica) {
		s.mesh.Send(to, peer.Repair, a.encode())
		return
	}
	a.replica, a.appliedTerm = r.ID(), r.AppliedTerm()
	var indexes []uint64
	for _, e := range q.wanted {
		if has(r, e, q) {
			indexes = append(indexes, e.Index)
		}
	}
	a.verdict = judge(r, q.blocking)
	if a.verdict == checkpointed {
		var err error
		a.terms = r.Stream().CheckpointTerms()
		if a.checkpoint, err = r.Stream().LoadCheckpoint(); err != nil {
			a.verdict = noVerdict
		}
	}
	r.Stream().FetchSound(indexes, answerBytesMax, func(entries []raftpb.Entry, tried int) {
		if 0 < tried && tried < len(indexes) {
			a.through = indexes[tried-1]
		}
		a.entries = entries
		s.mesh.SendBulk(to, peer.Repair, a.encode())
	})
}

// has reports whether a replica retains the very entry that is wanted.
func has(r *multiraft.Replica, e rejoin.EntryID, q request) bool {
	if term := r.Stream().KnownTerm(e.Index); term != 0 && e.Term != 0 {
		return term == e.Term && r.Stream().Retains(e.Index)
	}
	committedOnBoth := e.Index <= min(q.applied, committed(r)) && member.Era(q.appliedTerm) == member.Era(r.AppliedTerm())
	return committedOnBoth && r.Stream().Retains(e.Index)
}

// committed is the highest index that a replica knows to be committed, and has in its log.
func committed(r *multiraft.Replica) uint64 { return max(r.Applied(), r.Stream().HardState().Commit) }

func judge(r *multiraft.Replica, e rejoin.EntryID) verdict {
	stream := r.Stream()
	term, err := stream.Term(e.Index)
	commitTerm, _ := stream.Term(committed(r))
	switch {
	case e.Index == 0:
		return noVerdict
	case e.Index < stream.FirstIndex():
		return checkpointed
	case err == nil && term == e.Term:
		return noVerdict
	case e.Index <= committed(r) || commitTerm > e.Term:
		return doomed // Terms never fall along a log.
	}
	return absent
}
