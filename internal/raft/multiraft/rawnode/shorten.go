package rawnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// shorten replaces the tape by the shortest that leads to the same state. So a busy group, which is never at rest, stays on the fast path.
func (f *fastPath) shorten() {
	base, ok := f.laterBase()
	if !ok {
		return
	}
	s := &f.status
	f.baseTerm = f.term(base)
	f.drop(int(base - f.base))
	f.base, f.entryBytes, f.inputs, f.stored = base, dataBytes(f.entries), f.inputs[:0], 0
	f.rest, f.probed = *s, f.probed[:0]
	f.rest.Commit, f.rest.Applied = base, base
	if f.leads() {
		f.retellAsLeader()
		return
	}
	f.stored = int(f.stable - base)
	f.retell(input{
		kind: raftpb.MsgApp, from: s.Lead, term: s.Term, index: f.stable, logTerm: f.term(f.stable), commit: s.Commit,
		first: uint8(f.stored), count: uint8(len(f.entries) - f.stored),
	})
}

// laterBase returns the last entry that the tape can do without. It reports false unless the node leads or follows steadily.
func (f *fastPath) laterBase() (base uint64, ok bool) {
	s := &f.status
	isSteady := s.Lead != raft.None && s.LeadTransferee == raft.None && len(f.electorates) == 0 && !f.electorate.HasReserves()
	if base = s.Applied; !isSteady || base != f.applying || f.hasReady() {
		return 0, false
	}
	if !f.leads() {
		return base, base > f.base
	}
	for i := range f.peers {
		p := &f.peers[i]
		if isToldAll := !p.probing && p.next > f.last() && p.told == s.Commit; p.id != f.id && !isToldAll {
			return 0, false
		}
		base = min(base, p.match)
	}
	return base, base > f.base && f.term(base) == s.Term
}

func (f *fastPath) retellAsLeader() {
	s := &f.status
	for i := range f.entries {
		f.retell(input{kind: raftpb.MsgProp, from: f.id, first: uint8(i), count: 1})
	}
	if f.stable > f.base {
		f.retell(input{kind: raftpb.MsgStorageAppendResp, from: raft.LocalAppendThread, term: s.Term, index: f.stable, logTerm: s.Term})
	}
	for i := range f.peers {
		if p := &f.peers[i]; p.match > f.base {
			f.retell(input{kind: raftpb.MsgAppResp, from: p.id, term: s.Term, index: p.match})
		}
	}
	if s.Applied > f.base {
		f.retell(input{kind: raftpb.MsgStorageApplyResp, from: raft.LocalApplyThread, count: uint8(s.Applied - f.base)})
	}
}

// retell adds an input whose output the caller has had already.
func (f *fastPath) retell(in input) {
	in.thenReady = true
	f.inputs = append(f.inputs, in)
}
