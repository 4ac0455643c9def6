package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

const vhostLimit = "/api/vhost-limits/%2F/max-stored-bytes"

// skipTo returns the next frame of one kind.
func skipTo[P amqp1.Performative](p *peer) P {
	p.t.Helper()
	for {
		performative, _ := p.frame()
		if got, ok := performative.(P); ok {
			return got
		}
	}
}

// fillVHost returns a peer whose queue has three jobs, which have filled its vhost. No publish is outstanding.
func fillVHost(t *testing.T) (s server, p *peer, job string) {
	s, job = startServer(t), strings.Repeat("j", 50_000)
	p = s.fill(t, "", job, job, job)
	giveUp := time.AfterFunc(2*patience, func() { p.Close() }) // Heartbeats would keep a failing test waiting.
	t.Cleanup(func() { giveUp.Stop() })
	s.ask(t, "PUT", vhostLimit, `{"value": 120000}`)
	probe := s.connect(t)
	probe.attachSender(sending, "/exchanges/amq.fanout")
	eventually(t, "the vhost is full", func() bool {
		probe.transfer(amqp1.Transfer{Handle: sending, Settled: true}, data(""))
		return strings.Contains(s.ask(t, "GET", "/api/connections", ""), `"blocked"`)
	})
	return s, p, job
}

func TestASessionEmptiesTheVHostThatHoldsItsPublishes(t *testing.T) {
	_, p, job := fillVHost(t)
	const held = 30 // They take more than a blocked connection of AMQP 0-9-1 reads.
	for range held {
		p.transfer(amqp1.Transfer{Handle: sending}, data(job+job[100:]))
	}
	same(t, next[*amqp1.Flow](p).IncomingWindow, 0)
	p.send(fromSource(receiving, amqp1.Source{Terminus: at(p.queue)}), p.credit(0, 1000, false))
	same(t, next[*amqp1.Flow](p).IncomingWindow > 0, true)

	outcomes, consumed := map[amqp1.Code]uint32{amqp1.Accepted: 3}, uint32(0)
	for outcomes[amqp1.Accepted]+outcomes[amqp1.Rejected] < p.sent || consumed < outcomes[amqp1.Accepted] {
		performative, _ := p.frame()
		switch f := performative.(type) {
		case *amqp1.Disposition:
			outcomes[f.State.Code] += f.Last - f.First + 1
		case *amqp1.Transfer:
			if !f.More {
				p.send(settle(consumed, consumed, accepted))
				consumed++
			}
		}
	}
	p.send(&amqp1.End{})
	same(t, skipTo[*amqp1.End](p).Error, nil)
	same(t, consumed, outcomes[amqp1.Accepted])
	p.begin().expectQueue()
	p.attachSender(sending, p.queue)
	p.transfer(amqp1.Transfer{Handle: sending}, data("later"))
	same(t, skipTo[*amqp1.Disposition](p).State, accepted)
}

func TestCreditPassesAHeldSettledPublishButAnAckDoesNot(t *testing.T) {
	s, p, job := fillVHost(t)
	for range 5 {
		p.transfer(amqp1.Transfer{Handle: sending, Settled: true}, data(job+job[100:]))
	}
	p.send(fromSource(receiving, amqp1.Source{Terminus: at(p.queue)}), p.credit(0, 1, false))
	skipTo[*amqp1.Attach](p)
	p.expectMessages(job)
	p.send(settle(0, 0, accepted))
	p.expectNothing()
	check(t, p.Close())

	other := s.connect(t).attachReceiver(amqp1.SendUnsettled)
	other.send(other.credit(0, 100, false))
	for other.receive() != job+"*1" {
	}
}

// ackBehindAnUnfinishedPublish also has an operation wait for a reject, which waits for the message.
func ackBehindAnUnfinishedPublish(t *testing.T, s server) {
	p, result := s.fill(t, "", "job"), data("result")
	take := func(job string) {
		p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 1, false))
		p.expectMessages(job)
		p.transfer(amqp1.Transfer{Handle: sending, More: true}, result[:4])
	}
	take("job")
	p.send(settle(0, 0, accepted), &amqp1.Detach{Handle: sending, Closed: true})
	same(t, next[*amqp1.End](p).Error.Condition, amqp1.PreconditionFailed)
	p.send(&amqp1.End{})

	p.begin().attachSender(sending, p.queue)
	take("job*1")
	p.send(settle(0, 0, amqp1.State{Code: amqp1.Rejected}), &amqp1.Detach{Handle: receiving, Closed: true})
	s.ask(t, "GET", s.queuePath(t), "") // The detach usually begins meanwhile.
	p.transfer(amqp1.Transfer{Handle: sending}, result[4:])
	p.send(&amqp1.End{})
	same(t, skipTo[*amqp1.End](p).Error, nil)
	p.begin().expectQueue("result")
}

func dynamicTargetEndsWithItsSession(t *testing.T, s server) {
	p := s.connect(t)
	p.send(toTarget(sending, amqp1.Target{Terminus: amqp1.Terminus{Dynamic: true}}), &amqp1.End{})
	name := strings.TrimPrefix(next[*amqp1.Attach](p).Target.Address, "/queues/")
	skipTo[*amqp1.End](p)
	eventually(t, "the queue is deleted", func() bool { return !strings.Contains(s.ask(t, "GET", "/api/queues", ""), name) })
}

func shovelLosesItsLinkInPlaceOfARejection(t *testing.T, s server) {
	other := s.fill(t, `"x-max-length": 0, "x-overflow": "reject-publish"`)
	same(t, other.publish(sending, data("m")).Code, amqp1.Rejected)
	other.expectNothing()

	shovel := s.dial(t).open(amqp1.Open{MaxFrameSize: 512, Properties: amqp1.Map{{Key: amqp1.Symbol("product"), Value: "AMQP 1.0 client"}}}).begin()
	shovel.attachSender(sending, shovel.queue)
	shovel.transfer(amqp1.Transfer{Handle: sending}, data("m"))
	shovel.expectDetach(amqp1.ResourceLimitExceeded)
}

func oversizedMessageIsChargedOnASettledLink(t *testing.T, s server) {
	p := s.fill(t, `"x-delivery-limit": 0`, strings.Repeat("x", 1000), "small")
	attach := fromSource(receiving, amqp1.Source{Terminus: at(p.queue)})
	attach.SenderSettleMode, attach.MaxMessageSize = amqp1.SendSettled, 500
	p.send(attach, p.credit(0, 1, false))
	same(t, skipTo[*amqp1.End](p).Error.Condition, amqp1.MessageSizeExceeded)
	p.send(&amqp1.End{})
	p.begin().expectQueue("small")
}

func TestAnUnroutedResultAfterItsLinksDetachUndoesTheAck(t *testing.T) {
	s, p, job := fillVHost(t)
	const results = 9
	p.attachSender(results, "/exchanges/amq.direct/nowhere")
	p.transfer(amqp1.Transfer{Handle: results}, data("result"))
	p.send(&amqp1.Detach{Handle: results, Closed: true})
	skipTo[*amqp1.Detach](p)
	s.ask(t, "DELETE", vhostLimit, "")
	same(t, next[*amqp1.Flow](p).IncomingWindow > 0, true)
	p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 1, false))
	p.expectMessages(job)
	p.send(settle(0, 0, accepted))
	same(t, next[*amqp1.End](p).Error.Condition, amqp1.PreconditionFailed)
}

// Qpid JMS works like this: it does not wait for a result's outcome, and ignores a rejection.
func TestAHeldResultIsNotRejectedWhileItsJobsAckCounts(t *testing.T) {
	for name, acksAtOnce := range map[string]bool{"the ack waits behind it": true, "the ack comes later": false} {
		t.Run(name, func(t *testing.T) {
			s, p, job := fillVHost(t)
			const results = 30 // The workers' advance admits the first few.
			p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 2, false))
			p.expectMessages(job, job)
			for range results {
				p.transfer(amqp1.Transfer{Handle: sending}, data(job+job[100:]))
			}
			if p.send(settle(0, 0, accepted)); acksAtOnce {
				p.send(settle(1, 1, accepted))
			}
			time.Sleep(7 * time.Second) // Other messages would be rejected by now.
			s.ask(t, "DELETE", vhostLimit, "")
			for answered := uint32(0); answered < results; {
				outcome := skipTo[*amqp1.Disposition](p)
				if answered += outcome.Last - outcome.First + 1; outcome.State.Code != amqp1.Accepted {
					t.Fatalf("a result was given up: %+v", outcome.State)
				}
			}
			if !acksAtOnce {
				p.send(settle(1, 1, accepted))
			}
			p.send(&amqp1.End{})
			same(t, skipTo[*amqp1.End](p).Error, nil)
		})
	}
}

// A JMS worker often has one session for its jobs, and another for its results and its replies.
func TestAResultIsNotRejectedIfItsJobCameOnAnotherSession(t *testing.T) {
	s, p, job := fillVHost(t)
	const jobs, results = 9, 30 // The first is a channel.
	onJobs := func(performatives ...amqp1.Performative) {
		for _, performative := range performatives {
			_, err := p.Write(performative.Append(nil, jobs))
			check(t, err)
		}
	}
	onJobs(&amqp1.Begin{IncomingWindow: p.window, HandleMax: 9}, fromSource(receiving, amqp1.Source{Terminus: at(p.queue)}), p.credit(0, 1, false))
	for skipTo[*amqp1.Transfer](p).More {
	}
	p.attachReceiver(amqp1.SendUnsettled)
	for range results {
		p.transfer(amqp1.Transfer{Handle: sending}, data(job+job[100:]))
	}
	onJobs(settle(0, 0, accepted))
	p.send(&amqp1.Detach{Handle: receiving, Closed: true})
	time.Sleep(7 * time.Second) // Other messages would be rejected by now.
	s.ask(t, "DELETE", vhostLimit, "")
	for answered := uint32(0); answered < results; {
		outcome := skipTo[*amqp1.Disposition](p)
		answered += outcome.Last - outcome.First + 1
		same(t, outcome.State, accepted)
	}
}
