package gateway

import (
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

const (
	// writeBytes is how much is encoded before it is written even though more waits.
	writeBytes = 128 << 10
	// writeTimeout is how long a client may take to accept that much.
	writeTimeout = time.Minute
)

// The collector empties a pool often, so a new buffer starts at its working size.
var writeBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, writeBytes+writeBytes/4)) }}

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
	exchange, key, header, body := o.message.Parts()
	if o.kind == outDelivery {
		b = amqp.AppendDeliver(b, o.channel, o.consumerTag, o.tag, o.redelivered, exchange, key)
	} else if o.kind == outMethod {
		b = amqp.AppendMethod(b, o.channel, o.method)
	}
	if o.message != nil {
		b = amqp.AppendContent(b, o.channel, header, body, frameBytesMax)
	}
	return b
}

// outbox carries outputs from the loop to the writer.
type outbox struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting *batch[output]
	closed  bool
}

// put takes over b, unless the writer has ended.
func (o *outbox) put(b *batch[output]) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		return false
	case o.waiting == nil:
		o.waiting = b
		signal(o.wake)
	default:
		o.waiting.items = append(o.waiting.items, b.items...)
		outputBatches.put(b)
	}
	return true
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
	for quiet, open := true, true; open; {
		select {
		case <-c.outbox.wake:
			open, quiet = c.writeBatch(c.outbox.take(false)), false
		case <-beat:
			if quiet {
				open = c.writeAll(amqp.AppendFrame(nil, amqp.FrameHeartbeat, 0, nil))
			}
			quiet = true
		case <-c.ctx.Done():
			return
		}
	}
}

func costOf(outputs []output) (n int64) {
	for i := range outputs {
		n += outputs[i].costBytes()
	}
	return n
}

// writeBatch reports whether the connection is still open.
func (c *conn) writeBatch(b *batch[output]) (open bool) {
	buffer := writeBuffers.Get().(*[]byte)
	open = true
	for rest := b.items; len(rest) > 0 && open; {
		n, encoded := 0, (*buffer)[:0]
		for ; n < len(rest) && len(encoded) < writeBytes; n++ {
			encoded = rest[n].appendTo(encoded, c.terms.frameBytesMax)
		}
		if cap(encoded) <= 4*writeBytes { // one that a large message has stretched is not kept
			*buffer = encoded
		}
		if open = c.writeAll(encoded); open {
			c.reportPassed(rest[:n])
		}
		rest = rest[n:]
	}
	if open && b.items[len(b.items)-1].kind == outEnd {
		open = false
		c.sock.Close() // unlike abort, this ends TLS in good order
	}
	c.budget.add(-costOf(b.items))
	writeBuffers.Put(buffer)
	outputBatches.put(b)
	return open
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

func (c *conn) reportPassed(written []output) {
	var list []passed
	var delivered uint64
	for i := range written {
		o := &written[i]
		if o.passTo == nil {
			continue
		}
		delivered++
		if last := len(list) - 1; last >= 0 && list[last].channel == o.passTo {
			list[last].tag = o.tag
		} else {
			list = append(list, passed{o.passTo, o.tag})
		}
	}
	if delivered > 0 {
		c.server.delivered.Add(delivered)
		c.postPassed(list)
	}
}

func (c *conn) postPassed(list []passed) {
	c.loop.Post(func() {
		for _, p := range list {
			p.channel.passed(p.tag)
		}
	})
}
