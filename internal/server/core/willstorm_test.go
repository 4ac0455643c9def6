package core

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
)

var willSeeds = flag.Uint64("willseeds", 4, "play so many storms of MQTT's wills")

const (
	stormDevices, stormEpisodes = 16, 6
	// stormCalm follows each episode. Its first part, stormAftermath, still counts as that episode.
	stormCalm, stormAftermath = 20 * time.Second, 5 * time.Second
)

// A willStorm has devices come and go while nodes fail. It judges their wills only by what clients have done and seen, and by which nodes it has harmed.
type willStorm struct {
	fleet
	// visits has each device's connections, in order.
	visits    [stormDevices][]*visit
	dashboard *visit
	harms     []*harm
	isOver    bool
	// parted has the pairs of nodes of which the first cannot reach the second.
	parted map[[2]string]bool
}

// A visit is one connection.
type visit struct {
	*devicetest.Client
	name string
	node *machine
	loop *virtual.Loop
	// givesUpAt is when it stops waiting for its CONNACK. leftAt is when its device stopped believing in it.
	givesUpAt, leftAt           time.Duration
	hasGreeted, hasDisconnected bool
	online                      uint16
}

// A harm is a fault of one node. Its times are those of its episode, with the aftermath.
type harm struct {
	node       *machine
	began, end time.Duration
}

func TestWillsInAStorm(t *testing.T) {
	t.Parallel()
	for seed := range *willSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &willStorm{fleet: fleet{newRig(t, seed, 5)}, parted: map[[2]string]bool{}}
			isCut := s.net.Lose
			s.net.Lose = func(from, to string) bool { return isCut(from, to) || s.parted[[2]string{from, to}] }
			s.takeClients(s.nodes...)
			watchers := []string{"north", "south", "west"} // They are offline, so that no failure repeats a delivery.
			for _, id := range watchers {
				s.connect(0, id).subscribe("state/+", 1).leave()
			}
			s.every(20*time.Millisecond, s.tend)
			for range stormEpisodes {
				s.playEpisode()
			}
			s.isOver = true
			s.await("all devices are online", s.isSettled)
			s.RunFor(stormCalm)
			for _, id := range watchers {
				watcher := s.resume(0, id)
				s.RunFor(5 * time.Second)
				s.judge(watcher.Messages)
			}
			for i, visits := range s.visits {
				s.connect(1, "late", clean).subscribe(fmt.Sprint("state/", i), 1).expectWithin(time.Second, "online "+visits[len(visits)-1].name+"^")
			}
		})
	}
}

func (s *willStorm) upTo(d time.Duration) time.Duration {
	return time.Duration(s.Rand().Int64N(int64(d)))
}

func (s *willStorm) playEpisode() {
	first, began := len(s.harms), s.Now()
	var heals []func()
	for range 1 + s.Rand().IntN(2) {
		heals = append(heals, s.beginFault())
		s.RunFor(s.upTo([]time.Duration{3 * time.Second, 12 * time.Second}[s.Rand().IntN(2)]))
	}
	for _, heal := range heals {
		heal()
	}
	for _, h := range s.harms[first:] {
		h.began, h.end = began, s.Now()+stormAftermath
	}
	s.RunFor(stormCalm)
}

func (s *willStorm) beginFault() (heal func()) {
	n, other := s.anyNode(), s.anyNode()
	kind := []string{"kill", "pause", "pause", "cut", "cut", "part", "drain", "blackout"}[s.Rand().IntN(8)]
	if s.dashboard != nil && s.Rand().IntN(2) == 0 {
		n = s.dashboard.node // Wills and publishes wait for its clean session.
	}
	s.Logf("%v: %s %s (and %s)", s.Now(), kind, n.name, other.name)
	victims := map[string][]*machine{"part": {n, other}, "blackout": s.nodes, "drain": nil}
	if _, isSpecial := victims[kind]; !isSpecial {
		victims[kind] = []*machine{n}
	}
	for _, v := range victims[kind] {
		s.harms = append(s.harms, &harm{node: v})
	}
	switch kind {
	case "pause":
		paused := n.loop
		paused.Pause()
		return paused.Resume
	case "cut":
		n.cut = true
		return func() { n.cut = false }
	case "part":
		s.parted[[2]string{n.name, other.name}], s.parted[[2]string{other.name, n.name}] = true, s.Rand().IntN(2) == 0
		return func() { clear(s.parted) }
	case "drain":
		return s.beginDrain(n)
	}
	dead := slices.DeleteFunc(slices.Clone(victims[kind]), func(v *machine) bool { return !v.running })
	s.crash(dead...)
	return func() {
		s.start(dead...)
		s.takeClients(dead...)
	}
}

// beginDrain may be refused, beside another fault. The node's clients are sent away all the same.
func (s *willStorm) beginDrain(n *machine) (undo func()) {
	order := func(cmd meta.Command) {
		if via := s.anyNode(); via.running {
			via.loop.Post(func() { via.Feed.Do(cmd, func(meta.Result, error) {}) })
		}
	}
	order(meta.Drain{Selection: named(n)})
	for _, v := range slices.Concat(s.visits[:]...) {
		if v.node == n {
			v.Evict()
		}
	}
	return func() { order(meta.Undrain{Selection: named(n)}) }
}

func (v *visit) isOpen() bool { return !v.IsClosed && v.node.running && v.node.loop == v.loop }

// visitSomeNode returns nil if it has picked a dead one.
func (s *willStorm) visitSomeNode(name string, hello mqtt.Connect) *visit {
	n := s.anyNode()
	if !n.running {
		return nil
	}
	hello.VHost, hello.User = "/", "admin"
	patience := []time.Duration{s.upTo(time.Second), 15 * time.Second}[s.Rand().IntN(2)]
	return &visit{Client: devicetest.Dial(n.loop, n.Broker, n.Devices, hello), name: name, node: n, loop: n.loop, givesUpAt: s.Now() + patience}
}

func (s *willStorm) tend() {
	switch d := s.dashboard; {
	case d == nil || !d.isOpen():
		s.dashboard = s.visitSomeNode("dashboard", mqtt.Connect{IsClean: true})
	case d.IsAccepted && !d.hasGreeted:
		d.hasGreeted, d.Acks, d.OnMessage = true, true, func(devicetest.Message) {}
		d.Subscribe("#", 1)
	}
	for i, visits := range s.visits {
		if len(visits) > 0 && visits[len(visits)-1].leftAt == 0 {
			s.tendVisit(fmt.Sprint("state/", i), visits[len(visits)-1])
			continue
		}
		if s.Rand().IntN(4) > 0 {
			continue
		}
		name := fmt.Sprint(i, ".", len(visits))
		hello := mqtt.Connect{ClientID: fmt.Sprint(i), IsClean: i%2 == 0, Will: devicetest.NewMessage(fmt.Sprint("state/", i), 1, "offline "+name), RetainsWill: i%4 > 0}
		if v := s.visitSomeNode(name, hello); v != nil {
			s.visits[i] = append(visits, v)
		}
	}
}

func (s *willStorm) tendVisit(topic string, v *visit) {
	switch {
	case !v.isOpen():
		v.leftAt = s.Now()
	case !v.IsAccepted && s.Now() > v.givesUpAt:
		v.leftAt, v.HasHungUp = s.Now(), true
		v.Drop()
	case !v.IsAccepted:
	case !v.hasGreeted:
		v.hasGreeted, v.online = true, v.Publish(topic, 1, true, "online "+v.name)
	case !s.isOver && s.Rand().IntN(100) == 0:
		if v.leftAt = s.Now(); s.Rand().IntN(2) == 0 {
			v.Publish("telemetry", 1, false, "may wait")
		}
		switch s.Rand().IntN(3) { // In the third case it vanishes, and its node does not know.
		case 0:
			v.hasDisconnected = true
			v.Disconnect()
		case 1:
			v.Drop()
		}
	}
}

func (s *willStorm) isSettled() bool {
	for _, visits := range s.visits {
		last := visits[len(visits)-1]
		if last.leftAt != 0 || last.Answers[last.online] == nil || slices.ContainsFunc(visits[:len(visits)-1], (*visit).isOpen) {
			return false
		}
	}
	return true
}

// hasFailed reports whether a visit's own node has failed around its end, perhaps before the metadata had its DISCONNECT.
func (s *willStorm) hasFailed(v *visit) bool {
	const lead = time.Second // A DISCONNECT that comes so long before an episode has been saved.
	return slices.ContainsFunc(s.harms, func(h *harm) bool { return h.node == v.node && h.began-lead <= v.leftAt && v.leftAt <= h.end })
}

// judge checks promise 7 of docs/mqtt.md against all that one subscriber has got.
func (s *willStorm) judge(got []devicetest.Message) {
	places, wills := map[string][]int{}, 0
	for i, m := range got {
		places[m.Body] = append(places[m.Body], i)
	}
	for _, visits := range s.visits {
		nextOnline := len(got)
		for _, v := range slices.Backward(visits) {
			copies, problem := places["offline "+v.name], ""
			switch wills += len(copies); {
			case len(copies) == 0:
				if v.hasGreeted && v.leftAt != 0 && !v.hasDisconnected {
					problem = "is missing"
				}
			case len(copies) > 1:
				problem = "has come twice"
			case v.leftAt == 0:
				problem = "has come while it is connected"
			case v.hasDisconnected && v.Err == nil && !s.hasFailed(v):
				problem = "has followed a DISCONNECT"
			case copies[0] > nextOnline:
				problem = "has followed its device's next state"
			}
			if problem != "" {
				s.Errorf("the will of %s %s: it left %s at %v with the error %v; the copies are at %v, and the next state at %d", v.name, problem, v.node.name, v.leftAt, v.Err, copies, nextOnline)
			}
			nextOnline = slices.Min(append(places["online "+v.name], nextOnline))
		}
	}
	if wills < 100 {
		s.Errorf("the storm has sent only %d wills", wills)
	}
}
