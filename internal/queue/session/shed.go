package session

import (
	"slices"

	"github.com/drover-mq/drover/internal/queue"
)

// A consumer whose client has stopped reading can drop some of its queue's oldest messages, and keep others. Its window
// is full, so it gives the credit for its unwritten deliveries in advance. They stay charged to the node until they are passed.
// The last deliveries that it drops give no credit, which closes the window again.

// These bound the deliveries that it spares, and so holds beyond its window. The second holds while over a quarter of the node's memory for deliveries is in use.
const (
	sparedBytesMax      = 16 << 20
	shortSparedBytesMax = 256 << 10
)

// IsShortOfMemory reports whether the consumer should take no more than it must.
func (c *Consumer) IsShortOfMemory() bool {
	receiving := c.session.client.receiving
	return receiving.Held() > receiving.Limit()/4
}

func (c *Consumer) maySpare() bool {
	if c.IsShortOfMemory() {
		return c.window.sparedBytes < shortSparedBytesMax
	}
	return c.window.sparedBytes < sparedBytesMax
}

// Shed is for an exclusive consumer. It asks the queue for so many bytes, of which the caller will drop what it may.
// unpassed are the consumer's deliveries that have yet to be passed.
func (c *Consumer) Shed(bytes int64, unpassed []Delivery) {
	if !c.maySpare() {
		return
	}
	var unpassedBytes uint64
	for _, d := range unpassed {
		if !d.Void() {
			unpassedBytes += uint64(d.cost)
		}
	}
	w := &c.window
	w.sheddingBytes, w.isShedding = bytes, true
	if c.suspended && c.answer == nil { // A client that reads nothing answers no ping. No other can be led past these messages.
		c.suspended = false
		c.SetPrefetch(c.options.Prefetch, nil)
	}
	c.advance(unpassedBytes - min(w.advancedBytes, unpassedBytes))
	if s := c.session; s.receiving.Waiting() { // What it drops takes memory only for a moment.
		s.receiving.overdraw(s.client.receivingGrant(0))
		s.receivingGranted()
	}
}

// isShedding reports whether the session's deliveries need not wait for memory.
func (s *session) isShedding() bool {
	return s.consumers.Len() == 1 && slices.Collect(s.consumers.All)[0].IsShedding()
}

func (c *Consumer) advance(bytes uint64) {
	c.window.advancedBytes += bytes
	c.addCredit(bytes)
}

// IsShedding reports whether each delivery that comes needs a call of Drop or Spare.
func (c *Consumer) IsShedding() bool {
	w := &c.window
	return w.isShedding && (w.sheddingBytes > 0 || w.advancedBytes > 0)
}

// StopShedding lets all later deliveries through.
func (c *Consumer) StopShedding() { c.window.isShedding = false }

// Drop acknowledges a delivery that is not written, in place of Passed.
func (d Delivery) Drop() {
	c, w := d.consumer, &d.consumer.window
	c.refund(int64(d.cost) + int64(d.unpackingBytes))
	d.Settle(queue.Ack)
	switch {
	case d.Void():
	case w.sheddingBytes > 0:
		w.sheddingBytes -= int64(d.cost)
		c.addCredit(uint64(d.cost))
	default:
		c.addCredit(w.repay(uint64(d.cost)))
	}
}

// Spare keeps a delivery that will be passed as usual from holding up those behind it.
func (d Delivery) Spare() {
	c := d.consumer
	c.window.sparedBytes += uint64(d.cost)
	switch {
	case !c.maySpare():
		c.StopShedding()
	case c.window.sheddingBytes > 0 && !d.Void():
		c.window.sheddingBytes -= int64(d.cost)
		c.advance(uint64(d.cost))
	}
}

// repay takes the cost of a delivery that has left, and returns the part that is not owed for an advance.
func (w *window) repay(bytes uint64) (restBytes uint64) {
	repaid := min(bytes, w.advancedBytes)
	w.advancedBytes -= repaid
	return bytes - repaid
}
