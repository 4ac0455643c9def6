package device

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

// One command has the retained messages among at most so many publishes, and ends with the one that takes it to so many bytes.
const (
	retainedBatchMax   = 256
	retainedBatchBytes = 32 << 10
)

var errNotSaved = amqp.Errorf(amqp.InternalError, "a message is not known to be saved: a subscriber's queue is full, or has no majority")

var errUnclaimed = amqp.Errorf(amqp.PreconditionFailed, "its client has left without waiting for the CONNACK, and may have retained a later one elsewhere")

// publishes are those that the broker has been given. MQTT answers them in order.
type publishes struct {
	// unanswered begins with the one whose tag follows answeredTag.
	unanswered  []publish
	answeredTag uint64
	// unreleased has the identifiers of those with QoS 2, until their PUBREL.
	unreleased *idSet // nil until the first
	receipts   receipts
	// refusal is the reason for the answer that comes next, if it has one.
	refusal *amqp.Error
	// hasLostOne says that one which asked for an answer will get none, and so neither will any later.
	hasLostOne bool
}

// idSet is a set of packet identifiers. It takes 8 KiB however many a client leaves in it.
type idSet [1 << 16 / 64]uint64

func (s *idSet) has(id uint16) bool { return s != nil && s[id/64]&(1<<(id%64)) != 0 }
func (s *idSet) add(id uint16)      { s[id/64] |= 1 << (id % 64) }

func (s *idSet) remove(id uint16) {
	if s != nil {
		s[id/64] &^= 1 << (id % 64)
	}
}

type publish struct {
	costBytes int64
	sum       uint32 // if it wantsReceipt
	id        uint16
	qos       byte

	isSettled, wantsReceipt bool
}

// isRepeat reports whether a publish needs only its answer.
func (p *publishes) isRepeat(packet *mqtt.Packet) bool {
	return packet.QoS == 2 && (p.unreleased.has(packet.ID) || p.receipts.covers(packet))
}

func (c *Conn) publish(r request) {
	p := &c.publishes
	p.unanswered = append(p.unanswered, publish{costBytes: r.costBytes, id: r.ID, qos: r.QoS})
	tag := p.answeredTag + uint64(len(p.unanswered))
	c.Working(1)
	if p.isRepeat(r.Packet) {
		p.noteUnreleased(r.ID)
		c.Published(tag, 0, true)
		return
	}
	if r.QoS == 2 {
		p.noteUnreleased(r.ID)
		delete(p.receipts, r.ID)
		if this := &p.unanswered[len(p.unanswered)-1]; !c.session.isClean {
			this.sum, this.wantsReceipt = sumOf(r.Packet), true
		}
	}
	c.channel.PublishFromDevice(r.Message, c.will, r.Retains, r.QoS == 0, tag)
}

func (p *publishes) noteUnreleased(id uint16) {
	if p.unreleased == nil {
		p.unreleased = new(idSet)
	}
	p.unreleased.add(id)
}

// Refused implements broker.Sink.
func (c *Conn) Refused(err *amqp.Error) { c.publishes.refusal = err }

// GaveUp implements broker.Sink.
func (*Conn) GaveUp() {}

// Published implements broker.Sink.
func (c *Conn) Published(tag uint64, _ int, isSaved bool) {
	p := &c.publishes
	this, refusal := &p.unanswered[tag-p.answeredTag-1], p.refusal
	this.isSettled, p.refusal = true, nil
	c.Working(-1)
	c.noteProgress()
	if !isSaved && this.qos > 0 {
		p.hasLostOne = true
		c.fail(cmp.Or(refusal, errNotSaved))
	}
	for len(p.unanswered) > 0 && p.unanswered[0].isSettled {
		switch first := p.unanswered[0]; first.qos {
		case 1:
			c.answer(mqtt.Answer(mqtt.PubAck, first.id))
		case 2:
			if first.wantsReceipt && !p.hasLostOne && p.unreleased.has(first.id) { // What follows a lost one must follow its repeat too.
				p.receipts.add(first.id, first.sum)
			}
			c.answer(mqtt.Answer(mqtt.PubRec, first.id))
		}
		c.Free(p.unanswered[0].costBytes) // Only now, since that is what bounds this list.
		p.unanswered, p.answeredTag = p.unanswered[1:], p.answeredTag+1
	}
	if len(p.unanswered) == 0 {
		p.unanswered = nil
	}
	if p.unanswered == nil && c.hasDisconnected {
		c.hub.loop.Defer(c.advanceEnd)
	}
}

// retainNext gives the metadata the retained ones among the publishes that the backlog begins with. They are routed only
// afterwards, so a subscription that is made meanwhile gets each in one way or the other.
func (c *Conn) retainNext() {
	if c.attachedAt == 0 { // It may have waited in a cut for any time, and no claim fences it.
		c.Note("did not retain an MQTT message", errUnclaimed)
		c.backlog[0].Retains = false
		return
	}
	cmd, bytes := meta.PutRetained{VHost: c.client.VHost, Holder: c.owner}, 0
	for i, r := range c.backlog[:min(len(c.backlog), retainedBatchMax)] {
		isRepeat := c.publishes.isRepeat(r.Packet) || r.QoS == 2 && slices.ContainsFunc(c.backlog[:i], func(earlier request) bool { return earlier.ID == r.ID })
		if r.Type != mqtt.Publish || isRepeat || bytes >= retainedBatchBytes || c.followsAWill(r.Message) {
			break
		}
		var kept amqp.Message
		err := c.broker.MayPublish(r.Message)
		if err == nil && r.Retains {
			kept, err = c.retainedFormOf(r.Packet)
		}
		if err != nil && i == 0 {
			c.Failed(err)
			return
		} else if err != nil {
			break
		}
		if r.Retains {
			cmd.Messages, bytes, c.backlog[i].retention = append(cmd.Messages, kept), bytes+len(kept), retaining
		}
	}
	wanted := func() error {
		if c.state >= aborted {
			return meta.ErrWithdrawn
		}
		return nil
	}
	c.isBusy = true
	c.Working(1)
	c.hub.metadata.DoIf(cmd, wanted, func(_ meta.Result, err error) {
		c.Working(-1)
		if err != nil {
			c.fail(fromMetadata(err))
		}
		for i := range min(len(c.backlog), retainedBatchMax) {
			if r := &c.backlog[i]; r.retention == retaining {
				r.retention = retained
			}
		}
		c.isBusy = false
		c.Resume()
	})
}

// retainedFormOf returns what the metadata is to keep of a publish. One with QoS 0 that is too large is still passed on, and only clears its topic.
func (c *Conn) retainedFormOf(p *mqtt.Packet) (amqp.Message, *amqp.Error) {
	m := p.Message
	tooLarge := meta.CheckRetainedSize(m, c.hub.metadata.Cluster().Upgrade.Active)
	if tooLarge == nil {
		return m, nil
	}
	err := amqp.Errorf(amqp.PreconditionFailed, "%w", tooLarge).AsMistake()
	if p.QoS > 0 {
		return nil, err
	}
	c.Note("did not retain an MQTT message", err)
	return amqp.NewMessage(mqtt.Exchange, string(m.RoutingKey()), m.Header(), nil), nil
}
