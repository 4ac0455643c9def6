package protocol

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Reports are encoded by hand because a new leader takes one for every copy in
// the cluster within a second or two. A follower's is about six bytes.
const (
	flagLeading = 1 << iota
	flagLeaderless
	flagSettled
	flagMoving
	flagSealed
	flagConfig
	flagLags
	flagExtra // only for a queue that has applied an entry of version.Third
)

// flagsSealedLate is free, since no group is both settled and moving. It is only for a queue that has applied an entry of version.Fourth.
const flagsSealedLate = flagSealed | flagSettled | flagMoving

// unattendedConsumers takes the place of the count of an unattended queue, which has none. It too needs version.Fourth.
const unattendedConsumers = -1

// strandedFirst comes in the place of that count, and is followed by Stats.StrandedBytes and then the count. It too needs version.Fourth.
const strandedFirst = -2

// closedFirst comes ahead of all those, and is followed by EndedLate. It needs version.Fifth.
const closedFirst = -3

// AppendReport encodes r.
func AppendReport(b []byte, r *meta.Report) []byte {
	hasConfig := (r.Leading || r.Leaderless) && r.Config.Electors() > 0
	hasExtra := r.Leading && r.Stats.Extra != queue.ExtraStats{}
	var flags byte
	for i, set := range [...]bool{r.Leading, r.Leaderless, r.Settled, r.Moving, r.Sealed, hasConfig, r.Lags, hasExtra} {
		if set {
			flags |= 1 << i
		}
	}
	if r.Sealed && r.EndedLate {
		flags |= flagsSealedLate
	}
	b = append(wire.Uint(wire.Uint(wire.Uint(b, r.Group), r.Replica), r.Revision), flags)
	if hasConfig {
		b = r.Config.Append(wire.Uint(b, r.Term))
	}
	if r.Leaderless {
		b = wire.List(wire.Uint(b, r.Reason), r.Awaited)
	}
	if !r.Leading {
		return b
	}
	b = wire.Int(wire.Int(wire.Uint(wire.Uint(b, r.Reason), r.ReasonNode), r.Bytes), r.BytesLeft)
	b = wire.Uint(wire.List(wire.Int(wire.Int(b, r.GrowthBytes), r.Load), r.Behind), r.Outrun)
	s, consumers := &r.Stats, r.Stats.Consumers
	if r.Unattended {
		consumers = unattendedConsumers
	}
	if b = wire.Int(wire.Int(b, s.Ready), s.Unacked); r.Closed {
		b = wire.Bool(wire.Int(b, closedFirst), r.EndedLate)
	}
	if s.StrandedBytes != 0 {
		b = wire.Int(wire.Int(b, strandedFirst), s.StrandedBytes)
	}
	b = wire.Int(wire.Int(wire.Int(b, consumers), s.Dead), s.Bytes)
	b = wire.Int(wire.Uint(wire.Uint(b, s.Published), s.Delivered), s.OldestUnixMillis)
	if hasExtra {
		for _, figure := range s.Extra.All() {
			b = wire.Uint(b, *figure)
		}
	}
	return b
}

// ReadReport decodes a Report.
func ReadReport(in *wire.Reader) meta.Report {
	r := meta.Report{Group: ident.Group(in.Uint()), Replica: ident.Replica(in.Uint()), Revision: in.Uint()}
	flags := in.Byte()
	r.Leading, r.Leaderless = flags&flagLeading != 0, flags&flagLeaderless != 0
	r.Settled, r.Moving, r.Sealed = flags&flagSettled != 0, flags&flagMoving != 0, flags&flagSealed != 0
	if flags&flagsSealedLate == flagsSealedLate {
		r.Settled, r.Moving, r.EndedLate = false, false, true
	}
	r.Lags = flags&flagLags != 0
	if flags&flagConfig != 0 {
		r.Term, r.Config = in.Uint(), member.ReadConfig(in)
	}
	if r.Leaderless {
		r.Reason, r.Awaited = reconcile.Reason(in.Uint()), wire.ReadList[ident.Node](in)
	}
	if !r.Leading {
		return r
	}
	r.Reason, r.ReasonNode = reconcile.Reason(in.Uint()), ident.Node(in.Uint())
	r.Bytes, r.BytesLeft, r.GrowthBytes, r.Load = in.Int(), in.Int(), in.Int(), in.Int()
	r.Behind, r.Outrun = wire.ReadList[ident.Node](in), in.Uint()
	s := &r.Stats
	if s.Ready, s.Unacked, s.Consumers = int(in.Int()), int(in.Int()), int(in.Int()); s.Consumers == closedFirst {
		r.Closed, r.EndedLate, s.Consumers = true, in.Bool(), int(in.Int())
	}
	if s.Consumers == strandedFirst {
		s.StrandedBytes, s.Consumers = in.Int(), int(in.Int())
	}
	s.Dead, s.Bytes, s.Published, s.Delivered, s.OldestUnixMillis = int(in.Int()), in.Int(), in.Uint(), in.Uint(), in.Int()
	if r.Stats.Consumers == unattendedConsumers {
		r.Unattended, r.Stats.Consumers = true, 0
	}
	if flags&flagExtra != 0 {
		for _, figure := range r.Stats.Extra.All() {
			*figure = in.Uint()
		}
	}
	return r
}

// AppendShelf encodes the report of a shelf.
func AppendShelf(b []byte, r *meta.Report) []byte {
	return wire.Bytes(AppendReport(b, r), r.Seats.Encoded)
}

// ReadShelf reverses AppendShelf. The seats refer to the input.
func ReadShelf(in *wire.Reader) meta.Report {
	r := ReadReport(in)
	r.Seats.Encoded = in.Bytes()
	return r
}
