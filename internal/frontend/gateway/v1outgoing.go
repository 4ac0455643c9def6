package gateway

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// outgoing is a session's state for the messages that it sends.
type outgoing struct {
	consumers map[string]*link // by consumer tag
	// window is how many more frames the client takes, and waiting has what it has no room for, in order.
	window, nextOutgoingID uint32
	waiting                []transfer
	windowWatch            *loop.Timer
	// crowdingSince is when the first of waiting became so, or the node last had room, whichever is later.
	crowdingSince time.Duration
	// withholdsCredit says that the queues are not told of the links' credit: see giveBackWaiting.
	withholdsCredit bool
	// deliveries counts those that have begun. A delivery-id is the low half of its number.
	deliveries uint64
	unsettled  unsettled
	// deliveryTag is where a frame's tag is put together.
	deliveryTag [4]byte
}

// outgoingLink is the state of a link on which the client receives.
type outgoingLink struct {
	subscription    *broker.Subscription // nil for the replies to management requests
	consumerTag     string
	queue           string
	isSettled       bool
	messageBytesMax uint64 // zero for any
	// lastSentTag is the last delivery that the writer has been given whole.
	lastSentTag uint64
	// waiting counts its transfers that wait for the session's window. A flow must not pass them.
	waiting              int
	wantsDrain, owesFlow bool
	// unsettled counts the deliveries that the client has yet to settle. orphaned is set once the queue has ended.
	unsettled int
	orphaned  *loop.Timer
	// replies wait for credit.
	replies []transfer
}

// transfer is what remains to be sent of a message.
type transfer struct {
	link *link
	amqp1.Outgoing
	label    transferLabel
	hasBegun bool
	// These are set if it has to wait for the window.
	waitsSince  time.Duration
	pinnedBytes int

	// These are for a message from a queue.
	tag         uint64
	lease       broker.Lease
	redelivered bool
	// A reply is charged for until it is sent, and until then its request counts as unanswered on requestLink.
	chargedBytes int64
	requestLink  *link
}

// transferLabel is what all the frames of a delivery say.
type transferLabel struct {
	id        uint32
	handle    uint16
	attempts  uint32 // only for an output of the kind outWhole
	isSettled bool
}

// appendStart appends a frame up to its payload. The caller lends room for the tag, which would otherwise be allocated.
func (t transferLabel) appendStart(b []byte, channel uint16, tag *[4]byte, payloadBytes int, hasMore bool) []byte {
	binary.BigEndian.PutUint32(tag[:], t.id)
	p := amqp1.Transfer{
		Handle: uint32(t.handle), DeliveryID: amqp1.Some(t.id), DeliveryTag: tag[:],
		MessageFormat: amqp1.Some[uint32](0), Settled: t.isSettled, More: hasMore,
	}
	return p.AppendStart(b, channel, payloadBytes)
}

// beginDelivery numbers a delivery whose first frame is about to be sent. A reply has no tag.
func (s *session) beginDelivery(l *link, tag uint64) transferLabel {
	label := transferLabel{id: uint32(s.deliveries), handle: uint16(l.handle), isSettled: l.isSettled || tag == 0}
	if !label.isSettled {
		s.unsettled.add(s.deliveries, tag, l)
		l.unsettled++
	}
	s.deliveries++
	return label
}

// transferFrame is what an output of the kind outTransfer has before and after its part of the body.
type transferFrame struct {
	head, tail []byte
	flagAt     int  // an index into head, or zero in a message's later frames
	hasMore    bool // it is not the message's last
	room       [192]byte
}

func (s *session) addConsumer(l *link, tag string, subscription *broker.Subscription) {
	if s.consumers == nil {
		s.consumers = map[string]*link{}
	}
	s.consumers[tag], l.consumerTag, l.subscription = l, tag, subscription
}

// takeCredit takes the client's flow.
func (l *link) takeCredit(f *amqp1.Flow) {
	if f.LinkCredit.Set {
		l.deliveryLimit = f.DeliveryCount.Value + min(f.LinkCredit.Value, math.MaxInt32)
	}
	l.wantsDrain, l.owesFlow = f.Drain, l.owesFlow || f.Echo && !f.Drain
	if l.state == linkAttached {
		l.useCredit()
	}
}

func (l *link) useCredit() {
	switch {
	case l.subscription == nil || l.orphaned != nil:
		if l.sendReplies(); l.wantsDrain {
			l.drained()
		}
	case !l.session.withholdsCredit || l.credit() == 0:
		if l.subscription.SetCredit(int(l.credit())); l.wantsDrain {
			l.subscription.Drain(l.drained)
		}
	}
	l.sayOwedFlow()
}

func (l *link) drained() {
	l.deliveryCount += l.credit()
	l.owesFlow = true
	l.sayOwedFlow()
}

func (l *link) sayOwedFlow() {
	if l.owesFlow && l.waiting == 0 && l.state == linkAttached {
		l.owesFlow = false
		l.sayFlow()
	}
}

// Deliver implements broker.Sink. What is not sent goes back when the link or the session ends.
func (s *session) Deliver(d broker.Delivery) {
	if s.state != channelOpen {
		return
	}
	s.noteJob()
	l, scratch := s.consumers[d.ConsumerTag], &s.conn.server.head
	if len(s.waiting) == 0 && s.window > 0 && l.surelyTakesWhole(d.Message) {
		s.sendWhole(l, &d)
		return
	}
	t := transfer{link: l, tag: d.Tag, lease: d.Lease, redelivered: d.Redelivered}
	t.Outgoing = amqp1.Export(scratch[:0], d.Message, d.Redelivered, uint32(d.Attempts))
	if size := uint64(t.bytes()); l.messageBytesMax > 0 && size > l.messageBytesMax {
		s.unfitTag = d.Tag // See fits.
		s.fail(amqp.Errorf(amqp.ContentTooLarge, "a message of %d bytes is larger than its link's max-message-size (%d)", size, l.messageBytesMax), 0)
		return
	}
	s.send(&t)
}

func (l *link) surelyTakesWhole(m amqp.Message) bool {
	most := amqp1.ExportedBytesMax(m)
	return most+amqp1.TransferOverheadMax <= l.session.conn.terms.frameBytesMax && (l.messageBytesMax == 0 || uint64(most) <= l.messageBytesMax)
}

// sendWhole leaves the conversion of a message to the writer.
func (s *session) sendWhole(l *link, d *broker.Delivery) {
	label := s.beginDelivery(l, d.Tag)
	label.attempts = uint32(d.Attempts)
	l.deliveryCount++
	s.nextOutgoingID++
	s.window--
	l.lastSentTag, s.sentTag = d.Tag, d.Tag
	s.conn.push(output{
		kind: outWhole, channel: s.id, tag: d.Tag, transfer: label,
		redelivered: d.Redelivered, lease: d.Lease, message: d.Message, passTo: s.channel,
	})
}

func (t *transfer) bytes() int { return len(t.Head) + len(t.Body) + len(t.Tail) }

// send uses one credit of the transfer's link.
func (s *session) send(t *transfer) {
	t.link.deliveryCount++
	sizeBytes := t.bytes()
	if len(s.waiting) > 0 || !s.sendFrames(t) {
		t.Head = slices.Clone(t.Head)
		if len(t.Body) < writeBytes { // See detach.
			t.Body = slices.Clone(t.Body)
		}
		if t.waitsSince, t.pinnedBytes = s.conn.loop.Now(), sizeBytes; len(s.waiting) == 0 {
			s.crowdingSince = t.waitsSince
		}
		s.waiting = append(s.waiting, *t)
		s.conn.awaitingWindowBytes += sizeBytes
		t.link.waiting++
		s.watchWindow()
	}
}

func (s *session) sendWaiting() {
	for len(s.waiting) > 0 && s.sendFrames(&s.waiting[0]) {
		l := s.waiting[0].link
		s.conn.awaitingWindowBytes -= s.waiting[0].pinnedBytes
		s.waiting[0], s.crowdingSince = transfer{}, s.conn.loop.Now()
		if s.waiting = s.waiting[1:]; len(s.waiting) == 0 {
			s.waiting = nil
		}
		l.waiting--
		l.sayOwedFlow()
	}
}

// sendFrames sends as much of t as the window takes, and reports whether that was all.
func (s *session) sendFrames(t *transfer) (isDone bool) {
	o := output{kind: outTransfer, tag: t.tag, lease: t.lease, redelivered: t.redelivered}
	if t.tag != 0 {
		o.passTo = s.channel
	}
	if isDone = t.link.state != linkAttached; isDone { // Nothing is sent, but the broker must hear of each tag in order.
		o.frame = new(transferFrame)
		s.conn.push(o)
	}
	for ; !isDone && s.window > 0; s.window-- {
		o.frame, o.message = s.cutFrame(t)
		s.conn.push(o)
		s.nextOutgoingID++
		isDone = !o.frame.hasMore
	}
	if isDone {
		s.sentTag = max(s.sentTag, t.tag)
		s.refund(t)
	}
	return isDone
}

// cutFrame takes the next frame off t.
func (s *session) cutFrame(t *transfer) (f *transferFrame, body []byte) {
	l, room := t.link, s.conn.terms.frameBytesMax-amqp1.TransferOverheadMax
	cut := func(rest *[]byte) (part []byte) {
		n := min(len(*rest), room)
		part, *rest, room = (*rest)[:n], (*rest)[n:], room-n
		return part
	}
	f = new(transferFrame)
	head := cut(&t.Head)
	body = cut(&t.Body)
	f.tail = cut(&t.Tail)
	if f.hasMore = t.bytes() > 0; !f.hasMore {
		l.lastSentTag = t.tag
	}
	isFirst := !t.hasBegun
	if isFirst {
		t.hasBegun, t.label = true, s.beginDelivery(l, t.tag)
	}
	f.head = t.label.appendStart(f.room[:0], s.id, &s.deliveryTag, len(head)+len(body)+len(f.tail), f.hasMore)
	if isFirst && t.tag != 0 {
		f.flagAt = len(f.head) + t.FlagAt
	}
	f.head = append(f.head, head...)
	return f, body
}

// takeDisposition settles the deliveries that the client names. It may name some that are settled already.
func (s *session) takeDisposition(e *event) {
	if e.err != nil {
		s.fail(e.err, 0)
		return
	}
	d := &e.delivery
	first := int64(s.deliveries) + int64(int32(d.id-uint32(s.deliveries)))
	s.unsettled.take(first, first+int64(int32(d.lastID-d.id)), func(tag uint64, l *link) {
		s.work.Settle(tag, false, e.outcome)
		l.unsettled--
		l.reviewOrphan()
	})
	if !d.isSettled {
		s.say(&amqp1.Disposition{Role: amqp1.Sender, First: d.id, Last: d.lastID, Settled: true, State: amqp1.State{Code: d.state}})
	}
}

// orphanPatience is how long a link whose queue has ended may go without settling anything.
const orphanPatience = time.Minute

// Cancelled implements broker.Sink. A library answers a detach by itself, and its application can settle nothing after that.
// So the link stays until it holds nothing. If its client settles no more, it is detached all the same, and its queue keeps those jobs.
func (s *session) Cancelled(consumerTag string) {
	l := s.consumers[consumerTag]
	if l == nil {
		return
	}
	l.orphaned = s.conn.loop.After(orphanPatience, l.detachOrphan)
	l.reviewOrphan()
	if l.state == linkAttached && l.wantsDrain && l.credit() > 0 {
		l.drained()
	}
}

// reviewOrphan follows each settlement.
func (l *link) reviewOrphan() {
	switch {
	case l.orphaned == nil:
	case l.unsettled > 0:
		l.session.conn.loop.Reset(l.orphaned, orphanPatience)
	default:
		l.orphaned.Stop()
		l.session.conn.loop.Defer(l.detachOrphan)
	}
}

func (l *link) detachOrphan() {
	if l.session.state == channelOpen {
		l.fail(errQueueDeleted(l.queue))
	}
}

// unsubscribe gives back all that the link holds, and then calls done. What the writer has goes back only once
// it has been sent, lest its repeat come first.
func (l *link) unsubscribe(done func()) {
	s := l.session
	if l.subscription == nil {
		l.dropReplies()
		s.sendWaiting()
		done()
		return
	}
	l.orphaned.Stop()
	lastSeen := s.LastBegun()
	l.subscription.Stop(l.lastSentTag)
	s.sendWaiting()
	s.conn.push(output{kind: outMark, written: func() {
		s.conn.afterSending(func() {
			delete(s.consumers, l.consumerTag)
			s.unsettled.forget(l)
			l.subscription.Close(lastSeen, func(*amqp.Error) { done() })
		})
	}})
}
