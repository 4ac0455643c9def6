package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/test/known"
)

// knock sends a CONNECT, and does not wait for its answer.
func (f fleet) knock(node int, id string) gadget {
	n := f.nodes[node]
	return gadget{devicetest.Dial(n.loop, n.Broker, n.Devices, mqtt.Connect{ClientID: id, VHost: "/", User: "admin"}), f}
}

// willsOfMovers has devices leave a healthy node for one that is cut off for a moment. All that they publish, and their wills,
// wait for a clean subscriber there. It returns how often each will has come, by the number of its device.
func (f fleet) willsOfMovers(leave func(gadget)) (counts []int) {
	const devices, healthy, away = 20, 1, 4
	for _, cut := range []time.Duration{1500 * time.Millisecond, 2 * time.Second, 2500 * time.Millisecond, 3 * time.Second} {
		first := len(counts)
		counts = append(counts, make([]int, devices)...)
		watcher := f.connect(0, "watcher").subscribe("state/+", 1)
		watcher.OnMessage = func(m devicetest.Message) {
			var i int
			if _, err := fmt.Sscan(m.Body, &i); err == nil && !m.IsRetained {
				counts[i]++
			}
		}
		f.connect(away, "dashboard", clean).subscribe("#", 1)
		var old, next []gadget
		for i := first; i < len(counts); i++ {
			old = append(old, f.connect(healthy, fmt.Sprint("truck", i), withWill(fmt.Sprint("state/", i), fmt.Sprint(i))))
		}
		old[0].publish("telemetry", "opens the way to the subscriber")
		f.RunFor(time.Second)
		f.nodes[away].cut = true
		for i, g := range old {
			leave(g)
			f.RunFor(cut / devices)
			next = append(next, f.knock(away, fmt.Sprint("truck", first+i)))
		}
		f.nodes[away].cut = false
		f.RunFor(20 * time.Second)
		for _, g := range next {
			if !g.IsAccepted {
				f.Fatalf("a device was not let in: %v", g.Err)
			}
		}
	}
	return counts
}

func TestADisconnectCountsAlthoughTheNextNodeWasCutOff(t *testing.T) {
	known.Bug(t, "will-follows-a-disconnect", "a will has followed a DISCONNECT")
	eachFleet(t, func(f fleet) {
		counts := f.willsOfMovers(func(g gadget) {
			g.Publish("telemetry", 1, false, "waits")
			g.Disconnect()
		})
		for _, count := range counts {
			if count > 0 {
				f.Fatalf("a will has followed a DISCONNECT; the counts are %v", counts)
			}
		}
	})
}

func TestAWillComesOnceAlthoughTheNextNodeWasCutOff(t *testing.T) {
	known.Bug(t, "next-node-repeats-a-will", "a will has come twice")
	eachFleet(t, func(f fleet) {
		counts := f.willsOfMovers(func(g gadget) { g.Drop() })
		for _, count := range counts {
			if count == 0 {
				f.Fatalf("a will is missing; the counts are %v", counts)
			} else if count > 1 {
				f.Fatalf("a will has come twice; the counts are %v", counts)
			}
		}
	})
}

func TestAWillComesOnceAlthoughItsDeviceTriesTwoNodes(t *testing.T) {
	known.Bug(t, "two-successors-send-a-will", `the client got \["offline" "offline" "online"\]`)
	eachFleet(t, func(f fleet) {
		watcher := f.connect(0, "watcher").subscribe("state", 1)
		f.connect(4, "dashboard", clean).subscribe("state", 1)
		f.connect(4, "truck", withWill("state", "offline"))
		f.RunFor(time.Second)
		f.nodes[4].loop.Pause()
		impatient := f.knock(1, "truck")
		f.RunFor(100 * time.Millisecond)
		impatient.Drop()
		f.connect(2, "truck").retain("state", "online")
		watcher.expectWithin(20*time.Second, "offline", "online")
	})
}
