package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
)

// fleet is a rig whose nodes all take MQTT's clients.
type fleet struct{ *rig }

const testSessionExpiry = 10 * time.Minute

func eachFleet(t *testing.T, test func(fleet)) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := fleet{newRig(t, seed, 5)}
			f.takeClients(f.nodes...)
			test(f)
		})
	}
}

func (f fleet) takeClients(nodes ...*machine) {
	for _, n := range nodes {
		n.loop.Post(func() { n.Devices.Start(testSessionExpiry) })
	}
}

type gadget struct {
	*devicetest.Client
	f fleet
}

// A trait changes a CONNECT.
type trait func(*mqtt.Connect)

func clean(c *mqtt.Connect) { c.IsClean = true }

func as(user string) trait { return func(c *mqtt.Connect) { c.User = user } }

func withWill(topic, body string) trait {
	return func(c *mqtt.Connect) { c.Will, c.RetainsWill = devicetest.NewMessage(topic, 1, body), true }
}

// dial returns once the CONNECT has an answer.
func (f fleet) dial(node int, id string, traits ...trait) gadget {
	f.Helper()
	hello, n := mqtt.Connect{ClientID: id, VHost: "/", User: "admin"}, f.nodes[node]
	for _, change := range traits {
		change(&hello)
	}
	g := gadget{devicetest.Dial(n.loop, n.Broker, n.Devices, hello), f}
	g.Acks = true
	f.await("a CONNACK", func() bool { return g.IsAccepted || g.IsClosed })
	return g
}

func (f fleet) connect(node int, id string, traits ...trait) gadget {
	f.Helper()
	g := f.dial(node, id, traits...)
	if !g.IsAccepted {
		f.Fatalf("%s was refused: %v", id, g.Err)
	}
	return g
}

func (f fleet) resume(node int, id string, traits ...trait) gadget {
	f.Helper()
	g := f.connect(node, id, traits...)
	if !g.IsSessionPresent {
		f.Fatalf("the session of %s is gone", id)
	}
	return g
}

func (g gadget) answer(id uint16) []byte {
	g.f.Helper()
	g.f.await("an answer", func() bool { return g.Answers[id] != nil || g.IsClosed })
	if g.Answers[id] == nil {
		g.f.Fatalf("the connection was closed: %v", g.Err)
	}
	return g.Answers[id]
}

func (g gadget) subscribe(filter string, qos byte) gadget {
	g.f.Helper()
	if granted := g.answer(g.Subscribe(filter, qos))[0]; granted != min(qos, 1) {
		g.f.Fatalf("the subscription to %s got %#x", filter, granted)
	}
	return g
}

func (g gadget) publish(topic string, bodies ...string) {
	g.f.Helper()
	for _, body := range bodies {
		g.answer(g.Publish(topic, 1, false, body))
	}
}

func (g gadget) retain(topic, body string) {
	g.f.Helper()
	g.answer(g.Publish(topic, 1, true, body))
}

func (g gadget) leave() {
	g.Disconnect()
	g.f.RunFor(time.Second)
}

// expectWithin takes the messages since it was last called. A star is DUP, a caret RETAIN, and a tilde QoS 0.
func (g gadget) expectWithin(d time.Duration, want ...string) {
	g.f.Helper()
	g.f.RunFor(d)
	var got []string
	for _, m := range g.Messages {
		got = append(got, m.Body+map[bool]string{true: "*"}[m.IsRepeat]+map[bool]string{true: "^"}[m.IsRetained]+map[bool]string{true: "~"}[m.ID == 0])
	}
	if g.Messages = nil; !slices.Equal(got, want) {
		g.f.Fatalf("the client got %q, want %q; its error is %v", got, want, g.Err)
	}
}

func (g gadget) expect(want ...string) {
	g.f.Helper()
	g.expectWithin(2*time.Second, want...)
}

func (g gadget) expectClosed(reason string) {
	g.f.Helper()
	g.f.await("a close", func() bool { return g.IsClosed })
	if g.f.RunFor(15 * time.Second); g.Err == nil || !strings.Contains(g.Err.Text, reason) || g.HeldBytes != 0 {
		g.f.Fatalf("the connection was closed with %v and %d packets held, want %q", g.Err, g.HeldBytes, reason)
	}
}

func TestASessionKeepsItsCommandsThroughABlackout(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.connect(0, "truck").subscribe("cmd/truck/#", 1).subscribe("news/+", 0).leave()
		centre := f.connect(1, "", clean)
		centre.publish("cmd/truck/door", "a", "b")
		centre.publish("news/today", "c")
		centre.publish("news/today/late", "unmatched")
		f.crash(f.nodes...)
		f.start(f.nodes...)
		f.takeClients(f.nodes...)
		f.converge(f.nodes[0])

		truck := f.resume(2, "truck")
		truck.expect("a", "b", "c~")
		truck.answer(truck.Ask(&mqtt.Packet{Type: mqtt.Unsubscribe, Filters: []string{"news/+"}}))
		truck.publish("news/today", "unwanted")
		truck.publish("cmd/truck", "d")
		truck.expect("d")
	})
}

func TestAnIdleSessionSleepsOnAShelf(t *testing.T) {
	eachFleet(t, func(f fleet) {
		var last gadget
		const sessions = 1200 // A cluster with fewer than 512 queues has no shelves.
		for i := range sessions {
			if last = f.connect(i%5, fmt.Sprint("d", i), withWill("gone", "x")).subscribe(fmt.Sprint("cmd/", i), 1); i%2 == 0 {
				last.Disconnect()
			}
		}
		f.RunFor(2 * time.Minute)
		seats := 0
		for _, n := range f.nodes {
			seats += n.Raft.Shelves().Seats()
		}
		if seats < 3*sessions*3/4 { // The first queues of a cluster are in no placement group.
			f.Fatalf("%d of %d copies are on shelves", seats, 3*sessions)
		}
		f.connect(0, "centre").publish(fmt.Sprint("cmd/", sessions-1), "wake")
		last.expect("wake")
	})
}

func TestATakeoverRepeatsWhatWasNotAcknowledged(t *testing.T) {
	eachFleet(t, func(f fleet) {
		old := f.connect(0, "truck").subscribe("cmd", 1)
		old.Acks = false
		centre := f.connect(1, "centre")
		centre.publish("cmd", "a", "b", "c")
		f.RunFor(time.Second)
		first := slices.Clone(old.Messages)
		old.Ack(first[0])

		began := f.Now()
		next := f.resume(2, "truck")
		if !old.IsClosed || f.Now()-began > 500*time.Millisecond {
			f.Fatalf("after %v the earlier connection is closed: %t", f.Now()-began, old.IsClosed)
		}
		centre.publish("cmd", "d")
		if f.RunFor(time.Second); next.Messages[0].ID != first[1].ID {
			f.Fatalf("a repeat has the identifier %d, and had %d", next.Messages[0].ID, first[1].ID)
		}
		next.expect("b*", "c*", "d")
	})
}

func TestATakeoverFromANodeThatIsOutOfReach(t *testing.T) {
	for name, absence := range map[string]time.Duration{"briefly": 2500 * time.Millisecond, "for long": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				watcher := f.connect(1, "watcher").subscribe("state", 1)
				old := f.connect(4, "truck", withWill("state", "offline")).subscribe("cmd", 1)
				old.Acks = false
				watcher.publish("cmd", "a")
				old.expect("a")

				f.nodes[4].cut = true
				healAt := f.Now() + absence
				next := f.resume(2, "truck")
				next.retain("state", "online")
				watcher.publish("cmd", "b")
				f.RunFor(max(0, healAt-f.Now()))
				f.nodes[4].cut = false

				old.expectClosed("another")
				var bodies []string
				for _, m := range next.Messages {
					bodies = append(bodies, m.Body)
				}
				if !slices.Equal(bodies, []string{"a", "b"}) || !next.Messages[0].IsRepeat || next.IsClosed {
					f.Fatalf("the successor got %+v, and its error is %v", next.Messages, next.Err)
				}
				watcher.expect("offline", "online")
				f.connect(3, "late").subscribe("state", 1).expect("online^")
			})
		})
	}
}

func TestAWillIsSentOnceUnlessItsClientDisconnects(t *testing.T) {
	eachFleet(t, func(f fleet) {
		watcher := f.connect(1, "watcher").subscribe("state/+", 1)
		f.connect(0, "a", withWill("state/a", "a is gone")).leave()
		b := f.connect(0, "b", withWill("state/b", "b is gone"))
		b.Publish("state/b", 0, true, "b is here")
		b.Drop()
		watcher.expect("b is here~", "b is gone")

		// Its node has not even read the DISCONNECT when it is back on another.
		c := f.connect(3, "c", withWill("state/c", "c is gone"))
		f.nodes[3].loop.Pause()
		c.Disconnect()
		f.nodes[0].loop.After(500*time.Millisecond, f.nodes[3].loop.Resume)
		f.connect(2, "c")
		watcher.expectWithin(20 * time.Second)
		f.connect(2, "late").subscribe("state/#", 1).expect("b is gone^")
	})
}

func TestTheWillsOfADeadNodeAreSent(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				watcher := f.connect(1, "watcher").subscribe("state/+", 1)
				const devices = 30
				for i := range devices {
					f.connect(0, fmt.Sprint(i), clean, withWill(fmt.Sprint("state/", i), "gone"))
				}
				if f.crash(f.nodes[0]); restarts {
					f.start(f.nodes[0])
				}
				watcher.expectWithin(15*time.Second, slices.Repeat([]string{"gone"}, devices)...)
				watcher.expectWithin(30 * time.Second)
			})
		})
	}
}

func TestAClientThatWasGivenUpWithItsNodeIsClosed(t *testing.T) {
	eachFleet(t, func(f fleet) {
		watcher, truck := f.connect(1, "watcher").subscribe("state", 1), f.connect(4, "truck", withWill("state", "gone"))
		f.nodes[4].loop.Pause()
		watcher.expectWithin(20*time.Second, "gone")
		f.nodes[4].loop.Resume()
		truck.expectClosed("given up")
		watcher.expect()
	})
}

func TestRetainedMessagesComeInPagesAndBeforeLaterOnes(t *testing.T) {
	eachFleet(t, func(f fleet) {
		centre := f.connect(0, "centre")
		var want []string
		for i := range 300 {
			centre.Publish(fmt.Sprintf("config/%03d/rate", i), 0, true, "stale")
			centre.Publish(fmt.Sprintf("config/%03d/rate", i), 1, true, fmt.Sprint(i))
			want = append(want, fmt.Sprint(i, "^"))
		}
		centre.retain("config/007/rate", "")
		centre.retain("config/008", "unmatched")
		centre.retain("$SYS/1/rate", "hidden")

		reader := f.connect(2, "reader", clean)
		reader.Acks = false
		reader.subscribe("+/+/rate", 1)
		centre.publish("config/299/rate", "later")
		centre.publish("$SYS/1/rate", "hidden")
		reader.Acks = true
		for _, m := range reader.Messages {
			reader.Ack(m)
		}
		reader.expect(append(slices.Delete(want, 7, 8), "later")...)
		reader.subscribe("$SYS/#", 0).expect("hidden^~")
	})
}

func TestAPublishThatIsNotSavedClosesItsConnection(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n := f.nodes[0]
		f.do(n, meta.DeclareQueue{VHost: "/", Name: "full", Durable: true, Args: amqp.Table{"x-max-length": int64(1), "x-overflow": "reject-publish"}})
		f.do(n, meta.Bind{Binding: meta.Binding{VHost: "/", Source: mqtt.Exchange, Destination: "full", Key: "result"}})
		worker := f.connect(1, "worker").subscribe("job", 1)
		worker.Acks = false
		worker.publish("result", "fits")
		worker.publish("job", "job")
		f.RunFor(time.Second)

		worker.Publish("result", 0, false, "may be lost")
		worker.publish("elsewhere", "goes on")
		refused, later := worker.Publish("result", 1, false, "does not fit"), worker.Publish("elsewhere", 1, false, "later")
		worker.Ack(worker.Messages[0])
		if worker.expectClosed("not known to be saved"); worker.Answers[refused] != nil || worker.Answers[later] != nil {
			f.Fatalf("the answers are %v", worker.Answers)
		}
		f.resume(2, "worker").expect("job*")
	})
}

func TestQoS2IsTakenOnceAndPassedOnWithQoS1(t *testing.T) {
	eachFleet(t, func(f fleet) {
		reader, writer := f.connect(0, "reader").subscribe("t", 2), f.connect(1, "writer")
		id := writer.Publish("t", 2, false, "a")
		writer.Send(&mqtt.Packet{Type: mqtt.Publish, ID: id, QoS: 2, Message: devicetest.NewMessage("t", 2, "a")})
		writer.answer(id)
		writer.Send(&mqtt.Packet{Type: mqtt.PubRel, ID: id})
		writer.Send(&mqtt.Packet{Type: mqtt.Publish, ID: id, QoS: 2, Message: devicetest.NewMessage("t", 2, "b")})
		reader.expect("a", "b")
	})
}

func TestASessionEndsByExpiryOrByACleanOne(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.connect(0, "wiped").subscribe("t", 1).leave()
		f.connect(1, "wiped", clean).leave()
		f.connect(0, "abandoned").subscribe("t", 1).leave()
		f.connect(0, "back").subscribe("t", 1).leave()
		stays := f.connect(0, "stays").subscribe("t", 1)
		if f.connect(2, "wiped").IsSessionPresent {
			f.Fatal("a clean session has left the persistent one")
		}
		f.RunFor(testSessionExpiry - time.Minute)
		f.resume(3, "back").leave()
		f.RunFor(2 * time.Minute)
		if f.connect(2, "abandoned").IsSessionPresent {
			f.Fatal("the session has not expired")
		}
		stays.publish("t", "a")
		stays.expect("a")
		f.resume(3, "back").expect("a")
	})
}

func TestTopicPermissionsKnowTheClientID(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n := f.nodes[0]
		f.do(n, meta.PutUser{User: meta.User{Name: "fleet"}})
		f.do(n, meta.PutPermission{Permission: meta.Permission{User: "fleet", VHost: "/", Configure: "^mqtt-", Write: "^(mqtt-|amq.topic$)", Read: "^(mqtt-|amq.topic$)"}})
		f.do(n, meta.PutTopicPermission{Permission: meta.TopicPermission{User: "fleet", VHost: "/", Exchange: mqtt.Exchange, Write: `^up\.{client_id}$`, Read: `^down\.{client_id}$`}})
		a, b := f.connect(0, "a", as("fleet")).subscribe("down/a", 1), f.connect(0, "b", as("fleet")).subscribe("down/b", 1)
		wild := f.connect(0, "#", as("fleet"))
		for g, filter := range map[gadget]string{a: "down/b", b: "down/+", wild: "down/#"} {
			if granted := g.answer(g.Subscribe(filter, 1))[0]; granted != mqtt.Refused {
				f.Fatalf("%s was granted", filter)
			}
		}
		a.publish("up/a", "mine")
		a.Publish("up/b", 0, false, "forged")
		b.Publish("up/a", 1, true, "forged")
		a.expectClosed("ACCESS_REFUSED")
		b.expectClosed("ACCESS_REFUSED")
		f.dial(0, "c", as("fleet"), withWill("up/a", "forged")).expectClosed("ACCESS_REFUSED")
		f.connect(1, "centre").subscribe("#", 1).expect()
	})
}

func TestRollCallsWriteNothing(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.connect(0, "truck", withWill("state", "gone"))
		proposals := func() (sum uint64) {
			f.RunFor(time.Minute)
			for _, n := range f.nodes {
				sum += n.Raft.Stats().Proposals
			}
			return sum
		}
		if before, after := proposals(), proposals(); after != before {
			f.Fatalf("an idle minute took %d entries", after-before)
		}
	})
}

// cutAt has a node do something, and cuts it off some way into that. It returns what heals the cut.
func (f fleet) cutAt(n *machine, step int, begin func()) (heal func()) {
	begin()
	f.RunFor(time.Duration(step) * 250 * time.Microsecond)
	n.cut = true
	return func() {
		n.cut = false
		f.RunFor(10 * time.Second)
	}
}

func TestAConnectionThatWasTakenOverChangesNoSubscription(t *testing.T) {
	eachFleet(t, func(f fleet) {
		for step := range 24 {
			id := fmt.Sprint("truck", step)
			unsubscribe := func(g gadget) uint16 { return g.Ask(&mqtt.Packet{Type: mqtt.Unsubscribe, Filters: []string{id}}) }
			old, node, wasEnding := f.connect(1+step%4, id).subscribe(id, 1), f.nodes[1+step%4], step%2 == 0
			heal := f.cutAt(node, step/2, func() {
				if wasEnding {
					unsubscribe(old)
				} else {
					old.Subscribe(id, 1)
				}
			})
			next, want := f.resume(0, id).subscribe(id, 1), []string{"a"}
			if !wasEnding {
				next.answer(unsubscribe(next))
				want = nil
			}
			heal()
			next.publish(id, "a")
			next.expect(want...)
		}
	})
}

func TestACleanConnectionThatWasTakenOverDeletesNoLaterSession(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n := f.nodes[4]
		for step := range 40 {
			id := fmt.Sprint("truck", step)
			f.connect(0, id).subscribe(id, 1).leave()
			heal := f.cutAt(n, step, func() {
				devicetest.Dial(n.loop, n.Broker, n.Devices, mqtt.Connect{ClientID: id, VHost: "/", User: "admin", IsClean: true}).IsOutOfReach = true
			})
			f.RunFor(4 * time.Second) // The client gives up, and its close is lost in the cut.
			next := f.connect(2, id).subscribe(id, 1)
			heal()
			next.publish(id, "a")
			next.expect("a")
		}
	})
}

func TestWhatWasSentWithQoS1IsRepeatedWhateverTheSubscriptionsAreNow(t *testing.T) {
	eachFleet(t, func(f fleet) {
		old := f.connect(0, "truck").subscribe("cmd", 1).subscribe("$cmd", 1).subscribe("#", 0)
		old.Acks = false
		old.publish("cmd", "a")
		old.publish("$cmd", "b")
		old.expect("a", "b")
		old.subscribe("cmd", 0).answer(old.Ask(&mqtt.Packet{Type: mqtt.Unsubscribe, Filters: []string{"$cmd"}}))
		f.resume(1, "truck").expect("a*", "b*")
	})
}

func TestACleanSessionQuarantinesNothingOfADeadNodesClient(t *testing.T) {
	eachFleet(t, func(f fleet) {
		old := f.connect(4, "truck").subscribe("cmd", 1)
		old.Acks = false
		old.publish("cmd", "a")
		old.expect("a")
		f.nodes[4].loop.Pause()
		f.connect(1, "truck", clean)
		f.RunFor(time.Minute)
		n := f.nodes[1]
		if left := call(f.rig, n, func(done func(*meta.QueueList, error)) { n.Feed.Queues(meta.QueueQuery{WithClosed: true}, done) }); left.Total > 0 {
			f.Fatalf("the queue %s is left", left.Queues[0].Record.Name)
		}
	})
}

func TestAWillThatWaitsForAQueueComesOnceAndBeforeItsClientsNextState(t *testing.T) {
	eachFleet(t, func(f fleet) {
		var watchers []gadget
		for i := range 20 {
			watchers = append(watchers, f.connect(0, fmt.Sprint("watcher", i)).subscribe("state", 1))
		}
		truck := f.connect(1, "truck", withWill("state", "offline"))
		f.crash(f.nodes[3:]...)
		f.RunFor(10 * time.Second)
		truck.Drop()
		f.RunFor(65 * time.Second)
		truck = f.connect(2, "truck")
		online := truck.Publish("state", 1, true, "online")
		f.RunFor(10 * time.Second)
		f.start(f.nodes[3:]...)
		truck.answer(online)
		f.RunFor(40 * time.Second)
		for _, w := range watchers {
			w.expect("offline", "online")
		}
	})
}

func TestADeviceAtItsLimitCanReplaceItsOwnConnection(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.do(f.nodes[0], meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{User: "admin"}, Kind: meta.MaxConnections, Value: 1}})
		f.RunFor(time.Second)
		first := f.connect(0, "truck")
		f.dial(1, "other").expectClosed("connection limit")
		second := f.connect(1, "truck")
		third := f.connect(1, "truck")
		first.expectClosed("another connection")
		second.expectClosed("another connection")
		if f.dial(2, "other").expectClosed("connection limit"); third.IsClosed {
			f.Fatal(third.Err)
		}
	})
}

func TestAClientThatTakesNoRetainedMessageCannotPileUpFilters(t *testing.T) {
	eachFleet(t, func(f fleet) {
		g := f.connect(0, "hoarder")
		g.retain("t", "a")
		g.Acks = false
		for range 4 {
			g.Ask(&mqtt.Packet{Type: mqtt.Subscribe, Filters: slices.Repeat([]string{"t"}, 400), QoSs: slices.Repeat([]byte{1}, 400)})
		}
		g.expectClosed("goes on subscribing")
	})
}

func TestPublishesBehindAnUnansweredOneStayCharged(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.connect(4, "dead", clean).subscribe("stuck", 1)
		g := f.connect(0, "flood")
		g.publish("elsewhere", "first")
		f.nodes[4].loop.Pause()
		g.Publish("stuck", 1, false, "a")
		for range 100 {
			g.Publish("elsewhere", 0, false, "b")
		}
		if f.RunFor(time.Second); g.HeldBytes != 101 {
			f.Fatalf("%d packets are charged", g.HeldBytes)
		}
	})
}

func TestAConnectionThatNeverHeldItsClientIDRetainsNothing(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n := f.nodes[4]
		heal := f.cutAt(n, 0, func() {})
		old := devicetest.Dial(n.loop, n.Broker, n.Devices, mqtt.Connect{ClientID: "truck", VHost: "/", User: "admin"})
		old.Publish("state", 1, true, "old")
		f.RunFor(time.Second)
		old.Drop()
		f.connect(1, "truck").retain("state", "new")
		heal()
		f.connect(2, "late").subscribe("state", 1).expect("new^")
	})
}

func TestADisconnectCountsAfterARequestWasWithdrawnForTheHangUp(t *testing.T) {
	eachFleet(t, func(f fleet) {
		watcher, truck := f.connect(1, "watcher").subscribe("state", 1), f.connect(0, "truck", withWill("state", "gone"))
		truck.HasHungUp = true
		truck.Subscribe("cmd", 1)
		f.RunFor(time.Second)
		truck.Disconnect()
		watcher.expect()
	})
}

func TestADeviceAtItsLimitOutwaitsItsDeadNode(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.do(f.nodes[0], meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{User: "admin"}, Kind: meta.MaxConnections, Value: 1}})
		f.RunFor(time.Second)
		f.connect(4, "truck")
		f.RunFor(2 * time.Second)
		f.crash(f.nodes[4])
		f.connect(1, "truck")
	})
}

func TestASlowEndIsNotTakenForANodesFailure(t *testing.T) {
	eachFleet(t, func(f fleet) {
		watcher := f.connect(0, "watcher").subscribe("state", 1)
		f.connect(4, "dead", clean).subscribe("stuck", 1)
		truck := f.connect(1, "truck", withWill("state", "gone"))
		truck.publish("elsewhere", "first")
		f.nodes[4].loop.Pause()
		truck.Publish("stuck", 0, false, "waits")
		truck.Disconnect()
		f.connect(2, "truck")
		watcher.expectWithin(20 * time.Second)
	})
}

func TestARepeatWithQoS2IsNotRetainedAgain(t *testing.T) {
	eachFleet(t, func(f fleet) {
		g := f.connect(0, "truck")
		for _, pause := range []time.Duration{0, time.Second} {
			old := &mqtt.Packet{Type: mqtt.Publish, QoS: 2, Retains: true, Message: devicetest.NewMessage("t", 2, "old")}
			g.Publish("other", 1, true, "keeps the rest in one batch")
			g.Ask(old)
			g.Publish("t", 2, true, "new")
			f.RunFor(pause)
			g.Send(old)
			f.RunFor(time.Second)
			f.connect(1, "late", clean).subscribe("t", 1).expect("new^")
		}
	})
}

func TestAClientThatDoesNotWaitStillFollowsItsEarlierWill(t *testing.T) {
	eachFleet(t, func(f fleet) {
		watcher, n, takeovers := f.connect(0, "watcher").subscribe("state", 1), f.nodes[2], 0
		for step := range 40 {
			id := fmt.Sprint("truck", step)
			old := f.connect(1, id, withWill("state", "offline"))
			hasty := devicetest.Dial(n.loop, n.Broker, n.Devices, mqtt.Connect{ClientID: id, VHost: "/", User: "admin"})
			hasty.Publish("state", 1, false, "online")
			f.RunFor(time.Duration(step) * 100 * time.Microsecond)
			hasty.Drop()
			if f.RunFor(time.Second); old.IsClosed {
				takeovers++
				watcher.expect("offline", "online")
			} else { // It has left before it could claim anything.
				watcher.expect("online")
			}
		}
		if takeovers == 0 {
			f.Fatal("no step has had a takeover")
		}
	})
}
