package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue"
)

const (
	// txBytesMax bounds the messages in one transaction.
	txBytesMax = 64 << 20
	// letterBytes is roughly what holding a message costs beyond its own size.
	letterBytes = 256
)

var errNotTransactional = amqp.Errorf(amqp.PreconditionFailed, "channel is not transactional")

// A transaction holds back publishes and settlements until the commit. As in
// RabbitMQ, a commit that fails may have been carried out in part.
type transaction struct {
	letters     []letter
	sizeBytes   int
	settlements []settlement

	// For the commit that is under way.
	unanswered int
	failed     bool
	done       func(*amqp.Error)
}

type settlement struct {
	entry
	outcome queue.Outcome
}

func (tx *transaction) hold(l letter) *amqp.Error {
	if tx.sizeBytes += len(l.message) + letterBytes; tx.sizeBytes > txBytesMax {
		return amqp.Errorf(amqp.PreconditionFailed, "a transaction may hold at most %d MiB", txBytesMax>>20)
	}
	l.committing = true
	tx.letters = append(tx.letters, l)
	return nil
}

// TxSelect starts transactions. The caller refuses to mix them with confirms.
func (ch *Channel) TxSelect(done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		if ch.tx == nil {
			ch.tx = new(transaction)
		}
		done(nil)
	})
}

// TxCommit is answered when every message is saved. Only then are the
// acknowledgements sent, so that an application which takes a message and
// publishes its result in one transaction cannot lose both.
func (ch *Channel) TxCommit(done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		tx := ch.tx
		if tx == nil {
			done(errNotTransactional)
			return
		}
		letters, settlements := tx.letters, tx.settlements
		*tx = transaction{unanswered: len(letters) + 1, done: func(err *amqp.Error) {
			for _, s := range settlements {
				if err != nil {
					s.outcome = queue.Return
				}
				s.delivery.Settle(s.outcome)
			}
			done(err)
		}}
		for _, l := range letters {
			ch.publisher.publish(l)
		}
		tx.answered(ch, true)
	})
}

func (tx *transaction) answered(ch *Channel, saved bool) {
	tx.failed = tx.failed || !saved
	if tx.unanswered--; tx.unanswered > 0 {
		return
	}
	switch {
	case !tx.failed:
		tx.done(nil)
	case ch.err != nil:
		tx.done(ch.err)
	default:
		tx.done(amqp.Errorf(amqp.PreconditionFailed, "partial tx completion"))
	}
}

// TxRollback drops the publishes. What was settled is unacknowledged again.
func (ch *Channel) TxRollback(done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		if ch.tx == nil {
			done(errNotTransactional)
			return
		}
		ch.unsettle()
		ch.tx.letters, ch.tx.sizeBytes = nil, 0
		ch.restAfterPass(len(ch.ledger.entries), func() { done(nil) })
	})
}

// unsettle makes the deliveries settled in this transaction unacknowledged again.
func (ch *Channel) unsettle() {
	if ch.tx != nil {
		ch.ledger.restore(ch.tx.settlements)
		ch.tx.settlements = nil
	}
}
