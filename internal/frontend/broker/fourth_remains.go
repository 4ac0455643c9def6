package broker

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// This is for the deliveries of queues that follow version.Fourth.
//
// A commit that fails gives its jobs back. One whose queue has been deleted cannot come again, and no frame says which letters are its results.
// So all that were not stored go to the quarantine, before the client hears of the failure. See journal/bugs/refused-commit-loses-a-deleted-sources-result.md.

// remains are the letters of a commit that both settles and publishes.
type remains struct {
	ch      *Channel
	letters []letter
	// isStored has the numbers of those that were saved outside an atomic commit.
	isStored map[uint64]bool
	// refusal is what one of them has met. It fails the channel once they are kept.
	refusal *amqp.Error
	// hasOrphan says that a job may be unable to come again, and hasAsked that the sources have been asked since the failure.
	hasOrphan, hasAsked bool
	retries             int
	// waiting is not empty while the letters are being stored.
	waiting []func()
}

// newRemains returns nil if the commit's queues are all sure to outlast it.
func (ch *Channel) newRemains(letters []letter) *remains {
	if !ch.publisher.atomic.mayHaveOrphans() {
		return nil
	}
	return &remains{ch: ch, letters: letters}
}

// remains returns those of the commit that is under way, if any.
func (ch *Channel) remains() *remains {
	if ch.tx == nil {
		return nil
	}
	return ch.tx.remains
}

// noteOrphans precedes the loss of the commit's settlements. A job that had gone back counts too, since nobody knows if another worker had it.
// It may be called on nil.
func (r *remains) noteOrphans() {
	mayBeOrphan := func(s settlement) bool { return s.removes() && s.delivery.IsOfDeletedQueue() }
	if r != nil && slices.ContainsFunc(r.ch.tx.underWay, mayBeOrphan) {
		r.hasOrphan = true
	}
}

// noteStored may be called on nil.
func (r *remains) noteStored(l *letter) {
	if r == nil {
		return
	}
	if r.isStored == nil {
		r.isStored = map[uint64]bool{}
	}
	r.isStored[l.number] = true
}

// keep follows the failure of the commit.
func (r *remains) keep(err *amqp.Error, done func()) {
	goOn := func() {
		if r.noteOrphans(); !r.hasOrphan {
			done()
			return
		}
		r.store(done)
	}
	if r.hasAsked || err == errNoSource || err == errUndecided {
		goOn()
		return
	}
	r.askSources(r.ch.b.withinCloseWait(goOn))
}

// keepAtClose does not wait for the commit to fail, since its target may not answer before this node stops. It may be called on nil.
func (r *remains) keepAtClose() {
	if r.noteOrphans(); r != nil && r.hasOrphan {
		r.store(func() {})
	}
}

// isStoring may be called on nil.
func (r *remains) isStoring() bool { return r != nil && len(r.waiting) > 0 }

// IsKeepingRemains reports whether a commit's messages are on their way to the quarantine. A node that stops waits for them.
func (b *Broker) IsKeepingRemains() bool { return b.storingRemains > 0 }

// store puts the unsaved letters in the quarantine, or joins the call that is doing so.
func (r *remains) store(done func()) {
	if r.waiting = append(r.waiting, done); len(r.waiting) > 1 {
		return
	}
	r.letters = slices.DeleteFunc(slices.Clone(r.letters), func(l letter) bool {
		return r.isStored[l.number] || len(l.message.Exchange()) == 0 && l.keysIn == nil && isReplyAddress(view(l.message.RoutingKey()))
	})
	if len(r.letters) > 0 {
		r.ch.warn("a commit has failed with a job of a deleted queue, so its messages go to " + meta.QuarantineQueue)
	}
	r.ch.b.storingRemains++
	r.try(func() {
		r.ch.b.storingRemains--
		waiting := r.waiting
		r.waiting = nil
		for _, done := range waiting {
			done()
		}
	})
}

// askSources lets this node learn of their deletion.
func (r *remains) askSources(done func()) {
	asked, awaited := map[ident.Group]bool{}, 1
	answered := func(isDeleted bool) {
		r.hasOrphan = r.hasOrphan || isDeleted
		if awaited--; awaited == 0 {
			done()
		}
	}
	for _, s := range r.ch.tx.underWay {
		if g := s.delivery.Group(); s.removes() && !asked[g] {
			asked[g] = true
			awaited++
			s.delivery.AskIfDeleted(r.ch.conn.vhost, answered)
		}
	}
	answered(false)
}

// try waits for room and for the quarantine for as long as the client waits for its answer.
func (r *remains) try(done func()) {
	ch := r.ch
	again := func() {
		if !ch.isOpen() {
			done()
			return
		}
		ch.b.loop.After(retryPauses.Pause(r.retries), func() { r.try(done) })
		r.retries++
	}
	switch {
	case len(r.letters) == 0:
		done()
	case !r.hasRoom():
		again()
	default:
		ch.b.metadata.Do(meta.DeclareQueue{VHost: ch.conn.vhost, Name: meta.QuarantineQueue, Durable: true}, func(result meta.Result, err error) {
			if err != nil || !r.hasRoom() {
				again()
				return
			}
			charged := r.charge()
			r.send(result.Queue, func() {
				if charged.bytes > 0 {
					ch.conn.vhostTenant.noteStored(charged)
				}
				if len(r.letters) > 0 {
					again()
				} else {
					done()
				}
			})
		})
	}
}

func (r *remains) hasRoom() bool {
	return !r.ch.b.tenants.hasRivals && !r.ch.conn.vhostTenant.isOverfull()
}

// charge takes the room for all the letters at once, so that the next commit finds it gone.
func (r *remains) charge() storedSize {
	var size storedSize
	for _, l := range r.letters {
		size.bytes += int64(len(l.message))
	}
	return r.ch.publisher.chargeStorage(size)
}

// isOverfull reports whether a vhost stores twice its limit. Until then it takes all the remains of a commit, which might otherwise never fit.
func (t *tenant) isOverfull() bool {
	return t.bounded && (t.others.Stored.Bytes+t.published.total())/2 >= t.limitBytes
}

// send stores the letters in order, a stride at a time. It stops at a failure, and leaves those that are unsaved.
func (r *remains) send(quarantine *meta.Queue, done func()) {
	if len(r.letters) == 0 {
		done()
		return
	}
	ch, batch := r.ch, r.letters[:min(len(r.letters), commitStride)]
	awaited := len(batch)
	var unsaved []letter
	for _, l := range batch {
		answer := confirmFunc(func(err error) {
			if err != nil {
				unsaved = append(unsaved, l)
			}
			if awaited--; awaited > 0 {
				return
			}
			if r.letters = r.letters[len(batch):]; len(unsaved) > 0 {
				r.letters = append(unsaved, r.letters...)
				done()
				return
			}
			r.send(quarantine, done)
		})
		ch.b.handle(quarantine).Publish(l.asUncommitted(), len(l.message.Body()), queue.Terms{Options: queue.FromWorker}, answer, 0)
	}
}

func (l *letter) noteRoute(route *routing.Route) {
	if len(l.message.Exchange()) == 0 {
		return
	}
	if mark := l.markFor(route); mark != uncommitted || l.goesTo == "" {
		l.goesTo = mark
	}
}

func (l *letter) markFor(route *routing.Route) string {
	mark := append(make([]byte, 0, amqp.ShortStringMax), uncommitted...)
	onlyServerNamed := true // Whoever uses one such queue has the permission for them all, so their names guard nothing.
	fits := func(name string) bool {
		onlyServerNamed = onlyServerNamed && strings.HasPrefix(name, "amq.")
		mark = strconv.AppendQuote(mark, name)
		return len(mark) <= amqp.ShortStringMax
	}
	if route.TooCostly() {
		return uncommittedForAny
	}
	for _, t := range route.Queues {
		if !fits(strings.TrimPrefix(t.Name, meta.DelayQueuePrefix)) {
			return uncommittedForAny
		}
	}
	if route.ByName {
		for _, name := range append(l.moreKeys(), view(l.message.RoutingKey())) {
			if !isReplyAddress(name) && !fits(name) {
				return uncommittedForAny
			}
		}
	}
	if onlyServerNamed && len(mark) > len(uncommitted) {
		return uncommittedForAny
	}
	return string(mark)
}

// asUncommitted returns the letter as the quarantine keeps it.
func (l *letter) asUncommitted() amqp.Message {
	mark := cmp.Or(l.goesTo, uncommittedForAny)
	if len(l.message.Exchange()) == 0 {
		if mark = l.markFor(&routing.Route{ByName: true}); mark == uncommittedForAny && l.keysIn == nil && !strings.HasPrefix(view(l.message.RoutingKey()), "amq.") {
			mark = uncommitted // Its key names its only queue.
		}
	}
	return l.stored().Quarantined(mark)
}
