package queue

// A Cursor goes through the messages that were ready when it was made, in the order in which
// they would be delivered. It works on a frozen copy, and so leaves the queue as it is.
type Cursor struct{ frozen Queue }

// Cursor returns one that is at the first ready message.
func (q *Queue) Cursor() *Cursor {
	return &Cursor{Queue{settings: q.settings, returned: q.returned.freeze(), fresh: q.fresh.freeze(), others: q.freezeOthers(), inOthers: q.inOthers}}
}

// Next returns false at the end, and also where the next message is in a page: see NextPage.
func (c *Cursor) Next() (Message, bool) {
	if c.frozen.oldest() == nil {
		return Message{}, false
	}
	return c.frozen.takeOldest(), true
}

// NextPage returns the address of the page that Load needs, once Next has returned false, unless no page is left.
func (c *Cursor) NextPage() (address uint64, ok bool) {
	l, _ := c.frozen.nextLine()
	return l.middle.From, l.middle.count > 0 && !c.frozen.settings.Order.Delays
}

// Load takes the head of the next page. It reports whether it was that.
func (c *Cursor) Load(head []byte) bool {
	l, _ := c.frozen.nextLine()
	l.head = fifo{} // A frozen one shares its memory with the queue's.
	l.load(head)
	c.frozen.countOthers()
	return l.head.len > 0
}

// BodyBytes is the size of the message's body, which is the end of its payload.
func (m *Message) BodyBytes() int { return int(m.bodyBytes) }
