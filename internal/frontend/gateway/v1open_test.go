package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/test/known"
)

// unlessStalled fails with the complaint if read takes longer than a node needs to notice a stall.
func (p *peer) unlessStalled(complaint string, read func()) {
	defer time.AfterFunc(5*time.Second, func() {
		p.t.Error(complaint)
		p.Close()
	}).Stop()
	read()
}

func TestASessionEmptiesTheVHostThatHoldsItsSettledPublishes(t *testing.T) {
	known.Bug(t, "settled-publish-stops-a-sessions-acks", "the acks have made no room")
	_, p, job := fillVHost(t)
	const jobs, held = 3, 30 // The workers' advance admits the first few.
	for range held {
		p.transfer(amqp1.Transfer{Handle: sending, Settled: true}, data(job+job[100:]))
	}
	p.send(fromSource(receiving, amqp1.Source{Terminus: at(p.queue)}), p.credit(0, 1000, false))
	for i := range uint32(jobs + held) {
		p.unlessStalled("the acks have made no room", func() {
			for skipTo[*amqp1.Transfer](p).More {
			}
		})
		p.send(settle(i, i, accepted))
	}
}

func TestASessionEmptiesTheVHostThatHoldsWhatMayBeItsResults(t *testing.T) {
	known.Bug(t, "possible-result-stops-a-sessions-acks", "the acks have made no room")
	_, p, job := fillVHost(t)
	const jobs, held = 3, 30 // The workers' advance admits the first few.
	p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 1000, false))
	p.expectMessages(job, job, job)
	for range held {
		p.transfer(amqp1.Transfer{Handle: sending}, data(job+job[100:]))
	}
	p.send(settle(0, jobs-1, accepted))
	for consumed, answered := uint32(jobs), uint32(0); answered < held; {
		p.unlessStalled("the acks have made no room", func() {
			performative, _ := p.frame()
			switch f := performative.(type) {
			case *amqp1.Disposition:
				answered += f.Last - f.First + 1
			case *amqp1.Transfer:
				if !f.More {
					p.send(settle(consumed, consumed, accepted))
					consumed++
				}
			}
		})
	}
}

func TestDeliveriesThatHaveBegunDoNotStarveOtherConsumers(t *testing.T) {
	known.Bug(t, "unfinished-deliveries-starve-others", "a consumer gets nothing")
	gateway.ShortenWindowTimeout(t, time.Hour) // On a slow machine, evictions would hide the wait.
	s := startServerWith(t, 1<<30)
	s.fill(t, "", slices.Repeat([]string{largest}, crowdingLinks)...)
	for range crowdingLinks {
		p := s.dial(t).open(amqp1.Open{MaxFrameSize: 512})
		p.window = 1
		p.begin().attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 1, false))
		p.unlessStalled("a consumer gets nothing", func() { next[*amqp1.Transfer](p) })
	}
}
