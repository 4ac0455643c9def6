package policy

import "github.com/drover-mq/drover/internal/amqp"

// KeepLettersArgument is a boolean argument of a queue. Its dead letters then wait for a route, as under at-least-once.
// An import adds it where a route may be misspelt. No broker compares it in a redeclare, and RabbitMQ ignores it.
const KeepLettersArgument = "x-keep-unroutable-letters"

// hasDoubtfulRoute reports whether a queue's dead letters must wait for a route from version.Fifth on. A policy can end that.
// applied is the definition that governs it. For a queue that is spared, withSafeguards has seen to a skipped policy.
func (s *Set) hasDoubtfulRoute(q Queue, m Match, applied amqp.Table) bool {
	if q.Args[KeepLettersArgument] == true {
		return applied[deadLetterStrategy] != "at-most-once"
	}
	hasStrategy := applied[deadLetterStrategy] != nil || q.Args["x-"+deadLetterStrategy] != nil
	return !q.IsSpared && !hasStrategy && s.isSkipped(q, m) && reroutes(q, s.named(m.Displaced, false).Definition, applied)
}
