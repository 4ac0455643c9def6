package queue

// waivesLimitFor reports whether a length limit lets a message pass, so that a dead subscriber stops no broadcast.
// The subscriber may only be out of reach, so the queue can neither end nor drop the message.
func (q *Queue) waivesLimitFor(c *Command) bool {
	return c.Options&IsBroadcast != 0 && !c.RefuseIfFull && q.livesOnlyForAwaited()
}

// livesOnlyForAwaited reports whether the queue would have ended by now, had its Awaited consumers been known to have left.
func (q *Queue) livesOnlyForAwaited() bool {
	hasExpired := q.settings.Expires > 0 && q.nowMillis >= q.expiresMillis()
	return q.consumers.count == 0 && (q.settings.AutoDelete && !q.lateness.isRedeclared || hasExpired) && q.inUse()
}
