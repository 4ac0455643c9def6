package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/latency"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/net/socket"
)

const (
	// writeBytes is how much is encoded before it is written even though more waits.
	writeBytes = 128 << 10
	// writeNowBytes is the most that is worth the loop's own time to write.
	writeNowBytes = 8 << 10
	// writeTimeout is how long a client may take to accept that much.
	writeTimeout = time.Minute
	// stuckAfter is when output that the writer has not taken is expected to stay for long.
	stuckAfter = 100 * time.Millisecond
	// slowAfter is how long deliveries may wait for a client's window while other consumers need their memory.
	slowAfter = time.Second
)

// The collector empties a pool often, so a new buffer starts at its working size.
var (
	writeBuffers      = sync.Pool{New: func() any { return &encoding{bytes: make([]byte, 0, writeBytes+writeBytes/4)} }}
	smallWriteBuffers = sync.Pool{New: func() any { return &encoding{bytes: make([]byte, 0, writeNowBytes)} }}
)

type outputKind uint8

const (
	outMethod   outputKind = iota // method, then message if it is set
	outDelivery                   // basic.deliver and message
	outAck
	outNack
	outFrames   // message holds frames of AMQP 1.0
	outWhole    // message in one transfer, which is described by transfer
	outTransfer // frame, with message as its part of the body
	outPacket   // message is a packet of MQTT
	outPublish  // message in a PUBLISH, whose identifier is channel, and which is retained if multiple
	outHeartbeat
	outMark // nothing, but written is called
	outEnd  // close the socket
)

// output is something to send. The writer encodes it, so nothing in it may change.
type output struct {
	kind        outputKind
	multiple    bool
	redelivered bool
	channel     uint16
	tag         uint64
	consumerTag string
	method      amqp.Method
	message     amqp.Message
	transfer    transferLabel
	frame       *transferFrame
	lease       broker.Lease
	// passTo is told that the delivery with this tag has been written.
	passTo  *channel
	written func() // runs on the loop
}

func (o *output) costBytes() int64 {
	if o.kind == outDelivery || o.kind == outWhole || (o.kind == outTransfer || o.kind == outPublish) && o.passTo != nil {
		return 0
	}
	return itemBytes + int64(len(o.message))
}

// outbox carries outputs from the loop to the writer.
type outbox struct {
	wake chan struct{}
	// startWriter may be repeated.
	startWriter func()

	mu           sync.Mutex
	waiting      *batch[output]
	waitingSince time.Time
	closed       bool
	// writing is held by whoever uses the socket: the writer, or briefly the loop.
	writing sync.Mutex
	// sentBytes is how much of the waiting batch the loop has already written.
	sentBytes int
	// window belongs to whoever holds writing.
	window socket.Window
	// takenSince is the waitingSince of the batch that is being written, and belongs to the writer.
	takenSince time.Time
	// shutFor is how long the writer has waited for the window since it last kept up. A batch can be old for the node's own reasons.
	shutFor time.Duration
}

// writeNow saves waking the writer for a small batch, if the socket is free and
// takes it all at once. It runs on the loop.
func (c *conn) writeNow(b *batch[output]) bool {
	o := &c.outbox
	sock, plain := c.sock.(*socket.Conn)
	if !plain || !isSmall(b.items) || !o.writing.TryLock() {
		return false
	}
	defer o.writing.Unlock()
	o.mu.Lock()
	free := o.waiting == nil && !o.closed
	o.mu.Unlock()
	if !free {
		return false
	}
	e := &c.server.scratch
	defer e.reset()
	for i := range b.items {
		e.add(&b.items[i], &c.terms)
	}
	fits := len(e.unflagged) == 0 || o.window.Takes(len(e.bytes)) == len(e.bytes)
	if !fits || !e.fresh(c.loop) {
		return false
	}
	n := sock.TryWrite(e.bytes)
	e.reach(n)
	if o.window.Wrote(n); n < len(e.bytes) {
		o.sentBytes = n
		return false
	}
	c.server.notePassed(c, b.items)
	c.timeWrite(b)
	outputBatches.put(b)
	return true
}

func (c *conn) timeWrite(b *batch[output]) {
	c.server.opts.Latency.ObserveMany(latency.Write, c.loop.Now()-b.readyAt, len(b.items))
}

func isSmall(outputs []output) bool {
	size := 0
	for i := range outputs {
		if f := outputs[i].frame; f != nil {
			size += len(f.head) + len(f.tail)
		}
		if size += itemBytes + len(outputs[i].message); size > writeNowBytes || outputs[i].kind == outEnd {
			return false
		}
	}
	return true
}

// put takes over b, unless the writer has ended.
func (o *outbox) put(b *batch[output]) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		return false
	case o.waiting == nil:
		o.waiting, o.waitingSince = b, time.Now()
		o.startWriter()
		signal(o.wake)
	default:
		if time.Since(o.waitingSince) > stuckAfter {
			detach(b.items)
		}
		o.waiting.items = append(o.waiting.items, b.items...)
		outputBatches.put(b)
	}
	return true
}

// detach gives small messages their own memory. One that is part of a peer's frame keeps
// all of that frame alive, which is far more than it was charged for.
func detach(outputs []output) {
	for i := range outputs {
		if m := outputs[i].message; len(m) < writeBytes {
			outputs[i].message = slices.Clone(m)
		}
	}
}

func (o *outbox) take(last bool) *batch[output] {
	o.mu.Lock()
	defer o.mu.Unlock()
	b := o.waiting
	o.waiting, o.closed, o.takenSince = nil, last, o.waitingSince
	if time.Since(o.takenSince) < stuckAfter {
		o.shutFor = 0
	}
	return b
}

// passed says that a channel's deliveries up to a tag have been written, or else that a mark has been reached.
type passed struct {
	channel *channel
	tag     uint64
	written func()
}

// write sends outputs and heartbeats until the connection ends.
func (c *conn) write() {
	defer func() {
		switch {
		case c.readerEnded.Load(), c.isHalfClosed:
		case c.device != nil: // A DISCONNECT may lie unread before the reset that has failed a write, and would cancel the will.
			time.AfterFunc(refusalLinger, c.abort)
		default:
			c.abort()
		}
		if b := c.outbox.take(true); b != nil {
			c.budget.add(-costOf(b.items))
		}
	}()
	var beat <-chan time.Time
	if c.terms.heartbeat > 0 {
		ticker := time.NewTicker(c.terms.heartbeat / 2)
		defer ticker.Stop()
		beat = ticker.C
	}
	for open := true; open; {
		select {
		case <-c.outbox.wake:
			open = c.writeWaiting(false)
		case <-beat:
			open = c.writeWaiting(true)
		case <-c.ctx.Done():
			return
		}
	}
}

// writeWaiting reports whether the connection is still open.
func (c *conn) writeWaiting(beat bool) bool {
	o := &c.outbox
	o.writing.Lock()
	defer o.writing.Unlock()
	// A deadline left behind would fail the loop's own writes.
	defer c.sock.SetWriteDeadline(time.Time{})
	if b := o.take(false); b != nil {
		return c.writeBatch(b)
	}
	// A heartbeat must not land inside a frame whose rest is about to be put.
	return !beat || o.sentBytes > 0 || c.writeOut(&encoding{bytes: c.terms.appendHeartbeat(nil)}, 0)
}

func costOf(outputs []output) (n int64) {
	for i := range outputs {
		n += outputs[i].costBytes()
	}
	return n
}

// writeBatch reports whether the connection is still open.
func (c *conn) writeBatch(b *batch[output]) (open bool) {
	pool := &writeBuffers
	if isSmall(b.items) {
		pool = &smallWriteBuffers // A writer keeps its buffer for as long as the client does not read.
	}
	buffer := pool.Get().(*encoding)
	open = true
	for rest := b.items; len(rest) > 0 && open; {
		var n int
		if len(rest[0].message) > 2*writeBytes {
			n, open = 1, c.writeLarge(&rest[0], buffer)
		} else {
			n, open = c.writeSome(rest, buffer)
		}
		if open {
			c.notePassed(rest[:n])
		}
		if last := &rest[n-1]; open && last.kind == outEnd {
			open = false
			c.closeAfterWriting()
		}
		c.budget.add(-costOf(rest[:n]))
		clear(rest[:n]) // They are no longer charged to anybody.
		if rest = rest[n:]; !open {
			c.budget.add(-costOf(rest))
		}
	}
	pool.Put(buffer)
	outputBatches.put(b)
	return open
}

// closeAfterWriting ends TLS in good order, unlike abort. A client of MQTT has no word by which to say that it has read all. Its next packet
// would get a reset, which destroys the answers that it has yet to read. So it closes the socket itself, or else the connection's timer does.
func (c *conn) closeAfterWriting() {
	half, isTCP := c.sock.(interface{ CloseWrite() error })
	if c.device != nil && c.device.mayOweAnswers.Load() && isTCP {
		c.isHalfClosed = half.CloseWrite() == nil
	}
	if !c.isHalfClosed {
		c.sock.Close()
	}
}

// writeSome writes the first n outputs together.
func (c *conn) writeSome(outputs []output, e *encoding) (n int, open bool) {
	for ; n < len(outputs) && len(e.bytes) < writeBytes && len(outputs[n].message) <= 2*writeBytes; n++ {
		e.add(&outputs[n], &c.terms)
	}
	sent := min(c.outbox.sentBytes, len(e.bytes))
	c.outbox.sentBytes -= sent
	return n, c.writeOut(e, sent)
}

// writeLarge writes a message a frame at a time, so that it is not held twice.
func (c *conn) writeLarge(o *output, e *encoding) (open bool) {
	if o.kind == outPublish {
		return c.writeLargePublish(o, e)
	}
	_, _, header, body := o.message.Parts()
	e.addMethod(o)
	e.bytes = amqp.AppendContentHeader(e.bytes, o.channel, c.terms.shown(header), len(body))
	for part := range slices.Chunk(body, c.terms.frameBytesMax-amqp.FrameOverhead) {
		if e.bytes = amqp.AppendFrame(e.bytes, amqp.FrameBody, o.channel, part); len(e.bytes) < writeBytes {
			continue
		}
		if !c.writeOut(e, 0) {
			return false
		}
	}
	return c.writeOut(e, 0)
}

func (c *conn) notePassed(written []output) {
	if list := c.appendPassed(nil, written); list != nil {
		c.loop.Post(list.tell)
	}
}

// writeOut writes all of e but the bytes already sent, and empties it.
func (c *conn) writeOut(e *encoding, sentBytes int) (open bool) {
	defer e.reset()
	for sentBytes < len(e.bytes) {
		part := e.bytes[sentBytes:c.awaitWindow(e, sentBytes, min(sentBytes+2*writeBytes, len(e.bytes)))]
		if c.ctx.Err() != nil { // That ends the wait for the window too, and the socket may still be open.
			return false
		}
		refresh := func(n int) { c.refresh(e, sentBytes+n) }
		reach := func(n int) { e.reach(sentBytes + n) }
		if c.sock.SetWriteDeadline(time.Now().Add(writeTimeout)) != nil || socket.WriteFresh(c.sock, part, refresh, reach) != nil {
			return false
		}
		c.outbox.window.Wrote(len(part))
		sentBytes += len(part)
	}
	return true
}

type passedList []passed

// notePassed is for what the loop has written itself. One list serves all the connections of a turn.
func (s *Server) notePassed(c *conn, written []output) {
	wasEmpty := len(s.passed) == 0
	s.passed = c.appendPassed(s.passed, written)
	if wasEmpty && len(s.passed) > 0 {
		s.opts.Loop.Defer(s.tellPassed)
	}
}

func (s *Server) takePassed() {
	s.passed.tell() // The loop writes only once all that was deferred has run, so the list does not grow meanwhile.
	clear(s.passed)
	s.passed = s.passed[:0]
}

// appendPassed counts and lists the deliveries, and lists the marks, among outputs that were written.
func (c *conn) appendPassed(list passedList, written []output) passedList {
	var delivered uint64
	for i := range written {
		o := &written[i]
		if o.kind == outMark {
			list = append(list, passed{written: o.written})
		}
		if o.passTo == nil {
			continue
		}
		if c.unwrittenBytes.Add(-int64(len(o.message))); o.frame != nil && o.frame.hasMore {
			continue
		}
		delivered++
		if last := len(list) - 1; last >= 0 && list[last].channel == o.passTo {
			list[last].tag = o.tag
		} else {
			list = append(list, passed{channel: o.passTo, tag: o.tag})
		}
	}
	if delivered > 0 {
		c.server.delivered.Add(delivered)
	}
	return list
}

func (list passedList) tell() {
	for _, p := range list {
		if p.written != nil {
			p.written()
		} else {
			p.channel.passed(p.tag)
		}
	}
}
