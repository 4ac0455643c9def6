package queue

// A Cursor goes through the messages that were ready when it was made, in the order in which they would be delivered.
// Those that wait for a retry or for their key come last. It works on a frozen copy, and so leaves the queue as it is.
type Cursor struct {
	env    env
	frozen backlog
	// aside has the lines that take the place of the frozen backlog's, one after the other.
	aside []line
}

// cursorListedMax bounds the work of making a cursor. It is more than anyone may ask to see.
const cursorListedMax = 4096

func (b *backlog) cursor(order Order) *Cursor {
	c := &Cursor{env: env{settings: Settings{Order: order}}, frozen: backlog{returns: b.returns.freeze(), fresh: b.fresh.freeze(), others: b.others.freeze()}}
	if b.work == nil {
		return c
	}
	for l := range b.work.lines {
		c.aside = append(c.aside, l.freeze())
	}
	var listed line
	for m := range b.work.listed {
		listed.push(m)
		if listed.len() == cursorListedMax {
			break
		}
	}
	c.aside = append(c.aside, listed)
	return c
}

// PutFreshLast, before the first Next, keeps the order of each key. A fresh message may have the key of one that is set aside, and is always the later.
func (c *Cursor) PutFreshLast() { c.aside, c.frozen.fresh = append(c.aside, c.frozen.fresh), line{} }

// Next returns false at the end, and also where the next message is in a page: see NextPage.
func (c *Cursor) Next() (Message, bool) {
	for c.frozen.len() == 0 && len(c.aside) > 0 {
		c.frozen.fresh, c.aside = c.aside[0], c.aside[1:]
	}
	if c.frozen.first(&c.env) == nil {
		return Message{}, false
	}
	return c.frozen.takeFirst(&c.env), true
}

// NextPage returns the address of the page that Load needs, once Next has returned false, unless no page is left.
func (c *Cursor) NextPage() (address uint64, ok bool) {
	l := c.nextLine()
	return l.middle.From, l.middle.count > 0 && !c.env.settings.Order.Delays
}

// Load takes the head of the next page. It reports whether it was that.
func (c *Cursor) Load(head []byte) bool {
	l := c.nextLine()
	before := l.middle.From
	l.load(head)
	c.frozen.recount(&c.env)
	c.frozen.returns.unstow()
	return l.middle.From > before
}

func (c *Cursor) nextLine() *line {
	if l := c.frozen.returns.awaited(); l != nil {
		return l
	}
	l, _ := c.frozen.nextLine(&c.env)
	return l
}

// BodyBytes is the size of the message's body, which is the end of its payload.
func (m *Message) BodyBytes() int { return int(m.bodyBytes) }
