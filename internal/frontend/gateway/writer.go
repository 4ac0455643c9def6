package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/latency"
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
)

// The collector empties a pool often, so a new buffer starts at its working size.
var (
	writeBuffers      = sync.Pool{New: func() any { return new(make([]byte, 0, writeBytes+writeBytes/4)) }}
	smallWriteBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, writeNowBytes)) }}
)

type outputKind uint8

const (
	outMethod   outputKind = iota // method, then message if it is set
	outDelivery                   // basic.deliver and message
	outAck
	outNack
	outEnd // close the socket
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
	// passTo is told that the delivery with this tag has been written.
	passTo *channel
}

func (o *output) costBytes() int64 {
	if o.kind == outDelivery {
		return 0
	}
	return itemBytes + int64(len(o.message))
}

func (o *output) appendTo(b []byte, frameBytesMax int) []byte {
	if o.kind == outAck || o.kind == outNack {
		return amqp.AppendConfirm(b, o.channel, o.tag, o.kind == outAck, o.multiple)
	}
	b = o.appendMethod(b)
	if o.message != nil {
		_, _, header, body := o.message.Parts()
		b = amqp.AppendContent(b, o.channel, header, body, frameBytesMax)
	}
	return b
}

func (o *output) appendMethod(b []byte) []byte {
	switch o.kind {
	case outDelivery:
		exchange, key, _, _ := o.message.Parts()
		return amqp.AppendDeliver(b, o.channel, o.consumerTag, o.tag, o.redelivered, exchange, key)
	case outMethod:
		return amqp.AppendMethod(b, o.channel, o.method)
	}
	return b
}

// outbox carries outputs from the loop to the writer.
type outbox struct {
	wake chan struct{}

	mu           sync.Mutex
	waiting      *batch[output]
	waitingSince time.Time
	closed       bool
	// writing is held by whoever uses the socket: the writer, or briefly the loop.
	writing sync.Mutex
	// sentBytes is how much of the waiting batch the loop has already written.
	sentBytes int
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
	encoded := c.server.scratch[:0]
	for i := range b.items {
		encoded = b.items[i].appendTo(encoded, c.terms.frameBytesMax)
	}
	c.server.scratch = encoded
	if n := sock.TryWrite(encoded); n < len(encoded) {
		o.sentBytes = n
		return false
	}
	if list := c.passedIn(b.items); list != nil {
		c.loop.Defer(list.tell)
	}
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
	o.waiting, o.closed = nil, last
	return b
}

// passed says that a channel's deliveries up to a tag have been written.
type passed struct {
	channel *channel
	tag     uint64
}

// write sends outputs and heartbeats until the connection ends.
func (c *conn) write() {
	defer func() {
		c.abort()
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
	return !beat || o.sentBytes > 0 || c.writeAll(amqp.AppendFrame(nil, amqp.FrameHeartbeat, 0, nil))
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
	buffer := pool.Get().(*[]byte)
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
			c.sock.Close() // unlike abort, this ends TLS in good order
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

// writeSome writes the first n outputs together.
func (c *conn) writeSome(outputs []output, buffer *[]byte) (n int, open bool) {
	encoded := (*buffer)[:0]
	for ; n < len(outputs) && len(encoded) < writeBytes && len(outputs[n].message) <= 2*writeBytes; n++ {
		encoded = outputs[n].appendTo(encoded, c.terms.frameBytesMax)
	}
	*buffer = encoded
	sent := min(c.outbox.sentBytes, len(encoded))
	c.outbox.sentBytes -= sent
	return n, c.writeAll(encoded[sent:])
}

// writeLarge writes a message a frame at a time, so that it is not held twice.
func (c *conn) writeLarge(o *output, buffer *[]byte) (open bool) {
	_, _, header, body := o.message.Parts()
	encoded := amqp.AppendContentHeader(o.appendMethod((*buffer)[:0]), o.channel, header, len(body))
	for part := range slices.Chunk(body, c.terms.frameBytesMax-amqp.FrameOverhead) {
		if encoded = amqp.AppendFrame(encoded, amqp.FrameBody, o.channel, part); len(encoded) < writeBytes {
			continue
		}
		if !c.writeAll(encoded) {
			return false
		}
		encoded = encoded[:0]
	}
	return c.writeAll(encoded)
}

func (c *conn) notePassed(written []output) {
	if list := c.passedIn(written); list != nil {
		c.loop.Post(list.tell)
	}
}

func (c *conn) writeAll(b []byte) bool {
	for len(b) > 0 {
		n := min(len(b), 2*writeBytes)
		if c.sock.SetWriteDeadline(time.Now().Add(writeTimeout)) != nil {
			return false
		}
		if _, err := c.sock.Write(b[:n]); err != nil {
			return false
		}
		b = b[n:]
	}
	return true
}

type passedList []passed

// passedIn counts and lists the deliveries among outputs that were written.
func (c *conn) passedIn(written []output) (list passedList) {
	var delivered uint64
	for i := range written {
		o := &written[i]
		if o.passTo == nil {
			continue
		}
		delivered++
		c.unwrittenBytes.Add(-int64(len(o.message)))
		if last := len(list) - 1; last >= 0 && list[last].channel == o.passTo {
			list[last].tag = o.tag
		} else {
			list = append(list, passed{o.passTo, o.tag})
		}
	}
	if delivered > 0 {
		c.server.delivered.Add(delivered)
	}
	return list
}

func (list passedList) tell() {
	for _, p := range list {
		p.channel.passed(p.tag)
	}
}
