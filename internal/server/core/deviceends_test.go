package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
)

func (g gadget) askToUnsubscribe(filter string) uint16 {
	return g.Ask(&mqtt.Packet{Type: mqtt.Unsubscribe, Filters: []string{filter}})
}

// eachGoodbye plays a test with a client that waits for the close after its DISCONNECT, and with one that does not.
func eachGoodbye(t *testing.T, test func(f fleet, goodbye func(gadget))) {
	t.Run("it waits", func(t *testing.T) {
		eachFleet(t, func(f fleet) {
			test(f, func(g gadget) {
				g.Disconnect()
				f.await("the close", func() bool { return g.IsClosed })
			})
		})
	})
	t.Run("it closes", func(t *testing.T) {
		eachFleet(t, func(f fleet) {
			test(f, func(g gadget) {
				g.HasHungUp = true
				g.Disconnect()
				g.Drop()
			})
		})
	})
}

// exits counts the messages that the nodes have dropped or refused for a reason.
func (f fleet) exits(why traffic.Reason) (count uint64) {
	for _, n := range f.nodes {
		for _, x := range n.Broker.Traffic().Answer(traffic.Query{Subject: traffic.OfExits}).Exits {
			if x.Reason == why {
				count += x.Messages[traffic.Dropped] + x.Messages[traffic.Refused]
			}
		}
	}
	return count
}

// addDevice makes a user that may use the session of the client ID that is its name.
func (f fleet) addDevice(name string) {
	own := `^(amq\.topic|mqtt-subscription-` + name + `qos[01])$`
	f.do(f.nodes[0], meta.PutUser{User: meta.User{Name: name}})
	f.do(f.nodes[0], meta.PutPermission{Permission: meta.Permission{User: name, VHost: "/", Configure: own, Write: own, Read: own}})
	f.RunFor(time.Second)
}

func TestADisconnectCarriesOutAllBeforeIt(t *testing.T) {
	eachGoodbye(t, func(f fleet, goodbye func(gadget)) {
		centre := f.connect(0, "centre").subscribe("up", 1)
		sensor := f.connect(1, "sensor", clean)
		sensor.Subscribe("down", 0)
		sensor.Publish("up", 0, false, "reading")
		goodbye(sensor)
		centre.expect("reading~")

		truck := f.connect(2, "truck", withWill("up", "will")).subscribe("old", 1)
		truck.askToUnsubscribe("old")
		truck.Subscribe("new", 1)
		truck.Publish("up", 0, true, "offline")
		truck.Publish("up", 1, false, "last")
		goodbye(truck)
		truck = f.resume(3, "truck")
		centre.publish("old", "unwanted")
		centre.publish("new", "wanted")
		truck.expect("wanted")
		centre.expect("offline~", "last")
		f.connect(4, "late", clean).subscribe("up", 1).expect("offline^~")
	})
}

func TestACleanClientThatLeavesInMidQoS2CanReturnAndUseThatIDAgain(t *testing.T) {
	test := func(f fleet, leave func(gadget)) {
		reader := f.connect(0, "reader").subscribe("t", 1)
		for _, body := range []string{"first", "second"} {
			writer := f.connect(1, "writer", clean)
			writer.answer(writer.Publish("t", 2, false, body))
			leave(writer)
		}
		reader.expect("first", "second")
	}
	eachGoodbye(t, test)
	t.Run("it fails", func(t *testing.T) {
		eachFleet(t, func(f fleet) { test(f, func(g gadget) { g.Drop() }) })
	})
}

func TestASuccessorWaitsForAllThatItsPredecessorHasSent(t *testing.T) {
	eachGoodbye(t, func(f fleet, goodbye func(gadget)) {
		centre := f.connect(0, "centre").subscribe("meter/#", 0)
		var want []string
		for i := range 20 {
			g := f.connect(1+i/2%4, "gateway", clean)
			for _, name := range []string{"power", "event", "total"} {
				g.Publish("meter/"+name, 0, name != "event", fmt.Sprint(name, i))
				want = append(want, fmt.Sprint(name, i, "~"))
			}
			goodbye(g)
		}
		centre.expect(want...)
		f.connect(1, "late", clean).subscribe("meter/total", 0).expect("total19^~")
	})
}

func TestAnUploadTakesAsLongAsItGetsOn(t *testing.T) {
	eachFleet(t, func(f fleet) {
		centre, logger := f.connect(0, "centre").subscribe("log", 0), f.connect(1, "logger")
		var want []string
		for i := range 12 {
			logger.Publish("log", 0, true, fmt.Sprint(i))
			logger.Subscribe(fmt.Sprint("keeps/the/publishes/apart/", i), 0)
			want = append(want, fmt.Sprint(i, "~"))
		}
		logger.IsBlocked = true
		logger.Disconnect()
		logger.Drop()
		next := f.knock(2, "logger")
		f.RunFor(time.Second)
		began := f.Now()
		for logger.HeldBytes > 0 { // A publish passes every 5 s.
			if next.IsAccepted {
				f.Fatalf("the successor was let in with %d packets left", logger.HeldBytes)
			}
			f.RunFor(5 * time.Second)
			logger.IsBlocked = false
			held := logger.HeldBytes
			for giveUpAt := f.Now() + time.Second; logger.HeldBytes == held && f.Now() < giveUpAt; {
				f.RunFor(100 * time.Microsecond)
			}
			logger.IsBlocked = true
		}
		if took := f.Now() - began; took < 20*time.Second {
			f.Fatalf("the upload took only %v", took)
		}
		if centre.expect(want...); !next.IsAccepted {
			f.Fatalf("the successor was not let in: %v", next.Err)
		}
	})
}

func TestWhatALeavingConnectionCannotPassOnIsCounted(t *testing.T) {
	eachGoodbye(t, func(f fleet, goodbye func(gadget)) {
		g := f.connect(1, "logger")
		g.IsBlocked = true
		g.Publish("log", 0, false, "a")
		g.Publish("log", 1, true, "b")
		goodbye(g)
		f.connect(2, "logger")
		if count := f.exits(traffic.NotSaved); count != 2 || g.HeldBytes != 0 {
			f.Fatalf("%d publishes are counted, and %d packets held", count, g.HeldBytes)
		}
	})
}

func TestADrainPassesOnWhatItsClientsWillNotRepeat(t *testing.T) {
	eachFleet(t, func(f fleet) {
		centre, g := f.connect(0, "centre").subscribe("log", 1), f.connect(1, "logger")
		g.IsBlocked = true
		g.Publish("log", 1, false, "its client repeats this")
		g.Publish("log", 0, false, "a")
		g.Evict()
		f.RunFor(time.Second)
		g.IsBlocked = false
		centre.expect("a~")
	})
}

func TestAClientNeedNotWaitForItsConnAck(t *testing.T) {
	eachFleet(t, func(f fleet) {
		for _, body := range []string{"old", "new"} {
			g := f.knock(1, "script")
			g.HasHungUp = true
			g.Subscribe("cmd/"+body, 1)
			g.Publish("state", 0, true, body)
			g.Disconnect()
			g.Drop()
			f.RunFor(2 * time.Millisecond)
		}
		f.RunFor(time.Second)
		late := f.connect(2, "late", clean).subscribe("state", 0)
		late.expect("new^~")
		late.publish("cmd/old", "a")
		late.publish("cmd/new", "b")
		f.resume(3, "script").expect("a", "b")
	})
}

func TestAClientThatHasLeftUndoesNothingOfALaterConnection(t *testing.T) {
	eachFleet(t, func(f fleet) {
		for _, stays := range []bool{true, false} {
			if g := f.connect(2, "script"); stays {
				g.retain("state", "new")
			} else {
				g.Publish("state", 0, true, "new")
				g.leave()
			}
			n := f.nodes[1]
			if !stays { // Its bytes have waited in the socket of a node that stood still.
				n.loop.Pause()
				f.RunFor(5 * time.Second)
			}
			old := devicetest.Dial(n.loop, n.Broker, n.Devices, mqtt.Connect{ClientID: "script", VHost: "/", User: "admin"})
			old.HasHungUp = true
			old.Publish("state", 0, true, "old")
			old.Disconnect()
			old.Drop()
			n.loop.Resume()
			f.RunFor(5 * time.Second)
			f.connect(3, "late", clean).subscribe("state", 0).expect("new^~")
		}
	})
}

func TestARefusedConnectChangesNothing(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addDevice("seven")
		f.addDevice("eight")
		office := f.connect(0, "office").subscribe("state", 1)
		van := f.connect(1, "seven", as("seven"), withWill("state", "offline"))
		f.dial(2, "seven", as("eight")).expectClosed("another user's connection")
		van.subscribe("cmd", 1)
		f.dial(2, "seven", as("eight")).expectClosed("ACCESS_REFUSED")
		f.dial(2, "seven", as("eight"), clean).expectClosed("ACCESS_REFUSED")

		f.do(f.nodes[0], meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{User: "admin"}, Kind: meta.MaxConnections, Value: 1}})
		f.RunFor(time.Second)
		f.dial(2, "seven").expectClosed("connection limit")
		office.publish("cmd", "a")
		van.expect("a")
		office.expect()

		van.leave()
		f.dial(2, "seven", as("eight"), clean).expectClosed("ACCESS_REFUSED")
		f.resume(2, "seven", as("seven"))
	})
}
