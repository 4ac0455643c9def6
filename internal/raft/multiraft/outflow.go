package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// A snapshot names its parts, and the receiver asks for them (inflow.go). The sender makes each part when it is first
// asked for, and keeps it until the receiver has stored it. So whatever a link loses is asked for again, and nothing else.

// transferPatience is how long either end keeps a transfer that gets no further.
const transferPatience = time.Minute

// transfers has the states that are on their way in parts: for each group, one to each node, and one to this node.
type transfers struct {
	host *Host
	out  map[ident.Group]map[ident.Node]*outflow
	in   map[ident.Group]*inflow
}

// partRequest asks for the parts in [from, to), and says that those below stored are needed no more.
type partRequest struct{ id, stored, from, to uint64 }

// partStatus says what a message of kindPart brings.
type partStatus uint8

const (
	partFollowed partStatus = iota
	partLast
	partGone // the sender has given up the transfer
)

// outflow is the sender's end of a transfer.
type outflow struct {
	transfers *transfers
	to        envelope
	id        uint64
	// produce passes done at least one further part and at most so many, after it has returned. The status is that of the last.
	produce func(most int, done func(parts [][]byte, status partStatus))
	// source is the stored checkpoint that is sent, if it is not an offer.
	source *wal.Parts
	offer  *partedOffer

	// Invariant: stored <= sent, and kept has the parts from stored on that have been made.
	stored, sent, wanted uint64
	kept                 [][]byte
	isMaking, hasLast    bool
	expiry               *loop.Timer
}

// partedOffer is an offer whose parts are being sent.
type partedOffer struct {
	snapshot wal.Snapshot
	lead     *leaderState
	follower *remote
}

func (o *partedOffer) isWanted() bool {
	r, f := o.lead.r, o.follower
	return r.lead == o.lead && r.members.remote(f.Replica) == f && !f.lost && (f.missing || f.match < o.snapshot.Index)
}

// offer makes ready to send the parts of a state to a follower, and returns its snapshot with their name.
func (t *transfers) offer(r *Replica, f *remote, snapshot wal.Snapshot, state *frozen) wal.Snapshot {
	h := t.host
	snapshot.Rest = wal.Rest{ID: h.loop.Rand().Uint64() | 1, Bytes: uint64(state.restBytes)}
	out := &outflow{to: r.out.envelope(kindPart, f.Replica), id: snapshot.Rest.ID, offer: &partedOffer{snapshot, r.lead, f}}
	out.produce = func(most int, done func([][]byte, partStatus)) {
		var parts [][]byte
		var isLast bool
		h.loop.Go(func() {
			for len(parts) < most && !isLast {
				var part []byte
				part, isLast = state.next(state.partBytes)
				parts = append(parts, part)
			}
		}, func() { done(parts, statusOf(isLast)) })
	}
	t.open(out)
	return snapshot
}

// halfSent returns the snapshot of which a follower has stored some parts, if the log still has all that follows it.
func (t *transfers) halfSent(r *Replica, f *remote) (_ wal.Snapshot, found bool) {
	out := t.out[r.id][f.Node]
	if out == nil || out.offer == nil || out.stored == 0 || out.offer.follower != f || !out.offer.isWanted() {
		return wal.Snapshot{}, false
	}
	return out.offer.snapshot, r.stream.FirstIndex() <= out.offer.snapshot.Index+1
}

// openStored begins to send the parts of this node's checkpoint, if they are those that are asked for. Otherwise it returns nil.
func (t *transfers) openStored(e envelope, q partRequest) *outflow {
	r := t.host.groups[e.group]
	if r == nil || r.replica != e.to || r.Config().Removed(e.from) || q.stored > 0 {
		return nil
	}
	parts, number := r.stream.Parts(), 0
	if parts == nil || parts.ID() != q.id {
		return nil
	}
	parts.Hold()
	out := &outflow{to: e.reply(kindPart, e.term), id: q.id, source: parts}
	out.produce = func(_ int, done func([][]byte, partStatus)) {
		parts.Fetch(number, func(part []byte, err error) {
			if number++; err != nil {
				done(nil, partGone)
			} else {
				done([][]byte{part}, statusOf(number == parts.Len()))
			}
		})
	}
	t.open(out)
	return out
}

func statusOf(isLast bool) partStatus {
	if isLast {
		return partLast
	}
	return partFollowed
}

func (t *transfers) open(out *outflow) {
	group, node := out.to.group, out.to.node
	t.out[group][node].close()
	if t.out[group] == nil {
		t.out[group] = map[ident.Node]*outflow{}
	}
	out.transfers, t.out[group][node] = t, out
	out.expiry = t.host.loop.After(transferPatience, out.close)
}

// serve takes a message of kindPartRequest.
func (t *transfers) serve(e envelope, in *wire.Reader) {
	q := partRequest{in.Uint(), in.Uint(), in.Uint(), in.Uint()}
	if in.Err() != nil || q.stored > q.from || q.from > q.to || q.to-q.stored > windowOf(e.group) {
		return
	}
	out := t.out[e.group][e.node]
	if out == nil || out.id != q.id {
		out = t.openStored(e, q)
	}
	switch {
	case out == nil:
		t.sendPart(e.reply(kindPart, e.term), q.id, 0, partGone, nil)
	case q.stored == 0 && out.stored > 0: // The receiver has started over.
		out.giveUp()
	case out.offer != nil && !out.offer.isWanted():
		out.giveUp()
	case out.stored <= q.stored && q.stored <= out.made():
		out.take(q)
	}
}

func (t *transfers) sendPart(e envelope, id, number uint64, status partStatus, part []byte) {
	if h := t.host; !h.evidence.suspends(e.group, e.node) {
		h.mesh.SendBulkWithBody(e.node, peer.Raft, part, wire.Uint(wire.Uint(wire.Uint(h.begin(e), id), number), status))
	}
}

// end drops a group's transfers, whose copy has been erased.
func (t *transfers) end(id ident.Group) {
	for _, node := range slices.Sorted(maps.Keys(t.out[id])) {
		t.out[id][node].close()
	}
	t.in[id].close()
}

func (out *outflow) made() uint64 { return out.stored + uint64(len(out.kept)) }

func (out *outflow) take(q partRequest) {
	if isFirst := out.wanted == 0; isFirst || q.stored > out.stored {
		out.noteProgress()
	}
	out.kept = slices.Delete(out.kept, 0, int(q.stored-out.stored))
	out.stored, out.sent, out.wanted = q.stored, max(q.stored, min(out.sent, q.from)), max(out.wanted, q.to)
	if out.hasLast && len(out.kept) == 0 {
		out.close()
		return
	}
	out.advance()
}

// noteProgress keeps the transfer, and keeps the leader from repeating its offer.
func (out *outflow) noteProgress() {
	h := out.transfers.host
	out.expiry.Stop()
	out.expiry = h.loop.After(transferPatience, out.close)
	if o := out.offer; o != nil && o.follower.offer != nil && o.follower.offer.index == o.snapshot.Index {
		o.follower.offer.sentAt = h.loop.Now() + travelOf(min(int(o.snapshot.Rest.Bytes), int(windowOf(out.to.group))*h.opts.PartBytes))
	}
}

func (out *outflow) advance() {
	for ; out.sent < min(out.wanted, out.made()); out.sent++ {
		isLast := out.hasLast && out.sent+1 == out.made()
		out.transfers.sendPart(out.to, out.id, out.sent, statusOf(isLast), out.kept[out.sent-out.stored])
	}
	if out.isMaking || out.hasLast || out.made() >= out.wanted {
		return
	}
	out.isMaking = true
	out.produce(min(int(out.wanted-out.made()), partsAtOnce(out.to.group, out.made())), func(parts [][]byte, status partStatus) {
		switch out.isMaking = false; {
		case !out.isOpen():
		case status == partGone:
			out.giveUp()
		default:
			out.kept, out.hasLast = append(out.kept, parts...), status == partLast
			out.advance()
		}
	})
}

func (out *outflow) isOpen() bool {
	return out != nil && out.transfers.out[out.to.group][out.to.node] == out
}

// giveUp tells the receiver. If that still needs a snapshot, the leader's next round makes a new one.
func (out *outflow) giveUp() {
	out.transfers.sendPart(out.to, out.id, 0, partGone, nil)
	out.close()
	if o := out.offer; o != nil && o.isWanted() {
		o.follower.offer = nil
		o.lead.wake()
	}
}

// close may be called on nil, and more than once.
func (out *outflow) close() {
	if !out.isOpen() {
		return
	}
	all, group := out.transfers.out, out.to.group
	if delete(all[group], out.to.node); len(all[group]) == 0 {
		delete(all, group)
	}
	out.expiry.Stop()
	if out.source != nil {
		out.source.Release()
	}
}
