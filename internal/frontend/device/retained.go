package device

import (
	"math"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

// A page of retained messages is paid for before it is asked for, and until it has been written.
const (
	// pageBytes is paid for a page, unless its first message needs more. What it turns out not to need is given back.
	pageBytes = 256 << 10
	// smallPageBytes may be asked for whatever others hold, as part of the price of being connected. So only large messages ever wait.
	smallPageBytes = 4 << 10
	// A message of up to modestBytes does not wait behind larger ones. Those stop at the account's limit, and these at twice that.
	modestBytes = 64 << 10
)

// sendRetained ends a SUBSCRIBE. The SUBACK waits for the first page, so that it covers nothing that its client publishes next.
// done does not wait for the others, nor for the client, whose acks may be behind packets that wait for done.
func (c *Conn) sendRetained(filters []meta.Subscription, subAck []byte, done func()) {
	ds, query := &c.deliveries, meta.RetainedQuery{VHost: c.client.VHost, Filters: filters}
	answer := func() {
		c.answer(subAck)
		done()
	}
	switch {
	case len(filters) == 0 || c.isLeaving():
		answer()
		c.endHold()
	case !ds.isReading:
		ds.isReading, ds.pageMemory = true, c.hub.pages.Holder(c.client.VHost) // The account may have forgotten an idle vhost.
		c.readRetained(query, 0, answer)
	case ds.waitingFilters+len(filters) <= meta.SubscriptionsMax:
		ds.readings, ds.waitingFilters = append(ds.readings, query), ds.waitingFilters+len(filters)
		answer()
	default:
		c.fail(errUnread)
		done()
	}
}

var errUnread = amqp.Errorf(amqp.PreconditionFailed, "the client goes on subscribing, and does not acknowledge the retained messages that it has been sent").AsMistake()

// readRetained gets a page, whose first message is known to have neededBytes. It calls first before it sends that.
func (c *Conn) readRetained(q meta.RetainedQuery, neededBytes int, first func()) {
	memory := &c.deliveries.pageMemory
	switch q.BytesMax = max(neededBytes, pageBytes); {
	case c.isLeaving():
		first()
		return
	case memory.Take(int64(q.BytesMax)):
	case neededBytes <= smallPageBytes:
		q.BytesMax = smallPageBytes
	default:
		if q.BytesMax = neededBytes; !memory.Take(int64(neededBytes)) {
			memory.Wait(int64(neededBytes), func() { c.hub.loop.Defer(func() { c.fetchPage(q, first) }) })
			return
		}
	}
	c.fetchPage(q, first)
}

func (c *Conn) fetchPage(q meta.RetainedQuery, first func()) {
	ds := &c.deliveries
	c.hub.metadata.Retained(q, func(page *meta.RetainedPage, err error) {
		if err != nil {
			c.failSession(fromMetadata(err))
		}
		if first(); c.isLeaving() || err != nil {
			ds.pageMemory.Reset()
			return
		}
		ds.afterPage = c.readNextRetained
		if next, nextBytes := page.Next, page.NextBytes; next != nil {
			ds.afterPage = func() { c.readRetained(*next, nextBytes, func() {}) }
		}
		c.sendPage(page.Matches)
		if page.Next == nil {
			c.endHold()
		}
	})
}

func (c *Conn) readNextRetained() {
	ds := &c.deliveries
	if len(ds.readings) == 0 {
		ds.readings, ds.isReading = nil, false
		return
	}
	next := ds.readings[0]
	ds.readings, ds.waitingFilters = ds.readings[1:], ds.waitingFilters-len(next.Filters)
	c.readRetained(next, 0, func() {})
}

func (c *Conn) sendPage(matches []meta.RetainedMatch) {
	ds := &c.deliveries
	paidBytes := ds.pageMemory.Held()
	for _, m := range matches {
		ds.pageMemory.Force(int64(len(m.Message)))
	}
	ds.pageMemory.Give(paidBytes)
	ds.pageAwaits = 1
	if len(matches) == 0 {
		ds.pageAdvanced()
		return
	}
	for _, m := range matches {
		label := mqtt.Label{IsRetained: true}
		if min(m.QoS, mqtt.QoSOf(m.Message)) == 1 {
			ds.lastRetainedID = ds.lastRetainedID%(math.MaxUint16-queueIDs) + 1
			label.ID = queueIDs + ds.lastRetainedID
			ds.noteUnacked(label.ID, 0)
			ds.pageAwaits++
		}
		c.SendMessage(broker.Delivery{Message: m.Message}, label)
	}
	c.AfterSending(func() {
		ds.pageMemory.Reset()
		ds.pageAdvanced()
	})
}

func (ds *deliveries) pageAdvanced() {
	if ds.pageAwaits--; ds.pageAwaits == 0 {
		then := ds.afterPage
		ds.afterPage = nil
		then()
	}
}
