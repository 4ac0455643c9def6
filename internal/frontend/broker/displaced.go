package broker

import (
	"github.com/drover-mq/drover/internal/control/meta"
)

// A publish is displaced if its queue has just ended, and it may belong to an alternate exchange or to another queue of a hash exchange.
// It is too late to send it there in order, so it fails. Without confirms that closes a relay's channel, so that its job comes again.
// But a job of an auto-delete queue would not: the queue would end, with all its other jobs. Such a relay's publish goes to the quarantine.

// displaced are those of a channel that wait for the batch ahead of them.
type displaced struct {
	letters   []letter
	waiting   []func(isKept bool)
	isSending bool
}

// displace fails a publish, unless its client keeps it. That is one more leg.
func (pb *publisher) displace(p *publish) {
	p.isDisplaced = true
	kept := func(isKept bool) {
		p.saved, p.failed = p.saved || isKept, p.failed || !isKept
		pb.legEnded(p)
		pb.client.progressed()
	}
	if pb.client.keepsDisplaced(&p.letter, kept) {
		p.legs++
	} else {
		p.failed = true
	}
}

// keepsDisplaced implements client.
func (ch *Channel) keepsDisplaced(l *letter, done func(isKept bool)) bool {
	if !l.unconfirmed || l.committing || !ch.worksOffAutoDeleteQueue() {
		return false
	}
	if ch.displaced == nil {
		ch.displaced = new(displaced)
	}
	d := ch.displaced
	d.letters, d.waiting = append(d.letters, *l), append(d.waiting, done)
	if !d.isSending {
		d.isSending = true
		ch.b.loop.Defer(ch.sendDisplaced)
	}
	return true
}

func (ch *Channel) worksOffAutoDeleteQueue() bool {
	for con := range ch.consumers.All {
		if con.queue.AutoDelete && !con.noAck {
			return true
		}
	}
	return false
}

func (ch *Channel) sendDisplaced() {
	d := ch.displaced
	if len(d.letters) == 0 {
		ch.displaced = nil
		return
	}
	r, waiting := ch.newRemains(d.letters), d.waiting
	d.letters, d.waiting = nil, nil
	ch.warn("a queue has ended under a publish without confirms, so the message goes to " + meta.QuarantineQueue)
	ch.b.storingRemains++
	r.try(func() {
		ch.b.storingRemains--
		for _, done := range waiting {
			done(len(r.letters) == 0)
		}
		ch.b.loop.Defer(ch.sendDisplaced)
	})
}
