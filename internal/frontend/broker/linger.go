package broker

// Linger gives up the connection's place under max-connections, since its client has gone and only its publishes remain.
// It reports false, and does nothing, if the connection has a consumer, a delivery or an exclusive queue.
func (c *Conn) Linger() bool {
	for _, ch := range c.channels {
		if len(ch.byTag) > 0 || len(ch.ledger.held()) > 0 || len(ch.settling.waiting) > 0 {
			return false
		}
	}
	if len(c.exclusive) > 0 {
		return false
	}
	c.releaseAdmission()
	for _, ch := range c.channels {
		ch.releasePlace()
	}
	return true
}
