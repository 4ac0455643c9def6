package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/internal/queue/session"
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

func TestADisconnectCountsAlthoughItsNodeDiesWhileAPublishWaits(t *testing.T) {
	eachFleet(t, func(f fleet) {
		watcher := f.connect(0, "watcher").subscribe("state", 1)
		_, others := f.split([]ident.Node{f.leaderOfMetadata().Mesh.Self(), f.nodes[0].Mesh.Self()})
		home, away := others[0], others[1]
		f.connect(slices.Index(f.nodes, away), "dashboard", clean).subscribe("stuck", 1)
		truck := f.connect(slices.Index(f.nodes, home), "truck", withWill("state", "gone"))
		truck.publish("stuck", "opens the way to the subscriber")
		away.loop.Pause()
		truck.Publish("stuck", 1, false, "waits")
		truck.Disconnect()
		f.RunFor(time.Second)
		f.crash(home)
		away.loop.Resume()
		watcher.expectWithin(30 * time.Second)
	})
}

// A node is paused at each step between its client's close and the end of the will, and another node takes over.
func TestAWillComesOnceAndInOrderAlthoughItsSenderStalls(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n, seconds := f.nodes[0], 0
		watchers := []gadget{f.connect(0, "watcher").subscribe("state", 1), f.connect(0, "dashboard", clean).subscribe("state", 1)}
		plain := f.client(n, f.declare(n, "plain"))
		f.do(n, meta.Bind{Binding: meta.Binding{VHost: "/", Source: mqtt.Exchange, Destination: "plain", Key: "state"}})
		plain.consume()
		f.RunFor(10 * time.Second)
		for step := range 40 {
			_, others := f.split([]ident.Node{f.leaderOfMetadata().Mesh.Self(), n.Mesh.Self()})
			home, id := others[0], fmt.Sprint("truck", step)
			f.connect(slices.Index(f.nodes, home), id, withWill("state", "offline")).Drop()
			f.RunFor(time.Duration(step) * 250 * time.Microsecond)
			home.loop.Pause()
			f.connect(0, id).retain("state", "online")
			home.loop.Resume()
			f.RunFor(10 * time.Second)
			for _, w := range watchers {
				if len(w.Messages) > 0 {
					w.Messages[0].IsRepeat = false // The second sender cannot know whether the first has reached this queue.
				}
				w.expectWithin(0, "offline", "online")
			}
			copies := slices.DeleteFunc(plain.got, func(d session.Delivery) bool { return string(amqp.Message(d.Payload).Body()) != "offline" })
			if len(copies) == 0 || len(copies) > 1 && !copies[0].Redelivered && !copies[1].Redelivered {
				f.Fatalf("a queue without de-duplication has %d copies, and none with the flag", len(copies))
			}
			seconds, plain.got = seconds+len(copies)-1, nil
		}
		if seconds == 0 {
			f.Fatal("no will has been sent twice")
		}
	})
}

func TestAWillNeedsItsUsersPermissionWhenItIsSent(t *testing.T) {
	user, rights := meta.User{Name: "fleet"}, meta.Permission{User: "fleet", VHost: "/", Write: `^amq\.topic$`}
	topics := func(write string) meta.Command {
		return meta.PutTopicPermission{Permission: meta.TopicPermission{User: "fleet", VHost: "/", Exchange: mqtt.Exchange, Write: write}}
	}
	scenes := []struct {
		name    string
		changes []meta.Command
		isSent  bool
	}{
		{"the user is deleted", []meta.Command{meta.DeleteUser{Name: "fleet"}}, false},
		{"it has a namesake", []meta.Command{meta.DeleteUser{Name: "fleet"}, meta.PutUser{User: user}, meta.PutPermission{Permission: rights}}, false},
		{"its permission is deleted", []meta.Command{meta.DeletePermission{User: "fleet", VHost: "/"}}, false},
		{"it may only read", []meta.Command{meta.PutPermission{Permission: meta.Permission{User: "fleet", VHost: "/", Read: ".*"}}}, false},
		{"it has other topics", []meta.Command{topics(`^up\.{client_id}$`)}, false},
		{"it has only this topic", []meta.Command{topics(`^state\.{username}\.{client_id}$`)}, true},
	}
	eachFleet(t, func(f fleet) {
		watcher, n := f.connect(0, "watcher").subscribe("state/#", 1), f.nodes[0]
		for i, scene := range slices.Repeat(scenes, 2) {
			f.Log(scene.name)
			f.do(n, meta.PutUser{User: user})
			f.do(n, meta.PutPermission{Permission: rights})
			f.do(n, topics(".*"))
			f.RunFor(time.Second)
			id, nodeDies := fmt.Sprint("truck", i), i >= len(scenes)
			truck := f.connect(4, id, as("fleet"), withWill("state/fleet/"+id, "gone"))
			if nodeDies {
				f.crash(f.nodes[4])
			}
			for _, cmd := range scene.changes {
				f.do(n, cmd)
			}
			truck.Drop()
			var sent, retained []string
			if scene.isSent {
				sent, retained = []string{"gone"}, []string{"gone^"}
			}
			watcher.expectWithin(15*time.Second, sent...)
			f.connect(1, "late", clean).subscribe("state/fleet/"+id, 1).expect(retained...)
			if nodeDies {
				f.start(f.nodes[4])
				f.takeClients(f.nodes[4])
				f.converge(n)
			}
		}
	})
}

func TestWillsThatWaitAreBounded(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3)}
	f.takeClients(f.nodes...)
	n, limit := f.nodes[0], meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1}
	f.connect(0, "watcher").subscribe("state", 1).leave()
	f.connect(0, "filler").publish("state", "fills the vhost")
	f.do(n, meta.SetLimit{Limit: limit})
	f.RunFor(10 * time.Second)
	const bound, batch = 1 << 15, 1 << 10
	for first := 0; first < bound; first += batch {
		var clients []*devicetest.Client
		for i := range batch {
			hello := mqtt.Connect{ClientID: fmt.Sprint(first + i), VHost: "/", User: "admin", Will: devicetest.NewMessage("state", 1, "gone")}
			clients = append(clients, devicetest.Dial(n.loop, n.Broker, n.Devices, hello))
		}
		f.await("CONNACKs", func() bool {
			return !slices.ContainsFunc(clients, func(c *devicetest.Client) bool { return !c.IsAccepted })
		})
		for _, c := range clients {
			c.Drop()
		}
	}
	f.RunFor(time.Second)
	f.dial(0, "one more", withWill("state", "gone")).expectClosed("wills of vhost '/' are waiting")
	f.connect(0, "without a will")
	f.do(n, meta.SetLimit{Limit: limit, Clear: true})
	f.await("the wills", func() bool { return n.Devices.Stats().Wills == bound })
	f.connect(0, "one more", withWill("state", "gone"))
}

func TestAWaveOfWillsHoldsUpNoMessage(t *testing.T) {
	t.Parallel()
	const watchers, devices, idBytes = 8, 600, 100_000
	f := fleet{newRig(t, 1, 3, func(c *Config) { c.Plan.IDs = idBytes })}
	f.takeClients(f.nodes...)
	for i := range watchers {
		f.connect(0, fmt.Sprint("watcher", i)).subscribe("state", 1).subscribe("cmd", 1).leave()
	}
	for i := range devices {
		f.connect(i%3, fmt.Sprint("truck", i), withWill("state", "offline")).Drop()
	}
	f.RunFor(5 * time.Second)
	centre := f.connect(1, "centre")
	command := centre.Publish("cmd", 1, false, "unlock")
	if f.RunFor(time.Second); centre.Answers[command] == nil {
		f.Fatal("a command is held up")
	}
	watcher := f.resume(2, "watcher0")
	if f.RunFor(5 * time.Second); len(watcher.Messages) != devices+1 {
		f.Fatalf("a watcher has got %d messages", len(watcher.Messages))
	}
}

func TestAMessageWithoutAnIDDoesNotWaitForTheMemoryOfIDs(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3, func(c *Config) { c.Plan.IDs = 10_000 })}
	f.takeClients(f.nodes...)
	f.connect(0, "truck").subscribe("cmd", 1).leave()
	sender := f.client(f.nodes[0], f.do(f.nodes[0], meta.DeclareQueue{VHost: "/", Name: mqtt.QueueName("truck", 1)}).Queue)
	isHeld := false
	for i := 0; i < 1000 && !isHeld; i++ {
		header := amqp.Properties{Headers: amqp.Table{"x-deduplication-header": fmt.Sprint(i)}}.Encode()
		tag := sender.send(string(amqp.NewMessage("", "", header, nil)))
		f.RunFor(100 * time.Millisecond)
		_, isAnswered := sender.fates[tag]
		isHeld = !isAnswered
	}
	centre := f.connect(1, "centre")
	command := centre.Publish("cmd", 1, false, "unlock")
	if f.RunFor(time.Second); !isHeld || centre.Answers[command] == nil {
		f.Fatalf("a message with an ID is held: %t; one without has the answer %v", isHeld, centre.Answers[command])
	}
}

// expectNoStateAfterTheWill has a client say that it is there, just after its node has begun to fail.
func (f fleet) expectNoStateAfterTheWill(setFailed func(*machine, bool)) {
	watcher, truck := f.connect(1, "watcher").subscribe("state", 1), f.connect(4, "truck", withWill("state", "offline"))
	truck.publish("state", "online")
	watcher.expect("online")
	setFailed(f.nodes[4], true)
	late := truck.Publish("state", 1, false, "online")
	watcher.expectWithin(15*time.Second, "offline")
	setFailed(f.nodes[4], false)
	truck.expectClosed("")
	watcher.expect()
	if _, isAnswered := truck.Answers[late]; isAnswered {
		f.Error("a publish that nobody has got was acknowledged")
	}
}

func TestNoPublishFollowsItsWillAfterAStandstill(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.expectNoStateAfterTheWill(func(n *machine, isPaused bool) {
			if isPaused {
				n.loop.Pause()
			} else {
				n.loop.Resume()
			}
		})
	})
}

func TestNoPublishToAnotherTopicFollowsItsWill(t *testing.T) {
	known.Bug(t, "publish-follows-its-will", `the client got \["online"\], want \[\]`)
	eachFleet(t, func(f fleet) {
		watcher, truck := f.connect(1, "watcher").subscribe("state/#", 1), f.connect(4, "truck", withWill("state/down", "offline"))
		truck.publish("state/up", "online")
		watcher.expect("online")
		f.nodes[4].cut = true
		truck.Publish("state/up", 1, false, "online")
		watcher.expectWithin(15*time.Second, "offline")
		f.nodes[4].cut = false
		truck.expectClosed("")
		watcher.expect()
	})
}

func TestNoPublishFromTheStartOfACutFollowsItsWill(t *testing.T) {
	eachFleet(t, func(f fleet) { f.expectNoStateAfterTheWill(func(n *machine, isCut bool) { n.cut = isCut }) })
}
