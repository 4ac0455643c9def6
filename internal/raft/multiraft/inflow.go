package multiraft

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// Parts that arrive are written to the log and decoded, and change nothing else. Only after the last is the snapshot
// considered, just as if it had been one message that took so long to come. So no rule of Raft depends on them.

// partPatience grows with each repeat of a transfer, so that a slow link is not filled with repeats.
var partPatience = backoff.Policy{First: time.Second, Most: 16 * time.Second}

// inflow is the receiver's end of a transfer.
type inflow struct {
	transfers *transfers
	to        envelope // of its requests
	id        uint64
	isWanted  func() bool
	// done follows the last part. The inflow stays for as long as it isWanted after that.
	done func()

	parts   *wal.Parts
	decoder Decoder
	arrived map[uint64][]byte // the parts from taken on
	// Invariant: decoded and synced <= taken <= asked. count is zero until the last part has come.
	decoded, synced, taken, asked, count uint64

	// These are set once the last part is decoded.
	state any
	err   error

	movedAt time.Duration
	repeats int
	timer   *loop.Timer
}

// fetch asks the sender of e for the parts of a snapshot. It replaces any transfer of the group to this node.
func (t *transfers) fetch(e envelope, rest wal.Rest, isWanted func() bool, done func()) *inflow {
	h := t.host
	t.in[e.group].close()
	in := &inflow{
		transfers: t, to: e.reply(kindPartRequest, e.term), id: rest.ID, isWanted: isWanted, done: done,
		parts: wal.NewParts(h.log, e.group, e.to), decoder: h.newDecoder(e.group), arrived: map[uint64][]byte{}, movedAt: h.loop.Now(),
	}
	t.in[e.group] = in
	in.ask(0)
	in.watch()
	return in
}

// of returns the transfer that brings some parts, or nil.
func (t *transfers) of(group ident.Group, rest wal.Rest) *inflow {
	if in := t.in[group]; in != nil && in.id == rest.ID && in.goesOn() {
		return in
	}
	return nil
}

// complete gives d its parts and its state, and reports whether those have all come. They stay in the log while their inflow is open.
func (t *transfers) complete(group ident.Group, d *decoded) bool {
	in := t.of(group, d.Rest)
	if in == nil || !in.isComplete() {
		return false
	}
	d.Rest, d.Parts, d.state, d.err = wal.Rest{}, in.parts, in.state, in.err
	return true
}

// receive takes a message of kindPart.
func (t *transfers) receive(e envelope, r *wire.Reader) {
	in, number, status := t.of(e.group, wal.Rest{ID: r.Uint()}), r.Uint(), partStatus(r.Byte())
	switch part := r.Take(r.Len()); {
	case in == nil || r.Err() != nil || e.node != in.to.node || in.count > 0 && in.taken == in.count:
	case status == partGone:
		in.close()
	case in.taken <= number && number < in.asked:
		if in.arrived[number] = part; status == partLast {
			in.count = number + 1
		}
		in.movedAt = t.host.loop.Now()
		in.advance()
	}
}

func (in *inflow) stored() uint64   { return min(in.decoded, in.synced) }
func (in *inflow) isComplete() bool { return in.count > 0 && in.stored() == in.count }

// goesOn closes an inflow that is no longer wanted.
func (in *inflow) goesOn() bool {
	if in.isOpen() && !in.isWanted() {
		in.close()
	}
	return in.isOpen()
}

// ask asks for the parts from one on, as far as the window allows.
func (in *inflow) ask(from uint64) {
	h := in.transfers.host
	in.asked = in.stored() + windowOf(in.to.group)
	h.send(in.to, wire.Uint(wire.Uint(wire.Uint(wire.Uint(h.begin(in.to), in.id), in.stored()), from), in.asked))
}

// askAgain follows a sign that a link has lost something.
func (in *inflow) askAgain() {
	from := in.taken
	for in.arrived[from] != nil {
		from++
	}
	if !in.isComplete() {
		in.ask(from)
	}
}

func (in *inflow) watch() {
	l, patience := in.transfers.host.loop, partPatience.Pause(in.repeats)
	in.timer = l.After(patience, func() {
		switch stillFor := l.Now() - in.movedAt; {
		case !in.goesOn() || stillFor >= transferPatience:
			in.close()
			return
		case stillFor >= patience:
			in.repeats++
			in.askAgain()
		}
		in.watch()
	})
}

// advance writes the next parts and has them decoded, unless the decoder is busy.
func (in *inflow) advance() {
	h := in.transfers.host
	if in.decoded < in.taken {
		return
	}
	var parts [][]byte
	for part, hasArrived := in.arrived[in.taken]; hasArrived && len(parts) < partsAtOnce(in.to.group, in.decoded); part, hasArrived = in.arrived[in.taken] {
		if !h.affordsPart(in.to.group, len(part)) {
			in.close()
			return
		}
		delete(in.arrived, in.taken)
		in.parts.Add(part)
		parts, in.taken = append(parts, part), in.taken+1
	}
	if len(parts) == 0 {
		return
	}
	h.log.SyncSoon(func() { in.pass(&in.synced, len(parts)) })
	decoder, isLast := in.decoder, in.taken == in.count
	var state any
	var err error
	h.loop.Go(func() {
		for _, part := range parts {
			decoder.Add(part)
		}
		if isLast {
			state, err = decoder.State()
		}
	}, func() {
		in.state, in.err = state, err
		in.pass(&in.decoded, len(parts))
	})
}

// pass counts some parts that have been through one stage.
func (in *inflow) pass(stage *uint64, parts int) {
	before := in.stored()
	if *stage += uint64(parts); !in.goesOn() {
		return
	}
	if in.movedAt = in.transfers.host.loop.Now(); in.stored() > before {
		in.ask(in.asked)
	}
	if !in.isComplete() {
		in.advance()
		return
	}
	in.decoder = nil
	in.done()
	in.goesOn()
}

func (in *inflow) isOpen() bool { return in != nil && in.transfers.in[in.to.group] == in }

// close may be called on nil, and more than once.
func (in *inflow) close() {
	if !in.isOpen() {
		return
	}
	h, group := in.transfers.host, in.to.group
	delete(in.transfers.in, group)
	if o := h.decoding[group]; o != nil && o.inflow == in {
		delete(h.decoding, group)
	}
	in.timer.Stop()
	in.parts.Release()
}
