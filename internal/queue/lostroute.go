package queue

// A message keeps the TTL that it got when it arrived. If its queue then loses its dead-letter exchange, as when one policy
// gave both and is deleted, no setting has ever said that the message may be dropped. So it is kept as a brought one is.

// noteLostRoute precedes a change of settings. To take away only the route, and keep the TTL, does ask for the drop.
func (q *Queue) noteLostRoute(next *Settings) {
	keepsTTL := next.MessageTTLMillis.Set && next.MessageTTLMillis == q.settings.MessageTTLMillis
	if q.isFifth && q.settings.DeadLetter && !next.DeadLetter && !keepsTTL {
		q.hadRouteThrough = q.published
	}
}

// hasLostItsRoute reports whether a message that dies had a dead-letter exchange while it waited for that.
func (q *Queue) hasLostItsRoute(m *Message, why Reason) bool {
	return why == Expired && !q.settings.DeadLetter && q.hadRouteThrough > 0 && m.ordinal() <= q.hadRouteThrough
}
