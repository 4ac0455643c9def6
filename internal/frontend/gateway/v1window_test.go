package gateway_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/gateway"
)

var largest = strings.Repeat("x", messageBytesMax-100)

// crowdingLinks is enough for a node with 85 MiB for deliveries, since each takes 2.
const crowdingLinks = 50

// crowd gives a peer whose window is shut many links, and each of those one large message.
func (s server) crowd(t *testing.T, stuck, other *peer) {
	for handle := uint32(10); handle < 10+crowdingLinks; handle++ {
		name := fmt.Sprint("q", handle)
		s.ask(t, "PUT", "/api/queues/%2F/"+name, `{"durable": true}`)
		s.ask(t, "POST", "/api/bindings/%2F/e/amq.fanout/q/"+name, `{}`)
		stuck.send(fromSource(handle, amqp1.Source{Terminus: at(name)}), &amqp1.Flow{Handle: amqp1.Some(handle), LinkCredit: amqp1.Some[uint32](1)})
		next[*amqp1.Attach](stuck)
	}
	const broadcasts = 9
	other.attachSender(broadcasts, "/exchanges/amq.fanout")
	same(t, other.publish(broadcasts, data(largest)), accepted)
}

func TestAShutSessionWindowDoesNotStarveOtherConsumers(t *testing.T) {
	const timeout = 100 * time.Millisecond
	gateway.ShortenWindowTimeout(t, timeout)
	s := startServerWith(t, 1<<30)
	other, stuck := s.fill(t, `"x-delivery-limit": 0`, "seen", largest), s.dial(t).open(amqp1.Open{MaxFrameSize: 512})
	stuck.window = 2
	stuck.begin().attachReceiver(amqp1.SendUnsettled).send(stuck.credit(0, 2, false))
	stuck.expectMessages("seen")
	next[*amqp1.Transfer](stuck)
	stuck.window = 0
	time.Sleep(3 * timeout)
	stuck.expectNothing() // So far it harms nobody.

	s.crowd(t, stuck, other)
	same(t, stuck.awaitClose().Error.Condition, amqp1.ResourceLimitExceeded)
	stuck.send(&amqp1.Close{})
	other.attachReceiver(amqp1.SendSettled).send(other.credit(0, 2, false))
	other.expectMessages("seen*1") // The attempt did not count.
	same(t, strings.TrimSuffix(other.receive(), "*1"), largest)
}

func TestDeliveriesThatWaitForAWindowGoBackWhenMemoryIsShort(t *testing.T) {
	s := startServerWith(t, 1<<30)
	other, stuck := s.fill(t, `"x-delivery-limit": 0`, "1", "2", "3", "4"), s.dial(t).open(amqp1.Open{MaxFrameSize: 512})
	stuck.window = 0
	stuck.begin().attachReceiver(amqp1.SendUnsettled).send(stuck.credit(0, 10, true))
	s.crowd(t, stuck, other)

	other.attachReceiver(amqp1.SendSettled).send(other.credit(0, 1, false))
	other.expectMessages("1")
	for handle := uint32(10); handle < 10+crowdingLinks; handle++ {
		stuck.detach(handle)
	}
	stuck.window = math.MaxInt32
	stuck.send(stuck.sessionFlow())
	stuck.expectMessages("2", "3", "4")
	same(t, next[*amqp1.Flow](stuck).DeliveryCount.Value, 10)
}

func TestSmallWindowsDoNotWaitForEachOtherWhileTheNodeHasRoom(t *testing.T) {
	gateway.ShortenWindowTimeout(t, time.Hour) // Evictions would hide a wait.
	s := startServerWith(t, 1<<30)
	const sessions = crowdingLinks / 2
	s.fill(t, "", slices.Repeat([]string{largest}, sessions)...)
	for range sessions {
		p := s.dial(t).open(amqp1.Open{MaxFrameSize: 512})
		p.window = 1
		p.begin().attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 1, false))
		giveUp := time.AfterFunc(2*patience, func() { p.Close() }) // Heartbeats would keep a failing test waiting.
		next[*amqp1.Transfer](p)
		giveUp.Stop()
	}
}
