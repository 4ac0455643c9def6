package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/multiraft/rawnode"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// kind is the type of a message between replicas.
type kind uint8

const (
	kindRaft   kind = iota + 1
	kindNotice      // a heartbeat that wants no answer
	kindSnapshot

	kindPoke      // "do you lead, and do I lack anything?"
	kindNotLeader // the answer to a poke
	kindStand     // "nobody but you has a log that I may vote for"

	kindMissing  // the addressee has never been on that node
	kindGone     // the addressee has been erased
	kindHalted   // the sender was stopped after a fault
	kindDiverged // the sender was stopped for good
	kindRemoved  // a committed configuration that lacks the addressee

	kindQuestion // from a replica that rejoins
	kindAnswer

	kindNoRoom // the index of an entry that the sender's disk cannot take

	kindTestament // a suspended node, and a rejoin.Testament for it

	kindConvoy // see fifth_convoy.go

	// These need version.Seventh. See outflow.go.
	kindPartRequest
	kindPart
)

// counterMax keeps terms and indexes far from overflow.
const counterMax = 1 << 62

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

// outbox encodes and sends all that a replica says to the other members.
type outbox struct{ r *Replica }

func (ob *outbox) envelope(k kind, to ident.Replica) envelope {
	r := ob.r
	return envelope{k, r.id, r.replica, to, r.hard.Term, r.members.nodeOf(to)}
}

// readEnvelope reverses begin, and reports whether a correct peer could have sent it.
func readEnvelope(in *wire.Reader, from ident.Node) (envelope, bool) {
	e := envelope{kind(in.Byte()), ident.Group(in.Uint()), ident.Replica(in.Uint()), ident.Replica(in.Uint()), in.Uint(), from}
	named := e.group != 0 && e.from != 0 && e.to != 0 && e.from != e.to
	return e, in.Err() == nil && named && max(uint64(e.from), uint64(e.to), e.term) < counterMax
}

// begin starts a message in the host's scratch space. That of a shelf names the seats that it is for.
func (h *Host) begin(e envelope) []byte {
	if e.group.IsShelf() {
		return h.beginFor(e, h.shelves.named(e))
	}
	return h.beginFor(e, seat.Set{})
}

func (h *Host) beginFor(e envelope, seats seat.Set) []byte {
	b := wire.Uint(wire.Uint(h.head[:0], e.kind), e.group)
	b = wire.Uint(wire.Uint(wire.Uint(b, e.from), e.to), e.term)
	if e.group.IsShelf() {
		return seats.Append(b)
	}
	return b
}

// send finishes what begin started, with h.parts after it.
func (h *Host) send(e envelope, head []byte) { h.sendAtEase(e, head, false) }

// sendAtEase lets an unhurried message wait for a frame that is going the same way.
func (h *Host) sendAtEase(e envelope, head []byte, unhurried bool) {
	h.parts = append(h.parts, nil)
	copy(h.parts[1:], h.parts)
	h.parts[0] = head
	switch last := len(h.parts) - 1; {
	case e.node == 0 || h.evidence.suspends(e.group, e.node):
	case unhurried:
		h.mesh.SendSoon(e.node, peer.Raft, h.parts...)
	case last > 0: // An entry's data never changes.
		h.mesh.SendWithBodies(e.node, peer.Raft, head, h.parts[1:])
	default:
		h.mesh.Send(e.node, peer.Raft, head)
	}
	h.stats.Messages++
	clear(h.parts)
	h.parts = h.parts[:0]
	if cap(head) <= 64<<10 {
		h.head = head
	}
}

// attach adds data to the message without copying it first.
func (h *Host) attach(head, data []byte) []byte {
	h.parts = append(h.parts, data)
	return wire.Count(head, len(data))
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

func isFromLeader(t raftpb.MessageType) bool { return t == raftpb.MsgApp || t == raftpb.MsgHeartbeat }

// raftMessage is one of Raft's messages, with what Drover adds to it.
type raftMessage struct {
	raftpb.Message
	// applied is the last entry that the sender of a vote or a pre-vote, or of the
	// answer to one, has applied.
	applied rejoin.EntryID
	// claim comes with an append or a heartbeat.
	claim claim
	// fromCaretaker says that the sender stands or leads as one. See Evidence.admitCaretaker.
	fromCaretaker bool
	// unhurried says that no client waits for an append, so that its sync and its answer may ride on others.
	unhurried bool
	// backlog comes with the answer to an append or a heartbeat. So does isHeldUp: see loader.isHeldUp.
	backlog  Backlog
	isHeldUp bool
}

// The bits of a raftMessage's flags.
const (
	flagReject = 1 << iota
	flagFromCaretaker
	flagFilling
	flagUnhurried
	flagHeldUp // v0.6.0 ignores it
)

// sendRaft sends what Raft has asked to.
func (ob *outbox) sendRaft(m *raftpb.Message) {
	r := ob.r
	if !r.takesPart() || rawnode.Spurious(m) {
		return
	}
	if isFromLeader(m.Type) && (r.lead == nil || m.Term != r.hard.Term || !r.lead.admitAppend(m)) {
		return
	}
	ob.transmit(ob.envelope(kindRaft, ident.Replica(m.To)), m)
}

func (ob *outbox) transmit(e envelope, m *raftpb.Message) {
	r := ob.r
	h := r.host
	var flags byte
	if m.Reject {
		flags |= flagReject
	}
	if r.raft().Caretaking() && (m.Type == raftpb.MsgPreVote || m.Type == raftpb.MsgVote || m.Type == raftpb.MsgApp) {
		flags |= flagFromCaretaker
	}
	backlog := r.fill.backlog()
	if backlog.Filling {
		flags |= flagFilling
	}
	if r.loader.isHeldUp() {
		flags |= flagHeldUp
	}
	if m.Type == raftpb.MsgApp && r.writer.isMove(m.Entries) || m.Type == raftpb.MsgAppResp && r.writer.unhurried {
		flags |= flagUnhurried
	}
	b := wire.Uint(append(h.begin(e), byte(m.Type), flags), m.Term)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, m.Index), m.LogTerm), m.Commit), m.RejectHint)
	switch {
	case isVoting(m.Type):
		b = r.lastApplied().Append(b)
	case isFromLeader(m.Type):
		b = r.history.claim().append(b, m.Term)
	case backlog.Filling:
		b = backlog.append(b)
	}
	b = wire.Count(b, len(m.Entries))
	for i := range m.Entries {
		entry := &m.Entries[i]
		b = append(wire.Uint(b, entry.Term), byte(entry.Type))
		b = h.attach(b, entry.Data)
	}
	h.sendAtEase(e, b, flags&flagUnhurried != 0 || e.kind == kindNotice && r.lead.transferee == 0)
}

// isMove reports whether some entries do nothing but change a queue's members.
func (w *writer) isMove(entries []raftpb.Entry) bool {
	isNormal := func(e raftpb.Entry) bool { return e.Type == raftpb.EntryNormal }
	return len(entries) > 0 && !slices.ContainsFunc(entries, isNormal) && w.r.id != ident.MetaGroup
}

// readRaft reverses transmit, and fails in if no correct peer could have sent the message.
func readRaft(e envelope, in *wire.Reader) (m raftMessage) {
	t, flags := raftpb.MessageType(in.Byte()), in.Byte()
	m.Message = raftpb.Message{
		From: uint64(e.from), To: uint64(e.to), Type: t, Reject: flags&flagReject != 0,
		Term: in.Uint(), Index: in.Uint(), LogTerm: in.Uint(), Commit: in.Uint(), RejectHint: in.Uint(),
	}
	m.fromCaretaker, m.unhurried, m.isHeldUp = flags&flagFromCaretaker != 0, flags&flagUnhurried != 0, flags&flagHeldUp != 0
	switch {
	case isVoting(t):
		m.applied = rejoin.ReadEntryID(in)
	case isFromLeader(t):
		m.claim = readClaim(in, m.Term)
	case flags&flagFilling != 0:
		m.backlog = readBacklog(in)
	}
	n := in.Count()
	fitsKind := allowed(t) && (e.kind == kindRaft || t == raftpb.MsgHeartbeat) && (n == 0 || t == raftpb.MsgApp)
	if !fitsKind || m.Term == 0 || max(m.Term, m.Index) >= counterMax || n > in.Len()/3 {
		in.Fail()
	} else if n > 0 {
		m.Entries = readEntries(in, n, &m.Message)
	}
	return m
}

func readEntries(in *wire.Reader, n int, m *raftpb.Message) []raftpb.Entry {
	entries := make([]raftpb.Entry, n)
	sizes, term := make([]int, 0, 16), m.LogTerm
	for i := range entries {
		entry := &entries[i]
		entry.Index, entry.Term = m.Index+1+uint64(i), in.Uint()
		entry.Type = raftpb.EntryType(in.Byte())
		isKnown := entry.Type == raftpb.EntryNormal || entry.Type == raftpb.EntryConfChange || entry.Type == wal.EntryWithheld
		if !isKnown || entry.Term < term || entry.Term > m.Term {
			in.Fail()
		}
		sizes, term = append(sizes, in.Count()), entry.Term
	}
	for i, size := range sizes {
		entries[i].Data = in.Take(size)
	}
	return entries
}

// disclaim tells a member that this replica does not lead, and what it has applied.
func (ob *outbox) disclaim(e envelope) {
	r := ob.r
	r.host.send(e, r.lastApplied().Append(r.host.begin(e)))
}

func (ob *outbox) disclaimToAll(k kind) {
	for _, f := range ob.r.members.remotes {
		ob.disclaim(ob.envelope(k, f.Replica))
	}
}

func (ob *outbox) tellRemoved(e envelope) {
	r := ob.r
	r.host.sendAtEase(e, r.Config().Append(r.host.begin(e)), true)
}
