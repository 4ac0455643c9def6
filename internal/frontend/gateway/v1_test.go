package gateway_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// TestAMQP10 plays its scenes on one node, which must have given back all memory after each.
func TestAMQP10(t *testing.T) {
	s := startServer(t)
	for _, scene := range []struct {
		name string
		play func(*testing.T, server)
	}{
		{"handshakes", refusedHandshakes}, {"heartbeats", heartbeats}, {"outcomes", outcomes}, {"credit", creditIsExact},
		{"window", sessionWindow}, {"detach", detachBehindAShutWindow}, {"frames", severalFrames}, {"links", refusedLinks},
		{"messages", refusedMessages}, {"ack", ackBehindADroppedPublish}, {"deletion", deletedQueue}, {"dynamic", dynamicQueue},
		{"unfinished", ackBehindAnUnfinishedPublish}, {"dynamic-target", dynamicTargetEndsWithItsSession}, {"unbind", unbindSucceedsOnlyIfNothingRoutes},
		{"shovel", shovelLosesItsLinkInPlaceOfARejection}, {"oversized", oversizedMessageIsChargedOnASettledLink},
		{"blocked", fullVHost}, {"management", managementRepliesWaitForCredit}, {"operator", closedByAnOperator}, {"violations", violations}, {"noise", randomFrames},
	} {
		t.Run(scene.name, func(t *testing.T) { scene.play(t, s) })
		s.awaitNoMemoryHeld(t)
	}
}

func refusedHandshakes(t *testing.T, s server) {
	s.dial(t).greet(amqp1.Greeting, amqp1.SASLGreeting)
	same(t, s.dial(t).logIn("wrong"), amqp1.SASLAuth)
	for condition, open := range map[amqp1.Symbol]amqp1.Open{
		amqp1.NotAllowed:        {MaxFrameSize: 512, Hostname: "vhost:missing"},
		amqp1.FrameSizeTooSmall: {MaxFrameSize: 511},
	} {
		same(t, next[*amqp1.Close](s.dial(t).open(open)).Error.Condition, condition)
	}
}

func heartbeats(t *testing.T, s server) {
	p := s.dial(t).open(amqp1.Open{MaxFrameSize: 512, IdleTimeoutMillis: 100})
	for range 3 {
		performative, _ := p.frame()
		same(t, performative, nil)
	}
}

func outcomes(t *testing.T, s server) {
	p := s.fill(t, "", "accepted", "released", "rejected", "failed", "undeliverable", "no outcome", "unsettled")
	p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 7, false))
	p.expectMessages("accepted", "released", "rejected", "failed", "undeliverable", "no outcome", "unsettled")
	p.send(&amqp1.Disposition{Role: amqp1.Receiver, State: accepted})
	same(t, next[*amqp1.Disposition](p).Settled, true)
	for i, state := range []amqp1.State{
		{Code: amqp1.Released}, {Code: amqp1.Rejected}, {Code: amqp1.Modified, DeliveryFailed: true}, {Code: amqp1.Modified, UndeliverableHere: true}, {},
	} {
		p.send(settle(0, uint32(i+1), state)) // The earlier ones stay as they were settled.
	}
	p.detach(receiving)
	p.expectQueue("released*1", "failed*1", "no outcome*1", "unsettled*1")
}

func creditIsExact(t *testing.T, s server) {
	p := s.fill(t, `"x-delivery-limit": 0`, "1", "2", "3", "4")
	p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 2, false))
	p.expectMessages("1", "2")
	p.send(settle(0, 1, accepted), p.credit(0, 3, true)) // The flow is older than the deliveries.
	p.expectMessages("3")
	same(t, next[*amqp1.Flow](p).DeliveryCount.Value, 3)
	s.connect(t).expectQueue("4")

	p.send(p.credit(3, 5, true))
	drained := next[*amqp1.Flow](p)
	same(t, []any{drained.DeliveryCount.Value, drained.LinkCredit.Value, drained.Drain}, []any{uint32(8), uint32(0), true})
	same(t, p.publish(sending, data("5")), accepted)
	s.connect(t).expectQueue("5")
	p.expectNothing()
}

func sessionWindow(t *testing.T, s server) {
	long := strings.Repeat("long", 1000)
	s.fill(t, "", long)
	p := s.dial(t).open(amqp1.Open{MaxFrameSize: 512})
	p.window = 1
	p.begin().attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 5, true))
	var payload []byte
	for {
		transfer, part := nextWithPayload[*amqp1.Transfer](p)
		if payload = append(payload, part...); !transfer.More {
			break
		}
		p.window = 0
		p.expectNothing()
		p.window = 1
		p.send(p.sessionFlow())
	}
	same(t, p.describe(payload), long)
	same(t, next[*amqp1.Flow](p).DeliveryCount.Value, 5)
}

// A settled delivery is gone once it is written, so those that never were must stay. They have had no attempt.
func detachBehindAShutWindow(t *testing.T, s server) {
	long := strings.Repeat("long", 1000)
	s.fill(t, `"x-delivery-limit": 0`, "1", long, "3")
	p := s.dial(t).open(amqp1.Open{MaxFrameSize: 512})
	p.window = 2
	p.begin().attachReceiver(amqp1.SendSettled).send(p.credit(0, 2, false))
	p.expectMessages("1")
	same(t, next[*amqp1.Transfer](p).More, true)
	p.detach(receiving)
	p.window = math.MaxInt32
	p.expectQueue(long+"*1", "3")
}

func severalFrames(t *testing.T, s server) {
	p, large := s.fill(t, ""), strings.Repeat("0123456789", 70_000)
	p.transfer(amqp1.Transfer{Handle: sending, More: true}, data(large))
	p.send(&amqp1.Transfer{Handle: sending, Aborted: true})
	p.sent++
	same(t, p.publish(sending, data(large)), accepted)
	same(t, p.publish(sending, data(strings.Repeat("x", messageBytesMax))).Error.Condition, amqp1.MessageSizeExceeded)
	p.expectDetach(amqp1.MessageSizeExceeded)
	p.expectQueue(large)

	p.attachSender(sending, p.queue)
	p.transfer(amqp1.Transfer{Handle: sending, More: true}, data(large)) // It hangs up in the middle of this one.
}

func refusedLinks(t *testing.T, s server) {
	p := s.fill(t, "")
	topic := amqp1.Terminus{Dynamic: true, Capabilities: []amqp1.Symbol{"temporary-topic"}}
	settlingSecond := fromSource(9, amqp1.Source{Terminus: at(p.queue)})
	settlingSecond.ReceiverSettleMode = amqp1.ReceiveSecond
	for attach, condition := range map[*amqp1.Attach]amqp1.Symbol{
		toTarget(9, amqp1.Target{Terminus: topic}):   amqp1.NotImplemented,
		fromSource(9, amqp1.Source{Terminus: topic}): amqp1.NotImplemented,
		settlingSecond: amqp1.NotImplemented,

		toTarget(9, amqp1.Target{Terminus: at("/queues/missing")}):                                             amqp1.NotFound,
		toTarget(9, amqp1.Target{Terminus: at("/exchanges/missing")}):                                          amqp1.NotFound,
		toTarget(9, amqp1.Target{Terminus: at("/exchange/old")}):                                               amqp1.InvalidField,
		toTarget(9, amqp1.Target{Coordinator: true}):                                                           amqp1.NotImplemented,
		fromSource(9, amqp1.Source{Terminus: at("/queues/missing")}):                                           amqp1.NotFound,
		fromSource(9, amqp1.Source{Terminus: at("/exchanges/amq.topic")}):                                      amqp1.InvalidField,
		fromSource(9, amqp1.Source{Terminus: at(p.queue), DistributionMode: "copy"}):                           amqp1.NotImplemented,
		fromSource(9, amqp1.Source{Terminus: at(p.queue), Filter: amqp1.Map{{Key: amqp1.Symbol("selector")}}}): amqp1.NotImplemented,
	} {
		p.send(attach)
		answer := next[*amqp1.Attach](p)
		same(t, answer.Source == nil && answer.Target == nil, true)
		p.expectDetach(condition)
	}
	same(t, p.publish(sending, data("the session goes on")), accepted)
}

func refusedMessages(t *testing.T, s server) {
	p := s.fill(t, `"x-max-length": 1, "x-overflow": "reject-publish"`)
	const anonymous = 9
	p.attachSender(anonymous, "")
	sendTo := func(address string) amqp1.State {
		return p.publish(anonymous, append((&amqp1.Properties{To: []byte(address)}).Append(nil), data("1")...))
	}
	same(t, sendTo("/exchanges/missing").Error.Condition, amqp1.NotFound)
	same(t, sendTo("/exchanges/amq.direct/unbound").Code, amqp1.Released)
	same(t, p.publish(anonymous, []byte("garbage")).Error.Condition, amqp1.DecodeError)
	same(t, sendTo(p.queue), accepted)
	same(t, sendTo(p.queue).Code, amqp1.Rejected)
	p.expectQueue("1")
}

func ackBehindADroppedPublish(t *testing.T, s server) {
	s.ask(t, "PUT", "/api/queues/%2F/full", `{"durable": true, "arguments": {"x-max-length": 0, "x-overflow": "reject-publish"}}`)
	p := s.fill(t, `"x-delivery-limit": 0`, "job")
	const results = 9
	take := func(job string) {
		p.attachSender(results, "/queues/full")
		p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 1, false))
		p.expectMessages(job)
	}
	expectUndoneAck := func() {
		p.send(settle(0, 0, accepted))
		same(t, next[*amqp1.End](p).Error.Condition, amqp1.PreconditionFailed)
		p.send(&amqp1.End{})
		p.begin()
	}
	take("job")
	p.transfer(amqp1.Transfer{Handle: results, Settled: true}, data("a result that is refused"))
	expectUndoneAck()

	take("job*1")
	p.transfer(amqp1.Transfer{Handle: results, Settled: true}, []byte("a result that cannot be read"))
	p.expectDetach(amqp1.DecodeError)
	expectUndoneAck()

	take("job*1")
	same(t, p.publish(results, data("a result whose end is told")).Code, amqp1.Rejected)
	p.send(settle(0, 0, accepted))
	p.detach(receiving)
	p.expectQueue()
}

func deletedQueue(t *testing.T, s server) {
	p := s.fill(t, "", "1")
	p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 5, false))
	p.expectMessages("1")
	s.ask(t, "DELETE", s.queuePath(t), "")
	same(t, p.publish(sending, data("2")).Code, amqp1.Released)
	p.expectDetach(amqp1.ResourceDeleted)
	p.expectNothing()
	p.send(settle(0, 0, accepted))
	p.expectDetach(amqp1.ResourceDeleted)
	p.send(settle(0, 0, accepted))
	p.expectNothing()
}

func dynamicQueue(t *testing.T, s server) {
	requester, responder := s.connect(t), s.connect(t)
	requester.send(fromSource(receiving, amqp1.Source{Terminus: amqp1.Terminus{Dynamic: true}}), requester.credit(0, 1, false))
	responder.attachSender(sending, next[*amqp1.Attach](requester).Source.Address)
	same(t, responder.publish(sending, data("reply")), accepted)
	requester.expectMessages("reply")
	requester.detach(receiving)
	same(t, responder.publish(sending, data("late")).Code, amqp1.Released)
}

func fullVHost(t *testing.T, s server) {
	const limit = "/api/vhost-limits/%2F/max-stored-bytes"
	large := strings.Repeat("x", 1<<20)
	p := s.fill(t, "", large)
	s.ask(t, "PUT", limit, `{"value": 100000}`)
	eventually(t, "the publisher is blocked", func() bool {
		p.transfer(amqp1.Transfer{Handle: sending}, data("small"))
		return strings.Contains(s.ask(t, "GET", "/api/connections", ""), `"blocked"`)
	})
	consumer := s.connect(t).attachReceiver(amqp1.SendUnsettled)
	consumer.send(consumer.credit(0, 1, false))
	consumer.expectMessages(large)
	s.ask(t, "DELETE", limit, "")
	for answered := uint32(1); answered < p.sent; {
		performative, _ := p.frame()
		if d, settles := performative.(*amqp1.Disposition); settles {
			same(t, []any{d.First, d.State}, []any{answered, accepted})
			answered = d.Last + 1
		}
	}
}

func managementRepliesWaitForCredit(t *testing.T, s server) {
	p, replies := s.connect(t), fromSource(receiving, amqp1.Source{Terminus: at(amqp1.ManagementAddress)})
	p.attachSender(sending, amqp1.ManagementAddress)
	replies.Name = "out"
	p.send(replies)
	next[*amqp1.Attach](p)
	request := amqp1.Properties{MessageID: amqp1.AppendString(nil, "1"), To: []byte("/queues/missing"), Subject: []byte("GET"), ReplyTo: []byte("$me")}
	for range 2 { // The second is never fetched.
		same(t, p.publish(sending, amqp1.AppendValue(request.Append(nil), amqp1.Described{Descriptor: uint64(amqp1.CodeValue)})), accepted)
	}
	p.expectNothing()
	p.send(p.credit(0, 1, false))
	var reply amqp1.Sections
	_, payload := nextWithPayload[*amqp1.Transfer](p)
	same(t, reply.Parse(payload), nil)
	same(t, string(reply.Subject), "404")
}

func closedByAnOperator(t *testing.T, s server) {
	p := s.fill(t, `"x-delivery-limit": 0`, "1")
	p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 5, false))
	p.expectMessages("1")
	same(t, strings.Contains(s.ask(t, "GET", "/api/connections", ""), `"AMQP 1-0"`), true)
	same(t, strings.Contains(s.ask(t, "GET", "/api/consumers", ""), `"2:in"`), true)
	s.ask(t, "DELETE", "/api/connections/username/admin", "")
	same(t, next[*amqp1.Close](p).Error.Condition, amqp1.ConnectionForced)
	p.send(&amqp1.Close{})
	s.connect(t).expectQueue("1*1") // The attempt did not count.
}

func violations(t *testing.T, s server) {
	bystander := s.fill(t, "")
	attach := toTarget(1, amqp1.Target{})
	for _, c := range []struct {
		frames    []byte
		condition amqp1.Symbol
	}{
		{[]byte("\xff\xff\xff\xff\x02\x00\x00\x00"), amqp1.FramingError},
		{[]byte("\x00\x00\x00\x0a\x02\x00\x00\x00\x00\x53"), amqp1.DecodeError},
		{(&amqp1.Open{}).Append(nil, 0), amqp1.IllegalState},
		{(&amqp1.Begin{}).Append(nil, 0), amqp1.IllegalState},
		{(&amqp1.Begin{}).Append(nil, 10), amqp1.FramingError},
		{attach.Append(nil, 1), amqp1.IllegalState},
		{attach.Append(attach.Append(nil, 0), 0), amqp1.HandleInUse},
		{toTarget(1<<14, amqp1.Target{}).Append(nil, 0), amqp1.FramingError},
		{(&amqp1.Transfer{}).Append(nil, 0), amqp1.UnattachedHandle},
		{(&amqp1.Detach{}).Append(nil, 0), amqp1.UnattachedHandle},
		{(&amqp1.Transfer{Handle: 1}).Append(attach.Append(nil, 0), 0), amqp1.InvalidField},
	} {
		p := s.connect(t)
		p.write(c.frames)
		same(t, p.awaitClose().Error.Condition, c.condition)
	}
	same(t, bystander.publish(sending, data("1")), accepted)
}

func (p *peer) awaitClose() *amqp1.Close {
	for {
		performative, _ := p.frame()
		if closing, closes := performative.(*amqp1.Close); closes {
			return closing
		}
	}
}

// randomFrames sends frames that are each valid, without waiting for any answer. No message may be lost unless it was accepted.
func randomFrames(t *testing.T, s server) {
	const messages = 20
	p := s.fill(t, "")
	for range messages {
		same(t, p.publish(sending, data(strings.Repeat("x", 700))), accepted)
	}
	for seed := range uint64(30) {
		p, random := s.connect(t), rand.New(rand.NewPCG(seed, 0))
		roles := map[uint32]amqp1.Role{}
		for range 60 {
			p.sendAtRandom(random, roles)
		}
		p.send(&amqp1.Close{})
		same(t, p.awaitClose().Error, nil)
	}
	p.attachReceiver(amqp1.SendSettled).send(p.credit(0, messages, false))
	for range messages {
		p.receive()
	}
}

func (p *peer) sendAtRandom(random *rand.Rand, roles map[uint32]amqp1.Role) {
	handle, isHeads := random.Uint32N(4), random.IntN(2) == 0
	role, isAttached := roles[handle]
	switch draw := random.IntN(20); {
	case draw == 0:
		p.send(&amqp1.End{}, &amqp1.Begin{IncomingWindow: 3})
		clear(roles)
	case !isAttached && isHeads:
		roles[handle] = amqp1.Sender
		p.send(toTarget(handle, amqp1.Target{Terminus: at([]string{"", "/exchanges/amq.fanout", "/queues/missing", "/management"}[draw%4])}))
	case !isAttached:
		roles[handle] = amqp1.Receiver
		p.send(fromSource(handle, amqp1.Source{Terminus: at([]string{p.queue, p.queue, "/queues/missing", "/management"}[draw%4])}))
	case draw < 4:
		p.send(&amqp1.Detach{Handle: handle, Closed: isHeads})
		delete(roles, handle)
	case draw < 7:
		p.send(settle(random.Uint32N(5), random.Uint32N(20), amqp1.State{Code: amqp1.Released}))
	case role == amqp1.Sender:
		t := amqp1.Transfer{Handle: handle, DeliveryID: amqp1.Some(handle), Settled: isHeads, More: draw%3 == 0, Aborted: draw%5 == 0}
		p.write(append(t.AppendStart(nil, 0, len(data("x"))), data("x")...))
	default:
		p.send(&amqp1.Flow{
			IncomingWindow: random.Uint32N(30), Handle: amqp1.Some(handle), LinkCredit: amqp1.Some(random.Uint32N(10)), Drain: isHeads, Echo: draw%2 == 0,
		})
	}
}
