package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/test/known"
)

// sendOnce publishes with QoS 2 and always the same identifier, and waits for the PUBREC.
func (g gadget) sendOnce(body string, isDup bool) {
	delete(g.Answers, 1)
	g.Send(&mqtt.Packet{Type: mqtt.Publish, ID: 1, QoS: 2, IsDup: isDup, Message: devicetest.NewMessage("t", 2, body)})
	g.answer(1)
}

func (g gadget) release() {
	delete(g.Answers, 1)
	g.Send(&mqtt.Packet{Type: mqtt.PubRel, ID: 1})
	g.answer(1)
}

func TestAPublishWithQoS2ComesOnceAlthoughItIsResentOnANewConnection(t *testing.T) {
	for name, end := range map[string]func(fleet, gadget){
		"a drop":           func(_ fleet, g gadget) { g.Drop() },
		"a drop, long ago": func(f fleet, g gadget) { g.Drop(); f.RunFor(time.Minute) },
		"a takeover":       func(fleet, gadget) {},
		"a drain":          func(_ fleet, g gadget) { g.Evict() },
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				reader := f.connect(0, "reader").subscribe("t", 1)
				for i := range 4 { // Each PUBREC is lost with its connection, and the third does not get as far.
					writer := f.connect(i, "writer", withWill("gone", "offline"))
					if i != 2 {
						writer.sendOnce("a", i > 0)
					}
					end(f, writer)
				}
				reader.expect("a")
			})
		})
	}
}

func TestANewPublishWithQoS2IsNeverTakenForARepeat(t *testing.T) {
	for name, second := range map[string]func(fleet){
		"without DUP":          func(f fleet) { f.connect(2, "writer").sendOnce("a", false) },
		"with another payload": func(f fleet) { f.connect(2, "writer").sendOnce("b", true) },
		"of another client":    func(f fleet) { f.connect(2, "other").sendOnce("a", true) },
		"after a clean session": func(f fleet) {
			f.connect(2, "writer", clean).Drop()
			f.connect(3, "writer").sendOnce("a", true)
		},
		"after the release": func(f fleet) {
			g := f.connect(2, "writer")
			g.release()
			g.Drop()
			f.connect(3, "writer").sendOnce("a", true)
		},
		"after a release that the first connection has missed": func(f fleet) {
			f.nodes[1].cut = true
			f.RunFor(10 * time.Second)
			g := f.connect(2, "writer")
			g.release()
			f.nodes[1].cut = false
			f.RunFor(10 * time.Second)
			g.Drop()
			f.connect(3, "writer").sendOnce("a", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				reader := f.connect(0, "reader").subscribe("t", 1)
				f.connect(1, "writer").sendOnce("a", false)
				reader.expect("a")
				second(f)
				if f.RunFor(time.Second); len(reader.Messages) != 1 {
					f.Errorf("the reader got %+v", reader.Messages)
				}
			})
		})
	}
}

func TestAPublishWithQoS2ComesOnceAlthoughItsNodeDies(t *testing.T) {
	known.Bug(t, "mqtt-repeats-after-a-failure", `the client got \["a"\], want \[\]`)
	eachFleet(t, func(f fleet) {
		reader := f.connect(0, "reader").subscribe("t", 1)
		f.connect(4, "writer").sendOnce("a", false)
		reader.expect("a")
		f.crash(f.nodes[4])
		f.RunFor(10 * time.Second)
		f.connect(2, "writer").sendOnce("a", true)
		reader.expect()
	})
}

// Every message has the same identifier and payload, so only a stale receipt could make one go missing.
func TestPublishesWithQoS2AreNeverLostAmongBrokenConnections(t *testing.T) {
	for _, hasFaults := range []bool{false, true} {
		t.Run(fmt.Sprint("faults of nodes: ", hasFaults), func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				f.connect(0, "reader").subscribe("t", 1).leave()
				w := &flakyWriter{fleet: f, hasFaults: hasFaults, gadget: f.connect(0, "writer")}
				const messages = 25
				for range messages {
					w.insist(mqtt.Packet{Type: mqtt.Publish, ID: 1, QoS: 2, Message: devicetest.NewMessage("t", 2, "tick")})
					w.insist(mqtt.Packet{Type: mqtt.PubRel, ID: 1})
				}
				f.RunFor(time.Minute)
				reader := f.connect(0, "reader")
				if f.RunFor(5 * time.Second); len(reader.Messages) < messages || !hasFaults && len(reader.Messages) > messages {
					f.Errorf("%d of %d messages have come", len(reader.Messages), messages)
				}
			})
		})
	}
}

// A flakyWriter loses packets and answers, each time together with its connection.
type flakyWriter struct {
	fleet     fleet
	gadget    gadget
	hasFaults bool
}

func (w *flakyWriter) insist(p mqtt.Packet) {
	for f := w.fleet; ; p.IsDup = true {
		delete(w.gadget.Answers, p.ID)
		fate := f.Rand().IntN(4)
		if fate != 0 {
			w.gadget.Send(new(p))
		}
		if f.RunFor(time.Duration(f.Rand().IntN(4)) * 5 * ms); fate > 1 {
			f.RunFor(time.Second)
			if _, isAnswered := w.gadget.Answers[p.ID]; isAnswered {
				return
			}
		}
		w.reconnect()
	}
}

func (w *flakyWriter) reconnect() {
	f := w.fleet
	if f.Rand().IntN(2) == 0 {
		w.gadget.Drop()
	}
	if n := f.nodes[f.Rand().IntN(len(f.nodes))]; w.hasFaults && f.Rand().IntN(4) == 0 && !slices.ContainsFunc(f.nodes, func(n *machine) bool { return n.cut }) {
		n.cut = true
		f.After(time.Duration(1+f.Rand().IntN(8))*time.Second, func() { n.cut = false })
	}
	for {
		if w.gadget = f.dial(f.Rand().IntN(len(f.nodes)), "writer", withWill("gone", "offline")); w.gadget.IsAccepted {
			return
		}
		f.RunFor(time.Second)
	}
}
