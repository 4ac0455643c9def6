package core

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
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

// requester is a client whose socket may show a hang-up before its channel is closed.
type requester struct {
	waryBase
	hasHungUp, isNoWait bool
}

func (c *requester) HasGone() bool  { return c.hasHungUp }
func (c *requester) IsNoWait() bool { return c.isNoWait }

func (d *declarer) openFor(client *requester) *broker.Channel {
	return call(d.r, d.node, func(done func(*broker.Channel, error)) { done(d.conn.OpenChannel(client), nil) })
}

func TestADeclareOrBindWithNoWaitAppliesAlthoughItsClientHangsUpAtOnce(t *testing.T) {
	q, x := broker.QueueDeclare{Name: "new", Durable: true}, broker.ExchangeDeclare{Name: "x", Type: "fanout"}
	eachSeed(t, 3, func(r *rig) {
		via := r.metadataLeader()
		d := r.declarer(via)
		sendAndExit := func(send func(*broker.Channel)) {
			script := r.declarer(except(r.nodes, via)[0])
			ch := script.openFor(&requester{hasHungUp: true, isNoWait: true})
			script.node.loop.Post(func() {
				send(ch)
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
func (r *rig) abandon(holdUp func(*rig, *machine) func(), client *requester, send func(*broker.Channel), meanwhile func()) {
	apart := r.declarer(except(r.nodes, r.metadataLeader())[0])
	apart.create(broker.QueueDeclare{Name: "earlier", Durable: true})
	ch := apart.openFor(client)
	r.RunFor(time.Second)
	heal := holdUp(r, apart.node)
	apart.node.loop.Post(func() {
		send(ch)
		apart.conn.Close(nil)
	})
	r.RunFor(100 * time.Millisecond)
	meanwhile()
	heal()
	r.RunFor(10 * time.Second)
}

func TestADeclareThatIsAbandonedInAShortCutDoesNotUndoADelete(t *testing.T) {
	for name, holdUp := range holdUps {
		eachSeed(t, 3, func(r *rig) { r.abandonADeclare(name, holdUp, &requester{}) })
	}
}

func (r *rig) abandonADeclare(fault string, holdUp func(*rig, *machine) func(), client *requester) {
	d, ghost := r.declarer(r.metadataLeader()), broker.QueueDeclare{Name: "ghost", Durable: true}
	r.abandon(holdUp, client, func(ch *broker.Channel) { ch.DeclareQueue(ghost, func(broker.QueueInfo, *amqp.Error) {}) }, func() {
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
			r.abandon(holdUp, &requester{}, func(ch *broker.Channel) { ch.DeclareExchange(x, func(*amqp.Error) {}) }, func() {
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

func TestAfterAPauseARequestAppliesOnlyIfItsClientWaitsOrItRemovesNothing(t *testing.T) {
	for _, pause := range []time.Duration{0, 100 * time.Millisecond, 600 * time.Millisecond, 3 * time.Second} {
		for _, client := range []requester{{}, {hasHungUp: true}, {hasHungUp: true, isNoWait: true}, {isNoWait: true}} {
			for name, scene := range abandonedScenes {
				r := newRig(t, 1, 3)
				b, apart := r.broadcaster(r.metadataLeader()), r.declarer(except(r.nodes, r.metadataLeader())[0])
				b.create(broker.QueueDeclare{Name: "q", Durable: true})
				b.must(func(done func(*amqp.Error)) {
					b.channel.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout"}, done)
				})
				b.must(func(done func(*amqp.Error)) { b.channel.Bind(broker.Binding{Source: "x", Destination: "q"}, done) })
				ch := apart.openFor(&client)
				r.RunFor(time.Second)
				scene.prepare(b)
				apart.node.loop.Pause()
				apart.node.loop.Post(func() {
					if scene.send(ch); client.isNoWait && client.hasHungUp {
						apart.conn.Close(nil)
					}
				})
				r.RunFor(pause)
				apart.node.loop.Resume()
				r.RunFor(10 * time.Second)
				want := !client.hasHungUp
				if client.isNoWait {
					want = name == "declare" || name == "bind" || !client.hasHungUp && pause < 500*time.Millisecond
				}
				if scene.hasApplied(b) != want {
					t.Errorf("%s of %+v after a pause of %v: it should have applied: %v", name, client, pause, want)
				}
			}
		}
	}
}

// abandonedScenes begin with the queue q, which is bound to the exchange x.
var abandonedScenes = map[string]struct {
	prepare    func(*broadcaster)
	send       func(*broker.Channel)
	hasApplied func(*broadcaster) bool
}{
	"declare": {
		func(b *broadcaster) {
			b.must(func(done func(*amqp.Error)) {
				b.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
			})
		},
		func(ch *broker.Channel) {
			ch.DeclareQueue(broker.QueueDeclare{Name: "q", Durable: true}, func(broker.QueueInfo, *amqp.Error) {})
		},
		func(b *broadcaster) bool { return b.messagesInQ() == 0 },
	},
	"bind": {
		func(b *broadcaster) { b.unbindQ() },
		func(ch *broker.Channel) { ch.Bind(broker.Binding{Source: "x", Destination: "q"}, func(*amqp.Error) {}) },
		(*broadcaster).unbindQ,
	},
	"unbind": {
		func(*broadcaster) {},
		func(ch *broker.Channel) {
			ch.Unbind(broker.Binding{Source: "x", Destination: "q"}, func(*amqp.Error) {})
		},
		func(b *broadcaster) bool { return !b.unbindQ() },
	},
	"exchange.delete": {
		func(*broadcaster) {},
		func(ch *broker.Channel) { ch.DeleteExchange("x", false, func(*amqp.Error) {}) },
		func(b *broadcaster) bool { return !b.r.hasExchange(b.node, "x") },
	},
	"purge": {
		func(b *broadcaster) { b.isConfirmed("", "q") },
		func(ch *broker.Channel) { ch.PurgeQueue("q", func(int, *amqp.Error) {}) },
		func(b *broadcaster) bool { return b.messagesInQ() == 0 },
	},
	"delete": {
		func(b *broadcaster) { b.isConfirmed("", "q") },
		func(ch *broker.Channel) { ch.DeleteQueue("q", false, false, func(int, *amqp.Error) {}) },
		func(b *broadcaster) bool { return b.messagesInQ() != 1 },
	},
}

// messagesInQ is negative if there is no such queue.
func (b *broadcaster) messagesInQ() int {
	info, err := b.declare(broker.QueueDeclare{Name: "q", Passive: true})
	if err != nil {
		return -1
	}
	return int(info.Messages)
}

func (b *broadcaster) unbindQ() (wasBound bool) {
	return b.r.do(b.node, meta.Unbind{Binding: meta.Binding{VHost: "/", Source: "x", Destination: "q"}}).Changed
}

func TestADeclareWithNoWaitThatACutHoldsUpDoesNotUndoADelete(t *testing.T) {
	eachSeed(t, 3, func(r *rig) { r.abandonADeclare("a cut", holdUps["a cut"], &requester{isNoWait: true}) })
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
			r.abandon(holdUps["a pause"], &requester{}, scene.send, func() {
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
	newRig(t, 1, 3).abandonADeclare("a pause of 100 ms", func(_ *rig, n *machine) func() {
		n.loop.Pause()
		return n.loop.Resume
	}, &requester{})
}

func TestARemovalWithNoWaitThatACutHoldsUpTakesNoMessageFromAfterItsHangUp(t *testing.T) {
	for _, name := range []string{"purge", "delete"} {
		r := newRig(t, 1, 3)
		b := r.broadcaster(r.metadataLeader())
		b.create(broker.QueueDeclare{Name: "q", Durable: true})
		r.abandon(holdUps["a cut"], &requester{isNoWait: true}, abandonedScenes[name].send, func() { b.isConfirmed("", "q") })
		if left := b.messagesInQ(); left != 1 {
			t.Errorf("after the %s, the queue has %d messages", name, left)
		}
	}
}

// slowReader is a connection that stays open, and is read long after a standstill.
type slowReader struct {
	requester
	frozeAt  time.Duration
	isBehind bool
}

func (s *slowReader) Input() broker.Input                { return s }
func (s *slowReader) StoodStill(frozeAt time.Duration)   { s.frozeAt, s.isBehind = frozeAt, true }
func (s *slowReader) BehindSince() (time.Duration, bool) { return s.frozeAt, s.isBehind }

func TestARemovalWithNoWaitThatIsReadLongAfterAPauseIsRefusedWithItsReason(t *testing.T) {
	counted := func(done func(*amqp.Error)) func(int, *amqp.Error) { return func(_ int, err *amqp.Error) { done(err) } }
	for name, remove := range map[string]func(*broker.Channel, func(*amqp.Error)){
		"purge":           func(ch *broker.Channel, done func(*amqp.Error)) { ch.PurgeQueue("q", counted(done)) },
		"delete":          func(ch *broker.Channel, done func(*amqp.Error)) { ch.DeleteQueue("q", false, false, counted(done)) },
		"exchange.delete": func(ch *broker.Channel, done func(*amqp.Error)) { ch.DeleteExchange("x", false, done) },
		"unbind": func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.Unbind(broker.Binding{Source: "x", Destination: "q"}, done)
		},
	} {
		for _, hasCaughtUp := range []bool{false, true} {
			r := newRig(t, 1, 3)
			b, apart := r.broadcaster(r.metadataLeader()), r.declarer(except(r.nodes, r.metadataLeader())[0])
			b.create(broker.QueueDeclare{Name: "q", Durable: true})
			b.must(func(done func(*amqp.Error)) {
				b.channel.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout"}, done)
			})
			b.must(func(done func(*amqp.Error)) { b.channel.Bind(broker.Binding{Source: "x", Destination: "q"}, done) })
			client := &slowReader{requester: requester{isNoWait: true}}
			ch := call(r, apart.node, func(done func(*broker.Channel, error)) { done(apart.conn.OpenChannel(client), nil) })
			r.RunFor(time.Second)
			heal := holdUps["a pause"](r, apart.node)
			r.RunFor(100 * time.Millisecond)
			b.isConfirmed("x", "")
			heal()
			r.RunFor(2 * time.Second)
			client.isBehind = client.isBehind && !hasCaughtUp

			refusal := call(r, apart.node, func(done func(*amqp.Error, error)) { remove(ch, func(err *amqp.Error) { done(err, nil) }) })

			isRefused := refusal != nil && refusal.Code == amqp.PreconditionFailed && strings.Contains(refusal.Text, "stood still")
			if hasApplied := abandonedScenes[name].hasApplied(b); hasApplied != hasCaughtUp || isRefused == hasCaughtUp {
				t.Errorf("a %s of a connection that has caught up (%v) has applied (%v), and got %v", name, hasCaughtUp, hasApplied, refusal)
			}
		}
	}
}
