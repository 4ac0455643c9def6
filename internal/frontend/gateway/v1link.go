package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/manage"
)

// detachWait is how long a detach waits for the outcomes of its link's messages.
const detachWait = 3 * time.Second

var errResumption = unsupported("resuming links")

type linkState uint8

const (
	linkAttaching linkState = iota
	linkAttached
	linkLeaving // the client has sent its detach, and we have yet to answer
	linkFailed  // we have sent a detach with an error
	linkLeft    // we have answered the client's
)

// link is a link of AMQP 1.0, on the loop.
type link struct {
	session    *session
	handle     uint32
	name       string // cut short
	state      linkState
	isIncoming bool
	// attached, if it is set, waits for the answer to the attach.
	attached func()
	// dynamicQueue was declared for the link, and is deleted with it.
	dynamicQueue string
	// deliveryCount counts the link's messages, and may grow to deliveryLimit. The difference is its credit.
	deliveryCount, deliveryLimit uint32

	incomingLink
	outgoingLink
}

func (l *link) credit() uint32 { return uint32(max(int32(l.deliveryLimit-l.deliveryCount), 0)) }

func (l *link) sayFlow() {
	f := l.session.flow()
	f.Handle, f.DeliveryCount, f.LinkCredit, f.Drain = amqp1.Some(l.handle), amqp1.Some(l.deliveryCount), amqp1.Some(l.credit()), l.wantsDrain
	l.session.say(f)
}

// attach answers an attach. If the client will send on the link, the session's later events wait for that.
func (s *session) attach(a *amqp1.Attach, to destination, costBytes int64) {
	err := s.admitLink()
	if s.links[a.Handle] != nil {
		err = errHandleInUse(a.Handle)
	}
	if err != nil {
		s.conn.free(costBytes)
		s.fail(err, 0)
		return
	}
	l := &link{session: s, handle: a.Handle, name: shownText(a.Name), isIncoming: a.Role == amqp1.Sender}
	s.links[a.Handle] = l
	answer := &amqp1.Attach{Name: a.Name, Handle: a.Handle, Role: !a.Role, SenderSettleMode: a.SenderSettleMode, Source: a.Source, Target: a.Target}
	if l.isIncoming {
		r := s.begin(0, false)
		l.attached = func() { r.finish(nil) }
	} else {
		answer.InitialDeliveryCount = amqp1.Some[uint32](0)
	}
	done := func(refusal *amqp.Error) {
		if s.conn.free(costBytes); s.state == channelOpen {
			l.answerAttach(answer, refusal)
		}
		if l.attached != nil {
			l.attached()
		}
	}
	switch {
	case len(a.Unsettled) > 0 || a.IncompleteUnsettled:
		done(errResumption)
	case l.isIncoming:
		l.destination, l.deliveryCount, l.deliveryLimit = to, a.InitialDeliveryCount.Value, a.InitialDeliveryCount.Value
		answer.MaxMessageSize = uint64(s.conn.server.opts.MessageBytesMax)
		l.openTarget(answer, done)
	case a.ReceiverSettleMode == amqp1.ReceiveSecond: // The client would take our answer to mean that its ack is saved.
		done(unsupported("consumers with the rcv-settle-mode second"))
	default:
		l.isSettled, l.messageBytesMax = a.SenderSettleMode == amqp1.SendSettled, a.MaxMessageSize
		l.openSource(answer, a.Properties, done)
	}
}

func (l *link) openTarget(answer *amqp1.Attach, done func(*amqp.Error)) {
	switch {
	case l.isManagement:
		answer.Properties, answer.MaxMessageSize = pairedLink, manage.RequestBytesMax
		done(nil)
	case l.address == nil:
		done(l.refusal)
	default:
		l.declareIfDynamic(&answer.Target.Terminus, l.address.Key, done, func() {
			l.session.work.CheckTarget(l.address.Exchange, l.address.Key, done)
		})
	}
}

func (l *link) openSource(answer *amqp1.Attach, properties amqp1.Map, done func(*amqp.Error)) {
	s, source := l.session, answer.Source
	if source != nil && source.Address == amqp1.ManagementAddress {
		answer.Properties = pairedLink
		s.addReplyLink(l)
		done(nil)
		return
	}
	queue, err := queueOf(source)
	if err != nil {
		done(err)
		return
	}
	l.queue = queue
	source.DistributionMode, source.DefaultOutcome = "move", amqp1.State{Code: amqp1.Released}
	c := broker.Consume{Queue: queue, Tag: fmt.Sprintf("%d:%.240s", l.handle, l.name), NoAck: l.isSettled}
	if priority := properties.Get("rabbitmq:priority"); priority != nil {
		c.Args = amqp.Table{"x-priority": priority}
	}
	l.declareIfDynamic(&source.Terminus, queue, done, func() {
		s.work.Subscribe(c, func(subscription *broker.Subscription, err *amqp.Error) {
			if subscription != nil && s.state == channelOpen {
				s.addConsumer(l, c.Tag, subscription)
			}
			done(err)
		})
	})
}

// queueOf returns the queue that a source names, or a name for a dynamic one.
func queueOf(source *amqp1.Source) (string, *amqp.Error) {
	switch {
	case source == nil: // It asks for a durable subscription by the link's name.
		return "", errResumption
	case len(source.Filter) > 0:
		return "", unsupported("filters and selectors")
	case source.DistributionMode == "copy":
		return "", unsupported("browsing a queue")
	case source.Dynamic:
		return dynamicQueueName(), nil
	}
	address, invalid := amqp1.ParseAddress(source.Address)
	if invalid == nil && !address.IsQueue {
		invalid = amqp1.Errorf(amqp1.InvalidField, "bad address '%.200s': a source must be /queues/NAME", source.Address)
	}
	return address.Key, refusalOf(invalid, amqp.PreconditionFailed)
}

func (l *link) declareIfDynamic(t *amqp1.Terminus, queue string, refuse func(*amqp.Error), next func()) {
	if !t.Dynamic {
		next()
		return
	}
	if slices.Contains(t.Capabilities, "temporary-topic") { // As a queue, it would give each subscriber only some of the messages.
		refuse(unsupported("temporary topics"))
		return
	}
	d := broker.QueueDeclare{Name: queue, Exclusive: true, AutoDelete: !l.isIncoming, IgnoresCounts: true}
	l.session.work.DeclareQueue(d, func(_ broker.QueueInfo, err *amqp.Error) {
		if err != nil {
			refuse(err)
			return
		}
		l.dynamicQueue, t.Address = queue, amqp1.QueueAddress(queue)
		if l.session.state == channelEnded {
			l.discardDynamicQueue()
		}
		next()
	})
}

// discardDynamicQueue is for a link that has ended, and whose queue may still be there.
func (l *link) discardDynamicQueue() {
	if s := l.session; l.dynamicQueue != "" && s.conn.broker != nil { // Otherwise it goes with the connection.
		s.conn.loop.Defer(func() { s.work.Discard(l.dynamicQueue) })
	}
}

// answerAttach refuses a link as AMQP 1.0 says: by an attach that lacks our terminus, and then a detach.
func (l *link) answerAttach(answer *amqp1.Attach, refusal *amqp.Error) {
	s := l.session
	switch {
	case refusal == nil:
	case broker.EndsSession(refusal):
		s.fail(refusal, 0)
		return
	case l.isIncoming:
		answer.Target = nil
	default:
		answer.Source = nil
	}
	if size := len(answer.Append(nil, s.id)); size > s.conn.terms.frameBytesMax {
		s.fail(violation(amqp1.FrameSizeTooSmall, "the answer to an attach takes %d bytes, which is more than the client's max-frame-size", size), 0)
		return
	}
	s.say(answer)
	if l.state = linkAttached; refusal != nil {
		l.fail(refusal)
	} else if l.isIncoming {
		l.grantCredit()
	} else {
		l.useCredit()
	}
}

// fail detaches the link with an error. The session goes on, and keeps the link until the client has answered.
func (l *link) fail(err *amqp.Error) {
	s := l.session
	if l.state != linkAttached {
		return
	}
	s.conn.server.opts.Health.Refused(err.Limit, err.Text)
	s.flushOutcomes()
	l.state = linkFailed
	l.noteFailure()
	s.say(&amqp1.Detach{Handle: l.handle, Closed: true, Error: conditionOf(err)})
}

// takeDetach ends a link, and answers unless that is the answer to our own detach. The session's later events wait, since they may use the handle again.
func (s *session) takeDetach(d *amqp1.Detach) {
	l := s.links[d.Handle]
	if l == nil {
		s.fail(errUnattached(d.Handle), 0)
		return
	}
	r := s.begin(0, false)
	if l.state == linkAttaching {
		l.attached = func() { s.conn.loop.Defer(func() { l.leave(r, d) }) }
	} else {
		l.leave(r, d)
	}
}

// noteFailure follows a detach with an error, from either side.
func (l *link) noteFailure() {
	if l.subscription != nil {
		l.subscription.Fail()
	}
}

func (l *link) leave(r request, d *amqp1.Detach) {
	s, closes := l.session, d.Closed
	if d.Error != nil {
		l.noteFailure()
	}
	answer := func() {
		if !r.finish(nil) {
			return
		}
		if s.flushOutcomes(); l.state == linkLeaving {
			l.state = linkLeft
			s.say(&amqp1.Detach{Handle: l.handle, Closed: closes})
		}
		delete(s.links, l.handle)
		s.releaseLinks(1)
	}
	ended := func() {
		if l.dynamicQueue == "" {
			answer()
			return
		}
		s.work.DeleteQueue(l.dynamicQueue, false, false, func(_ int, err *amqp.Error) {
			if err != nil {
				l.discardDynamicQueue()
			}
			answer()
		})
	}
	if l.state = max(l.state, linkLeaving); l.isIncoming {
		l.awaitOutcomes(ended)
	} else {
		l.unsubscribe(ended)
	}
}

// errQueueDeleted detaches a link whose queue has gone.
func errQueueDeleted(queue string) *amqp.Error {
	return refusalOf(amqp1.Errorf(amqp1.ResourceDeleted, "queue '%s' has been deleted", queue), amqp.NotFound)
}
