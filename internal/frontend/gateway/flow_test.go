package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

var heartbeat = amqp.AppendFrame(nil, amqp.FrameHeartbeat, 0, nil)

func TestSlowQueueHoldsUpNoOtherConfirm(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	c.write(publish(1, "q", 1), publish(1, "q", 1), publish(1, "slow", 1), publish(1, "nowhere", 1), publish(1, "slow", 1))
	c.expect(
		&amqp.BasicReturn{Code: amqp.NoRoute, Text: "NO_ROUTE", RoutingKey: "nowhere"},
		&amqp.BasicAck{DeliveryTag: 2, Multiple: true}, &amqp.BasicAck{DeliveryTag: 4})
	r.onLoop(r.broker.resume)
	c.expect(&amqp.BasicAck{DeliveryTag: 5, Multiple: true})
}

func TestConfirmsTellEachVerdictAndNoOther(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var c confirms
		var open []uint64
		var oldest uint64 = 1
		truth, heard := map[uint64]verdict{}, map[uint64]verdict{}
		hear := func(tag uint64, v verdict, multiple bool) {
			if heard[tag] != 0 {
				t.Fatalf("seed %d: tag %d told twice", seed, tag)
			}
			for heard[tag] = v; multiple && oldest < tag; oldest++ {
				heard[oldest] = v // as a client does that has not kept earlier verdicts
			}
			for heard[oldest] != 0 {
				oldest++
			}
		}
		for range 300 {
			switch step := random.IntN(9); {
			case step < 4:
				open = append(open, c.next())
			case step < 8 && len(open) > 0:
				i := random.IntN(len(open))
				truth[open[i]] = []verdict{saved, saved, lost}[random.IntN(3)]
				c.resolve(open[i], truth[open[i]])
				open = slices.Delete(open, i, i+1)
			default:
				c.flush(hear)
			}
		}
		c.flush(hear)
		same(t, heard, truth)
	}
}

func TestSlowMethodHoldsUpOnlyItsChannel(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	c.write(methods(1, &amqp.QueueDeclare{Queue: "slow", NoWait: true}), publish(1, "q", 1), methods(1, &amqp.ChannelFlow{Active: true}))
	c.send(2, &amqp.ChannelOpen{}, &amqp.BasicQos{})
	c.expect(&amqp.ChannelOpenOk{}, &amqp.BasicQosOk{})
	c.expectSilence()
	r.onLoop(r.broker.resume)
	c.expect(&amqp.ChannelFlowOk{Active: true}, &amqp.BasicAck{DeliveryTag: 1})
}

func TestContentOfChannelsMayBeMixedAndSplit(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	c.send(2, &amqp.ChannelOpen{})
	c.expect(&amqp.ChannelOpenOk{})
	body := func(channel uint16, s string) []byte {
		return amqp.AppendFrame(nil, amqp.FrameBody, channel, []byte(s))
	}
	const unsorted = "\x20\x00\x00\x00\x00\x06\x01bV\x01aV"
	for _, b := range slices.Concat(
		methods(1, &amqp.BasicPublish{RoutingKey: "a"}), methods(2, &amqp.BasicPublish{RoutingKey: "b"}),
		contentHeader(2, 2, "\x00\x00"), contentHeader(1, 2, unsorted), body(1, "1"), body(2, "3"), heartbeat, body(2, "4"), body(1, "2")) {
		c.write([]byte{b})
	}
	c.expect(&amqp.BasicAck{DeliveryTag: 1})
	var got map[string][]amqp.Message
	r.onLoop(func() { got = r.broker.ready })
	same(t, got, map[string][]amqp.Message{
		"a": {amqp.NewMessage("", "a", amqp.Header(unsorted), []byte("12"))},
		"b": {amqp.NewMessage("", "b", nil, []byte("34"))},
	})
}

func TestCloseWaitsForEarlierWork(t *testing.T) {
	for channel, m := range [][2]amqp.Method{{&amqp.ConnectionClose{}, &amqp.ConnectionCloseOk{}}, {&amqp.ChannelClose{}, &amqp.ChannelCloseOk{}}} {
		r := newRig(t, Options{})
		r.onLoop(func() { r.broker.slowClose = true })
		c := r.open()
		c.write(methods(1, &amqp.QueueDeclare{Queue: "slow", NoWait: true}, &amqp.BasicAck{DeliveryTag: 9}), publish(1, "slow", 1), methods(uint16(channel), m[0]))
		eventually(t, "the declare", func() bool { return r.stalled() == 1 })
		r.onLoop(r.broker.resume)
		r.awaitCall("close")
		same(t, r.calls()[1:], []string{"settle 9 false 0", "close"})
		c.expectSilence()
		r.onLoop(r.broker.resume)
		c.expect(&amqp.BasicAck{DeliveryTag: 1}, m[1])
	}
}

func TestWaitsOfACloseAreBounded(t *testing.T) {
	r := newRig(t, Options{CloseTimeout: 300 * time.Millisecond})
	leaving, deaf := r.open(), r.open()
	leaving.write(methods(1, &amqp.QueueDeclare{Queue: "slow"}), methods(0, &amqp.ConnectionClose{}))
	deaf.send(1, &amqp.ChannelOpen{})
	leaving.expect(&amqp.ConnectionCloseOk{})
	leaving.expectEnd()
	deaf.expectRefusal(amqp.ChannelError)
	deaf.expectEnd()
}

// Node's amqplib goes on writing publishes after its close.
func TestClientMayGoOnWritingAfterCloseOk(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	c.send(0, &amqp.ConnectionClose{})
	c.expect(&amqp.ConnectionCloseOk{})
	for range 20 {
		c.write(publish(1, "q", 100_000))
	}
	c.Close()
	r.awaitEmpty()
}

func TestCrossedCloses(t *testing.T) {
	c := newRig(t, Options{}).open()
	c.send(1, &amqp.QueueDeclare{Queue: "missing"}, &amqp.ChannelClose{})
	next[*amqp.ChannelClose](c)
	c.expect(&amqp.ChannelCloseOk{})
	c.send(1, &amqp.ChannelCloseOk{}, &amqp.ChannelOpen{})
	c.expect(&amqp.ChannelOpenOk{})
}

func TestDeliveriesPassBeforeTheirChannelCloses(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	c.write(methods(1, &amqp.BasicConsume{Queue: "q", NoAck: true}), publish(1, "q", 1), methods(1, &amqp.ChannelClose{}))
	c.expect(&amqp.BasicConsumeOk{ConsumerTag: "generated"}, &amqp.BasicDeliver{ConsumerTag: "generated", DeliveryTag: 1, RoutingKey: "q"},
		&amqp.BasicAck{DeliveryTag: 1}, &amqp.ChannelCloseOk{})
	same(t, r.calls()[1:], []string{"passed 1", "close"})
}

// ackAroundAPublish sends acks before and behind a publish on a blocked connection, and one on a channel that only consumes.
func (r *rig) ackAroundAPublish(c *raw) {
	c.write(methods(1, &amqp.BasicAck{DeliveryTag: 6}), publish(1, "q", 1), methods(1, &amqp.BasicAck{DeliveryTag: 7}), methods(2, &amqp.BasicAck{DeliveryTag: 8}))
	r.awaitCall("settle 8 false 0")
	same(r.t, r.calls(), []string{"settle 6 false 0", "settle 8 false 0"})
}

func (r *rig) openWithTwoChannels() *raw {
	c := r.open()
	c.send(2, &amqp.ChannelOpen{})
	c.expect(&amqp.ChannelOpenOk{})
	return c
}

func TestOnABlockedConnectionOnlyTheAcksBehindAPublishWait(t *testing.T) {
	r := newRig(t, Options{})
	c, idle := r.openWithTwoChannels(), r.open()
	r.SetBlocked("low on disk")
	r.ackAroundAPublish(c)
	c.expect(&amqp.ConnectionBlocked{Reason: "low on disk"})
	c.expectSilence()
	r.SetBlocked("")
	c.expect(&amqp.ConnectionUnblocked{}, &amqp.BasicAck{DeliveryTag: 1})
	r.awaitCall("settle 7 false 0")
	idle.expectSilence()
}

func TestABlockedConnectionThatEndsDropsTheAcksBehindItsPublishes(t *testing.T) {
	r := newRig(t, Options{})
	c := r.openWithTwoChannels()
	r.SetBlocked("low on disk")
	r.ackAroundAPublish(c)
	check(t, c.Close())
	r.awaitCall("evict") // So no attempt is counted.
	same(t, r.calls(), []string{"settle 6 false 0", "settle 8 false 0", "evict"})
}

func TestTheBrokerHearsWhenANackHasBeenWritten(t *testing.T) {
	r := newRig(t, Options{})
	c, written := r.open(), make(chan bool, 1)
	nackAndAsk := func() {
		ch := r.all()[0].channels[1]
		ch.publish(&event{message: amqp.NewMessage("", "full", nil, nil)})
		ch.conn.budget.add(itemBytes + int64(len(amqp.NewMessage("", "full", nil, nil))))
		ch.AfterWriting(func(is bool) { written <- is })
	}
	var outbox *outbox
	r.onLoop(func() { outbox = &r.all()[0].outbox })
	outbox.writing.Lock() // as when the writer waits for the socket
	r.onLoop(nackAndAsk)
	c.expectSilence()
	same(t, len(written), 0)
	outbox.writing.Unlock()
	c.expect(&amqp.BasicNack{DeliveryTag: 1})
	same(t, <-written, true)

	r.onLoop(func() {
		nackAndAsk()
		r.all()[0].channels[1].Failed(errMissing) // That leaves the nack out.
	})
	same(t, <-written, false)
}

func TestABlockedChannelBlocksItsOwnConnectionOnly(t *testing.T) {
	r := newRig(t, Options{})
	c := r.openWithTwoChannels()
	var sink broker.Sink
	r.onLoop(func() { sink = r.all()[0].channels[1] })
	other := r.open()

	r.onLoop(func() { sink.Blocked("low on disk (node n3)") })
	c.expect(&amqp.ConnectionBlocked{Reason: "low on disk (node n3)"})
	r.ackAroundAPublish(c)
	other.write(publish(1, "q", 1))
	other.expect(&amqp.BasicAck{DeliveryTag: 1})
	c.expectSilence()

	r.onLoop(func() { sink.Blocked("") })
	c.expect(&amqp.ConnectionUnblocked{}, &amqp.BasicAck{DeliveryTag: 1})
	r.awaitCall("settle 7 false 0")
}

// The broker holds back what it has already, and the reader may take no more, so no later publish need come to tell the client.
func TestAClientIsToldOfAFullVHostThatHoldsWhatItHasSent(t *testing.T) {
	for name, sent := range map[string][]byte{
		"a publish":     publish(1, "slow", 1),
		"a transaction": slices.Concat(methods(3, &amqp.ChannelOpen{}, &amqp.TxSelect{}), publish(3, "q", 1)),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			c, idle := r.open(), r.open()
			idle.send(1, &amqp.QueueDeclare{Queue: "slow"}) // A method that waits is no publish.
			eventually(t, "the declare", func() bool {
				return slices.ContainsFunc(r.calls(), func(call string) bool { return strings.HasPrefix(call, "declare") })
			})
			c.write(sent, methods(2, &amqp.ChannelOpen{}, &amqp.BasicQos{}))
			for m := next[amqp.Method](c); amqp.IDOf(m) != amqp.IDOf(&amqp.BasicQosOk{}); {
				m = next[amqp.Method](c)
			}
			r.onLoop(func() {
				for _, block := range r.broker.blocks {
					block("full")
				}
			})
			c.expect(&amqp.ConnectionBlocked{Reason: "full"})
			idle.expectSilence()
		})
	}
}

// flood sends count publishes of 10 kB to the slow queue, and waits until the server holds atLeastBytes.
func (r *rig) flood(c *raw, count int, atLeastBytes int64) {
	go c.Write(bytes.Repeat(publish(1, "slow", 10_000), count))
	eventually(r.t, "the budget to be spent", func() bool { return r.Stats().HeldBytes >= atLeastBytes })
}

func TestBudgetsStopOnlyTheFloodingClient(t *testing.T) {
	const budget, count = 1 << 20, 500
	for _, o := range []Options{{ConnectionBytesMax: budget}, {NodeBytesMax: budget, ConnectionBytesMax: 64 * budget}} {
		r := newRig(t, o)
		flooder, other := r.open(), r.open()
		r.flood(flooder, count, budget)
		other.write(publish(1, "q", 1))
		other.expect(&amqp.BasicAck{DeliveryTag: 1})
		flooder.expectSilence()
		if held := r.Stats().HeldBytes; held > budget+2*largeBufferBytes {
			t.Fatalf("holding %d bytes", held)
		}
		for confirmed := uint64(0); confirmed < count; confirmed = next[*amqp.BasicAck](flooder).DeliveryTag {
			eventually(t, "more publishes", func() bool { return r.stalled() > 0 })
			r.onLoop(r.broker.resume)
		}
	}
}

func TestClientThatDoesNotReadIsStopped(t *testing.T) {
	const budget = 1 << 20
	r := newRig(t, Options{ConnectionBytesMax: budget})
	c := r.open()
	for returned := publish(1, "nowhere", 100_000); ; {
		c.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if _, err := c.Write(returned); err != nil {
			break
		}
		if held := r.Stats().HeldBytes; held > 3*budget {
			t.Fatalf("holding %d bytes", held)
		}
	}
}

func TestClientThatPinsMemoryIsShed(t *testing.T) {
	const budget = 1 << 20
	r := newRig(t, Options{NodeBytesMax: budget, PinTimeout: 100 * time.Millisecond})
	hoarder, other := r.open(), r.open()
	hoarder.write(methods(1, &amqp.BasicPublish{}), contentHeader(1, 4*budget, "\x00\x00"))
	eventually(t, "the message is charged", func() bool { return r.Stats().HeldBytes >= 4*budget })
	go other.Write(publish(1, "q", budget))
	hoarder.expectRefusal(amqp.ResourceError)
	other.expect(&amqp.BasicAck{DeliveryTag: 1})
}

func TestSilentClientIsDropped(t *testing.T) {
	t.Parallel()
	c := newRig(t, Options{}).openTuned(&amqp.ConnectionTuneOk{Heartbeat: 1})
	c.expectEnd()
	if c.heartbeats == 0 {
		t.Error("the server sent no heartbeat")
	}
}

func TestClientIsNotDroppedWhileWeDoNotRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{ConnectionBytesMax: 1})
	c := r.openTuned(&amqp.ConnectionTuneOk{Heartbeat: 1})
	r.flood(c, 1, 10_000)
	time.Sleep(3 * time.Second)
	r.onLoop(r.broker.resume)
	c.expect(&amqp.BasicAck{DeliveryTag: 1})
	c.send(1, &amqp.BasicQos{})
	c.expect(&amqp.BasicQosOk{})
}

func TestEvictionFollowsOutstandingConfirms(t *testing.T) {
	r := newRig(t, Options{})
	busy, idle := r.open(), r.open()
	r.flood(busy, 1, 10_000)
	eventually(t, "the publish to reach the broker", func() (waiting bool) {
		r.onLoop(func() { waiting = slices.ContainsFunc(r.all(), func(c *conn) bool { return c.unanswered > 0 }) })
		return waiting
	})
	evicted := make(chan error)
	go func() { evicted <- r.Evict(context.Background(), 20*time.Millisecond) }()
	idle.expectRefusal(amqp.ConnectionForced)
	idle.send(0, &amqp.ConnectionCloseOk{})
	eventually(t, "the eviction", func() (evicting bool) {
		r.onLoop(func() { evicting = slices.ContainsFunc(r.all(), func(c *conn) bool { return c.state == connEvicting }) })
		return evicting
	})

	// The late publish is dropped, so the ack behind it must be too.
	busy.write(methods(1, &amqp.BasicAck{DeliveryTag: 7}), publish(1, "late", 1), methods(1, &amqp.BasicAck{DeliveryTag: 8}))
	r.awaitCall("settle 7 false 0")
	r.onLoop(r.broker.resume)
	busy.expect(&amqp.BasicAck{DeliveryTag: 1})
	busy.expectRefusal(amqp.ConnectionForced)
	busy.send(0, &amqp.ConnectionCloseOk{})
	check(t, <-evicted)
	r.awaitCall("evict")
	r.onLoop(func() {
		if len(r.broker.ready) > 0 {
			t.Error("a publish that will never be confirmed reached its queue")
		}
	})
	if slices.Contains(r.calls(), "settle 8 false 0") {
		t.Error("an ack passed a publish that was dropped")
	}
}

func TestExpulsionWaitsForNoConfirm(t *testing.T) {
	r := newRig(t, Options{CloseTimeout: time.Hour})
	busy, idle := r.open(), r.open()
	r.flood(busy, 1, 10_000)
	r.Expel("cut off")
	r.Expel("cut off")
	for _, c := range []*raw{busy, idle} {
		c.expectRefusal(amqp.ConnectionForced)
		c.send(0, &amqp.ConnectionCloseOk{})
	}
	r.awaitCall("evict") // and so no delivery attempt is counted
}

func TestLargeBufferIsGivenBack(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	in := input{sock: ours, small: make([]byte, smallBufferBytes)}
	receive := func(n int) {
		go theirs.Write(make([]byte, n))
		for ; n > 0; n, in.unread = n-len(in.unread), nil {
			check(t, in.fill(1, 0))
		}
	}
	receive(5 * smallBufferBytes)
	same(t, in.large != nil, true)
	for range smallReadsMax + 1 {
		receive(100)
	}
	same(t, in.large != nil, false)

	receive(5 * smallBufferBytes)
	same(t, in.fill(1, time.Millisecond) == errSilent, true)
	same(t, in.large != nil, false)
}

func TestAnEvictionLetsALoginFinish(t *testing.T) {
	r := newRig(t, Options{})
	c := r.socket(r.addr).greet()
	r.Expel("go away")
	c.send(0, plain("ann", "secret"), &amqp.ConnectionTuneOk{}, &amqp.ConnectionOpen{VirtualHost: "/"})
	next[*amqp.ConnectionTune](c) // Clients take a hang-up in its place for a wrong password.
	next[*amqp.ConnectionOpenOk](c)
	c.expectRefusal(amqp.ConnectionForced)
}

// The writer refunds what it has written. If that could come before the loop's charge, the
// refund would find nothing to give back, and the charge would stay for as long as the node runs.
func TestOutputIsChargedBeforeItIsWritten(t *testing.T) {
	r := newRig(t, Options{})
	client := r.open()
	eventually(t, "an empty budget", func() bool { return r.Stats().HeldBytes == 0 })
	c := r.all()[0]

	r.accounts.mu.Lock() // Nothing can be charged now.
	c.loop.Post(func() {
		for range writeNowBytes/itemBytes + 1 { // too many for the loop to write by itself
			c.send(0, &amqp.ConnectionUnblocked{})
		}
	})
	_, err := client.frame(100 * time.Millisecond)
	r.accounts.mu.Unlock()
	if err == nil {
		t.Error("output was written before it was charged")
	}
}

func TestAChannelLagsWhileAnAckWaitsForTheBroker(t *testing.T) {
	for name, ahead := range map[string][]byte{
		"in the backlog": methods(1, &amqp.QueueDeclare{Queue: "slow", NoWait: true}),
		"in the socket":  publish(1, "slow", 256<<10),
	} {
		r := newRig(t, Options{ConnectionBytesMax: 128 << 10})
		c := r.open()
		c.write(ahead)
		eventually(t, "the stall", func() bool { return r.stalled() == 1 })
		c.send(1, &amqp.BasicAck{DeliveryTag: 9})
		var isServed func() bool
		eventually(t, "the lag of an ack "+name, func() bool {
			isServed = r.markInput()
			return !isServed()
		})
		r.onLoop(r.broker.resume)
		eventually(t, "the end of the lag", isServed)
	}
}

func TestACloseWaitsForAPublishThatItsQueueHasNotAnswered(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		r := newRig(t, Options{CloseTimeout: map[bool]time.Duration{true: time.Minute, false: 50 * time.Millisecond}[isAnswered]})
		c := r.open()
		c.write(publish(1, "slow", 1), methods(1, &amqp.ChannelClose{}))
		c.expect(&amqp.ChannelCloseOk{})
		c.send(0, &amqp.ConnectionClose{})
		if !isAnswered {
			c.expectRefusal(amqp.ConnectionForced)
			continue
		}
		eventually(t, "the close", func() (leaving bool) {
			r.onLoop(func() { leaving = slices.ContainsFunc(r.all(), func(c *conn) bool { return c.state >= connLeaving }) })
			return leaving
		})
		r.onLoop(r.broker.resume)
		c.expect(&amqp.ConnectionCloseOk{})
	}
}

// markInput is MarkInput of the first channel, for use off the loop.
func (r *rig) markInput() func() bool {
	var isServed func() bool
	r.onLoop(func() { isServed = r.broker.sinks[0].MarkInput() })
	return func() (is bool) {
		r.onLoop(func() { is = isServed() })
		return is
	}
}

// The client sends methods faster than the broker serves them, so every buffer stays full. The broker
// stops now and then, so that the reader keeps stalling. Only what was sent before the mark may put off a timeout.
func TestMethodsWithoutEndDoNotSpareAConsumerItsTimeout(t *testing.T) {
	r := newRig(t, Options{ConnectionBytesMax: 128 << 10})
	c, method := r.open(), methods(1, &amqp.QueueDeclare{Queue: "slow", NoWait: true, Arguments: amqp.Table{"padding": string(make([]byte, 3900))}})
	var sent atomic.Int64
	go func() {
		for _, err := c.Conn.Write(method); err == nil; _, err = c.Conn.Write(method) {
			sent.Add(1)
		}
	}()
	budget := &r.all()[0].budget
	eventually(t, "a stalled reader", budget.stalledLately)
	sentBefore, isServed := sent.Load(), r.markInput()
	var served int64
	for began, stoppedAt := time.Now(), time.Now(); !isServed(); {
		r.onLoop(func() {
			served += int64(len(r.broker.stalled))
			r.broker.resume()
		})
		if time.Since(stoppedAt) > pollPeriod {
			time.Sleep(2 * pollPeriod)
			stoppedAt = time.Now()
		}
		if time.Since(began) > 50*time.Second {
			t.Fatal("the channel has lagged throughout")
		}
	}
	if served < sentBefore {
		t.Errorf("only %d of the %d methods before the mark were served", served, sentBefore)
	}
}

func TestACloseSaysThatAPublishWasGivenUpWhileItWaited(t *testing.T) {
	r := newRig(t, Options{CloseTimeout: time.Minute})
	c := r.open()
	c.write(publish(1, "slow", 1), methods(0, &amqp.ConnectionClose{}))
	eventually(t, "the close", func() (waits bool) {
		r.onLoop(func() {
			waits = slices.ContainsFunc(r.all(), func(c *conn) bool { return c.state == connLeaving && len(c.channels) == 0 })
		})
		return waits
	})
	r.onLoop(func() {
		r.broker.sinks[0].GaveUp()
		r.broker.resume()
	})
	c.expectRefusal(amqp.ConnectionForced)
}

func TestACloseThatDropsPublishesSaysSo(t *testing.T) {
	r := newRig(t, Options{CloseTimeout: 50 * time.Millisecond})
	c := r.open()
	r.SetBlocked("low on disk")
	c.write(publish(1, "q", 1), methods(0, &amqp.ConnectionClose{}))
	c.expect(&amqp.ConnectionBlocked{Reason: "low on disk"})
	c.expectRefusal(amqp.ConnectionForced)
	c.expectEnd()
}

// A client that has seen its socket close may subscribe elsewhere at once, and its queues then ask this node's loop about it.
func TestTheSocketOutlastsAHangUpUntilTheLoopHasBeenTold(t *testing.T) {
	r := newRig(t, Options{CloseTimeout: time.Minute})
	c := r.open()
	outbox := &r.all()[0].outbox
	outbox.mu.Lock() // The writer cannot end, and so the loop is not told.
	check(t, c.Conn.(*net.TCPConn).CloseWrite())
	_, err := c.method(100 * time.Millisecond)
	if outbox.mu.Unlock(); errors.Is(err, io.EOF) {
		t.Fatal("the socket was closed first")
	}
	c.expectEnd()
}

// What the kernel takes counts as delivered, though nobody will read it.
func TestNothingIsWrittenOnceTheClientHasGone(t *testing.T) {
	r := newRig(t, Options{})
	r.open()
	c := r.all()[0]
	c.outbox.writing.Lock()
	defer c.outbox.writing.Unlock()
	c.readerEnded.Store(true) // The socket stays open, as while the reader waits for the writer.
	defer c.abort()
	if c.cancel(); c.writeOut(&encoding{bytes: amqp.AppendFrame(nil, amqp.FrameHeartbeat, 0, nil)}, 0) {
		t.Error("it was written")
	}
}

// The reader has emptied the socket, and waits in line for a processor.
func TestAnAckThatTheReaderHoldsIsNotYetServed(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	var conn *conn
	r.onLoop(func() { conn = r.all()[0] })
	writeAndAwait := func(count *atomic.Int64, data []byte) {
		want := conn.readBytes.Load() + int64(len(data))
		c.write(data)
		eventually(t, "the reader", func() bool { return count.Load() == want })
	}
	message := publish(1, "q", 100)
	writeAndAwait(&conn.postedBytes, message[:len(message)-1])
	for range cap(conn.server.processors) {
		conn.server.processors <- struct{}{}
	}
	writeAndAwait(&conn.readBytes, slices.Concat(message[len(message)-1:], methods(1, &amqp.BasicAck{DeliveryTag: 1})))
	isServed := r.markInput()
	isServed()
	if time.Sleep(pollPeriod); isServed() {
		t.Error("the ack counts as served")
	}
	for range cap(conn.server.processors) {
		<-conn.server.processors
	}
	eventually(t, "the mark", isServed)
}
