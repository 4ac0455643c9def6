package courier

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
	"github.com/drover-mq/drover/internal/queue/session"
)

// These bound the product in CopiesHeader. A single death may exceed them, so that they limit no fan-out.
const (
	// CopiesMax stops chains of queues in which each doubles a message.
	CopiesMax = 1_000_000
	// circulatingCopiesMax is for a message whose route leads back to several queues that it has
	// died in. Those queues dead-letter to each other, which no application intends.
	circulatingCopiesMax = 1000
)

// fieldSteps is the work of decoding one value in a letter's headers, and of encoding it again.
const fieldSteps = 25

// These say why a letter goes to the quarantine, whatever its route.
const (
	wornOutWithoutRoute = "it has exceeded its delivery limit, and has no dead-letter route"
	unfinished          = "its queue had ended, and its worker did not finish it"
	stranded            = "its temporary queue could not keep it, since its consumer's node had failed"
)

// Rights are what users may do.
type Rights interface {
	// KnowsUsers is false until the node has heard from its cluster.
	KnowsUsers() bool
	// TopicPermissions returns a user's, by exchange, or nil if it has none.
	TopicPermissions(user, vhost, clientID string) map[string]*auth.Permission
}

// A Depot is what the couriers of a cell share.
type Depot struct {
	*uplink.Node
	tenants *quota.Tenants
	rights  Rights
}

// NewDepot returns that of a cell.
func NewDepot(b *uplink.Node, ts *quota.Tenants, r Rights) *Depot { return &Depot{b, ts, r} }

// courier is the deadletter.Courier of one queue.
type courier struct {
	b            *Depot
	room         quota.LetterRoom
	vhost, queue string
	group        ident.Group
	isQuorum     bool
	latestRecord func() *meta.Queue
	// delayedExchange is set if the queue is that exchange's own. Its letters are then messages that are due.
	delayedExchange string
	// memory counts the letters that are on their way, against the brake of later batches.
	memory fair.Holder
	// bindings is what its routes have rested on.
	bindings router.Seen
	// hasResults says that it has carried those of a transaction. Only those name queues that may be gone.
	gone       goneQueues
	hasResults bool
	// brake charges for readdressing letters. waiting is what it keeps back.
	brake   uplink.Brake
	waiting []func()
	// hasFoundRoute says that some letter has been routed to a queue.
	hasFoundRoute bool
}

// NewCourier returns what carries the dead letters of a queue. latestRecord never returns nil.
func (b *Depot) NewCourier(latestRecord func() *meta.Queue) deadletter.Courier {
	q := latestRecord()
	c := &courier{b: b, room: b.tenants.RoomForLetters(q.VHost), vhost: q.VHost, queue: q.FirstName(), group: q.Group, isQuorum: q.IsDeclaredQuorum(), latestRecord: latestRecord, memory: b.Brakes.Memory.Holder(q.VHost)}
	c.brake = b.NewBrake(q.VHost, c.pump)
	if q.Delays() {
		c.delayedExchange = q.Settings.DeadLetterExchange
	}
	return c
}

func (c *courier) Readdress(s queue.Settings, why queue.Reason, payload []byte, done func(deadletter.Message)) {
	if why == queue.Committed {
		c.hasResults = true
		done(afterCommit(payload))
		return
	}
	if why == queue.Unfinished && c.queue == meta.QuarantineQueue { // It keeps the name of the queue in which it died.
		done(deadletter.Message{Payload: payload, BodyBytes: len(amqp.Message(payload).Body()), FreedBytes: len(payload), Quarantine: unfinished})
		return
	}
	c.waiting = append(c.waiting, func() {
		var m deadletter.Message
		stored := amqp.Message(payload)
		payload, takers := cutTakers(stored.Unpacked())
		if why == queue.Due {
			c.brake.NoteWork(len(amqp.Message(payload).Header()))
			m = afterDelay(payload)
		} else {
			p, _ := amqp.Message(payload).Properties() // The header was checked when the message came in.
			c.brake.NoteWork(fieldSteps * countValues(p.Headers))
			c.countRejection(&p, why)
			if s.ReplacesKey {
				c.noteNewKey(&p)
			}
			m = deadLetter(payload, p, c.queue, s, why, c.b.Loop.Wall())
			switch {
			case why == queue.Unfinished:
				m.Quarantine = unfinished
			case why == queue.Stranded:
				m.Quarantine = stranded
			case why.MustBeKept() && !s.DeadLetter:
				m.Quarantine = wornOutWithoutRoute
			}
		}
		m.Avoid, m.NeedsTarget = append(m.Avoid, takers...), m.NeedsTarget && len(takers) == 0
		m.Terms, m.FreedBytes = form.TermsOf(amqp.Message(m.Payload).Header()), min(len(payload), len(stored))
		if c.packsLetters() && (why != queue.Due || stored.IsPacked()) {
			m.Payload = amqp.Message(m.Payload).Packed()
		}
		if why == queue.Due {
			m.Terms.DelayMillis, m.Terms.WasDelayed = 0, true
			if h := amqp.Message(payload).Header(); !mayHaveDied(h) && !wasPutBack(h) {
				m.Terms.Options = queue.NeverDied
			}
		}
		form.SetStake(&m.Terms, queue.KeepIfStranded) // Until it is routed. A new leader sends a parcel again without that.
		done(m)
	})
	c.pump()
}

func (c *courier) pump() {
	for len(c.waiting) > 0 {
		mayGo := c.brake.Allows()
		if !mayGo {
			return
		}
		next := c.waiting[0]
		c.waiting = slices.Delete(c.waiting, 0, 1)
		next()
	}
}

func countValues(v any) int {
	count := 1
	switch v := v.(type) {
	case amqp.Table:
		for _, item := range v {
			count += countValues(item)
		}
	case []any:
		for _, item := range v {
			count += countValues(item)
		}
	}
	return count
}

func (c *courier) Tenant() string { return c.vhost }

func (c *courier) Route(messages []deadletter.Message, copiesMax int, done func(deadletter.Routes)) {
	s := &routeBatch{
		courier: c, messages: messages, copiesMax: copiesMax, answer: done,
		deadline: c.b.Loop.Now() + router.LeaseWaitMax,
	}
	s.router.StartForLetters(c.b.Node, c.vhost, s, &c.bindings)
	s.try()
}

// Charge covers a copy from its routing to its answer. Its parcel is committed in between, and any number of queues could be routed meanwhile.
func (c *courier) Charge(m *deadletter.Message) (growthBytes int64) {
	growthBytes = c.limitedGrowth(m)
	c.memory.Force(uplink.LegBytes)
	c.room.NoteGrowth(growthBytes, 0)
	return growthBytes
}

func (c *courier) Refund(growthBytes int64) {
	c.memory.Give(uplink.LegBytes)
	c.room.NoteGrowth(-growthBytes, 0)
}

// limitedGrowth is what one copy adds to the bytes that the vhost stores, if those have a limit.
func (c *courier) limitedGrowth(m *deadletter.Message) int64 {
	if _, limited := c.room.StorageLimit(); limited && m.Quarantine != stranded {
		return growthOf(m, 1)
	}
	return 0
}

func (c *courier) Multiply(m deadletter.Message, targets int) deadletter.Message {
	payload := amqp.Message(m.Payload)
	m.FreedBytes /= targets
	if m.Address != nil {
		return m
	}
	m.Payload = payload.WithHeader(payload.Header().WithField(form.CopiesHeader, int64(m.Copies*targets)))
	if payload.IsPacked() {
		m.Payload = amqp.Message(m.Payload).Packed()
	}
	return m
}

func (c *courier) handle(to deadletter.Target) *session.Queue {
	var hint []ident.Node
	if q, ok := c.b.Metadata.Cached(c.vhost, to.Name); ok && q.Group == to.Group {
		hint = q.Desired
	}
	return c.b.Sessions.Queue(to.Group, hint).Of(c.vhost)
}

func (c *courier) Stalled(to deadletter.Target) bool { return c.handle(to).Stalled() }

func (c *courier) Knock(to deadletter.Target, stamp queue.Stamp, done func(deadletter.Answer)) {
	c.handle(to).Forward(nil, 0, queue.Terms{}, stamp, func(r queue.Result, err error) { done(answerOf(r, err)) })
}

func (c *courier) EndRound(to deadletter.Target, stamp queue.Stamp, done func(deadletter.Answer, int)) {
	c.handle(to).EndRound(stamp, func(r queue.Result, err error) {
		answer := answerOf(r, err)
		if answer.Verdict == deadletter.Taken {
			answer.Verdict = deadletter.Refused
		}
		done(answer, int(r.Messages))
	})
}

func (c *courier) Send(to deadletter.Target, m deadletter.Message, stamp queue.Stamp, done func(deadletter.Answer)) {
	if to.Name == meta.QuarantineQueue && m.Address != nil {
		m.Payload, m.Terms = c.quarantinedResult(&m)
	} else if to.Name == meta.QuarantineQueue && c.queue != to.Name {
		m.Payload, m.Terms = amqp.Message(m.Payload).Quarantined(c.queue), queue.Terms{}
		if m.Quarantine == stranded {
			m.Terms.Options = queue.WasStranded
		}
	}
	if m.Address != nil {
		stamp.Commit = queue.HeadOfAddress(m.Address).Commit
	}
	growthBytes := c.limitedGrowth(&m)
	c.handle(to).Forward(m.Payload, m.BodyBytes, m.Terms, stamp, func(r queue.Result, err error) {
		answer := answerOf(r, err)
		if answer.Verdict == deadletter.Taken {
			c.room.NoteGrowth(0, growthBytes)
		}
		done(answer)
	})
}

func answerOf(r queue.Result, err error) deadletter.Answer {
	switch err {
	case session.ErrGone:
		return deadletter.Answer{Verdict: deadletter.Gone}
	case nil, session.ErrRejected:
		return deadletter.AnswerOf(r)
	}
	return deadletter.Answer{Verdict: deadletter.Unknown, NoRoom: err == session.ErrNoRoom}
}

func (c *courier) Forget(t deadletter.Target, line queue.LineStats) {
	c.noteGone(t.Group, line)
	c.b.Bury(t.Group)
	c.b.Metadata.LookupFresh(c.vhost, t.Name, func(*meta.Queue, error) {}) // It corrects the cache.
}

// firstExchange is where a letter's route begins.
func (c *courier) firstExchange(m amqp.Message) string {
	return cmp.Or(c.delayedExchange, form.View(m.Exchange()))
}
