package broker

import "github.com/drover-mq/drover/internal/queue"

// A library that ends a consumer gives back what it has prefetched, with the frames by which an application gives back a bad job.
// Such a requeue is in doubt, so that no delivery limit drops its message. See journal/bugs/a-librarys-close-drops-prefetched-jobs.md.

// requeue carries out a settlement that gives a message back and counts as an attempt.
func (ch *Channel) requeue(s settlement) {
	if ch.isParting(s) {
		s.outcome = s.outcome.InDoubt()
	}
	ch.ledger.settle(ch.ledger.trade(s.entry), s.outcome)
}

// isParting reports whether a requeue follows its consumer's end. Libraries for AMQP 1.0 drain a link, and then release what they hold.
func (ch *Channel) isParting(s settlement) bool {
	con := s.consumer
	return con != nil && (con.isEnding || ch.byTag[con.tag] != con || ch.err != nil || con.isDrained && s.outcome == queue.Requeue)
}
