package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

// encoding is outputs as bytes. They can wait long for a slow client, so it remembers
// where its unflagged deliveries are, and can still flag them.
type encoding struct {
	bytes     []byte
	unflagged []unflagged
	// starts has all its deliveries. The first begun of them have gone to the socket, at least in part.
	starts []start
	begun  int
	kind   outputKind // of its deliveries, which says what their flags are
	// These are where the parts of a transfer are put together.
	head        []byte
	deliveryTag [4]byte
}

type start struct {
	at int // the index of its flag in bytes, since what comes before that is written even if the window is shut
	passed
}

type unflagged struct {
	flagAt int // an index into bytes
	lease  broker.Lease
}

func (e *encoding) reset() {
	clear(e.unflagged)
	clear(e.starts)
	e.bytes, e.unflagged, e.starts, e.begun = e.bytes[:0], e.unflagged[:0], e.starts[:0], 0
}

// reach tells the channels which deliveries begin before some byte. It goes back after a write that fell short.
func (e *encoding) reach(end int) {
	for ; e.begun < len(e.starts) && e.starts[e.begun].at < end; e.begun++ {
		if s := e.starts[e.begun]; s.tag > s.channel.begunTag.Load() { // The loop may have begun this batch.
			s.channel.begunTag.Store(s.tag)
		}
	}
	for ; e.begun > 0 && e.starts[e.begun-1].at >= end; e.begun-- {
		s := e.starts[e.begun-1]
		s.channel.begunTag.Store(s.tag - 1)
	}
}

func (e *encoding) add(o *output, t *terms) {
	switch o.kind {
	case outAck, outNack:
		e.bytes = amqp.AppendConfirm(e.bytes, o.channel, o.tag, o.kind == outAck, o.multiple)
	case outHeartbeat:
		e.bytes = t.appendHeartbeat(e.bytes)
	case outFrames:
		e.bytes = append(e.bytes, o.message...)
	case outPacket:
		e.addPacket(o.message, t)
	case outPublish:
		payload := e.addPublishHead(o, t)
		e.bytes = append(e.bytes, payload...)
	case outWhole:
		m := amqp1.Export(e.head[:0], o.message, o.redelivered, o.transfer.attempts)
		e.bytes = o.transfer.appendStart(e.bytes, o.channel, &e.deliveryTag, len(m.Head)+len(m.Body)+len(m.Tail), false)
		e.noteFlag(o, len(e.bytes)+m.FlagAt)
		e.bytes, e.head = append(append(append(e.bytes, m.Head...), m.Body...), m.Tail...), m.Head
	case outTransfer:
		if o.frame.flagAt > 0 {
			e.noteFlag(o, len(e.bytes)+o.frame.flagAt)
		}
		e.bytes = append(append(append(e.bytes, o.frame.head...), o.message...), o.frame.tail...)
	default:
		if e.addMethod(o); o.message != nil {
			_, _, header, body := o.message.Parts()
			e.bytes = amqp.AppendContent(e.bytes, o.channel, t.shown(header), body, t.frameBytesMax)
		}
	}
}

func (t *terms) appendHeartbeat(b []byte) []byte {
	if t.dialect != AMQP { // It has none, and clients ignore this.
		return append(t.appendFrameHeader(b, len(mqtt.PingResp)), mqtt.PingResp...)
	}
	if t.isV1 {
		return append(b, amqp1.Heartbeat...)
	}
	return amqp.AppendFrame(b, amqp.FrameHeartbeat, 0, nil)
}

func (e *encoding) addMethod(o *output) {
	at := len(e.bytes)
	switch o.kind {
	case outDelivery:
		exchange, key, _, _ := o.message.Parts()
		e.bytes = amqp.AppendDeliver(e.bytes, o.channel, o.consumerTag, o.tag, o.redelivered, exchange, key)
	case outMethod:
		e.bytes = amqp.AppendMethod(e.bytes, o.channel, o.method)
	}
	if o.passTo != nil {
		e.noteFlag(o, at+amqp.RedeliveredOffset(e.bytes[at:]))
	}
}

// noteFlag remembers where the flag of a delivery is.
func (e *encoding) noteFlag(o *output, flagAt int) {
	e.kind = o.kind
	e.starts = append(e.starts, start{flagAt, passed{channel: o.passTo, tag: o.tag}})
	if mayBeRepeated := o.lease.Holder != nil; mayBeRepeated && !o.redelivered {
		e.unflagged = append(e.unflagged, unflagged{flagAt, o.lease})
	}
}

// fresh reports whether all that is unflagged may still be so. The last thing that it does
// is to read the clock, so that as little as possible comes between that and a write.
func (e *encoding) fresh(clock loop.Loop) bool {
	end := time.Duration(math.MaxInt64)
	for _, u := range e.unflagged {
		end = min(end, u.lease.End())
	}
	return len(e.unflagged) == 0 || clock.Exact() < end
}

// flagEnded flags the deliveries whose leases have ended.
func (e *encoding) flagEnded(now time.Duration) {
	e.flag(func(l broker.Lease) bool { return l.End() <= now })
}

// flag flags the deliveries whose leases are chosen.
func (e *encoding) flag(choose func(broker.Lease) bool) {
	e.unflagged = slices.DeleteFunc(e.unflagged, func(u unflagged) bool {
		chosen := choose(u.lease)
		switch {
		case !chosen:
		case e.kind == outWhole || e.kind == outTransfer:
			amqp1.Flag(e.bytes[u.flagAt:])
		case e.kind == outPublish:
			e.bytes[u.flagAt] |= mqtt.DupBit
		default:
			e.bytes[u.flagAt] = 1
		}
		return chosen
	})
}

// forgetWritten forgets the deliveries whose flags lie before some byte.
func (e *encoding) forgetWritten(sentBytes int) {
	e.unflagged = slices.DeleteFunc(e.unflagged, func(u unflagged) bool { return u.flagAt < sentBytes })
}

// awaitWindow returns where the next write ends, which may cover e.bytes[from:to]. It runs on the writer's goroutine.
//
// An unflagged delivery is written only once the client's TCP window has room for its flag. Otherwise it would wait in
// the kernel for as long as the client does not read, and could leave after its lease had ended, or this process.
// If the connection is closing, or the client reads nothing for long, the deliveries are flagged and written
// instead, so that the confirms and the close behind them still arrive. So are those of a slow client on a node
// that is short of memory for deliveries, lest its other consumers get nothing.
func (c *conn) awaitWindow(e *encoding, from, to int) (end int) {
	window := &c.outbox.window
	for e.forgetWritten(from); len(e.unflagged) > 0 && e.unflagged[0].flagAt < to; {
		switch next, roomEnd := e.unflagged[0].flagAt, from+window.Takes(to-from); {
		case next < roomEnd:
			return roomEnd
		case next > from:
			return next
		case e.unflagged[0].lease.Holder.CrowdsOthers() && time.Since(c.outbox.takenSince) >= slowAfter && c.outbox.shutFor >= slowAfter:
			slow, before := e.unflagged[0].lease.Holder, len(e.unflagged)
			e.flag(func(l broker.Lease) bool { return l.Holder == slow })
			c.server.flaggedSlow.Add(uint64(before - len(e.unflagged)))
		default:
			began := time.Now()
			if !window.Await(c.serving, writeTimeout) {
				e.flagEnded(math.MaxInt64)
			}
			c.outbox.shutFor += time.Since(began)
		}
	}
	return to
}

// refresh makes e fit to be written, from some byte on. It runs on the writer's goroutine.
func (c *conn) refresh(e *encoding, sentBytes int) {
	e.forgetWritten(sentBytes)
	for renewed := false; !e.fresh(c.loop); renewed = true {
		if renewed {
			e.flagEnded(c.loop.Now())
		} else {
			c.renewLeases(e)
		}
	}
}

// renewLeases waits for the queues' word, lest a slow client or a busy node see flags for nothing.
func (c *conn) renewLeases(e *encoding) {
	now := c.loop.Now()
	ended := slices.DeleteFunc(slices.Clone(e.unflagged), func(u unflagged) bool { return u.lease.End() > now })
	answers := make(chan struct{}, len(ended))
	c.loop.Post(func() {
		for _, u := range ended {
			u.lease.Renew(func() { answers <- struct{}{} })
		}
	})
	for range ended {
		select {
		case <-answers:
		case <-c.ctx.Done():
			return
		}
	}
}
