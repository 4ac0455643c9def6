package gateway

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// lastSeen is what the broker is told when it closes the first channel.
func (r *rig) lastSeen() (tag uint64) {
	r.onLoop(func() { tag = r.broker.sinks[0].LastSeen() })
	return tag
}

func TestAClientThatHangsUpHasSeenWhatItReadAndNotWhatWasNeverWritten(t *testing.T) {
	const read = 5
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			r := newRig(t, Options{})
			c, _ := r.openNarrow(secure)
			// This is more than the two kernels hold, and being flagged it does not wait for the window.
			const count = 4000
			m := amqp.NewMessage("", "q", nil, make([]byte, 10_000))
			r.onLoop(func() {
				for tag := range uint64(count) {
					r.broker.sinks[0].Deliver(broker.Delivery{Tag: tag + 1, ConsumerTag: "c", Message: m, Redelivered: true})
				}
			})
			for range read {
				next[*amqp.BasicDeliver](c)
			}
			c.Close()
			r.awaitEmpty()
			if tag := r.lastSeen(); tag < read || tag >= count {
				t.Errorf("the client is taken to have seen %d deliveries of %d, and read %d", tag, count, read)
			}
		})
	}
}

func TestWhatIsWrittenAfterAClientsCloseDoesNotCountAsSeen(t *testing.T) {
	r := newRig(t, Options{})
	c, server := r.open(), r.all()[0]
	deliver := func(tag uint64) {
		r.onLoop(func() {
			r.broker.sinks[0].Deliver(broker.Delivery{Tag: tag, ConsumerTag: "c", Message: amqp.NewMessage("", "q", nil, nil)})
		})
	}
	deliver(1)
	next[*amqp.BasicDeliver](c)
	server.outbox.writing.Lock()
	deliver(2)
	c.send(1, &amqp.ChannelClose{})
	eventually(t, "the close", func() (read bool) {
		r.onLoop(func() { read = server.channels[1].state == channelLeaving })
		return read
	})
	server.outbox.writing.Unlock()
	next[*amqp.BasicDeliver](c)
	next[*amqp.ChannelCloseOk](c)
	same(t, r.lastSeen(), uint64(1))
}

func TestWhatAConnectionsErrorLetsTheWriterWriteDoesNotCountAsSeen(t *testing.T) {
	r := newRig(t, Options{})
	c, server := r.open(), r.all()[0]
	r.onLoop(func() {
		ch, wakeWriter := server.channels[1], server.stopServing
		server.stopServing = func() {
			wakeWriter()
			ch.begunTag.Store(100) // The writer is quicker than the loop.
		}
	})
	c.send(9, &amqp.BasicAck{})
	next[*amqp.ConnectionClose](c)
	same(t, r.lastSeen(), uint64(0))
}

func TestAWriteThatFallsShortHasBegunOnlyWhatItReached(t *testing.T) {
	var e encoding
	a, b := new(channel), new(channel)
	for i, to := range []*channel{a, b, a, b} {
		e.add(&output{kind: outDelivery, tag: uint64(i/2 + 1), message: amqp.NewMessage("", "q", nil, nil), passTo: to}, &terms{frameBytesMax: 4096})
	}
	each := len(e.bytes) / 4
	for _, step := range [][3]int{{4 * each, 2, 2}, {0, 0, 0}, {4 * each, 2, 2}, {2 * each, 1, 1}, {2*each + 1, 1, 1}, {3*each - 1, 2, 1}} {
		e.reach(step[0])
		same(t, [3]int{step[0], int(a.begunTag.Load()), int(b.begunTag.Load())}, step)
	}
}
