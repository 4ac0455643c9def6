package device

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/queue"
)

const (
	retryPause = time.Second
	// willPatience is how long a successor waits for a will whose subscribers' queues do not answer.
	willPatience = time.Second
	// claimFreshFor is less than it takes to mark a node as down. A slower answer to a claim may be out of date.
	claimFreshFor = 250 * time.Millisecond
)

// An errand has the metadata forget a connection that has ended, and first sends its will if that is due.
// It tries for as long as the node runs. After that the metadata gives the will to another.
type errand struct {
	broker.BaseSink
	hub   *Hub
	owner meta.Owner
	// hasBegun says that a command or the will is on its way.
	hasBegun bool
	// isOverdue says that nobody waits for it any longer.
	isOverdue bool
	fate      fate
	waiting   []func(fate)

	will    *meta.ClaimedWill
	sender  *broker.Conn
	channel *broker.Channel
	// hasLost says that an outage has ended the last attempt to send the will, and hasTried that there has been one.
	hasLost, hasTried bool
}

// withID lets a queue with de-duplication store only the first copy of a will that reaches it. Nothing else can stop the copy
// that a stalled sender had begun to publish, which would follow both another sender's and the client's next state.
func (h *Hub) withID(will amqp.Message) amqp.Message {
	return will.WithHeader(will.Header().WithField(queue.DedupHeader, h.randomText()+h.randomText()+h.randomText()))
}

// checkRoomForWill keeps clients that come and go while publishers are blocked from filling the node and the metadata with wills.
func (h *Hub) checkRoomForWill(vhost string) *amqp.Error {
	if h.sending[vhost] < sendingMax {
		return nil
	}
	return amqp.Errorf(amqp.ResourceError, "%d wills of vhost '%s' are waiting in this node, since publishers are blocked or a subscriber's queue is unavailable", sendingMax, vhost)
}

func (h *Hub) errandFor(o meta.Owner) *errand {
	if h.errands[o] == nil {
		h.errands[o] = &errand{hub: h, owner: o, fate: fate{OwedWill: meta.OwedWill{Sender: h.self}}}
	}
	return h.errands[o]
}

// await has done, which may be nil, called once the will has been sent, has had its time, or has turned out not to be this node's to send.
func (e *errand) await(done ...func(fate)) *errand {
	for _, f := range done {
		switch {
		case f == nil:
		case e.isOverdue:
			e.hub.loop.Defer(func() { f(e.fate) })
		default:
			e.waiting = append(e.waiting, f)
		}
	}
	return e
}

func (e *errand) release() {
	waiting := e.waiting
	e.waiting, e.isOverdue = nil, true
	for _, done := range waiting {
		done(e.fate)
	}
}

func (e *errand) end(f fate) {
	delete(e.hub.errands, e.owner)
	e.fate = f
	e.release()
}

// endWith takes an answer of the metadata that leaves this node nothing to send.
func (e *errand) endWith(r meta.Result) {
	if r.OwedWill != nil {
		e.end(fate{OwedWill: *r.OwedWill})
	} else {
		e.end(fate{IsSent: true})
	}
}

// insist applies a command that may be repeated.
func (e *errand) insist(cmd meta.Command, done func(meta.Result)) {
	e.hub.metadata.DoIf(cmd, nil, func(r meta.Result, err error) {
		if err != nil {
			e.hub.loop.After(retryPause, func() { e.insist(cmd, done) })
			return
		}
		done(r)
	})
}

// forget drops the will, unless another node has begun to send it.
func (e *errand) forget() {
	e.hasBegun = true
	e.insist(meta.DetachDevice{Owner: e.owner, HasSentWill: e.fate.IsSent}, e.endWith)
}

// claim sends the will, if there is one and this node is to. One that it is refused only because it is down comes again in a roll call.
func (e *errand) claim() {
	if e.hasBegun {
		return
	}
	e.hasBegun = true
	e.askForWill(true)
}

// askForWill with mayAskAgain does not trust a slow answer. This node may have stalled meanwhile, and another may have sent the will.
func (e *errand) askForWill(mayAskAgain bool) {
	askedAt := e.hub.loop.Now()
	e.insist(meta.ClaimWill{Owner: e.owner, Sender: e.hub.self}, func(r meta.Result) {
		switch {
		case r.Will == nil:
			e.endWith(r)
		case r.Will.IsRefused:
			e.hub.log.Info("dropped an MQTT will that its user may no longer publish", "vhost", r.Will.Client.VHost, "client_id", r.Will.Client.Name, "user", r.Will.Author.Name)
			e.hub.broker.NoteRefusedWill(r.Will.Presence)
			e.endWith(r)
		case mayAskAgain && e.hub.loop.Now()-askedAt > claimFreshFor:
			e.askForWill(false)
		default:
			e.hub.loop.After(willPatience, e.release)
			e.send(r.Will)
		}
	})
}

// send waits for a queue through an outage of any length. Another attempt would repeat it for all other queues.
func (e *errand) send(will *meta.ClaimedWill) {
	sender, err := e.hub.broker.ConnectAsAuthor(will.Presence)
	if err != nil { // This node's list of users is older or newer than the claim's. The metadata decides.
		e.hub.loop.After(retryPause, func() { e.askForWill(true) })
		return
	}
	mayRepeat := will.MayRepeat || e.hasTried
	e.will, e.sender, e.channel, e.hasLost, e.hasTried = will, sender, sender.OpenSession(e), false, true
	e.hub.sending[will.Client.VHost]++
	e.channel.PublishWill(will.Will, will.RetainsWill, mayRepeat)
}

// urge tells the sender of a will that a successor's acks wait for it. Nothing else may be able to make the room that it needs.
// It is repeated for as long as that holds, and so may be lost.
func (h *Hub) urge(p meta.Predecessor) {
	switch {
	case p.Sender == h.self:
		h.urged(p.Owner)
	case h.isSeventh():
		h.urges.Ask(p.Sender.Node, p.Owner, retryPause, func(struct{}, bool) {})
	}
}

func (h *Hub) urged(o meta.Owner) {
	if e := h.errands[o]; e != nil && e.channel != nil {
		e.channel.UrgeWill(e.will.Will)
	}
}

// Failed implements broker.Sink. The will has met a permission that refuses it.
func (e *errand) Failed(err *amqp.Error) { e.Refused(err) }

// GaveUp implements broker.Sink.
func (e *errand) GaveUp() { e.hasLost = true }

// Refused implements broker.Sink.
func (e *errand) Refused(err *amqp.Error) {
	e.hub.log.Warn("an MQTT will was refused", "vhost", e.will.Client.VHost, "client_id", e.will.Client.Name, "reason", err.Text)
}

// Published implements broker.Sink. A queue that refuses a will because it is full has decided so, and the others have it already.
func (e *errand) Published(_ uint64, _ int, isSaved bool) {
	e.hub.loop.Defer(func() {
		e.sender.Close(nil)
		vhost := e.will.Client.VHost
		if e.hub.sending[vhost]--; e.hub.sending[vhost] == 0 {
			delete(e.hub.sending, vhost)
		}
		if !isSaved && e.hasLost {
			e.hub.loop.After(retryPause, func() { e.askForWill(true) })
			return
		}
		e.hub.stats.Wills++
		e.fate.IsSent = true
		e.release()
		e.forget()
	})
}
