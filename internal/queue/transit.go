package queue

import "slices"

// A queue assigns a message to a consumer some time before any client has it. That takes seconds if the message was taken from
// a gateway whose lease has yet to end. Meanwhile it is in transit: it is not ready, and no client holds it.
//
// Only a gateway knows what it has written to its clients. It tells the leader, which logs that as Written
// ahead of each command with MindsTransit. A delivery counts as in transit until then.

// hasInTransit reports whether a delivery is in transit whose time began by then.
func (s *Session) hasInTransit(byMillis int64) bool {
	for d := range s.Deliveries(s.writtenThrough) {
		return d.atMillis <= byMillis // The later ones began no earlier.
	}
	return false
}

// mustAwaitTransit reports whether a command that could otherwise apply must give InTransit. A queue with busy consumers always
// has something in transit, so a Purge minds only what a fence has delayed.
func (ss *sessions) mustAwaitTransit(c *Command) bool {
	byMillis := int64(Never)
	if c.Verb == Purge {
		byMillis = ss.repeatsFromMillis
	}
	return c.Options&MindsTransit != 0 && slices.ContainsFunc(ss.all, func(s *Session) bool { return s.hasInTransit(byMillis) })
}
