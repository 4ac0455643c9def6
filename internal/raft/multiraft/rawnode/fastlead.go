package rawnode

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// This file is the leader's part of the fast path.

// peer is what a candidate or a leader knows of a member, which may be itself.
type peer struct {
	id      uint64
	granted bool // its vote or pre-vote
	// It has the log up to match, and was sent all before next, with the commit index told.
	match, next, told uint64
	// While it is probing, the leader sends one append and then pauses until an answer comes.
	probing, paused bool
}

func (p *peer) progress() tracker.Progress {
	progress := tracker.Progress{Match: p.match, Next: p.next, State: tracker.StateReplicate, MsgAppFlowPaused: p.paused}
	if p.probing {
		progress.State = tracker.StateProbe
	}
	return progress
}

func (f *fastPath) peer(id uint64) *peer {
	for i := range f.peers {
		if f.peers[i].id == id {
			return &f.peers[i]
		}
	}
	return nil
}

// takeOffice begins a term that this node has won, with an empty entry.
func (f *fastPath) takeOffice() {
	f.become(raft.StateLeader, f.status.Term)
	f.borrowed = 0 // What a leader sends may be read at any time, so those buffers are left to the collector.
	self := f.peer(f.id)
	f.status.Lead, self.match, self.probing = f.id, f.last(), false
	f.propose(raftpb.Entry{})
}

// maySendAfter reports whether a leader may hand out all entries that an input can make it send.
func (f *fastPath) maySendAfter(m *raftpb.Message) bool {
	return !slices.ContainsFunc(f.peers, func(p peer) bool {
		sent := p.next - 1
		if p.id == m.From && m.Type == raftpb.MsgAppResp && p.probing {
			sent = m.Index
		}
		return p.id != f.id && (!p.paused || p.id == m.From) && !f.mayHandOut(sent, f.last())
	})
}

// lead takes an input that concerns only a leader. from is nil unless a member is named.
func (f *fastPath) lead(m *raftpb.Message, from *peer) {
	switch {
	case m.Type == raftpb.MsgProp:
		f.propose(m.Entries[0])
	case from == nil:
	case m.Type == raftpb.MsgAppResp:
		f.acknowledged(from, m.Index)
	case m.Type == raftpb.MsgHeartbeatResp:
		from.paused = false
		f.sendAppend(from)
	case m.Type == raftpb.MsgTransferLeader:
		f.transfer(from)
	case m.Type == raftpb.MsgUnreachable && !from.probing:
		from.probing, from.next, from.told = true, from.match+1, min(from.told, from.match)
	}
}

func (f *fastPath) propose(e raftpb.Entry) {
	e.Index, e.Term = f.last()+1, f.status.Term
	f.extend([]raftpb.Entry{e})
	f.post(&f.promises, raftpb.MsgAppResp, f.id).Index = e.Index
	f.sendToAll()
}

func (f *fastPath) sendToAll() {
	for i := range f.peers {
		f.sendAppend(&f.peers[i])
	}
}

// sendAppend sends another member the commit index, and the entries that it has not been sent.
func (f *fastPath) sendAppend(p *peer) {
	if p.paused || p.id == f.id {
		return
	}
	m := f.post(&f.outbox, raftpb.MsgApp, p.id)
	m.Index, m.LogTerm, m.Entries, m.Commit = p.next-1, f.term(p.next-1), f.between(p.next-1, f.last()), f.status.Commit
	if p.told = m.Commit; p.probing {
		p.paused = len(m.Entries) > 0
	} else {
		p.next = f.last() + 1
	}
}

func (f *fastPath) sendUnsent(p *peer) {
	if p.next <= f.last() {
		f.sendAppend(p)
	}
}

func (f *fastPath) acknowledged(p *peer, index uint64) {
	if index < p.match || index == p.match && !p.probing {
		return
	}
	if p.probing || p.next <= index {
		p.next = index + 1
	}
	p.match, p.probing, p.paused = index, false, false
	if commit := f.committable(); commit > f.status.Commit {
		f.status.Commit = commit
		f.sendToAll()
	} else if p.told < min(commit, p.next-1) {
		f.sendAppend(p)
	}
	f.sendUnsent(p)
	if p.id == f.status.LeadTransferee && p.match == f.last() {
		f.post(&f.outbox, raftpb.MsgTimeoutNow, p.id)
	}
}

// committable returns the last entry of this term that a majority has, or else the commit index.
func (f *fastPath) committable() uint64 {
	for index := f.last(); index > f.status.Commit && f.term(index) == f.status.Term; index-- {
		if f.electorate.Majority(func(m member.Member) bool { return f.peer(uint64(m.Replica)).match >= index }) {
			return index
		}
	}
	return f.status.Commit
}

// transfer begins a handover. One to the leader itself calls off any other.
func (f *fastPath) transfer(to *peer) {
	switch s := &f.status; {
	case !f.mayVote(to.id) || to.id == s.LeadTransferee:
	case to.id == f.id:
		s.LeadTransferee = raft.None
	case to.match == f.last():
		s.LeadTransferee = to.id
		f.post(&f.outbox, raftpb.MsgTimeoutNow, to.id)
	default:
		s.LeadTransferee = to.id
		f.sendAppend(to)
	}
}

// admitsElectorate reports whether the fast path can take a change of members. For a leader, the
// change must commit nothing, end no handover, and leave it the leader.
func (f *fastPath) admitsElectorate(c member.Config) bool {
	if !f.hasRoom() || !f.leads() {
		return f.hasRoom()
	}
	self, _ := c.Find(ident.Replica(f.id))
	stays := self.VotesOn(member.Before) && (!f.electorate.HasReserves() || slices.EqualFunc(f.electorate.Members, c.Members, endsUpAs))
	if !stays || f.last() == f.base || !f.mayHandOut(f.last()-1, f.last()) || !f.maySendAfter(&raftpb.Message{}) {
		return false
	}
	return f.status.Commit == f.last() && f.status.LeadTransferee == raft.None
}

// endsUpAs reports whether next is what a member becomes when its group leaves for the side after.
func endsUpAs(m, next member.Member) bool {
	m.Voter, m.Reserve, m.Incoming = m.VotesOn(member.After), false, false
	return m == next
}

func (f *fastPath) setElectorate(c member.Config) {
	f.recordElectorate(c)
	same := slices.Equal(f.electorate.Members, c.Members)
	f.electorate = c
	f.peers = slices.DeleteFunc(f.peers, func(p peer) bool { _, stays := c.Find(ident.Replica(p.id)); return !stays })
	for i, m := range c.Members {
		if id := uint64(m.Replica); f.peer(id) == nil {
			f.peers = slices.Insert(f.peers, i, peer{id: id, next: f.last(), probing: true})
		}
		if f.leads() && !same {
			f.sendUnsent(&f.peers[i])
		}
	}
}
