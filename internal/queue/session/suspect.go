package session

// With x-crash-blames, a crash charges the oldest message that a channel holds. That message is then a suspect, and a second
// crash must be its own doing. Its queue gives its consumer nothing more meanwhile, but knows no channels. So the session
// does the same for the channel's other consumers, and for its gets.

// Worker stands for one client's channel. The zero value is ready for use.
type Worker struct {
	// Client, unless it is nil, can tell that the channel's client has hung up before the channel has read that.
	Client Socket

	isolations map[*session]*isolation
	holders    map[*session]*holder
}

// An isolation lasts while a worker holds a suspect.
type isolation struct {
	suspect Delivery
	aside   []*Consumer
}

// For says on whose behalf the handle consumes and gets.
func (q *Queue) For(w *Worker) *Queue {
	q.worker = w
	return q
}

// isolationIn first ends one whose suspect the worker no longer holds. It may be called on nil.
func (w *Worker) isolationIn(s *session) *isolation {
	if w == nil {
		return nil
	}
	if is := w.isolations[s]; is != nil && is.suspect.Lost() != nil {
		w.endIsolation(s)
	}
	return w.isolations[s]
}

// isolate follows the delivery of a suspect.
func (c *Consumer) isolate(d Delivery) {
	w := c.options.worker
	if w == nil || c.options.AutoAck || w.isolations[c.session] != nil {
		return
	}
	if w.isolations == nil {
		w.isolations = map[*session]*isolation{}
	}
	d.Payload = nil
	w.isolations[c.session] = &isolation{suspect: d}
}

// standsAside reports whether the consumer's worker holds a suspect. If so, the queue takes a delivery back, and the consumer pauses.
func (c *Consumer) standsAside(number uint64) bool {
	is := c.options.worker.isolationIn(c.session)
	if is == nil || c.get != nil {
		return false
	}
	c.isAside, is.aside = true, append(is.aside, c)
	c.recall(number - 1)
	return true
}

// reviewIsolation follows anything by which the consumer may have lost a delivery.
func (c *Consumer) reviewIsolation() { c.options.worker.isolationIn(c.session) }

// endIsolation says that the client has finished with d, which may be a suspect.
func (d Delivery) endIsolation() {
	w, s := d.consumer.options.worker, d.consumer.session
	if is := w.isolationIn(s); is != nil && is.suspect.number == d.number {
		w.endIsolation(s)
	}
}

func (w *Worker) endIsolation(s *session) {
	is := w.isolations[s]
	delete(w.isolations, s)
	s.client.loop.Defer(func() { // behind the suspect's settlement, or a later message could pass it
		for _, c := range is.aside {
			if c.isAside = false; c.options.ByCredit {
				c.reviewLoanSoon()
			}
			c.SetPrefetch(c.options.Prefetch, nil)
		}
	})
}

// staysAside reports whether the consumer gets nothing until its own client has finished with a suspect.
func (c *Consumer) staysAside() bool {
	return c.isAside && c.options.worker.isolations[c.session] != nil
}
