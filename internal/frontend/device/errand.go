package device

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

const (
	retryPause = time.Second
	// willPatience is how long a successor waits for a will whose subscribers' queues do not answer.
	willPatience = time.Second
)

// An errand has the metadata forget a connection that has ended, and first sends its will if that is due.
// It tries for as long as the node runs. After that the metadata gives the will to another.
type errand struct {
	broker.BaseSink
	hub   *Hub
	owner meta.Owner
	// hasBegun says that a command or the will is on its way. seizes says that the will is to be taken from any other sender.
	hasBegun, seizes bool
	// isOverdue says that nobody waits for it any longer.
	isOverdue bool
	isSent    bool
	waiting   []func(isSent bool)

	will    *meta.Presence
	sender  *broker.Conn
	hasLost bool // the last attempt, to an outage
}

func (h *Hub) errandFor(o meta.Owner) *errand {
	if h.errands[o] == nil {
		h.errands[o] = &errand{hub: h, owner: o}
	}
	return h.errands[o]
}

// await has done, which may be nil, called once the will can no longer replace a retained message, and has been sent or has had its time.
func (e *errand) await(done ...func(isSent bool)) *errand {
	for _, f := range done {
		switch {
		case f == nil:
		case e.isOverdue:
			e.hub.loop.Defer(func() { f(e.isSent) })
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
		done(e.isSent)
	}
}

func (e *errand) end() {
	delete(e.hub.errands, e.owner)
	e.isSent = true
	e.release()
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

// forget drops the will, if there is one.
func (e *errand) forget() {
	e.hasBegun = true
	e.insist(meta.DetachDevice{Owner: e.owner}, func(meta.Result) { e.end() })
}

// claim sends the will, if there is one and this node is to.
func (e *errand) claim(seizes bool) {
	if e.seizes = e.seizes || seizes; e.hasBegun {
		return
	}
	e.hasBegun = true
	cmd := meta.ClaimWill{Owner: e.owner, Sender: e.hub.self, Seizes: e.seizes}
	e.insist(cmd, func(r meta.Result) {
		switch {
		case r.Will != nil:
			e.will = r.Will
			e.hub.loop.After(willPatience, e.release)
			e.send()
		case e.seizes && !cmd.Seizes:
			e.hasBegun = false
			e.claim(true)
		default:
			e.end()
		}
	})
}

// send needs no permission. That was checked when the will's client connected.
// The publish waits for a queue through an outage of any length. Another attempt would repeat it for all other queues.
func (e *errand) send() {
	e.sender, e.hasLost = e.hub.broker.ConnectTrusted(e.will.Client.VHost), false
	e.sender.OpenSession(e).PublishWill(e.will.Will, e.will.RetainsWill)
}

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
		if !isSaved && e.hasLost {
			e.hub.loop.After(retryPause, e.send)
			return
		}
		e.hub.stats.Wills++
		e.isSent = true
		e.release()
		e.forget()
	})
}
