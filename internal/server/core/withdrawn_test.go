package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestADeclareIsNotSentOnceItsClientHasGone(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via := r.metadataLeader()
		apart, ghost := r.declarer(except(r.nodes, via)[0]), broker.QueueDeclare{Name: "ghost", Durable: true}
		r.partition(apart.node)
		apart.node.loop.Post(func() { apart.channel.DeclareQueue(ghost, func(broker.QueueInfo, *amqp.Error) {}) })
		r.RunFor(2 * time.Second)
		apart.node.loop.Post(func() { apart.conn.Close(nil) })
		r.RunFor(time.Second)
		d := r.declarer(via)
		d.create(ghost)
		d.must(func(done func(*amqp.Error)) {
			d.channel.DeleteQueue(ghost.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		r.partition()
		r.RunFor(10 * time.Second)
		if info, err := d.declare(ghost); err != nil || !info.Created {
			r.Errorf("the deleted queue is back: %+v, %v", info, err)
		}
	})
}

func TestADeclareOrBindAppliesAlthoughItsClientHangsUpAtOnce(t *testing.T) {
	q, x := broker.QueueDeclare{Name: "new", Durable: true}, broker.ExchangeDeclare{Name: "x", Type: "fanout"}
	eachSeed(t, 3, func(r *rig) {
		via := r.metadataLeader()
		d := r.declarer(via)
		sendAndExit := func(send func(*broker.Channel)) {
			script := r.declarer(except(r.nodes, via)[0])
			script.node.loop.Post(func() {
				send(script.channel)
				script.conn.Close(nil)
			})
			r.RunFor(5 * time.Second)
		}
		sendAndExit(func(ch *broker.Channel) { ch.DeclareExchange(x, func(*amqp.Error) {}) })
		d.create(q)
		d.must(func(done func(*amqp.Error)) {
			d.channel.DeleteQueue(q.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		sendAndExit(func(ch *broker.Channel) { ch.DeclareQueue(q, func(broker.QueueInfo, *amqp.Error) {}) })
		sendAndExit(func(ch *broker.Channel) {
			ch.Bind(broker.Binding{Source: x.Name, Destination: q.Name}, func(*amqp.Error) {})
		})
		refusal := call(r, via, func(done func(*amqp.Error, error)) {
			d.channel.DeleteExchange(x.Name, true, func(err *amqp.Error) { done(err, nil) })
		})
		if refusal == nil || refusal.Code != amqp.PreconditionFailed {
			r.Errorf("the exchange is missing or has no binding: a delete with if-unused got %v", refusal)
		}
	})
}

// holdUps are the faults that keep a node's requests back until heal is called.
var holdUps = map[string]func(*rig, *machine) (heal func()){
	"a cut": func(r *rig, n *machine) func() {
		r.partition(n)
		return func() { r.partition() }
	},
	"a pause": func(r *rig, n *machine) func() {
		n.loop.Pause()
		return func() {
			r.RunFor(500 * time.Millisecond)
			n.loop.Resume()
		}
	},
}

// abandon has a client send a method and hang up during a fault. Another client acts before the heal.
func (r *rig) abandon(holdUp func(*rig, *machine) func(), send func(*broker.Channel), meanwhile func()) {
	apart := r.declarer(except(r.nodes, r.metadataLeader())[0])
	apart.create(broker.QueueDeclare{Name: "earlier", Durable: true})
	r.RunFor(time.Second)
	heal := holdUp(r, apart.node)
	apart.node.loop.Post(func() {
		send(apart.channel)
		apart.conn.Close(nil)
	})
	r.RunFor(100 * time.Millisecond)
	meanwhile()
	heal()
	r.RunFor(10 * time.Second)
}

func TestADeclareThatIsAbandonedInAShortCutDoesNotUndoADelete(t *testing.T) {
	for name, holdUp := range holdUps {
		eachSeed(t, 3, func(r *rig) { r.abandonADeclare(name, holdUp) })
	}
}

func (r *rig) abandonADeclare(fault string, holdUp func(*rig, *machine) func()) {
	d, ghost := r.declarer(r.metadataLeader()), broker.QueueDeclare{Name: "ghost", Durable: true}
	r.abandon(holdUp, func(ch *broker.Channel) { ch.DeclareQueue(ghost, func(broker.QueueInfo, *amqp.Error) {}) }, func() {
		d.must(func(done func(*amqp.Error)) {
			d.channel.DeleteQueue(ghost.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
		})
	})
	if info, err := d.declare(ghost); err != nil || !info.Created {
		r.Errorf("after %s the deleted queue is back: %+v, %v", fault, info, err)
	}
}

func TestAnAbandonedDeclareDoesNotBringBackAnExchangeThatHasEnded(t *testing.T) {
	x, b := broker.ExchangeDeclare{Name: "x", Type: "fanout", AutoDelete: true}, broker.Binding{Source: "x", Destination: "earlier"}
	for name, holdUp := range holdUps {
		eachSeed(t, 3, func(r *rig) {
			d := r.declarer(r.metadataLeader())
			r.abandon(holdUp, func(ch *broker.Channel) { ch.DeclareExchange(x, func(*amqp.Error) {}) }, func() {
				d.must(func(done func(*amqp.Error)) { d.channel.DeclareExchange(x, done) })
				d.must(func(done func(*amqp.Error)) { d.channel.Bind(b, done) })
				d.must(func(done func(*amqp.Error)) { d.channel.Unbind(b, done) })
			})
			if r.hasExchange(d.node, x.Name) {
				r.Errorf("after %s the exchange is back", name)
			}
		})
	}
}

// slowReader is a client's connection that is read long after a standstill.
type slowReader struct {
	*declarer
	frozeAt  time.Duration
	isBehind bool
	hungUp   bool
}

func (s *slowReader) Input() broker.Input                { return s }
func (s *slowReader) StoodStill(frozeAt time.Duration)   { s.frozeAt, s.isBehind = frozeAt, true }
func (s *slowReader) BehindSince() (time.Duration, bool) { return s.frozeAt, s.isBehind }
func (s *slowReader) HasHungUp() bool                    { return s.hungUp }
func (s *slowReader) AfterCatchingUp(done func())        { done() }

func TestADeclareThatIsReadLongAfterAPauseUndoesADeleteOnlyIfItsClientStillWaits(t *testing.T) {
	for _, scene := range []struct{ isDeleted, hungUp, exists bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		r := newRig(t, 1, 3)
		d, ghost := r.declarer(r.metadataLeader()), broker.QueueDeclare{Name: "ghost", Durable: true}
		apart := &slowReader{declarer: r.declarer(except(r.nodes, d.node)[0]), hungUp: scene.hungUp}
		ch := call(r, apart.node, func(done func(*broker.Channel, error)) { done(apart.conn.OpenChannel(apart), nil) })
		r.RunFor(time.Second)
		heal := holdUps["a pause"](r, apart.node)
		if r.RunFor(100 * time.Millisecond); scene.isDeleted {
			d.must(func(done func(*amqp.Error)) {
				d.channel.DeleteQueue(ghost.Name, false, false, func(_ int, err *amqp.Error) { done(err) })
			})
		}
		heal()
		r.RunFor(2 * time.Second)
		apart.node.loop.Post(func() { ch.DeclareQueue(ghost, func(broker.QueueInfo, *amqp.Error) {}) })
		r.RunFor(10 * time.Second)
		if info, err := d.declare(ghost); err != nil || info.Created == scene.exists {
			t.Errorf("with %+v, another declare got %+v, %v", scene, info, err)
		}
	}
}

// stuffedSocket is a slowReader whose client's close, if there is one, shows only in answer to a ping.
type stuffedSocket struct {
	*slowReader
	hasClosed bool
}

func (s *stuffedSocket) Input() broker.Input       { return s }
func (*stuffedSocket) Published(uint64, int, bool) {}
func (*stuffedSocket) Blocked(string)              {}

func (s *stuffedSocket) AfterCatchingUp(done func()) {
	s.node.loop.After(100*time.Millisecond, func() {
		s.hungUp = s.hasClosed
		done()
	})
}

func TestARemovalThatIsReadLongAfterAPauseTakesMessagesOnlyIfItsClientStillWaits(t *testing.T) {
	for name, remove := range map[string]func(*broker.Channel){
		"purge":  func(ch *broker.Channel) { ch.PurgeQueue("q", func(int, *amqp.Error) {}) },
		"delete": func(ch *broker.Channel) { ch.DeleteQueue("q", false, false, func(int, *amqp.Error) {}) },
	} {
		for _, hasClosed := range []bool{true, false} {
			r := newRig(t, 1, 3)
			d, q := r.declarer(except(r.nodes, r.metadataLeader())[0]), broker.QueueDeclare{Name: "q", Exclusive: true}
			d.create(q)
			client := &stuffedSocket{&slowReader{declarer: d}, hasClosed}
			ch := call(r, d.node, func(done func(*broker.Channel, error)) { done(d.conn.OpenChannel(client), nil) })
			d.node.loop.Post(func() { ch.Publish(amqp.NewMessage("", "q", amqp.Properties{}.Encode(), nil), false, 0) })
			r.RunFor(time.Second)
			holdUps["a pause"](r, d.node)()
			r.RunFor(2 * time.Second)
			d.node.loop.Post(func() { remove(ch) })
			r.RunFor(10 * time.Second)
			if info, err := d.declare(q); err != nil || (info.Messages == 1) != hasClosed {
				t.Errorf("after a %s whose client has closed (%v), a declare got %+v, %v", name, hasClosed, info, err)
			}
		}
	}
}

// An HTTP DELETE that finds nothing sends a Forestall.
func TestADeleteThatFindsNothingStopsWhatWasAbandonedIfItsUserMayDelete(t *testing.T) {
	x, b := broker.ExchangeDeclare{Name: "x", Type: "fanout"}, broker.Binding{Source: "amq.direct", Destination: "earlier", Key: "k"}
	binding := meta.Binding{VHost: "/", Source: b.Source, Destination: b.Destination, Key: b.Key}
	for name, scene := range map[string]struct {
		send   func(*broker.Channel)
		stop   meta.Forestall
		remove meta.Command
	}{
		"exchange": {
			func(ch *broker.Channel) { ch.DeclareExchange(x, func(*amqp.Error) {}) },
			meta.Forestall{Exchange: meta.Name{VHost: "/", Name: x.Name}}, meta.DeleteExchange{VHost: "/", Name: x.Name},
		},
		"binding": {func(ch *broker.Channel) { ch.Bind(b, func(*amqp.Error) {}) }, meta.Forestall{Binding: &binding}, meta.Unbind{Binding: binding}},
	} {
		for pattern, mayDelete := range map[string]bool{".*": true, "^other$": false} {
			r := newRig(t, 1, 3)
			via := r.metadataLeader()
			r.do(via, meta.PutUser{User: meta.User{Name: "ann"}})
			r.do(via, meta.PutPermission{Permission: meta.Permission{User: "ann", VHost: "/", Configure: pattern, Write: pattern, Read: pattern}})
			r.abandon(holdUps["a pause"], scene.send, func() {
				refusal := call(r, via, func(done func(*amqp.Error, error)) {
					conn, err := via.Broker.Connect("ann", "/", nil)
					if err != nil {
						r.Fatal(err)
					}
					conn.OpenChannel(&declarer{r: r, node: via}).Forestall(scene.stop, func(err *amqp.Error) { done(err, nil) })
				})
				if (refusal == nil) != mayDelete {
					t.Errorf("with the permission %s, the %s got %v", pattern, name, refusal)
				}
			})
			if exists := r.do(via, scene.remove).Changed; exists == mayDelete {
				t.Errorf("with the permission %s, the %s exists: %v", pattern, name, exists)
			}
		}
	}
}

func TestADeclareThatIsAbandonedInAnUnnoticedPauseDoesNotUndoADelete(t *testing.T) {
	known.Bug(t, "unnoticed-pause-lets-a-declare-undo-a-delete", "the deleted queue is back")
	newRig(t, 1, 3).abandonADeclare("a pause of 100 ms", func(_ *rig, n *machine) func() {
		n.loop.Pause()
		return n.loop.Resume
	})
}
