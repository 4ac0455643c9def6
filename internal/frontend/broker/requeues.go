package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A library that ends a consumer gives back what it has prefetched, with the frames by which an application gives back a bad job.
// Such a requeue is in doubt, so that no delivery limit drops its message. See journal/bugs/a-librarys-close-drops-prefetched-jobs.md.

// partingTime is how soon after its last requeue a consumer must end, if the queue is to doubt those that came before the end.
const partingTime = time.Second

// requeue carries out a settlement that gives a message back and counts as an attempt.
func (ch *Channel) requeue(s settlement) {
	if s.isParting() {
		s.outcome = s.outcome.InDoubt()
	} else if s.consumer != nil {
		s.consumer.noteRequeue()
	}
	ch.ledger.settle(ch.ledger.trade(s.entry), s.outcome)
}

// isParting reports whether a requeue follows its consumer's end. Libraries for AMQP 1.0 drain a link, and then release what they hold.
func (s settlement) isParting() bool {
	con := s.consumer
	return con != nil && (con.isLeaving() || con.isDrained && s.outcome == queue.Requeue)
}

func (con *consumer) isLeaving() bool {
	return con.isEnding || con.ch.byTag[con.tag] != con || con.ch.err != nil || con.ch.closed.begun
}

func (con *consumer) noteRequeue() {
	loop := con.ch.b.loop
	if con.staysAt == 0 {
		loop.After(partingTime, con.reviewStay)
	}
	con.staysAt = loop.Now() + partingTime
}

func (con *consumer) reviewStay() {
	loop := con.ch.b.loop
	if left := con.staysAt - loop.Now(); left > 0 {
		loop.After(left, con.reviewStay)
		return
	}
	if con.staysAt = 0; !con.isLeaving() {
		con.session.Stay()
	}
}
