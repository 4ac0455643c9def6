package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
)

// kind is the type of a message between copies.
type kind uint8

const (
	kindRaft      kind = iota + 1
	kindNotice         // the commit index, which needs no answer
	kindPoke           // "do you lead, and do I lack anything?"
	kindNotLeader      // the answer to a poke
	kindMissing        // the addressee has never been on that node
	kindGone           // the addressee has been erased
	kindRemoved        // a committed configuration that lacks the addressee
	kindOffer          // a snapshot, with its bodies if they are few
	kindPull           // a request for more bodies
	kindAsk            // "where does your log end?"
	kindStanding       // the answer
	kindHalted         // the sender was stopped after a fault
	kindBodies
	kindBorrow // "what follows the end of my log?"
	kindLoan   // the answer
)

// envelope opens every message.
type envelope struct {
	kind     kind
	group    ident.Group
	from, to ident.Replica
	term     uint64 // the sender's present one
	node     ident.Node
}

// reply is the envelope of an answer to e.
func (e envelope) reply(k kind, term uint64) envelope {
	return envelope{k, e.group, e.to, e.from, term, e.node}
}

func (g *Replica) envelope(k kind, to ident.Replica) envelope {
	return envelope{k, g.id, g.replica, to, g.hard.Term, g.nodeOf(to)}
}

// begin starts a message in the host's scratch space.
func (h *Host) begin(e envelope) []byte {
	b := wire.Uint(wire.Uint(h.head[:0], e.kind), e.group)
	return wire.Uint(wire.Uint(wire.Uint(b, e.from), e.to), e.term)
}

// send finishes what begin started, with h.parts after it.
func (h *Host) send(e envelope, head []byte, bulk bool) {
	h.parts = append(h.parts, nil)
	copy(h.parts[1:], h.parts)
	h.parts[0] = head
	switch {
	case e.node == 0:
	case bulk:
		h.mesh.SendBulk(e.node, peer.Raft, h.parts...)
	default:
		h.mesh.Send(e.node, peer.Raft, h.parts...)
	}
	h.stats.Messages++
	clear(h.parts)
	if h.parts = h.parts[:0]; cap(head) <= 64<<10 {
		h.head = head
	}
}

// attach adds data to the message without copying it first.
func (h *Host) attach(head, data []byte) []byte {
	h.parts = append(h.parts, data)
	return wire.Count(head, len(data))
}

// readAttached reads n lengths, then the data that attach put after them.
func readAttached(r *wire.Reader, n int) [][]byte {
	sizes, data := make([]int, n), make([][]byte, n)
	for i := range sizes {
		sizes[i] = r.Count()
	}
	for i, size := range sizes {
		data[i] = r.Take(size)
	}
	return data
}

// allowed lists the Raft messages that may cross the network.
func allowed(t raftpb.MessageType) bool {
	switch t {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow:
		return true
	}
	return isVoting(t)
}

func isVoting(t raftpb.MessageType) bool {
	return t == raftpb.MsgPreVote || t == raftpb.MsgPreVoteResp || t == raftpb.MsgVote || t == raftpb.MsgVoteResp
}

func (g *Replica) sendRaft(m *raftpb.Message) {
	if !g.cleared || m.Type == raftpb.MsgApp && !g.worthSending(m) || m.Type == raftpb.MsgHeartbeatResp && g.muted {
		return
	}
	g.transmit(g.envelope(kindRaft, ident.Replica(m.To)), m)
}

func (g *Replica) transmit(e envelope, m *raftpb.Message) {
	h := g.host
	b := wire.Uint(wire.Uint(h.begin(e), uint8(m.Type)), m.Term)
	b = wire.Uint(wire.Uint(wire.Uint(b, m.Index), m.LogTerm), m.Commit)
	b = wire.Uint(wire.Bool(b, m.Reject), m.RejectHint)
	if isVoting(m.Type) {
		b = g.appendCommitted(b)
	}
	b = wire.Count(b, len(m.Entries))
	for i := range m.Entries {
		entry := &m.Entries[i]
		b = wire.Bool(wire.Uint(b, entry.Term), entry.Type != raftpb.EntryNormal)
		b = h.attach(b, entry.Data)
	}
	h.send(e, b, false)
}

// readRaft decodes a message, and fails r if no correct peer could have sent it.
func readRaft(e envelope, r *wire.Reader) (m raftpb.Message, known entryID) {
	m = raftpb.Message{
		From: uint64(e.from), To: uint64(e.to), Type: raftpb.MessageType(r.Byte()), Term: r.Uint(),
		Index: r.Uint(), LogTerm: r.Uint(), Commit: r.Uint(), Reject: r.Bool(), RejectHint: r.Uint(),
	}
	if isVoting(m.Type) {
		known = readEntryID(r)
	}
	n := r.Count()
	if !allowed(m.Type) || m.Term == 0 || max(m.Term, m.Index) >= counterMax || n > r.Len()/3 || n > 0 && m.Type != raftpb.MsgApp {
		r.Fail()
		return m, known
	}
	if n == 0 {
		return m, known
	}
	m.Entries = make([]raftpb.Entry, n)
	sizes, term := make([]int, 0, 16), m.LogTerm
	for i := range m.Entries {
		entry := &m.Entries[i]
		entry.Index, entry.Term = m.Index+1+uint64(i), r.Uint()
		if r.Bool() {
			entry.Type = raftpb.EntryConfChange
		}
		if entry.Term < term || entry.Term > m.Term {
			r.Fail()
		}
		sizes, term = append(sizes, r.Count()), entry.Term
	}
	for i, size := range sizes {
		m.Entries[i].Data = r.Take(size)
	}
	return m, known
}

// counterMax keeps terms and indexes far from overflow.
const counterMax = 1 << 62

func (h *Host) receive(from ident.Node, msg []byte) {
	r := wire.NewReader(msg)
	e := envelope{kind(r.Byte()), ident.Group(r.Uint()), ident.Replica(r.Uint()), ident.Replica(r.Uint()), r.Uint(), from}
	if r.Err() != nil || e.group == 0 || e.from == 0 || e.to == 0 || e.from == e.to || max(uint64(e.from), uint64(e.to), e.term) >= counterMax {
		return
	}
	g := h.groups[e.group]
	switch {
	case e.kind == kindOffer:
		h.receiveOffer(e, r)
	case e.kind == kindBodies:
		h.receiveBodies(e, r)
	case e.kind == kindRemoved:
		if c := member.ReadConfig(r); r.Err() == nil {
			h.EraseIfRemoved(e.group, c)
		}
	case g == nil || g.replica != e.to:
		if e.kind == kindRaft || e.kind == kindPoke || e.kind == kindAsk {
			h.answerAbsent(e)
		}
	case e.kind == kindAsk:
		g.tellStanding(e)
	case e.kind == kindBorrow:
		g.lend(e, r)
	case !g.cleared && !g.halted:
		g.hearWitness(e, r)
	case !g.halted:
		g.receive(e, r)
	case e.kind == kindPoke:
		g.disclaim(e.reply(kindNotLeader, e.term))
	case e.kind == kindRaft:
		g.disclaim(e.reply(kindHalted, e.term))
	}
}

// answerAbsent tells a sender that its addressee is not here.
func (h *Host) answerAbsent(e envelope) {
	if !h.trusted {
		return
	}
	if a := h.arrival(e.group); a != nil && e.kind != kindAsk && a.from.from == e.from && a.from.to == e.to && a.from.term == e.term {
		return // It would take the answer to mean that its offer was lost.
	}
	answer := e.reply(kindMissing, e.term)
	if h.isGone(e.group, e.to) {
		answer.kind = kindGone
	}
	h.send(answer, h.begin(answer), false)
}

// isGone reports whether a replica can never exist on this node.
func (h *Host) isGone(id ident.Group, r ident.Replica) bool {
	g := h.groups[id]
	return r <= h.log.Erased(id) || g != nil && r < g.replica
}

func (g *Replica) receive(e envelope, r *wire.Reader) {
	if g.config.Removed(e.from) {
		if e.kind == kindRaft || e.kind == kindPoke {
			g.tellRemoved(e.reply(kindRemoved, g.hard.Term))
		}
		return
	}
	f := g.remote(e.from)
	if f == nil {
		g.setGuest(member.Member{Replica: e.from, Node: e.node})
	} else if f.Node != e.node {
		return
	}
	switch e.kind {
	case kindRaft:
		if m, known := readRaft(e, r); r.Err() == nil {
			g.receiveRaft(e, f, m, known)
		}
	case kindNotice:
		if commit := r.Uint(); r.Err() == nil && e.term == g.hard.Term && g.soft.Lead == uint64(e.from) {
			g.noticeCommit(e, commit)
		}
	case kindPoke:
		g.receivePoke(e, f, r)
	case kindNotLeader:
		g.notLeader(e, readEntryID(r))
	case kindHalted:
		if g.notLeader(e, readEntryID(r)); f != nil {
			g.setHalted(f, true)
		}
	case kindMissing, kindGone:
		g.notLeader(e, entryID{})
		if f != nil && g.isRaftLeader() {
			g.remoteAbsent(f, e.kind == kindGone)
		}
	case kindLoan:
		g.takeLoan(e, r)
	case kindPull:
		if f != nil {
			g.receivePull(f, r)
		}
	}
}

func (g *Replica) receiveRaft(e envelope, f *remote, m raftpb.Message, known entryID) {
	if f != nil && !g.isRaftLeader() {
		g.setHalted(f, false) // A leader waits for an answer to itself.
	}
	switch m.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// Otherwise a leader that cannot hear us, or cannot sync, would keep us
		// from replacing it.
		if !g.host.mesh.Alive(e.node) || m.Type == raftpb.MsgHeartbeat && !g.holdsCommit(e, m.Term, m.Commit) {
			return
		}
		g.heardLeader = true
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if f != nil && g.isRaftLeader() && m.Term == g.hard.Term && !g.acknowledged(f, &m) {
			return
		}
	case raftpb.MsgTimeoutNow:
		// Raft will not campaign before it has applied its own promotion.
		g.process()
	default:
		g.learnCommit(e.term, known)
		if !g.halted && !g.admitVoting(e, &m) {
			return
		}
	}
	if !g.halted {
		g.step(m)
	}
}

// holdsCommit checks a commit index that the leader says we have acknowledged.
// If we lack it, the disk has lost synced writes.
func (g *Replica) holdsCommit(e envelope, term, commit uint64) bool {
	if term < g.raft.BasicStatus().Term || commit <= g.stream.LastIndex() {
		return true
	}
	g.host.mesh.Disown(e.node)
	return false
}

func (g *Replica) noticeCommit(e envelope, commit uint64) {
	if g.holdsCommit(e, e.term, commit) {
		g.heardLeader = true
		g.stepQuietly(raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(e.from), Term: e.term, Commit: commit})
	}
}

// stepQuietly steps a heartbeat whose answer nobody wants.
func (g *Replica) stepQuietly(m raftpb.Message) {
	if g.process(); g.halted {
		return
	}
	g.muted = true
	g.step(m)
	g.process()
	g.muted = false
}

func (g *Replica) tellRemoved(e envelope) { g.host.send(e, g.config.Append(g.host.begin(e)), false) }
