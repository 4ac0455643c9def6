package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// declarer is a connection that only declares.
type declarer struct {
	lateSink
	r       *rig
	node    *machine
	conn    *broker.Conn
	channel *broker.Channel
	ended   *amqp.Error
}

func (r *rig) declarer(n *machine) *declarer {
	d := &declarer{r: r, node: n}
	d.channel = call(r, n, func(done func(*broker.Channel, error)) {
		conn, err := n.Broker.Connect("admin", "/", func(why *amqp.Error) { d.ended = why })
		if err != nil {
			r.Fatal(err)
		}
		d.conn = conn
		done(conn.OpenChannel(d), nil)
	})
	return d
}

func (d *declarer) declare(what broker.QueueDeclare) (info broker.QueueInfo, refusal *amqp.Error) {
	info = call(d.r, d.node, func(done func(broker.QueueInfo, error)) {
		d.channel.DeclareQueue(what, func(info broker.QueueInfo, err *amqp.Error) {
			refusal = err
			done(info, nil)
		})
	})
	return info, refusal
}

// create declares a queue that must be new, and returns its record.
func (d *declarer) create(what broker.QueueDeclare) *meta.Queue {
	d.r.Helper()
	if info, err := d.declare(what); err != nil || !info.Created {
		d.r.Fatalf("%s is not made: %+v, %v", what.Name, info, err)
	}
	return call(d.r, d.node, func(done func(*meta.Queue, error)) { d.node.Feed.LookupFresh("/", what.Name, done) })
}

func TestAConnectionEndsWithAnExclusiveQueueThatWasTakenFromIt(t *testing.T) {
	mine := broker.QueueDeclare{Name: "mine", Exclusive: true}
	for _, scene := range []struct {
		name      string
		cutFor    time.Duration
		takenOver bool
		// ends and otherEnds are for the owners of that queue, and of another on the same node.
		ends, otherEnds bool
	}{
		{name: "a short cut", cutFor: 5 * time.Second},
		{name: "a long cut", cutFor: 14 * time.Second, ends: true, otherEnds: true},
		{name: "declared elsewhere", cutFor: 5 * time.Second, takenOver: true, ends: true},
	} {
		t.Run(scene.name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				away := r.nodes[2]
				owner, other, bystander := r.declarer(away), r.declarer(away), r.declarer(away)
				owner.create(mine)
				other.create(broker.QueueDeclare{Name: "other", Exclusive: true})
				away.cut = true
				r.RunFor(scene.cutFor)
				if scene.takenOver {
					r.declarer(r.nodes[0]).create(mine)
				}
				away.cut = false
				r.RunFor(10 * time.Second)
				if (owner.ended != nil) != scene.ends || (other.ended != nil) != scene.otherEnds || bystander.ended != nil {
					r.Errorf("the owner was told %v, the other %v, and the bystander %v", owner.ended, other.ended, bystander.ended)
				}
			})
		})
	}
}

func TestADeclareDeletesNoQueueOfANodeThatIsMerelySilent(t *testing.T) {
	for name, passive := range map[string]bool{"passive": true, "active": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				away, here := r.nodes[2], r.nodes[0]
				q := r.declarer(away).create(broker.QueueDeclare{Name: "q"})
				r.client(here, q).publish("1", "2", "3")
				r.RunFor(10 * time.Second)
				away.cut = true
				r.After(14*time.Second, func() { away.cut = false })
				if info, err := r.declarer(here).declare(broker.QueueDeclare{Name: "q", Passive: passive}); err != nil || info.Messages != 3 {
					r.Fatalf("the declare got %+v, %v", info, err)
				}
				r.RunFor(15 * time.Second)
				c := r.client(here, q)
				c.consume()
				c.expect("1", "2", "3")
			})
		})
	}
}

// waryBase is embedded by a sink that expects no failure, delivery or cancel. Such a call ends the test, with its stack.
type waryBase struct{ broker.BaseSink }

func (waryBase) Failed(err *amqp.Error)  { panic("the channel has failed: " + err.Text) }
func (waryBase) Deliver(broker.Delivery) { panic("a delivery has come without a consumer") }
func (waryBase) Cancelled(tag string)    { panic("an unknown consumer is cancelled: " + tag) }
func (waryBase) Returned(amqp.Message)   { panic("a message is returned") }

// A lateSink hands what a channel says to a Sink that is chosen after the channel has opened.
type lateSink struct {
	broker.BaseSink
	Sink broker.Sink
}

func (s *lateSink) Published(tag uint64, bytes int, saved bool) { s.Sink.Published(tag, bytes, saved) }
func (s *lateSink) Blocked(reason string)                       { s.Sink.Blocked(reason) }
func (s *lateSink) Returned(m amqp.Message)                     { s.Sink.Returned(m) }
func (s *lateSink) Deliver(d broker.Delivery)                   { s.Sink.Deliver(d) }
func (s *lateSink) Cancelled(tag string)                        { s.Sink.Cancelled(tag) }
func (s *lateSink) Ping(answered func())                        { s.Sink.Ping(answered) }
func (s *lateSink) Failed(err *amqp.Error)                      { s.Sink.Failed(err) }
